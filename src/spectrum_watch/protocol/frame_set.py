"""A set of frames, stored as disjoint half-open ranges."""

from bisect import bisect_left, bisect_right

from spectrum_watch.protocol.records import FrameRanges


class FrameSet:
    def __init__(self, ranges: FrameRanges = ()) -> None:
        self._bounds = [bound for item in ranges for bound in item]

    def __contains__(self, frame: int) -> bool:
        return bisect_right(self._bounds, frame) % 2 == 1

    @property
    def range_count(self) -> int:
        return len(self._bounds) // 2

    @property
    def start_frame(self) -> int:
        return self._bounds[0] if self._bounds else 0

    @property
    def end_frame(self) -> int:
        return self._bounds[-1] if self._bounds else 0

    def count_frames(self) -> int:
        return sum(self._bounds[1::2]) - sum(self._bounds[::2])

    def list_ranges(self, max_count: int | None = None) -> FrameRanges:
        bounds = self._bounds if max_count is None else self._bounds[: 2 * max_count]
        return tuple(zip(bounds[::2], bounds[1::2], strict=True))

    def list_ranges_within(self, frame: int, end_frame: int, max_count: int) -> FrameRanges:
        """Equals `intersect_range(...).list_ranges(max_count)`, but copies no further ranges."""
        if (index := bisect_right(self._bounds, frame) + 2 * max_count) < len(self._bounds):
            end_frame = min(end_frame, self._bounds[index])
        return self.intersect_range(frame, end_frame).list_ranges(max_count)

    def copy(self) -> "FrameSet":
        result = FrameSet()
        result._bounds = self._bounds.copy()
        return result

    def list_common_ranges(self, other: "FrameSet") -> list[tuple[int, int]]:
        """The time is proportional to the smaller set's range count, plus the result's."""
        smaller, larger = sorted((self, other), key=lambda frames: frames.range_count)
        parts = (larger.intersect_range(*bounds) for bounds in smaller.list_ranges())
        return [bounds for frames in parts for bounds in frames.list_ranges()]

    def intersect_range(self, frame: int, end_frame: int) -> "FrameSet":
        result = FrameSet()
        if frame < end_frame:
            first, last = bisect_right(self._bounds, frame), bisect_left(self._bounds, end_frame)
            inner_bounds = self._bounds[first:last]
            result._bounds = [frame] * (first % 2) + inner_bounds + [end_frame] * (last % 2)
        return result

    def add_range(self, frame: int, end_frame: int) -> None:
        self._assign_range(frame, end_frame, is_member=True)

    def remove_range(self, frame: int, end_frame: int) -> None:
        self._assign_range(frame, end_frame, is_member=False)

    def _assign_range(self, frame: int, end_frame: int, *, is_member: bool) -> None:
        if frame >= end_frame:
            return
        first, last = bisect_left(self._bounds, frame), bisect_right(self._bounds, end_frame)
        # An odd index is inside a range. A bound is needed wherever membership changes.
        bounds = [frame] * (first % 2 != is_member) + [end_frame] * (last % 2 != is_member)
        self._bounds[first:last] = bounds
