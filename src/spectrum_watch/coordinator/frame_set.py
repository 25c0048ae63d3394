"""A set of frames, stored as disjoint half-open ranges."""

from bisect import bisect_left, bisect_right

from spectrum_watch.protocol.records import FrameRanges


class FrameSet:
    def __init__(self, ranges: FrameRanges = ()) -> None:
        self._bounds = [bound for item in ranges for bound in item]

    @property
    def range_count(self) -> int:
        return len(self._bounds) // 2

    @property
    def end_frame(self) -> int:
        return self._bounds[-1] if self._bounds else 0

    def count_frames(self) -> int:
        return sum(self._bounds[1::2]) - sum(self._bounds[::2])

    def list_ranges(self, max_count: int | None = None) -> FrameRanges:
        bounds = self._bounds if max_count is None else self._bounds[: 2 * max_count]
        return tuple(zip(bounds[::2], bounds[1::2], strict=True))

    def append_range(self, frame: int, end_frame: int) -> None:
        """`frame` must not be before the set's `end_frame`."""
        if self._bounds[-1:] == [frame]:
            self._bounds[-1] = end_frame
        else:
            self._bounds += frame, end_frame

    def remove_range(self, frame: int, end_frame: int) -> None:
        first, last = bisect_left(self._bounds, frame), bisect_right(self._bounds, end_frame)
        # An odd index is inside a range, which then keeps its part outside the removed frames.
        self._bounds[first:last] = [frame] * (first % 2) + [end_frame] * (last % 2)
