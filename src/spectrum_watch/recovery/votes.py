"""What the summed proposals of a scan say about the channels that no query has listed.

A vote is the sum of a channel's proposal weights. Given the channel's exact score, the vote is
close to normal, with a mean and variance that follow from tilting the null law of a term to that
score's mean. Inverting the mean turns a vote into an estimated mean term with known noise.
"""

import math
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import betaincinv

from spectrum_watch.recovery.kernels.algebra import Floats, Integers
from spectrum_watch.recovery.kernels.bounds import Criterion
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
    idle_variance: float
    idle_skewness: float
    terms: Floats
    """Ascending from 1. `means` and `variances` are parallel to it."""
    means: Floats
    variances: Floats
    """Conditional on the exact score."""


class Scan(NamedTuple):
    """The votes that were cast at one state."""

    width: ProposalWidth
    fitted: Integers
    voter_count: int
    votes: NDArray[np.uint32]
    missing_count: int = 0
    """How many of the voters are only assumed, each with an idle channel's mean weight."""

    def extrapolate(self, voter_count: int) -> "Scan":
        """Return the scan that is expected once `voter_count` receivers have voted."""
        if voter_count <= self.voter_count:
            return self
        return Scan(
            self.width, self.fitted, voter_count, self.votes, voter_count - self.voter_count
        )

    def estimate_terms(self, channels: Integers) -> Floats:
        """Return the mean terms over the voters at which the votes of `channels` are expected."""
        width = self.width
        return np.interp(self.votes[channels] / self.voter_count, width.means, width.terms)

    def compute_deviations(self, channels: Integers) -> Floats:
        """Return the votes of `channels` in standard deviations above an idle channel's."""
        mean, deviation = self._idle_law
        return (self.votes[channels] - mean) / deviation

    def flag_votes(self, min_deviation: float) -> NDArray[np.bool_]:
        """Flag the channels whose vote is at least `min_deviation` above an idle channel's."""
        mean, deviation = self._idle_law
        return self.votes >= math.ceil(max(mean + min_deviation * deviation, 0))

    def predict_deviations(self, terms: Floats, contributor_count: int) -> Floats:
        """Return the expected deviations at mean `terms` over `contributor_count` of the voters.

        The other voters are taken not to hear the channel. A term under 1 gives no bound.
        """
        width = self.width
        excesses = np.interp(terms, width.terms, width.means, left=-math.inf) - width.means[0]
        deviations: Floats = excesses * (contributor_count / self._idle_law[1])
        return deviations

    @property
    def _idle_law(self) -> tuple[float, float]:
        """The mean and standard deviation of an idle channel's vote."""
        mean = (self.voter_count - self.missing_count) * float(self.width.means[0])
        return mean, math.sqrt(self.voter_count * self.width.idle_variance)


def compute_noise_variance(width: ProposalWidth, criterion: Criterion, voter_count: int) -> float:
    """Return the variance of a mean term near the threshold, when it is estimated from votes."""
    count = criterion.contributor_count
    slope, variance = _linearize_weight(width, round(criterion.threshold, 2))
    variance = count * variance + max(voter_count - count, 0) * width.idle_variance
    return variance / (slope * count) ** 2


@lru_cache(maxsize=8192)
def _linearize_weight(width: ProposalWidth, term: float) -> tuple[float, float]:
    """Return the slope of the mean weight just under `term`, and the weight's variance there."""
    step = (term - 1) / 3
    low, high = np.interp([term - step, term], width.terms, width.means).tolist()
    return max(high - low, 1e-9) / step, float(np.interp(term, width.terms, width.variances))


def remove_skew(deviations: Floats, skewness: Floats | float) -> Floats:
    """Return the normal deviations with the same tail probability (Wilson-Hilferty)."""
    normal: Floats = 6 / skewness * (np.cbrt(1 + deviations * (skewness / 2)) - 1) + skewness / 6
    return normal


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
    return ProposalWidth(
        fraction=fraction,
        threshold_code=threshold_code,
        rice_bits=rice_bits,
        bits_per_channel=fraction * (gap_bits + 1 - MIN_WEIGHT) + float(means[0]),
        idle_variance=float(variances[0]),
        idle_skewness=float(third_moment / variances[0] ** 1.5),
        terms=mean_terms,
        # If a few receivers hold all of a score's excess, their weights are linear in it.
        means=np.minimum(means, means[0] + slope * (mean_terms - mean_terms[0])),
        variances=variances - covariances**2 / term_variances,
    )


@lru_cache(maxsize=8)
def _tilt_null_law(projection_count: int) -> tuple[Floats, Floats]:
    """Return a grid of correlations, and their probabilities under increasing exponential tilts."""
    correlations = np.linspace(-1, 1, 1026)[1:-1] * math.sqrt(projection_count)
    terms = correlations**2
    tilts = np.concatenate([np.linspace(0, 0.6, 40, endpoint=False), np.geomspace(0.6, 2, 8)])
    logs = (projection_count - 3) / 2 * np.log1p(-terms / projection_count) + tilts[:, None] * terms
    probabilities = np.exp(logs - logs.max(axis=1, keepdims=True))
    return correlations, probabilities / probabilities.sum(axis=1, keepdims=True)
