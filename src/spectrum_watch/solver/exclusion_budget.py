"""Bounds the mean cost of the deadlines that exclude healthy receivers. No I/O.

See journal/decisions/scheduling/cutoff.md.
"""

import math
from collections import deque

MEAN_CHANGE_PROBABILITY, RESERVED_CHANGED_MAP_COUNT = 0.03, 2.0
"""That a map's missing receivers would have changed it. The count is a reserve, which a cutoff may
not spend. It covers the time in which a receiver that has just stopped looks healthy."""
MEAN_MISSING_FRACTION, MAX_MISSING_FRACTION = 0.012, 0.007
"""Of the awaited receivers that a `SHORT` wait excludes. Retransmissions alone delay about 0.01 of
the receivers on `field` links."""
RESERVED_MISSING_FRACTION = 0.4
"""The part of the participation budget that only a frame at its cutoff may spend."""
MEAN_EXCLUDED_FRACTION, MAX_EXCLUDED_FRACTION = 0.014, 2.0
"""Of the awaited receivers that any deadline excludes, so that participation stays over 0.985.
The capacity covers the time in which receivers that have just stopped are not yet suspect."""
MAX_CUTOFF_MISSING_FRACTION = 0.15
CUTOFF_QUANTILE, CUTOFF_SAMPLE_COUNT = 0.85, 64


class ExclusionBudget:
    """A token bucket that each map fills by `mean`, and drains by its own cost.

    `reserve` is further capacity. It fills first, and starts half full.
    """

    def __init__(self, mean: float, capacity: float, reserve: float = 0.0) -> None:
        self._mean, self._reserve = mean, reserve
        self._capacity, self._remaining = capacity + reserve, capacity + reserve / 2

    def can_afford(self, cost: float, *, uses_reserve: bool = False) -> bool:
        return cost <= self._mean + max(self._remaining - self._reserve * (not uses_reserve), 0)

    def record_map(self, cost: float) -> None:
        self._remaining = min(max(self._remaining + self._mean - cost, 0), self._capacity)


class Cutoff:
    """The latency within which most recent frames reached the deadline of their `SHORT` wait.

    A slower frame would delay the next ones too, so it may end then without the slowest links.
    """

    def __init__(self) -> None:
        self._samples_s: deque[float] = deque(maxlen=CUTOFF_SAMPLE_COUNT)
        self.latency_s = math.inf

    def record_frame(self, latency_s: float) -> None:
        self._samples_s.append(latency_s)
        self.latency_s = sorted(self._samples_s)[int(CUTOFF_QUANTILE * (len(self._samples_s) - 1))]


def create_mismatch_budget() -> ExclusionBudget:
    return ExclusionBudget(MEAN_CHANGE_PROBABILITY, 1.0, RESERVED_CHANGED_MAP_COUNT)


def create_deadline_budget() -> ExclusionBudget:
    return ExclusionBudget(MEAN_EXCLUDED_FRACTION, MAX_EXCLUDED_FRACTION)


def create_participation_budget() -> ExclusionBudget:
    return ExclusionBudget(MEAN_MISSING_FRACTION, MAX_MISSING_FRACTION, RESERVED_MISSING_FRACTION)
