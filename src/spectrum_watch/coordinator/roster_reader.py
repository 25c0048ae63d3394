"""A standby's copy of the roster, from the last saved record. No I/O."""

import math

from spectrum_watch.configuration import NodeId
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.protocol.reads import Read, Segment
from spectrum_watch.protocol.records import decode_record

READ_PERIOD_S = 0.25


class RosterReader:
    def __init__(self, initial_roster: Roster, first_frame: int) -> None:
        self.roster = initial_roster
        self._end_frame = first_frame
        self._read_times: dict[NodeId, float] = {}
        """When each holder may be asked again. It is infinite while a `Read` is in flight."""

    def create_read(self, holder: NodeId, saved_end_frame: int, now: float) -> Read | None:
        """Every holder is asked, so that one that lags or cannot read hides no change."""
        if saved_end_frame <= self._end_frame or now < self._read_times.get(holder, now):
            return None
        self._read_times[holder] = math.inf
        return Read(0, saved_end_frame - 1)

    def handle_segment(self, holder: NodeId, segment: Segment, now: float) -> None:
        self._read_times[holder] = now + READ_PERIOD_S
        if segment.records:
            record = decode_record(segment.records[-1])
            if record.end_frame > self._end_frame:
                self.roster, self._end_frame = Roster.from_record(record), record.end_frame

    def handle_disconnect(self, holder: NodeId) -> None:
        self._read_times.pop(holder, None)
