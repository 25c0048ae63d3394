"""Predicts the terms at any state from the nearest measured ones, and samples SOMP's paths.

Only the planner uses it, so an error here costs bytes or iterations, never a channel. The model
gives each channel a power in units of the noise. Its share of the residual is its power over the
sum of the noise and all unfitted powers.
"""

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
from spectrum_watch.recovery.kernels.bounds import Criterion, compute_skip_ceiling

Singles = NDArray[np.float32]

MAX_SAMPLE_COUNT = 256
_MAX_SAMPLED_STATE_COUNT = 384
_MAX_SAMPLED_STEP_COUNT = 1200
_NOISE_PERSISTENCE = 0.85  # The correlation of a prediction's error between consecutive states.
_GOLDEN_RATIO = 0.6180339887498949


class Model(NamedTuple):
    """What was measured. A row is a state and a column is a channel."""

    members: Singles
    """1 for a fitted channel, else 0."""
    row_powers: Singles
    """The power that each term implies."""
    uncertainties: Singles
    """Each term's variance, in units of 4 * term / L. Infinite if it was not measured."""
    powers: Floats
    distances: Singles
    """The uncertainty that fitting the channel adds to the other terms."""
    presences: Floats
    """The probability that the channel is occupied."""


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


@compile_subroutine
def _predict_terms(
    criterion: Criterion, model: Model, state: Flags, terms: Floats, deviations: Floats
) -> None:
    """Write each channel's term at `state`, leave-one-out for a member, and its deviation."""
    members = state.astype(np.float32)
    sums = np.zeros((3, len(state)), np.float32)
    for row in range(len(model.members)):
        distance = np.float32(1e-4)
        for column in range(len(state)):
            distance += abs(model.members[row, column] - members[column]) * model.distances[column]
        for column in range(len(state)):
            own = abs(model.members[row, column] - members[column]) * model.distances[column]
            precision = np.float32(1) / (model.uncertainties[row, column] + (distance - own))
            cube = precision * precision * precision
            sums[0, column] += cube
            sums[1, column] += cube * precision
            sums[2, column] += cube * precision * model.row_powers[row, column]
    dimension, unfitted_power = criterion.projection_count - 1, 1.0
    for column in range(len(state)):
        dimension -= state[column]
        unfitted_power += (1 - members[column]) * model.powers[column]
    for column in range(len(state)):
        uncertainty = sums[0, column] / (sums[1, column] + 1e-30)
        power = sums[2, column] / (sums[1, column] + 1e-30)
        other_power = unfitted_power - (1 - members[column]) * model.powers[column]
        excess = power / (power + other_power) * (dimension + members[column])
        variance = 4 * (1 + excess) * min(uncertainty, 1.5) / criterion.contributor_count
        terms[column] = 1 + excess
        deviations[column] = math.sqrt(variance + (excess * min(0.1 * uncertainty, 0.2)) ** 2)


@compile_entry_point
def predict_order(criterion: Criterion, model: Model) -> tuple[Integers, int, Floats, Floats]:
    """Return the columns in the order of their selection, how many SOMP selects, and the terms and
    deviations [prefix length, column] along that order."""
    column_count = len(model.powers)
    length = min(column_count, criterion.max_support_size)
    terms, deviations = np.empty((length + 1, column_count)), np.empty((length + 1, column_count))
    state = np.zeros(column_count, np.bool_)
    order = np.empty(column_count, np.int64)
    selected_count = length
    for size in range(column_count + 1):
        if size <= length:
            _predict_terms(criterion, model, state, terms[size], deviations[size])
        best, best_term = -1, -math.inf
        for column, presence in enumerate(model.presences):
            term = terms[min(size, length), column] if presence > 0.5 else presence
            if not state[column] and term > best_term:
                best, best_term = column, term
        if best_term < criterion.threshold:
            selected_count = min(selected_count, size)
        if best >= 0:
            order[size], state[best] = best, True
    return order, selected_count, terms, deviations


@compile_entry_point
def find_base_size(
    criterion: Criterion,
    terms: Floats,
    deviations: Floats,
    presences: Floats,
    maskings: Floats,
    sigma: float,
) -> tuple[int, float]:
    """Return the longest prefix that one skip reaches even if predictions err by `sigma`, and the
    skip's ceiling. `terms` and `deviations` have one row per prefix length."""
    risk = math.erfc(sigma / math.sqrt(2)) / 2
    empty, state = np.zeros(len(presences), np.bool_), np.zeros(len(presences), np.bool_)
    no_terms, prefix_terms = np.zeros(len(presences)), np.zeros(len(presences))
    target_terms = np.empty(len(presences))
    result = 0, math.inf
    for size in range(1, len(terms)):
        last = size - 1
        if presences[last] < 1 - risk:
            break
        state[last], prefix_terms[last] = True, terms[last, last] - sigma * deviations[last, last]
        for column in range(len(state)):
            term = (
                terms[size, column]
                + (-sigma if column < size else sigma) * deviations[size, column]
            )
            target_terms[column] = term if presences[column] > risk else 0.0
        ceiling = compute_skip_ceiling(
            criterion, empty, no_terms, state, target_terms, prefix_terms, maskings
        )
        if ceiling:
            result = size, ceiling
    return result


@compile_entry_point
def sample_paths(
    criterion: Criterion,
    model: Model,
    base: tuple[int, float],
    prefix_terms: Floats,
    maskings: Floats,
    normals: Floats,
) -> Paths:
    """Run SOMP from the prefix `base` on predictions with noise, which is taken from `normals`."""
    column_count, max_length = len(model.powers), criterion.max_support_size - base[0] + 1
    capacity = _MAX_SAMPLED_STATE_COUNT + max_length
    members = np.empty((capacity, column_count), np.bool_)
    terms, deviations = np.empty(members.shape), np.empty(members.shape)
    counts, keys = np.zeros((3, capacity)), np.empty(capacity, np.int64)
    rows, noisy_terms = np.empty(max_length, np.int64), np.empty((max_length, column_count))
    noise, is_present = np.empty(column_count), np.empty(column_count, np.bool_)
    state, column_keys = np.empty(column_count, np.bool_), normals.view(np.int64)
    row_count = step_count = sample_count = last_row = 0
    while (
        sample_count < MAX_SAMPLE_COUNT
        and row_count < _MAX_SAMPLED_STATE_COUNT
        and step_count < _MAX_SAMPLED_STEP_COUNT
    ):
        for column in range(column_count):
            uniform = sample_count * _GOLDEN_RATIO + normals[column] if sample_count else 0.5
            is_present[column] = model.presences[column] > uniform - math.floor(uniform)
            state[column], noise[column] = column < base[0], 0
        key = length = best = 0
        while best >= 0 and length < max_length:
            row = _find_key(keys[:row_count], key)
            if row == row_count:
                keys[row], row_count = key, row_count + 1
                for column in range(column_count):
                    members[row, column] = state[column]
                _predict_terms(criterion, model, state, terms[row], deviations[row])
            kept = _NOISE_PERSISTENCE if length else 0.0
            added = math.sqrt(1 - kept * kept) if sample_count else 0.0
            fresh = normals[step_count * column_count % (len(normals) - column_count) :]
            best, best_term = -1, criterion.threshold
            for column in range(column_count):
                noise[column] = kept * noise[column] + added * fresh[column]
                term = terms[row, column] + noise[column] * deviations[row, column]
                term = noisy_terms[length, column] = term * is_present[column]
                if not state[column] and term > best_term:
                    best, best_term = column, term
            rows[length], length, step_count = row, length + 1, step_count + 1
            if best >= 0:
                state[best], key = True, key ^ column_keys[best]
        _count_visits(
            criterion, members, rows[:length], noisy_terms, prefix_terms, maskings, base[1], counts
        )
        last_row = last_row if sample_count else rows[length - 1]
        sample_count += 1
    visits, stops, ceilings = counts[0, :row_count], counts[1, :row_count], counts[2, :row_count]
    return Paths(
        members[:row_count], terms[:row_count], deviations[:row_count], visits / sample_count,
        stops / sample_count, ceilings / np.maximum(visits, 1), last_row,
    )  # fmt: skip


@compile_leaf
def _find_key(keys: Integers, key: int) -> int:
    """Return the index of `key`, or the length of `keys`, by a reduction that vectorises."""
    found = len(keys)
    for index in range(len(keys)):
        found = min(found, index if keys[index] == key else len(keys))
    return found


@compile_subroutine
def _count_visits(
    criterion: Criterion,
    members: Flags,
    rows: Integers,
    terms: Floats,
    prefix_terms: Floats,
    maskings: Floats,
    ceiling: float,
    counts: Floats,
) -> None:
    """Add the visits, stops and ceilings of the verifier on one sampled path to `counts`."""
    step, is_target = 0, ceiling < math.inf
    while step < len(rows):
        row, best_term = rows[step], criterion.threshold
        for column in range(members.shape[1]):
            best_term = max(best_term, 0.0 if members[row, column] else terms[step, column])
        counts[0, row] += 1
        counts[1, row] += is_target or step == len(rows) - 1
        counts[2, row] += min(ceiling, best_term)
        target, ceiling = len(rows), 0.0
        while target > step + 2 and not ceiling:
            target -= 1
            ceiling = compute_skip_ceiling(
                criterion, members[row], terms[step], members[rows[target]], terms[target],
                prefix_terms, maskings,
            )  # fmt: skip
        step, is_target = target if ceiling else step + 1, ceiling > 0
        ceiling = ceiling or math.inf
