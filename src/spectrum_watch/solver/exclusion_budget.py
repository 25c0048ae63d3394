"""Bounds the mean cost of the deadlines that exclude healthy receivers. No I/O."""

MEAN_CHANGE_PROBABILITY, MAX_CHANGED_MAP_COUNT = 0.03, 2.0
"""That a map's missing receivers would have changed it. The capacity covers the time in which a
receiver that has just stopped looks healthy."""
MEAN_MISSING_FRACTION, MAX_MISSING_FRACTION = 0.013, 0.007
"""Of the awaited receivers that a `SHORT` wait excludes. Retransmissions alone delay about 0.01 of
the receivers on `field` links."""


class ExclusionBudget:
    """A token bucket that each map fills by `mean`, and drains by its own cost."""

    def __init__(self, mean: float, capacity: float) -> None:
        self._mean = mean
        self._capacity = self._remaining = capacity

    def can_afford(self, cost: float) -> bool:
        return cost <= self._remaining + self._mean

    def record_map(self, cost: float) -> None:
        self._remaining = min(max(self._remaining + self._mean - cost, 0), self._capacity)


def create_mismatch_budget() -> ExclusionBudget:
    return ExclusionBudget(MEAN_CHANGE_PROBABILITY, MAX_CHANGED_MAP_COUNT)


def create_participation_budget() -> ExclusionBudget:
    return ExclusionBudget(MEAN_MISSING_FRACTION, MAX_MISSING_FRACTION)
