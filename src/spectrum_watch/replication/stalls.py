"""Measures how much of its time a coordinator loses to its host, and compares coordinators.

A stall is the part of a timer's lateness in which the process was not runnable. Lateness from its
own work, or from waiting for a CPU to do it, does not count: a successor would have the same work.
"""

import math
from collections.abc import Callable

MIN_SAMPLE_INTERVAL_S = 0.0125
"""One sample between two heartbeats. Up to this much work before a stall is deducted from it."""
TIMER_TOLERANCE_S = 0.005
MAX_STALL_S = 0.05
"""One stall counts for at most this long, so that a single pause never reaches `SLOW_FRACTION`."""
AVERAGE_DECAY_S = 0.3
TIME_SCALES = 1, 10
"""Factors of `MAX_STALL_S` and `AVERAGE_DECAY_S`: for frequent short stalls and rare long ones."""
PEAK_DECAY_S = 2.0
LEADER_PEAK_DECAY_S = 120.0
LATENESS_DECAY_S = 10.0
MAX_LATENESS_S = 0.9
"""A longer pause is a failure, and says nothing about the load."""
SLOW_FRACTION = 0.25
MIN_STALL_RATIO = 2


def is_much_slower(stall_fraction: float, other_stall_fraction: float) -> bool:
    return stall_fraction > max(SLOW_FRACTION, MIN_STALL_RATIO * other_stall_fraction)


def _update_average(average: float, value: float, duration_s: float, decay_s: float) -> float:
    return value + (average - value) * math.exp(-duration_s / decay_s)


class StallMonitor:
    def __init__(self, read_runnable_time: Callable[[float], float]) -> None:
        self.fraction = 0.0
        """The stalled fraction of the time: the highest moving average over `TIME_SCALES`."""
        self.peak_lateness_s = 0.0
        """Of any cause. The lease must outlast it."""
        self.runnable_s = 0.0
        """The total at the latest sample. It never decreases."""
        self._fractions = dict.fromkeys(TIME_SCALES, 0.0)
        self._peak = self._leader_peak = 0.0
        self._read_runnable_time = read_runnable_time
        self._updated_at = math.inf

    @property
    def peak_fraction(self) -> float:
        """The `fraction` to expect if this coordinator took over.

        An idle standby can look healthy on an overloaded host, so having been slow as leader
        counts for minutes. That stops the leadership from circulating.
        """
        return max(self._peak, self._leader_peak)

    def add_sample(self, deadline: float, now: float, *, is_leader: bool) -> None:
        if now < deadline and 0 <= now - self._updated_at < MIN_SAMPLE_INTERVAL_S:
            return
        elapsed_s, runnable_s = max(now - self._updated_at, 0), self._read_runnable_time(now)
        busy_s = max(runnable_s - self.runnable_s, 0)
        # A suspension during the step makes the reading too low. Keeping it would turn that
        # suspension into runnable time at the next sample.
        self._updated_at, self.runnable_s = now, self.runnable_s + busy_s
        stall_s = max(min(now - deadline - TIMER_TOLERANCE_S - busy_s, elapsed_s), 0)
        for scale, fraction in self._fractions.items():
            decay_s = scale * AVERAGE_DECAY_S
            decayed = _update_average(fraction, 0, elapsed_s - stall_s, decay_s)
            counted_s = min(stall_s, scale * MAX_STALL_S)
            self._fractions[scale] = _update_average(decayed, 1, counted_s, decay_s)
        self.fraction = max(self._fractions.values())
        self._peak = max(self.fraction, self._peak * math.exp(-elapsed_s / PEAK_DECAY_S))
        self._leader_peak *= math.exp(-elapsed_s / LEADER_PEAK_DECAY_S)
        if is_leader and self.fraction > SLOW_FRACTION:
            self._leader_peak = 1.0
        self.peak_lateness_s *= math.exp(-elapsed_s / LATENESS_DECAY_S)
        if stall_s + TIMER_TOLERANCE_S < MAX_LATENESS_S:
            self.peak_lateness_s = max(self.peak_lateness_s, min(now - deadline, MAX_LATENESS_S))
