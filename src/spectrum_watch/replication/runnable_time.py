"""The clock by which a `StallMonitor` tells a busy process from a suspended one."""

import time
from pathlib import Path

_SCHEDULER_STATISTICS = Path("/proc/self/schedstat")


def read_runnable_time(now: float) -> float:
    """Return the seconds for which this process had run or waited in the run queue at `now`.

    `now` is the monotonic time at which the current step began. It has been runnable since.
    """
    try:
        running_ns, waiting_ns, _ = _SCHEDULER_STATISTICS.read_bytes().split()
        runnable_s = (int(running_ns) + int(waiting_ns)) / 1e9
    except FileNotFoundError:  # The kernel was built without CONFIG_SCHED_INFO.
        runnable_s = time.process_time()
    return runnable_s - (time.monotonic() - now)
