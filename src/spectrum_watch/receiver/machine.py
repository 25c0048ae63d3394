"""A receiver's state machine: answers aggregators' requests from the radio's measurements.

Aggregators get only `Answer` (score terms and proposals) and `Health` (a fingerprint and counters).
"""

import math
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import (
    MAX_TASK_COUNT,
    PROVISIONAL_OUTCOMES,
    Answer,
    ClockProbe,
    ClockReply,
    Health,
    OpenFrames,
    Outcome,
    Request,
    Task,
)
from spectrum_watch.protocol.ingest import Matrix, Measurement
from spectrum_watch.protocol.levels import LevelRequest, get_window_size
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.replication import MAX_SECONDS
from spectrum_watch.receiver.data_files import Files, Write
from spectrum_watch.receiver.express import Express
from spectrum_watch.receiver.ingest import Ingest
from spectrum_watch.receiver.levels import LevelMeter
from spectrum_watch.receiver.measurement_store import CACHED_FRAME_COUNT

MAX_HELD_COUNT = 1024
"""The oldest held tasks beyond this are dropped, and count as late."""

COMMIT_SLACK_S = 0.05
"""A group commit may wait this long for a request to wake the process."""

SETUP_DELAY_S = 1.5
"""How long `Setup` waits for a current request. The request tells which frames are saved, which
spares a returning radio nearly all of its resends. TLS handshakes can queue for about this long."""

MAX_REQUEST_AGE_S = 0.2

CLOCK_REPORT_PERIOD_S = 10.0
STALLED_WRITE_S = 5.0
"""A write that delays the next commit by this long is reported."""

READ_AHEAD_COUNT = 128
"""Old frames are asked for in order. A receiver reads once to twice this many, by its phase."""

MAX_BATCH_BYTES = 256 << 10
"""Of the payloads in one `Answer`. The rest of the link's size limit is for ids and outcomes."""

_ROUNDING_S = 1e-6
_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2

_OpenTask = tuple[NodeId, int, Task]
"""The aggregator that asked, the first frame, and the task."""


def _create_answers(
    sequence: int, payloads: dict[int, bytes], outcomes: dict[int, Outcome]
) -> Iterator[Answer]:
    """Keep the order of `payloads`. An aggregator reads a message's outcomes after its payloads."""
    batch: dict[int, bytes] = {}
    size = 0
    for task_id, payload in payloads.items():
        if batch and size + len(payload) > MAX_BATCH_BYTES:
            yield Answer(sequence, batch)
            batch, size = {}, 0
        batch[task_id], size = payload, size + len(payload)
    yield Answer(sequence, batch, outcomes or None)


class Receiver(StateMachine):
    """The driver takes `writes`, performs them in order, and then calls `finish_commit`.

    After `advance` it may call `start_express`, and pass the radio's and that aggregator's data to
    `express` until it calls any method but `finish_commit`.
    """

    def __init__(
        self,
        configuration: Configuration,
        receiver_id: int,
        files: Files,
        read_wall_clock: Callable[[], float],
        boot_id: str = "",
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
        )
        self._frame_period_ms = period_ms = configuration.band.frame_period_ms
        self._imminent_frame_count = 1 + configuration.timing.latency_budget_ms / 2 / period_ms
        self._sending_timeout_s = (period_ms + configuration.timing.latency_budget_ms) / 1000
        self._calibration_db = configuration.receivers[receiver_id].calibration_db or 0.0
        self._levels = LevelMeter(configuration.band, self._calibration_db)
        self._level_period_s = get_window_size(configuration.band) * period_ms / 1000
        self._level_source = self.ingest.pursuit, self.ingest.invalidation_count
        self._clock_frame = 0
        self._read_wall_clock = read_wall_clock
        self._clock_report_time = -math.inf
        self._commit_period_s = configuration.timing.group_commit_ms / 1000
        self.phase = receiver_id * _GOLDEN_RATIO % 1
        """Spreads receivers evenly over an interval, so that they do not all commit at once."""
        self.commit_time = 0.0
        """When the next group commit is due."""
        self.is_committing = self._is_write_stalled = False
        self._maintained_at = 0.0
        self._tasks: list[_OpenTask] = []
        """New tasks, and those of frames that had not ended or whose labels await a proof."""
        self._held: list[_OpenTask] = []
        """Tasks that have had a provisional outcome."""
        self._answers: dict[NodeId, tuple[dict[int, bytes], dict[int, Outcome]]] = {}
        self._sequences: dict[NodeId, int] = {}
        self._has_radio_data = False
        self._link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._radio_active_at: float | None = None
        self._was_radio_silent = False
        self._newest_frame = -1
        self._sending_until = -math.inf
        self._is_radio_connected = self._is_radio_sending = False
        self._setup_deadline: float | None = None
        self._aggregators: dict[NodeId, Health | None] = {}
        self._requester: NodeId | None = None
        """The aggregator of the latest request."""
        self._is_paced = False
        """Whether its link skips ticks. A late measurement then waits for the next request."""
        self._lacks_measurements = False
        """Whether the last answer had a final outcome, as the next will probably have."""
        self._old_frame: int | None = None
        """The last backlog or recovery frame that was answered since `start_express`."""
        self._express: Express | None = None
        self.express: Express | None = None
        """Set while it holds the waiting tasks and the newest measurements."""

    def handle_connect(self, peer: NodeId, now: float) -> None:
        self.stop_express(now)
        if peer == self.radio:
            self.ingest.start_link()
            self._radio_active_at, self._setup_deadline = now, now + SETUP_DELAY_S
            self._is_radio_connected = True
        else:
            self._aggregators[peer] = None
        self._report_health(now)

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        self.stop_express(now)
        if peer == self._requester:
            self._requester = None
        elif peer == self.radio:
            self._is_radio_connected = False
        self._aggregators.pop(peer, None)
        self._answers.pop(peer, None)
        # Task ids do not carry over to another link.
        self._tasks = [item for item in self._tasks if item[0] != peer]
        self._held = [item for item in self._held if item[0] != peer]

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        self.stop_express(now)
        if type(message) is Request:
            self._requester = peer
            self._is_paced = message.sequence > self._sequences.get(peer, math.inf) + 1
            progress = message.progress
            saved_end_frame = progress.saved_end_frame
            closed_end_frame = saved_end_frame - progress.unclosed_frame_count
            self.ingest.observe_cluster(
                progress.clock_time_ms, closed_end_frame, saved_end_frame, now - self.slew_s
            )
            self._clock_frame = progress.clock_time_ms // self._frame_period_ms
            self._sequences[peer], self._answers[peer] = message.sequence, ({}, {})
            for task in message.tasks:
                self._tasks.append((peer, saved_end_frame + task.frame_offset, task))
            return
        if type(message) is ClockReply:
            self.ingest.observe_reply(message, now - self.slew_s)
            return
        if type(message) is OpenFrames:
            self.ingest.observe_open_frames(message)
            return
        if type(message) is LevelRequest:
            self._clear_stale_levels()
            if self.ingest.pursuit:
                self.send(peer, self._levels.answer_request(message, self.ingest.pursuit.matrix))
            if self.commit_time < now + self._level_period_s:  # Share this wake-up.
                self.commit_time, self.phase = now, now / self._commit_period_s % 1
            return
        self.ingest.handle_message(message, now - self.slew_s)
        self._has_radio_data = True
        if not self.ingest.is_radio_ahead:  # Its refused frames are lost, not delayed.
            self._radio_active_at = now
        if type(message) is Measurement:
            self._add_level_sample(message.frame)
        elif type(message) is Matrix:
            self._clear_stale_levels()
            self._send_setup(now)
            self._report_health(now)

    def start_express(self, now: float) -> NodeId | None:
        """Return the aggregator that `express` serves, if the radio is in step with it."""
        ingest, aggregator, tasks = self.ingest, self._requester, self._held + self._tasks
        old_frame, self._old_frame = self._old_frame, None
        if ingest.pursuit and not (self._express and self._express.pursuit is ingest.pursuit):
            frame_count = int(self._imminent_frame_count)
            ingest.pursuit.set_calibration(self._calibration_db)
            self._express = Express(ingest.pursuit, self._frame_period_ms, frame_count)
        if not (aggregator and self._express and self._is_radio_sending):
            return None
        window = ingest.get_window(now - self.slew_s)
        if (
            window is None
            or self._lacks_measurements
            or self._setup_deadline is not None
            or any(peer != aggregator for peer, _, _ in tasks)
        ):
            return None
        queue = [(frame, task) for _, frame, task in tasks]
        if not self._express.load(ingest, window, self._sequences[aggregator], queue):
            return None
        if old_frame is not None:
            end_frame = old_frame + int(READ_AHEAD_COUNT * (1 + self.phase))
            self._express.load_old_frames(ingest, range(old_frame - MAX_TASK_COUNT, end_frame))
        self.express, self._held, self._tasks = self._express, [], []
        return aggregator

    def stop_express(self, now: float) -> None:
        if self.express is None or (aggregator := self._requester) is None:
            return
        express, self.express, ingest = self.express, None, self.ingest
        state = express.state
        if measurements := express.list_new_measurements():
            first_frame = ingest.newest_frame + 1
            ingest.store_window(measurements, float(state["radio_offset_s"]))
            for frame in range(first_frame, ingest.newest_frame + 1):
                self._add_level_sample(frame)
            self._has_radio_data, self._radio_active_at = True, now
        if (offset_s := float(state["request_offset_s"])) > -math.inf:
            clock_time_ms = int(state["clock_time_ms"])
            frames = int(state["closed_end_frame"]), int(state["saved_end_frame"])
            ingest.observe_cluster(clock_time_ms, *frames, clock_time_ms / 1000 - offset_s)
            self._clock_frame = clock_time_ms // self._frame_period_ms
            self._sequences[aggregator] = int(state["sequence"])
            self._is_paced = bool(state["is_paced"])
        self._tasks = [(aggregator, frame, task) for frame, task in express.list_tasks()]

    def finish_commit(self, writes: list[Write], error: str | None) -> None:
        self.is_committing = self._is_write_stalled = False
        self.ingest.finish_commit(writes, error)

    def has_latest_frame(self) -> bool:
        """Return whether the radio can have nothing newer than what the last request needs."""
        return self.ingest.newest_frame + 1 >= self._clock_frame

    def advance(self, now: float) -> float:
        self.stop_express(now)
        if self._radio_active_at is None:  # The radio of a restarted receiver has yet to redial.
            self._radio_active_at = now
        tasks, self._tasks = self._tasks, []
        # A request or a probe's reply can also admit measurements.
        if self._has_radio_data or self.ingest.newest_frame > self._newest_frame:
            self._has_radio_data = False
            if self.ingest.newest_frame not in (-1, self._newest_frame):
                self._newest_frame = self.ingest.newest_frame
                self._sending_until = now + self._sending_timeout_s
            if held := self._held:
                end_frame = self.ingest.end_frame
                self._held = [item for item in held if item[1] >= end_frame]
                self._answer_tasks(
                    [item for item in held if item[1] < end_frame], now, were_held=True
                )
        self._report_silence(now)
        self._answer_tasks(tasks, now, were_held=False)
        for aggregator, (payloads, outcomes) in self._answers.items():
            for answer in _create_answers(self._sequences[aggregator], payloads, outcomes):
                self.outbox.append((aggregator, answer))
            self._lacks_measurements = not PROVISIONAL_OUTCOMES.issuperset(outcomes.values())
        self._answers.clear()
        if self._requester and self.ingest.clock.start_probe(now - self.slew_s):
            self.send(self._requester, ClockProbe(self.radio.number, now - self.slew_s))
        if self._is_radio_sending != (now < self._sending_until):
            self._is_radio_sending = not self._is_radio_sending
            self._report_health(now)
        if self._setup_deadline is not None and self._is_setup_due(self._setup_deadline, now):
            self._send_setup(now)
        self.is_waiting_for_radio = (
            (bool(self._held) and not self._is_paced)
            or self.ingest.pursuit is None
            or self._setup_deadline is not None
            or self.ingest.clock.get_request_age(now - self.slew_s) > MAX_REQUEST_AGE_S
        )
        if now >= self.commit_time and not self.is_committing:
            period = self._commit_period_s
            elapsed_s = (now - self.phase * period + _ROUNDING_S) % period
            self.commit_time = now + period - elapsed_s
            self._run_maintenance(now)
            self.writes = self.ingest.start_commit(now - self.slew_s)
            self.is_committing = bool(self.writes)
            if self.ingest.has_commit_backlog:
                self.commit_time = now
        elif self.is_committing and now >= self._maintained_at + self._commit_period_s:
            self._is_write_stalled = now >= self.commit_time + STALLED_WRITE_S
            self.ingest.inspect_radio(now - self.slew_s)
            self._run_maintenance(now)
        deadline = max(now, self.commit_time) + COMMIT_SLACK_S
        return min(deadline, self._setup_deadline or math.inf)

    def _run_maintenance(self, now: float) -> None:
        self._maintained_at, saved_end_frame = now, self.ingest.saved_end_frame
        self._held = [item for item in self._held[-MAX_HELD_COUNT:] if item[1] >= saved_end_frame]
        if now >= self._clock_report_time:
            self._clock_report_time = now + CLOCK_REPORT_PERIOD_S
            self._aggregators = dict.fromkeys(self._aggregators)
        self._report_health(now)

    def _is_radio_silent(self, now: float) -> bool:
        """A radio's first message is its matrix, so one without a matrix is not resending."""
        active_at = now if self._radio_active_at is None else self._radio_active_at
        timeout_s = max(self._link_timeout_s, self._sending_timeout_s)
        return self.ingest.pursuit is None or now >= active_at + timeout_s

    def _report_silence(self, now: float) -> None:
        """Answer the held tasks again when the radio times out, so that no frame awaits it."""
        was_silent, self._was_radio_silent = self._was_radio_silent, self._is_radio_silent(now)
        if self._was_radio_silent and not was_silent:
            held, self._held = self._held, []
            self._answer_tasks(held, now, were_held=True)

    def _add_level_sample(self, frame: int) -> None:
        if values := self.ingest.get_measurement(frame):
            self._levels.add_measurement(frame, values)

    def _clear_stale_levels(self) -> None:
        source = self.ingest.pursuit, self.ingest.invalidation_count
        if source != self._level_source:
            self._level_source = source
            self._levels.clear_measurements()

    def _is_setup_due(self, deadline: float, now: float) -> bool:
        clock = self.ingest.clock
        is_current = (
            clock.has_upper_bound and clock.get_request_age(now - self.slew_s) <= MAX_REQUEST_AGE_S
        )
        return now >= deadline or is_current or self.ingest.pursuit is None

    def _send_setup(self, now: float) -> None:
        self._setup_deadline, self._radio_active_at = None, now
        self.send(self.radio, self.ingest.describe_setup())

    def _answer_tasks(self, tasks: list[_OpenTask], now: float, *, were_held: bool) -> None:
        """Answer in the order asked, so that votes never follow the same frame's later terms."""
        ingest = self.ingest
        if ingest.has_leading_run:
            self._tasks = (self._tasks + tasks)[-MAX_HELD_COUNT:]
            return
        for item in tasks:
            aggregator, frame, task = item
            if frame < ingest.saved_end_frame and task.frame_offset >= 0:
                continue
            found = task.query and ingest.find_measurement(frame, task.accepts_unproven)
            if found and ingest.pursuit:
                generation, measurement = found
                if not task.is_live or frame <= ingest.newest_frame - CACHED_FRAME_COUNT:
                    self._old_frame = frame
                try:
                    generation.pursuit.set_calibration(self._calibration_db)
                    payload = generation.pursuit.answer_query(task.query, measurement)
                except ProtocolError:
                    self.counters["malformed_requests"] += 1
                else:
                    self._answers.setdefault(aggregator, ({}, {}))[0][task.id] = payload
                continue
            end_frame = frame + task.frame_count
            is_unended = 0 <= frame - self._clock_frame <= self._imminent_frame_count
            if (is_unended and task.query) or ingest.is_proof_awaited(frame, end_frame):
                self._tasks.append(item)
                continue
            outcome = ingest.classify_span(frame, end_frame)
            if outcome is Outcome.WAITING or (
                outcome is Outcome.INVALID
                and ingest.may_be_replaced(frame, end_frame)
                and not self._is_radio_silent(now)
            ):
                outcome = self._classify_wait(frame, now)
            if outcome in PROVISIONAL_OUTCOMES and task.is_live:
                self._held.append(item)
                if were_held and outcome is not Outcome.WAITING:
                    continue
            self._answers.setdefault(aggregator, ({}, {}))[1][task.id] = outcome

    def _classify_wait(self, frame: int, now: float) -> Outcome:
        if self.ingest.may_be_unindexed(frame):
            return Outcome.DELAYED
        if self._is_radio_silent(now):
            return Outcome.WAITING
        is_near = frame - self._newest_frame <= self._imminent_frame_count
        return Outcome.IMMINENT if is_near else Outcome.DELAYED

    def _report_health(self, now: float) -> None:
        ingest, problem = self.ingest, self.ingest.problem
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
