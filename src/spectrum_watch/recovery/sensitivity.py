"""A map's detection limit: the power at which one more channel is listed in 90% of frames.

The emitter has the same mean power P at every contributor, and fades independently at each. With k
channels fitted, D = M - k dimensions are left. At a receiver with residual level N, the emitter
multiplies the power in one of them by g = 1 + (P / N) (D / M), so that its term is
D g b / (g b + 1 - b), where b is Beta(1/2, (D - 1) / 2). The limit is the P at which the lower 10%
quantile of the terms' sum reaches the threshold. The residual includes every unlisted emitter, so
the limit rises with masking. See journal/decisions/fusion/detection-limit.md.
"""

import math
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import Floats, compile_entry_point
from spectrum_watch.recovery.query import LEVEL_CODES_PER_DB
from spectrum_watch.recovery.receiver_levels import ReceiverLevels
from spectrum_watch.recovery.statistics import Shape, compute_threshold

_DETECTION_SIGMA = 1.2816  # The normal law's 90% quantile.
_QUANTILE_COUNT = 16
"""The levels that stand for all. They omit the lowest 3%, which a deaf radio would be among."""
_MAX_SNR_DB = 64
"""The table of moments has one row per dB within this magnitude."""
_BISECTION_COUNT = 17  # To 0.03 dB, over any range of levels.


def estimate_detection_limit(shape: Shape, levels: ReceiverLevels, scores: Floats) -> float:
    """Return the limit in the unit of `levels`, for a map whose channels have `scores`."""
    count, dimension = len(levels.codes), shape.projection_count - len(scores)
    required_score = compute_threshold(shape, count)
    if len(scores) == shape.max_support_size:  # The emitter must displace a listed channel.
        weakest_score = count + scores.min() * math.sqrt(count * shape.term_variance)
        required_score = max(required_score, weakest_score)
    codes, moments = np.sort(levels.codes), _tabulate_moments(dimension)
    power_db: float = _find_power(codes, moments, dimension, required_score)
    return power_db + 10 * math.log10(shape.projection_count / dimension)


def estimate_whitened_detection_limit(shape: Shape, levels: ReceiverLevels) -> float:
    """Return the limit of a covariance map. Its `levels` allow for the suppressed dimensions."""
    dimension, required_score = (
        shape.projection_count // 2,
        compute_threshold(shape, len(levels.codes)),
    )
    return float(
        _find_power(np.sort(levels.codes), _tabulate_moments(dimension), dimension, required_score)
    )


@lru_cache(maxsize=256)
def _tabulate_moments(dimension: int) -> Floats:
    """Return a term's mean and variance by SNR, integrating over the angle with b = sin²."""
    angles = np.geomspace(1e-6, math.pi / 2, 160)
    weights = angles * np.cos(angles) ** (dimension - 2)
    weights /= weights.sum()
    gains = 1 + 10 ** (np.arange(-_MAX_SNR_DB, _MAX_SNR_DB + 2) / 10)
    signals = np.outer(gains, np.sin(angles) ** 2)
    terms = dimension * signals / (signals + np.cos(angles) ** 2)
    means = np.vecdot(terms, weights)
    return np.column_stack([means, np.vecdot(terms**2, weights) - means**2])


@compile_entry_point
def _find_power(
    codes: NDArray[np.int32], moments: Floats, dimension: int, required_score: float
) -> float:
    """Return P D / M in dB, for ascending level `codes`."""
    low_db = codes[0] / LEVEL_CODES_PER_DB - _MAX_SNR_DB
    high_db = codes[-1] / LEVEL_CODES_PER_DB + _MAX_SNR_DB
    weight = len(codes) / _QUANTILE_COUNT
    for _ in range(_BISECTION_COUNT):
        power_db, mean, variance = (low_db + high_db) / 2, 0.0, 0.0
        for index in range(_QUANTILE_COUNT):
            code = codes[int((index + 0.5) * weight)]
            snr_db = min(max(power_db - code / LEVEL_CODES_PER_DB, -_MAX_SNR_DB), _MAX_SNR_DB)
            if code & 1:  # After an exact fit, the term is D above the floor and otherwise 0.
                probability = math.erfc(math.sqrt(dimension / 2 * 10 ** (-snr_db / 10)))
                mean += dimension * probability
                variance += dimension**2 * probability * (1 - probability)
                continue
            row = int(snr_db + _MAX_SNR_DB)
            fraction = snr_db + _MAX_SNR_DB - row
            mean += moments[row, 0] + fraction * (moments[row + 1, 0] - moments[row, 0])
            variance += moments[row, 1] + fraction * (moments[row + 1, 1] - moments[row, 1])
        if weight * mean - _DETECTION_SIGMA * math.sqrt(weight * variance) < required_score:
            low_db = power_db
        else:
            high_db = power_db
    return float(high_db)
