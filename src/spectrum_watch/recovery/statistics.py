"""The null law of a score, and the decisions that follow from it.

A receiver's term for an idle channel is M * Beta(1/2, (M - 1) / 2), whatever its gain or noise
level. A score is the sum of L independent terms, approximated by the gamma law with the same mean
and variance.
"""

from dataclasses import dataclass
from functools import lru_cache
from itertools import count

from spectrum_watch.errors import InputError

FALSE_ALARM_RATE = 1e-9
"""Probability that any idle channel passes the threshold in one SOMP step."""

SUB_BAND_SELECTION_RATE = 1e-3
"""The same for selecting a channel if most matrices have sub-bands. A sub-band has few rows, so its
emitters mask one another until they are fitted. FALSE_ALARM_RATE then applies to confirming it."""

RESIDUAL_ENERGY_FLOOR = 1e-10
"""A residual with at most this share of its measurement's energy contributes zero terms."""

DEPENDENT_COLUMN_ENERGY = 1e-12
"""A unit column with at most this energy outside the fitted span is linearly dependent."""

MAX_SINGLE_RECEIVER_PROBABILITY = 0.05
"""The lowest round limit that accepts 32 receivers at M = 64, for any N from 256."""

MIN_STRUCTURED_FRACTION = 1 / 8
"""If this many contributors have structured matrices, a selected channel is listed only if the
score that confirms it also passes the threshold (`kernels/structured.py`)."""

MIN_PROJECTION_COUNT = 8
MAX_PROJECTION_COUNT = 256
MAX_CHANNEL_COUNT = 32768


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
def compute_threshold(shape: Shape, contributor_count: int, has_sub_bands: bool = False) -> float:
    """Return the score that a channel must reach when `contributor_count` terms are summed.

    With `has_sub_bands`, return the lower score that selects a channel, but does not list it.
    """
    from scipy.special import gammainccinv  # Slow to import, and a receiver never needs it.

    variance = shape.term_variance
    rate = SUB_BAND_SELECTION_RATE if has_sub_bands else FALSE_ALARM_RATE
    tail_probability = rate / shape.channel_count
    return variance * float(gammainccinv(contributor_count / variance, tail_probability))


def get_minimum_roster_size(shape: Shape) -> int:
    """Return the smallest roster with which a cluster runs.

    One term is at most M. With 60% of the roster contributing, that term plus the mean of the
    other terms must stay below the threshold. The size is never under M / 2.
    """
    for roster_size in count(shape.projection_count // 2):
        contributor_count = -(-3 * roster_size // 5)
        forged_score = shape.projection_count + contributor_count - 1
        if forged_score < compute_threshold(shape, contributor_count):
            break
    return roster_size


def compute_minimum_initial_roster_size(shape: Shape) -> int:
    """Return the smallest roster for a new cluster, which also allows for the terms' variance.

    With 60% contributing, one term of M and the other, idle terms pass the threshold in at most
    MAX_SINGLE_RECEIVER_PROBABILITY of the frames, and an emitter that all of them hear can pass it.
    """
    from scipy.special import gammaincc

    variance = shape.term_variance
    for roster_size in count(get_minimum_roster_size(shape)):
        contributor_count = -(-3 * roster_size // 5)
        min_sum = compute_threshold(shape, contributor_count) - shape.projection_count
        probability = gammaincc((contributor_count - 1) / variance, min_sum / variance)
        can_detect = min_sum < shape.projection_count * (contributor_count - 1)
        if can_detect and probability <= MAX_SINGLE_RECEIVER_PROBABILITY:
            break
    return roster_size
