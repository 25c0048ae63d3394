"""The clock by which a `StallMonitor` tells a busy process from a suspended one."""

import time
from pathlib import Path

_SCHEDULER_STATISTICS = Path("/proc/self/schedstat")


def read_runnable_time() -> float:
    """Return the seconds for which this process has run or waited in the kernel's run queue."""
    try:
        running_ns, waiting_ns, _ = _SCHEDULER_STATISTICS.read_bytes().split()
    except FileNotFoundError:  # The kernel was built without CONFIG_SCHED_INFO.
        return time.process_time()
    return (int(running_ns) + int(waiting_ns)) / 1e9
