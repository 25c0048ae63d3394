"""Ties a child process's life to its parent's."""

import ctypes
import os
import signal

_PR_SET_PDEATHSIG = 1

_libc = ctypes.CDLL(None)


def exit_with_parent(parent_pid: int) -> None:
    """Make the kernel kill this process, even if it is stopped, when the creating thread ends."""
    _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(0)
