"""Decides whether a band holds more emitters than the map lists: the `saturated` status.

SOMP also stops when no one of many unfitted emitters has enough of the residual power. Three
statistics of the unlisted channels show that: the power share of those that stand out, the
dispersion of the others, and the sum over a window of adjacent ones. With few contributors they
are too weak for a single-frame test, so a cumulative sum (CUSUM) pools them. None of this changes
a map's channels. See journal/decisions/fusion/saturated-frames.md.
"""

import math
from dataclasses import Field, dataclass, replace
from functools import lru_cache
from typing import Any, ClassVar, NamedTuple, Protocol, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.special import gammainc, gammainccinv

from spectrum_watch.recovery.kernels.spread import CLIP_SIGMA, compute_spread, sum_excesses
from spectrum_watch.recovery.statistics import Shape

MAX_UNEXPLAINED_SHARE = 0.45
_SHARE_ALLOWANCE = 0.36  # The mean estimate when unlisted emitters just outweigh the noise.
_SHARE_PER_EVIDENCE = 0.03
_FALSE_SHARE_PROBABILITY = 1e-8
VOTE_SENSITIVITY = 0.85  # Votes show at most this much of the exact scores' dispersion.
_BLOCK_SIZE = 16
_WEAK_COHERENCE = 0.025  # A column's sum of squared leakages, apart from its largest two.

# In standard errors of one frame's statistics.
_DISPERSION_LIMIT_SIGMA = 8.0
_WINDOW_LIMIT_SIGMA = 7.0
_MIN_DISPERSION_ALLOWANCE = 2.0  # A dozen channels just under the threshold add up to 1.
_MIN_WINDOW_ALLOWANCE = 5.5  # The best window of an idle band is near 2.5.
_IMBALANCE_ALLOWANCE = 0.5
_ONSET_LEVEL = 3.0
_ALARM_LEVEL = 8.0
_MAX_LEVEL = 11.0  # The excess over _ALARM_LEVEL bridges a weak frame, and delays the next `ok`.


@dataclass(frozen=True, slots=True)
class Spread:
    """The traces of emitters too many to resolve, in standard errors above an idle band.

    Such emitters raise their channels slightly. That widens the distribution over channels, and if
    they are adjacent it raises the sum over a window, which a small roster sees much sooner.
    """

    dispersion: float
    window_peak: float

    @property
    def crowding(self) -> float:
        """1 or more means `saturated`."""
        return max(
            self.dispersion / _DISPERSION_LIMIT_SIGMA, (self.window_peak / _WINDOW_LIMIT_SIGMA) ** 2
        )


def measure_spread(deviations: NDArray[np.floating], is_correlated: bool = False) -> Spread:
    """`deviations` holds the unfitted channels' scores in channel order, in sigma of an idle one.

    Clipping keeps a few channels just under the threshold from raising either statistic. If
    adjacent scores may be correlated, a window's variance is estimated from the differences
    between adjacent blocks, which a raised window changes only at its edges.
    """
    dispersion, window_peak = compute_spread(np.ascontiguousarray(deviations, np.float64))
    if is_correlated and window_peak:
        clipped = deviations[: len(deviations) // _BLOCK_SIZE * _BLOCK_SIZE]
        clipped = np.minimum(clipped, deviations.mean() + CLIP_SIGMA)
        differences = np.diff(clipped.reshape(-1, _BLOCK_SIZE).sum(axis=1))
        window_peak /= math.sqrt(max(np.mean(differences**2) / (2 * _BLOCK_SIZE), 1))
    return Spread(dispersion, window_peak)


def compute_max_variance_ratio(shape: Shape, fitted_count: int, sparsity: float = 1.0) -> float:
    """Return the largest factor by which fitting channels widens an idle term's variance.

    With coherent matrices, a fit removes the noise from correlated columns. If it removes all or
    none, as at a `sparsity` of 1, the variance grows from 2 to 2 + 3 k / (M - k).
    """
    return 1 + 1.5 * sparsity * fitted_count / (shape.projection_count - fitted_count)


class Crowding(NamedTuple):
    is_saturated: bool
    """By this frame alone."""
    evidence: float
    """The frame's input to `CrowdingMonitor`."""

    @property
    def is_suspected(self) -> bool:
        """Whether the frame is `saturated`, or could make others so."""
        return self.is_saturated or self.evidence > 0


OVERFULL = Crowding(True, _MAX_LEVEL)
"""For a frame whose exact scores show more occupied channels than SOMP can list."""


def assess_crowding(
    shape: Shape,
    contributor_count: int,
    spread: Spread,
    unexplained_share: float,
    sensitivity: float = 1.0,
) -> Crowding:
    """Test SOMP's final state.

    `sensitivity` is the share of the exact scores' spread that `spread` shows.
    """
    return Crowding(
        spread.crowding >= sensitivity or unexplained_share >= MAX_UNEXPLAINED_SHARE,
        max(
            compute_evidence(shape, contributor_count, spread),
            (unexplained_share - _SHARE_ALLOWANCE) / _SHARE_PER_EVIDENCE,
        ),
    )


def assess_dependent_crowding(
    shape: Shape,
    contributor_count: int,
    fitted_count: int,
    spread: Spread,
    unexplained_share: float,
    imbalance: float,
) -> Crowding:
    """Like `assess_crowding`, for votes of dependent terms. See `measure_imbalance` too."""
    # The fit lowers weakly correlated channels by a constant, which grows against their noise.
    gain = shape.projection_count / (shape.projection_count - fitted_count)
    leakage = fitted_count * _WEAK_COHERENCE * gain**2 * contributor_count / shape.term_variance
    dispersion = spread.dispersion - leakage / math.sqrt(2 * shape.channel_count)
    dispersion += max(imbalance - _IMBALANCE_ALLOWANCE, 0)
    # Against such terms' noise, an emitter stands out about as with half the contributors.
    count, spread = contributor_count // 2 + 1, replace(spread, dispersion=dispersion)
    return assess_crowding(shape, count, spread, unexplained_share, VOTE_SENSITIVITY)


def measure_imbalance(shape: Shape, fitted_count: int, differences: NDArray[np.floating]) -> float:
    """Return how unevenly sub-bands share the residual, in at least one standard error per unit.

    `differences` are between the scores and those of white noise, in standard deviations. The part
    that a sub-band's channels share has only up to M - `fitted_count` degrees of freedom.
    """
    variance = float(differences.clip(-CLIP_SIGMA, CLIP_SIGMA).var())
    return (variance - 1) * math.sqrt(shape.projection_count - fitted_count)


def estimate_unexplained_share(
    shape: Shape, contributor_count: int, fitted_count: int, mean_terms: ArrayLike
) -> float:
    """Return the share of the residual power in unlisted channels that stand out from idle ones.

    `mean_terms` are scores / `contributor_count` with `fitted_count` channels fitted. A channel
    with share s has an expected mean term of 1 + s (M - `fitted_count`). Weaker emitters are not
    counted, so a residual without any noise gives about 0.6.
    """
    dimension = shape.projection_count - fitted_count
    floor, idle_count = _choose_floor(shape, contributor_count, dimension)
    excess: float = sum_excesses(np.ascontiguousarray(mean_terms, np.float64), floor)
    return (excess - idle_count * (floor - 1)) / dimension


@lru_cache(maxsize=8192)
def _choose_floor(shape: Shape, contributor_count: int, dimension: int) -> tuple[float, float]:
    """Return the lowest mean term to count, and how many idle channels exceed it on average.

    That is one, unless so few would reach MAX_UNEXPLAINED_SHARE that chance could supply them.
    """
    gamma_shape, idle_count = contributor_count / shape.term_variance, 1.0
    while True:
        tail = idle_count / shape.channel_count
        # Beyond `floor` the tail is nearly exponential, so its mean is the quantile at 1 / e.
        floor, mean = gammainccinv(gamma_shape, [tail, tail / math.e]) / gamma_shape
        required_count = MAX_UNEXPLAINED_SHARE * dimension / (mean - 1)
        if gammainc(required_count + 1, idle_count) <= _FALSE_SHARE_PROBABILITY:  # Poisson tail.
            return float(floor), idle_count
        idle_count /= 2


def compute_evidence(shape: Shape, contributor_count: int, spread: Spread) -> float:
    """Return how far `spread` exceeds an allowance; it is negative in a band that is not crowded.

    The allowances grow with `contributor_count` as the statistics of a crowded band do. A large
    roster therefore has positive evidence only in frames that are `saturated` by themselves.
    """
    # About half the dispersion of 2.3 M scattered channels of equal power.
    scale = shape.projection_count / math.sqrt(shape.channel_count)
    dispersion_allowance = scale * max(contributor_count, 32) / 16
    return max(
        spread.dispersion - max(dispersion_allowance, _MIN_DISPERSION_ALLOWANCE),
        spread.window_peak - max(math.sqrt(contributor_count), _MIN_WINDOW_ALLOWANCE),
    )


class _SolvedFrame(Protocol):
    __dataclass_fields__: ClassVar[dict[str, Field[Any]]]

    @property
    def saturated(self) -> bool: ...

    @property
    def crowding_evidence(self) -> float: ...


_Frame = TypeVar("_Frame", bound=_SolvedFrame)


class CrowdingMonitor:
    """The evidence accumulated over the frames solved so far."""

    def __init__(self) -> None:
        self._level = 0.0

    @property
    def level(self) -> float:
        return self._level

    def expect_onset(self) -> None:
        """Start the sum above 0, so that one weak frame does not hide a likely change."""
        self._level = max(self._level, _ONSET_LEVEL)

    def resume_saturation(self) -> None:
        """Continue after a `saturated` map whose accumulated evidence another coordinator had."""
        self._level = _MAX_LEVEL

    def resume_after_gap(self, level: float) -> None:
        """Start from the `level` of distant frames. It raises no alarm without new evidence."""
        self._level = min(level, _ALARM_LEVEL)

    def classify_frame(self, occupancy: _Frame) -> _Frame:
        """Add a solved frame's evidence, and return the frame with its final status."""
        self._level = min(max(self._level + occupancy.crowding_evidence, 0), _MAX_LEVEL)
        return replace(occupancy, saturated=True) if self._level >= _ALARM_LEVEL else occupancy
