"""The hold time at each frame, so that recovered maps are grouped as live ones would have been."""

from bisect import bisect_left
from operator import itemgetter

from spectrum_watch.migrations.issued_ids.rules import KeyAllocator

_get_frame = itemgetter(0)


class HoldTimes:
    def __init__(self, changes: list[tuple[int, int]], keys: KeyAllocator) -> None:
        self._keys = keys
        self.changes = changes
        """Ascending frames from 0, each with the hold time in frames that it sets."""

    def compute_end_frame(self, idle_frame: int) -> int:
        """Return the first frame in which the time since `idle_frame` reaches its hold time."""
        frame, hold_frames = self.changes[-1]
        if frame < idle_frame or self._keys.is_legacy:
            return idle_frame + hold_frames
        index = bisect_left(self.changes, idle_frame, lo=1, key=_get_frame)
        end_frame = idle_frame + self.changes[index - 1][1]
        for frame, hold_frames in self.changes[index:]:
            if frame >= end_frame:
                break
            end_frame = max(frame, idle_frame + hold_frames)
        return end_frame
