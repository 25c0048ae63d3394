"""A receiver's state machine: answers aggregators' requests from the radio's measurements.

Aggregators get only `Answer` (score terms and proposals) and `Health` (a fingerprint and counters).
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import Answer, Health, Outcome, Request
from spectrum_watch.protocol.ingest import Matrix, Measurement
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.receiver.ingest import Ingest
from spectrum_watch.receiver.storage import Write

MAX_PENDING_COUNT = 256
"""The oldest requests beyond this are dropped; the coordinator reissues what it still needs."""

COMMIT_SLACK_S = 0.025
"""A group commit may wait this long for a request to wake the process."""

_NEW = -1
_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


@dataclass(slots=True)
class _PendingRequest:
    aggregator: NodeId
    request: Request
    open_spans: int = _NEW


class Receiver(StateMachine):
    """The driver takes `writes`, performs them in order, and then calls `finish_commit`."""

    def __init__(
        self,
        configuration: Configuration,
        receiver_id: int,
        files: Mapping[str, bytes],
        read_wall_clock: Callable[[], float],
    ) -> None:
        super().__init__()
        self.radio = NodeId(Role.RADIO, receiver_id)
        self.writes: list[Write] = []
        self._ingest = Ingest(
            configuration, receiver_id, files, partial(self.send, self.radio), self.counters
        )
        self._read_wall_clock = read_wall_clock
        self._frame_rate = 1000 / configuration.band.frame_period_ms
        self._tolerance_frames = (
            1 + configuration.timing.clock_tolerance_ms / 1000 * self._frame_rate
        )
        self._clock_offset_frames = -math.inf
        self._commit_period_s = configuration.timing.group_commit_ms / 1000
        # Receivers that share a disk must not all call fdatasync at the same instant.
        self._commit_phase_s = receiver_id * _GOLDEN_RATIO % 1 * self._commit_period_s
        self._commit_time = 0.0
        self._is_committing = False
        self._pending: list[_PendingRequest] = []
        self._aggregators: dict[NodeId, Health | None] = {}

    @property
    def is_waiting_for_radio(self) -> bool:
        """Whether data from the radio is urgent. Otherwise it can wait for the next request."""
        return bool(self._pending) or self._ingest.pursuit is None

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer == self.radio:
            self.send(peer, self._ingest.describe_setup())
        else:
            self._aggregators[peer] = None
            self._report_health()

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        self._aggregators.pop(peer, None)
        self._pending = [item for item in self._pending if item.aggregator != peer]

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Request:
            work = message.work
            if work.saved_end_frame > self._ingest.saved_end_frame:
                self._ingest.saved_end_frame = work.saved_end_frame
            # Delay only makes the cluster's clock look slow, so the largest offset is the best.
            offset = work.clock_frame - now * self._frame_rate
            if offset > self._clock_offset_frames:
                self._clock_offset_frames = offset
            self._pending.append(_PendingRequest(peer, message))
        elif type(message) is Measurement:
            clock_frame = self._clock_offset_frames + now * self._frame_rate
            if clock_frame < 0:
                clock_frame = self._read_wall_clock() * self._frame_rate
            self._ingest.accept_measurement(message, int(clock_frame + self._tolerance_frames))
        elif type(message) is Matrix:
            self._ingest.accept_matrix(message.values)
            self.send(peer, self._ingest.describe_setup())
            self._report_health()

    def finish_commit(self, writes: list[Write], error: str | None) -> None:
        self._is_committing = False
        self._ingest.finish_commit(writes, error)

    def advance(self, now: float) -> float:
        if self._pending:
            self._answer_pending()
        if self._is_committing:
            return now + COMMIT_SLACK_S
        if now >= self._commit_time:
            period = self._commit_period_s
            self._commit_time = now + period - (now - self._commit_phase_s) % period
            self._report_health()
            self.writes = self._ingest.start_commit()
            if self.writes:
                self._is_committing = True
                return now + COMMIT_SLACK_S
        return self._commit_time + COMMIT_SLACK_S

    def _answer_pending(self) -> None:
        """Answer newest first, so that a frame's superseded queries are skipped."""
        claimed_frames: set[int] = set()
        waiting = [
            item
            for item in reversed(self._pending[-MAX_PENDING_COUNT:])
            if self._answer(item, claimed_frames)
        ]
        self._pending = waiting[::-1]

    def _answer(self, item: _PendingRequest, claimed_frames: set[int]) -> int:
        """Answer what is possible, and return the spans that still wait for the radio."""
        ingest, work = self._ingest, item.request.work
        answered = 0
        measurements = []
        outcomes: dict[Outcome, int] = {}
        spans = [(frame, frame + 1) for frame in work.frames] + work.probes
        for index, (start, end) in enumerate(spans):
            bit = 1 << index
            if (
                not item.open_spans & bit
                or end <= ingest.saved_end_frame
                or start in claimed_frames
            ):
                continue
            claimed_frames.add(start)
            if (
                end == start + 1
                and start in ingest.measurements
                and start not in ingest.invalid_frames
            ):
                answered |= bit
                measurements.append(ingest.measurements[start])
            else:
                outcome = ingest.classify_span(start, end)
                outcomes[outcome] = outcomes.get(outcome, 0) | bit
        waiting = outcomes.get(Outcome.WAITING, 0) if outcomes else 0
        is_news = answered or len(outcomes) > bool(waiting) or (waiting and item.open_spans == _NEW)
        item.open_spans = waiting
        if not is_news or ingest.pursuit is None:
            return waiting
        try:
            payload = ingest.pursuit.answer(work.queries, answered, b"".join(measurements))
        except ProtocolError:
            self.counters["malformed_requests"] += 1
            return 0
        self.send(
            item.aggregator, Answer(item.request.sequence, answered, payload, outcomes or None)
        )
        return waiting

    def _report_health(self) -> None:
        problem = self._ingest.problem
        health = Health(self._ingest.fingerprint, problem and problem[:256], dict(self.counters))
        for aggregator, reported in self._aggregators.items():
            if reported != health:
                self._aggregators[aggregator] = health
                self.send(aggregator, health)
