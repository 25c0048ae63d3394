"""A receiver's state machine: answers aggregators' requests from the radio's measurements.

Aggregators get only `Answer` (score terms and proposals) and `Health` (a fingerprint and counters).
"""

import math
from collections.abc import Callable
from functools import cache, partial

import numpy as np
from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import (
    PROVISIONAL_OUTCOMES,
    ClockProbe,
    ClockReply,
    Health,
    OpenFrames,
    Outcome,
    Request,
)
from spectrum_watch.protocol.ingest import Matrix, Measurement
from spectrum_watch.protocol.levels import LevelRequest, get_window_size
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.replication import MAX_SECONDS
from spectrum_watch.receiver.data_files import Files, Write
from spectrum_watch.receiver.ingest import Ingest
from spectrum_watch.receiver.levels import LevelMeter
from spectrum_watch.receiver.measurement_ring import MeasurementRing, encode_for_kernel
from spectrum_watch.receiver.task_queue import QueuedTask, TaskQueue
from spectrum_watch.recovery.pursuit import LocalPursuit

COMMIT_SLACK_S = 0.05
"""A group commit may wait this long for a request to wake the process."""

SETUP_DELAY_S = 1.5
"""How long `Setup` waits for a current request. The request tells which frames are saved, which
spares a returning radio nearly all of its resends. TLS handshakes can queue for about this long."""

MAX_REQUEST_AGE_S = 0.2

MAX_RESUMPTION_DELAY_S = 0.4
"""How long only the kernels may know that an idle radio sends live frames. Receivers that share a
machine and whose radios start together would otherwise all delay their first answers."""

CLOCK_REPORT_PERIOD_S = 10.0
STALLED_WRITE_S = 5.0
"""A write that delays the next commit by this long is reported."""

READ_AHEAD_COUNT = 128
"""Old frames are asked for in order. A receiver reads once to twice this many, by its phase."""

_ROUNDING_S = 1e-6
_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


@cache
def get_placeholder_pursuit() -> LocalPursuit:
    """Return the kernels' argument while there is no matrix, and so no measurement."""
    return LocalPursuit(np.tile(np.eye(8, dtype=np.float32), 2))


class Receiver(StateMachine):
    """The driver takes `writes`, performs them in order, and then calls `finish_commit`.

    `kernels.py` admits the usual measurements, queues every task and answers from `ring`. This
    class stores, loads the ring from disk, and classifies the tasks that have no measurement.
    After `advance`, a driver may call the kernels itself on `queues`, while `is_steady`.
    """

    def __init__(
        self,
        configuration: Configuration,
        receiver_id: int,
        files: Files,
        read_wall_clock: Callable[[], float],
        boot_id: str = "",
        read_wall_offset: Callable[[], float] | None = None,
    ) -> None:
        super().__init__()
        self.radio = NodeId(Role.RADIO, receiver_id)
        self.writes: list[Write] = []
        self.is_waiting_for_radio = True
        """Whether data from the radio is urgent. Otherwise it can wait for the next request."""
        self.slew_s = 0.0
        """How far NTP has slewed `now`. `ingest` gets the time without it."""
        self.ingest = Ingest(
            configuration,
            receiver_id,
            files,
            partial(self.send, self.radio),
            self.counters,
            read_wall_clock,
            boot_id,
            read_wall_offset,
        )
        self._frame_period_ms = period_ms = configuration.band.frame_period_ms
        self._imminent_frame_count = 1 + configuration.timing.latency_budget_ms / 2 / period_ms
        self._sending_timeout_s = (period_ms + configuration.timing.latency_budget_ms) / 1000
        self.phase = receiver_id * _GOLDEN_RATIO % 1
        """Spreads receivers evenly over an interval, so that they do not all commit at once."""
        self.ring = MeasurementRing(
            configuration.band, int(self._imminent_frame_count), self.phase * MAX_RESUMPTION_DELAY_S
        )
        self._ring_source = self.ingest.pursuit, self.ingest.invalidation_count
        self._unproven = FrameSet()
        """The frames that were last removed from `ring`."""
        self._levels = LevelMeter(self.ring, self.ingest.calibration_db)
        self._level_period_s = get_window_size(configuration.band) * period_ms / 1000
        self._read_wall_clock = read_wall_clock
        self._clock_report_time = -math.inf
        self._commit_period_s = configuration.timing.group_commit_ms / 1000
        self.commit_time = 0.0
        """When the next group commit is due."""
        self.is_committing = self._is_write_stalled = False
        self._maintained_at = 0.0
        self.queues: dict[NodeId, TaskQueue] = {}
        self.has_events = True
        """Whether anything has been handled since `advance`."""
        link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._silence_timeout_s = max(link_timeout_s, self._sending_timeout_s)
        self._radio_active_at: float | None = None
        self._was_radio_silent = False
        self._newest_frame = -1
        self._next_frame = self.ingest.next_frame
        self._sending_until = self._receiving_until = -math.inf
        """A radio whose measurements are all refused is not sending, but they are received."""
        self._is_radio_connected = self._is_radio_sending = False
        self._setup_deadline: float | None = None
        self._aggregators: dict[NodeId, Health | None] = {}

    def handle_connect(self, peer: NodeId, now: float) -> None:
        self.collect_input(now)
        if peer == self.radio:
            self.ingest.start_link()
            self._radio_active_at, self._setup_deadline = now, now + SETUP_DELAY_S
            self._is_radio_connected = True
        else:
            self._aggregators[peer], self.queues[peer] = None, TaskQueue(self.ring)
        self._report_health(now)

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        self.collect_input(now)
        if peer == self.radio:
            self._is_radio_connected = False
        self._aggregators.pop(peer, None)
        self.queues.pop(peer, None)  # Task ids do not carry over to another link.

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Measurement and self._admit_measurement(message, now):
            return
        self.collect_input(now)
        if type(message) is Request:
            self.queues[peer].add_request(message, now - self.slew_s)
            self.collect_input(now)
            return
        if type(message) is ClockReply:
            self.ingest.observe_reply(message, now - self.slew_s)
            return
        if type(message) is OpenFrames:
            self.ingest.observe_open_frames(message)
            return
        if type(message) is LevelRequest:
            self._evict_stale_frames()
            if pursuit := self.ingest.pursuit:
                answer = self._levels.answer_request(message, pursuit.matrix, pursuit.precision)
                self.send(peer, answer)
            if self.commit_time < now + self._level_period_s:
                self._align_commits(now)
            return
        self.ingest.handle_message(message, now - self.slew_s)
        if not self.ingest.is_radio_ahead:  # Its refused frames are lost, not delayed.
            self._radio_active_at = now
        self._evict_stale_frames()
        if type(message) is Measurement:
            self._reload_frame(message.frame)
        elif type(message) is Matrix:
            self._send_setup(now)
            self._report_health(now)

    def admit_measurements(self, data: bytearray, now: float) -> int:
        """Take the leading ones of the radio's encoded messages, and return those bytes' count.

        `handle_message` has the same effect at a higher cost for each.
        """
        self._open_window(now, is_receiving=True)
        if not self.ring.is_window_open:
            return 0
        return self.ring.admit_measurements(np.frombuffer(data, np.uint8), now - self.slew_s)

    def _admit_measurement(self, measurement: Measurement, now: float) -> bool:
        """A window that is closed or full reopens, so that a backlog is stored in batches."""
        ring, self.has_events = self.ring, True
        if measurement.frame != (ring.end_frame if ring.is_window_open else self.ingest.next_frame):
            return False
        data, raw_time = encode_for_kernel(measurement), now - self.slew_s
        if ring.is_window_open and ring.admit_measurements(data, raw_time):
            return True
        self._open_window(now, is_receiving=True)
        return ring.is_window_open and ring.admit_measurements(data, raw_time) > 0

    def collect_input(self, now: float) -> None:
        """Close the ring's window or gap, and pass what the kernels have accepted to `ingest`."""
        self.has_events = True
        if self.ring.is_gap_open:
            self.ingest.record_reported_skips(*self.ring.close_gap())
        if (batch := self.ring.close_window()) and batch.measurements:
            self.ingest.store_window(batch, now - self.slew_s)
            self._radio_active_at = now
        if progress := self.ring.take_progress():
            self.ingest.observe_cluster(*progress)
        if frames := self.ring.take_reported_frames():
            self.ingest.classify_span(frames.start, frames.stop)  # That makes them final.

    @property
    def is_steady(self) -> bool:
        """Whether requests and measurements need only the kernels, until any event.

        A link's first request is one.
        """
        return (self.ring.is_window_open or self.ring.is_gap_open) and not self.has_events

    def finish_commit(self, writes: list[Write], error: str | None) -> None:
        self.is_committing = self._is_write_stalled = False
        self.ingest.finish_commit(writes, error)

    def has_latest_frame(self) -> bool:
        """Return whether the radio can have nothing newer than what the last request needs."""
        return max(self.ingest.newest_frame + 1, self.ring.end_frame) >= self.ring.clock_frame

    def advance(self, now: float) -> float:
        self.collect_input(now)
        if self._radio_active_at is None:  # The radio of a restarted receiver has yet to redial.
            self._radio_active_at = now
        if self.ingest.newest_frame not in (-1, self._newest_frame):
            self._newest_frame = self.ingest.newest_frame
            self._sending_until = now + self._sending_timeout_s
        if self.ingest.next_frame != self._next_frame:
            self._next_frame = self.ingest.next_frame
            self._receiving_until = now + self._sending_timeout_s
        self._open_window(now)
        was_silent = self._was_radio_silent
        if not self.ingest.has_leading_run:  # Otherwise no task could report the change.
            self._was_radio_silent = self._is_radio_silent(now)
        for aggregator, queue in self.queues.items():
            if not self.ingest.has_leading_run:
                self._answer_tasks(queue, now, includes_held=self._was_radio_silent > was_silent)
            self.outbox += [(aggregator, answer) for answer in queue.take_answers()]
            if count := queue.take_malformed_count():
                self.counters["malformed_requests"] += count
        self.ring.set_skipped_frames(self.ingest.find_skipped_frames())
        if self.ingest.clock.is_probe_due(now - self.slew_s):
            self._send_clock_probe(now - self.slew_s)
        if self._is_radio_sending != (now < self._sending_until):
            self._is_radio_sending = not self._is_radio_sending
            self._report_health(now)
        if self._setup_deadline is not None and self._is_setup_due(self._setup_deadline, now):
            self._send_setup(now)
        self.is_waiting_for_radio = (
            any(queue.is_waiting_for_radio for queue in self.queues.values())
            or self.ingest.pursuit is None
            or self._setup_deadline is not None
            or self.ingest.clock.get_request_age(now - self.slew_s) > MAX_REQUEST_AGE_S
        )
        if now >= self.commit_time and not self.is_committing:
            period = self._commit_period_s
            elapsed_s = (now - self.phase * period + _ROUNDING_S) % period
            self.commit_time = now + period - elapsed_s
            self._run_maintenance(now)
            if self.ring.is_gap_open:  # The commit stores the skips that were just reported.
                self.collect_input(now)
            self.writes = self.ingest.start_commit(now - self.slew_s)
            self._open_window(now)
            self.is_committing = bool(self.writes)
            if self.ingest.has_commit_backlog:
                self.commit_time = now
        elif self.is_committing and now >= self._maintained_at + self._commit_period_s:
            self._is_write_stalled = now >= self.commit_time + STALLED_WRITE_S
            self.ingest.inspect_radio(now - self.slew_s)
            self._open_window(now)
            self._run_maintenance(now)
        self.ring.set_absent_frames(self.ingest.find_absent_frames())
        self.has_events = False
        deadline = max(now, self.commit_time) + COMMIT_SLACK_S
        if self.ring.is_gap_open and not self._is_radio_silent(now):
            deadline = min(deadline, self._radio_active_at + self._silence_timeout_s)
        return min(deadline, self._setup_deadline or math.inf)

    def _send_clock_probe(self, raw_time: float) -> None:
        """Prefer the aggregator that has sent the latest task: it is known to reach the leader."""
        aggregator = max(self.queues, key=lambda peer: self.queues[peer].activity, default=None)
        if aggregator and self.queues[aggregator].activity[1]:
            self.ingest.clock.record_probe(raw_time)
            self.send(aggregator, ClockProbe(self.radio.number, raw_time))

    def _align_commits(self, now: float) -> None:
        """Let this and later commits share a level request's wake-up, but repeat no recent one."""
        period_s = self._commit_period_s
        is_recent = now < min(self.commit_time, self._maintained_at + period_s / 4)
        self.commit_time, self.phase = now + period_s * is_recent, now / period_s % 1

    def _run_maintenance(self, now: float) -> None:
        self._maintained_at = now
        if now >= self._clock_report_time:
            self._clock_report_time = now + CLOCK_REPORT_PERIOD_S
            self._aggregators = dict.fromkeys(self._aggregators)
        self._report_health(now)

    def _is_radio_silent(self, now: float) -> bool:
        """A radio's first message is its matrix, so one without a matrix is not resending."""
        active_at = now if self._radio_active_at is None else self._radio_active_at
        return self.ingest.pursuit is None or now >= active_at + self._silence_timeout_s

    def _open_window(self, now: float, *, is_receiving: bool = False) -> None:
        """Bring the ring up to date with `ingest`, and let it admit what `ingest` would.

        Unless `is_receiving`, `advance` may not follow, and so the kernels must leave it any
        measurement that makes the radio count as sending.
        """
        self.collect_input(now)
        self._evict_stale_frames()
        ingest, is_sending = self.ingest, is_receiving or now < self._sending_until
        self.ring.set_bounds(ingest.end_frame, ingest.saved_end_frame)
        if self._setup_deadline is not None:
            return
        is_active = is_sending or now < self._receiving_until
        if is_active and (window := ingest.get_window(now - self.slew_s)):
            self.ring.open_window(window, is_refusing=not is_sending)
        elif not is_sending and (first_frame := ingest.find_gap_start()) is not None:
            window = ingest.get_gap_window(first_frame, now - self.slew_s)
            self.ring.open_gap(first_frame, window, *self._describe_wait(now))

    def _evict_stale_frames(self) -> None:
        ingest = self.ingest
        if (source := (ingest.pursuit, ingest.invalidation_count)) != self._ring_source:
            self._ring_source = source
            self.ring.clear_frames()
        if ingest.unproven is not self._unproven:
            self._unproven = ingest.unproven
            self.ring.remove_frames(self._unproven)

    def _reload_frame(self, frame: int) -> None:
        """Call when `ingest` may have stored or replaced the frame's measurement."""
        self.ring.remove_frame(frame)
        is_recent = frame > self.ingest.newest_frame - self.ring.recent_count
        if is_recent and (values := self.ingest.get_measurement(frame)):
            self.ring.add_measurements([(frame, values)])

    def _is_setup_due(self, deadline: float, now: float) -> bool:
        clock = self.ingest.clock
        is_current = (
            clock.has_upper_bound and clock.get_request_age(now - self.slew_s) <= MAX_REQUEST_AGE_S
        )
        return now >= deadline or is_current or self.ingest.pursuit is None

    def _send_setup(self, now: float) -> None:
        self._setup_deadline, self._radio_active_at = None, now
        self.send(self.radio, self.ingest.describe_setup())

    def _answer_tasks(self, queue: TaskQueue, now: float, *, includes_held: bool) -> None:
        """If `includes_held`, the radio has just timed out, and no frame may await it."""
        pursuit = self.ingest.pursuit or get_placeholder_pursuit()
        needs_lookup = queue.answer_tasks(pursuit)
        if needs_lookup and self._finish_skipped_span(queue):
            needs_lookup = queue.answer_tasks(pursuit)
        while needs_lookup and self._load_frames(queue):
            needs_lookup = queue.answer_tasks(pursuit)
        if needs_lookup or includes_held:
            for task in queue.list_lookups(includes_held=includes_held):
                self._resolve_task(queue, task, now)
            queue.answer_tasks(pursuit)

    def _finish_skipped_span(self, queue: TaskQueue) -> bool:
        """A radio that starts has skipped all held frames. One lookup then finishes their tasks."""
        span = queue.find_lookup_span(min(self.ring.clock_frame, self.ingest.end_frame - 1))
        is_skipped = (
            len(span) > 1
            and not self.ingest.is_proof_awaited(span.start, span.stop)
            and self.ingest.classify_span(span.start, span.stop) is Outcome.SKIPPED
        )
        if is_skipped:
            queue.finish_lookups(span, Outcome.SKIPPED)
        return is_skipped

    def _load_frames(self, queue: TaskQueue) -> bool:
        """Load the measurements that tasks lack and those after them. Return whether any exist."""
        ring, is_loaded = self.ring, False
        for task in queue.list_lookups():
            frame = task.frame
            if not task.has_query or frame in ring:
                continue
            if values := self.ingest.get_measurement(frame):
                frames = ring.find_gap(frame + 1, frame + int(READ_AHEAD_COUNT * (1 + self.phase)))
                ring.add_measurements([*self.ingest.iterate_measurements(frames), (frame, values)])
                is_loaded = True
        return is_loaded

    def _resolve_task(self, queue: TaskQueue, task: QueuedTask, now: float) -> None:
        """Finish, hold or keep a task whose measurement cannot be in the ring."""
        ingest, frame, end_frame = self.ingest, task.frame, task.frame + task.frame_count
        if task.has_query and (found := ingest.find_measurement(frame, task.accepts_unproven)):
            (generation, values), payload = found, None  # Unproven, or of a replaced matrix.
            try:
                payload = generation.pursuit.answer_query(queue.get_query(task), values)
            except ProtocolError:
                self.counters["malformed_requests"] += 1
            queue.finish_task(task, payload)
            return
        is_unended = 0 <= frame - self.ring.clock_frame <= self._imminent_frame_count
        if (is_unended and task.has_query) or ingest.is_proof_awaited(frame, end_frame):
            return
        outcome = ingest.classify_span(frame, end_frame)
        if outcome is Outcome.WAITING or (
            outcome in (Outcome.INVALID, Outcome.UNPROVEN)
            and ingest.may_be_replaced(frame, end_frame)
            and not self._is_radio_silent(now)
        ):
            outcome = self._classify_wait(frame, now)
        if outcome in PROVISIONAL_OUTCOMES and task.is_unsaved and task.frame_count == 1:
            queue.hold_task(task, outcome)
        else:
            queue.finish_task(task, outcome)

    def _classify_wait(self, frame: int, now: float) -> Outcome:
        if self.ingest.may_be_unindexed(frame):
            return Outcome.DELAYED
        imminent_end_frame, outcome = self._describe_wait(now)
        return Outcome.IMMINENT if frame < imminent_end_frame else outcome

    def _describe_wait(self, now: float) -> tuple[int, Outcome]:
        """Return the end of the imminent frames, and the outcome of later ones."""
        if self._is_radio_silent(now):
            return 0, Outcome.WAITING
        return self._newest_frame + int(self._imminent_frame_count) + 1, Outcome.DELAYED

    def _report_health(self, now: float) -> None:
        ingest, problem = (
            self.ingest,
            self.ingest.problem or min(self.list_link_problems(), default=None),
        )
        if self._is_write_stalled:
            problem = f"a write to the measurement log has taken over {STALLED_WRITE_S:.0f} s"
        health = Health(
            ingest.fingerprint,
            problem and problem[:256],
            dict(self.counters),
            self._is_radio_sending,
            ingest.clock_offset_ms,
            ingest.radio_condition,
            previous_fingerprints=ingest.list_previous_fingerprints(),
            is_radio_connected=self._is_radio_connected,
            is_radio_invalid=ingest.is_radio_invalid,
            idle_radio_end_frame=0 if self._is_radio_sending else ingest.end_frame,
        )
        for aggregator, reported in self._aggregators.items():
            if reported != health:
                self._aggregators[aggregator] = health
                measured_time = (ingest.newest_frame + 1) * self._frame_period_ms / 1000
                unix_time = min(max(self._read_wall_clock(), measured_time), MAX_SECONDS)
                self.send(aggregator, replace(health, unix_time=unix_time))
