"""Keeps a receiver's latest measurements, and answers level requests from them."""

import math

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.configuration import Band
from spectrum_watch.errors import ProtocolError
from spectrum_watch.location.powers import estimate_powers
from spectrum_watch.protocol.levels import CODES_PER_DB, LevelAnswer, LevelRequest, get_window_size
from spectrum_watch.recovery.matrix import PreparedMatrix

RETAINED_WINDOW_COUNT = 15


class LevelMeter:
    """The measurement log discards a frame once its map is saved, so this has its own ring."""

    def __init__(self, band: Band, calibration_db: float) -> None:
        self._calibration_db = calibration_db
        self._missing = bytes(4 * band.projection_count)
        self._ring = [(-1, self._missing)] * (RETAINED_WINDOW_COUNT * get_window_size(band))

    def add_measurement(self, frame: int, measurement: bytes) -> None:
        self._ring[frame % len(self._ring)] = frame, measurement

    def clear_measurements(self) -> None:
        self._ring = [(-1, self._missing)] * len(self._ring)

    def answer_request(self, request: LevelRequest, matrix: PreparedMatrix) -> LevelAnswer:
        columns, whitening = matrix.columns, matrix.whitening
        supports = _decode_runs(request.supports, len(columns))
        segments = _decode_runs(request.segments, len(columns))
        rows = [self._get_measurement(request.first_frame + item) for item in request.frame_offsets]
        if 2 * rows.count(self._missing) >= len(rows):
            return LevelAnswer(request.first_frame, [])
        measurements = np.frombuffer(b"".join(rows), "<f4").astype(float).reshape(len(rows), -1)
        if whitening is not None:
            measurements = measurements @ whitening
        powers = estimate_powers(columns, measurements, supports, segments)
        powers /= matrix.column_norms[segments[:, 0]] ** 2
        codes = [
            round(CODES_PER_DB * (10 * math.log10(power) + self._calibration_db)) if power else None
            for power in powers.tolist()
        ]
        return LevelAnswer(request.first_frame, codes)

    def _get_measurement(self, frame: int) -> bytes:
        stored_frame, measurement = self._ring[frame % len(self._ring)]
        return measurement if stored_frame == frame else self._missing


def compile_level_kernel() -> None:
    """Load the kernel before forking, so that no request waits for the compiler."""
    runs = _decode_runs(b"", 0)
    estimate_powers(np.zeros((2, 2), np.float32), np.zeros((2, 2)), runs, runs)


def _decode_runs(data: bytes, channel_count: int) -> NDArray[np.int64]:
    """Convert runs in RUN_FORMAT to rows of (channel, start, end)."""
    if len(data) % 4:
        raise ProtocolError(f"a level request has {len(data)} bytes of 4-byte runs")
    words = np.frombuffer(data, "<u4").astype(np.int64)
    runs = words[:, None] >> (0, 16, 24) & (0xFFFF, 0xFF, 0xFF)
    if (channel := runs[:, 0].max(initial=-1)) >= channel_count:
        raise ProtocolError(f"a level request names channel {channel} of {channel_count}")
    return runs
