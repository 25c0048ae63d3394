"""What the summed proposals of a scan say about the channels that no query has listed.

A vote is the sum of a channel's proposal weights. Given the channel's exact score, the vote is
close to normal, with a mean and variance that follow from tilting the null law of a term to that
score's mean. Inverting the mean turns a vote into an estimated mean term with known noise.
"""

import math
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from scipy.special import betaincinv

from spectrum_watch.recovery.kernels.algebra import Floats
from spectrum_watch.recovery.kernels.votes import LAW_POINT_COUNT, LAW_TYPE
from spectrum_watch.recovery.query import MAX_WEIGHT, MIN_WEIGHT, THRESHOLD_CODES_PER_TERM

_SCAN_NOISE = 0.107  # The 4-bit scan's error in a correlation of unit variance.
_FRACTIONS = [2 ** (-exponent / 4) for exponent in range(32, 7, -1)]  # 1/256 to 1/4.


@dataclass(frozen=True, slots=True, eq=False)
class ProposalWidth:
    """One proposal threshold, and one receiver's weight as a function of the mean term."""

    fraction: float
    """The probability that a receiver proposes an idle channel."""
    threshold_code: int
    rice_bits: int
    bits_per_channel: float
    law: bytes
    """One record of `LAW_TYPE`."""


@lru_cache(maxsize=8)
def list_widths(projection_count: int) -> tuple[ProposalWidth, ...]:
    """Return the widths that the planner chooses from, the narrowest first."""
    quantiles = betaincinv(0.5, (projection_count - 1) / 2, 1 - np.array(_FRACTIONS))
    codes = quantiles * projection_count * THRESHOLD_CODES_PER_TERM
    return tuple(build_width(projection_count, round(code)) for code in codes)


@lru_cache(maxsize=256)
def build_width(projection_count: int, threshold_code: int) -> ProposalWidth:
    correlations, probabilities = _tilt_null_law(projection_count)
    terms = correlations**2
    slope = MIN_WEIGHT * THRESHOLD_CODES_PER_TERM / threshold_code / (1 + _SCAN_NOISE**2)
    weights = np.floor(slope * terms)
    weights = np.where(weights < MIN_WEIGHT, 0, np.minimum(weights, MAX_WEIGHT))
    noise = np.exp(-0.5 * (np.arange(-64, 65) * np.diff(correlations)[0] / _SCAN_NOISE) ** 2)
    proposed, weights, squares, cubes = (
        np.convolve(values, noise / noise.sum(), "same")
        for values in (weights > 0, weights, weights**2, weights**3)
    )
    mean_terms, means = probabilities @ terms, probabilities @ weights
    variances = probabilities @ squares - means**2
    covariances = probabilities @ (weights * terms) - means * mean_terms
    term_variances = probabilities @ terms**2 - mean_terms**2
    third_moment = probabilities[0] @ cubes - 3 * means[0] * variances[0] - means[0] ** 3
    fraction = float(probabilities[0] @ proposed)
    rice_bits = max(round(math.log2(math.log(2) / fraction)), 0)
    gap_bits = rice_bits + 1 / (1 - (1 - fraction) ** 2**rice_bits)
    # If a few receivers hold all of a score's excess, their weights are linear in it.
    local_slope = min(slope, MAX_WEIGHT / projection_count)
    fading_means = np.minimum(means, means[0] + local_slope * (mean_terms - mean_terms[0]))
    law = (
        variances[0],
        third_moment / variances[0] ** 1.5,
        mean_terms,
        fading_means,
        np.minimum(fading_means, _shift_null_law(projection_count) @ weights),
        variances - covariances**2 / term_variances,
    )
    return ProposalWidth(
        fraction=fraction,
        threshold_code=threshold_code,
        rice_bits=rice_bits,
        bits_per_channel=fraction * (gap_bits + 1 - MIN_WEIGHT) + float(means[0]),
        law=np.array(law, LAW_TYPE).tobytes(),
    )


@lru_cache(maxsize=8)
def _tilt_null_law(projection_count: int) -> tuple[Floats, Floats]:
    """Return a grid of correlations, and their probabilities under increasing exponential tilts."""
    correlations = np.linspace(-1, 1, 1026)[1:-1] * math.sqrt(projection_count)
    terms = correlations**2
    weak_tilts = np.linspace(0, 0.6, LAW_POINT_COUNT - 8, endpoint=False)
    tilts = np.concatenate([weak_tilts, np.geomspace(0.6, 2, 8)])
    logs = (projection_count - 3) / 2 * np.log1p(-terms / projection_count) + tilts[:, None] * terms
    probabilities = np.exp(logs - logs.max(axis=1, keepdims=True))
    return correlations, probabilities / probabilities.sum(axis=1, keepdims=True)


@lru_cache(maxsize=8)
def _shift_null_law(projection_count: int) -> Floats:
    """Return the probabilities, at the mean terms of `_tilt_null_law`, if no amplitude fades."""
    correlations, tilted = _tilt_null_law(projection_count)
    shares = np.maximum(tilted @ correlations**2 - 1, 0)[:, None] / (projection_count - 1)
    noise = (correlations - np.sqrt(shares * projection_count)) / np.sqrt(1 - shares)
    probabilities = np.interp(noise, correlations, tilted[0], 0, 0)
    return np.asarray(probabilities / probabilities.sum(axis=1, keepdims=True))
