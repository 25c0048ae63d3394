"""The verifier's two bounds on terms at states that no query measured. See docs/algorithm.md.

With k channels fitted, a channel's *share* of the residual is (mean term - 1) / (M - k - 1). In
expectation, fitting another channel never lowers a share, whatever the amplitudes and the coverage.
Around the expectation, each fitted channel adds one *drift* of noise. Both need incoherent matrices
(`recovery/coherence.py`); with others, nothing is inferred from one state about another.

A residual under 1e-10 of the measurement's energy is an *exact fit*, and has terms of 0. That
lowers an idle term by 1, and by up to M if the channel is still in the residual. Answers report
that *loss*, and both bounds allow for it.
"""

import math
from typing import NamedTuple

from spectrum_watch.recovery.kernels.algebra import Flags, Floats, compile_leaf
from spectrum_watch.recovery.kernels.arrays import count_extra, count_flags
from spectrum_watch.recovery.query import MAX_COARSE_CODE

VOTE_SIGMA = 3.0
"""A channel exactly at a state's ceiling stays under the vote floor with a probability of 1e-3."""
TERM_SIGMA = 4.0
"""The same for the floor of an unordered candidate's exact term: 3e-5."""

MIN_CEILING_FRACTION = 0.8
"""Of the threshold's excess over 1. Votes could not rule out channels under a lower ceiling."""

_MAX_NEAR_COUNT = 4
_NEAR_SIGMA = 3.5
"""The margin of a skip's last _MAX_NEAR_COUNT steps, in standard deviations."""
_DISTANT_SIGMA = 2.5
"""The margin of its earlier steps, where a lost contest rarely changes the result."""


class Criterion(NamedTuple):
    """SOMP's parameters for one number of contributors."""

    projection_count: int
    max_support_size: int
    contributor_count: int
    threshold: float
    """As a mean term."""
    is_coherent: bool
    """The matrices, or a large `exact_fit_loss`, do not permit the bounds of this module."""
    exact_fit_loss: float
    """The contributors' exact fits lower a mean term by at most this much."""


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
    sigma = _NEAR_SIGMA if missing_count <= _MAX_NEAR_COUNT else _DISTANT_SIGMA
    return sigma * math.sqrt(variance * (2 * missing_count - 1) / missing_count)


@compile_leaf
def compute_skip_ceiling(
    criterion: Criterion,
    start: Flags,
    start_terms: Floats,
    target: Flags,
    target_terms: Floats,
    prefix_terms: Floats,
) -> float:
    """Return a ceiling such that SOMP goes from state `start` to its superset `target`, in some
    order, if no other channel's term at `target` reaches it. Return 0 if there is none.

    In each state between the two, the first missing channel has all its predecessors fitted. It
    must beat the threshold and every channel outside `target`, however many others are missing.
    Alternatively, m missing channels together have at least its leave-one-out share at `target`,
    so the best of them has 1 / m of that. A NaN term is ignored.
    """
    if criterion.is_coherent:
        return 0.0
    start_dimension = target_dimension = criterion.projection_count - 1
    rival = 1 + MIN_CEILING_FRACTION * (criterion.threshold - 1)
    for column in range(len(target)):
        start_dimension -= start[column]
        target_dimension -= target[column]
        if start[column] and not target[column]:
            return 0.0
        if not target[column] and target_terms[column] > rival:
            rival = target_terms[column]
    for column in range(len(target)):  # Drift may have lowered a rival's share since the start.
        term = 1 + (start_terms[column] - 1) * target_dimension / start_dimension
        if not target[column] and term > rival:
            rival = term
    level, loss = max(rival, criterion.threshold), criterion.exact_fit_loss
    ceiling = math.inf if start_dimension > target_dimension else 0.0
    max_margin = compute_margin(criterion, level, target_dimension + 1, _MAX_NEAR_COUNT)
    prefix_count = remaining_count = 0
    while prefix_count < len(prefix_terms) and target[prefix_count]:
        prefix_count += 1
    for column in range(len(prefix_terms) - 1, -1, -1):  # The weakest channels come last.
        if start[column] or not target[column]:
            continue
        remaining_count += 1
        subset_share = 0.0
        if start_terms[column] > 1:
            subset_share = (start_terms[column] - 1) / start_dimension
        if column < prefix_count and prefix_terms[column] > 1:
            prefix_dimension = criterion.projection_count - column - 1
            subset_share = max(subset_share, (prefix_terms[column] - 1) / prefix_dimension)
        target_share = (target_terms[column] - 1) / (target_dimension + 1)
        lowest = 1 + min(subset_share, target_share) * target_dimension - max_margin - loss
        if lowest >= max(ceiling, criterion.threshold):
            continue
        for missing_count in range(1, remaining_count + 1):
            dimension = target_dimension + missing_count
            share = max(subset_share, target_share / missing_count)
            margin = compute_margin(criterion, level, dimension, missing_count)
            excess = min(share, target_share) * dimension - margin
            ceiling = min(ceiling, 1 + excess * target_dimension / dimension - loss)
            if 1 + excess - loss < criterion.threshold or ceiling <= rival:
                return 0.0
    return ceiling


@compile_leaf
def measure_offset(
    criterion: Criterion, state: Flags, ceiling: float, fitted: Flags, fitted_count: int
) -> tuple[float, float]:
    """Return the least expected term, where `fitted` is fitted instead of `state`, of a channel
    that reaches `ceiling` at `state`, and that term's variance.

    `fitted_count` includes the fitted channels that are not columns of `state`. The term is 0
    unless `fitted` is a superset, since an unfitted channel can mask another completely.
    """
    size = count_flags(state)
    if count_extra(state, fitted) or (criterion.is_coherent and fitted_count > size):
        return 0.0, 0.0
    dimension = criterion.projection_count - size - 1
    term = 1 + (ceiling - 1) * (criterion.projection_count - fitted_count - 1) / dimension
    if fitted_count > size:
        term = max(term - criterion.exact_fit_loss, 0.0)
    return term, (fitted_count - size) * compute_drift_variance(criterion, term, dimension)


@compile_leaf
def compute_floor(offset: tuple[float, float], noise_variance: float, sigma: float) -> float:
    """Return the least term that a noisy measurement shows, given `measure_offset`'s result."""
    return offset[0] - sigma * math.sqrt(offset[1] + noise_variance)


@compile_leaf
def compute_term_floor(criterion: Criterion, state: Flags, ceiling: float, fitted: Flags) -> float:
    """Return the least 8-bit term at `fitted` of a channel that reaches `ceiling` at `state`."""
    offset = measure_offset(criterion, state, ceiling, fitted, count_flags(fitted))
    return float(compute_floor(offset, compute_rounding_variance(criterion, ceiling), TERM_SIGMA))


@compile_leaf
def compute_rounding_variance(criterion: Criterion, term: float) -> float:
    """Return the variance that 8-bit codes add to the mean term `term`."""
    variance = term * criterion.projection_count / (3 * MAX_COARSE_CODE**2)
    return variance / criterion.contributor_count
