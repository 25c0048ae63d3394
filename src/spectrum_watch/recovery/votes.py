"""What the summed proposals say about the channels that no query has measured.

A vote is the sum of a channel's proposal weights. Given the channel's exact score, the vote is
close to normal, with a mean and variance that follow from tilting the null law of a term to that
score's mean. That gives a vote floor: a channel below it is very unlikely to reach the score.
"""

from __future__ import annotations

import math
from bisect import bisect_left, bisect_right
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from functools import lru_cache
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray
from scipy.special import betaincinv, ndtri

from spectrum_watch.recovery.query import MAX_WEIGHT, MIN_WEIGHT, THRESHOLD_CODES_PER_TERM
from spectrum_watch.recovery.statistics import Shape, Spread, compute_threshold, measure_spread

if TYPE_CHECKING:
    from spectrum_watch.recovery.scores import Scores

MAX_CANDIDATE_COUNT = 320
FLOOR_SIGMA = 2.75
"""How far below its expected vote a channel exactly at the threshold may fall and be found."""

_SCAN_NOISE = 0.107  # The 4-bit scan's error in a correlation of unit variance.
_SHARES = [2 ** (-exponent / 8) for exponent in range(72, 23, -1)]  # 1/512 to 1/8 of the channels.
_FIRST_SHARE = 1 / 64
_HINTED_FIRST_SHARE = 1 / 181  # Only the few strong channels that the hint lacks must stand out.
_IDLE_CANDIDATE_COUNT = 0.1
"""The mean number of idle channels above the floor. Any one of them costs a further iteration."""
_RESCAN_IDLE_CANDIDATE_COUNT = 0.001
"""The same from iteration 3. Few frames scan then, and they set the latency's tail."""
_FREE_FLOOR_SIGMA = 5.0  # An idle channel of 4,096 exceeds it in about one scan of 1,000.
_MIN_PROPOSALS_PER_CHANNEL = 4
"""Sparser votes hide most of a crowded band's dispersion, which a small roster barely sees."""
MAX_GAIN = 1.35


@dataclass(frozen=True, slots=True)
class ProposalWidth:
    """One proposal threshold, and one receiver's weight as a function of the mean term."""

    share: float
    """The probability that a receiver proposes an idle channel."""
    threshold_code: int
    rice_bits: int
    idle_variance: float
    terms: list[float]
    """Ascending from 1. `means` and `variances` are parallel to it."""
    means: list[float]
    variances: list[float]
    """Conditional on the exact score."""

    def predict_vote(self, term: float, contributor_count: int) -> tuple[float, float]:
        """Return the mean and variance of the vote of a channel with mean term `term`."""
        return (
            contributor_count * _interpolate(term, self.terms, self.means),
            contributor_count * _interpolate(term, self.terms, self.variances),
        )

    def compute_idle_ceiling(self, sigma: float, contributor_count: int) -> float:
        """Return the vote that an idle channel exceeds as often as a normal law exceeds `sigma`."""
        deviation = sigma * math.sqrt(contributor_count * self.idle_variance)
        # The last part is the Cornish-Fisher correction for the skew of a compound Poisson law.
        return contributor_count * self.means[0] + deviation + (sigma**2 - 1) / 2


def _interpolate(point: float, points: list[float], values: list[float]) -> float:
    upper = bisect_left(points, point, 1, len(points) - 1)
    fraction = (point - points[upper - 1]) / (points[upper] - points[upper - 1])
    return values[upper - 1] + min(fraction, 1) * (values[upper] - values[upper - 1])


@lru_cache(maxsize=8)
def _tilt_null_law(projection_count: int) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return a grid of correlations, and their probabilities under increasing exponential tilts."""
    correlations = np.linspace(-1, 1, 1026)[1:-1] * math.sqrt(projection_count)
    terms = correlations**2
    tilts = np.concatenate([np.linspace(0, 0.6, 40, endpoint=False), np.geomspace(0.6, 2, 8)])
    logs = (projection_count - 3) / 2 * np.log1p(-terms / projection_count) + tilts[:, None] * terms
    probabilities = np.exp(logs - logs.max(axis=1, keepdims=True))
    return correlations, probabilities / probabilities.sum(axis=1, keepdims=True)


@lru_cache(maxsize=256)
def _build_width(projection_count: int, share: float) -> ProposalWidth:
    quantile = projection_count * betaincinv(0.5, (projection_count - 1) / 2, 1 - share)
    threshold_code = round(quantile * THRESHOLD_CODES_PER_TERM)
    correlations, probabilities = _tilt_null_law(projection_count)
    terms = correlations**2
    scanned_terms = terms / (1 + _SCAN_NOISE**2)
    weights = np.floor(MIN_WEIGHT * scanned_terms * THRESHOLD_CODES_PER_TERM / threshold_code)
    weights = np.where(weights < MIN_WEIGHT, 0, np.minimum(weights, MAX_WEIGHT))
    noise = np.exp(-0.5 * (np.arange(-64, 65) * np.diff(correlations)[0] / _SCAN_NOISE) ** 2)
    weights, squares = (np.convolve(weights**p, noise / noise.sum(), "same") for p in (1, 2))
    mean_terms, means = probabilities @ terms, probabilities @ weights
    variances = probabilities @ squares - means**2
    covariances = probabilities @ (weights * terms) - means * mean_terms
    term_variances = probabilities @ terms**2 - mean_terms**2
    return ProposalWidth(
        share=share,
        threshold_code=threshold_code,
        rice_bits=round(math.log2(math.log(2) / share)),
        idle_variance=float(variances[0]),
        terms=mean_terms.tolist(),
        means=means.tolist(),
        variances=(variances - covariances**2 / term_variances).tolist(),
    )


def get_first_width(shape: Shape, *, has_hint: bool = False) -> ProposalWidth:
    """Return the width for iteration 1, when the contributor count is not known."""
    return _build_width(shape.projection_count, _HINTED_FIRST_SHARE if has_hint else _FIRST_SHARE)


def get_widest_width(shape: Shape) -> ProposalWidth:
    return _build_width(shape.projection_count, _SHARES[-1])


@lru_cache(maxsize=8192)
def choose_width(shape: Shape, contributor_count: int, *, is_rescan: bool) -> ProposalWidth:
    """Return the narrowest width at which idle channels rarely exceed the vote floor."""
    idle_count = _RESCAN_IDLE_CANDIDATE_COUNT if is_rescan else _IDLE_CANDIDATE_COUNT
    term = compute_threshold(shape, contributor_count) / contributor_count
    idle_sigma = -ndtri(min(idle_count / shape.channel_count, 0.01))
    for share in _SHARES:
        width = _build_width(shape.projection_count, share)
        mean, variance = width.predict_vote(term, contributor_count)
        idle_ceiling = width.compute_idle_ceiling(idle_sigma, contributor_count)
        is_dense = share * contributor_count >= _MIN_PROPOSALS_PER_CHANNEL
        if is_dense and mean - FLOOR_SIGMA * math.sqrt(variance) >= idle_ceiling:
            break
    return width


def compute_gain(
    shape: Shape, fitted: frozenset[int], support: Collection[int], terms: Mapping[int, float]
) -> float:
    """Return the factor on a weak channel's (term - 1) if `support` is fitted instead of `fitted`.

    A fitted channel takes one dimension, and term / dimension of the residual's energy.
    """
    dimension = shape.projection_count - len(support) + 1
    gain = (dimension / (shape.projection_count - len(fitted) + 1)) ** 2
    gain *= (1 - 1 / dimension) ** len(fitted.difference(support))
    for channel in support:
        if channel not in fitted:
            gain /= max(1 - terms[channel] / dimension, 1 / dimension)
    return gain


@dataclass(frozen=True, slots=True)
class Votes:
    """The most recent votes of a frame. They stay usable while the fit changes little."""

    width: ProposalWidth
    fitted: frozenset[int]
    contributors: int
    counts: NDArray[np.uint32]
    ranking: list[int]
    """The best-voted channels, best first."""
    negated_counts: list[int]
    """Parallel to `ranking`; negated so that it ascends."""

    @classmethod
    def rank(cls, width: ProposalWidth, scores: Scores, counts: NDArray[np.uint32]) -> Votes:
        size = min(MAX_CANDIDATE_COUNT + 1, len(counts))
        # One key holds the count and the channel, so ties break the same way everywhere.
        keys = _get_channel_indices(len(counts)) - (counts.astype(np.int64) << 15)
        keys.partition(size - 1)
        keys = np.sort(keys[:size])
        ranking, negated_counts = (keys & 0x7FFF).tolist(), (keys >> 15).tolist()
        return cls(width, scores.fitted, scores.contributors, counts, ranking, negated_counts)

    def lack_contributors(self, scores: Scores) -> bool:
        """Return whether some contributor has not voted. It may hear what no voter does."""
        return bool(scores.contributors & ~self.contributors)

    def find_candidates(
        self,
        scores: Scores,
        level: float,
        support: Collection[int],
        terms: Mapping[int, float],
        floor_sigma: float = FLOOR_SIGMA,
    ) -> list[int] | None:
        """Return the channels that might have mean term `level` once `support` is fitted.

        `terms` estimates the mean terms of `support`. None means that these votes cannot tell.
        """
        gain = compute_gain(scores.shape, self.fitted, support, terms)
        voter_count = self.contributors.bit_count()
        # Half the planned density is accepted, because the contributors change.
        min_share = min(_MIN_PROPOSALS_PER_CHANNEL / 2 / voter_count, _SHARES[-1])
        if gain > MAX_GAIN or self.width.share < min_share or self.lack_contributors(scores):
            return None
        if scores.can_hide_others(channel for channel in support if channel not in self.fitted):
            return None
        changed_share = (self.contributors ^ scores.contributors).bit_count() / voter_count
        changed_count = len(self.fitted.symmetric_difference(support))
        term = 1 + (level - 1) / gain
        spread = math.sqrt(
            changed_count * scores.get_drift(level, len(support)) ** 2
            + changed_share * (level * scores.sigma) ** 2
        )
        mean, variance = self.width.predict_vote(term, voter_count)
        lower_mean, _ = self.width.predict_vote(max(term - spread, 1), voter_count)
        margin = floor_sigma * math.sqrt(variance + (mean - lower_mean) ** 2)
        # Where idle votes stay far below the floor, up to twice the margin costs nothing.
        idle_ceiling = self.width.compute_idle_ceiling(_FREE_FLOOR_SIGMA, voter_count)
        floor = min(mean - margin, max(mean - 2 * margin, idle_ceiling))
        count = bisect_right(self.negated_counts, -max(floor, MIN_WEIGHT))
        if count > MAX_CANDIDATE_COUNT:
            return None
        return self.ranking[:count] + sorted(self.fitted.difference(support))  # These had no votes.

    def estimate_terms(self, significance: float) -> dict[int, float]:
        """Return the mean terms of channels whose vote is `significance` sigma above idle."""
        width, voter_count = self.width, self.contributors.bit_count()
        minimum = width.compute_idle_ceiling(significance, voter_count)
        return {
            self.ranking[index]: _interpolate(
                -self.negated_counts[index] / voter_count, width.means, width.terms
            )
            for index in range(bisect_right(self.negated_counts, -minimum))
        }

    def measure_spread(self, support: Collection[int]) -> Spread:
        """Return `statistics.measure_spread` of the votes, which understates that of scores."""
        counts = np.delete(self.counts, list(self.fitted.union(support))).astype(np.float64)
        variance = counts.mean() * self.width.idle_variance / self.width.means[0]
        return measure_spread(counts / math.sqrt(variance)) if variance else Spread(0, 0)


@lru_cache(maxsize=8)
def _get_channel_indices(channel_count: int) -> NDArray[np.int64]:
    return np.arange(channel_count)
