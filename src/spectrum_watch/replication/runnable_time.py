"""The clock by which a `StallMonitor` tells a busy process from a suspended one."""

import os
import time
from contextlib import suppress

_SCHEDULER_STATISTICS = "/proc/self/schedstat"
_MAX_STATISTICS_BYTES = 64


class RunnableClock:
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

    def read_time(self, now: float) -> float:
        """Return the seconds for which this process had run or waited in the run queue at `now`.

        `now` is the monotonic time at which the current step began. It has been runnable since.
        """
        if self._descriptor is None:
            runnable_s = time.process_time()
        else:
            running_ns, waiting_ns, _ = os.pread(self._descriptor, _MAX_STATISTICS_BYTES, 0).split()
            runnable_s = (int(running_ns) + int(waiting_ns)) / 1e9
        return runnable_s - (time.monotonic() - now)
