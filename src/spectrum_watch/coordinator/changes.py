"""The administrative changes of one term: the frame of each, and the roster in force. No I/O.

A change is saved at most once, however often it is repeated. The gateway vouches for the records
before `Change.checked_end_frame`, and this schedule for the records from `_known_start_frame` on.
A change is accepted only if those two parts cover the whole log.

An abandoned change overtakes no later one. The gateway gets a ticket, and only then checks that its
client is still connected. Accepting a change invalidates every earlier ticket, as does a new term.
While an overtaken change fetches another ticket, new changes get none, so it cannot starve.

A signed setting can revoke a token or outdate another setting, so a change is accepted only once
its gateway has checked it against every setting that precedes it in the log.
"""

from bisect import bisect_right
from collections import deque
from collections.abc import Sequence
from functools import reduce
from operator import itemgetter, or_
from typing import NamedTuple

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.control import (
    Change,
    ChangeResult,
    ChangeTicket,
    RosterAction,
    count_changes_per_frame,
)
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord
from spectrum_watch.protocol.replication import NO_EPOCH, Epoch

MAX_UNSAVED_CHANGE_COUNT = 64
MAX_RESULT_COUNT = 4096
PRIORITY_TIMEOUT_MS = 1000

_Key = bytes | tuple[NodeId, int]
_Reply = tuple[NodeId, ChangeResult | ChangeTicket]


def _get_key(gateway: NodeId, change: Change) -> _Key:
    return change.id or (gateway, change.request_id)


class _UnsavedChange(NamedTuple):
    frame: int
    gateway: NodeId
    change: Change


class ChangeSchedule:
    def __init__(
        self,
        configuration: Configuration,
        last_record: MapRecord | None,
        epoch: Epoch | None = None,
    ) -> None:
        self._band = configuration.band
        if last_record is None:
            roster, frame = Roster.from_configuration(configuration), configuration.first_frame
        else:
            roster, frame = Roster.from_record(last_record), last_record.end_frame
            roster.check_size(self._band)
        self._rosters = [(0, roster)]
        self._known_start_frame = self._next_free_frame = self._settings_end_frame = frame
        self._unsaved: deque[_UnsavedChange] = deque()
        self._results: dict[_Key, ChangeResult] = {}
        self._replies: list[_Reply] = []
        self._accepted_ticket: tuple[int, ...] = (*(epoch or NO_EPOCH), 0)
        self._issued_ticket: tuple[int, ...] = self._accepted_ticket
        self._overtaken: dict[_Key, int] = {}
        """The last frame in which each has priority."""
        self._deferred_requests: dict[tuple[NodeId, int], None] = {}

    def accept(
        self,
        gateway: NodeId,
        change: Change,
        earliest_frame: int,
        unrecovered_counts: Sequence[tuple[int, int]] = (),
    ) -> None:
        """Schedule `change` at `earliest_frame` or later. No such frame may be open yet.

        A change that cannot be scheduled now gets no reply, and the gateway repeats it.
        `unrecovered_counts` pairs the enabled receivers of unrecovered frames with a frame count.
        """
        key = _get_key(gateway, change)
        if result := self._results.get(key):
            self._replies.append((gateway, replace(result, request_id=change.request_id)))
            return
        if (
            change.checked_end_frame < self._known_start_frame
            or not self._has_checked_settings(change)
            or len(self._unsaved) >= MAX_UNSAVED_CHANGE_COUNT
            or any(_get_key(item.gateway, item.change) == key for item in self._unsaved)
            or (change.action is RosterAction.DISCARD and self._has_unsaved_retirement())
            or not self._redeem_ticket(gateway, change, earliest_frame)
        ):
            return
        frame = max(earliest_frame, self._next_free_frame)
        if change.action is not None:
            receivers = convert_to_bitmap((number, number) for number in change.receiver_ids)
            recovery_members = reduce(or_, (enabled for enabled, _ in unrecovered_counts), 0)
            try:
                roster = self.get_roster(frame).apply_action(
                    change.action, receivers, self._band, recovery_members
                )
            except InputError as error:
                self._add_result(gateway, change, None, str(error))
                return
            if change.action is RosterAction.DISCARD:
                count = sum(count for enabled, count in unrecovered_counts if enabled & receivers)
                if change.max_frame_count is None or count > change.max_frame_count:
                    cause = (
                        f"{count:,} frames that await recovery have these receivers in their "
                        "rosters, and those without a quorum of others would close for good"
                    )
                    self._add_result(gateway, change, None, cause, count)
                    return
            self._rosters.append((frame, roster))
        self._add_unsaved_change(_UnsavedChange(frame, gateway, change))

    def rewind_changes(self, earliest_frame: int) -> None:
        """Move later changes forward to `earliest_frame`, after the clock has stepped back.

        No frame from `earliest_frame` on may be open. The changes keep their order.
        """
        last_frame = earliest_frame + PRIORITY_TIMEOUT_MS // self._band.frame_period_ms
        self._overtaken = {key: min(last, last_frame) for key, last in self._overtaken.items()}
        if self._next_free_frame <= earliest_frame:
            return
        moved = [item for item in self._unsaved if item.frame >= earliest_frame]
        rosters = deque(roster for frame, roster in self._rosters[1:] if frame >= earliest_frame)
        del self._rosters[len(self._rosters) - len(rosters) :]
        self._unsaved = deque(item for item in self._unsaved if item.frame < earliest_frame)
        self._next_free_frame = earliest_frame
        for item in moved:
            if item.change.action is not None:
                self._rosters.append((self._next_free_frame, rosters.popleft()))
            self._add_unsaved_change(item._replace(frame=self._next_free_frame))

    def _add_unsaved_change(self, added: _UnsavedChange) -> None:
        self._unsaved.append(added)
        if added.change.is_setting:
            self._settings_end_frame = added.frame + 1
        change_count = sum(item.frame == added.frame for item in self._unsaved)
        self._next_free_frame = added.frame + (change_count >= count_changes_per_frame(self._band))

    def _has_checked_settings(self, change: Change) -> bool:
        end_frame = change.settings_end_frame
        return end_frame is None or end_frame >= self._settings_end_frame

    def _has_unsaved_retirement(self) -> bool:
        """Until it is saved, further frames with those receivers can become unrecovered."""
        return any(item.change.action is RosterAction.RETIRE for item in self._unsaved)

    def _redeem_ticket(self, gateway: NodeId, change: Change, frame: int) -> bool:
        """Return whether `change` may follow the accepted changes. If not, issue a new ticket."""
        if change.ticket is None:
            return True
        key = _get_key(gateway, change)
        self._overtaken = {item: last for item, last in self._overtaken.items() if last >= frame}
        if is_valid := self._accepted_ticket < change.ticket <= self._issued_ticket:
            self._accepted_ticket = change.ticket
            self._overtaken.pop(key, None)
        elif change.ticket:
            self._overtaken[key] = frame + PRIORITY_TIMEOUT_MS // self._band.frame_period_ms
            self._issue_ticket(gateway, change.request_id)
        else:
            self._deferred_requests[gateway, change.request_id] = None
        if not self._overtaken:
            for request in self._deferred_requests:
                self._issue_ticket(*request)
            self._deferred_requests.clear()
        return is_valid

    def _issue_ticket(self, gateway: NodeId, request_id: int) -> None:
        *epoch, number = self._issued_ticket
        self._issued_ticket = *epoch, number + 1
        self._replies.append((gateway, ChangeTicket(request_id, self._issued_ticket)))

    def get_roster(self, frame: int) -> Roster:
        """Return the roster at `frame`. Frames before the term get the term's first roster."""
        return self._rosters[bisect_right(self._rosters, frame, key=itemgetter(0)) - 1][1]

    def get_next_change_frame(self, frame: int) -> int:
        """Return the first frame after `frame` that must start a record, or `FRAME_LIMIT`."""
        return next((item.frame for item in self._unsaved if item.frame > frame), FRAME_LIMIT)

    def list_changes(self, frame: int) -> list[Change]:
        return [item.change for item in self._unsaved if item.frame == frame]

    def annotate_record(self, record: MapRecord) -> MapRecord:
        """Return `record` with the attachments of the changes at its first frame."""
        assert record.end_frame <= self.get_next_change_frame(record.frame)
        if not (changes := self.list_changes(record.frame)):
            return record
        return replace(record, attachments=tuple(change.attachment for change in changes))

    def confirm_changes(self, saved_end_frame: int) -> list[_Reply]:
        """Return the replies that are due: for saved, refused and repeated changes."""
        while self._unsaved and self._unsaved[0].frame < saved_end_frame:
            frame, gateway, change = self._unsaved.popleft()
            self._add_result(gateway, change, frame)
        replies, self._replies = self._replies, []
        return replies

    def _add_result(
        self,
        gateway: NodeId,
        change: Change,
        frame: int | None,
        error: str | None = None,
        affected_frame_count: int | None = None,
    ) -> None:
        result = ChangeResult(change.request_id, frame, error, affected_frame_count)
        self._replies.append((gateway, result))
        self._results[_get_key(gateway, change)] = result
        if len(self._results) > MAX_RESULT_COUNT:
            evicted = self._results.pop(next(iter(self._results)))
            if evicted.frame is not None:
                self._known_start_frame = evicted.frame + 1
