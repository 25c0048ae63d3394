"""Reads parts of the saved log for a new coordinator. No I/O."""

from collections.abc import Container

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.reads import Read, Segment
from spectrum_watch.protocol.records import FrameRanges, MapRecord, decode_frames, decode_record
from spectrum_watch.replication.reader import RotatingReader


class LogScan:
    """Reads the records of a set of frames, each once and in order."""

    def __init__(self, holders: list[NodeId], ranges: FrameRanges) -> None:
        self.unread = FrameSet(ranges)
        self._reader = RotatingReader(holders)

    @property
    def is_complete(self) -> bool:
        return not self.unread.range_count

    def create_read(self, connected: Container[NodeId], now: float) -> tuple[NodeId, Read] | None:
        if self.is_complete:
            return None
        return self._reader.create_request(self._get_next_frame(), connected, now)

    def take_records(self, holder: NodeId, segment: Segment, now: float) -> list[MapRecord]:
        """Return the records of `segment` that are next. A late or repeated one has none."""
        records = []
        for data in segment.records:
            if not self.is_complete and self._get_next_frame() in (frames := decode_frames(data)):
                records.append(decode_record(data))
                self.unread.remove_range(frames.start, frames.stop)
        self._reader.note_reply(holder, now, is_useful=bool(records))
        return records

    def _get_next_frame(self) -> int:
        return self.unread.list_ranges(1)[0][0]
