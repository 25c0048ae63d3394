"""The median of the wall clocks below a node of the fusion tree. No I/O.

It is evidence of the time that does not depend on the holders' clocks.
"""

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

    def add_reading(self, peer: NodeId, reading: ClockReading | None, now: float) -> None:
        if reading:
            self._samples[peer] = reading.unix_time - now, reading.clock_count

    def remove_peer(self, peer: NodeId) -> None:
        self._samples.pop(peer, None)

    def compute_reading(self, now: float) -> ClockReading | None:
        """Return the latest time that half of the clocks have reached, this node's included."""
        own = [(self._read_wall_clock() - now, 1)] if self._read_wall_clock else []
        if not (own or self._samples):
            return None
        offsets_s, counts = zip(*sorted([*own, *self._samples.values()]), strict=True)
        totals = list(accumulate(counts))
        return ClockReading(now + offsets_s[bisect_right(totals, totals[-1] // 2)], totals[-1])
