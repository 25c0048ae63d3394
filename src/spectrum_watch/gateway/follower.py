"""The gateway's state machine: follows the map log, reads old records and submits changes.

It subscribes at every holder and keeps the first copy of each record, so a frozen holder delays
nothing. Reads go to one holder at a time, which leaves a majority free for commits, and move to
the next holder when it is slow. Every request ends in `results` before its deadline.
"""

import itertools
from collections import deque
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.tail import Tail
from spectrum_watch.protocol.control import Change, ChangeResult, CoordinatorStatus, RosterAction
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import HolderStatus, Read, Segment, Subscribe
from spectrum_watch.protocol.records import decode_record
from spectrum_watch.replication.quorum import compute_majority

STATUS_TIMEOUT_S = 1.0
"""A peer without a status message for this long counts as unreachable."""
READ_RETRY_S = 0.05
READ_TIMEOUT_S = 2.0
CHANGE_RETRY_S = 1.0
CHANGE_TIMEOUT_S = 10.0
DISK_SAMPLE_INTERVAL_S = 10.0
DISK_SAMPLE_COUNT = 360

Result = Segment | ChangeResult | UnavailableError

_NO_COORDINATOR = CoordinatorStatus(False, [], (), (), {}, {})


@dataclass
class HolderView:
    status: HolderStatus | None = None
    heard_at: float = float("-inf")
    status_received_at: float = 0.0
    end_frame: int = 0
    """The holder serves every frame before this one. Zero while it serves none."""
    disk_samples: deque[tuple[float, int]] = field(
        default_factory=lambda: deque(maxlen=DISK_SAMPLE_COUNT)
    )

    def is_reachable(self, now: float) -> bool:
        return now - self.heard_at < STATUS_TIMEOUT_S

    def is_serving(self, now: float) -> bool:
        return self.is_reachable(now) and not (self.status and self.status.recovering)


@dataclass
class _Request:
    message: Read | Change
    deadline: float
    retry_time: float = 0.0
    holder_number: int | None = None
    was_sent: bool = False


class Follower(StateMachine):
    def __init__(self, configuration: Configuration, gateway_number: int, random: Random) -> None:
        super().__init__()
        self.tail = Tail(configuration)
        self.saved_end_frame = configuration.first_frame
        """Every earlier frame is known to be saved. Ahead of the tail while a gap is filled."""
        self.holders = [HolderView() for _ in configuration.holders]
        self.results: list[tuple[int, Result]] = []
        """(request id, outcome) of finished requests. The driver clears it."""
        self._coordinators: dict[int, tuple[float, CoordinatorStatus]] = {}
        self._requests: dict[int, _Request] = {}
        # A late answer to this gateway's previous process must not match a new request.
        self._request_ids = itertools.count(1 + random.getrandbits(62))
        self._gap_request_id = 0
        self._preferred_holder = ~gateway_number % len(self.holders)

    def is_serving(self, now: float) -> bool:
        return any(holder.is_serving(now) for holder in self.holders)

    def is_isolated(self, now: float) -> bool:
        """Return whether no holder serves this gateway, and most do not even reach it."""
        if self.is_serving(now):
            return False
        reachable_count = sum(holder.is_reachable(now) for holder in self.holders)
        return reachable_count < compute_majority(len(self.holders))

    def get_coordinators(self, now: float) -> dict[int, CoordinatorStatus]:
        """Return the statuses of the reachable coordinators, the most recently heard first."""
        return {
            number: status
            for number, (heard_at, status) in reversed(self._coordinators.items())
            if now - heard_at < STATUS_TIMEOUT_S
        }

    def get_active_coordinator(self, now: float) -> int | None:
        statuses = self.get_coordinators(now)
        return next((number for number, status in statuses.items() if status.active), None)

    def get_fleet_status(self, now: float) -> CoordinatorStatus:
        """Return the active coordinator's status, else a standby's, else an empty one."""
        statuses = self.get_coordinators(now).values()
        return max(statuses, key=lambda status: status.active, default=_NO_COORDINATOR)

    def request_read(self, frame: int, now: float) -> int:
        """Start fetching a segment that holds `frame`, and return the request's id."""
        request_id = next(self._request_ids)
        self._requests[request_id] = _Request(Read(request_id, frame), now + READ_TIMEOUT_S)
        return request_id

    def request_change(
        self, attachment: bytes, action: RosterAction | None, ids: tuple[int, ...], now: float
    ) -> int:
        request_id = next(self._request_ids)
        change = Change(request_id, attachment, self.saved_end_frame, action, ids)
        self._requests[request_id] = _Request(change, now + CHANGE_TIMEOUT_S)
        return request_id

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.HOLDER:
            self.send(peer, Subscribe())

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.HOLDER:
            self.holders[peer.number] = HolderView()
        else:
            self._coordinators.pop(peer.number, None)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        match message:
            case Segment():
                self._handle_segment(peer.number, message, now)
            case HolderStatus():
                self._handle_holder_status(self.holders[peer.number], message, now)
            case CoordinatorStatus():
                self._coordinators.pop(peer.number, None)
                self._coordinators[peer.number] = now, message
            case ChangeResult() if message.request_id in self._requests:
                self._finish(message.request_id, message)

    def advance(self, now: float) -> float:
        has_gap = self.tail.end_frame < self.saved_end_frame
        if has_gap and self._gap_request_id not in self._requests:
            self._gap_request_id = self.request_read(self.tail.end_frame, now)
        for request in list(self._requests.values()):
            if now >= request.retry_time:
                self._retry(request, now)
        return min((request.retry_time for request in self._requests.values()), default=now + 1)

    def _handle_holder_status(self, holder: HolderView, status: HolderStatus, now: float) -> None:
        holder.status, holder.heard_at, holder.status_received_at = status, now, now
        samples = holder.disk_samples
        if status.recovering:
            holder.end_frame = 0
            samples.clear()  # Catching up is not normal growth.
            return
        holder.end_frame = status.saved_end_frame
        self.saved_end_frame = max(self.saved_end_frame, holder.end_frame)
        if not samples or now - samples[-1][0] >= DISK_SAMPLE_INTERVAL_S:
            samples.append((now, status.used_bytes))

    def _handle_segment(self, holder_number: int, segment: Segment, now: float) -> None:
        if not segment.records:
            return  # The request's retry timer moves it to another holder.
        end_frame = decode_record(segment.records[-1]).end_frame
        if segment.request_id in (0, self._gap_request_id) and end_frame > self.tail.end_frame:
            self.tail.extend(segment)
        holder = self.holders[holder_number]
        holder.heard_at, holder.end_frame = now, max(holder.end_frame, end_frame)
        self.saved_end_frame = max(self.saved_end_frame, end_frame)
        request = self._requests.get(segment.request_id)
        if request is not None and isinstance(request.message, Read):
            if not decode_record(segment.records[0]).frame <= request.message.frame < end_frame:
                raise ProtocolError(f"segment does not hold frame {request.message.frame}")
            self._preferred_holder = holder_number
            self._finish(segment.request_id, segment)

    def _retry(self, request: _Request, now: float) -> None:
        message = request.message
        request.retry_time = now + READ_RETRY_S
        if now >= request.deadline:
            reason = (
                f"no holder serves frame {message.frame}"
                if isinstance(message, Read)
                else "no coordinator confirmed the change; it may or may not have been saved"
            )
            self.counters["request_timeouts"] += 1
            self._finish(message.request_id, UnavailableError(reason))
        elif isinstance(message, Read):
            self._send_read(request, message, now)
        else:
            self._send_change(request, message, now)

    def _send_change(self, request: _Request, change: Change, now: float) -> None:
        """Send `change`, unless a record that was saved since the last attempt carries it."""
        frame, tail = change.checked_end_frame, self.tail
        if frame in tail:
            for entry in tail.get_entries(frame, len(tail.entries)):
                if change.attachment in entry.record.attachments:
                    self._finish(change.request_id, ChangeResult(change.request_id, entry.frame))
                    return
            request.message = replace(change, checked_end_frame=tail.end_frame)
        if not request.was_sent:
            if not self.is_serving(now):
                return  # `saved_end_frame` may be too old for the tail ever to hold it.
            request.message = replace(change, checked_end_frame=self.saved_end_frame)
        if (number := self.get_active_coordinator(now)) is not None:
            request.retry_time, request.was_sent = now + CHANGE_RETRY_S, True
            self.send(NodeId(Role.COORDINATOR, number), request.message)

    def _send_read(self, request: _Request, read: Read, now: float) -> None:
        previous = request.holder_number
        first = self._preferred_holder if previous is None else previous + 1
        for offset in range(len(self.holders)):
            number = (first + offset) % len(self.holders)
            holder = self.holders[number]
            if holder.is_serving(now) and holder.end_frame > read.frame:
                request.holder_number = number
                self.counters["holder_reads"] += 1
                self.send(NodeId(Role.HOLDER, number), read)
                return

    def _finish(self, request_id: int, result: Result) -> None:
        del self._requests[request_id]
        if request_id != self._gap_request_id:
            self.results.append((request_id, result))
