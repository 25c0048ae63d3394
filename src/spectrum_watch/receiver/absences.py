"""The frames for which the cluster was told that the radio is absent. No I/O.

A map lists such a receiver as `no_measurement`. So a measurement of one of these frames gets no
answer until it is known that no map will: the frame is `insufficient`, was asked for again, or its
recovery was postponed. If the frame closes instead, the measurement is refused. This must hold
across a crash, so an absence is reported only once the state file has it.
"""

from typing import NamedTuple

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.fusion import OpenFrames
from spectrum_watch.protocol.records import FrameRanges

MAX_STORED_RANGE_COUNT = 64


class StoredAbsences(NamedTuple):
    live: FrameRanges = ()
    recovery: FrameRanges = ()

    def has_frame(self, frame: int, *, is_live: bool) -> bool:
        ranges = self.live + self.recovery if is_live else self.recovery
        return any(start <= frame < end for start, end in ranges)


class Absences:
    def __init__(self, stored: StoredAbsences) -> None:
        self._live, self._recovery = FrameSet(stored.live), FrameSet(stored.recovery)
        self._closed_end_frame = 0
        """The end of the absences that have closed."""
        self._reported_at_frame = 0
        """The log's saved end at the last report of a frame in recovery."""
        self.expected = range(0)
        """The live frames that the next commit stores, so that they can be reported."""
        self.expected_recovery = FrameSet()
        """The same for frames in recovery."""

    def __contains__(self, frame: int) -> bool:
        return frame in self._live or frame in self._recovery

    @property
    def end_frame(self) -> int:
        return max(self._live.end_frame, self._recovery.end_frame)

    @property
    def bounds(self) -> tuple[int, int]:
        """The smallest half-open range that covers them."""
        starts = [item.start_frame for item in (self._live, self._recovery) if item.range_count]
        return min(starts, default=0), self.end_frame

    def add_frame(self, frame: int, saved_end_frame: int, *, is_live: bool) -> None:
        (self._live if is_live else self._recovery).add_range(frame, frame + 1)
        if not is_live:
            self._reported_at_frame = saved_end_frame

    def remove_frames(self, frame: int, end_frame: int) -> None:
        self._live.remove_range(frame, end_frame)
        self._recovery.remove_range(frame, end_frame)

    def observe_open_frames(self, message: OpenFrames, restart_frame: int) -> None:
        """No earlier process reported an absence after the log had passed `restart_frame`."""
        is_obsolete = max(self._reported_at_frame, restart_frame) < message.obsolete_end_frame
        for start, end in message.ranges:
            self._live.remove_range(start, end)
            if is_obsolete:
                self._recovery.remove_range(start, min(end, message.recovering[0]))
                self._recovery.remove_range(max(start, message.recovering[1]), end)

    def remove_closed_frames(self, closed: FrameSet) -> None:
        for bounds in closed.intersect_range(0, self.expected_recovery.end_frame).list_ranges():
            self.expected_recovery.remove_range(*bounds)
        for bounds in closed.intersect_range(0, self.end_frame).list_ranges():
            for frames in (self._live, self._recovery):
                end_frame = frames.intersect_range(*bounds).end_frame
                self._closed_end_frame = max(self._closed_end_frame, end_frame)
            self.remove_frames(*bounds)

    def list_stored(self, closed: FrameSet) -> StoredAbsences:
        """Include the closed absences, because a new process does not know what is `closed`."""
        recovery = closed.intersect_range(0, self._closed_end_frame)
        for bounds in self._recovery.list_ranges() + self.expected_recovery.list_ranges():
            recovery.add_range(*bounds)
        live = FrameSet(self._live.list_ranges())
        live.add_range(self.expected.start, self.expected.stop)
        return StoredAbsences(_list_bounded_ranges(live), _list_bounded_ranges(recovery))


def _list_bounded_ranges(frames: FrameSet) -> FrameRanges:
    """Return ranges that cover `frames`. The last one spans those beyond the limit."""
    ranges = frames.list_ranges(MAX_STORED_RANGE_COUNT)
    return (*ranges[:-1], (ranges[-1][0], frames.end_frame)) if ranges else ()
