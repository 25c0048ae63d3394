"""Answers level requests from a receiver's recent measurements."""

import math

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import ProtocolError
from spectrum_watch.location.powers import estimate_powers, estimate_whitened_powers
from spectrum_watch.protocol.levels import CODES_PER_DB, LevelAnswer, LevelRequest
from spectrum_watch.receiver.measurement_ring import MeasurementRing
from spectrum_watch.recovery.matrix import PreparedMatrix


class LevelMeter:
    def __init__(self, ring: MeasurementRing, calibration_db: float) -> None:
        self._ring, self._calibration_db = ring, calibration_db

    def answer_request(
        self, request: LevelRequest, matrix: PreparedMatrix, precision: NDArray[np.float64]
    ) -> LevelAnswer:
        """`precision` is that of the receiver's covariance model."""
        columns, whitening = matrix.columns, matrix.whitening
        supports = _decode_runs(request.supports, len(columns))
        segments = _decode_runs(request.segments, len(columns))
        frames = request.first_frame + np.array(request.frame_offsets, np.int64)
        measurements, missing_count = self._ring.get_recent_measurements(frames)
        if 2 * missing_count >= len(frames):
            return LevelAnswer(request.first_frame, [])
        if whitening is not None:
            measurements = measurements @ whitening
        if len(supports):
            powers = estimate_powers(columns, measurements, supports, segments)
        else:
            powers = estimate_whitened_powers(columns, measurements, precision, segments)
        powers /= matrix.column_norms[segments[:, 0]] ** 2
        codes = [
            round(CODES_PER_DB * (10 * math.log10(power) + self._calibration_db)) if power else None
            for power in powers.tolist()
        ]
        return LevelAnswer(request.first_frame, codes)


def compile_level_kernel() -> None:
    """Load the kernels before forking, so that no request waits for the compiler."""
    runs = _decode_runs(b"", 0)
    estimate_powers(np.zeros((2, 2), np.float32), np.zeros((2, 2)), runs, runs)
    estimate_whitened_powers(np.zeros((2, 2), np.float32), np.zeros((2, 2)), np.eye(2), runs)


def _decode_runs(data: bytes, channel_count: int) -> NDArray[np.int64]:
    """Convert runs in RUN_FORMAT to rows of (channel, start, end)."""
    if len(data) % 4:
        raise ProtocolError(f"a level request has {len(data)} bytes of 4-byte runs")
    words = np.frombuffer(data, "<u4").astype(np.int64)
    runs = words[:, None] >> (0, 16, 24) & (0xFFFF, 0xFF, 0xFF)
    if (channel := runs[:, 0].max(initial=-1)) >= channel_count:
        raise ProtocolError(f"a level request names channel {channel} of {channel_count}")
    return runs
