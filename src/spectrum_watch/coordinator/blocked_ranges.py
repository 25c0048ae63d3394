"""The unrecovered frames that only absent receivers or radios can decide. No I/O.

Recovery passes leave such a range out until one of those returns. Correctness does not depend on
noticing that: each pass also retries the ranges that have been blocked longest.
"""

import itertools
from collections import OrderedDict
from typing import NamedTuple

RETRY_DELAY_S = 10.0
MAX_RETRY_COUNT = 5
"""In one pass. Passes are at least a second apart."""


class AwaitedReceivers(NamedTuple):
    """Both are bitmaps."""

    disconnected: int
    without_radio: int

    def has_changed(self, connected: int, sending: int) -> bool:
        """A receiver that disconnects may return with another disk."""
        return bool(self.disconnected & connected or self.without_radio & (sending | ~connected))


class BlockedRanges:
    def __init__(self) -> None:
        self._ranges: OrderedDict[tuple[int, int], tuple[AwaitedReceivers, float]] = OrderedDict()
        """The value includes the retry time, which ascends."""
        self._awaited: set[AwaitedReceivers] = set()
        """A superset of those in `_ranges`."""

    def add_range(self, bounds: tuple[int, int], awaited: AwaitedReceivers, now: float) -> None:
        self._ranges[bounds] = awaited, now + RETRY_DELAY_S
        self._awaited.add(awaited)

    def take_retries(self, now: float) -> list[tuple[int, int]]:
        oldest = itertools.islice(self._ranges.items(), MAX_RETRY_COUNT)
        return self._remove_ranges([bounds for bounds, (_, time) in oldest if time <= now])

    def take_unblocked(self, connected: int, sending: int) -> list[tuple[int, int]]:
        changed = {item for item in self._awaited if item.has_changed(connected, sending)}
        if not changed:
            return []
        self._awaited -= changed
        items = self._ranges.items()
        return self._remove_ranges([bounds for bounds, (item, _) in items if item in changed])

    def _remove_ranges(self, ranges: list[tuple[int, int]]) -> list[tuple[int, int]]:
        for bounds in ranges:
            del self._ranges[bounds]
        return ranges
