"""The median of the wall clocks below a node of the fusion tree. No I/O.

It is evidence of the time that does not depend on the holders' clocks.
"""

import math
from bisect import bisect_right
from collections.abc import Callable
from itertools import accumulate

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.fusion import ClockReading


class ClockMedian:
    """Each reading counts for its `clock_count`. A delayed one can only make the result earlier."""

    def __init__(self, read_wall_clock: Callable[[], float] | None) -> None:
        self._read_wall_clock = read_wall_clock
        self._samples: dict[NodeId, tuple[float, int]] = {}
        """(Unix time minus the local monotonic time, clock count)."""
        self._ranking: tuple[list[float], list[int]] | None = None
        """Those offsets in ascending order, and the cumulative counts. None after a change."""

    def add_reading(self, peer: NodeId, reading: ClockReading | None, now: float) -> None:
        if reading:
            self._samples[peer] = reading.unix_time - now, reading.clock_count
            self._ranking = None

    def remove_peer(self, peer: NodeId) -> None:
        self._samples.pop(peer, None)
        self._ranking = None

    def compute_reading(self, now: float) -> ClockReading | None:
        """Return the latest time that half of the clocks have reached, this node's included."""
        if self._ranking is None:
            samples = [(-math.inf, 0), *sorted(self._samples.values()), (math.inf, 0)]
            counts = (count for _, count in samples)
            self._ranking = [offset_s for offset_s, _ in samples], list(accumulate(counts))
        offsets_s, totals = self._ranking

        def get_offset_s(rank: int) -> float:
            return offsets_s[bisect_right(totals, rank, hi=len(totals) - 1)]

        if self._read_wall_clock is None:
            count = totals[-1]
            return ClockReading(now + get_offset_s(count // 2), count) if count else None
        # One more clock moves the median at most to its lower neighbour.
        count, own_s = totals[-1] + 1, self._read_wall_clock() - now
        offset_s = min(max(own_s, get_offset_s(count // 2 - 1)), get_offset_s(count // 2))
        return ClockReading(now + offset_s, count)
