"""Samples SOMP's paths from the planner's model, and lists the states that would verify them.

Two things are uncertain. Which candidates are occupied is enumerated, as *hypotheses*. The error of
each predicted term is sampled, unless a hypothesis leaves no close contest.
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
    compile_inline,
    compile_leaf,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.arrays import count_flags, find_value, list_flagged
from spectrum_watch.recovery.kernels.bounds import (
    Criterion,
    compute_drift_variance,
    compute_margin,
    compute_skip_ceiling,
)
from spectrum_watch.recovery.kernels.model import (
    Model,
    Workspace,
    create_workspace,
    predict_terms,
    reorder_model,
)
from spectrum_watch.recovery.kernels.trunk import Trunk, plan_trunk, predict_order

_MAX_HYPOTHESIS_COUNT = 48
_MAX_TARGET_COUNT = 6  # Off the trunk, only a path's last states are targets of a skip.
_TAIL_LENGTH = 4  # The steps that decide the result if the earlier ones can be skipped.
_NOISE_PERSISTENCE = 0.85  # The correlation of a prediction's error between consecutive states.
_NOISE_SCALES = (1.0, 1.0, 1.8)  # A mixture, so that few samples reach rare states.
_NOISE_WEIGHTS = (1.25, 1.25, 0.5)
_CEILING_DRIFT_COUNT = 2.0  # How far under its prediction a state's ceiling is planned.
_GOLDEN_RATIO = 0.6180339887498949
_STEP_TYPE = np.dtype(
    [
        ("row", np.int64),  # Of the state.
        ("best", np.int64),  # The column that the path adds next, or -1.
        ("best_term", np.float64),  # Of the non-members.
        ("min_skip_start", np.int64),  # No skip from an earlier step can end here.
    ]
)


class Effort(NamedTuple):
    base_sigma: float
    """The prediction error that the first skip must tolerate."""
    sample_count: int
    step_count: int
    """The most steps over all paths. Sampling a long one hardly ever finds the true path."""
    state_count: int
    """The most states off the trunk to predict."""
    noise_scale: float = 1.0
    """A factor on the sampled errors. Above 1, the samples reach rarer states."""
    min_result_probability: float = math.inf
    """A state that is the result with this probability is planned with the threshold as its
    ceiling. The mean over its visits, which others get, is too high whenever SOMP stops there.
    Set it with a `noise_scale` over 1; it is unmeasured without one
    (journal/decisions/fusion/planner.md)."""


class Paths(NamedTuple):
    """The states that the verifier would need, over the sampled paths."""

    members: Flags
    terms: Floats
    deviations: Floats
    """The standard deviation of each predicted term."""
    visit_probabilities: Floats
    stop_probabilities: Floats
    """That the state ends a shortcut or the path, so that it must report its members."""
    contest_probabilities: Floats
    """That another candidate is near the threshold, so that the state must report those too."""
    ceilings: Floats
    is_trunk: Flags
    """The verifier needs the state if the predictions are exact."""
    last_row: int
    """The end of the trunk, whose states are the first rows."""


class _Sampler(NamedTuple):
    """The states that were predicted so far, and the latest path through them."""

    members: Flags
    terms: Floats
    deviations: Floats
    keys: Integers
    totals: Integers
    """The number of states, and of steps."""
    steps: NDArray[np.void]
    """Records of _STEP_TYPE."""
    start_members: Flags
    """The verified state."""
    path_terms: Floats
    """With noise, and 0 for an absent channel."""
    noise: Floats
    normals: Floats
    scratch: Floats
    contenders: Integers
    """The columns that are predicted off the trunk. The others keep the trunk's terms."""


@compile_entry_point
def forecast_paths(
    criterion: Criterion,
    model: Model,
    start: Integers,
    normals: Floats,
    effort: Effort,
    min_probability: float,
) -> tuple[NDArray[np.void], Paths]:
    """Return the model's candidates in the predicted order of selection, and the sampled paths,
    which have them as columns and continue from the verified channels `start`. Noise is taken from
    `normals`. A hypothesis under `min_probability` is ignored."""
    order, terms, deviations = predict_order(criterion, model, start)
    model, column_count = reorder_model(model, order), len(order)
    presences = np.empty(column_count)
    for column, candidate in enumerate(model.candidates):
        presences[column] = candidate["presence"]
    trunk = plan_trunk(criterion, model, terms, deviations, len(start), effort.base_sigma)
    hypotheses, weights = _list_hypotheses(criterion, trunk, presences, min_probability)
    max_row_count = len(terms) - trunk.base_size + effort.state_count
    sampler = _create_sampler(criterion, trunk, hypotheses, max_row_count, normals)
    workspace = create_workspace(model)
    # By kind of path, and by state: visits, stops, summed ceilings, contests and results.
    counts = np.zeros((3, 5, len(sampler.keys)))

    # Each hypothesis is first followed without noise. Samples then share the weight that is left.
    sampled_weight = left_weight = 0.0
    for index in range(len(weights) + effort.sample_count):
        is_sample, kind = index >= len(weights), index % len(_NOISE_SCALES)
        if sampler.totals[0] >= max_row_count or sampler.totals[1] >= effort.step_count:
            break
        if is_sample and not left_weight:
            break
        chosen = _draw_index(weights, left_weight, index) if is_sample else index
        is_present, scale = hypotheses[chosen], effort.noise_scale * _NOISE_SCALES[kind] * is_sample
        weight = _NOISE_WEIGHTS[kind] if is_sample else weights[index]
        forced_size = 0
        while forced_size < len(terms) - 1 - _TAIL_LENGTH and is_present[forced_size]:
            forced_size += 1
        length = _follow_path(
            criterion, model, workspace, trunk, sampler, is_present, scale, forced_size
        )
        if not is_sample:
            sigma = effort.base_sigma
            if _find_first_skip(criterion, trunk, sampler, length, sigma)[0] < length - 1:
                weight = min(weight, 2 / effort.sample_count)
            weights[index] -= weight
            left_weight += weights[index]
        sampled_weight += weight * is_sample
        tally = counts[2 if is_sample else min(index, 1)]
        step, ceiling = _find_first_skip(criterion, trunk, sampler, length, 0.0)
        if step >= 0:
            _count_visits(criterion, trunk, sampler, step, ceiling, length, weight, tally)
        else:
            is_affordable = sampler.totals[0] < max_row_count - effort.state_count // 3
            if forced_size > trunk.base_size and is_sample and is_affordable:
                length = _follow_path(
                    criterion, model, workspace, trunk, sampler, is_present, scale, 0
                )
            _count_visits(criterion, trunk, sampler, 0, trunk.base_ceiling, length, weight, tally)
        tally[4, sampler.steps[length - 1]["row"]] += weight

    row_count, totals = sampler.totals[0], counts[1]
    is_trunk = np.empty(row_count, np.bool_)
    for row in range(row_count):
        is_trunk[row] = counts[0, 0, row] > 0
        for kind in range(len(totals)):
            sampled = counts[2, kind, row] * left_weight / max(sampled_weight, 1e-9)
            totals[kind, row] += counts[0, kind, row] + sampled
        ceiling = totals[2, row] / max(totals[0, row], 1e-30)
        dimension = criterion.projection_count - count_flags(sampler.members[row])
        drift = math.sqrt(compute_drift_variance(criterion, ceiling, dimension))
        totals[2, row] = max(ceiling - _CEILING_DRIFT_COUNT * drift, criterion.threshold)
        if totals[4, row] >= effort.min_result_probability:
            totals[2, row] = criterion.threshold
    return model.candidates, Paths(
        sampler.members[:row_count], sampler.terms[:row_count], sampler.deviations[:row_count],
        totals[0][:row_count], totals[1][:row_count], totals[3][:row_count], totals[2][:row_count],
        is_trunk, len(terms) - 1 - trunk.base_size,
    )  # fmt: skip


@compile_entry_point
def predict_members(candidates: NDArray[np.void], paths: Paths, contributor_count: int) -> Floats:
    """Return the channels at the end of the trunk, and their scores."""
    members = np.empty((2, count_flags(paths.members[paths.last_row])))
    for column in range(members.shape[1]):
        members[0, column] = candidates[column]["channel"]
        excess = paths.terms[paths.last_row, column] - 1
        members[1, column] = excess * math.sqrt(contributor_count / 2)
    return members


@compile_subroutine
def _list_hypotheses(
    criterion: Criterion, trunk: Trunk, presences: Floats, min_probability: float
) -> tuple[Flags, Floats]:
    """Return which candidates are occupied under each likely hypothesis, and its probability."""
    hypotheses = np.empty((_MAX_HYPOTHESIS_COUNT, len(presences)), np.bool_)
    weights, odds = np.ones(len(hypotheses)), np.zeros(len(presences))
    likeliest_probability = 1.0
    for column, presence in enumerate(presences):
        hypotheses[0, column] = presence > 0.5
        upper_term = trunk.terms[-1, column] + 2 * trunk.deviations[-1, column]
        if column >= trunk.base_size and upper_term > criterion.threshold:
            odds[column] = min(presence, 1 - presence) / max(presence, 1 - presence)
            likeliest_probability *= max(presence, 1 - presence)
    min_weight, count = min_probability / max(likeliest_probability, 0.2), 0
    while not 0 < count < len(weights):
        count = 1
        for column, factor in enumerate(odds):
            for index in range(count if factor >= min_weight else 0):
                if weights[index] * factor >= min_weight and count < len(weights):
                    for other in range(len(presences)):
                        hypotheses[count, other] = hypotheses[index, other] ^ (other == column)
                    weights[count], count = weights[index] * factor, count + 1
        min_weight *= 1.5
    total = 0.0
    for index in range(count):
        total += weights[index]
    for index in range(count):
        weights[index] /= total
    return hypotheses[:count], weights[:count]


@compile_leaf
def _draw_index(weights: Floats, total: float, sample: int) -> int:
    remainder = total * (sample * _GOLDEN_RATIO % 1)
    for index, weight in enumerate(weights):
        remainder -= weight
        if remainder < 0:
            return index
    return 0


@compile_subroutine
def _create_sampler(
    criterion: Criterion, trunk: Trunk, hypotheses: Flags, max_row_count: int, normals: Floats
) -> _Sampler:
    """Return a sampler that holds the trunk's states from the base on."""
    column_count, max_length = trunk.terms.shape[1], criterion.max_support_size + 1
    size = max_row_count + 2 * max_length, column_count
    is_contender = np.zeros(column_count, np.bool_)
    for is_present in hypotheses:
        for column in range(trunk.base_size, column_count):
            is_contender[column] |= is_present[column]
    sampler = _Sampler(
        np.empty(size, np.bool_), np.empty(size), np.empty(size), np.empty(size[0], np.int64),
        np.zeros(2, np.int64), np.empty(max_length - trunk.base_size, _STEP_TYPE),
        np.zeros(column_count, np.bool_), np.empty((max_length, column_count)),
        np.zeros(column_count), normals, np.zeros((3, column_count)), list_flagged(is_contender),
    )  # fmt: skip
    for column in range(trunk.start_size):
        sampler.start_members[column] = True
    key, sampler.totals[0] = 0, len(trunk.terms) - trunk.base_size
    for row in range(sampler.totals[0]):
        for column in range(column_count):
            sampler.members[row, column] = column < trunk.base_size + row
            sampler.terms[row, column] = trunk.terms[trunk.base_size + row, column]
            sampler.deviations[row, column] = trunk.deviations[trunk.base_size + row, column]
        sampler.keys[row] = key
        key ^= _hash_column(trunk.base_size + row)
    return sampler


@compile_leaf
def _hash_column(column: int) -> int:
    bits = (column + 1) * 0x1E3779B97F4A7C15
    return (bits ^ bits >> 29) * 0x3F58476D1CE4E5B9


@compile_leaf
def _follow_path(
    criterion: Criterion,
    model: Model,
    workspace: Workspace,
    trunk: Trunk,
    sampler: _Sampler,
    is_present: Flags,
    scale: float,
    forced_size: int,
) -> int:
    """Run SOMP from the base with `scale` times the predictions' noise, but keep to the trunk up
    to `forced_size`. Return the number of states."""
    noise, totals, column_count = sampler.noise, sampler.totals, len(is_present)
    key = length = best = row = 0
    while best >= 0 and length < len(sampler.steps):
        size, previous = trunk.base_size + length, row
        is_on_trunk = size < len(trunk.terms) and sampler.keys[length] == key
        row = length if is_on_trunk else find_value(sampler.keys[: totals[0]], key)
        if row < 0:
            row, totals[0] = totals[0], totals[0] + 1
            sampler.keys[row], trunk_row = key, min(size, len(trunk.terms) - 1)
            for column in range(column_count):
                sampler.members[row, column] = sampler.members[previous, column] or column == best
                sampler.terms[row, column] = trunk.terms[trunk_row, column]
                sampler.deviations[row, column] = trunk.deviations[trunk_row, column]
            predict_terms(
                criterion, model, workspace, sampler.members[row], sampler.contenders,
                sampler.terms[row], sampler.deviations[row],
            )  # fmt: skip
        if size >= forced_size or not length:
            persistence = _NOISE_PERSISTENCE if length else 0.0
            innovation = scale * math.sqrt(1 - persistence * persistence)
            offset = (totals[1] + length) * 67 % (len(sampler.normals) - column_count)
            normals = sampler.normals[offset:]
            for column in range(column_count):
                noise[column] = persistence * noise[column] + innovation * normals[column]
        state, terms = sampler.members[row], sampler.path_terms[length]
        for column in range(column_count):
            term = sampler.terms[row, column] + noise[column] * sampler.deviations[row, column]
            terms[column] = term * is_present[column]
        best, best_term = -1, 0.0
        for column in sampler.contenders:
            if terms[column] * (not state[column]) > best_term:
                best, best_term = column, terms[column]
        best = size if size < forced_size else best if best_term > criterion.threshold else -1
        step = sampler.steps[length]
        step["row"], step["best"], step["best_term"] = row, best, best_term
        step["min_skip_start"] = _find_min_skip_start(criterion, sampler.steps, length, size, terms)
        key, length = key ^ _hash_column(best), length + 1
    totals[1] += length
    return length


@compile_inline
def _find_min_skip_start(
    criterion: Criterion, steps: NDArray[np.void], target: int, size: int, terms: Floats
) -> int:
    """Return the first step from which a skip to step `target`, with `size` members and `terms`,
    is worth testing: each channel that it adds must win a contest by the margin, even as the last.
    """
    level = max(steps[target]["best_term"], criterion.threshold)
    min_term = level + compute_margin(criterion, level, criterion.projection_count - size, 1)
    while target and terms[steps[target - 1]["best"]] >= min_term:
        target -= 1
    return target


@compile_leaf
def _find_first_skip(
    criterion: Criterion,
    trunk: Trunk,
    sampler: _Sampler,
    length: int,
    sigma: float,
) -> tuple[int, float]:
    """Return the last of the path's final steps that one skip from the verified state reaches, or
    -1, and the skip's ceiling. With a positive `sigma`, every term is that much less favourable,
    and the skip must end where SOMP stops."""
    no_terms, terms, prefix_terms = sampler.scratch[0], sampler.scratch[1], sampler.scratch[2]
    for column in range(len(trunk.terms) - 1):
        error = (sampler.noise[column] - max(sigma, 1.0)) * trunk.deviations[column, column]
        prefix_terms[column] = trunk.terms[column, column] + error
    for step in range(length - 1, max(length - 1 - (1 if sigma else _MAX_TARGET_COUNT), -1), -1):
        if sampler.steps[step]["min_skip_start"]:
            continue
        row = sampler.steps[step]["row"]
        target = sampler.members[row]
        for column, is_member in enumerate(target):
            term = sampler.path_terms[step, column]
            error = sigma * sampler.deviations[row, column] * (term > 0)
            terms[column] = term - error if is_member else term + error
            if sigma and terms[column] > criterion.threshold and not is_member:
                return -1, 0.0
        ceiling = compute_skip_ceiling(
            criterion, sampler.start_members, no_terms, target, terms, prefix_terms
        )
        if ceiling:
            return step, ceiling
    return -1, 0.0


@compile_leaf
def _add_visit(
    counts: Floats, row: int, weight: float, is_stop: bool, is_contested: bool, ceiling: float
) -> None:
    counts[3, row] += weight * is_contested
    counts[0, row] += weight
    counts[1, row] += weight * is_stop
    counts[2, row] += weight * ceiling


@compile_leaf
def _count_visits(
    criterion: Criterion,
    trunk: Trunk,
    sampler: _Sampler,
    step: int,
    ceiling: float,
    length: int,
    weight: float,
    counts: Floats,
) -> None:
    """Add the states that the verifier's steps and skips need on the latest path to `counts`,
    after a first skip to `step` with `ceiling`."""
    members, steps, terms = sampler.members, sampler.steps, sampler.path_terms
    is_target = trunk.base_size + step > trunk.start_size
    # These skips depend only on the contenders, in the dimensions that the base leaves.
    first, end = trunk.base_size, sampler.contenders[-1] + 1 if len(sampler.contenders) else 0
    reduced = Criterion(criterion.projection_count - first, *criterion[1:])
    while step < length:
        row, best_term = steps[step]["row"], steps[step]["best_term"]
        size, is_stop = trunk.base_size + step, is_target or step == length - 1
        target, skip_ceiling = length, 0.0
        while target > step + 2 and not skip_ceiling:
            target -= 1
            target_row = steps[target]["row"]
            is_on_trunk = trunk.base_size + target_row < len(trunk.terms)
            is_target_eligible = is_on_trunk or target >= length - _MAX_TARGET_COUNT
            if is_target_eligible and step >= steps[target]["min_skip_start"]:
                skip_ceiling = compute_skip_ceiling(
                    reduced, members[row, first:end], terms[step, first:end],
                    members[target_row, first:end], terms[target, first:end],
                    trunk.prefix_terms[first:end],
                )  # fmt: skip
        if size > trunk.start_size or not skip_ceiling:  # A first skip needs no start terms.
            is_contested = best_term - 1 > (criterion.threshold - 1) / 2
            ceiling = min(ceiling, max(best_term, criterion.threshold))
            _add_visit(counts, row, weight, is_stop, is_contested, ceiling)
        is_target = skip_ceiling > 0
        step, ceiling = (target, skip_ceiling) if is_target else (step + 1, math.inf)
