"""The gateway's state machine: follows the map log, reads old records and submits changes.

It subscribes at every holder and keeps the first copy of each record, so a frozen holder delays
nothing. Reads go to one holder at a time, which leaves a majority free for commits, and move to
the next holder only while no answer is arriving. Every request that is not cancelled ends in
`results`.
"""

import itertools
import math
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.gateway.change_requests import ABANDONED_REASON, ChangeRequest, has_change
from spectrum_watch.gateway.errors import TruncatedError, UnavailableError
from spectrum_watch.gateway.fleet_counters import FleetCounters
from spectrum_watch.gateway.status_pages import StatusPages
from spectrum_watch.gateway.tail import Tail
from spectrum_watch.gateway.traces import TraceStore
from spectrum_watch.protocol.control import (
    Change,
    ChangeResult,
    ChangeTicket,
    CoordinatorStatus,
    RosterAction,
)
from spectrum_watch.protocol.cuts import NO_CUT, find_cut
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import (
    EndQuery,
    EndReport,
    HolderStatus,
    Read,
    RedactionQuery,
    RedactionReply,
    Segment,
    Subscribe,
)
from spectrum_watch.protocol.records import decode_frames
from spectrum_watch.protocol.redactions import RedactionSignature
from spectrum_watch.protocol.traces import Traces
from spectrum_watch.replication.quorum import compute_majority

STATUS_TIMEOUT_S = 1.0
"""A peer without a status message for this long counts as unreachable."""
END_QUERY_INTERVAL_S = 0.25
POLL_INTERVAL_S = 0.05
"""Of a request that no peer can take now."""
READ_RETRY_S = 0.5
READ_TIMEOUT_S = 2.0
"""Both count only the time in which no part of an answer arrives."""
CHANGE_RETRY_S = 1.0
CHANGE_TIMEOUT_S = 10.0
"""In addition to two frame periods and `insufficient_timeout_ms`: a change is saved once the next
frame has ended, and that frame may wait for a quorum."""
REDACTION_TIMEOUT_S = 10.0
DISK_SAMPLE_INTERVAL_S = 10.0
DISK_SAMPLE_COUNT = 360

Result = Segment | ChangeResult | list[RedactionSignature] | UnavailableError

_NO_COORDINATOR = CoordinatorStatus(False, [], (), (), {}, {})


@dataclass
class HolderView:
    status: HolderStatus | None = None
    heard_at: float = float("-inf")
    status_received_at: float = 0.0
    status_created_after: float = -math.inf
    """The send time of the last query that the holder answered before `status`."""
    end_frame: int = 0
    """The holder serves every frame before this one. Zero while it serves none."""
    end_report: EndReport = field(default_factory=lambda: EndReport(-math.inf, 0, False))
    disk_samples: deque[tuple[float, int]] = field(
        default_factory=lambda: deque(maxlen=DISK_SAMPLE_COUNT)
    )

    def is_reachable(self, now: float) -> bool:
        return now - self.heard_at < STATUS_TIMEOUT_S

    def is_serving(self, now: float) -> bool:
        return self.is_reachable(now) and not (self.status and self.status.recovering)


@dataclass
class _Request:
    message: Read | Change | RedactionQuery
    deadline: float
    retry_time: float = 0.0
    holder_number: int | None = None
    was_sent: bool = False
    is_abandoned: Callable[[], bool] = bool
    signatures: dict[int, RedactionSignature | None] = field(default_factory=dict)
    """By number, the holders that were sent the `RedactionQuery`, and their answers."""


class Follower(StateMachine):
    def __init__(
        self,
        configuration: Configuration,
        gateway_number: int,
        random: Random,
        get_transfer_time: Callable[[NodeId], float] = lambda _: -math.inf,
    ) -> None:
        """`get_transfer_time` returns when a peer's incomplete message, if any, last grew."""
        super().__init__()
        self.tail = Tail(configuration)
        self.saved_end_frame = configuration.first_frame
        """Every earlier frame is known to be saved. Ahead of the tail while a gap is filled."""
        self.cut = NO_CUT
        """The greatest that the tail has had, or a serving holder has reported."""
        self.holders = [HolderView() for _ in configuration.holders]
        self.fleet_counters = FleetCounters()
        self.traces = TraceStore(configuration)
        self.results: list[tuple[int, Result]] = []
        """(request id, outcome) of finished requests. The driver clears it."""
        self._coordinators: dict[int, tuple[float, CoordinatorStatus]] = {}
        self._pages: defaultdict[NodeId, StatusPages] = defaultdict(StatusPages)
        self._requests: dict[int, _Request] = {}
        # A late answer to this gateway's previous process must not match a new request.
        self._request_ids = itertools.count(1 + random.getrandbits(62))
        self._gap_request_id = 0
        self._preferred_holder = ~gateway_number % len(self.holders)
        self._get_transfer_time = get_transfer_time
        band, timing = configuration.band, configuration.timing
        record_delay_ms = 2 * band.frame_period_ms + timing.insufficient_timeout_ms
        self._change_timeout_s = CHANGE_TIMEOUT_S + record_delay_ms / 1000
        self._connected_holders: list[NodeId] = []
        self._end_query_time = self._transferred_at = -math.inf

    def is_serving(self, now: float) -> bool:
        """Return whether `saved_end_frame` is current.

        Holders without a leader may be partitioned from it, so they count only as a majority.
        """
        reports = [holder.end_report for holder in self.holders if holder.is_serving(now)]
        recent = [report for report in reports if now - report.sent_at < STATUS_TIMEOUT_S]
        is_majority = len(recent) >= compute_majority(len(self.holders))
        return is_majority or any(report.is_confirmed for report in recent)

    def is_isolated(self, now: float) -> bool:
        """Return whether this gateway is not serving, and most holders do not even reach it."""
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

    def request_redaction(self, previous_hash: bytes, record: bytes, now: float) -> int:
        """Start collecting a majority's signatures of the redaction of `record`."""
        query = RedactionQuery(next(self._request_ids), previous_hash, record)
        self._requests[query.request_id] = _Request(query, now + REDACTION_TIMEOUT_S)
        return query.request_id

    def cancel_read(self, request_id: int) -> None:
        """Send the read no more, and give it no result."""
        self._requests.pop(request_id, None)

    def request_change(
        self,
        attachment: bytes,
        action: RosterAction | None,
        ids: tuple[int, ...],
        now: float,
        client: ChangeRequest | None = None,
        **fields: Any,
    ) -> int:
        """Without a `client`, the change must commute with all others. `fields` are its own."""
        request_id = next(self._request_ids)
        change = Change(request_id, attachment, self.saved_end_frame, action, ids, **fields)
        request = _Request(change, now + self._change_timeout_s)
        if client is not None:
            request.is_abandoned = client.is_abandoned
            request.message = replace(
                change, id=client.id, checked_end_frame=client.from_frame, ticket=()
            )
        self._requests[request_id] = request
        return request_id

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.HOLDER:
            self.send(peer, Subscribe())
            self._connected_holders.append(peer)
            self._end_query_time = now

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.HOLDER:
            self.holders[peer.number] = HolderView()
            self._connected_holders.remove(peer)
            for request in self._requests.values():
                request.signatures.pop(peer.number, None)
                if request.holder_number == peer.number:
                    request.retry_time, request.was_sent = now, False
        else:
            self._coordinators.pop(peer.number, None)
            self._pages.pop(peer, None)
            self.traces.remove_coordinator(peer.number)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        match message:
            case Segment() if peer.role is Role.COORDINATOR:
                self._handle_leader_segment(message, now)
            case Segment():
                self._handle_segment(peer.number, message, now)
            case HolderStatus():
                self._handle_holder_status(self.holders[peer.number], message, now)
            case EndReport():
                self.holders[peer.number].end_report = message
                self._note_holder_end(peer.number, message.saved_end_frame, now)
            case RedactionReply() if request := self._requests.get(message.request_id):
                request.signatures[peer.number] = message.signature
                signatures = [item for item in request.signatures.values() if item]
                if len(signatures) >= compute_majority(len(self.holders)):
                    self._finish(message.request_id, signatures)
            case CoordinatorStatus():
                self._coordinators.pop(peer.number, None)
                self._coordinators[peer.number] = now, self._pages[peer].merge_status(message)
                if message.has_traces and (query := self.traces.create_query(peer.number, now)):
                    self.send(peer, query)
            case Traces():
                self.traces.add_traces(peer.number, message, now)
            case ChangeResult() if message.request_id in self._requests:
                self._finish(message.request_id, message)
            case ChangeTicket() if request := self._requests.get(message.request_id):
                if isinstance(request.message, Change):
                    request.message = replace(request.message, ticket=message.ticket)
                    request.retry_time = now

    def advance(self, now: float) -> float:
        if now >= self._end_query_time:
            self._end_query_time = now + END_QUERY_INTERVAL_S
            self.outbox += [(holder, EndQuery(now)) for holder in self._connected_holders]
        has_gap = self.tail.end_frame < self.saved_end_frame
        if has_gap and self._gap_request_id not in self._requests:
            self._gap_request_id = self.request_read(
                max(self.tail.end_frame, self.cut.start_frame), now
            )
        for request in list(self._requests.values()):
            if now >= request.retry_time:
                self._retry(request, now)
        return min([self._end_query_time, *(item.retry_time for item in self._requests.values())])

    def _note_holder_end(self, holder_number: int, end_frame: int, now: float) -> None:
        holder = self.holders[holder_number]
        holder.heard_at, holder.end_frame = now, max(holder.end_frame, end_frame)
        self.saved_end_frame = max(self.saved_end_frame, end_frame)

    def _handle_holder_status(self, holder: HolderView, status: HolderStatus, now: float) -> None:
        holder.status, holder.heard_at, holder.status_received_at = status, now, now
        holder.status_created_after = holder.end_report.sent_at
        samples = holder.disk_samples
        if status.recovering:
            holder.end_frame = 0
            samples.clear()  # Catching up is not normal growth.
            return
        holder.end_frame, self.cut = status.saved_end_frame, max(self.cut, status.cut)
        self.saved_end_frame = max(self.saved_end_frame, holder.end_frame)
        if not samples or now - samples[-1][0] >= DISK_SAMPLE_INTERVAL_S:
            samples.append((now, status.used_bytes))

    def _handle_leader_segment(self, segment: Segment, now: float) -> None:
        """Take records that continue the tail. Only the holders can fill a gap before others."""
        if segment.records and decode_frames(segment.records[0]).start == self.tail.end_frame:
            self.tail.extend(segment)
            self.saved_end_frame = max(self.saved_end_frame, self.tail.end_frame)
            self.traces.note_arrival(self.tail.end_frame, self.saved_end_frame, now)

    def _handle_segment(self, holder_number: int, segment: Segment, now: float) -> None:
        request = self._requests.get(segment.request_id)
        if not segment.records:
            if request is not None and request.holder_number == holder_number:
                request.retry_time, request.was_sent = now + POLL_INTERVAL_S, False
            return
        if segment.request_id:
            self._transferred_at = now
        end_frame = decode_frames(segment.records[-1]).stop
        if segment.request_id in (0, self._gap_request_id) and end_frame > self.tail.end_frame:
            self.tail.extend(segment, self.cut.start_frame)
            self.cut = max(self.cut, find_cut(segment.records))
            self.traces.note_arrival(self.tail.end_frame, max(end_frame, self.saved_end_frame), now)
        self._note_holder_end(holder_number, end_frame, now)
        self.tail.is_counting |= self.tail.end_frame == self.saved_end_frame
        if request is not None and isinstance(request.message, Read):
            if not decode_frames(segment.records[0]).start <= request.message.frame < end_frame:
                raise ProtocolError(f"segment does not hold frame {request.message.frame}")
            self._preferred_holder = holder_number
            self._finish(segment.request_id, segment)

    def _retry(self, request: _Request, now: float) -> None:
        message = request.message
        request.retry_time = now + POLL_INTERVAL_S
        if self._is_answer_arriving(request, now):
            request.deadline = now + READ_TIMEOUT_S
        elif request.is_abandoned():
            self._finish(message.request_id, UnavailableError(ABANDONED_REASON))
        elif isinstance(message, Read) and message.frame < self.cut.start_frame:
            self._finish(message.request_id, TruncatedError(message.frame, self.cut.oldest_frame))
        elif now >= request.deadline:
            self.counters["request_timeouts"] += 1
            self._finish(message.request_id, UnavailableError(_describe_timeout(message)))
        elif isinstance(message, Read):
            self._send_read(request, message, now)
        elif isinstance(message, RedactionQuery):
            self._send_redaction_query(request)
        else:
            self._send_change(request, message, now)

    def _is_answer_arriving(self, request: _Request, now: float) -> bool:
        """Any holder's transfer counts, since the links can share one bottleneck."""
        if request.holder_number is None or not request.was_sent:
            return False
        for peer in self._connected_holders:
            holder, transferred_at = self.holders[peer.number], self._get_transfer_time(peer)
            holder.heard_at = max(holder.heard_at, transferred_at)
            self._transferred_at = max(self._transferred_at, transferred_at)
        is_reachable = self.holders[request.holder_number].is_reachable(now)
        return is_reachable and now - self._transferred_at < READ_RETRY_S

    def _send_change(self, request: _Request, change: Change, now: float) -> None:
        """Send `change`, unless a record that was saved since the last attempt carries it."""
        frame, tail = change.checked_end_frame, self.tail
        if frame in tail:
            for entry in tail.get_entries(frame, len(tail.entries)):
                if change.attachment in entry.record.attachments or has_change(
                    entry.record, change.id
                ):
                    self._finish(change.request_id, ChangeResult(change.request_id, entry.frame))
                    return
            request.message = replace(change, checked_end_frame=tail.end_frame)
        if not (request.was_sent or change.id):
            if not self.is_serving(now):
                return  # `saved_end_frame` may be too old for the tail ever to hold it.
            request.message = replace(change, checked_end_frame=self.saved_end_frame)
        if (number := self.get_active_coordinator(now)) is not None:
            request.retry_time, request.was_sent = now + CHANGE_RETRY_S, True
            message = replace(request.message, settings_end_frame=tail.end_frame)
            self.send(NodeId(Role.COORDINATOR, number), message)

    def _send_read(self, request: _Request, read: Read, now: float) -> None:
        previous = request.holder_number
        first = self._preferred_holder if previous is None else previous + 1
        for offset in range(len(self.holders)):
            number = (first + offset) % len(self.holders)
            holder = self.holders[number]
            if holder.is_serving(now) and holder.end_frame > read.frame:
                request.holder_number = number
                request.retry_time, request.was_sent = now + READ_RETRY_S, True
                self.counters["holder_reads"] += 1
                self.send(NodeId(Role.HOLDER, number), read)
                return

    def _send_redaction_query(self, request: _Request) -> None:
        for peer in self._connected_holders:
            status = self.holders[peer.number].status
            if status and status.signs_redactions and peer.number not in request.signatures:
                request.signatures[peer.number] = None
                self.send(peer, request.message)

    def _finish(self, request_id: int, result: Result) -> None:
        del self._requests[request_id]
        if request_id != self._gap_request_id:
            self.results.append((request_id, result))


def _describe_timeout(message: Read | Change | RedactionQuery) -> str:
    if isinstance(message, Read):
        return f"no holder serves frame {message.frame}"
    if isinstance(message, RedactionQuery):
        return (
            f"no majority of the holders signed frame {decode_frames(message.record).start} "
            "without its administrative changes; they must be reachable, have valid "
            "certificates, and run a release after 1.0.0"
        )
    return "no coordinator confirmed the change; it may or may not have been saved"
