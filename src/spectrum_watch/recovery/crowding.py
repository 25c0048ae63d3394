"""Decides whether a band holds more emitters than the map lists: the `saturated` status.

SOMP also stops when no one of many unfitted emitters has enough of the residual power. Three
statistics of the unlisted channels show that: the power share of those that stand out, the
dispersion of the others, and the sum over a window of adjacent ones. With few contributors they
are too weak for a single-frame test, so a cumulative sum (CUSUM) pools them. None of this changes
a map's channels. See journal/saturated-frames.md.
"""

import math
from dataclasses import Field, dataclass, replace
from functools import lru_cache
from typing import Any, ClassVar, NamedTuple, Protocol, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.special import gammainc, gammainccinv

from spectrum_watch.recovery.kernels.spread import compute_spread, sum_excesses
from spectrum_watch.recovery.statistics import Shape

MAX_UNEXPLAINED_SHARE = 0.45
_SHARE_ALLOWANCE = 0.36  # The mean estimate when unlisted emitters just outweigh the noise.
_SHARE_PER_EVIDENCE = 0.03
_FALSE_SHARE_PROBABILITY = 1e-8
_MIN_SENSITIVITY = 0.85

# In standard errors of one frame's statistics.
_DISPERSION_LIMIT_SIGMA = 8.0
_WINDOW_LIMIT_SIGMA = 7.0
_MIN_DISPERSION_ALLOWANCE = 2.0  # A dozen channels just under the threshold add up to 1.
_MIN_WINDOW_ALLOWANCE = 5.5  # The best window of an idle band is near 2.5.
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


def measure_spread(deviations: NDArray[np.floating]) -> Spread:
    """`deviations` holds the unfitted channels' scores in channel order, in sigma of an idle one.

    Clipping keeps a few channels just under the threshold from raising either statistic.
    """
    return Spread(*compute_spread(np.ascontiguousarray(deviations, np.float64)))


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


OVERFULL = Crowding(True, _MAX_LEVEL)
"""For a frame whose exact scores show more occupied channels than SOMP can list."""


def assess_crowding(
    shape: Shape,
    contributor_count: int,
    deviations: NDArray[np.floating],
    unexplained_share: float,
    sensitivity: float = 1.0,
) -> Crowding:
    """Test SOMP's final state. See `measure_spread` for `deviations`.

    `sensitivity` is the share of the exact scores' spread that `deviations` show. It lowers the
    limits only as far as an idle band's fluctuation allows.
    """
    spread = measure_spread(deviations)
    return Crowding(
        spread.crowding >= max(sensitivity, _MIN_SENSITIVITY)
        or unexplained_share >= MAX_UNEXPLAINED_SHARE,
        max(
            compute_evidence(shape, contributor_count, spread),
            (unexplained_share - _SHARE_ALLOWANCE) / _SHARE_PER_EVIDENCE,
        ),
    )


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

    def resume_saturation(self) -> None:
        """Continue after a `saturated` map whose accumulated evidence another coordinator had."""
        self._level = _MAX_LEVEL

    def classify_frame(self, occupancy: _Frame) -> _Frame:
        """Add a solved frame's evidence, and return the frame with its final status."""
        self._level = min(max(self._level + occupancy.crowding_evidence, 0), _MAX_LEVEL)
        return replace(occupancy, saturated=True) if self._level >= _ALARM_LEVEL else occupancy
