"""The radio-facing half of a receiver: accepts, stores and acknowledges measurements. No I/O.

A measurement is usable as soon as it arrives, is acknowledged only once it is on disk, and is kept
until its frame is closed: it has a map, live or recovered, or can have none.
"""

import hashlib
import itertools
import math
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
from spectrum_watch.receiver.absences import Absences
from spectrum_watch.receiver.arrivals import MAX_CLOCK_JUMP_S, Arrivals
from spectrum_watch.receiver.clock import ReceiverClock
from spectrum_watch.receiver.commit import GroupCommit
from spectrum_watch.receiver.diagnostics import RadioDiagnostics
from spectrum_watch.receiver.state_file import StateFile
from spectrum_watch.receiver.storage import Files, Write
from spectrum_watch.receiver.store import Generation, MeasurementStore
from spectrum_watch.recovery.pursuit import LocalPursuit, is_valid_measurement

_PROBLEMS = {
    RefusalReason.FUTURE_FRAME: "the radio's clock is ahead of the cluster's",
    RefusalReason.FRAME_CLOSED: "measurements arrive after their frames are closed",
    RefusalReason.LOG_FULL: "the measurement log is full",
    RefusalReason.CONFLICT: "the radio sent two different measurements for one frame",
}


class Window(NamedTuple):
    """The frames that `Ingest` would store if they came next, in sequence, and were not closed."""

    first_frame: int
    end_frame: int
    max_offset_s: float
    """The limit of a frame's start minus its arrival time `now`."""


class _Arrival(NamedTuple):
    measurement: Measurement
    arrived_at: float
    backlog_frame: int
    """The result of `Arrivals.track_resend`."""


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
    ) -> None:
        """`boot_id` identifies the origin of the monotonic time `now`."""
        self.clock = ReceiverClock(read_wall_clock)
        self.closed_end_frame = self.saved_end_frame = configuration.first_frame
        self.newest_frame = -1
        """Not recovered from the log: a torn batch may lack frames that the radio will resend."""
        self.invalidation_count = 0
        """How often stored measurements have become invalid."""
        self._is_configuration_confirmed = False
        """A leader's message has arrived, so the fixed keys equal those of the holders."""
        self._closed = FrameSet()
        self._closed.add_range(0, self.closed_end_frame)
        self._diagnostics = RadioDiagnostics(receiver_id, configuration.band.frame_period_ms)
        self._band = band = configuration.band
        self._frame_period_s = band.frame_period_ms / 1000
        self._tolerance_s = configuration.timing.clock_tolerance_ms / 1000
        self._measurement_bytes = 4 * band.projection_count
        self._reply = reply
        self._counters = counters
        owner = f"receiver-{receiver_id} of cluster {configuration.cluster_id}"
        self._state_file = state = StateFile(files, owner, boot_id)
        self._store = MeasurementStore(band, files, owner, state.exists)
        self._arrivals = Arrivals(
            self._frame_period_s, state.read_runs(), state.read_wall_runs(), state.disputed
        )
        self.absences = Absences(state.absences)
        self._commit = GroupCommit(
            configuration, self._store, self.absences, reply, self._refuse_frame, counters
        )
        self._restart_frame = FRAME_LIMIT
        """No earlier process can have stored a valid measurement of this frame or a later one."""
        self._is_matrix_assumed = True
        """Until the radio sends anything, its matrix may be any of the stored ones."""
        self._previous = self._store.find_preceding(FRAME_LIMIT)
        """The frame and values of the radio's last measurement, whether stored or refused."""
        self._highest_frame = self._previous[0]
        """No stored frame is higher. A resend leaves out the stored ones that were acknowledged."""
        self._uninspected: dict[int, bytes] = {}
        self._skipped_end_frame = 0
        self._reported_skip_end_frame = 0
        """No new measurement is accepted before this frame, so `Outcome.SKIPPED` is final."""
        self._radio_offset_s = -math.inf
        """The recent maximum of a frame's start minus its arrival time `now`."""
        self._deferred: list[_Arrival] = []
        """Measurements that seem early. They are unanswered until the clock is rechecked."""
        self._link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._future_refused_at = -math.inf
        self._is_link_probed = False
        """Whether the radio's link was open at the last probe's reply."""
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
        return self._disk_error or (reason and _PROBLEMS.get(reason)) or read_error or None

    @property
    def has_unreadable_files(self) -> bool:
        return bool(self._store.unreadable)

    @property
    def is_clock_checked(self) -> bool:
        """Whether it is known which measurements came before their frames. Tasks wait for this."""
        return self._arrivals.is_checked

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
    def end_frame(self) -> int:
        """The first frame of which the radio has said nothing."""
        return max(self.newest_frame + 1, self._skipped_end_frame)

    def describe_setup(self) -> Setup:
        band, current = self._band, self._store.current
        return Setup(
            band.projection_count,
            band.channel_count,
            band.frame_period_ms,
            current.digest if current else None,
            # The last closed frame shows whether the first open one repeats its values.
            max(self.closed_end_frame - 1, 0),
        )

    def list_previous_fingerprints(self) -> FingerprintRanges:
        return self._store.list_previous_fingerprints()

    def observe_cluster(
        self, clock_time_ms: int, closed_end_frame: int, saved_end_frame: int, now: float
    ) -> None:
        """Process a request's header. Requests may be delayed or reordered."""
        self._is_configuration_confirmed = True
        self.clock.observe_request(clock_time_ms / 1000, now)
        if closed_end_frame > self.closed_end_frame:
            self.closed_end_frame = closed_end_frame
            self._closed.add_range(0, closed_end_frame)
        if saved_end_frame > self.saved_end_frame:
            self.saved_end_frame = saved_end_frame
        if self._arrivals.runs or not self.clock.has_upper_bound:
            self._process_deferred(now)
            self._check_arrivals(now)

    def observe_open_frames(self, message: OpenFrames) -> None:
        self._is_configuration_confirmed = True
        bounds = [message.start_frame, *itertools.chain(*message.ranges), message.end_frame]
        for start, end in zip(bounds[::2], bounds[1::2], strict=True):
            self._closed.add_range(start, end)
        for start, end in message.ranges:
            self.absences.note_insufficient(start, end)
        self.saved_end_frame = max(self.saved_end_frame, message.end_frame)

    def observe_reply(self, reply: ClockReply, now: float) -> None:
        self.clock.observe_reply(reply.clock_time_ms / 1000, reply.probe.sent_at, now)
        self._is_link_probed |= self.clock.has_upper_bound
        if self._restart_frame == FRAME_LIMIT:
            self._restart_frame = self._get_future_frame(now)
        self._process_deferred(now)
        self._check_arrivals(now)

    def start_link(self) -> None:
        self._deferred, self._is_link_probed, self._future_refused_at = [], False, -math.inf
        self._commit.start_link()
        self._arrivals.start_link()

    def handle_message(self, message: Message, now: float) -> None:
        """Process a message from the radio. The caller answers a `Matrix` with `Setup`."""
        if type(message) is not Measurement:
            if type(message) is Skip:
                self._skipped_end_frame = message.frame
                self._limit_skipped_frames(now)
            elif type(message) is Matrix:
                self._accept_matrix(message.values)
            return
        frame, values, self._is_matrix_assumed = message.frame, message.values, False
        if len(values) != self._measurement_bytes:
            raise ProtocolError(
                f"the measurement has {len(values)} bytes, expected {self._measurement_bytes}"
            )
        offset_s = frame * self._frame_period_s - now
        self._radio_offset_s = max(self._radio_offset_s, offset_s)
        backlog_frame = self._arrivals.track_resend(frame, frame + 1, offset_s)
        is_confirmed = offset_s <= self._get_max_offset(now)
        arrival = _Arrival(message, now, backlog_frame)
        is_known_ahead = now - self._future_refused_at <= self._link_timeout_s
        if not is_confirmed and not is_known_ahead and self.clock.has_upper_bound:
            self.clock.start_recheck(now)
        if is_confirmed or self.clock.recheck_started_at is None:
            self._process_arrival(arrival, is_confirmed, now)
            return
        self._deferred.append(arrival)
        if backlog_frame < frame:  # Tasks must not use the backlog before the recheck ends.
            self._arrivals.add_frames(backlog_frame, frame + 1, now)

    def _process_deferred(self, now: float) -> None:
        deferred, self._deferred = self._deferred, []
        max_offset_s = self._get_max_offset(now)
        for arrival in deferred:
            offset_s = arrival.measurement.frame * self._frame_period_s - arrival.arrived_at
            if offset_s <= max_offset_s or self.clock.recheck_started_at is None:
                self._process_arrival(arrival, offset_s <= max_offset_s, now)
            else:
                self._deferred.append(arrival)

    def _process_arrival(self, arrival: _Arrival, is_confirmed: bool, now: float) -> None:
        measurement, arrived_at, backlog_frame = arrival
        frame, values = measurement.frame, measurement.values
        if self._admit_measurement(frame, values, is_confirmed, now):
            if is_confirmed:
                self._arrivals.remove_frames(frame, frame + 1)
            else:
                self._arrivals.add_frames(frame, frame + 1, arrived_at)
            self._store_measurements(frame, [values])
        elif not is_confirmed and self.clock.has_upper_bound and backlog_frame < frame:
            # The backlog of a clock that is ahead seems punctual, until it reaches the future.
            self._arrivals.add_frames(backlog_frame, frame + 1, arrived_at)
            self._check_arrivals(now)
        self._previous = frame, values

    def reload_unreadable_files(self) -> None:
        """No commit may be in progress."""
        self._store.reload_unreadable()
        if self._is_matrix_assumed:
            self._find_last_measurement()
        self._highest_frame = max(self._highest_frame, self._store.find_preceding(FRAME_LIMIT)[0])

    def get_window(self, now: float) -> Window | None:
        first_frame, current = self.newest_frame + 1, self._store.current
        if (
            current is None
            or self.newest_frame not in current.valid
            or first_frame < max(self.saved_end_frame, self.absences.end_frame)
            or first_frame < max(self._skipped_end_frame, self._reported_skip_end_frame)
            or not self.is_clock_checked
            or self._commit.list_late_frames(current)
        ):
            return None
        end_frame = first_frame + self._commit.get_free_count(current)
        for run in self._arrivals.runs:
            if run.end_frame > self.newest_frame:
                end_frame = min(end_frame, run.first_frame)
        if end_frame <= first_frame:
            return None
        end_frame = self._store.find_span(first_frame, end_frame).start
        return Window(first_frame, end_frame, self._get_max_offset(now))

    def store_window(self, measurements: list[bytes], radio_offset_s: float) -> None:
        """Store the first frames of the last `get_window`. No other call came in between."""
        self._radio_offset_s = max(self._radio_offset_s, radio_offset_s)
        first_frame = self.newest_frame + 1
        self._arrivals.track_resend(first_frame, first_frame + len(measurements), radio_offset_s)
        self._store_measurements(first_frame, measurements)

    def join_measurements(self, start: int, end: int) -> bytes:
        """Return the frames from `start` up to `end`, with zeros if not valid or not in memory."""
        assert self._store.current is not None
        valid, early = self._store.current.valid, self._arrivals.early
        if early.range_count:
            valid = {frame: values for frame, values in valid.items() if frame not in early}
        missing = itertools.repeat(bytes(self._measurement_bytes))
        return b"".join(map(valid.get, range(start, end), missing))

    def find_measurement(self, frame: int) -> tuple[Generation, bytes] | None:
        """Return the frame's matrix and measurement, if that is stored and valid."""
        if frame in self._arrivals.early:
            return None
        return self._store.find_measurement(frame, valid_only=True)

    def get_measurement(self, frame: int) -> bytes | None:
        """Return the frame's measurement if it is stored, valid and of the current matrix."""
        found = self.find_measurement(frame)
        return found[1] if found and found[0] is self._store.current else None

    def may_be_unindexed(self, frame: int) -> bool:
        """Return whether the frame may be in a log that cannot be read, or lacks its matrix."""
        return frame < self._restart_frame and self._store.has_unindexed_log

    def may_become_valid(self, start: int, end: int) -> bool:
        """Return whether the radio's clock has yet to show if any of these frames was early."""
        return bool(self._arrivals.disputed.intersect_range(start, end).range_count)

    def classify_span(self, start: int, end: int) -> Outcome:
        """Describe the measurements of the frames from `start` up to `end`."""
        if self._closed.intersect_range(start, end).count_frames() == end - start:
            return Outcome.SKIPPED
        stored_count, valid_count = self._count_frames(max(start, self.closed_end_frame), end)
        if valid_count == end - start:
            return Outcome.STORED
        if stored_count:
            is_invalid = stored_count == end - start and not valid_count
            return Outcome.INVALID if is_invalid else Outcome.MIXED
        if self.pursuit is None or self.may_be_unindexed(start):
            return Outcome.WAITING
        if end > max(self.newest_frame, self._skipped_end_frame):
            return Outcome.WAITING
        if any(item.measurement.frame < end for item in self._deferred):
            return Outcome.WAITING
        self._reported_skip_end_frame = max(self._reported_skip_end_frame, end)
        return Outcome.SKIPPED

    def inspect_radio(self, now: float) -> None:
        """Update the clock estimates and the diagnosis. `start_commit` includes this."""
        self._update_clock(now)
        if current := self._store.current:
            batch, self._uninspected = self._uninspected, {}
            self._diagnostics.inspect_batch(current.pursuit.matrix, batch, current.valid, now)

    def start_commit(self, now: float) -> list[Write]:
        """Return the writes of one group commit. If there are any, `finish_commit` must follow."""
        self.inspect_radio(now)
        if self._is_configuration_confirmed:
            self._arrivals.remove_frames(0, self.closed_end_frame)
        if self._store.current and self.closed_end_frame >= self._restart_frame:
            self._store.release_unreadable()
        writes = []
        if self._store.current:
            writes = self._store.discard_frames(self._closed, self._is_configuration_confirmed)
        log_writes = self._commit.prepare_writes(self._closed, self._arrivals.early)
        self.absences.remove_closed_frames(self._closed)
        absences = self.absences.list_stored(self._closed)
        if self._store.current or absences != self._state_file.absences:
            # The arrival times must be on disk before their measurements.
            wall_offset_s = self.clock.get_wall_offset(now)
            writes += self._state_file.prepare_writes(
                self._arrivals, wall_offset_s, absences, self.saved_end_frame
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

    def _admit_measurement(self, frame: int, values: bytes, is_confirmed: bool, now: float) -> bool:
        """Return whether the measurement is new and is to be stored. Otherwise answer it."""
        if (current := self._store.current) is None:
            raise ProtocolError("a measurement arrived before the matrix")
        if frame in self._closed:
            reason = RefusalReason.FRAME_CLOSED
        elif found := self._store.find_measurement(frame, valid_only=False):
            if found[1] == values:
                self._commit.accept_resend(found[0], frame)
                return False
            reason = RefusalReason.CONFLICT
        elif frame < self._reported_skip_end_frame:
            reason = RefusalReason.FRAME_CLOSED
        elif not is_confirmed and (self.clock.has_upper_bound or self._is_clock_jump(frame, now)):
            reason, self._future_refused_at = RefusalReason.FUTURE_FRAME, now
            self._diagnostics.record_event(RadioCondition.CLOCK_AHEAD, now)
        elif self._commit.get_free_count(current) <= 0:
            reason = RefusalReason.LOG_FULL
        else:
            for generation in self._store.generations:
                generation.valid.pop(frame, None)  # It is still cached if its slot was damaged.
            return True
        if is_confirmed and reason is not RefusalReason.CONFLICT:
            self._skipped_end_frame = max(self._skipped_end_frame, frame)
        self._refuse_frame(frame, reason)
        return False

    def _refuse_frame(self, frame: int, reason: RefusalReason) -> None:
        self._counters[f"refused_{reason}"] += 1
        self._last_refusal = reason
        self._reply(Refusal(frame, reason))

    def _store_measurements(self, first_frame: int, measurements: list[bytes]) -> None:
        current = self._store.current
        assert current is not None
        preceding = self._find_preceding_values(first_frame)
        for frame, values in enumerate(measurements, first_frame):
            current.unwritten[frame] = self._uninspected[frame] = values
            if values != preceding and is_valid_measurement(values):
                current.valid[frame] = values
            preceding = values
        self._previous = frame, values
        self.newest_frame = max(self.newest_frame, frame)
        self._highest_frame = max(self._highest_frame, frame)
        self._last_refusal = None

    def _find_preceding_values(self, frame: int) -> bytes:
        """A radio that repeats its buffer does so across gaps, refusals and restarts too."""
        previous_frame, values = self._previous
        if previous_frame == frame - 1 or self._highest_frame <= previous_frame < frame:
            return values
        stored_frame, stored_values = self._store.find_preceding(frame)
        is_after_step = previous_frame > frame and not stored_values  # The radio's clock went back.
        return values if stored_frame < previous_frame < frame or is_after_step else stored_values

    def _count_frames(self, start: int, end: int) -> tuple[int, int]:
        stored_count, valid_count = self._store.count_frames(start, end)
        for frames in self._arrivals.early.intersect_range(start, end).list_ranges():
            valid_count -= self._store.count_frames(*frames)[1]
        return stored_count, valid_count

    def _get_max_offset(self, now: float) -> float:
        return self.clock.get_max_offset(now) + self._tolerance_s

    def _get_future_frame(self, now: float) -> int:
        """Return the first frame that has not begun, or `FRAME_LIMIT` before the first request."""
        time = now + self._get_max_offset(now)
        return self._band.get_frame(time) + 1 if time > -math.inf else FRAME_LIMIT

    def _is_clock_jump(self, frame: int, now: float) -> bool:
        """Return whether `frame` contradicts both the wall clock and the radio's newest frame."""
        wall_time = now + self.clock.get_wall_offset(now)
        newest_time = self.newest_frame * self._frame_period_s
        jump_s = frame * self._frame_period_s - max(wall_time, newest_time)
        return abs(newest_time - wall_time) <= MAX_CLOCK_JUMP_S < jump_s - self._frame_period_s

    def _limit_skipped_frames(self, now: float) -> None:
        self._skipped_end_frame = min(self._skipped_end_frame, self._get_future_frame(now))

    def _check_arrivals(self, now: float) -> None:
        arrivals, was_checked = self._arrivals, self._arrivals.is_checked
        self._limit_skipped_frames(now)
        arrivals.bound_unknown_offsets(self.clock.get_wall_offset(now), now)
        arrivals.check_runs(self._get_max_offset(now), self.clock.has_upper_bound, now)
        if arrivals.runs and arrivals.is_checked and not was_checked:
            # Frame numbers from a clock that was ahead do not show what the radio has skipped.
            self.newest_frame, self._skipped_end_frame = -1, 0
            self.invalidation_count += 1

    def _update_clock(self, now: float) -> None:
        self.clock.update_estimates(self._radio_offset_s + self._frame_period_s, now)
        self._arrivals.bound_unknown_offsets(self.clock.get_wall_offset(now), now)
        if self._arrivals.resolve_disputed_runs(self._radio_offset_s):
            self._check_arrivals(now)
        self._radio_offset_s = -math.inf
        started_at = self.clock.recheck_started_at
        if started_at is not None and now - started_at > self._link_timeout_s:
            self.clock.cancel_recheck(is_bound_valid=self._has_radio_stepped(now))
            self._process_deferred(now)
        if not self.clock.has_upper_bound:
            return
        future_frame = self._get_future_frame(now)
        self.absences.remove_frames(future_frame, FRAME_LIMIT)
        span = self._store.find_span(future_frame, FRAME_LIMIT)
        if span and span.start not in self._arrivals.early:
            # The cluster's clock was ahead when it confirmed them, and has been corrected.
            self._arrivals.add_frames(span.start, span.stop, now)
            self._check_arrivals(now)

    def _has_radio_stepped(self, now: float) -> bool:
        """Return whether the deferred frames are early, rather than this machine was suspended.

        This decides only if the cluster is unreachable. Any sign of a suspension prevails, because
        a refusal loses the measurements: the radio has reconnected, its frames have no gap as long
        as their lead, or the wall clock agrees with them.
        """
        if not (self._is_link_probed and self._deferred):
            return self._is_link_probed
        period_s, frames = self._frame_period_s, [item.measurement.frame for item in self._deferred]
        offset_s = max(
            item.measurement.frame * period_s - item.arrived_at for item in self._deferred
        )
        gap_count = max(b - a - 1 for a, b in itertools.pairwise([self._previous[0], *frames]))
        is_wall_time = offset_s <= self.clock.get_wall_offset(now) + self._tolerance_s
        return gap_count * period_s >= offset_s - self._get_max_offset(now) and not is_wall_time

    def _find_last_measurement(self) -> None:
        self._previous = self._store.find_preceding(FRAME_LIMIT)
        self._highest_frame = self._previous[0]

    def _accept_matrix(self, values: bytes) -> None:
        current, digest = self._store.current, hashlib.sha256(values).digest()
        if current and digest == current.digest:
            return
        expected_size = self._measurement_bytes * self._band.channel_count
        if len(values) != expected_size:
            raise ProtocolError(f"the matrix has {len(values)} bytes, expected {expected_size}")
        is_unchanged = self._is_matrix_assumed and self._store.has_matrix(digest)
        saved_end_frame = max(self.saved_end_frame, self._state_file.saved_end_frame)
        if not is_unchanged and self._count_frames(saved_end_frame, FRAME_LIMIT)[1]:
            raise ProtocolError("the matrix cannot change while measurements await their maps")
        try:
            self._store.select_matrix(values)
        except InputError as error:
            raise ProtocolError(str(error)) from None
        self._uninspected = {}
        if self._is_matrix_assumed:  # A log cannot be read while its matrix's file is damaged.
            self._find_last_measurement()
        self._is_matrix_assumed = False
