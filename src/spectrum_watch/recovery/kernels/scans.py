"""Chooses the states and the width of a query's scans, for the planner."""

import math
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_entry_point,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.bounds import VOTE_SIGMA, Criterion, compute_floors

_CANDIDATE_COUNT = 5
_SCAN_OVERHEAD = 40.0  # A scan's CPU time, as bytes.


class WidthTable(NamedTuple):
    """One entry per width. An idle vote passes a floor as often as a normal variable exceeds
    `intercepts + slopes * floor`."""

    channel_count: int
    byte_counts: Floats
    noise_variances: Floats
    intercepts: Floats
    slopes: Floats


@compile_entry_point
def choose_scans(
    criterion: Criterion,
    states: Flags,
    ceilings: Floats,
    stakes: Floats,
    maskings: Floats,
    widths: WidthTable,
) -> tuple[Flags, int]:
    """Return up to two states to scan and the index of their width, at the least expected cost.

    A state loses its stake, in bytes, if an idle channel passes the floor of its best scan. States
    of one size exclude one another, and those along one path tend to fail together.
    """
    sizes = states.sum(axis=1)
    candidates = _list_candidates(states, sizes, stakes)
    width_count = len(widths.byte_counts)
    # The last row is for no scan.
    losses = np.empty((len(candidates) + 1, len(states), width_count))
    for index in range(len(candidates) + 1):
        floors = np.zeros(losses.shape[1:])
        if index < len(candidates):
            fitted = candidates[index]
            floors = compute_floors(
                criterion, states, ceilings, maskings, fitted, fitted.sum(),
                widths.noise_variances, VOTE_SIGMA,
            )  # fmt: skip
        for row, stake in enumerate(stakes):
            for width in range(width_count):
                sigma = widths.intercepts[width] + widths.slopes[width] * floors[row, width]
                tail = math.erfc(sigma / math.sqrt(2)) / 2 if 1 < sigma < 7 else 1.0 * (sigma < 7)
                losses[index, row, width] = stake * min(widths.channel_count * tail, 1.0)

    best_cost, best = math.inf, (0, 0, 0)
    totals = np.empty((criterion.max_support_size + 1, width_count))
    peaks = np.empty(width_count)
    for first in range(len(losses)):
        for second in range(first, len(losses)):
            totals.fill(0)
            peaks.fill(0)
            for row, size in enumerate(sizes):
                for width in range(width_count):
                    totals[size, width] += min(
                        losses[first, row, width], losses[second, row, width]
                    )
                    peaks[width] = max(peaks[width], totals[size, width])
            scan_count = (first < len(candidates)) + (second < len(candidates))
            for width, loss in enumerate(peaks):
                # A query that cannot be verified must still find the channels that it lacks.
                loss += min(losses[first, 0, width], losses[second, 0, width]) if len(sizes) else 0
                cost = loss / 2 + scan_count * (widths.byte_counts[width] + _SCAN_OVERHEAD)
                if cost < best_cost:
                    best_cost, best = cost, (first, second, width)
    chosen = np.array([index for index in best[:2] if index < len(candidates)], np.int64)
    return candidates[chosen], best[2]


@compile_subroutine
def _list_candidates(states: Flags, sizes: Integers, stakes: Floats) -> Flags:
    """Return the first states, and the likely members of the states up to several sizes."""
    count = min(len(states), _CANDIDATE_COUNT)
    candidates = np.empty((2 * count, states.shape[1]), np.bool_)
    weights = np.empty(states.shape[1])
    for index in range(count):
        max_size = sizes.min() + (sizes.max() - sizes.min()) * (index + 1) // count
        weights.fill(0)
        for row, stake in enumerate(stakes):
            for column in range(len(weights)):
                weights[column] += stake * states[row, column] * (sizes[row] <= max_size)
        limit = 0.05 * stakes.max()
        for column, weight in enumerate(weights):
            candidates[index, column] = states[index, column]
            candidates[count + index, column] = weight > limit
    return candidates
