"""Tests the summed sketches of `recovery/coherence.py`."""

import math

from spectrum_watch.recovery.kernels.algebra import compile_entry_point, compile_leaf
from spectrum_watch.recovery.kernels.sums import Moments
from spectrum_watch.recovery.query import CANDIDATE_SKETCH_LIMIT, MAX_COARSE_CODE

_MAX_VARIANCE_RATIO = 2.5
"""To the variance for Gaussian matrices. Columns with d non-zero entries have about M / (2 d)."""
_MAX_MEAN_COHERENCE = 0.025
_MAX_COHERENCE = 0.15
"""A column's coherence is the sum, over the others, of the square of the fleet's mean squared
correlation. These limit its mean over the candidates, and its value for any one."""
_MAX_MEAN_LEAKAGE = 0.003
_MAX_LEAKAGE = 0.015
"""The same for the square of the fleet's mean signed correlation with each other candidate."""
_MEAN_SIGMA, _CANDIDATE_SIGMA = 4.0, 5.0
"""The significance that each excess needs. A false alarm only costs iterations."""


@compile_entry_point
def compute_sketch_limit(projection_count: int, channel_count: int) -> float:
    """Return the largest magnitude of a code's sketch: 4 sigma for the sparsest matrices."""
    return 4 * math.sqrt(channel_count / projection_count)


@compile_entry_point
def detect_coherence(
    squares: Moments,
    fourth_powers: Moments,
    sketch_count: int,
    contributor_count: int,
    projection_count: int,
    channel_count: int,
) -> tuple[bool, float, bool]:
    """Return whether the sums of `sketch_count` codes of each kind per candidate show coherent
    matrices, their sparsity (the column sketches' variance, from 0 at a Gaussian matrix's to 1 at
    N / M), and whether the sketches have a common part."""
    size = len(squares) // 2
    if not size:
        return False, 0.0, False
    limit = compute_sketch_limit(projection_count, channel_count)
    noise, mean_energy, max_energy = _measure_energies(
        squares[:size], fourth_powers[:size], sketch_count, contributor_count, limit
    )
    variance_ratio = noise * contributor_count / (2 * channel_count / projection_count**2)
    is_common = bool(
        _exceeds_limit(mean_energy, noise, size, _MAX_MEAN_COHERENCE, _MEAN_SIGMA)
        or _exceeds_limit(max_energy, noise, sketch_count, _MAX_COHERENCE, _CANDIDATE_SIGMA)
        or _detect_leakage(squares[size:], fourth_powers[size:], sketch_count, contributor_count)
    )
    sparsity = (variance_ratio - 1) / (projection_count / 2 - 1)
    is_coherent = is_common or variance_ratio > _MAX_VARIANCE_RATIO
    return is_coherent, min(max(sparsity, 0.0), 1.0), is_common


@compile_leaf
def _detect_leakage(
    squares: Moments, fourth_powers: Moments, sketch_count: int, contributor_count: int
) -> bool:
    """Return whether the candidate sketches show a correlation that the receivers share."""
    noise, mean_energy, max_energy = _measure_energies(
        squares, fourth_powers, sketch_count, contributor_count, CANDIDATE_SKETCH_LIMIT
    )
    # The sketches are not independent: there are only K (K - 1) / 2 pairs of K candidates.
    count = len(squares) // sketch_count
    rank = min(sketch_count, (count + 1) // 2)
    mean_rank = count * count * rank // (count + rank) + 1
    return bool(
        _exceeds_limit(mean_energy, noise, mean_rank, _MAX_MEAN_LEAKAGE, _MEAN_SIGMA)
        or _exceeds_limit(max_energy, noise, rank, _MAX_LEAKAGE, _CANDIDATE_SIGMA)
    )


@compile_leaf
def _measure_energies(
    squares: Moments,
    fourth_powers: Moments,
    sketch_count: int,
    contributor_count: int,
    limit: float,
) -> tuple[float, float, float]:
    """Return the variance of a sketch's mean over the contributors, and the mean square of those
    means: over all candidates, and for the highest one. `limit` is a code's largest magnitude."""
    unit = 2 * limit / MAX_COARSE_CODE**2
    variance = mean_energy = max_energy = 0.0
    for start in range(0, len(squares), sketch_count):
        energy = 0.0
        for index in range(start, start + sketch_count):
            mean = squares[index] * unit / contributor_count
            variance += fourth_powers[index] * unit * unit / contributor_count - mean * mean
            energy += (mean - limit) ** 2
        mean_energy += energy / len(squares)
        max_energy = max(max_energy, energy / sketch_count)
    noise = max(variance / len(squares) / max(contributor_count - 1, 1), 1e-12)
    return noise, mean_energy, max_energy


@compile_leaf
def _exceeds_limit(energy: float, noise: float, count: int, limit: float, sigma: float) -> bool:
    """Return whether `energy`, a mean of `count` squares, exceeds `noise` by `limit` and by the
    chi-squared quantile at `sigma` (Wilson-Hilferty)."""
    variance = 2 / (9 * count)
    return energy > max(noise + limit, noise * (1 - variance + sigma * math.sqrt(variance)) ** 3)
