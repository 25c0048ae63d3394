"""The newest saved records, in memory. No I/O.

Invariant: the entries are consecutive, and each one's hash extends the one before it.
"""

from bisect import bisect_right
from dataclasses import dataclass
from operator import attrgetter

from spectrum_watch.configuration import Configuration
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import (
    MapRecord,
    Status,
    compute_genesis_hash,
    decode_record,
    extend_hash,
)

TAIL_RECORD_COUNT = 4096
_TRIM_RECORD_COUNT = 64
"""Small, because freeing entries delays the stream."""


@dataclass(slots=True)
class Entry:
    frame: int
    record: MapRecord
    data: bytes
    previous_hash: bytes
    hash: bytes
    event: bytes | None = None
    """The encoded stream event of a single-frame record, once a subscriber has needed it."""


class Tail:
    def __init__(self, configuration: Configuration) -> None:
        self.entries: list[Entry] = []
        self.end_frame = configuration.first_frame
        self.is_counting = False
        """Set once it has caught up, so that a gateway's start counts no earlier record again."""
        self.frame_counts = dict.fromkeys(Status, 0)
        self.recovered_count = 0
        self._hash = compute_genesis_hash(configuration)

    def __contains__(self, frame: int) -> bool:
        return bool(self.entries) and self.entries[0].frame <= frame < self.end_frame

    def get_last_record(self) -> MapRecord | None:
        return self.entries[-1].record if self.entries else None

    def get_entries(self, frame: int, limit: int) -> list[Entry]:
        """Return at most `limit` entries, from the one that holds `frame`."""
        assert frame in self
        if frame >= self.entries[-1].frame:  # The case of every live subscriber.
            return self.entries[-1:]
        index = bisect_right(self.entries, frame, key=attrgetter("frame")) - 1
        return self.entries[index : index + limit]

    def extend(self, segment: Segment, start_frame: int = 0) -> None:
        """Append the records of `segment` that continue the tail, and ignore the others.

        A segment far ahead restarts the tail: readers fetch the frames between from the holders.
        So does any later segment while the tail ends before `start_frame`, the log's cut.
        """
        previous_hash = segment.previous_hash
        for data in segment.records:
            record, record_hash = decode_record(data), extend_hash(previous_hash, data)
            is_cut_off = self.end_frame < min(start_frame, record.frame)
            if is_cut_off or record.frame > self.end_frame + TAIL_RECORD_COUNT:
                self.entries, self.end_frame, self._hash = [], record.frame, previous_hash
            if record.frame > self.end_frame:
                break
            if record.end_frame > self.end_frame:
                if record.frame != self.end_frame or previous_hash != self._hash:
                    raise ProtocolError(f"the record at frame {record.frame} breaks the hash chain")
                self.entries.append(Entry(record.frame, record, data, previous_hash, record_hash))
                self.end_frame, self._hash = record.end_frame, record_hash
                if self.is_counting:
                    self.frame_counts[record.status] += record.frame_count
                    self.recovered_count += len(record.recovered)
            previous_hash = record_hash
        if len(self.entries) >= TAIL_RECORD_COUNT + _TRIM_RECORD_COUNT:
            del self.entries[:-TAIL_RECORD_COUNT]
