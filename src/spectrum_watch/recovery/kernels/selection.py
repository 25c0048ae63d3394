"""Chooses which of the sampled states and candidates a query holds, for the planner."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.arrays import (
    count_extra,
    count_flags,
    count_members,
    find_maximum,
    take_items,
    take_rows,
)
from spectrum_watch.recovery.kernels.bounds import Criterion, compute_term_floor
from spectrum_watch.recovery.kernels.forecast import Paths
from spectrum_watch.recovery.query import (
    MAX_TERM_BYTE_COUNT,
    REPORT_MEMBERS,
    REPORT_NON_MEMBERS,
    REPORT_UNORDERED,
)

_MAX_UNORDERED_ROW_COUNT = 24


class Selection(NamedTuple):
    """The chosen states, the likeliest first."""

    states: Flags
    reports: Integers
    ceilings: Floats
    probabilities: Floats
    is_ordered: Flags
    """By column of `states`."""


@compile_subroutine
def select_states(
    criterion: Criterion,
    paths: Paths,
    candidates: NDArray[np.void],
    price: float,
    max_byte_count: int,
    trunk_weight: float,
    min_presence: float,
) -> Selection:
    """Return the states whose probability times `price` exceeds their size.

    A state on the path without noise counts against `max_byte_count` with `trunk_weight`.
    A candidate near a ceiling is measured in every state if its presence exceeds `min_presence`.
    """
    max_ordered_count = min(criterion.projection_count * 7 // 8, criterion.projection_count - 2)
    sizes, is_ordered = count_members(paths.members), np.zeros(len(candidates), np.bool_)
    member_count = 0
    for column in range(len(candidates)):
        presence = 0.0
        for row, probability in enumerate(paths.visit_probabilities):
            presence += probability * paths.members[row, column]
        member_count += presence * price > 2 * sizes[paths.last_row]
    priorities = paths.visit_probabilities.copy()
    for row in range(paths.last_row):
        priorities[row] += paths.is_trunk[row]
    priorities[paths.last_row] = 3  # The next plan needs its terms in any case.
    rows, reports = np.empty(len(sizes), np.int64), np.empty(len(sizes), np.int64)
    count, contested_count, weighted_size, total_size = 0, 0, 0.0, 0
    for _ in range(len(sizes)):
        row = find_maximum(priorities)
        priority, priorities[row] = priorities[row], -1
        is_stop = not count or paths.stop_probabilities[row] * price >= sizes[row] + 2
        size = 2 * max(member_count - sizes[row], 0) + 2
        is_contested = not (count and is_stop) or paths.contest_probabilities[row] * price >= size
        size = is_contested * size + is_stop * (sizes[row] + 2)
        added_count = count_extra(paths.members[row], is_ordered)
        if priority * price < size + added_count * (2 * contested_count + 1) and count:
            continue
        weighted_size += size * (trunk_weight if priority > 1 else 1.0)
        total_size += size
        ordered_count = count_flags(is_ordered) + added_count
        is_too_large = weighted_size > max_byte_count or total_size > MAX_TERM_BYTE_COUNT // 4
        if count and (is_too_large or ordered_count > max_ordered_count):
            break
        rows[count], contested_count = row, contested_count + is_contested
        reports[count] = is_contested * REPORT_NON_MEMBERS | is_stop * REPORT_MEMBERS
        for column in range(len(candidates)):
            is_ordered[column] |= paths.members[row, column]
        count += 1

    rows = rows[:count]
    selection = Selection(
        take_rows(paths.members, rows), reports[:count], take_items(paths.ceilings, rows),
        take_items(paths.visit_probabilities, rows), is_ordered,
    )  # fmt: skip
    # Each one adds a precise term to every state.
    rival_count = min(
        max_ordered_count - count_flags(is_ordered), MAX_TERM_BYTE_COUNT // 16 // count
    )
    for column, candidate in enumerate(candidates):
        is_close = candidate["peak_term"] >= criterion.threshold
        for chosen in rows:
            upper_term = paths.terms[chosen, column] + 3 * paths.deviations[chosen, column]
            is_close |= upper_term + (criterion.threshold - 1) / 6 >= paths.ceilings[chosen]
        is_rival = is_close and candidate["presence"] > min_presence
        if is_rival and rival_count > 0 and not is_ordered[column]:
            is_ordered[column], rival_count = True, rival_count - 1
    _request_unordered_terms(criterion, paths, candidates, rows, selection)
    return selection


@compile_subroutine
def _request_unordered_terms(
    criterion: Criterion,
    paths: Paths,
    candidates: NDArray[np.void],
    rows: Integers,
    selection: Selection,
) -> None:
    """Flag few states whose terms bound the unordered candidates in all the others."""
    states, is_bounded, count = selection.states, np.zeros(len(rows), np.bool_), 0
    for index, row in enumerate(rows):
        if is_bounded[index] or count == _MAX_UNORDERED_ROW_COUNT:
            continue
        selection.reports[index] |= REPORT_UNORDERED | REPORT_NON_MEMBERS
        count += 1
        peak = (1 + criterion.threshold) / 2  # About the best of the idle channels.
        for column, is_ordered in enumerate(selection.is_ordered):
            if not is_ordered and candidates[column]["presence"] > 0.5:
                peak = max(peak, paths.terms[row, column] + paths.deviations[row, column])
        for other, ceiling in enumerate(selection.ceilings):
            is_bounded[other] = is_bounded[other] or peak < compute_term_floor(
                criterion, states[other], ceiling, states[index]
            )
