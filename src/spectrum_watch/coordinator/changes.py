"""The administrative changes of one term: the frame of each, and the roster in force. No I/O.

A change is saved at most once, however often it is repeated. The gateway vouches for the records
before `Change.checked_end_frame`, and this schedule for the records from `_known_start_frame` on.
A change is accepted only if those two parts cover the whole log.
"""

from bisect import bisect_right
from collections import deque
from operator import itemgetter
from typing import NamedTuple

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.control import Change, ChangeResult
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord

MAX_UNSAVED_CHANGE_COUNT = 64
MAX_RESULT_COUNT = 4096


class _UnsavedChange(NamedTuple):
    frame: int
    gateway: NodeId
    change: Change


class ChangeSchedule:
    def __init__(self, configuration: Configuration, last_record: MapRecord | None) -> None:
        self._band = configuration.band
        if last_record is None:
            roster, frame = Roster.from_configuration(configuration), configuration.first_frame
        else:
            roster, frame = Roster.from_record(last_record), last_record.end_frame
            roster.check_size(self._band)
        self._rosters = [(0, roster)]
        self._known_start_frame = self._next_free_frame = frame
        self._unsaved: deque[_UnsavedChange] = deque()
        self._results: dict[tuple[NodeId, int], ChangeResult] = {}
        self._replies: list[tuple[NodeId, ChangeResult]] = []

    def accept(self, gateway: NodeId, change: Change, earliest_frame: int) -> None:
        """Schedule `change` at `earliest_frame` or later. No such frame may be open yet.

        A change that cannot be scheduled now gets no reply, and the gateway repeats it.
        """
        key = gateway, change.request_id
        if key in self._results:
            self._replies.append((gateway, self._results[key]))
            return
        if (
            change.checked_end_frame < self._known_start_frame
            or len(self._unsaved) >= MAX_UNSAVED_CHANGE_COUNT
            or any((item.gateway, item.change.request_id) == key for item in self._unsaved)
        ):
            return
        frame = max(earliest_frame, self._next_free_frame)
        if change.action is not None:
            receivers = convert_to_bitmap((number, number) for number in change.receiver_ids)
            try:
                roster = self.get_roster(frame).apply_action(change.action, receivers, self._band)
            except InputError as error:
                self._add_result(gateway, ChangeResult(change.request_id, None, str(error)))
                return
            self._rosters.append((frame, roster))
        self._unsaved.append(_UnsavedChange(frame, gateway, change))
        self._next_free_frame = frame + 1

    def get_roster(self, frame: int) -> Roster:
        """Return the roster at `frame`. Frames before the term get the term's first roster."""
        return self._rosters[bisect_right(self._rosters, frame, key=itemgetter(0)) - 1][1]

    def get_next_change_frame(self, frame: int) -> int:
        """Return the first frame after `frame` that must start a record, or `FRAME_LIMIT`."""
        return next((item.frame for item in self._unsaved if item.frame > frame), FRAME_LIMIT)

    def annotate_record(self, record: MapRecord) -> MapRecord:
        """Return `record` with the attachment of the change at its first frame, if any."""
        assert record.end_frame <= self.get_next_change_frame(record.frame)
        for item in self._unsaved:
            if item.frame == record.frame:
                return replace(record, attachments=(item.change.attachment,))
        return record

    def confirm_changes(self, saved_end_frame: int) -> list[tuple[NodeId, ChangeResult]]:
        """Return the replies that are due: for saved, refused and repeated changes."""
        while self._unsaved and self._unsaved[0].frame < saved_end_frame:
            frame, gateway, change = self._unsaved.popleft()
            self._add_result(gateway, ChangeResult(change.request_id, frame))
        replies, self._replies = self._replies, []
        return replies

    def _add_result(self, gateway: NodeId, result: ChangeResult) -> None:
        self._replies.append((gateway, result))
        self._results[gateway, result.request_id] = result
        if len(self._results) > MAX_RESULT_COUNT:
            evicted = self._results.pop(next(iter(self._results)))
            if evicted.frame is not None:
                self._known_start_frame = evicted.frame + 1
