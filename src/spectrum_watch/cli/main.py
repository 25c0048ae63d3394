"""The entry point. It turns expected failures into one line on stderr."""

import io
import logging
import os
import signal
import sys
from pathlib import Path

from spectrum_watch.errors import InputError
from spectrum_watch.logs import configure_logging

INTERRUPT_RETRY_DELAY_S = 0.01
INTERRUPTED_STATUS = 128 + signal.SIGINT
SERVICE_COMMANDS = (["node"], ["up"])
"""A signal is their normal end, at any stage. systemd counts another status than 0 as a failure."""


def main() -> None:
    # Hundreds of processes share the cores, and a process with threads must not fork.
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1", MKL_NUM_THREADS="1")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) == signal.SIG_DFL:  # Under nohup it stays ignored.
        signal.signal(signal.SIGHUP, signal.default_int_handler)
    sys.unraisablehook = _repeat_discarded_interrupt
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")  # JSON and CSV are UTF-8 in every locale.
    configure_logging("spectrum-watch")
    logging.getLogger("httpx").setLevel(logging.WARNING)
    try:
        _run_command(sys.argv[1:])
    except (KeyboardInterrupt, SystemExit) as error:  # Typer converts the former to the latter.
        status = error.code if isinstance(error, SystemExit) else INTERRUPTED_STATUS
        is_stopped_service = status == INTERRUPTED_STATUS and sys.argv[1:2] in SERVICE_COMMANDS
        sys.exit(0 if is_stopped_service else status)
    except UnicodeEncodeError as error:
        print(f"error: {error.object!a} is not valid {error.encoding} text", file=sys.stderr)
        sys.exit(2)
    except (InputError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)


def _repeat_discarded_interrupt(unraisable: "sys.UnraisableHookArgs") -> None:
    """Python discards an exception in a finalizer or a C callback, such as the kernel compiler's.

    The signal is repeated from a timer, since an exception in this hook would be discarded too.
    """
    if unraisable.exc_type is KeyboardInterrupt:
        signal.signal(signal.SIGALRM, lambda *_: signal.raise_signal(signal.SIGTERM))
        signal.setitimer(signal.ITIMER_REAL, INTERRUPT_RETRY_DELAY_S)
    else:
        sys.__unraisablehook__(unraisable)


def _run_command(arguments: list[str]) -> None:
    match arguments:
        # A receiver must contribute within 1 s of its start.
        # See journal/decisions/operations/node-start.md.
        case ["node", directory, name] if not any(item.startswith("-") for item in arguments):
            from spectrum_watch.cluster.supervisor import run_named_node

            run_named_node(Path(directory), name)
        case _:
            from spectrum_watch.cli.application import create_app

            create_app(*arguments[:1])(arguments, prog_name="spectrum-watch")
