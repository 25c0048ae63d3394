"""Measures by how much other processes slow a coordinator down, and compares coordinators.

The slowdown is the runnable time per unit of CPU time. Unlike lateness, it is about the same for a
busy leader and an idle standby on equally loaded hosts.
"""

import math
from dataclasses import dataclass

from spectrum_watch.replication.stalls import AVERAGE_DECAY_S, LEADER_PEAK_DECAY_S

SUSTAINED_DECAY_S = 3.0
TOLERATED_SLOWDOWN = 2
"""The configured timeouts allow for this much."""
MAX_SLOWDOWN = 32
MIN_SLOWDOWN_RATIO = 3
SATURATED_FRACTION = 0.75
"""A leader that is runnable for less of its time keeps up, whatever its slowdown."""


def is_much_more_contended(slowdown: float, other_slowdown: float) -> bool:
    return slowdown > MIN_SLOWDOWN_RATIO * other_slowdown


def is_more_contended(slowdown: float, other_slowdown: float) -> bool:
    return slowdown > TOLERATED_SLOWDOWN * other_slowdown


@dataclass(slots=True)
class _DecayingTotals:
    decay_s: float
    runnable_s: float = 0.0
    cpu_s: float = 0.0

    @property
    def slowdown(self) -> float:
        return min(max(self.runnable_s / self.cpu_s, 1), MAX_SLOWDOWN) if self.cpu_s else 1.0

    def add_interval(self, elapsed_s: float, runnable_s: float, cpu_s: float) -> None:
        weight = math.exp(-elapsed_s / self.decay_s)
        self.runnable_s = weight * self.runnable_s + runnable_s
        self.cpu_s = weight * self.cpu_s + cpu_s


class ContentionMonitor:
    def __init__(self) -> None:
        self._recent = _DecayingTotals(AVERAGE_DECAY_S)
        self._sustained = _DecayingTotals(SUSTAINED_DECAY_S)
        self._leader_peak = 0.0
        self._previous: tuple[float, float, float] | None = None

    @property
    def timeout_factor(self) -> float:
        """By how much to multiply a timeout for a peer that is as contended as this process."""
        return max(self._recent.slowdown / TOLERATED_SLOWDOWN, 1)

    @property
    def sustained_slowdown(self) -> float:
        return self._sustained.slowdown

    @property
    def is_saturated(self) -> bool:
        """Whether this process has little idle time."""
        return self._sustained.runnable_s > SATURATED_FRACTION * SUSTAINED_DECAY_S

    @property
    def peak_slowdown(self) -> float:
        """The slowdown to expect if this coordinator took over. Its last term counts too."""
        return max(self._recent.slowdown, self._sustained.slowdown, self._leader_peak)

    def add_sample(self, runnable_s: float, cpu_s: float, now: float, *, is_leader: bool) -> None:
        """`runnable_s` and `cpu_s` are totals since the process started."""
        updated_at, previous_runnable_s, previous_cpu_s = self._previous or (now, runnable_s, cpu_s)
        self._previous, elapsed_s = (now, runnable_s, cpu_s), now - updated_at
        for totals in self._recent, self._sustained:
            totals.add_interval(elapsed_s, runnable_s - previous_runnable_s, cpu_s - previous_cpu_s)
        self._leader_peak *= math.exp(-elapsed_s / LEADER_PEAK_DECAY_S)
        if is_leader and self.is_saturated:
            self._leader_peak = max(self._leader_peak, self.sustained_slowdown)
