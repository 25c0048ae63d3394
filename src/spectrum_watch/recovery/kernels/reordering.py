"""Estimates the risk of a reordering: that SOMP does not reach a target state, in any order.

SOMP leaves the subsets of the target only in a state where every missing channel loses to the
threshold or to a channel outside the target. See docs/algorithm.md.
"""

import math

import numpy as np
from scipy.special import ndtr

from spectrum_watch.recovery.kernels.algebra import Flags, Floats, Integers, compile_leaf
from spectrum_watch.recovery.kernels.arrays import count_flags
from spectrum_watch.recovery.kernels.bounds import Criterion, compute_rounding_variance

_DRIFTS_PER_EXCHANGE = 1.5
_MAX_DRIFT_COUNT = 4.0
_UNMASKING_DEVIATION = 0.2
_UNMASKED_RISE_FACTOR = 2.5
_MIN_EXCHANGE_PROBABILITY = 0.05
_NEGLIGIBLE_PROBABILITY = 1e-5
_MAX_SIGMA = 5
_POINTS_PER_SIGMA = 16
_NORMAL_INTEGRALS = ndtr(np.arange(-_MAX_SIGMA, _MAX_SIGMA + 1, 1 / _POINTS_PER_SIGMA))


@compile_leaf
def estimate_reordering_risk(
    criterion: Criterion,
    members: Flags,
    terms: Floats,
    maskings: Floats,
    chain: Integers,
    error_variance: float,
    ceilings: Floats,
    scratch: Floats,
) -> float:
    """Return the risk from state `chain[0]` to its superset `chain[-1]`, or a value over
    `criterion.max_risk`. Write each step's ceiling. `scratch` has room for one row of `terms`.

    `chain` holds a row of `members` and `terms` for every size, each a subset of the target. SOMP
    must continue in that state. The risk is that of the worst other state of the same size, whose
    missing channels are the weakest. A term errs by `error_variance`.
    """
    end, risk, threshold = len(chain) - 1, 0.0, criterion.threshold
    start, target = members[chain[0]], members[chain[end]]
    noise = error_variance + compute_rounding_variance(criterion)
    for step in range(end - 1, -1, -1):
        row, missing_count = chain[step], end - step
        rival, best, lowest_member, masking, count = 0.0, 0.0, math.inf, 0.0, 0
        for column in range(len(target) - 1, -1, -1):
            if not target[column]:
                # Another subset may unmask a local rival as much as the target does.
                term, rise = terms[row, column], terms[chain[end], column] - terms[row, column]
                if step and rise > 0:
                    term += rise * min(_UNMASKED_RISE_FACTOR * maskings[column], 1.0)
                rival = term if term > rival else rival
            elif not start[column]:
                term = _estimate_term(members, terms, chain, step, column)
                if members[row, column]:
                    lowest_member = min(lowest_member, term)
                else:
                    best = max(best, terms[row, column])
                    masking += maskings[column] / missing_count
                _insert_sorted(scratch, count, term)
                count += 1
        level, ceilings[step] = max(rival, threshold), best
        if not best > level + 2 * math.sqrt(error_variance):
            return math.inf
        if not step:
            break
        weakest = scratch[:missing_count]
        weakest[-1] = max(weakest[-1], lowest_member)
        dimension = criterion.projection_count - count_flags(members[row])
        drift = _compute_local_drift(criterion, level, masking, dimension)
        # The last step's terms are the target's leave-one-out terms, which are exact.
        drift_count = min(_DRIFTS_PER_EXCHANGE * step, _MAX_DRIFT_COUNT)
        variance = noise + drift * min(drift_count, _DRIFTS_PER_EXCHANGE * (missing_count - 1))
        rival_variance = noise + drift * min(drift_count, _DRIFTS_PER_EXCHANGE * missing_count)
        exchange = _integrate_normal((best - lowest_member) / math.sqrt(2 * rival_variance))
        loss = _estimate_loss(weakest, math.sqrt(variance), threshold, rival, rival_variance)
        risk += max(exchange, _MIN_EXCHANGE_PROBABILITY) * loss
        if not risk <= criterion.max_risk:
            return math.inf
        ceilings[step] = max(min(best, weakest[-1]), threshold)
    return risk


@compile_leaf
def _estimate_term(members: Flags, terms: Floats, chain: Integers, step: int, column: int) -> float:
    """Return a channel's term in a state of the size of `chain[step]` that lacks it.

    The reciprocal of a term's excess is linear in the number of similar channels that are fitted.
    """
    end, earlier = len(chain) - 1, step
    while members[chain[earlier], column]:
        earlier -= 1
    if earlier == step < end - 1:
        return float(terms[chain[step], column])
    first, last = terms[chain[earlier], column] - 1, terms[chain[end], column] - 1
    weight = (step - earlier) / (end - 1 - earlier) if step < end - 1 else 1.0
    if not (first > 0 and last > 0):
        return float(1 + last if weight == 1 and last > 0 else 1.0)
    return float(1 + 1 / ((1 - weight) / first + weight / last))


@compile_leaf
def _insert_sorted(values: Floats, count: int, value: float) -> None:
    while count and values[count - 1] > value:
        values[count] = values[count - 1]
        count -= 1
    values[count] = value


@compile_leaf
def _compute_local_drift(
    criterion: Criterion, term: float, masking: float, dimension: int
) -> float:
    """Return a drift's variance. It is larger if few receivers hear both channels, and it matters
    which of them is fitted if they mask one another."""
    product = term * term + (term - 1) * max(masking * dimension - (term - 1), 0)
    unmasking = _UNMASKING_DEVIATION * masking * (term - 1)
    return 4 * product / (criterion.contributor_count * dimension) + unmasking * unmasking


@compile_leaf
def _estimate_loss(
    terms: Floats, deviation: float, threshold: float, rival: float, rival_variance: float
) -> float:
    """Return the probability that all ascending `terms` are under `threshold` or under `rival`."""
    rival_deviation = math.sqrt(rival_variance)
    if terms[-1] > max(threshold, rival) + _MAX_SIGMA * math.hypot(deviation, rival_deviation):
        return 0.0
    level, loss, mass = threshold, 0.0, 0.0
    bound = max(threshold, rival - 2 * rival_deviation)
    for _ in range(8):  # Intervals of the larger of the two.
        probability = _integrate_normal((bound - rival) / rival_deviation) - mass
        mass += probability
        for index in range(len(terms) - 1, -1, -1):
            if probability < _NEGLIGIBLE_PROBABILITY or terms[index] < level - 2 * deviation:
                break
            probability *= _integrate_normal((level - terms[index]) / deviation)
        loss += probability
        if mass > 1 - _NEGLIGIBLE_PROBABILITY:
            break
        level, bound = bound + rival_deviation / 2, bound + rival_deviation
    return loss


@compile_leaf
def _integrate_normal(bound: float) -> float:
    """Interpolate a table, which is several times faster than `math.erfc`."""
    if not abs(bound) < _MAX_SIGMA:
        return 1.0 * (bound > 0)
    position = (bound + _MAX_SIGMA) * _POINTS_PER_SIGMA
    index = int(position)
    low = _NORMAL_INTEGRALS[index]
    return float(low + (position - index) * (_NORMAL_INTEGRALS[index + 1] - low))
