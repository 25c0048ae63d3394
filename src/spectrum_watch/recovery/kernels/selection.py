"""Chooses which of the sampled states and candidates a query holds, for the planner."""

from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_entry_point,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.bounds import Criterion, compute_term_floors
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


@compile_entry_point
def select_states(
    criterion: Criterion,
    paths: Paths,
    presences: Floats,
    peak_terms: Floats,
    price: float,
    max_byte_count: int,
    trunk_weight: float,
) -> Selection:
    """Return the states whose probability times `price` exceeds their size.

    A state on the path without noise counts against `max_byte_count` with `trunk_weight`.
    """
    max_ordered_count = min(criterion.projection_count * 7 // 8, criterion.projection_count - 2)
    sizes, member_count = paths.members.sum(axis=1), (paths.members.sum(axis=0) > 0).sum()
    priorities = paths.visit_probabilities.copy()
    for row in range(paths.last_row):
        priorities[row] += priorities[row] > 0.3
    priorities[paths.last_row] = 3  # The next plan needs its terms in any case.
    rows, reports = np.empty(len(sizes), np.int64), np.empty(len(sizes), np.int64)
    is_ordered = np.zeros(len(presences), np.bool_)
    count, weighted_size, total_size = 0, 0.0, 0
    for _ in range(len(sizes)):
        row = int(priorities.argmax())
        priority, priorities[row] = priorities[row], -1
        is_stop = not count or paths.stop_probabilities[row] * price >= sizes[row] + 2
        size = 2 * (member_count - sizes[row] + 1) + is_stop * sizes[row]
        if priority * price < size and count:
            continue
        weighted_size += size * (trunk_weight if priority > 1 else 1.0)
        total_size += size
        extended = is_ordered | paths.members[row]
        is_too_large = weighted_size > max_byte_count or total_size > MAX_TERM_BYTE_COUNT // 4
        if count and (is_too_large or extended.sum() > max_ordered_count):
            break
        rows[count], reports[count] = row, REPORT_NON_MEMBERS | is_stop * REPORT_MEMBERS
        is_ordered, count = extended, count + 1

    rows = rows[:count]
    selection = Selection(
        paths.members[rows], reports[:count], paths.ceilings[rows],
        paths.visit_probabilities[rows], is_ordered,
    )  # fmt: skip
    # Each one adds a 16-bit term to every state.
    rival_count = min(max_ordered_count - is_ordered.sum(), MAX_TERM_BYTE_COUNT // 16 // count)
    for column, presence in enumerate(presences):
        is_close = peak_terms[column] >= criterion.threshold
        for chosen in rows:
            upper_term = paths.terms[chosen, column] + 3 * paths.deviations[chosen, column]
            is_close |= upper_term + (criterion.threshold - 1) / 6 >= paths.ceilings[chosen]
        if is_close and presence > 0.5 and rival_count > 0 and not is_ordered[column]:
            is_ordered[column], rival_count = True, rival_count - 1
    _request_unordered_terms(criterion, paths, rows, selection)
    return selection


@compile_subroutine
def _request_unordered_terms(
    criterion: Criterion, paths: Paths, rows: Integers, selection: Selection
) -> None:
    """Flag few states whose terms bound the unordered candidates in all the others."""
    states, is_bounded, count = selection.states, np.zeros(len(rows), np.bool_), 0
    for index, row in enumerate(rows):
        if is_bounded[index] or count == _MAX_UNORDERED_ROW_COUNT:
            continue
        selection.reports[index] |= REPORT_UNORDERED
        count += 1
        peak = (1 + criterion.threshold) / 2  # About the best of the idle channels.
        for column, is_ordered in enumerate(selection.is_ordered):
            if not is_ordered:
                peak = max(peak, paths.terms[row, column] + paths.deviations[row, column])
        floors = compute_term_floors(
            criterion, states[index], states, selection.ceilings, paths.maskings
        )
        for other, floor in enumerate(floors):
            is_bounded[other] |= floor > peak
