"""Predicts SOMP's likeliest path, the trunk, and the verifier's shortcuts along it."""

import math
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Floats, Integers, compile_subroutine
from spectrum_watch.recovery.kernels.bounds import Criterion, compute_skip_ceiling
from spectrum_watch.recovery.kernels.model import Model, create_workspace, predict_terms
from spectrum_watch.recovery.kernels.reordering import estimate_reordering_risk

_REORDERING_SIGMA = 0.7


class Trunk(NamedTuple):
    """Columns are in the predicted order, and a row is a prefix of that order."""

    base_size: int
    """The end of the first skip."""
    base_ceiling: float
    reordering_ends: Integers
    """By prefix length, the length at which a reordering from there ends, or the same length."""
    prefix_terms: Floats
    """Lower bounds."""
    terms: Floats
    deviations: Floats


@compile_subroutine
def predict_order(criterion: Criterion, model: Model) -> tuple[Integers, Floats, Floats]:
    """Return the columns in the order of their selection, and the terms and deviations
    [prefix length, index in that order] until SOMP stops."""
    column_count = len(model.candidates)
    terms = np.empty((2, min(column_count, criterion.max_support_size) + 1, column_count))
    state, workspace = np.zeros(column_count, np.bool_), create_workspace(model)
    order, length, has_stopped = np.empty(column_count, np.int64), 0, False
    for size in range(column_count + 1):
        if not has_stopped:
            predict_terms(criterion, model, workspace, state, terms[0, size], terms[1, size])
            length += 1
        best, best_term = -1, -math.inf
        for column, candidate in enumerate(model.candidates):
            presence = candidate["presence"]
            term = terms[0, length - 1, column] if presence > 0.5 else presence
            if not state[column] and term > best_term:
                best, best_term = column, term
        has_stopped |= best_term < criterion.threshold or size == criterion.max_support_size
        if best >= 0:
            order[size], state[best] = best, True
    ordered = np.empty((2, length, column_count))
    for size in range(length):
        for index in range(column_count):
            ordered[0, size, index] = terms[0, size, order[index]]
            ordered[1, size, index] = terms[1, size, order[index]]
    return order, ordered[0], ordered[1]


@compile_subroutine
def plan_trunk(
    criterion: Criterion,
    terms: Floats,
    deviations: Floats,
    presences: Floats,
    maskings: Floats,
    sigma: float,
) -> Trunk:
    """Return the shortcuts along the predicted order that hold if predictions err by `sigma`."""
    risk = math.erfc(sigma / math.sqrt(2)) / 2
    length, column_count = terms.shape
    members, likely_terms = np.zeros(terms.shape, np.bool_), np.zeros(terms.shape)
    no_terms, prefix_terms = np.zeros(column_count), np.zeros(column_count)
    target_terms, ends = np.zeros(column_count), np.empty(length, np.int64)
    base_size, base_ceiling, certain_count = 0, math.inf, 0
    for size in range(length):
        ends[size] = size
        for column, presence in enumerate(presences):
            members[size, column] = column < size
            likely_terms[size, column] = terms[size, column] * (presence > 0.5)
        if size:
            last = size - 1
            certain_count += certain_count == last and presences[last] > 1 - risk
            prefix_terms[last] = terms[last, last] - sigma * deviations[last, last]
    for size in range(certain_count, 0, -1):
        for column in range(column_count):
            error = deviations[size, column] * (-sigma if column < size else 1.0)
            target_terms[column] = likely_terms[size, column] + error
        ceiling = compute_skip_ceiling(
            criterion, members[0], no_terms, members[size], target_terms, prefix_terms, maskings
        )
        if ceiling:
            base_size, base_ceiling = size, ceiling
            break
    size, chain, ceilings = base_size, ends.copy(), np.empty(length)
    while size < length:
        for end in range(certain_count, size + 1, -1):
            variance = (_REORDERING_SIGMA * deviations[end - 1, end - 1]) ** 2
            if criterion.max_risk >= estimate_reordering_risk(
                criterion, members, likely_terms, maskings, chain[size : end + 1], variance,
                ceilings, target_terms,
            ):  # fmt: skip
                ends[size] = end
                break
        size = max(ends[size], size + 1)
    return Trunk(base_size, base_ceiling, ends, prefix_terms, terms, deviations)
