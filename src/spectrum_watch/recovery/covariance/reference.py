"""The covariance method, centralized and in plain NumPy: what covariance maps are judged by.

A fleet's terms depend on the frames that each receiver has learned from, so no reference can
reproduce them. This one trains every receiver on the same complete window, and scores every
channel exactly. It shares only constants with the receivers' kernels.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from spectrum_watch.recovery.covariance.answers import (
    MAX_STEP_POWER,
    MAX_TERM_FRACTION,
    MIN_STEP_TERM,
)
from spectrum_watch.recovery.covariance.blocks import MAX_BLOCK_TERM, MIN_MEAN_POWER
from spectrum_watch.recovery.covariance.model import MAX_POWER, MIN_LOADING, MIN_POWER_RATIO
from spectrum_watch.recovery.covariance.profile import MAX_PROFILE_SIZE
from spectrum_watch.recovery.kernels.algebra import Columns, Flags, Floats, Integers
from spectrum_watch.recovery.reference import Reference, flag_valid_measurements

_TYLER_ITERATION_COUNT = 2
_PROFILE_SIGMA = 4.0
_NEIGHBOUR_WEIGHTS = np.array([1, 1, 1, 0, 1, 1, 1]) / 6


class CovarianceScores(NamedTuple):
    """Each field has one row per frame."""

    scores: Floats
    """Every channel's, in standard deviations above an idle one."""
    block_scores: Floats
    """The same over only the receivers that receive the channel's neighbours (`blocks.py`)."""
    levels_db: Floats
    """As `Occupancy.residual_level_db`."""
    contributor_counts: Integers


def choose_profile(reference: Reference, training: Columns) -> Integers:
    """Return the channels whose power stands out in `training[T, L, M]`, summed over receivers."""
    is_valid = flag_valid_measurements(training)

    def estimate_log_powers(receiver: int) -> Floats:
        samples = reference.whiten_rows(receiver, training[is_valid[:, receiver], receiver])
        return np.log1p(estimate_powers(reference.columns[receiver].astype(np.float64), samples))

    with threadpool_limits(1), ThreadPoolExecutor(reference.thread_count) as pool:
        sums = np.sum(list(pool.map(estimate_log_powers, range(training.shape[1]))), axis=0)
    lower, median = np.quantile(sums, [0.16, 0.5])
    strongest = np.argsort(-sums, kind="stable")[:MAX_PROFILE_SIZE]
    return np.sort(strongest[sums[strongest] > median + _PROFILE_SIGMA * (median - lower)])


def score_frames(
    reference: Reference, training: Columns, frames: Columns, mask: Flags, profile: Integers
) -> CovarianceScores:
    """Score the valid `frames[F, L, M]` for which `mask[F, L]` is set.

    The models have the channels of `profile`, and learn from `training[T, L, M]`.
    """
    mask, is_valid = mask & flag_valid_measurements(frames), flag_valid_measurements(training)

    def sum_group(receivers: range) -> Floats:
        """Return the sums of all terms, of the selected receivers' terms, and their counts."""
        sums = np.zeros((3, len(frames), reference.shape.channel_count + 1))
        for receiver in receivers:
            if len(rows := np.flatnonzero(mask[:, receiver])):
                samples = reference.whiten_rows(receiver, training[is_valid[:, receiver], receiver])
                values = reference.whiten_rows(receiver, frames[rows, receiver])
                columns, powers = reference.columns[receiver], np.zeros(sums.shape[2])
                powers[profile] = estimate_powers(columns[profile].astype(np.float64), samples)
                orthogonality = reference.structures[receiver].orthogonality
                terms = compute_terms(columns, profile, powers[profile], values, orthogonality)
                is_selected = np.convolve(powers, _NEIGHBOUR_WEIGHTS, "same") > MIN_MEAN_POWER
                sums[0, rows] += terms
                sums[1, rows] += np.minimum(terms, MAX_BLOCK_TERM) * is_selected
                sums[2, rows] += is_selected
        return sums

    count, stride = frames.shape[1], reference.thread_count
    with threadpool_limits(1), ThreadPoolExecutor(stride) as pool:
        groups = [range(start, count, stride) for start in range(stride)]
        sums, block_sums, block_counts = np.sum(list(pool.map(sum_group, groups)), axis=0)
    counts = np.maximum(mask.sum(axis=1), 1)[:, None]
    scores = (sums[:, :-1] - counts) / np.sqrt(counts * reference.shape.term_variance)
    deviations = np.sqrt(np.maximum(block_counts, 1) * reference.shape.term_variance)
    block_scores = ((block_sums - block_counts) / deviations)[:, :-1]
    return CovarianceScores(scores, block_scores, sums[:, -1] / counts[:, 0], counts[:, 0])


def compute_terms(
    columns: Columns, profile: Integers, powers: Floats, values: Floats, orthogonality: float = 0.0
) -> Floats:
    """Return, for each row of one receiver's `values`, every channel's term and then the level."""
    vectors, size = columns[profile].astype(np.float64), values.shape[1]
    frame_powers = powers + MAX_POWER * (_select_steps(vectors, values) & (powers < MAX_STEP_POWER))
    precisions = np.linalg.inv(np.eye(size) + (vectors.T * frame_powers[:, None]) @ vectors)
    residuals = (precisions @ values[..., None])[..., 0]
    energies = np.vecdot(residuals, residuals)[:, None]
    shares = ((residuals / np.sqrt(energies)).astype(np.float32) @ columns.T).astype(float) ** 2
    is_modelled = frame_powers > 0
    deficits = np.sum(1 - size * shares[:, profile], axis=1, where=is_modelled).clip(0)
    idle_means = 1 + orthogonality * deficits / (len(columns) - is_modelled.sum(axis=1)).clip(1)
    # Each row of `omitted` is the residual with one channel of the profile left out of the model.
    whitened = vectors @ precisions
    products = residuals @ vectors.T / (1 - frame_powers * np.vecdot(whitened, vectors))
    omitted = residuals[:, None] + (frame_powers * products)[..., None] * whitened
    shares[:, profile] = products**2 / np.vecdot(omitted, omitted)
    shares /= idle_means[:, None]
    levels = size * energies / np.trace(precisions, axis1=1, axis2=2)[:, None] ** 2
    return np.hstack([size * np.minimum(shares, MAX_TERM_FRACTION), 10 * np.log10(levels)])


def _select_steps(vectors: Floats, values: Floats) -> Flags:
    """Flag, for each row of `values`, the `vectors` that orthogonal matching pursuit selects."""
    count, size = values.shape
    precisions = np.tile(np.eye(size), (count, 1, 1))
    is_selected = np.zeros((count, len(vectors)), np.bool_)
    for _ in range(3 * size // 4 if len(vectors) else 0):
        residuals = (precisions @ values[..., None])[..., 0]
        terms = size * (residuals @ vectors.T) ** 2 / np.vecdot(residuals, residuals)[:, None]
        terms[is_selected] = 0
        if not len(rows := np.flatnonzero(terms.max(axis=1) > MIN_STEP_TERM)):
            break
        best = terms[rows].argmax(axis=1)
        is_selected[rows, best] = True
        directions = precisions[rows] @ vectors[best, :, None]
        gains = directions.mT @ vectors[best, :, None] + 1 / MAX_POWER
        precisions[rows] -= directions @ directions.mT / gains
    return is_selected


def estimate_powers(vectors: Floats, samples: Floats) -> Floats:
    """Return Capon's estimate for each of `vectors`, from Tyler's estimate of the moments."""
    size, weights = vectors.shape[1], np.ones(len(samples))
    if not len(samples):
        return np.zeros(len(vectors))
    for _ in range(1 + _TYLER_ITERATION_COUNT):
        moments = (samples.T * weights) @ samples
        inverse = np.linalg.inv(moments + MIN_LOADING * np.trace(moments) / size * np.eye(size))
        weights = 1 / np.vecdot(samples @ inverse, samples)
    ratios = np.trace(inverse) / size / np.vecdot(vectors @ inverse, vectors)
    return np.asarray((ratios - MIN_POWER_RATIO).clip(0, MAX_POWER))
