"""Centralized SOMP: the definition of a correct map.

For each frame: score every channel against all receivers' least-squares residuals, add the best
channel (the lowest index on a tie), refit, and repeat until the best score is below the threshold
or the support has 3M/4 channels. Frames are batched and receivers are split over threads, so that
the work is large matrix products. The terms of structured matrices are those of
`kernels/structured.py`; with enough of them, a selected channel must also pass at the end.
"""

import math
import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from itertools import repeat

import numpy as np
import scipy.linalg  # It also loads Numba's BLAS early, so that threadpool_limits finds it.
from numba import njit
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from spectrum_watch.errors import InputError
from spectrum_watch.recovery.crowding import (
    CrowdingMonitor,
    assess_crowding,
    estimate_unexplained_share,
    measure_spread,
)
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.kernels.fit import copy_row, pad_length
from spectrum_watch.recovery.kernels.structured import (
    CHANGE_ROW,
    EQUALIZED_ROW,
    Structure,
    compute_freedoms,
    compute_term_gain,
    confirm_member,
    correlate_channel,
    equalize_residual,
)
from spectrum_watch.recovery.query import MAX_COARSE_CODE
from spectrum_watch.recovery.statistics import (
    DEPENDENT_COLUMN_ENERGY,
    MIN_STRUCTURED_FRACTION,
    RESIDUAL_ENERGY_FLOOR,
    Shape,
    compute_threshold,
)
from spectrum_watch.recovery.structure import analyze_matrix

_FRAMES_PER_BATCH = 96
_MIN_SINGULAR_VALUE = math.sqrt(DEPENDENT_COLUMN_ENERGY)
_CHANNELS_PER_TILE = 256  # Keeps a tile's correlations and scores in the L2 cache.

Floats = NDArray[np.float64]
Indices = NDArray[np.int64]


@dataclass(frozen=True, slots=True)
class ReferenceResult:
    channels: tuple[int, ...]
    """Ascending."""
    saturated: bool
    crowding_evidence: float = field(default=0.0, compare=False)


class Reference:
    """Prepares `matrices[L, M, N]` once, to solve any number of frames."""

    def __init__(self, matrices: NDArray[np.float32], thread_count: int | None = None) -> None:
        if matrices.ndim != 3 or not len(matrices):
            raise InputError(f"matrices must have shape [receivers, M, N], not {matrices.shape}")
        self.shape = Shape(*matrices.shape[1:])
        self.thread_count = thread_count or os.cpu_count() or 1
        self.columns = np.empty(matrices.mT.shape, np.float32)

        def prepare_receiver(receiver: int) -> tuple[Floats | None, Structure]:
            try:
                prepared, structure, _ = analyze_matrix(matrices[receiver])
            except InputError as error:
                raise InputError(f"receiver {receiver}: {error}") from error
            self.columns[receiver] = prepared.columns
            return prepared.whitening, structure

        with threadpool_limits(1), ThreadPoolExecutor(self.thread_count) as pool:
            results = list(pool.map(prepare_receiver, range(len(matrices))))
        self._whitenings = [whitening for whitening, _ in results]
        self.structures = [structure for _, structure in results]

    def whiten_rows(self, receiver: int, measurements: NDArray[np.float32]) -> Floats:
        """Return `receiver`'s `measurements[F, M]` in the basis of its `columns`."""
        values, whitening = measurements.astype(np.float64), self._whitenings[receiver]
        return values if whitening is None else values @ whitening

    def run_consecutive(self, measurements: NDArray[np.float32]) -> list[ReferenceResult]:
        """Solve consecutive frames, with the two rules that depend on earlier frames."""
        preceding = np.roll(measurements, 1, axis=0)
        preceding[:1] = 0
        results = self.run(measurements, preceding=preceding)
        return list(map(CrowdingMonitor().classify_frame, results))

    def run(
        self,
        measurements: NDArray[np.float32],
        mask: NDArray[np.bool_] | None = None,
        preceding: NDArray[np.float32] | None = None,
    ) -> list[ReferenceResult]:
        """Solve `measurements[F, L, M]` from the valid ones for which `mask[F, L]` is set.

        `preceding[F, L, M]` holds each frame's predecessor. A measurement that equals its
        predecessor bit for bit is invalid.
        """
        frame_shape = (len(self.columns), self.shape.projection_count)
        if measurements.shape[1:] != frame_shape:
            raise InputError(
                f"measurements have shape {measurements.shape}; each frame must be {frame_shape}"
            )
        results: list[ReferenceResult] = []
        with threadpool_limits(1), ThreadPoolExecutor(self.thread_count) as pool:
            for start in range(0, len(measurements), _FRAMES_PER_BATCH):
                frames = slice(start, start + _FRAMES_PER_BATCH)
                batch = measurements[frames]
                included = flag_valid_measurements(batch)
                if preceding is not None:
                    included &= (_get_bits(batch) != _get_bits(preceding[frames])).any(axis=2)
                if mask is not None:
                    included &= mask[frames]
                batch = np.where(included[..., None], batch, 0)
                selections = self._solve_batch(pool, batch, included)
                results += map(self._confirm_channels, selections, batch, included)
        return results

    def _confirm_channels(
        self, result: ReferenceResult, frame: NDArray[np.float32], included: NDArray[np.bool_]
    ) -> ReferenceResult:
        """If the matrices are structured, keep the channels whose leave-one-out scores pass."""
        receivers, channels = np.flatnonzero(included).tolist(), np.array(result.channels, np.int64)
        structured_count = sum(len(self.structures[index].profiles) > 0 for index in receivers)
        if not len(channels) or structured_count < MIN_STRUCTURED_FRACTION * len(receivers):
            return result
        scores = np.zeros(len(channels))
        for index in receivers:
            values = self.whiten_rows(index, frame[index])
            cosines = _correlate_members(
                self.structures[index], self.columns[index], channels, values
            )
            # Answers round them, and a verifier cannot ask for more digits.
            codes = np.floor(cosines.clip(0, 1) * MAX_COARSE_CODE + 0.5)
            scores += self.shape.projection_count * (codes / MAX_COARSE_CODE) ** 2
        is_confirmed = scores >= compute_threshold(self.shape, len(receivers))
        return replace(result, channels=tuple(channels[is_confirmed].tolist()))

    def _solve_batch(
        self, pool: ThreadPoolExecutor, batch: NDArray[np.float32], included: NDArray[np.bool_]
    ) -> list[ReferenceResult]:
        contributor_counts = included.sum(axis=1).tolist()
        sub_band_counts = included[:, [item.has_sub_bands for item in self.structures]].sum(axis=1)
        group_size = -(-len(self.columns) // self.thread_count)
        groups = [
            _Residuals(
                self.columns[receivers],
                self._whitenings[receivers],
                self.structures[receivers],
                batch[:, receivers],
            )
            for start in range(0, len(self.columns), group_size)
            for receivers in [slice(start, start + group_size)]
        ]
        results = [ReferenceResult((), saturated=False)] * len(batch)
        supports: list[list[int]] = [[] for _ in batch]
        running = [frame for frame, count in enumerate(contributor_counts) if count]
        while running:
            frames = np.array(running, np.int64)
            fitted = np.array([supports[frame] for frame in running], np.int64)
            scores, *others = pool.map(_Residuals.advance, groups, repeat(frames), repeat(fitted))
            for group_scores in others:
                scores += group_scores
            continuing = []
            for frame, frame_scores in zip(running, scores, strict=True):
                count = contributor_counts[frame]
                has_sub_bands = bool(2 * sub_band_counts[frame] >= count)
                result = self._take_step(supports[frame], frame_scores, count, has_sub_bands)
                if result is None:
                    continuing.append(frame)
                else:
                    results[frame] = result
            running = continuing
        return results

    def _take_step(
        self, support: list[int], scores: Floats, contributor_count: int, has_sub_bands: bool
    ) -> ReferenceResult | None:
        """Append the best channel to `support`, and return the result if the pursuit stops."""
        best = int(scores.argmax())
        if scores[best] < compute_threshold(self.shape, contributor_count, has_sub_bands):
            sigma = math.sqrt(contributor_count * self.shape.term_variance)
            unlisted = np.delete(scores, support)
            share = estimate_unexplained_share(
                self.shape, contributor_count, len(support), unlisted / contributor_count
            )
            spread = measure_spread(unlisted / sigma)
            crowding = assess_crowding(self.shape, contributor_count, spread, share)
            return ReferenceResult(tuple(sorted(support)), *crowding)
        support.append(best)
        if len(support) == self.shape.max_support_size:
            return ReferenceResult(tuple(sorted(support)), saturated=True)
        return None


def flag_valid_measurements(frames: NDArray[np.float32]) -> NDArray[np.bool_]:
    """Return which measurements of `frames[F, L, M]` are finite and not all zero."""
    return np.asarray(np.isfinite(frames).all(axis=2) & (frames != 0).any(axis=2))


def _get_bits(measurements: NDArray[np.float32]) -> NDArray[np.uint32]:
    return np.asarray(measurements, np.float32).view(np.uint32)


class _Residuals:
    """The least-squares residuals of one thread's receivers, indexed [receiver, frame]."""

    def __init__(
        self,
        columns: NDArray[np.float32],
        whitenings: list[Floats | None],
        structures: list[Structure],
        batch: NDArray[np.float32],
    ) -> None:
        self._columns, self._structures = columns, structures
        self._residuals = np.array(batch.swapaxes(0, 1), np.float64, order="C")
        for whitening, residuals in zip(whitenings, self._residuals, strict=True):
            if whitening is not None:
                residuals[:] = residuals @ whitening
        self._floors = RESIDUAL_ENERGY_FLOOR * np.vecdot(self._residuals, self._residuals)
        # Orthonormal bases of the fitted columns, one entry per step. Only those used take memory.
        self._bases = np.empty((columns.shape[2], *self._residuals.shape))

    def advance(self, frames: Indices, supports: Indices) -> Floats:
        """Fit the last channel of each frame's support. Return the scores, [frame, channel]."""
        if supports.size:
            bases = self._bases[: supports.shape[1]]
            _fit_channels(self._columns, self._residuals, bases, frames, supports[:, -1].copy())
        fraction = supports.shape[1] / self._columns.shape[1]
        gains = [
            0.0 if len(item.profiles) else compute_term_gain(item.orthogonality, fraction)
            for item in self._structures
        ]
        scores: Floats = _sum_terms(
            self._columns, self._residuals, self._floors, np.array(gains), frames
        )
        for receiver, structure in enumerate(self._structures):
            if len(structure.profiles):
                _add_structured_terms(
                    structure, self._columns[receiver], self._residuals[receiver, frames],
                    self._floors[receiver, frames], supports, scores,
                )  # fmt: skip
        return scores


@compile_cached(nogil=True, fastmath={"reassoc", "contract"})
def _fit_channels(
    columns: NDArray[np.float32],
    residuals: Floats,
    bases: Floats,
    frames: Indices,
    channels: Indices,
) -> None:
    """Gram-Schmidt: make each frame's channel its last basis vector, and project it out."""
    for receiver in range(len(columns)):
        for index, frame in enumerate(frames):
            direction = bases[-1, receiver, frame]
            for row in range(len(direction)):
                direction[row] = columns[receiver, channels[index], row]
            for step in range(len(bases) - 1):
                _project_out(direction, bases[step, receiver, frame])
            energy = _dot(direction, direction)
            scale = 1 / math.sqrt(energy) if energy > DEPENDENT_COLUMN_ENERGY else 0.0
            for row in range(len(direction)):
                direction[row] *= scale
            _project_out(residuals[receiver, frame], direction)


@compile_cached(nogil=True)
def _sum_terms(
    columns: NDArray[np.float32], residuals: Floats, floors: Floats, gains: Floats, frames: Indices
) -> Floats:
    """Return the sum over receivers of gain * M * <column, residual>^2 / |residual|^2."""
    receiver_count, channel_count, projection_count = columns.shape
    scaled = np.empty((receiver_count, len(frames), projection_count), np.float32)
    for receiver in range(receiver_count):
        for index, frame in enumerate(frames):
            residual = residuals[receiver, frame]
            energy = _dot(residual, residual)
            gain = gains[receiver] * projection_count
            scale = math.sqrt(gain / energy) if energy > floors[receiver, frame] else 0
            for row in range(projection_count):
                scaled[receiver, index, row] = residual[row] * scale
    scores = np.zeros((len(frames), channel_count))
    for start in range(0, channel_count, _CHANNELS_PER_TILE):
        tile = slice(start, start + _CHANNELS_PER_TILE)
        for receiver in range(receiver_count):
            if not gains[receiver]:
                continue
            correlations = np.dot(scaled[receiver], columns[receiver, tile].T)
            for index in range(len(frames)):
                tile_scores = scores[index, tile]
                for channel in range(len(tile_scores)):
                    tile_scores[channel] += correlations[index, channel] ** 2
    return scores


@compile_cached(nogil=True)
def _add_structured_terms(
    structure: Structure,
    columns: NDArray[np.float32],
    residuals: Floats,
    floors: Floats,
    supports: Indices,
    scores: Floats,
) -> None:
    """Add one receiver's terms to `scores`. The other arrays after `columns` have the same rows."""
    channel_count, size = columns.shape
    for index, support in enumerate(supports):
        equalize_residual(structure, columns, support, residuals[index], floors[index])
        cosines = columns @ structure.scratch[EQUALIZED_ROW, :size].astype(np.float32)
        for member in support:
            for slot in range(len(structure.partners)):
                partner = structure.partners[slot, member]
                cosines[partner] = correlate_channel(structure, columns, partner, support)
        for member in support:
            cosines[member] = 0
        for channel in range(channel_count):
            scores[index, channel] += size * cosines[channel] ** 2


def _correlate_members(
    structure: Structure, columns: NDArray[np.float32], channels: Indices, values: Floats
) -> Floats:
    """Return the magnitudes of one receiver's leave-one-out cosines for the fitted `channels`."""
    vectors, floor = columns[channels].astype(np.float64), RESIDUAL_ENERGY_FLOOR * values @ values
    inverse = np.linalg.pinv(vectors, rcond=_MIN_SINGULAR_VALUE).T
    residual = values - (inverse @ values) @ vectors
    # A column that the others span adds nothing when it is left out.
    is_independent = np.vecdot(inverse, vectors) > 1 - 1e-6
    weights = is_independent * (inverse @ values) / np.vecdot(inverse, inverse)
    changes = np.ascontiguousarray(weights[:, None] * inverse)
    if len(structure.profiles):
        basis, structure.basis[:] = scipy.linalg.orth(vectors.T, _MIN_SINGULAR_VALUE).T, 0
        structure.basis[: len(basis), : len(values)] = basis
        return np.asarray(
            _correlate_structured_members(structure, columns, channels, residual, changes, floor)
        )
    gain = compute_term_gain(structure.orthogonality, (len(channels) - 1) / len(columns))
    omitted = residual + changes
    energies = np.vecdot(omitted, omitted)
    energies[energies <= floor] = np.inf
    return np.asarray(np.abs(np.vecdot(omitted, vectors)) * np.sqrt(gain / energies))


@compile_cached(nogil=True)
def _correlate_structured_members(
    structure: Structure,
    columns: NDArray[np.float32],
    channels: Indices,
    residual: Floats,
    changes: Floats,
    floor: float,
) -> Floats:
    cosines, padded = np.empty(len(channels)), np.empty(pad_length(len(residual)))
    copy_row(padded, residual)
    compute_freedoms(structure, len(channels))
    for index, channel in enumerate(channels):
        copy_row(structure.scratch[CHANGE_ROW], changes[index])
        cosines[index] = confirm_member(structure, columns, channel, channels, padded, floor)[0]
    return cosines


@njit(fastmath={"reassoc", "contract"})
def _project_out(vector: Floats, unit_vector: Floats) -> None:
    overlap = _dot(vector, unit_vector)
    for row in range(len(vector)):
        vector[row] -= overlap * unit_vector[row]


@njit(fastmath={"reassoc", "contract"})
def _dot(left: Floats, right: Floats) -> float:
    total = 0.0
    for row in range(len(left)):
        total += left[row] * right[row]
    return total
