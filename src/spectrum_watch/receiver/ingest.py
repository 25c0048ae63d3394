"""The radio-facing half of a receiver: accepts, stores and acknowledges measurements. No I/O.

A measurement is usable as soon as it arrives, is acknowledged only once it is on disk, and is kept
until its frame is closed: it has a map, live or recovered, or can have none.
"""

import hashlib
import itertools
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from spectrum_watch.configuration import Configuration
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import ClockReply, FingerprintRanges, OpenFrames, Outcome
from spectrum_watch.protocol.ingest import (
    Matrix,
    Measurement,
    Refusal,
    RefusalReason,
    Setup,
    Skip,
)
from spectrum_watch.protocol.radio_conditions import RadioCondition
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.receiver.absent_frames import AbsentFrames
from spectrum_watch.receiver.arrivals import Arrivals, Run, limit_runs
from spectrum_watch.receiver.clock import OffsetLimit, ReceiverClock, SuspensionDetector
from spectrum_watch.receiver.clock_check import Arrival, ClockCheck, Label
from spectrum_watch.receiver.commit import GroupCommit
from spectrum_watch.receiver.data_files import Files, Write, format_owner
from spectrum_watch.receiver.diagnostics import RadioDiagnostics
from spectrum_watch.receiver.measurement_store import MeasurementStore
from spectrum_watch.receiver.radio_sequence import RadioSequence
from spectrum_watch.receiver.state_file import StateFile
from spectrum_watch.receiver.valid_measurements import ValidMeasurements
from spectrum_watch.recovery.pursuit import LocalPursuit, is_valid_measurement

_PROBLEMS = {
    RefusalReason.FUTURE_FRAME: "the radio's clock is ahead of the cluster's",
    RefusalReason.FRAME_CLOSED: "measurements arrive after their frames are closed",
    RefusalReason.LOG_FULL: "the measurement log is full",
    RefusalReason.CONFLICT: "the radio sent two different measurements for one frame",
}


class Window(NamedTuple):
    """The frames that `Ingest` would store, or refuse as closed, if they came next in sequence."""

    first_frame: int
    end_frame: int
    closed_end_frame: int
    """Its frames before this one are closed, and only a later request can close the others."""
    max_offset_s: float
    """The limit of a frame's start minus its arrival time `now`."""
    preceding_values: bytes
    """The first frame is invalid if it repeats these."""


class Batch(NamedTuple):
    """What a window has admitted."""

    first_frame: int
    measurements: list[bytes]
    closed_frames: list[int]
    """Those that were closed when they arrived."""
    radio_offset_s: float
    """The largest frame start minus arrival time."""


class Ingest:
    def __init__(
        self,
        configuration: Configuration,
        receiver_id: int,
        files: Files,
        reply: Callable[[Message], None],
        counters: Counter[str],
        read_wall_clock: Callable[[], float],
        boot_id: str = "",
        read_wall_offset: Callable[[], float] | None = None,
    ) -> None:
        """`boot_id` identifies the origin of the monotonic time `now`.

        `read_wall_offset` returns the wall clock minus that time, if `now` can be outdated.
        """
        self._first_frame = self.saved_end_frame = configuration.first_frame
        self.closed_end_frame = 0
        self.newest_frame = -1
        """Not recovered from the log: a torn batch may lack frames that the radio will resend."""
        self.invalidation_count = 0
        """How often stored measurements have become invalid."""
        self._is_configuration_confirmed = False
        """A leader's message has arrived, so the fixed keys equal those of the holders."""
        self._closed = FrameSet()
        self._newly_closed = FrameSet()
        """What `_closed` has gained since the logs last discarded its frames."""
        self._diagnostics = RadioDiagnostics(receiver_id, configuration.band.frame_period_ms)
        self._band = band = configuration.band
        self._measurement_bytes = 4 * band.projection_count
        self._reply = reply
        self._counters = counters
        owner = format_owner(receiver_id, configuration.cluster_id)
        self._state_file = state = StateFile(files, owner, boot_id)
        self.calibration_db = configuration.receivers[receiver_id].calibration_db or 0.0
        self._store = MeasurementStore(
            band, files, owner, state.exists, self.calibration_db, state.calibrations
        )
        self.clock = ReceiverClock(read_wall_clock, state.limit)
        self._arrivals = Arrivals(
            band.frame_period_ms / 1000,
            state.read_runs(),
            self._store.find_span,
            state.read_disputed_frames(),
        )
        self._suspensions = SuspensionDetector(read_wall_clock, read_wall_offset, state.wall_offset)
        self._replaced = FrameSet()
        """Frames whose measurement on disk may still be an unproven or early one."""
        self._clock_check = ClockCheck(configuration, self.clock, self._arrivals, self._suspensions)
        self._valid = valid = ValidMeasurements(self._store, self._arrivals)
        self.find_measurement, self.get_measurement = valid.find_measurement, valid.get_measurement
        self.iterate_measurements = valid.iterate_measurements
        self._commit = GroupCommit(configuration, self._store, reply, self._refuse_frame, counters)
        self._restart_frame = FRAME_LIMIT
        """No earlier process can have stored a valid measurement of this frame or a later one."""
        self._is_matrix_assumed = True
        """Until the radio sends anything, its matrix may be any of the stored ones."""
        self._sequence = RadioSequence(self._store)
        self._committed_frame = -1
        """The radio's last frame at the previous commit."""
        self._uninspected: dict[int, bytes] = {}
        self._skipped_end_frame = 0
        self._resumed_frame = 0
        """The latest stored frame that did not follow the previous newest one."""
        self._reported_skips = AbsentFrames(state.skipped_ranges, self._store)
        """No measurement of these frames is accepted, so `Outcome.SKIPPED` is final."""
        self._lost = AbsentFrames(state.lost_ranges, self._store)
        """Their measurements may have been acknowledged, so they are never reported as skipped."""
        self._has_lost_measurement = False
        self._disk_error: str | None = None
        self._last_refusal: RefusalReason | None = None

    @property
    def pursuit(self) -> LocalPursuit | None:
        """That of the radio's current matrix."""
        return self._store.current.pursuit if self._store.current else None

    @property
    def fingerprint(self) -> bytes | None:
        return self._store.current.fingerprint if self._store.current else None

    @property
    def problem(self) -> str | None:
        reason = self._last_refusal or (
            RefusalReason.LOG_FULL if self._commit.is_log_full else None
        )
        read_error = "cannot read a part of the measurement log" * self.has_unreadable_files
        damage = "the disk has damaged stored measurements" * self._has_lost_measurement
        return (
            self._disk_error or (reason and _PROBLEMS.get(reason)) or read_error or damage or None
        )

    @property
    def unproven(self) -> FrameSet:
        """Any change replaces the object."""
        return self._arrivals.unproven

    @property
    def has_unreadable_files(self) -> bool:
        return bool(self._store.unreadable)

    @property
    def has_disk_error(self) -> bool:
        return self._disk_error is not None

    @property
    def has_leading_run(self) -> bool:
        """Whether the next probe may show measurements to be early. Tasks wait for that."""
        return self._clock_check.has_leading_run

    @property
    def is_probe_awaited(self) -> bool:
        return self._clock_check.is_probe_awaited

    @property
    def has_commit_backlog(self) -> bool:
        """Whether a working disk could take more measurements than the last commit had room for."""
        return self._commit.is_batch_full and self._disk_error is None

    @property
    def is_radio_ahead(self) -> bool:
        return self._last_refusal is RefusalReason.FUTURE_FRAME

    @property
    def clock_offset_ms(self) -> int | None:
        return self.clock.radio_offset_ms

    @property
    def radio_condition(self) -> str | None:
        return self._diagnostics.condition

    @property
    def is_radio_invalid(self) -> bool:
        return self._diagnostics.is_invalid

    @property
    def end_frame(self) -> int:
        """The first frame of which the radio has said nothing."""
        return max(self.newest_frame + 1, self._skipped_end_frame)

    @property
    def next_frame(self) -> int:
        """The frame after the radio's newest measurement, or after a later one that was refused."""
        return max(self.newest_frame, self._sequence.previous[0]) + 1

    def describe_setup(self) -> Setup:
        band, current = self._band, self._store.current
        return Setup(
            band.projection_count,
            band.channel_count,
            band.frame_period_ms,
            # An earlier release may have stored it. The radio sends it again, and learns why not.
            current.digest if current and not current.pursuit.defect else None,
            # The last closed frame shows whether the first open one repeats its values.
            max(self.closed_end_frame - 1, 0),
        )

    def list_previous_fingerprints(self) -> FingerprintRanges:
        return self._store.list_previous_fingerprints()

    def observe_cluster(
        self, clock_time_ms: int, closed_end_frame: int, saved_end_frame: int, now: float
    ) -> None:
        """Process a request's header. Requests may be delayed or reordered."""
        self._confirm_configuration()
        self.clock.observe_request(clock_time_ms / 1000, now)
        if closed_end_frame > self.closed_end_frame:
            self.closed_end_frame = closed_end_frame
            self._close_frames(0, closed_end_frame)
        if saved_end_frame > self.saved_end_frame:
            self.saved_end_frame = saved_end_frame
        if self._clock_check.is_undecided or not self.clock.has_upper_bound:
            self._check_arrivals(now)

    def observe_open_frames(self, message: OpenFrames) -> None:
        self._confirm_configuration()
        bounds = [message.start_frame, *itertools.chain(*message.ranges), message.end_frame]
        for start, end in zip(bounds[::2], bounds[1::2], strict=True):
            self._close_frames(start, end)
        self.saved_end_frame = max(self.saved_end_frame, message.end_frame)

    def observe_reply(self, reply: ClockReply, now: float) -> None:
        if self._clock_check.observe_reply(reply, now):
            self._reset_radio_position()
        if self._restart_frame == FRAME_LIMIT and self.clock.has_upper_bound:
            self._restart_frame = self._clock_check.get_future_frame(now)
        self._check_arrivals(now)

    def start_link(self) -> None:
        self._clock_check.start_link()
        self._commit.start_link()

    def handle_message(self, message: Message, now: float) -> None:
        """Process a message from the radio. The caller answers a `Matrix` with `Setup`."""
        if type(message) is not Measurement:
            if type(message) is Skip:
                self._skipped_end_frame = message.frame
                self._limit_skipped_frames(now)
            elif type(message) is Matrix:
                self._accept_matrix(message.values)
            return
        values, self._is_matrix_assumed = message.values, False
        if len(values) != self._measurement_bytes:
            raise ProtocolError(
                f"the measurement has {len(values)} bytes, expected {self._measurement_bytes}"
            )
        if arrival := self._clock_check.check_measurement(message, now):
            self._process_arrival(arrival, now)

    def _process_deferred(self, now: float) -> None:
        for arrival in self._clock_check.take_decided_arrivals(now):
            self._process_arrival(arrival, now)

    def _process_arrival(self, arrival: Arrival, now: float) -> None:
        frame, values = arrival.measurement.frame, arrival.measurement.values
        if self._admit_measurement(arrival, now):
            self._arrivals.remove_frames(frame, frame + 1)
            if arrival.label is not Label.PROVEN:
                self._clock_check.add_unproven_frames(
                    frame, frame + 1, arrival.arrived_at, is_suspended=arrival.is_suspended
                )
            is_new = values != self._sequence.find_preceding_values(frame)
            is_valid = is_new and is_valid_measurement(values)
            self._store_measurements({frame: values}, is_valid=is_valid)
        self._sequence.previous = frame, values

    def reload_unreadable_files(self) -> None:
        """No commit may be in progress."""
        self._store.reload_unreadable()
        if self._is_matrix_assumed:
            self._sequence = RadioSequence(self._store)
        self._sequence.note_stored_frame(self._store.find_preceding(FRAME_LIMIT)[0])

    def get_window(self, now: float) -> Window | None:
        first_frame, current = self.next_frame, self._store.current
        previous_frame = first_frame - 1
        if (
            current is None
            or self._is_matrix_assumed
            or previous_frame
            not in (current.valid if previous_frame == self.newest_frame else self._closed)
            or first_frame < max(self._skipped_end_frame, self._reported_skips.frames.end_frame)
            or self._clock_check.has_leading_run
            or self._clock_check.is_awaiting_proof
        ):
            return None
        end_frame, closed_end_frame = first_frame + self._commit.get_free_count(current), 0
        for start, end in self._closed.list_ranges_within(first_frame, end_frame, 2):
            if start <= first_frame:
                closed_end_frame = end
            else:
                end_frame = min(end_frame, start)
        for run in self._arrivals.runs:
            if run.end_frame > previous_frame:
                end_frame = min(end_frame, run.first_frame)
        for start, _ in self._arrivals.disputed.list_ranges_within(previous_frame, end_frame, 1):
            end_frame = start
        if end_frame <= first_frame:
            return None
        end_frame = self._store.find_span(first_frame, end_frame).start
        preceding_values = self._sequence.find_preceding_values(first_frame)
        max_offset_s = self._clock_check.get_max_offset(now)
        return Window(first_frame, end_frame, closed_end_frame, max_offset_s, preceding_values)

    def find_gap_start(self) -> int | None:
        """Return a frame from which `classify_span` depends only on `end_frame`, if it is known."""
        if not self._is_store_conclusive():
            return None
        first_frame = max(self.newest_frame + 1, self.saved_end_frame)
        return self._find_measured_end(first_frame, FRAME_LIMIT)

    def get_gap_window(self, gap_start: int, now: float) -> Window:
        """Return the window for a result of `find_gap_start`. It may also start later."""
        current = self._store.current
        assert current is not None
        skips_end_frame = max(self._reported_skips.frames.end_frame, self._closed.end_frame)
        first_frame = max(gap_start, self.end_frame, self.next_frame, skips_end_frame)
        end_frame = first_frame + self._commit.get_free_count(current)
        preceding_values = self._sequence.find_preceding_values(first_frame)
        max_offset_s = self._clock_check.get_max_offset(now)
        return Window(first_frame, end_frame, 0, max_offset_s, preceding_values)

    def find_absent_frames(self) -> range:
        """Return the open frames that the radio last omitted. Until it sends one of them,
        `classify_span` calls them skipped."""
        end = min(self._resumed_frame, self.newest_frame)
        if end <= self.closed_end_frame or not self._is_store_conclusive():
            return range(0)
        return range(self._find_measured_end(self.closed_end_frame, end), end)

    def find_skipped_frames(self) -> range:
        """Return the latest open frames that `classify_span` will always call skipped."""
        skips = self._reported_skips.frames
        end = min(skips.end_frame, max(self.newest_frame, self._skipped_end_frame))
        if end <= self.closed_end_frame or not self._is_store_conclusive():
            return range(0)
        start = self._find_measured_end(self.closed_end_frame, end)
        ranges = skips.intersect_range(start, end).list_ranges()
        return range(*ranges[-1]) if ranges else range(0)

    def _find_measured_end(self, start: int, end: int) -> int:
        """Return the end of the stored or lost frames from `start` up to `end`, or `start`."""
        start = max(start, self._store.find_span(start, end).stop)
        return max(start, self._update_lost_frames().intersect_range(start, end).end_frame)

    def _update_lost_frames(self) -> FrameSet:
        if self._store.current:
            for start, end in self._store.take_lost_ranges():
                self._lost.add_range(start, end)
        return self._lost.frames

    def _is_store_conclusive(self) -> bool:
        """Return whether every measurement so far is indexed, and its time label is decided."""
        return (
            self._store.current is not None
            and not self._store.has_unindexed_log
            and not self._arrivals.unproven.range_count
            and not self._clock_check.is_undecided
            and self.clock.has_upper_bound
        )

    def record_reported_skips(self, saved_end_frame: int, end_frame: int) -> None:
        """`Outcome.SKIPPED` has been reported for the frame before `end_frame`.

        That also closes the unsaved frames since the last measurement, which the cluster awaits.
        A saved one may have been refused as `log_full`, and stays open to a resend.
        """
        if saved_end_frame < end_frame:
            start = self._find_measured_end(saved_end_frame, end_frame)
            self._reported_skips.add_range(start, end_frame)

    def store_window(self, batch: Batch, now: float) -> None:
        """Store or refuse the frames that the last window has admitted, which are all valid.

        No other call but `finish_commit` came in between.
        """
        first_frame, self._is_matrix_assumed = batch.first_frame, False
        end_frame = first_frame + len(batch.measurements)
        self._clock_check.check_suspension(now)
        self._clock_check.observe_proven_frames(first_frame, end_frame, batch.radio_offset_s)
        measurements = dict(enumerate(batch.measurements, first_frame))
        for frame in batch.closed_frames:
            del measurements[frame]
            self._refuse_frame(frame, RefusalReason.FRAME_CLOSED)
        if measurements:
            self._store_measurements(measurements, is_valid=True)
        if batch.closed_frames:
            self._skipped_end_frame = max(self._skipped_end_frame, batch.closed_frames[-1])
            if batch.closed_frames[-1] == end_frame - 1:
                self._last_refusal = RefusalReason.FRAME_CLOSED
                self._sequence.previous = end_frame - 1, batch.measurements[-1]

    def may_be_unindexed(self, frame: int) -> bool:
        """Return whether the frame may be in a log that cannot be read, or lacks its matrix."""
        return frame < self._restart_frame and self._store.has_unindexed_log

    def is_proof_awaited(self, start: int, end: int) -> bool:
        """Return whether the radio's next measurements may prove any of these frames."""
        unproven = self._arrivals.unproven.intersect_range(start, end)
        return self._clock_check.is_awaiting_proof and unproven.range_count > 0

    def may_be_replaced(self, start: int, end: int) -> bool:
        """Return whether a corrected radio has yet to reach an early or disputed one of these."""
        return not self.is_radio_ahead and any(
            frames.intersect_range(max(start, self.end_frame), end).range_count
            for frames in (self._arrivals.early, self._arrivals.disputed)
        )

    def classify_span(self, start: int, end: int) -> Outcome:
        """Describe the measurements of the frames from `start` up to `end`."""
        if self._closed.intersect_range(start, end).count_frames() == end - start:
            return Outcome.SKIPPED
        counts = self._valid.count_frames(max(start, self.closed_end_frame), end)
        if counts.proven == end - start:
            return Outcome.STORED
        if counts.valid == end - start and not counts.proven:
            return Outcome.UNPROVEN
        if counts.stored:
            is_invalid = counts.stored == end - start and not counts.valid
            return Outcome.INVALID if is_invalid else Outcome.MIXED
        if self.pursuit is None or self.may_be_unindexed(start):
            return Outcome.WAITING
        if end > max(self.newest_frame, self._skipped_end_frame):
            return Outcome.WAITING
        if self._clock_check.has_deferred_frame(end):
            return Outcome.WAITING
        if lost_count := self._update_lost_frames().intersect_range(start, end).count_frames():
            self._has_lost_measurement |= lost_count == end - start
            return Outcome.INVALID if lost_count == end - start else Outcome.MIXED
        self._reported_skips.add_range(max(start, self.closed_end_frame), end)
        self.record_reported_skips(self.saved_end_frame, end)
        return Outcome.SKIPPED

    def inspect_radio(self, now: float) -> None:
        """Update the clock estimates and the diagnosis. `start_commit` includes this."""
        self._update_clock(now)
        if current := self._store.current:
            batch, self._uninspected = self._uninspected, {}
            self._diagnostics.inspect_batch(current.pursuit.matrix, batch, current.valid, now)

    def start_commit(self, now: float) -> list[Write]:
        """Return the writes of one group commit. If there are any, `finish_commit` must follow."""
        # Once an idle radio's last frame is saved, a later process may accept another matrix.
        frame, self._committed_frame = self._committed_frame, self._sequence.previous[0]
        idle_frame = frame if frame == self._committed_frame else -1
        self.inspect_radio(now)
        if self._is_configuration_confirmed:
            self._arrivals.remove_frames(0, self.closed_end_frame)
        self._update_lost_frames()
        if self._store.current and self.closed_end_frame >= self._restart_frame:
            self._store.release_unreadable()
        writes = []
        if self._store.current:
            newly_closed, self._newly_closed = self._newly_closed, FrameSet()
            writes = self._store.discard_frames(
                self._closed, newly_closed, self._is_configuration_confirmed
            )
        log_writes = self._commit.prepare_writes(self._closed, self._arrivals.early)
        if self._store.current:  # The labels must be on disk before their measurements.
            replaced = [Run(*bounds) for bounds in self._replaced.list_ranges()]
            writes += self._state_file.prepare_writes(
                limit_runs(replaced + self._arrivals.runs),
                self._arrivals.disputed,
                OffsetLimit(self.clock.get_max_offset(now), now),
                self.saved_end_frame,
                idle_frame,
                self._suspensions.wall_offset,
                self._store.calibrations,
                self._reported_skips.list_stored_ranges(self._closed),
                self._lost.list_stored_ranges(self._closed),
            )
        return writes + log_writes

    def finish_commit(self, writes: list[Write], error: str | None) -> None:
        self._disk_error = error and f"cannot write the measurement log: {error}"
        if error is None:
            self._state_file.confirm_writes()
            self._store.confirm_deletions(writes)
        else:
            self._counters["disk_errors"] += 1
        self._commit.finish_writes(self.saved_end_frame, is_written=error is None)
        if not self._store.has_unwritten_replacements:
            self._replaced = FrameSet()

    def _confirm_configuration(self) -> None:
        """Close the frames before `first_frame`, which may have been mistyped until now."""
        if not self._is_configuration_confirmed:
            self._is_configuration_confirmed, self.closed_end_frame = True, self._first_frame
            self._close_frames(0, self._first_frame)

    def _close_frames(self, start: int, end: int) -> None:
        """The coordinator repeats its ranges, and most of them are closed already."""
        if start < end and self._closed.list_ranges_within(start, end, 1) != ((start, end),):
            self._closed.add_range(start, end)
            self._newly_closed.add_range(start, end)
            self._reported_skips.frames.remove_range(start, end)
            self._lost.frames.remove_range(start, end)

    def _admit_measurement(self, arrival: Arrival, now: float) -> bool:
        """Return whether the measurement is to be stored. Otherwise answer it."""
        frame, values, label = arrival.measurement.frame, arrival.measurement.values, arrival.label
        if (current := self._store.current) is None:
            raise ProtocolError("a measurement arrived before the matrix")
        found = self._store.find_measurement(frame, valid_only=False)
        replaceable = self._arrivals.unproven if label is Label.PROVEN else self._arrivals.early
        if frame in self._closed:
            reason = RefusalReason.FRAME_CLOSED
        elif found and found[1] == values:
            self._commit.accept_resend(found[0], frame)
            return False
        elif found and frame not in replaceable:
            reason = RefusalReason.CONFLICT
        elif not found and frame in self._reported_skips.frames:
            reason = RefusalReason.FRAME_CLOSED
        elif label is Label.EARLY:
            reason = RefusalReason.FUTURE_FRAME
            self._diagnostics.record_event(RadioCondition.CLOCK_AHEAD, now)
        elif self._commit.get_free_count(current) <= 0:
            reason = RefusalReason.LOG_FULL
        else:
            for generation in self._store.generations:
                generation.valid.pop(frame, None)  # It is still cached if its slot was damaged.
            if found:
                self._replaced.add_range(frame, frame + 1)
                self._commit.accept_replacement(frame, values, is_valid=False)
            return True
        if label is Label.PROVEN and reason is not RefusalReason.CONFLICT:
            self._skipped_end_frame = max(self._skipped_end_frame, frame)
        self._refuse_frame(frame, reason)
        return False

    def _refuse_frame(self, frame: int, reason: RefusalReason) -> None:
        self._counters[f"refused_{reason}"] += 1
        self._last_refusal = reason
        self._reply(Refusal(frame, reason))

    def _store_measurements(self, batch: dict[int, bytes], *, is_valid: bool) -> None:
        """`batch` is in ascending order."""
        current = self._store.current
        assert current is not None
        current.unwritten |= batch
        self._uninspected |= batch
        if is_valid:
            current.valid |= batch
        if (first_frame := next(iter(batch))) > self.newest_frame + 1:
            self._resumed_frame = first_frame
        frame, _ = self._sequence.previous = next(reversed(batch.items()))
        self.newest_frame = max(self.newest_frame, frame)
        self._sequence.note_stored_frame(frame)
        self._last_refusal = None

    def _limit_skipped_frames(self, now: float) -> None:
        future_frame = self._clock_check.get_future_frame(now)
        self._skipped_end_frame = min(self._skipped_end_frame, future_frame)

    def _check_arrivals(self, now: float) -> None:
        """Act on a new reading of the cluster's time."""
        self._process_deferred(now)
        self._limit_skipped_frames(now)
        self._clock_check.update_state(now)

    def _update_clock(self, now: float) -> None:
        self._clock_check.update_estimates(now)
        self._process_deferred(now)
        if not self.clock.has_upper_bound:
            return
        span = self._store.find_span(self._clock_check.get_future_frame(now), FRAME_LIMIT)
        if span and span.start not in self._arrivals.unproven:
            self._arrivals.dispute_frames(span.start, span.stop)
            self._reset_radio_position()

    def _reset_radio_position(self) -> None:
        """Frame numbers from a clock that was ahead do not show what the radio has skipped."""
        self.newest_frame, self._skipped_end_frame = -1, 0
        self.invalidation_count += 1

    def _accept_matrix(self, values: bytes) -> None:
        current, digest = self._store.current, hashlib.sha256(values).digest()
        if current and digest == current.digest:
            if current.pursuit.defect:
                raise ProtocolError(current.pursuit.defect)
            return
        expected_size = self._measurement_bytes * self._band.channel_count
        if len(values) != expected_size:
            raise ProtocolError(f"the matrix has {len(values)} bytes, expected {expected_size}")
        is_unchanged = self._is_matrix_assumed and self._store.has_matrix(digest)
        saved_end_frame = max(self.saved_end_frame, self._state_file.saved_end_frame)
        if self._clock_check.has_deferred_frame(FRAME_LIMIT) or (
            not is_unchanged and self._valid.count_frames(saved_end_frame, FRAME_LIMIT).valid
        ):
            raise ProtocolError("the matrix cannot change while measurements await their maps")
        try:
            self._store.select_matrix(values, refuses_defect=not is_unchanged)
        except InputError as error:
            raise ProtocolError(str(error)) from None
        self._uninspected = {}
        if self._is_matrix_assumed:  # A log cannot be read while its matrix's file is damaged.
            self._sequence = RadioSequence(self._store)
        self._is_matrix_assumed = False
