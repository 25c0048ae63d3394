"""The radio-facing half of a receiver: accepts, stores and acknowledges measurements. No I/O.

A measurement is usable as soon as it arrives, is acknowledged only once it is on disk, and is kept
until its frame's map is saved.
"""

import hashlib
from collections import Counter
from collections.abc import Callable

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
from spectrum_watch.receiver import storage
from spectrum_watch.receiver.clock import ReceiverClock
from spectrum_watch.receiver.storage import Files, MeasurementLog, Write
from spectrum_watch.recovery.matrix import compute_fingerprint
from spectrum_watch.recovery.pursuit import LocalPursuit, is_valid_measurement

_PROBLEMS = {
    RefusalReason.FUTURE_FRAME: "the radio's clock is ahead of the cluster's",
    RefusalReason.FRAME_CLOSED: "measurements arrive after their frames are saved",
    RefusalReason.LOG_FULL: "the measurement log is full",
    RefusalReason.CONFLICT: "the radio sent two different measurements for one frame",
}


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
        self._tolerance_s = configuration.timing.clock_tolerance_ms / 1000
        self._band = configuration.band
        self._capacity = configuration.measurement_log_frames
        self._measurement_bytes = 4 * self._band.projection_count
        self._owner = f"receiver-{receiver_id} of cluster {configuration.cluster_id}"
        self._reply = reply
        self._counters = counters
        self.closed_end_frame = self.saved_end_frame = configuration.first_frame
        self.pursuit: LocalPursuit | None = None
        self.fingerprint: bytes | None = None
        self._matrix_digest: bytes | None = None
        self._matrix_write: Write | None = None
        if matrix := storage.decode_matrix(self._owner, files.get(storage.MATRIX_FILE, b"")[:]):
            self._load_matrix(matrix)
        self._log = MeasurementLog(self._measurement_bytes)
        self.valid: dict[int, bytes] = {}
        self._invalid: dict[int, bytes] = {}
        for frame, values in self._log.recover(files).items():
            (self.valid if is_valid_measurement(values) else self._invalid)[frame] = values
        self._last_recovered_frame = max([-1, *self.valid, *self._invalid])
        self.newest_frame = -1
        """Not recovered from the log: a torn batch may lack frames that the radio will resend."""
        self._skipped_end_frame = 0
        self._unwritten: dict[int, bytes] = {}
        self._writing: dict[int, bytes] = {}
        self._disk_error: str | None = None
        self._last_refusal: RefusalReason | None = None

    @property
    def problem(self) -> str | None:
        return self._disk_error or (self._last_refusal and _PROBLEMS[self._last_refusal])

    def describe_setup(self) -> Setup:
        band = self._band
        return Setup(
            band.projection_count,
            band.channel_count,
            band.frame_period_ms,
            self._matrix_digest,
            self.saved_end_frame,
        )

    def handle_message(self, message: Message, now: float) -> None:
        """Process a message from the radio. The caller answers a `Matrix` with `Setup`."""
        if type(message) is Measurement:
            self._accept_measurement(message, self._get_latest_frame(now))
        elif type(message) is Skip:
            self._skipped_end_frame = min(message.frame, self._get_latest_frame(now))
        elif type(message) is Matrix:
            self._accept_matrix(message.values)

    def observe_cluster(
        self, clock_time_ms: int, closed_end_frame: int, saved_end_frame: int, now: float
    ) -> None:
        """Process a request's header. Requests may be delayed or reordered."""
        self.clock.observe_request(clock_time_ms / 1000, now)
        self.closed_end_frame = max(self.closed_end_frame, closed_end_frame)
        self.saved_end_frame = max(self.saved_end_frame, saved_end_frame)

    def get_measurement(self, frame: int) -> bytes | None:
        """Return the frame's measurement if it is stored and valid."""
        return self.valid.get(frame)

    def _get_latest_frame(self, now: float) -> int:
        return self._band.get_frame(self.clock.estimate_time(now) + self._tolerance_s) + 1

    def _accept_matrix(self, values: bytes) -> None:
        if hashlib.sha256(values).digest() == self._matrix_digest:
            return
        if self.pursuit and max(self.valid, default=-1) >= self.saved_end_frame:
            raise ProtocolError("the matrix cannot change while measurements await their maps")
        expected_size = self._measurement_bytes * self._band.channel_count
        if len(values) != expected_size:
            raise ProtocolError(f"the matrix has {len(values)} bytes, expected {expected_size}")
        try:
            self._load_matrix(values)
        except InputError as error:
            raise ProtocolError(str(error)) from None
        self._matrix_write = storage.encode_matrix(self._owner, values)

    def _accept_measurement(self, measurement: Measurement, latest_frame: float) -> None:
        frame, values = measurement.frame, measurement.values
        if len(values) != self._measurement_bytes:
            raise ProtocolError(
                f"the measurement has {len(values)} bytes, expected {self._measurement_bytes}"
            )
        if self.pursuit is None:
            raise ProtocolError("a measurement arrived before the matrix")
        if frame < self.saved_end_frame:
            self._refuse(frame, RefusalReason.FRAME_CLOSED)
        elif stored := self.valid.get(frame) or self._invalid.get(frame):
            if values != stored:
                self._refuse(frame, RefusalReason.CONFLICT)
            elif frame not in self._unwritten and frame not in self._writing:
                self._reply(Acknowledgement([frame]))
        elif frame > latest_frame:
            self._refuse(frame, RefusalReason.FUTURE_FRAME)
        else:
            if frame > self.newest_frame:
                self.newest_frame = frame
            is_full = len(self.valid) + len(self._invalid) >= self._capacity
            if is_full and not self._discard_saved_frames():
                self._refuse(frame, RefusalReason.LOG_FULL)
                return
            (self.valid if is_valid_measurement(values) else self._invalid)[frame] = values
            self._unwritten[frame] = values
            self._last_refusal = None

    def classify_span(self, start: int, end: int) -> Outcome:
        """Describe the measurements of the frames from `start` up to `end`."""
        valid_count = _count_frames(self.valid, range(start, end))
        invalid_count = _count_frames(self._invalid, range(start, end))
        if valid_count + invalid_count == 0:
            is_skipped = end <= max(self.newest_frame, self._skipped_end_frame)
            return Outcome.SKIPPED if is_skipped else Outcome.WAITING
        if valid_count == end - start:
            return Outcome.STORED
        return Outcome.INVALID if invalid_count == end - start else Outcome.MIXED

    def start_commit(self, now: float) -> list[Write]:
        """Return the writes of one group commit. If there are any, `finish_commit` must follow."""
        self._discard_saved_frames()
        writes = [self._matrix_write] if self._matrix_write else []
        if self._unwritten:
            self._writing, self._unwritten = self._unwritten, {}
            writes.append(self._log.prepare_write(self._writing, self.saved_end_frame))
        return writes

    def finish_commit(self, writes: list[Write], error: str | None) -> None:
        batch, self._writing = self._writing, {}
        self._disk_error = error and f"cannot write the measurement log: {error}"
        if error is None:
            if writes[0] is self._matrix_write:
                self._matrix_write = None
            self._log.confirm_write(len(batch))
            if batch:
                self._reply(Acknowledgement(list(batch)))
            return
        self._counters["disk_errors"] += 1
        for frame, values in batch.items():
            if frame >= self.saved_end_frame:
                self._unwritten[frame] = values
            else:
                self._reply(Refusal(frame, RefusalReason.DISK_ERROR))

    def _load_matrix(self, values: bytes) -> None:
        matrix = np.frombuffer(values, "<f4").reshape(self._band.projection_count, -1)
        self.pursuit = LocalPursuit(matrix)
        self.fingerprint = compute_fingerprint(matrix)
        self._matrix_digest = hashlib.sha256(values).digest()

    def _discard_saved_frames(self) -> bool:
        has_discarded = False
        for store in (self.valid, self._invalid):
            for frame in [frame for frame in store if frame < self.saved_end_frame]:
                del store[frame]
                has_discarded = True
        return has_discarded

    def _refuse(self, frame: int, reason: RefusalReason) -> None:
        self._counters[f"refused_{reason}"] += 1
        self._last_refusal = reason
        self._reply(Refusal(frame, reason))


def _count_frames(store: dict[int, bytes], frames: range) -> int:
    if len(frames) < len(store):
        return sum(map(store.__contains__, frames))
    return sum(map(frames.__contains__, store))
