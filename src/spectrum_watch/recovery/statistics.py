"""The null law of a score, and the decisions that follow from it.

A receiver's term for an idle channel is M * Beta(1/2, (M - 1) / 2), whatever its gain or noise
level. A score is the sum of L independent terms, approximated by the gamma law with the same mean
and variance.
"""

import math
from dataclasses import dataclass
from functools import lru_cache
from itertools import count

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import InputError

FALSE_ALARM_RATE = 1e-9
"""Probability that any idle channel passes the threshold in one SOMP step."""

RESIDUAL_ENERGY_FLOOR = 1e-10
"""A residual with at most this share of its measurement's energy contributes zero terms."""

DEPENDENT_COLUMN_ENERGY = 1e-12
"""A unit column with at most this energy outside the fitted span is linearly dependent."""

MIN_PROJECTION_COUNT = 8
MAX_PROJECTION_COUNT = 256
MAX_CHANNEL_COUNT = 32768

_CROWDING_CLIP_SIGMA = 4.0
_DISPERSION_LIMIT_SIGMA = 8.0
_WINDOW_LIMIT_SIGMA = 7.0
_WINDOW_STEP = 64


@dataclass(frozen=True, slots=True)
class Shape:
    """The shape (M, N) of every receiver's projection matrix."""

    projection_count: int
    channel_count: int

    def __post_init__(self) -> None:
        if not MIN_PROJECTION_COUNT <= self.projection_count <= MAX_PROJECTION_COUNT:
            raise InputError(
                f"projection_count is {self.projection_count}; it must be between "
                f"{MIN_PROJECTION_COUNT} and {MAX_PROJECTION_COUNT}"
            )
        if not self.projection_count < self.channel_count <= MAX_CHANNEL_COUNT:
            raise InputError(
                f"channel_count is {self.channel_count}; it must exceed projection_count "
                f"({self.projection_count}) and be at most {MAX_CHANNEL_COUNT}"
            )

    @property
    def max_support_size(self) -> int:
        return 3 * self.projection_count // 4

    @property
    def term_variance(self) -> float:
        """The variance of one receiver's term for an idle channel. The mean is 1."""
        return 2 * (self.projection_count - 1) / (self.projection_count + 2)


@lru_cache(maxsize=8192)
def compute_threshold(shape: Shape, contributor_count: int) -> float:
    """Return the score that a channel must reach when `contributor_count` terms are summed."""
    from scipy.special import gammainccinv  # Slow to import, and a receiver never needs it.

    variance = shape.term_variance
    tail_probability = FALSE_ALARM_RATE / shape.channel_count
    return variance * float(gammainccinv(contributor_count / variance, tail_probability))


def get_minimum_roster_size(shape: Shape) -> int:
    """Return the smallest roster in which one receiver alone cannot create a channel.

    One term is at most M. With 60% of the roster contributing, that term plus the mean of the
    other terms must stay below the threshold. The size is never under M / 2.
    """
    for roster_size in count(shape.projection_count // 2):
        contributor_count = -(-3 * roster_size // 5)
        forged_score = shape.projection_count + contributor_count - 1
        if forged_score < compute_threshold(shape, contributor_count):
            break
    return roster_size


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
    count = len(deviations)
    centered = np.minimum(deviations - deviations.mean(), _CROWDING_CLIP_SIGMA)
    dispersion = (float(centered @ centered) - count) / math.sqrt(2 * count)
    starts, ends, scales = _list_windows(count)
    sums = np.cumsum(centered - centered.mean())
    return Spread(dispersion, float(((sums[ends] - sums[starts]) * scales).max(initial=0)))


@lru_cache(maxsize=256)
def _list_windows(count: int) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.float64]]:
    """Return the bounds of windows of 256 or more channels, and the inverse of each sum's sigma."""
    starts, widths = np.meshgrid(
        np.arange(0, count, _WINDOW_STEP), _WINDOW_STEP * np.array([4, 6, 8, 12, 16, 24, 32])
    )
    is_inside = (starts + widths < count + _WINDOW_STEP) & (3 * widths < 2 * count)
    starts, widths = starts[is_inside], widths[is_inside]
    return starts, np.minimum(starts + widths, count - 1), (widths * (1 - widths / count)) ** -0.5
