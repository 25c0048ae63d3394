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

import numpy as np

from spectrum_watch.configuration import Configuration
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import (
    Acknowledgement,
    Matrix,
    Measurement,
    Refusal,
    RefusalReason,
    Setup,
    Skip,
)
from spectrum_watch.protocol.radio_conditions import RadioCondition
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.receiver import storage
from spectrum_watch.receiver.clock import ReceiverClock
from spectrum_watch.receiver.diagnostics import RadioDiagnostics
from spectrum_watch.receiver.storage import BLOCK_FRAME_COUNT, Files, MeasurementLog, Write
from spectrum_watch.recovery.matrix import compute_fingerprint
from spectrum_watch.recovery.pursuit import LocalPursuit, is_valid_measurement

CACHED_FRAME_COUNT = 256
"""How many written measurements stay in memory. Older ones are read from the log."""

MAX_COMMIT_FRAME_COUNT = 16_384
EVICTION_REPORT_S = 60.0
MAX_CLOCK_CORRECTION_S = 5.0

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


class Ingest:
    def __init__(
        self,
        configuration: Configuration,
        receiver_id: int,
        files: Files,
        reply: Callable[[Message], None],
        counters: Counter[str],
        read_wall_clock: Callable[[], float],
    ) -> None:
        self.clock = ReceiverClock(read_wall_clock)
        self.closed_end_frame = self.saved_end_frame = configuration.first_frame
        """Eviction also advances `closed_end_frame`: those frames are closed for this receiver."""
        self.newest_frame = -1
        """Not recovered from the log: a torn batch may lack frames that the radio will resend."""
        self.invalidation_count = 0
        """How often stored measurements have become invalid."""
        self.pursuit: LocalPursuit | None = None
        self.fingerprint: bytes | None = None
        self._diagnostics = RadioDiagnostics(receiver_id)
        self._band = configuration.band
        self._frame_period_s = self._band.frame_period_ms / 1000
        self._tolerance_s = configuration.timing.clock_tolerance_ms / 1000
        self._capacity = configuration.measurement_log_frames
        self._measurement_bytes = 4 * self._band.projection_count
        self._owner = f"receiver-{receiver_id} of cluster {configuration.cluster_id}"
        self._files = files
        self._reply = reply
        self._counters = counters
        self._matrix_digest: bytes | None = None
        self._log = MeasurementLog({}, self._measurement_bytes, b"")
        self._unwritten: dict[int, bytes] = {}
        """The accepted measurements that are not in `_log`, in order of arrival."""
        self._valid: dict[int, bytes] = {}
        """The valid measurements of `_unwritten`, and the most recent ones of `_log`."""
        self._writing: dict[int, bytes] = {}
        self._matrix_writes: list[Write] = []
        self._migration_writes: list[Write] = []
        self._migrated_frames: set[int] = set()
        """The frames of `_unwritten` that are on disk in format version 1."""
        self._newest_values = b""
        self._skipped_end_frame = 0
        self._reported_skip_end_frame = 0
        """No new measurement is accepted before this frame, so `Outcome.SKIPPED` is final."""
        self._radio_offset_s = -math.inf
        """The recent maximum of a frame's start minus its arrival time `now`."""
        self._disk_error: str | None = None
        self._evicted_at: float | None = None
        self._last_refusal: RefusalReason | None = None
        if matrix := storage.read_matrix(self._owner, files):
            self._load_matrix(matrix.values)
            if matrix.format_version == 1:
                self._start_migration(matrix.values)

    @property
    def problem(self) -> str | None:
        problem = self._disk_error or (self._last_refusal and _PROBLEMS[self._last_refusal])
        if problem is None and self._evicted_at is not None:
            return "the measurement log is full, and evicts frames that await recovered maps"
        return problem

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
        band = self._band
        return Setup(
            band.projection_count,
            band.channel_count,
            band.frame_period_ms,
            self._matrix_digest,
            self.closed_end_frame,
        )

    def observe_cluster(
        self, clock_time_ms: int, closed_end_frame: int, saved_end_frame: int, now: float
    ) -> None:
        """Process a request's header. Requests may be delayed or reordered."""
        self.clock.observe_request(clock_time_ms / 1000, now)
        if closed_end_frame > self.closed_end_frame:
            self.closed_end_frame = closed_end_frame
        if saved_end_frame > self.saved_end_frame:
            self.saved_end_frame = saved_end_frame

    def handle_message(self, message: Message, now: float) -> None:
        """Process a message from the radio. The caller answers a `Matrix` with `Setup`."""
        if type(message) is not Measurement:
            if type(message) is Skip:
                self._skipped_end_frame = min(message.frame, self._get_latest_frame(now) + 1)
            elif type(message) is Matrix:
                self._accept_matrix(message.values)
            return
        frame, values = message.frame, message.values
        if len(values) != self._measurement_bytes:
            raise ProtocolError(
                f"the measurement has {len(values)} bytes, expected {self._measurement_bytes}"
            )
        self._radio_offset_s = max(self._radio_offset_s, frame * self._frame_period_s - now)
        if self._admit_measurement(frame, values, now):
            self._store_measurements(frame, [values])
        elif frame > self.newest_frame and values != self._newest_values:
            self._newest_values = b""  # They are no longer the radio's previous values.

    def get_window(self, now: float) -> Window | None:
        first_frame = self.newest_frame + 1
        if (
            self.newest_frame not in self._valid
            or first_frame <= self._log.last_recovered_frame
            or first_frame < max(self._skipped_end_frame, self._reported_skip_end_frame)
        ):
            return None
        return Window(first_frame, first_frame + self._get_free_count(), self._get_max_offset(now))

    def store_window(self, measurements: list[bytes], radio_offset_s: float) -> None:
        """Store the first frames of the last `get_window`. No other call came in between."""
        self._radio_offset_s = max(self._radio_offset_s, radio_offset_s)
        self._store_measurements(self.newest_frame + 1, measurements)

    def join_measurements(self, start: int, end: int) -> bytes:
        """Return the frames from `start` up to `end`, with zeros if not valid or not in memory."""
        missing = itertools.repeat(bytes(self._measurement_bytes))
        return b"".join(map(self._valid.get, range(start, end), missing))

    def get_measurement(self, frame: int) -> bytes | None:
        """Return the frame's measurement if it is stored and valid."""
        return self._valid.get(frame) or self._log.read_measurement(frame, valid_only=True)

    def classify_span(self, start: int, end: int) -> Outcome:
        """Describe the measurements of the frames from `start` up to `end`."""
        frames = range(max(start, self.closed_end_frame), end)
        if not frames:
            return Outcome.SKIPPED
        stored_count, valid_count = self._log.count_frames(frames.start, end)
        for frame in frames if len(frames) < len(self._unwritten) else self._unwritten:
            if frame in frames and frame in self._unwritten:
                stored_count += 1
                valid_count += frame in self._valid
        if valid_count == end - start:
            return Outcome.STORED
        if stored_count:
            is_invalid = stored_count == end - start and not valid_count
            return Outcome.INVALID if is_invalid else Outcome.MIXED
        # Without the matrix, the log cannot be read yet.
        if self.pursuit is None or end > max(self.newest_frame, self._skipped_end_frame):
            return Outcome.WAITING
        self._reported_skip_end_frame = max(self._reported_skip_end_frame, end)
        return Outcome.SKIPPED

    def start_commit(self, now: float) -> list[Write]:
        """Return the writes of one group commit. If there are any, `finish_commit` must follow."""
        self._update_clock(now)
        if self._evicted_at is not None and now > self._evicted_at + EVICTION_REPORT_S:
            self._evicted_at = None
        if self._log.damaged_count:
            self._counters["damaged_measurements"] += self._log.damaged_count
            self._log.damaged_count = 0
        batch_size = MAX_COMMIT_FRAME_COUNT + len(self._migrated_frames)
        self._writing = dict(itertools.islice(self._unwritten.items(), batch_size))
        if self.pursuit:
            self._diagnostics.inspect_batch(self.pursuit.matrix, self._writing, self._valid, now)
        self._log.discard_frames(min([self.closed_end_frame, *self._writing]))
        writes = self._log.prepare_writes(self._writing, self._valid)
        return self._matrix_writes + writes + self._migration_writes

    def finish_commit(self, writes: list[Write], error: str | None) -> None:
        batch, self._writing = self._writing, {}
        frames = [frame for frame in batch if frame not in self._migrated_frames]
        self._disk_error = error and f"cannot write the measurement log: {error}"
        if error is not None:
            self._counters["disk_errors"] += 1
            for frame in frames:
                if frame < self.saved_end_frame:
                    self._drop_unwritten(frame, RefusalReason.DISK_ERROR)
            return
        if self._matrix_writes and writes[0] is self._matrix_writes[0]:
            self._matrix_writes = []
        self._migration_writes, self._migrated_frames = [], set()
        self._log.confirm_writes(batch, self._valid)
        for frame in batch:
            del self._unwritten[frame]
        excess_count = len(self._valid) - len(self._unwritten) - CACHED_FRAME_COUNT
        for frame in list(itertools.islice(self._valid, max(excess_count, 0))):
            del self._valid[frame]
        if frames:
            self._reply(Acknowledgement(frames))

    def _admit_measurement(self, frame: int, values: bytes, now: float) -> bool:
        """Return whether the measurement is new and is to be stored. Otherwise answer it."""
        if self.pursuit is None:
            raise ProtocolError("a measurement arrived before the matrix")
        if frame < self.closed_end_frame:
            reason = RefusalReason.FRAME_CLOSED
        elif (stored := self._find_values(frame)) == values:
            if frame not in self._unwritten or frame in self._migrated_frames:
                self._reply(Acknowledgement([frame]))
            return False
        elif stored:
            reason = RefusalReason.CONFLICT
        elif frame < self._reported_skip_end_frame:
            reason = RefusalReason.FRAME_CLOSED
        elif frame > self._get_latest_frame(now):
            reason = RefusalReason.FUTURE_FRAME
            self._diagnostics.record_event(RadioCondition.CLOCK_AHEAD, now)
        elif not self._reserve_capacity(frame, now):
            reason = RefusalReason.LOG_FULL
            self._skipped_end_frame = max(self._skipped_end_frame, frame)
        else:
            self._valid.pop(frame, None)  # It is still cached if its slot was damaged.
            return True
        self._counters[f"refused_{reason}"] += 1
        self._last_refusal = reason
        self._reply(Refusal(frame, reason))
        return False

    def _store_measurements(self, first_frame: int, measurements: list[bytes]) -> None:
        # A radio that repeats its buffer does so across a gap in its frames too.
        is_newest = first_frame > self.newest_frame
        preceding = (is_newest and self._newest_values) or self._find_values(first_frame - 1)
        for frame, values in enumerate(measurements, first_frame):
            self._unwritten[frame] = values
            if values != preceding and is_valid_measurement(values):
                self._valid[frame] = values
            preceding = values
        if is_newest:
            self.newest_frame, self._newest_values = frame, values
        self._last_refusal = None

    def _get_free_count(self) -> int:
        return self._capacity - self._log.frame_count - len(self._unwritten)

    def _reserve_capacity(self, frame: int, now: float) -> bool:
        """Return whether `frame` fits, after evicting older frames with saved records if needed."""
        log = self._log
        while self._get_free_count() <= 0:
            first_frame, limit_frame = log.first_frame, min(self.saved_end_frame, frame)
            if first_frame is None or first_frame >= limit_frame:
                return False
            if first_frame >= self.closed_end_frame:
                self._evict_frames(min(first_frame + BLOCK_FRAME_COUNT, limit_frame))
                self._evicted_at = now
            log.discard_frames(self.closed_end_frame)
        return True

    def _evict_frames(self, end_frame: int) -> None:
        if end_frame > self.closed_end_frame:
            _, valid_count = self._log.count_frames(self.closed_end_frame, end_frame)
            self._counters["evicted_measurements"] += valid_count
            self.closed_end_frame = end_frame

    def _find_values(self, frame: int) -> bytes | None:
        return self._unwritten.get(frame) or self._log.read_measurement(frame, valid_only=False)

    def _drop_unwritten(self, frame: int, reason: RefusalReason) -> None:
        del self._unwritten[frame]
        self._valid.pop(frame, None)
        self._reply(Refusal(frame, reason))

    def _get_latest_frame(self, now: float) -> int:
        """Return the highest frame that can have begun."""
        return self._band.get_frame(now + self._get_max_offset(now))

    def _get_max_offset(self, now: float) -> float:
        return self.clock.get_max_offset(now) + self._tolerance_s

    def _update_clock(self, now: float) -> None:
        self.clock.update_estimates(self._radio_offset_s + self._frame_period_s, now)
        self._radio_offset_s = -math.inf
        end_frame = self._get_latest_frame(now) + 1
        excess_frame_count = max(self.newest_frame, self._skipped_end_frame) - end_frame
        if excess_frame_count * self._frame_period_s > MAX_CLOCK_CORRECTION_S:
            # Before the first request, a wall clock that was as wrong as the radio's admitted them.
            self._log.invalidate_frames(end_frame, FRAME_LIMIT)
            self._valid = {key: item for key, item in self._valid.items() if key < end_frame}
            self.newest_frame, self._skipped_end_frame = -1, 0
            self.invalidation_count += 1

    def _accept_matrix(self, values: bytes) -> None:
        if hashlib.sha256(values).digest() == self._matrix_digest:
            return
        expected_size = self._measurement_bytes * self._band.channel_count
        if len(values) != expected_size:
            raise ProtocolError(f"the matrix has {len(values)} bytes, expected {expected_size}")
        end_frame = self.saved_end_frame
        _, unsaved_count = self._log.count_frames(end_frame, FRAME_LIMIT)
        if unsaved_count or max(self._valid, default=-1) >= end_frame:
            raise ProtocolError("the matrix cannot change while measurements await their maps")
        try:
            self._load_matrix(values)
        except InputError as error:
            raise ProtocolError(str(error)) from None
        data = storage.encode_matrix_header(self._owner, values) + values
        name = storage.MATRIX_FILE
        self._matrix_writes = [Write(name, 0, data), Write(name, len(data), b"")]

    def _load_matrix(self, values: bytes) -> None:
        """Use the matrix and its stored measurements. Those of a previous matrix are evicted."""
        matrix = np.frombuffer(values, "<f4").reshape(self._band.projection_count, -1)
        previous_pursuit, self.pursuit = self.pursuit, LocalPursuit(matrix)
        if previous_pursuit:
            self._evict_frames(self.saved_end_frame)
            for frame in list(self._unwritten):
                self._drop_unwritten(frame, RefusalReason.FRAME_CLOSED)
            self._valid, self._writing, self._migration_writes = {}, {}, []
        self.fingerprint = compute_fingerprint(matrix)
        self._matrix_digest = hashlib.sha256(values).digest()
        self._log = MeasurementLog(self._files, self._measurement_bytes, self._matrix_digest)

    def _start_migration(self, matrix: bytes) -> None:
        """Make the next successful commit convert the data directory from format version 1."""
        self._unwritten = stored = storage.read_version_1_log(self._files, self._measurement_bytes)
        self._migrated_frames = set(stored)
        self._valid = {
            frame: values
            for frame, values in stored.items()
            if values != stored.get(frame - 1) and is_valid_measurement(values)
        }
        self._migration_writes = [
            Write(storage.MATRIX_FILE, 0, storage.encode_matrix_header(self._owner, matrix)),
            *(Write(name, 0, b"") for name in storage.VERSION_1_LOG_FILES),
        ]
