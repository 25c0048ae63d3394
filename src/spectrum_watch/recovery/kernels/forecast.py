"""Samples SOMP's paths from the planner's model, and lists the states that would verify them."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_entry_point,
    compile_leaf,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.bounds import (
    Criterion,
    compute_skip_ceiling,
    find_reordering_end,
)
from spectrum_watch.recovery.kernels.model import (
    Model,
    create_workspace,
    predict_terms,
    reorder_model,
)

_MAX_PREDICTED_ENTRY_COUNT = 400_000  # The model entries that sampling may read.
_MAX_SAMPLED_STATE_COUNT = 96
_MAX_SAMPLED_STEP_COUNT = 500
_MAX_TARGET_COUNT = 6  # Only a path's last states are tried as the target of a skip.
_NOISE_PERSISTENCE = 0.85  # The correlation of a prediction's error between consecutive states.
_REORDERING_SIGMA = 0.7
_GOLDEN_RATIO = 0.6180339887498949


class Trunk(NamedTuple):
    """The verifier's shortcuts between prefixes of the predicted order."""

    base_size: int
    """The end of the first skip."""
    base_ceiling: float
    reordering_ends: Integers
    """By prefix length, the length at which a reordering from there ends, or the same length."""
    prefix_terms: Floats
    """Lower bounds."""
    terms: Floats
    deviations: Floats


class Paths(NamedTuple):
    """The states that the verifier would need, over the sampled paths."""

    members: Flags
    terms: Floats
    deviations: Floats
    """The standard deviation of each predicted term."""
    visit_probabilities: Floats
    stop_probabilities: Floats
    """That the state ends a skip or the path, so that it must report its members."""
    ceilings: Floats
    last_row: int
    """The end of the path without noise."""


@compile_entry_point
def forecast_paths(
    criterion: Criterion,
    base_criterion: Criterion,
    model: Model,
    normals: Floats,
    base_sigma: float,
    max_sample_count: int,
) -> tuple[NDArray[np.void], Paths]:
    """Return the model's candidates in the predicted order of selection, and the sampled paths,
    which have them as columns."""
    order, terms, deviations = _predict_order(criterion, model)
    model = reorder_model(model, order)
    presences, maskings = np.empty(len(order)), np.empty(len(order))
    for column, candidate in enumerate(model.candidates):
        presences[column], maskings[column] = candidate["presence"], candidate["masking"]
    trunk = _plan_trunk(
        criterion, base_criterion, terms, deviations, presences, maskings, base_sigma
    )
    paths = _sample_paths(criterion, model, trunk, presences, maskings, normals, max_sample_count)
    return model.candidates, paths


@compile_subroutine
def _predict_order(criterion: Criterion, model: Model) -> tuple[Integers, Floats, Floats]:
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
def _plan_trunk(
    criterion: Criterion,
    base_criterion: Criterion,
    terms: Floats,
    deviations: Floats,
    presences: Floats,
    maskings: Floats,
    sigma: float,
) -> Trunk:
    """Return the shortcuts along the predicted order that hold if predictions err by `sigma`.

    `terms` and `deviations` have one row per prefix length.
    """
    risk = math.erfc(sigma / math.sqrt(2)) / 2
    length, column_count = terms.shape
    members, likely_terms = np.zeros(terms.shape, np.bool_), np.zeros(terms.shape)
    errors = np.zeros(terms.shape)
    no_terms, prefix_terms = np.zeros(column_count), np.zeros(column_count)
    target_terms = np.zeros(column_count)
    base_size, base_ceiling, is_certain = 0, math.inf, True
    for size in range(length):
        for column, presence in enumerate(presences):
            term, deviation = terms[size, column], deviations[size, column]
            members[size, column] = column < size
            if presence > 0.5:
                likely_terms[size, column] = term
                errors[size, column] = _REORDERING_SIGMA * deviation
            if column < size:
                target_terms[column] = term - sigma * deviation
            else:
                target_terms[column] = term + deviation if presence > 0.1 else 0.0
        if size:
            last = size - 1
            is_certain &= presences[last] > 1 - risk
            prefix_terms[last] = terms[last, last] - sigma * deviations[last, last]
            ceiling = compute_skip_ceiling(
                base_criterion,
                members[0],
                no_terms,
                members[size],
                target_terms,
                prefix_terms,
                maskings,
            )
            if ceiling and is_certain:
                base_size, base_ceiling = size, ceiling
    ends = np.empty(length, np.int64)
    for size in range(length):
        ends[size] = size
    size = base_size
    while size < length:
        ends[size] += find_reordering_end(criterion, members, likely_terms, errors, ends[size:])
        size = max(ends[size], size + 1)
    return Trunk(base_size, base_ceiling, ends, prefix_terms, terms, deviations)


@compile_subroutine
def _sample_paths(
    criterion: Criterion,
    model: Model,
    trunk: Trunk,
    presences: Floats,
    maskings: Floats,
    normals: Floats,
    max_sample_count: int,
) -> Paths:
    """Run SOMP from the base on predictions with noise, which is taken from `normals`."""
    column_count, max_length = len(presences), criterion.max_support_size - trunk.base_size + 1
    affordable_count = _MAX_PREDICTED_ENTRY_COUNT // (model.members.size + 1) + 1
    max_row_count = (
        len(trunk.terms) + min(affordable_count, _MAX_SAMPLED_STATE_COUNT) - trunk.base_size
    )
    capacity = max_row_count + max_length
    members = np.empty((capacity, column_count), np.bool_)
    terms, deviations = np.empty(members.shape), np.empty(members.shape)
    counts, keys = np.zeros((3, capacity)), np.empty(capacity, np.int64)
    rows, noisy_terms = np.empty(max_length, np.int64), np.empty((max_length, column_count))
    noise, is_present = np.empty(column_count), np.empty(column_count, np.bool_)
    state, column_keys = np.empty(column_count, np.bool_), normals.view(np.int64)
    workspace = create_workspace(model)
    row_count = step_count = sample_count = last_row = 0
    while (
        sample_count < max_sample_count
        and row_count < max_row_count
        and step_count < _MAX_SAMPLED_STEP_COUNT
    ):
        for column in range(column_count):
            uniform = sample_count * _GOLDEN_RATIO + normals[column] if sample_count else 0.5
            is_present[column] = presences[column] > uniform - math.floor(uniform)
            state[column], noise[column] = column < trunk.base_size, 0
        key = length = best = reordering_end = 0
        while best >= 0 and length < max_length:
            row, size = _find_key(keys[:row_count], key), trunk.base_size + length
            if row == row_count:
                keys[row], row_count = key, row_count + 1
                for column in range(column_count):
                    members[row, column] = state[column]
                if sample_count or size >= len(trunk.terms):
                    predict_terms(criterion, model, workspace, state, terms[row], deviations[row])
                else:
                    for column in range(column_count):
                        terms[row, column] = trunk.terms[size, column]
                        deviations[row, column] = trunk.deviations[size, column]
            # The first sample follows the order, so its rows are the prefixes.
            is_forced = size < reordering_end
            if row == length and size < len(trunk.reordering_ends):
                reordering_end = max(reordering_end, trunk.reordering_ends[size])
            if not is_forced:
                fresh = normals[step_count * column_count % (len(normals) - column_count) :]
                _advance_noise(noise, fresh, _NOISE_PERSISTENCE if length else 0.0)
                step_count += 1
            best, best_term = -1, criterion.threshold
            for column in range(column_count):
                term = (
                    terms[row, column]
                    + (sample_count > 0) * noise[column] * deviations[row, column]
                )
                term = noisy_terms[length, column] = term * is_present[column]
                if not state[column] and term > best_term:
                    best, best_term = column, term
            best = size if size < reordering_end else best
            rows[length], length = row, length + 1
            if best >= 0:
                state[best], key = True, key ^ column_keys[best]
        _count_visits(criterion, members, rows[:length], noisy_terms, trunk, maskings, counts)
        last_row = last_row if sample_count else rows[length - 1]
        sample_count += 1
    for row in range(row_count):
        counts[2, row] /= max(counts[0, row], 1)
        counts[0, row] /= sample_count
        counts[1, row] /= sample_count
    return Paths(
        members[:row_count], terms[:row_count], deviations[:row_count], counts[0][:row_count],
        counts[1][:row_count], counts[2][:row_count], last_row,
    )  # fmt: skip


@compile_leaf
def _advance_noise(noise: Floats, normals: Floats, persistence: float) -> None:
    scale = math.sqrt(1 - persistence * persistence)
    for column in range(len(noise)):
        noise[column] = persistence * noise[column] + scale * normals[column]


@compile_leaf
def _find_key(keys: Integers, key: int) -> int:
    """Return the index of `key`, or the length of `keys`, by a reduction that vectorises."""
    found = len(keys)
    for index in range(len(keys)):
        found = min(found, index if keys[index] == key else len(keys))
    return found


@compile_leaf
def _count_visits(
    criterion: Criterion,
    members: Flags,
    rows: Integers,
    terms: Floats,
    trunk: Trunk,
    maskings: Floats,
    counts: Floats,
) -> None:
    """Add the visits, stops and ceilings of the verifier on one sampled path to `counts`."""
    step, ceiling, is_target, reordering_end = 0, trunk.base_ceiling, trunk.base_size > 0, -1
    while step < len(rows):
        row, best_term = rows[step], criterion.threshold
        for column in range(members.shape[1]):
            best_term = max(best_term, 0.0 if members[row, column] else terms[step, column])
        size, is_inside = trunk.base_size + step, step < reordering_end
        is_stop = is_target or step in (reordering_end, len(rows) - 1)
        if row == step and size < len(trunk.reordering_ends) and trunk.reordering_ends[size] > size:
            reordering_end = trunk.reordering_ends[size] - trunk.base_size
        target, skip_ceiling = len(rows), 0.0
        first_target = max(step + 2, len(rows) - _MAX_TARGET_COUNT)
        while target > first_target and not (skip_ceiling or is_inside):
            target -= 1
            skip_ceiling = compute_skip_ceiling(
                criterion, members[row], terms[step], members[rows[target]], terms[target],
                trunk.prefix_terms, maskings,
            )  # fmt: skip
        if size or not skip_ceiling:  # A skip from the empty state needs no terms there.
            counts[0, row] += 1
            counts[1, row] += is_stop
            counts[2, row] += min(ceiling, best_term)
        is_target = skip_ceiling > 0
        step, ceiling = (target, skip_ceiling) if is_target else (step + 1, math.inf)
