"""Bounds the share of maps that change because deadlines exclude healthy receivers. No I/O."""

MAX_CHANGE_PROBABILITY = 0.03
"""The mean over the maps, of the estimate for each."""
CAPACITY = 2.0
"""In changed maps. It covers the time in which a receiver that has just stopped looks healthy."""


class MismatchBudget:
    """A token bucket that each map fills by the allowed mean, and drains by its own estimate."""

    def __init__(self) -> None:
        self._remaining = CAPACITY

    def can_afford(self, change_probability: float) -> bool:
        return change_probability <= self._remaining + MAX_CHANGE_PROBABILITY

    def record_map(self, change_probability: float) -> None:
        remaining = self._remaining + MAX_CHANGE_PROBABILITY - change_probability
        self._remaining = min(max(remaining, 0), CAPACITY)
