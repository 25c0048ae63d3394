"""Sets of frames without a measurement that outlast a restart, in the state file. No I/O.

A set is consulted only for an open frame that is not stored. So its ranges can be merged across
frames that are closed or on disk, which keeps the state file small.
"""

from collections.abc import Callable
from itertools import pairwise

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.records import FrameRanges
from spectrum_watch.receiver.measurement_store import MeasurementStore

MAX_RANGE_COUNT = 256
"""Beyond this, the oldest stored ranges also cover the other absent frames between them."""


class AbsentFrames:
    def __init__(self, stored_ranges: FrameRanges, store: MeasurementStore) -> None:
        self.frames = FrameSet(stored_ranges)
        """The caller removes the closed ones. A start does not know them, so they stay stored."""
        self._store, self._stored_ranges = store, stored_ranges
        self._merged = FrameSet(stored_ranges)
        self._has_additions = False

    def add_range(self, start: int, end: int) -> None:
        self.frames.add_range(start, end)
        if start < end and self._merged.list_ranges_within(start, end, 1) != ((start, end),):
            self._merged.add_range(start, end)
            self._has_additions = True

    def list_stored_ranges(self, closed: FrameSet) -> FrameRanges:
        """Return the ranges for the state file, which change only after an addition.

        The logs must have discarded the frames of `closed`.
        """
        if not self._has_additions:
            return self._stored_ranges
        store = self._store

        def is_settled(start: int, end: int) -> bool:
            closed_count = closed.intersect_range(start, end).count_frames()
            return closed_count + store.count_written_frames(start, end) == end - start

        def has_no_buffered_frame(start: int, end: int) -> bool:
            """The radio resends a buffered measurement after a crash, and it must be accepted."""
            return store.count_frames(start, end)[0] <= store.count_written_frames(start, end)

        if self._merged.range_count > MAX_RANGE_COUNT:
            self._merge_ranges(is_settled, 1)
            self._merge_ranges(has_no_buffered_frame, MAX_RANGE_COUNT // 2)
        self._stored_ranges, self._has_additions = self._merged.list_ranges(), False
        return self._stored_ranges

    def _merge_ranges(self, is_mergeable: Callable[[int, int], bool], min_count: int) -> None:
        """Fill the gaps that `is_mergeable` accepts, oldest first, down to `min_count` ranges."""
        ranges = self._merged.list_ranges()
        merged, excess_count = [ranges[0]], len(ranges) - min_count
        for (_, gap_start), (start, end) in pairwise(ranges):
            if excess_count > 0 and is_mergeable(gap_start, start):
                merged[-1], excess_count = (merged[-1][0], end), excess_count - 1
            else:
                merged.append((start, end))
        self._merged = FrameSet(tuple(merged))
