"""Defers the signals that stop a node until its current step has ended.

`KeyboardInterrupt` crashes the process if it is raised while Numba converts a kernel's result.
"""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager

_STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)


@contextmanager
def exit_on_stop_signal() -> Iterator[None]:
    """Exit with status 0 instead of raising `KeyboardInterrupt`, which can crash the compiler."""
    numbers = [n for n in _STOP_SIGNALS if signal.getsignal(n) is signal.default_int_handler]
    for number in numbers:
        signal.signal(number, lambda *_: os._exit(0))
    try:
        yield
    finally:
        for number in numbers:
            signal.signal(number, signal.default_int_handler)


class StopSignals:
    """Takes over SIGTERM, and SIGINT and SIGHUP unless they are ignored, until the process exits.

    `descriptor` becomes readable when `is_received` is set.
    """

    def __init__(self) -> None:
        self.is_received = False
        self.descriptor = os.eventfd(0)
        for number in _STOP_SIGNALS:
            if number == signal.SIGTERM or signal.getsignal(number) != signal.SIG_IGN:
                signal.signal(number, self._handle_signal)

    def ignore_sigterm(self) -> None:
        """The interpreter's exit resets a handler.

        Within a handler, this would make Python report an already pending SIGTERM as an error.
        """
        signal.signal(signal.SIGTERM, signal.SIG_IGN)

    def _handle_signal(self, *_: object) -> None:
        self.is_received = True
        os.eventfd_write(self.descriptor, 1)
