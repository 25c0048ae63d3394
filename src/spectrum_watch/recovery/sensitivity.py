"""A map's detection limit: the power at which one more channel is listed in 90% of frames.

The emitter has the same mean power P at every contributor, and fades independently at each. With k
channels fitted, D = M - k dimensions are left. At a receiver with residual level N, the emitter
multiplies the power in one of them by g = 1 + (P / N) (D / M), so that its term is
D g b / (g b + 1 - b), where b is Beta(1/2, (D - 1) / 2). The limit is the P at which the lower 10%
quantile of the terms' sum reaches the threshold. The residual includes every unlisted emitter, so
the limit rises with masking. A structured matrix reports D and D / M for its worst channel.

A radio without an antenna has the lowest level of all, since it receives no masking traffic. So a
level far under the fleet's counts as a receiver that hears nothing, and no level counts as lower
than a sixth of the others do. See journal/decisions/fusion/detection-limit.md.
"""

import math
from functools import lru_cache, partial

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import Floats, Integers, compile_entry_point
from spectrum_watch.recovery.kernels.structured import compute_logarithmic_term
from spectrum_watch.recovery.query import LEVEL_CODES_PER_DB
from spectrum_watch.recovery.receiver_levels import ReceiverLevels, Sensitivities
from spectrum_watch.recovery.statistics import Shape, compute_threshold

_DETECTION_SIGMA = 1.2816  # The normal law's 90% quantile.
_QUANTILE_COUNT = 16
"""The levels that stand for all, if no matrix is structured."""
_DEAF_SIGMA, _MAX_DEAF_MARGIN_DB = 3.5, 12
"""A level is deaf if it is under the median by either. The upper half gives the deviation."""
_SIGMA_PER_QUARTILE = 1.48
_MAX_SPREAD_DB = 9
"""A larger deviation comes from a minority of noisy radios, and says nothing about the others."""
_MAX_SNR_DB = 64
"""The table of moments has one row per dB within this magnitude."""
_BISECTION_COUNT = 17  # To 0.03 dB, over any range of levels.


def estimate_detection_limit(
    shape: Shape, levels: ReceiverLevels, scores: Floats, sensitivities: Sensitivities | None = None
) -> float | None:
    """Return the limit in the unit of `levels`, for a map whose fitted channels have `scores`.

    Return None if no power is enough.
    """
    count, dimension = len(levels.codes), shape.projection_count - len(scores)
    required_score = compute_threshold(shape, count)
    if len(scores) == shape.max_support_size:  # The emitter must displace a listed channel.
        weakest_score = count + scores.min() * math.sqrt(count * shape.term_variance)
        required_score = max(required_score, weakest_score)
    loss_db = 10 * math.log10(shape.projection_count / dimension)
    solve = partial(_solve_limit, shape, levels.codes, dimension, loss_db)
    limit_db = solve(required_score, sensitivities)
    if limit_db is None or sensitivities is None or not sensitivities.is_logarithmic.any():
        return limit_db
    # That limit confirms the channel. It must also be selected, by terms that are not logarithmic.
    bounded = sensitivities._replace(is_logarithmic=np.zeros(count, np.bool_))
    selection_db = solve(
        compute_threshold(shape, count, sensitivities.is_mostly_sub_bands), bounded
    )
    return None if selection_db is None else max(limit_db, selection_db)


def estimate_whitened_detection_limit(shape: Shape, levels: ReceiverLevels) -> float | None:
    """Return the limit of a covariance map. Its `levels` allow for the suppressed dimensions."""
    required_score = compute_threshold(shape, len(levels.codes))
    return _solve_limit(shape, levels.codes, shape.projection_count // 2, 0.0, required_score, None)


def _solve_limit(
    shape: Shape,
    codes: NDArray[np.int32],
    dimension: int,
    loss_db: float,
    required_score: float,
    sensitivities: Sensitivities | None,
) -> float | None:
    """`dimension` and `loss_db` hold for the receivers whose matrices are not structured."""
    order = np.argsort(codes)
    ascending = codes[order]
    median, upper = ascending.item(len(codes) // 2), ascending.item(3 * len(codes) // 4)
    spread_db = _SIGMA_PER_QUARTILE * (upper - median) / LEVEL_CODES_PER_DB
    if spread_db > _MAX_SPREAD_DB:
        spread_db = 0.0
    chance_db = 10 * math.log10(math.e) * math.sqrt(2 / dimension)  # Between equal receivers.
    margin_db = min(_DEAF_SIGMA * max(spread_db, chance_db), _MAX_DEAF_MARGIN_DB)
    deaf_count = int(ascending.searchsorted(median - margin_db * LEVEL_CODES_PER_DB))
    hearing = order[deaf_count:]
    min_code = codes.item(hearing[len(hearing) // 6]) & -2
    if sensitivities is None:
        sample = hearing[
            (2 * np.arange(_QUANTILE_COUNT) + 1) * len(hearing) // (2 * _QUANTILE_COUNT)
        ]
        losses_db, dimensions = np.full(len(sample), loss_db), np.full(len(sample), dimension)
        laws = dimensions
    else:
        sample, is_structured = hearing, sensitivities.is_structured[hearing]
        losses_db = np.where(is_structured, sensitivities.losses_db[hearing], loss_db)
        dimensions = np.where(is_structured, sensitivities.max_terms[hearing], dimension)
        laws = np.where(sensitivities.is_logarithmic[hearing], -dimensions, dimensions)
    distinct = sorted(set(laws.tolist()))
    tables = [_tabulate_moments(abs(law), law < 0, shape.projection_count) for law in distinct]
    chosen = codes[sample].astype(np.int64)  # The level of an exact fit is no radio's noise.
    limit_db: float = _find_power(
        np.where(chosen & 1, chosen, np.maximum(chosen, min_code)), losses_db, dimensions,
        np.array(tables), np.searchsorted(distinct, laws),
        len(hearing) / len(sample), deaf_count, required_score,
    )  # fmt: skip
    return limit_db if limit_db < math.inf else None


@lru_cache(maxsize=256)
def _tabulate_moments(dimension: int, is_logarithmic: bool, projection_count: int) -> Floats:
    """Return a term's mean and variance by SNR, integrating over the angle with b = sin²."""
    if dimension < 2:  # The term is the same with any emitter.
        return np.tile([float(dimension), 0.0], (2 * _MAX_SNR_DB + 2, 1))
    angles = np.geomspace(1e-6, math.pi / 2, 160)
    weights = angles * np.cos(angles) ** (dimension - 2)
    weights /= weights.sum()
    gains = 1 + 10 ** (np.arange(-_MAX_SNR_DB, _MAX_SNR_DB + 2) / 10)
    signals = np.outer(gains, np.sin(angles) ** 2)
    shares = signals / (signals + np.cos(angles) ** 2)
    terms = dimension * shares
    if is_logarithmic:
        terms = np.vectorize(compute_logarithmic_term)(shares, dimension, projection_count)
    means = np.vecdot(terms, weights)
    return np.column_stack([means, np.vecdot(terms**2, weights) - means**2])


@compile_entry_point
def _find_power(
    codes: Integers,
    losses_db: Floats,
    dimensions: Integers,
    tables: Floats,
    table_indices: Integers,
    weight: float,
    deaf_count: int,
    required_score: float,
) -> float:
    """Return P in dB, or infinity. Each of `codes`, the highest last, has `weight` receivers."""
    low_db = codes[0] / LEVEL_CODES_PER_DB - _MAX_SNR_DB
    high_db, limit_db = codes[-1] / LEVEL_CODES_PER_DB + _MAX_SNR_DB, math.inf
    for _ in range(_BISECTION_COUNT):
        power_db, mean, variance = (low_db + high_db) / 2, 0.0, 0.0
        for index in range(len(codes)):
            snr_db = power_db - losses_db[index] - codes[index] / LEVEL_CODES_PER_DB
            snr_db, dimension = min(max(snr_db, -_MAX_SNR_DB), _MAX_SNR_DB), dimensions[index]
            if codes[index] & 1:  # After an exact fit, the term is D above the floor, and else 0.
                probability = math.erfc(math.sqrt(dimension / 2 * 10 ** (-snr_db / 10)))
                mean += dimension * probability
                variance += dimension**2 * probability * (1 - probability)
                continue
            row, moments = int(snr_db + _MAX_SNR_DB), tables[table_indices[index]]
            fraction = snr_db + _MAX_SNR_DB - row
            mean += moments[row, 0] + fraction * (moments[row + 1, 0] - moments[row, 0])
            variance += moments[row, 1] + fraction * (moments[row + 1, 1] - moments[row, 1])
        deviation = math.sqrt(max(weight * variance, 0.0) + 2 * deaf_count)
        if weight * mean + deaf_count - _DETECTION_SIGMA * deviation < required_score:
            low_db = power_db
        else:
            high_db = limit_db = power_db
    return limit_db
