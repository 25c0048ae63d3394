"""Recomputes sampled maps from their listed contributors' measurements.

Channels come from centralized SOMP. Scores come from the definition, in plain NumPy: a receiver
that was counted twice, or summed but not listed, shifts them by its own terms.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.chaos.history import SavedMap
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.simulation.sources import Signals

MIN_MATCH_RATE = 0.99
MAX_SCORE_ERROR = 0.12
"""The root mean square over a map's channels, in standard deviations. Rounding terms to 8 bits and
scores to tenths explains about 0.05. Counting one of 800 receivers twice adds about 0.3."""
SCORE_SAMPLE_STRIDE = 10


class Accuracy(NamedTuple):
    sample_count: int
    mismatched_frames: list[int]
    score_error: float

    @property
    def match_rate(self) -> float:
        return 1 - len(self.mismatched_frames) / max(self.sample_count, 1)


class AccuracyChecker:
    def __init__(self, signals: Signals) -> None:
        self._signals = signals
        self._reference = Reference(signals.matrices)

    def check_maps(self, maps: Sequence[SavedMap]) -> Accuracy:
        """Check every map's channels and some maps' scores. None may be `insufficient`."""
        if not maps:
            return Accuracy(0, [], 0)
        measurements = np.array([self._signals.get_measurements(item.frame) for item in maps])
        ids = np.arange(measurements.shape[1])
        masks = np.array([np.isin(ids, item.list_contributors()) for item in maps])
        mismatched_frames = [
            item.frame
            for item, result in zip(maps, self._reference.run(measurements, masks), strict=True)
            if item.channels != list(result.channels)
        ]
        errors = [0.0]
        for item, values, mask in list(zip(maps, measurements, masks, strict=True))[
            ::SCORE_SAMPLE_STRIDE
        ]:
            if item.channels:
                columns = self._signals.matrices[:, :, item.channels]
                scores = compute_scores(columns[mask], values[mask])
                errors.append(np.sqrt(np.mean((scores - np.array(item.scores)) ** 2)))
        return Accuracy(len(maps), mismatched_frames, float(np.max(errors)))


def compute_scores(
    columns: NDArray[np.float32], measurements: NDArray[np.float32]
) -> NDArray[np.float64]:
    """Return the leave-one-out scores of `columns[L, M, K]` for `measurements[L, M]`."""
    receiver_count, projection_count, _ = columns.shape
    unit_columns = columns / np.linalg.norm(columns.astype(float), axis=1, keepdims=True)
    inverse_gram = np.linalg.inv(unit_columns.mT @ unit_columns)
    amplitudes = inverse_gram @ (unit_columns.mT @ measurements[..., None])
    residuals = measurements - (unit_columns @ amplitudes)[..., 0]
    # Leaving a column out returns its component outside the other columns' span to the residual.
    correlations = amplitudes[..., 0] / np.diagonal(inverse_gram, axis1=1, axis2=2)
    energies = np.vecdot(residuals, residuals)[:, None] + amplitudes[..., 0] * correlations
    totals = (projection_count * correlations**2 / energies).sum(axis=0)
    variance = 2 * (projection_count - 1) / (projection_count + 2)
    return np.asarray((totals - receiver_count) / np.sqrt(receiver_count * variance))
