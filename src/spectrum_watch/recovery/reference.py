"""Centralized SOMP: the definition of a correct map.

For each frame: score every channel against all receivers' least-squares residuals, add the best
channel (the lowest index on a tie), refit, and repeat until the best score is below the threshold
or the support has 3M/4 channels. Frames are batched and receivers are split over threads, so that
the work is large matrix products.
"""

import math
import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import repeat

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from spectrum_watch.errors import InputError
from spectrum_watch.recovery.matrix import PreparedMatrix, prepare_matrix
from spectrum_watch.recovery.statistics import (
    DEPENDENT_COLUMN_ENERGY,
    RESIDUAL_ENERGY_FLOOR,
    Shape,
    compute_threshold,
    measure_crowding,
)

_FRAMES_PER_BATCH = 48
_RECEIVERS_PER_TASK = 16


@dataclass(frozen=True, slots=True)
class ReferenceResult:
    channels: tuple[int, ...]
    """Ascending."""
    saturated: bool


class Reference:
    """Prepares `matrices[L, M, N]` once, to solve any number of frames."""

    def __init__(self, matrices: NDArray[np.float32], thread_count: int | None = None) -> None:
        if matrices.ndim != 3 or not len(matrices):
            raise InputError(f"matrices must have shape [receivers, M, N], not {matrices.shape}")
        self.shape = Shape(*matrices.shape[1:])
        self._thread_count = thread_count or os.cpu_count()
        with threadpool_limits(1), ThreadPoolExecutor(self._thread_count) as pool:
            self._matrices = list(pool.map(prepare_matrix, matrices))

    def run(
        self, measurements: NDArray[np.float32], mask: NDArray[np.bool_] | None = None
    ) -> list[ReferenceResult]:
        """Solve `measurements[F, L, M]` from the valid ones for which `mask[F, L]` is set."""
        frame_shape = (len(self._matrices), self.shape.projection_count)
        if measurements.shape[1:] != frame_shape:
            raise InputError(
                f"measurements have shape {measurements.shape}; each frame must be {frame_shape}"
            )
        results = []
        with threadpool_limits(1), ThreadPoolExecutor(self._thread_count) as pool:
            for start in range(0, len(measurements), _FRAMES_PER_BATCH):
                frames = slice(start, start + _FRAMES_PER_BATCH)
                batch = measurements[frames]
                included = np.isfinite(batch).all(axis=2) & (batch != 0).any(axis=2)
                if mask is not None:
                    included &= mask[frames]
                batch = np.where(included[..., None], batch, 0)
                results += self._solve_batch(pool, batch, included.sum(axis=1).tolist())
        return results

    def _solve_batch(
        self, pool: ThreadPoolExecutor, batch: NDArray[np.float32], contributor_counts: list[int]
    ) -> list[ReferenceResult]:
        groups = [
            _Residuals(self._matrices[receivers], batch[:, receivers])
            for start in range(0, len(self._matrices), _RECEIVERS_PER_TASK)
            for receivers in [slice(start, start + _RECEIVERS_PER_TASK)]
        ]
        results = [ReferenceResult((), saturated=False)] * len(batch)
        supports: list[list[int]] = [[] for _ in batch]
        running = [frame for frame, count in enumerate(contributor_counts) if count]
        while running:
            scores = np.zeros((len(running), self.shape.channel_count))
            for group_scores in pool.map(_Residuals.compute_scores, groups, repeat(running)):
                scores += group_scores
            continuing = []
            for frame, frame_scores in zip(running, scores, strict=True):
                result = self._take_step(supports[frame], frame_scores, contributor_counts[frame])
                if result is None:
                    continuing.append(frame)
                else:
                    results[frame] = result
            running = continuing
            channels = [supports[frame][-1] for frame in running]
            list(pool.map(_Residuals.fit_channels, groups, repeat(running), repeat(channels)))
        return results

    def _take_step(
        self, support: list[int], scores: NDArray[np.float64], contributor_count: int
    ) -> ReferenceResult | None:
        """Append the best channel to `support`, and return the result if the pursuit stops."""
        best = int(scores.argmax())
        if scores[best] < compute_threshold(self.shape, contributor_count):
            sigma = math.sqrt(contributor_count * self.shape.term_variance)
            crowding = measure_crowding(np.delete(scores, support) / sigma)
            return ReferenceResult(tuple(sorted(support)), saturated=crowding >= 1)
        support.append(best)
        if len(support) == self.shape.max_support_size:
            return ReferenceResult(tuple(sorted(support)), saturated=True)
        return None


def run_reference(
    matrices: NDArray[np.float32],
    measurements: NDArray[np.float32],
    mask: NDArray[np.bool_] | None = None,
) -> list[ReferenceResult]:
    """Solve `measurements[F, L, M]`. Use `Reference` to prepare the matrices only once."""
    return Reference(matrices).run(measurements, mask)


class _Residuals:
    """The least-squares residuals of a few receivers, indexed [receiver, frame]."""

    def __init__(self, matrices: list[PreparedMatrix], batch: NDArray[np.float32]) -> None:
        self._matrices = matrices
        self._residuals = np.array(batch.swapaxes(0, 1), np.float64, order="C")
        for matrix, residuals in zip(matrices, self._residuals, strict=True):
            if matrix.whitening is not None:
                residuals[:] = residuals @ matrix.whitening
        self._floors = RESIDUAL_ENERGY_FLOOR * np.vecdot(self._residuals, self._residuals)
        shape = matrices[0].shape
        # Orthonormal bases of the fitted columns. Every running frame has fitted equally many.
        self._bases = np.empty((shape.max_support_size, *self._residuals.shape))
        self._fitted_count = 0

    def compute_scores(self, frames: list[int]) -> NDArray[np.float32]:
        """Return the sum of these receivers' terms, indexed [frame, channel]."""
        residuals = self._residuals[:, frames]
        energies = np.vecdot(residuals, residuals)
        energies[energies <= self._floors[:, frames]] = np.inf
        residuals *= np.sqrt(residuals.shape[2] / energies)[..., None]
        scores = np.zeros((len(frames), self._matrices[0].shape.channel_count), np.float32)
        terms = np.empty_like(scores)
        for matrix, scaled in zip(self._matrices, residuals.astype(np.float32), strict=True):
            np.matmul(scaled, matrix.columns.T, out=terms)
            terms *= terms
            scores += terms
        return scores

    def fit_channels(self, frames: list[int], channels: list[int]) -> None:
        """Add one channel to each frame's fit, by a Gram-Schmidt step."""
        columns = np.array([matrix.columns[channels] for matrix in self._matrices], np.float64)
        bases = self._bases[: self._fitted_count, :, frames]
        columns -= np.einsum("klf,klfm->lfm", np.vecdot(bases, columns), bases)
        energies = np.vecdot(columns, columns)
        energies[energies <= DEPENDENT_COLUMN_ENERGY] = np.inf
        columns /= np.sqrt(energies)[..., None]
        residuals = self._residuals[:, frames]
        self._residuals[:, frames] = residuals - columns * np.vecdot(columns, residuals)[..., None]
        self._bases[self._fitted_count][:, frames] = columns
        self._fitted_count += 1
