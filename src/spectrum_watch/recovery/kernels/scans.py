"""Chooses the states and the width of a query's scans, for the planner."""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_entry_point,
    compile_leaf,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.arrays import (
    count_flags,
    count_members,
    find_maximum,
    interpolate,
    is_equal,
    list_flagged,
    take_rows,
)
from spectrum_watch.recovery.kernels.bounds import (
    VOTE_SIGMA,
    Criterion,
    compute_floor,
    measure_offset,
)
from spectrum_watch.recovery.kernels.votes import (
    LAW_TYPE,
    compute_noise_factor,
    compute_noise_variance,
    remove_skew,
)
from spectrum_watch.recovery.query import MAX_SCAN_COUNT

SCAN_PRICE_FACTOR = 5.0
"""A scan also serves later iterations, and its stakes leave out the states that were not chosen."""
_CANDIDATE_COUNT = 5
_MIN_STAKE_FRACTIONS = (0.05, 0.02, 0.01, 0.0)
"""Of the highest stake. A candidate scan fits the channels whose states hold more than this."""
_RESCAN_ODDS = 100  # A scan is repeated if one idle channel in this many passes its floor.
_SCAN_OVERHEAD = 200.0  # A scan's CPU time, as bytes.


@compile_entry_point
def describe_width(criterion: Criterion, law_record: bytes) -> tuple[float, float, float]:
    """Return the noise variance of a term that is estimated from votes, an intercept and a slope.

    An idle vote passes a floor as often as a normal variable exceeds intercept + slope * floor.
    """
    law, count = np.frombuffer(law_record, LAW_TYPE)[0], criterion.contributor_count
    step, low, high = 0.2 * (criterion.threshold - 1), 0.0, 0.0
    for term in (1 + 2.5 * step, 1 + 3.5 * step):
        excess = interpolate(term, law.terms, law.min_means) - law.means[0]
        low, high = high, remove_skew(excess * math.sqrt(count / law.idle_variance), law, count)
    slope = (high - low) / step
    return compute_noise_variance(law, criterion, count), low - slope * (1 + 2.5 * step), slope


@compile_entry_point
def choose_scans(
    criterion: Criterion,
    states: Flags,
    ceilings: Floats,
    stakes: Floats,
    widths: Floats,
    channel_count: int,
) -> tuple[Flags, int]:
    """Return up to two states to scan and the index of their width, at the least expected cost.

    A row of `widths` holds a scan's size in bytes and the result of `describe_width`.

    A state loses its stake, in bytes, if an idle channel passes the floor of its best scan. States
    of one size exclude one another, and those along one path tend to fail together.
    """
    if not len(states):
        return states, 0
    sizes = count_members(states)
    min_size = max_size = sizes[0]
    for size in sizes:
        min_size, max_size = min(min_size, size), max(max_size, size)
    candidates = _list_candidates(states, sizes, stakes, min_size, max_size)
    # The last row is for no scan.
    losses = np.empty((len(candidates) + 1, len(states), len(widths) + 7 & ~7), np.float32)
    for index in range(len(losses)):
        for row, stake in enumerate(stakes):
            for width in range(losses.shape[2]):
                losses[index, row, width] = stake
            if index < len(candidates):
                fitted = candidates[index]
                offset = measure_offset(
                    criterion, states[row], ceilings[row], fitted, count_flags(fitted)
                )
                for width in range(len(widths)):
                    losses[index, row, width] *= estimate_failure(
                        criterion, offset, widths[width], channel_count
                    )

    best_cost, best = math.inf, (0, 0, 0)
    totals = np.empty((max_size - min_size + 2, losses.shape[2]), np.float32)
    for first in range(len(losses)):
        for second in range(min(first + 1, len(candidates)), len(losses)):
            scan_count = (first < len(candidates)) + (second < len(candidates))
            for size in range(len(totals)):
                for width in range(totals.shape[1]):
                    totals[size, width] = 0
            for row, size in enumerate(sizes):
                total, peaks = totals[size - min_size], totals[-1]
                for width in range(len(total)):
                    total[width] += min(losses[first, row, width], losses[second, row, width])
                    peaks[width] = max(peaks[width], total[width])
            for width in range(len(widths)):
                # A query that cannot be verified must still find the channels that it lacks.
                loss = totals[-1, width] + min(losses[first, 0, width], losses[second, 0, width])
                cost = loss / 2 + scan_count * (widths[width, 0] + _SCAN_OVERHEAD)
                if cost < best_cost:
                    best_cost, best = cost, (first, second, width)
    chosen = np.zeros(len(losses), np.bool_)
    chosen[best[0]] = chosen[best[1]] = True
    return take_rows(candidates, list_flagged(chosen[:-1])), best[2]


@compile_subroutine
def choose_own_scans(
    criterion: Criterion,
    states: Flags,
    ceilings: Floats,
    stakes: Floats,
    widths: Floats,
    channel_count: int,
) -> tuple[Flags, int]:
    """Like `choose_scans`, for coherent matrices: a scan serves only the state that it fitted."""
    gains, best_gain, best_width = np.empty((len(widths), len(states))), 0.0, 0
    for width in range(len(widths)):
        total = 0.0
        for row, stake in enumerate(stakes):
            offset = ceilings[row], 0.0
            # A scan that leaves suspects still serves the next iteration, which measures them.
            failure = estimate_failure(criterion, offset, widths[width], channel_count) / 2
            failure += estimate_failure(criterion, offset, widths[width], _RESCAN_ODDS) / 2
            gains[width, row] = max(stake * (1 - failure) - widths[width, 0] - _SCAN_OVERHEAD, 0)
            total += gains[width, row]
        if total > best_gain:
            best_gain, best_width = total, width
    chosen = np.zeros(len(states), np.bool_)
    for _ in range(min(len(states), MAX_SCAN_COUNT)):
        row = find_maximum(gains[best_width])
        chosen[row] |= gains[best_width, row] > 0
        gains[best_width, row] = 0
    return take_rows(states, list_flagged(chosen)), best_width


@compile_leaf
def estimate_failure(
    criterion: Criterion, offset: tuple[float, float], width: Floats, channel_count: int
) -> float:
    """Return about the probability that one of `channel_count` idle votes passes the floor."""
    margin = VOTE_SIGMA * compute_noise_factor(criterion, offset[0])
    sigma: float = width[2] + width[3] * compute_floor(offset, width[1], margin)
    if not 2 < sigma < 7:
        return 1.0 * (sigma < 7)
    return min(channel_count * 0.38 * math.exp(-sigma * sigma / 2) / sigma, 1.0)


@compile_subroutine
def _list_candidates(
    states: Flags, sizes: Integers, stakes: Floats, min_size: int, max_size: int
) -> Flags:
    """Return the first states, and the likely members of the states up to several sizes."""
    count, column_count = min(len(states), _CANDIDATE_COUNT), states.shape[1]
    candidates = np.empty((2 * count + len(_MIN_STAKE_FRACTIONS) - 1, column_count), np.bool_)
    distinct_count, max_stake = 0, stakes[find_maximum(stakes)]
    for index in range(len(candidates)):
        size_limit = min_size + (max_size - min_size) * (index - count + 1) // count
        min_weight = _MIN_STAKE_FRACTIONS[max(index - 2 * count + 1, 0)] * max_stake
        for column in range(column_count):
            weight = 0.0
            for row in range(len(stakes) if index >= count else 0):
                weight += stakes[row] * (states[row, column] & (sizes[row] <= size_limit))
            is_member = states[index, column] if index < count else weight > min_weight
            candidates[distinct_count, column] = is_member
        is_distinct = True
        for other in range(distinct_count):
            is_distinct &= not is_equal(candidates[other], candidates[distinct_count])
        distinct_count += is_distinct
    return candidates[:distinct_count]
