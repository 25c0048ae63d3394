"""The clock that tells a busy process from a suspended one."""

import os
import time
from contextlib import suppress

from spectrum_watch.protocol.machine import ProcessTimes

_SCHEDULER_STATISTICS = "/proc/self/schedstat"
_MAX_STATISTICS_BYTES = 64


class ProcessClock:
    """Keeps its file open, because opening it costs ten times as much as reading it.

    Create it after the last fork: the descriptor refers to the process that opened it.
    """

    def __init__(self) -> None:
        self._descriptor: int | None = None
        with suppress(FileNotFoundError):  # The kernel was built without CONFIG_SCHED_INFO.
            self._descriptor = os.open(_SCHEDULER_STATISTICS, os.O_RDONLY)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def read_times(self, _now: float) -> ProcessTimes:
        """Return the main thread's times at this call, which is later than the step's `_now`."""
        if self._descriptor is None:
            running_s = time.thread_time()
            return ProcessTimes(time.monotonic(), running_s, running_s)
        running_ns, waiting_ns, _ = os.pread(self._descriptor, _MAX_STATISTICS_BYTES, 0).split()
        running_s = int(running_ns) / 1e9
        return ProcessTimes(time.monotonic(), running_s, running_s + int(waiting_ns) / 1e9)
