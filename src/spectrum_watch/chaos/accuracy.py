"""Recomputes maps from their listed contributors' measurements.

Channels come from centralized SOMP. Scores come from the definition, in plain NumPy, with each
term rounded to its 8-bit code: a receiver that was counted twice, or summed but not listed, shifts
them by its own terms.

A covariance map's scores depend on what each receiver has learned, and cannot be recomputed.
`simulation/matching.py` judges its channels.
"""

import math
import os
from collections.abc import Callable, Collection, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.chaos.history import History, SavedMap, allocate_shared
from spectrum_watch.cluster.capacity import count_cores
from spectrum_watch.cluster.processes import fork_child
from spectrum_watch.recovery.kernels.structured import compute_term_gain
from spectrum_watch.recovery.query import MAX_COARSE_CODE
from spectrum_watch.simulation.matching import COVARIANCE_METHODS, ListedFrame, MapMatcher
from spectrum_watch.simulation.sources import Signals

MIN_MATCH_RATE = 0.99
MIN_ROSTER_MATCH_RATE = 0.95
MAX_TERM_ERROR = 1.0
"""How far any channel's sum of terms may be from its recomputed value, beyond the rounding of its
score. Float32 can move a term to the next code, which is at most 0.5 away at M = 64. A receiver's
term has mean 1 on an idle channel, and more on a listed one."""
SCORE_ROUNDING = 0.05


class AccuracyChecker:
    def __init__(
        self, signals: Signals, get_active_channels: Callable[[int], Sequence[int] | None]
    ) -> None:
        self._signals = signals
        self._matcher = MapMatcher(signals, get_active_channels)

    def compute_match_rate(self, maps: Sequence[SavedMap]) -> float:
        """Return the share of `maps` that match the reference. None may be `insufficient`."""
        ids = np.arange(len(self._signals.matrices))
        mask = np.array([np.isin(ids, item.list_contributors()) for item in maps])
        flags = self._matcher.flag_matches(_convert_maps(maps), mask, checks_repetition=False)
        return sum(flags) / max(len(maps), 1)

    def compute_roster_match_rate(
        self, maps: Sequence[SavedMap], receiver_ids: Collection[int]
    ) -> float:
        """Return the share of `maps` that match it over all valid data of `receiver_ids`.

        An `insufficient` one is a mismatch.
        """
        listed = _convert_maps([item for item in maps if item.channels is not None])
        row = np.isin(np.arange(len(self._signals.matrices)), list(receiver_ids))
        mask = np.tile(row, (len(listed), 1))
        flags = self._matcher.flag_matches(listed, mask, checks_repetition=True)
        return sum(flags) / max(len(maps), 1)

    def compute_term_error(self, item: SavedMap) -> float:
        """A covariance map has no recomputable terms, so the ground truth must justify it."""
        if item.method in COVARIANCE_METHODS:
            return math.inf if self._matcher.contradicts_truth(*_convert_maps([item])) else 0
        if not item.channels:
            return 0
        ids = item.list_contributors()
        columns = self._signals.matrices[:, :, item.channels][ids]
        measurements = self._signals.get_measurements(item.frame)[ids]
        reference = self._matcher.reference
        fraction = (len(item.channels) - 1) / reference.shape.channel_count
        gains = [compute_term_gain(reference.structures[i].orthogonality, fraction) for i in ids]
        terms = compute_terms(columns, measurements) * np.array(gains)[:, None]
        return _compare_scores(np.array(item.scores), terms, columns.shape[1])

    def find_largest_term_error(self, history: History, frames: range) -> float:
        """Check every map, on every core. The result is infinite if a worker fails."""
        worker_count = count_cores()
        errors = allocate_shared((worker_count,), np.float64)
        errors[:] = np.inf

        def check_share(index: int) -> None:
            maps = history.iterate_final_maps(frames[index::worker_count])
            errors[index] = np.max([0, *map(self.compute_term_error, maps)])

        for pid in [fork_child(partial(check_share, index)) for index in range(worker_count)]:
            os.waitpid(pid, 0)
        return float(errors.max())


def _convert_maps(maps: Sequence[SavedMap]) -> list[ListedFrame]:
    return [
        ListedFrame(
            item.frame,
            item.channels or (),
            item.method,
            item.residual_level_db,
            item.scores or (),
            item.iterations,
        )
        for item in maps
    ]


def _compare_scores(
    scores: NDArray[np.float64], terms: NDArray[np.float64], projection_count: int
) -> float:
    """Return the largest difference between `scores[K]` and the sums of `terms[L, K]`, in terms."""
    codes = np.round(np.sqrt(terms / projection_count) * MAX_COARSE_CODE)
    totals = projection_count * ((codes / MAX_COARSE_CODE) ** 2).sum(axis=0)
    sigma = np.sqrt(len(terms) * 2 * (projection_count - 1) / (projection_count + 2))
    return float(np.abs(len(terms) + sigma * scores - totals).max() - sigma * SCORE_ROUNDING)


def compute_terms(
    columns: NDArray[np.float32], measurements: NDArray[np.float32]
) -> NDArray[np.float64]:
    """Return the leave-one-out terms [L, K] of `columns[L, M, K]` for `measurements[L, M]`."""
    unit_columns = columns / np.linalg.norm(columns.astype(float), axis=1, keepdims=True)
    inverse_gram = np.linalg.inv(unit_columns.mT @ unit_columns)
    amplitudes = inverse_gram @ (unit_columns.mT @ measurements[..., None])
    residuals = measurements - (unit_columns @ amplitudes)[..., 0]
    # Leaving a column out returns its component outside the other columns' span to the residual.
    correlations = amplitudes[..., 0] / np.diagonal(inverse_gram, axis1=1, axis2=2)
    energies = np.vecdot(residuals, residuals)[:, None] + amplitudes[..., 0] * correlations
    return np.asarray(columns.shape[1] * correlations**2 / energies)
