"""Predicts SOMP's likeliest path, the trunk, and the verifier's first skip along it."""

import math
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Flags, Floats, Integers, compile_subroutine
from spectrum_watch.recovery.kernels.arrays import find_value
from spectrum_watch.recovery.kernels.bounds import Criterion, compute_skip_ceiling
from spectrum_watch.recovery.kernels.model import Model, create_workspace, predict_terms

_ORDER_SIGMA = 1.5
"""Channels that pass the threshold are ordered by their term less this many deviations. One that
comes before a channel that masks it has a low prefix term, which prevents every skip."""


class Trunk(NamedTuple):
    """Columns are in the predicted order, and a row is a prefix of that order."""

    start_size: int
    """The prefix that is already verified."""
    base_size: int
    """The end of the first skip."""
    base_ceiling: float
    prefix_terms: Floats
    """Lower bounds."""
    terms: Floats
    """Before the base, only those of the likely non-members."""
    deviations: Floats


@compile_subroutine
def predict_order(
    criterion: Criterion, model: Model, start: Integers
) -> tuple[Integers, Floats, Floats]:
    """Return the columns in the order of their selection after the channels `start`, and the likely
    non-members' terms and deviations [prefix length, index in that order] until SOMP stops."""
    column_count = len(model.candidates)
    terms = np.zeros((2, min(column_count, criterion.max_support_size) + 1, column_count))
    state, workspace = np.zeros(column_count, np.bool_), create_workspace(model)
    columns = np.empty(column_count, np.int64)
    order, length, has_stopped = np.empty(column_count, np.int64), len(start), False
    for column, candidate in enumerate(model.candidates):
        index = find_value(start, candidate["channel"])
        if index >= 0:
            order[index], state[column], candidate["presence"] = column, True, 1.0
    for size in range(len(start), column_count + 1):
        if not has_stopped:
            likely = _list_columns(model, state, True, columns)
            predict_terms(
                criterion, model, workspace, state, likely, terms[0, size], terms[1, size]
            )
            length += 1
        best, best_rank, best_term = -1, -math.inf, -math.inf
        for column, candidate in enumerate(model.candidates):
            presence = candidate["presence"]
            term = terms[0, length - 1, column] if presence > 0.5 else presence
            rank = term
            if term >= criterion.threshold:
                rank += criterion.projection_count - _ORDER_SIGMA * terms[1, length - 1, column]
            if not state[column] and (best < 0 or rank > best_rank):
                best, best_rank, best_term = column, rank, term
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
def _list_columns(model: Model, state: Flags, is_selectable: bool, columns: Integers) -> Integers:
    """Return the likely non-members if `is_selectable`, or else all others, within `columns`."""
    count = 0
    for column, candidate in enumerate(model.candidates):
        columns[count] = column
        count += (candidate["presence"] > 0.5 and not state[column]) == is_selectable
    return columns[:count]


@compile_subroutine
def plan_trunk(
    criterion: Criterion,
    model: Model,
    terms: Floats,
    deviations: Floats,
    start_size: int,
    sigma: float,
) -> Trunk:
    """Return the first skip along the predicted order that holds if predictions err by `sigma`.

    Complete the `terms` and `deviations` of `predict_order` from that skip's end on.
    """
    risk = math.erfc(sigma / math.sqrt(2)) / 2
    length, column_count = terms.shape
    start, state = np.empty(column_count, np.bool_), np.empty(column_count, np.bool_)
    no_terms, prefix_terms = np.zeros(column_count), np.zeros(column_count)
    target_terms, columns = np.zeros(column_count), np.empty(column_count, np.int64)
    workspace, certain_count = create_workspace(model), 0
    for last in range(length - 1):
        certain_count += certain_count == last and model.candidates[last]["presence"] > 1 - risk
        prefix_terms[last] = terms[last, last] - sigma * deviations[last, last]
    for size in range(length - 1, start_size - 1, -1):
        for column in range(column_count):
            start[column], state[column] = column < start_size, column < size
        others = _list_columns(model, state, False, columns)
        predict_terms(criterion, model, workspace, state, others, terms[size], deviations[size])
        if not start_size < size <= certain_count:
            continue
        for column, candidate in enumerate(model.candidates):
            error = deviations[size, column] * (-sigma if column < size else 1.0)
            target_terms[column] = terms[size, column] * (candidate["presence"] > 0.5) + error
        ceiling = compute_skip_ceiling(
            criterion, start, no_terms, state, target_terms, prefix_terms
        )
        if ceiling:
            return Trunk(start_size, size, ceiling, prefix_terms, terms, deviations)
    return Trunk(start_size, start_size, math.inf, prefix_terms, terms, deviations)
