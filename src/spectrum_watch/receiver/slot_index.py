"""The index from frames to the slots of a measurement log. No I/O."""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

INVALID_FLAG = 1 << 15
MAX_REVISION = INVALID_FLAG - 1


class Extent(NamedTuple):
    """Consecutive frames in consecutive slots."""

    frame: int
    slot: int
    frame_count: int
    flags: int
    """The revision, plus `INVALID_FLAG`."""

    @property
    def end_frame(self) -> int:
        return self.frame + self.frame_count

    @property
    def end_slot(self) -> int:
        return self.slot + self.frame_count

    @property
    def is_valid(self) -> bool:
        return not self.flags & INVALID_FLAG

    @property
    def revision(self) -> int:
        return self.flags & MAX_REVISION

    def clip_frames(self, start: int, end: int) -> "Extent":
        """Return the part from frame `start` up to `end`, which must overlap the extent."""
        start, end = max(start, self.frame), min(end, self.end_frame)
        return Extent(start, self.slot + start - self.frame, end - start, self.flags)


class SlotIndex:
    """Disjoint extents in ascending frame order. As one array per field, each takes 18 bytes."""

    def __init__(self, columns: Sequence[Sequence[int]] = ((),) * 4) -> None:
        """`columns` has the values of each field of `Extent`."""
        self._columns = [array(code, values) for code, values in zip("qIIH", columns, strict=True)]
        self._frames, self._slots, self._counts, self._flags = self._columns
        self.frame_count = sum(self._counts)

    def find_extent(self, frame: int) -> Extent | None:
        """Return the extent that consists of `frame`, if it is indexed."""
        index = bisect_right(self._frames, frame) - 1
        if index < 0 or (offset := frame - self._frames[index]) >= self._counts[index]:
            return None
        return Extent(frame, self._slots[index] + offset, 1, self._flags[index])

    def find_indexed(self, frames: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Return whether each of `frames` is indexed."""
        starts = np.array(self._frames)
        ends = starts + np.array(self._counts)
        return np.searchsorted(starts, frames, "right") > np.searchsorted(ends, frames, "right")

    def iterate_extents(self, start: int, end: int) -> Iterator[Extent]:
        for index in self._find_indices(start, end):
            yield self._get_extent(index).clip_frames(start, end)

    def find_span(self, start: int, end: int) -> range:
        """Return the shortest range that holds the indexed frames from `start` up to `end`."""
        if not (indices := self._find_indices(start, end)):
            return range(end, start)
        end_frame = self._get_extent(indices[-1]).end_frame
        return range(max(start, self._frames[indices[0]]), min(end, end_frame))

    def count_frames(self, start: int, end: int) -> tuple[int, int]:
        """Return how many frames from `start` up to `end` are indexed, and how many are valid."""
        if not (indices := self._find_indices(start, end)):
            return 0, 0
        counts = self._counts[indices.start : indices.stop]
        for position in 0, -1:
            extent = self._get_extent(indices[position])
            counts[position] = extent.clip_frames(start, end).frame_count
        is_valid = map(INVALID_FLAG.__gt__, self._flags[indices.start : indices.stop])
        return sum(counts), sum(compress(counts, is_valid))

    def add_extent(self, extent: Extent) -> None:
        """None of its frames may be indexed."""
        index = bisect_left(self._frames, extent.frame)
        self.frame_count += extent.frame_count
        if index and self._is_continued(index - 1, extent):
            self._counts[index - 1] += extent.frame_count
        else:
            self._insert_extent(index, extent)

    def remove_frames(self, start: int, end: int) -> list[Extent]:
        """Remove the frames from `start` up to `end`, and return their extents."""
        if not (indices := self._find_indices(start, end)):
            return []
        removed = list(self.iterate_extents(start, end))
        self.frame_count -= sum(extent.frame_count for extent in removed)
        first, last = self._get_extent(indices[0]), self._get_extent(indices[-1])
        for column in self._columns:
            del column[indices.start : indices.stop]
        if end < last.end_frame:
            self._insert_extent(indices.start, last.clip_frames(end, last.end_frame))
        if first.frame < start:
            self._insert_extent(indices.start, first.clip_frames(first.frame, start))
        return removed

    def _find_indices(self, start: int, end: int) -> range:
        """Return the indices of the extents that overlap the frames from `start` up to `end`."""
        if start >= end:
            return range(0)
        index = bisect_right(self._frames, start)
        if index and start < self._frames[index - 1] + self._counts[index - 1]:
            index -= 1
        return range(index, bisect_left(self._frames, end, index))

    def _is_continued(self, index: int, extent: Extent) -> bool:
        count = self._counts[index]
        return (
            self._frames[index] + count == extent.frame
            and self._slots[index] + count == extent.slot
            and self._flags[index] == extent.flags
        )

    def _get_extent(self, index: int) -> Extent:
        return Extent(
            self._frames[index], self._slots[index], self._counts[index], self._flags[index]
        )

    def _insert_extent(self, index: int, extent: Extent) -> None:
        for column, value in zip(self._columns, extent, strict=True):
            column.insert(index, value)
