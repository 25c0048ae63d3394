"""Registers the commands. Only the requested command's module is imported."""

from importlib import import_module
from typing import Annotated

import typer

_PANELS = {
    "Try it": {
        "demo": "demo.run_demo",
        "simulate": "simulate.simulate_radios",
        "dataset": "dataset.create_dataset",
        "replay": "simulate.replay_dataset",
        "bench": "bench.run_bench",
    },
    "Run a cluster": {
        "init": "cluster.init_cluster",
        "up": "cluster.start_cluster",
        "node": "cluster.start_node",
        "radio": "radio.run_radio",
        "provision": "cluster.provision_receivers",
        "status": "monitor.show_status",
        "explain": "explain.explain_frame",
    },
    "Deploy to several machines": {
        "package": "cluster.package_machine",
    },
    "Control access": {
        "certify": "certificates.certify_nodes",
        "revoke": "certificates.revoke_keys",
        "authority": "certificates.authority_commands",
        "token": "tokens.token_commands",
        "servers": "servers.servers",
        "publish": "settings.publish_settings",
    },
    "Read maps": {
        "watch": "monitor.watch_maps",
        "export": "export.export_maps",
        "verify": "verify.verify_path",
    },
    "Analyse": {
        "activity": "analysis.show_activity",
        "emissions": "analysis.list_emissions",
        "occupancy": "analysis.report_occupancy",
        "alerts": "enforcement.list_alerts",
        "incidents": "incidents.incidents",
        "locate": "location.locate_frequency",
        "licences": "licences.licences",
    },
    "Protect the map log": {
        "backup": "backup.back_up_log",
        "restore": "backup.restore_log",
        "replace-holder": "backup.replace_holder",
        "truncate": "retention.truncate_log",
        "retention": "retention.retention",
    },
    "Test under faults": {"chaos": "chaos.run_fault_suite"},
    "Manage receivers": {
        "fleet": "fleet.show_fleet",
        "receiver": "fleet.show_receiver",
        "roster": "fleet.roster",
        "sites": "sites.sites",
        "quiet-level": "quiet_level.quiet_level",
    },
}
"""The commands of each help panel, with their MODULE.FUNCTION within this package."""


def create_app(command_name: str | None = None) -> typer.Typer:
    """Return the application with only `command_name`, or with every command if that is unknown."""
    app = typer.Typer(
        help="Spectrum occupancy maps from a fleet of compressive receivers.",
        callback=_declare_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    entries = [(panel, *item) for panel, commands in _PANELS.items() for item in commands.items()]
    for panel, name, path in [entry for entry in entries if entry[1] == command_name] or entries:
        module_name, attribute = path.split(".")
        command = getattr(import_module(f"spectrum_watch.cli.{module_name}"), attribute)
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name, rich_help_panel=panel)
        else:
            app.command(name, rich_help_panel=panel)(command)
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
