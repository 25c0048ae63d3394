"""Child processes that cannot outlive their parent."""

import logging
import os
import signal
import sys
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from typing import NoReturn

from spectrum_watch.errors import InputError
from spectrum_watch.parent_death import exit_with_parent

INPUT_ERROR_STATUS = 2
_STOP_SIGNALS = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM)

logger = logging.getLogger(__name__)


def fork_child(target: Callable[[], object], *, unwinds: bool = False) -> int:
    """Run `target` in a child, which the kernel kills when the calling thread ends.

    SIGTERM ends it at once. With `unwinds` it raises `KeyboardInterrupt` instead, which a call of a
    Numba kernel turns into a `SystemError` or a crash.
    """
    parent = os.getpid()
    for stream in (sys.stdout, sys.stderr):
        with suppress(OSError):  # A log on a full disk must not prevent a restart.
            stream.flush()
    # A handler that raised before the child's `try` would unwind into the parent's code.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    try:
        return os.fork() or _run_child(target, parent, mask, unwinds)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _run_child(
    target: Callable[[], object], parent: int, mask: Iterable[int], unwinds: bool
) -> NoReturn:
    status = 1
    try:
        exit_with_parent(parent)
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent decides what Ctrl-C stops.
        signal.signal(
            signal.SIGTERM, signal.default_int_handler if unwinds else lambda *_: os._exit(0)
        )
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        with open(os.devnull, "w") as null:  # noqa: PTH123
            os.dup2(null.fileno(), 1)
        target()
        status = 0
    except KeyboardInterrupt:
        status = 0
    except (InputError, OSError) as error:
        logger.error("%s", error)
        status = INPUT_ERROR_STATUS
    except Exception:
        logger.exception("crashed")
    finally:
        os._exit(status)


def stop_children(pids: Collection[int], timeout_s: float) -> None:
    """Terminate and reap children, paused ones too. Kill those that exceed `timeout_s`."""
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
            os.kill(pid, signal.SIGCONT)
    deadline = time.monotonic() + timeout_s
    for pid in pids:
        with suppress(ChildProcessError):
            while os.waitpid(pid, os.WNOHANG)[0] == 0:
                if time.monotonic() > deadline:
                    os.kill(pid, signal.SIGKILL)
                time.sleep(0.01)


def has_exited(pid: int) -> bool:
    """Leaves the child unreaped, so that its pid stays valid for `stop_children`."""
    return os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None
