"""Registers the commands. Only the requested command's module is imported."""

from importlib import import_module
from typing import Annotated

import typer

_PANELS = {
    "Try it": "demo.demo simulate.simulate dataset.dataset simulate.replay bench.bench",
    "Run a cluster": "cluster.init cluster.up cluster.node cluster.provision monitor.status",
    "Deploy to several machines": "cluster.package cluster.certify",
    "Read maps": "monitor.watch export.export verify.verify",
    "Analyse": "analysis.activity analysis.emissions analysis.occupancy enforcement.alerts "
    "incidents.incidents location.locate enforcement.licences",
    "Protect the map log": "backup.backup backup.restore backup.replace_holder",
    "Test under faults": "chaos.chaos",
    "Manage receivers": "fleet.fleet fleet.receiver fleet.roster",
}
"""The commands of each help panel, as MODULE.NAME within this package."""


def create_app(command_name: str | None = None) -> typer.Typer:
    """Return the application with only `command_name`, or with every command if that is unknown."""
    app = typer.Typer(
        help="Spectrum occupancy maps from a fleet of compressive receivers.",
        callback=_declare_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    entries = [(panel, *path.split(".")) for panel in _PANELS for path in _PANELS[panel].split()]
    requested = [entry for entry in entries if entry[-1].replace("_", "-") == command_name]
    for panel, module_name, name in requested or entries:
        command = getattr(import_module(f"spectrum_watch.cli.{module_name}"), name)
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name, rich_help_panel=panel)
        else:
            app.command(name.replace("_", "-"), rich_help_panel=panel)(command)
    return app


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"spectrum-watch {version('spectrum-watch')}")
        raise typer.Exit


def _declare_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    pass
