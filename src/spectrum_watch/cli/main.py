"""Registers the commands, and turns expected failures into one line on stderr."""

import logging
import os
import signal
import sys
from collections.abc import Callable
from typing import Annotated

import typer

from spectrum_watch.cli import (
    analysis,
    backup,
    bench,
    chaos,
    cluster,
    dataset,
    demo,
    enforcement,
    export,
    fleet,
    monitor,
    simulate,
    verify,
)
from spectrum_watch.errors import InputError
from spectrum_watch.logs import configure_logging

app = typer.Typer(
    help="Spectrum occupancy maps from a fleet of compressive receivers.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)

_PANELS: dict[str, tuple[Callable[..., None], ...]] = {
    "Try it": (demo.demo, simulate.simulate, dataset.dataset, simulate.replay, bench.bench),
    "Run a cluster": (cluster.init, cluster.up, cluster.node, cluster.provision, monitor.status),
    "Deploy to several machines": (cluster.package, cluster.certify),
    "Read maps": (monitor.watch, export.export, verify.verify),
    "Analyse": (analysis.activity, analysis.emissions, analysis.occupancy, enforcement.alerts),
    "Protect the map log": (backup.backup, backup.restore),
    "Test under faults": (chaos.chaos,),
    "Manage receivers": (fleet.fleet, fleet.receiver),
}
for _panel, _commands in _PANELS.items():
    for _command in _commands:
        app.command(rich_help_panel=_panel)(_command)
app.add_typer(enforcement.licences, name="licences", rich_help_panel="Analyse")
app.add_typer(fleet.roster, name="roster", rich_help_panel="Manage receivers")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"spectrum-watch {version('spectrum-watch')}")
        raise typer.Exit


@app.callback()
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
        app(prog_name="spectrum-watch")
    except (InputError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)
