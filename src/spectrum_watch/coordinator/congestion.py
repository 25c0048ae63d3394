"""Batches tasks while the fleet's CPUs are the bottleneck. No I/O.

A request costs each receiver a wake-up whatever it carries. If most receivers answer later than
their links require, they are queueing for CPU, and fewer, larger requests let them catch up.
"""

import math

MAX_BATCH_TICK_COUNT = 5
SAMPLE_WEIGHT = 1 / 16
PATH_DRIFT = 1e-4
"""Seconds per second by which the path's delay may be taken to have grown."""


class CongestionControl:
    def __init__(self, tick_period_s: float) -> None:
        self._tick_period_s = tick_period_s
        self._queueing_s = 0.0
        self._skipped_count = 0
        self.path_delay_s = math.inf
        """The shortest time in which a quorum has answered."""

    @property
    def batch_tick_count(self) -> int:
        return min(1 + int(self._queueing_s / self._tick_period_s), MAX_BATCH_TICK_COUNT)

    def add_quorum_delay(self, delay_s: float) -> None:
        self.path_delay_s = min(self.path_delay_s, delay_s)
        self._queueing_s += SAMPLE_WEIGHT * (delay_s - self.path_delay_s - self._queueing_s)

    def admit_tick(self) -> bool:
        """Count a tick, and return whether it may send its tasks."""
        self.path_delay_s += PATH_DRIFT * self._tick_period_s
        self._skipped_count += 1
        if self._skipped_count < self.batch_tick_count:
            return False
        self._skipped_count = 0
        return True
