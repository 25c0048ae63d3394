"""The part of the map log that a holder or a leader keeps in memory."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from operator import itemgetter
from typing import Self

from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.records import decode_record, extend_hash
from spectrum_watch.protocol.replication import Position

_get_frame = itemgetter(0)


class LogWindow:
    """Consecutive records. Record i lies between `positions[i]` and `positions[i + 1]`.

    The first `saved_count` records, and all before the window, are saved.
    """

    def __init__(self, start: Position, records: Iterable[bytes] = ()) -> None:
        self.positions = [start]
        self.records: list[bytes] = []
        self.saved_count = 0
        self.extend(records)

    @classmethod
    def from_records(cls, previous_hash: bytes, records: list[bytes]) -> Self:
        """`records` is not empty."""
        return cls(Position(decode_record(records[0]).frame, previous_hash), records)

    @property
    def start(self) -> Position:
        return self.positions[0]

    @property
    def saved(self) -> Position:
        return self.positions[self.saved_count]

    @property
    def end(self) -> Position:
        return self.positions[-1]

    def find_position(self, position: Position) -> int | None:
        """Return the index of `position`, or None if the window does not pass through it."""
        index = bisect_left(self.positions, position.frame, key=_get_frame)
        return index if index < len(self.positions) and self.positions[index] == position else None

    def find_record(self, frame: int) -> int:
        """Return the index of the record with `frame`; out of range if the window has none."""
        return bisect_right(self.positions, frame, key=_get_frame) - 1

    def includes(self, position: Position) -> bool:
        """Return whether the log reaches `position`, provided that it does not contradict it."""
        return position.frame <= self.saved.frame or self.find_position(position) is not None

    def contradicts(self, position: Position) -> bool:
        """Return whether the window spans `position.frame` without passing through `position`."""
        is_spanned = self.start.frame <= position.frame <= self.end.frame
        return is_spanned and self.find_position(position) is None

    def extend(self, records: Iterable[bytes]) -> None:
        frame, chain_hash = self.end
        for data in records:
            record = decode_record(data)
            if record.frame != frame:
                raise ProtocolError(f"record starts at frame {record.frame}, expected {frame}")
            frame, chain_hash = frame + record.frame_count, extend_hash(chain_hash, data)
            self.positions.append(Position(frame, chain_hash))
            self.records.append(data)

    def replace_unsaved(self, source: "LogWindow") -> bool:
        """Continue from `saved` as `source` does. Return False if it does not pass `saved`."""
        index = source.find_position(self.saved)
        if index is None:
            return False
        self.positions[self.saved_count :] = source.positions[index:]
        self.records[self.saved_count :] = source.records[index:]
        return True

    def commit(self, position: Position) -> bool:
        """Mark the records before `position` as saved. Return False if it is not in the window."""
        index = self.find_position(position)
        if index is not None:
            self.saved_count = max(self.saved_count, index)
        return index is not None

    def drop_saved(self, record_count: int) -> None:
        assert record_count <= self.saved_count
        del self.positions[:record_count], self.records[:record_count]
        self.saved_count -= record_count
