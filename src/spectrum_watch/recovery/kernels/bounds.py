"""The verifier's two bounds on terms at states that no query measured. See docs/algorithm.md.

With k channels fitted, a channel's *share* of the residual is (mean term - 1) / (M - k - 1). In
expectation, fitting another channel never lowers a share, and raises it by at most the factor
1 / (1 - that channel's masking). Around the expectation, each fitted channel adds one *drift* of
noise.
"""

import math
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_entry_point,
    compile_leaf,
    compile_subroutine,
)
from spectrum_watch.recovery.query import MAX_COARSE_CODE

VOTE_SIGMA = 3.0
"""A channel exactly at a state's ceiling stays under the vote floor with a probability of 1e-3."""
TERM_SIGMA = 4.0
"""The same for the floor of an unordered candidate's exact term: 3e-5."""

MIN_CEILING_FRACTION = 0.8
"""Of the threshold's excess over 1. Votes could not rule out channels under a lower ceiling."""

_MAX_NEAR_COUNT = 4


class Criterion(NamedTuple):
    """SOMP's parameters for one number of contributors."""

    projection_count: int
    max_support_size: int
    contributor_count: int
    threshold: float
    """As a mean term."""
    near_sigma: float
    """The margin of a shortcut's last _MAX_NEAR_COUNT steps, in standard deviations."""
    distant_sigma: float
    """The margin of its earlier steps, where a lost contest rarely changes the result."""


@compile_leaf
def compute_drift_variance(criterion: Criterion, term: float, dimension: int) -> float:
    """Return the variance that fitting a channel with mean term `term` adds to a similar one."""
    return 4 * term * term / (criterion.contributor_count * dimension)


@compile_leaf
def compute_margin(criterion: Criterion, term: float, dimension: int, missing_count: int) -> float:
    """Return the margin over `term` in a state that lacks `missing_count` channels of a target.

    A contest has one drift per step between the states, and all missing channels must lose it.
    """
    variance = compute_drift_variance(criterion, term, dimension)
    sigma = criterion.near_sigma if missing_count <= _MAX_NEAR_COUNT else criterion.distant_sigma
    return sigma * math.sqrt(variance * (2 * missing_count - 1) / missing_count)


@compile_subroutine
def find_reordering_end(
    criterion: Criterion, members: Flags, terms: Floats, errors: Floats, chain: Integers
) -> int:
    """Return the last index in `chain` whose state SOMP reaches from the first, in some order.

    `chain` holds rows of the arrays, each with one more member. At every step, the added channel
    must beat the threshold and all channels outside the end state by a margin, which makes the
    order among the added channels irrelevant. Each term may be wrong by its entry in `errors`.
    """
    for end in range(len(chain) - 1, 1, -1):
        target, is_clear = chain[end], True
        dimension = criterion.projection_count - members[target].sum()
        for step in range(end, -1, -1):
            row, rival, lowest = chain[step], criterion.threshold, math.inf
            # At the end state, any of the added channels may have been the last.
            before, after = (chain[0], target) if step == end else (row, chain[step + 1])
            for column in range(members.shape[1]):
                term, error = terms[row, column], errors[row, column]
                if not members[target, column] and term + error > rival:
                    rival = term + error
                if members[after, column] and not members[before, column]:
                    lowest = min(lowest, 0.0 if math.isnan(term) else term - error)
            is_clear = lowest > rival + compute_margin(criterion, rival, dimension, end - step + 1)
            if not is_clear:
                break
        if is_clear:
            return end
    return 0


@compile_subroutine
def compute_skip_ceiling(
    criterion: Criterion,
    start: Flags,
    start_terms: Floats,
    target: Flags,
    target_terms: Floats,
    prefix_terms: Floats,
    maskings: Floats,
) -> float:
    """Return a ceiling such that SOMP goes from state `start` to its superset `target`, in some
    order, if no other channel's term at `target` reaches it. Return 0 if there is none.

    In each state between the two, the first missing channel has all its predecessors fitted. It
    must beat the threshold and every channel outside `target`, however many others are missing.
    A NaN term is ignored.
    """
    start_dimension = target_dimension = criterion.projection_count - 1
    rival = 1 + MIN_CEILING_FRACTION * (criterion.threshold - 1)
    for column in range(len(target)):
        start_dimension -= start[column]
        target_dimension -= target[column]
        if start[column] and not target[column]:
            return 0.0
        if not target[column] and target_terms[column] > rival:
            rival = target_terms[column]
    level = max(rival, criterion.threshold)
    remaining_count = start_dimension - target_dimension
    ceiling = math.inf if remaining_count else 0.0
    is_prefix = True
    for column in range(len(prefix_terms)):
        is_prefix &= target[column]
        if start[column] or not target[column]:
            continue
        subset_share = 0.0
        if start_terms[column] > 1:
            subset_share = (start_terms[column] - 1) / start_dimension
        if is_prefix and prefix_terms[column] > 1:
            prefix_dimension = criterion.projection_count - column - 1
            subset_share = max(subset_share, (prefix_terms[column] - 1) / prefix_dimension)
        target_share = (target_terms[column] - 1) / (target_dimension + 1)
        for missing_count in range(1, remaining_count + 1):
            dimension = target_dimension + missing_count
            share = max(subset_share, target_share / (1 + (missing_count - 1) * maskings[column]))
            margin = compute_margin(criterion, level, dimension, missing_count)
            excess = min(share, target_share) * dimension - margin
            ceiling = min(ceiling, 1 + excess * target_dimension / dimension)
            if 1 + excess < criterion.threshold or ceiling <= rival:
                return 0.0
        remaining_count -= 1
    return ceiling


@compile_subroutine
def compute_floors(
    criterion: Criterion,
    states: Flags,
    ceilings: Floats,
    maskings: Floats,
    fitted: Flags,
    fitted_count: int,
    noise_variances: Floats,
    sigma: float,
) -> Floats:
    """Return floors[state, noise variance]: a channel that reaches a state's ceiling shows at least
    the floor, with a margin of `sigma`, where `fitted` is fitted instead and noise is added.

    `fitted_count` includes the fitted channels that are not columns of `states`.
    """
    floors = np.empty((len(states), len(noise_variances)))
    fitted_dimension = criterion.projection_count - fitted_count - 1
    for row, ceiling in enumerate(ceilings):
        dimension, distance, gain = criterion.projection_count - 1, fitted_count, 1.0
        for column in range(len(fitted)):
            if states[row, column]:
                dimension -= 1
                distance += -1 if fitted[column] else 1
                gain *= 1 if fitted[column] else 1 - maskings[column]
        term = 1 + (ceiling - 1) * gain * fitted_dimension / dimension
        drift_variance = distance * compute_drift_variance(criterion, term, dimension)
        # Masking scales only the signal. The other receivers' noise stays in the term.
        drift_variance += 2 * (1 - gain) ** 2 / criterion.contributor_count
        for index, noise_variance in enumerate(noise_variances):
            floors[row, index] = term - sigma * math.sqrt(drift_variance + noise_variance)
    return floors


@compile_subroutine
def compute_term_floors(
    criterion: Criterion, fitted: Flags, states: Flags, ceilings: Floats, maskings: Floats
) -> Floats:
    """Return, per state, the least 8-bit term at `fitted` of a channel that reaches its ceiling."""
    variance = criterion.threshold * criterion.projection_count / (3 * MAX_COARSE_CODE**2)
    rounding = np.full(1, variance / criterion.contributor_count)
    floors: Floats = compute_floors(
        criterion, states, ceilings, maskings, fitted, fitted.sum(), rounding, TERM_SIGMA
    )
    return floors[:, 0]


@compile_entry_point
def compute_scan_floors(
    criterion: Criterion,
    channels: Integers,
    states: Flags,
    ceilings: Floats,
    maskings: Floats,
    fitted: Integers,
    noise_variance: float,
    sigma: float,
) -> Floats:
    """Return the same for the term that a scan's vote implies. `fitted` lists channels."""
    is_fitted = np.zeros(len(channels), np.bool_)
    for channel in fitted:
        for column in range(len(channels)):
            is_fitted[column] |= channels[column] == channel
    noise = np.full(1, noise_variance)
    floors: Floats = compute_floors(
        criterion, states, ceilings, maskings, is_fitted, len(fitted), noise, sigma
    )
    return floors[:, 0]
