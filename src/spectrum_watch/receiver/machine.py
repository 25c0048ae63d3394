"""A receiver's state machine: answers aggregators' requests from the radio's measurements.

Aggregators get only `Answer` (score terms and proposals) and `Health` (a fingerprint and counters).
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import iterate_bits
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import Answer, Health, Outcome, Request
from spectrum_watch.protocol.ingest import Matrix, Measurement
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.receiver.ingest import Ingest
from spectrum_watch.receiver.storage import Files, Write

MAX_HELD_COUNT = 256
"""The oldest held requests beyond this are dropped; the coordinator reissues what it needs."""

COMMIT_SLACK_S = 0.025
"""A group commit may wait this long for a request to wake the process."""

SETUP_DELAY_S = 1.5
"""How long `Setup` waits for a current request. The request tells which frames are saved, which
spares a returning radio nearly all of its resends. TLS handshakes can queue for about this long."""

MAX_REQUEST_AGE_S = 0.2

_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


@dataclass(slots=True)
class _OpenRequest:
    aggregator: NodeId
    request: Request
    open_spans: int
    was_held: bool = False


class Receiver(StateMachine):
    """The driver takes `writes`, performs them in order, and then calls `finish_commit`."""

    def __init__(
        self,
        configuration: Configuration,
        receiver_id: int,
        files: Files,
        read_wall_clock: Callable[[], float],
    ) -> None:
        super().__init__()
        self.radio = NodeId(Role.RADIO, receiver_id)
        self.writes: list[Write] = []
        self.is_waiting_for_radio = True
        """Whether data from the radio is urgent. Otherwise it can wait for the next request."""
        self.ingest = Ingest(
            configuration,
            receiver_id,
            files,
            partial(self.send, self.radio),
            self.counters,
            read_wall_clock,
        )
        self._frame_period_ms = configuration.band.frame_period_ms
        self._clock_frame = 0
        self._commit_period_s = configuration.timing.group_commit_ms / 1000
        self.phase = receiver_id * _GOLDEN_RATIO % 1
        """Spreads receivers evenly over an interval, so that they do not all commit at once."""
        self.commit_time = 0.0
        """When the next group commit is due."""
        self._is_committing = False
        self._requests: list[_OpenRequest] = []
        self._held: deque[_OpenRequest] = deque(maxlen=MAX_HELD_COUNT)
        self._has_new_measurement = False
        self._link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._radio_active_at: float | None = None
        self._is_radio_active = False
        self._setup_deadline: float | None = None
        self._aggregators: dict[NodeId, Health | None] = {}

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer == self.radio:
            self._radio_active_at, self._setup_deadline = now, now + SETUP_DELAY_S
        else:
            self._aggregators[peer] = None
            self._report_health()

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        self._aggregators.pop(peer, None)
        for item in (*self._requests, *self._held):
            if item.aggregator == peer:  # Sequence numbers do not carry over to another link.
                item.open_spans = 0

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Request:
            work = message.work
            self._clock_frame, end_frame = work.clock_frame, work.saved_end_frame
            clock_time_ms = work.clock_frame * self._frame_period_ms
            self.ingest.observe_cluster(clock_time_ms, end_frame, end_frame, now)
            spans = (1 << len(work.frames) + len(work.probes)) - 1
            self._requests.append(_OpenRequest(peer, message, spans))
            return
        self.ingest.handle_message(message, now)
        self._has_new_measurement = True
        if type(message) is Measurement:
            self._radio_active_at = now
        elif type(message) is Matrix:
            self._send_setup(now)
            self._report_health()

    def finish_commit(self, writes: list[Write], error: str | None) -> None:
        self._is_committing = False
        self.ingest.finish_commit(writes, error)

    def has_latest_frame(self) -> bool:
        """Return whether the radio can have nothing newer than what the last request needs."""
        return self.ingest.newest_frame + 1 == self._clock_frame

    def advance(self, now: float) -> float:
        requests = self._requests
        if self._radio_active_at is None:  # The radio of a restarted receiver has yet to redial.
            self._radio_active_at = now
        self._is_radio_active = now < self._radio_active_at + self._link_timeout_s
        if self._held and self._has_new_measurement:
            requests[:0] = self._held
            self._held.clear()
        self._has_new_measurement = False
        if len(requests) > 1:
            self._close_superseded_spans()
        while requests:
            self._answer(requests.pop(0))
        if self._setup_deadline is not None and self._is_setup_due(self._setup_deadline, now):
            self._send_setup(now)
        self.is_waiting_for_radio = (
            bool(self._held) or self.ingest.pursuit is None or self._setup_deadline is not None
        )
        if now >= self.commit_time and not self._is_committing:
            period = self._commit_period_s
            self.commit_time = now + period - (now - self.phase * period) % period
            self._report_health()
            self.writes = self.ingest.start_commit(now)
            self._is_committing = bool(self.writes)
        deadline = (now if self._is_committing else self.commit_time) + COMMIT_SLACK_S
        return min(deadline, self._setup_deadline or math.inf)

    def _is_setup_due(self, deadline: float, now: float) -> bool:
        request_age_s = self.ingest.clock.get_request_age(now)
        return now >= deadline or request_age_s <= MAX_REQUEST_AGE_S or self.ingest.pursuit is None

    def _send_setup(self, now: float) -> None:
        self._setup_deadline, self._radio_active_at = None, now
        self.send(self.radio, self.ingest.describe_setup())

    def _close_superseded_spans(self) -> None:
        """Keep only the newest query of each frame that has no saved map."""
        requests, saved_end_frame = self._requests, self.ingest.saved_end_frame
        # A shortcut for the hundreds of requests that queue during a pause.
        requests[:] = [
            item
            for item in requests
            if (work := item.request.work).probes or max(work.frames, default=0) >= saved_end_frame
        ]
        claimed_frames = set()
        for item in reversed(requests):
            for index, (start, end) in enumerate(item.request.work.spans):
                if start in claimed_frames or end <= saved_end_frame:
                    item.open_spans &= ~(1 << index)
                claimed_frames.add(start)

    def _answer(self, item: _OpenRequest) -> None:
        """Answer what is possible, and hold the request if some span waits for the radio."""
        work, pursuit = item.request.work, self.ingest.pursuit
        measurements = [*map(self.ingest.get_measurement, work.frames)]
        answered = (1 << len(measurements)) - 1
        outcomes = None
        if item.open_spans != answered or None in measurements:
            answered, outcomes = self._classify_spans(item)
            measurements = [measurements[index] for index in iterate_bits(answered)]
        if pursuit is None or not (answered or outcomes):
            return
        try:
            payload = pursuit.answer(work.queries, answered, b"".join(measurements))  # type: ignore[arg-type]
        except ProtocolError:
            self.counters["malformed_requests"] += 1
        else:
            answer = Answer(item.request.sequence, answered, payload, outcomes)
            self.outbox.append((item.aggregator, answer))

    def _classify_spans(self, item: _OpenRequest) -> tuple[int, dict[Outcome, int] | None]:
        """Return the spans to answer, and the outcomes of the others unless nothing is new."""
        work = item.request.work
        spans = work.spans
        outcomes: dict[Outcome, int] = {}
        for index in iterate_bits(item.open_spans):
            outcome = self.ingest.classify_span(*spans[index])
            outcomes[outcome] = outcomes.get(outcome, 0) | 1 << index
        stored = outcomes.pop(Outcome.STORED, 0)
        answered = stored & (1 << len(work.frames)) - 1
        if stored != answered:
            outcomes[Outcome.STORED] = stored & ~answered
        waiting = outcomes.get(Outcome.WAITING, 0)
        is_unchanged = item.was_held and waiting == item.open_spans
        if waiting:
            item.open_spans, item.was_held = waiting, True
            self._held.append(item)
            if self._is_radio_active:
                outcomes[Outcome.DELAYED] = waiting
        return answered, None if is_unchanged else outcomes or None

    def _report_health(self) -> None:
        problem = self.ingest.problem
        health = Health(self.ingest.fingerprint, problem and problem[:256], dict(self.counters))
        for aggregator, reported in self._aggregators.items():
            if reported != health:
                self._aggregators[aggregator] = health
                self.send(aggregator, health)
