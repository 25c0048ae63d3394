"""Registers the commands, and turns expected failures into one line on stderr.

Only the requested command's module is imported, which a restarting node needs to be quick.
"""

import logging
import os
import signal
import sys
from importlib import import_module
from typing import Annotated

import typer

from spectrum_watch.errors import InputError
from spectrum_watch.logs import configure_logging

_PANELS = {
    "Try it": "demo.demo simulate.simulate dataset.dataset simulate.replay bench.bench",
    "Run a cluster": "cluster.init cluster.up node.node cluster.provision monitor.status",
    "Deploy to several machines": "cluster.package cluster.certify",
    "Read maps": "monitor.watch export.export verify.verify",
    "Analyse": "analysis.activity analysis.emissions analysis.occupancy enforcement.alerts "
    "enforcement.licences",
    "Protect the map log": "backup.backup backup.restore",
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
    requested = [entry for entry in entries if entry[-1] == command_name]
    for panel, module_name, name in requested or entries:
        command = getattr(import_module(f"spectrum_watch.cli.{module_name}"), name)
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name, rich_help_panel=panel)
        else:
            app.command(rich_help_panel=panel)(command)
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


def main() -> None:
    # Hundreds of processes share the cores, and a process with threads must not fork.
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1", MKL_NUM_THREADS="1")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) == signal.SIG_DFL:  # Under nohup it stays ignored.
        signal.signal(signal.SIGHUP, signal.default_int_handler)
    configure_logging("spectrum-watch")
    logging.getLogger("httpx").setLevel(logging.WARNING)
    try:
        create_app(*sys.argv[1:2])(prog_name="spectrum-watch")
    except (InputError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)
