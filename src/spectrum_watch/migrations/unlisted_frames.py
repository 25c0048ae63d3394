"""Lists the frames that await recovery at the end of a log of record format 1. No I/O.

That format has no `unrecovered`. Receivers may hold every frame after the last map, and no earlier
one can have a quorum, since 60% discarded theirs with that map. The next record saves the list, so
no later leader repeats the search. See journal/bugs/operations/upgrade-closed-format-1-frames.md.
"""

import msgspec
from msgspec.structs import replace

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.log_scan import LogScan
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import MapRecord, Status


class LastMapSearch:
    """Reads the log backwards from an `insufficient` record, in intervals of doubling length."""

    def __init__(self, last_record: MapRecord, first_frame: int, holders: list[NodeId]) -> None:
        self.scan = LogScan(holders, ())
        self._last_record, self._first_frame = last_record, first_frame
        self._searched_frame = last_record.frame
        self._map_end_frame: int | None = None
        self._extend_interval()

    def handle_segment(self, holder: NodeId, segment: Segment, now: float) -> None:
        for record in self.scan.take_records(holder, segment, now):
            if record.status is not Status.INSUFFICIENT:
                self._map_end_frame = record.end_frame
        if self.scan.is_complete and self._map_end_frame is None:
            self._extend_interval()

    def convert_record(self) -> MapRecord:
        """Return the last record with its `unrecovered`. `scan` must be complete."""
        frames = self._map_end_frame or self._first_frame, self._last_record.end_frame
        return replace(self._last_record, unrecovered=(frames,))

    def _extend_interval(self) -> None:
        end_frame = self._searched_frame
        if end_frame > self._first_frame:
            frame_count = self._last_record.end_frame - end_frame
            self._searched_frame = max(end_frame - frame_count, self._first_frame)
            self.scan.unread.add_range(self._searched_frame, end_frame)


class MigratingCoordinator(Coordinator):
    """As the leader of such a log, it starts its scheduler after the search."""

    _search: LastMapSearch | None = None

    def _start_scheduler(self, last_record: MapRecord | None) -> None:
        self._search, configuration = None, self._configuration
        data = self._proposer.adopted_record
        if last_record and last_record.status is Status.INSUFFICIENT and _is_format_1(data or b""):
            holders = configuration.list_nodes(Role.HOLDER)
            self._search = LastMapSearch(last_record, configuration.first_frame, holders)
        else:
            super()._start_scheduler(last_record)

    def _handle_segment(self, holder: NodeId, segment: Segment, now: float) -> None:
        super()._handle_segment(holder, segment, now)
        if self._search:
            self._search.handle_segment(holder, segment, now)

    def _follow_election(self, now: float) -> None:
        super()._follow_election(now)
        if not (search := self._search):
            return
        if self._epoch is None:
            self._search = None
        elif search.scan.is_complete:
            self._search = None
            super()._start_scheduler(search.convert_record())
        elif read := search.scan.create_read(self._proposer.followers, now):
            self.send(*read)


def _is_format_1(data: bytes) -> bool:
    fields = msgspec.msgpack.decode(data, type=list[msgspec.Raw])
    return len(fields) <= MapRecord.__struct_fields__.index("unrecovered")
