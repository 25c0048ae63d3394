"""Follows SOMP through the states that one iteration measured."""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_entry_point,
    compile_leaf,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.arrays import (
    count_extra,
    count_flags,
    count_members,
    is_equal,
    take_rows,
)
from spectrum_watch.recovery.kernels.bounds import (
    VOTE_SIGMA,
    Criterion,
    compute_skip_ceiling,
    compute_term_floor,
)
from spectrum_watch.recovery.kernels.reordering import estimate_reordering_risk
from spectrum_watch.recovery.kernels.terms import TermTable
from spectrum_watch.recovery.kernels.votes import (
    SCAN_TYPE,
    Scans,
    compute_vote_floors,
    flag_suspects,
)
from spectrum_watch.recovery.query import REPORT_MEMBERS, REPORT_NON_MEMBERS

REPORT_ORDERED = REPORT_MEMBERS | REPORT_NON_MEMBERS
"""What the target of a reordering must report."""
_MAX_EXCHANGE_COUNT = 3
"""The members of a reordering's first state that one of its later states may lack."""


@compile_entry_point
def verify_path(
    criterion: Criterion, table: TermTable, scan_records: bytes, channel_count: int
) -> Integers:
    """Return the rows of `table` that SOMP visits, or none if its path is not certain.

    The path holds if no channel that was left out of it reaches the ceiling of a visited state.
    """
    rows: Integers
    scans = np.frombuffer(scan_records, SCAN_TYPE)
    # A skip needs fewer states than steps do, but its ceiling may be too low to rule out the rest.
    for prefers_skips in (True, False):
        rows, ceilings, has_stopped = _follow_states(criterion, table, prefers_skips)
        if not (has_stopped and len(scans)):
            break
        if _rule_out_others(criterion, table, scans, channel_count, rows, ceilings):
            return rows
    return rows[:0]


@compile_subroutine
def _rule_out_others(
    criterion: Criterion,
    table: TermTable,
    scans: Scans,
    channel_count: int,
    rows: Integers,
    ceilings: Floats,
) -> bool:
    """Return whether, in each state of `rows`, only the ordered candidates that it reports can
    reach its ceiling."""
    states = take_rows(table.members, rows)
    floors = compute_vote_floors(
        criterion, scans, table.channels, states, ceilings, table.maskings, VOTE_SIGMA
    )
    is_suspect = np.zeros(channel_count, np.bool_)
    if not flag_suspects(scans, floors, criterion.contributor_count, is_suspect):
        return False
    floors = np.empty(len(table.reports))
    is_open = np.zeros(len(table.channels), np.bool_)
    for index, visited in enumerate(rows):
        for row in range(len(floors)):
            floors[row] = math.nan
        for column, channel in enumerate(table.channels):
            is_exact = column < len(table.prefix_terms) and not math.isnan(
                table.terms[visited, column]
            )
            is_cleared = is_exact or states[index, column] or not is_suspect[channel]
            for row in range(len(floors)):
                if is_cleared or is_open[column]:
                    break
                if math.isnan(table.terms[row, column]):
                    continue
                if math.isnan(floors[row]):
                    floors[row] = compute_term_floor(
                        criterion,
                        states[index],
                        ceilings[index],
                        table.maskings,
                        table.members[row],
                    )
                is_cleared = table.terms[row, column] < floors[row]
            is_open[column] |= not is_cleared
    for column, channel in enumerate(table.channels):
        is_suspect[channel] &= is_open[column]
    return not count_flags(is_suspect)


@compile_subroutine
def _follow_states(
    criterion: Criterion, table: TermTable, prefers_skips: bool
) -> tuple[Integers, Floats, bool]:
    """Return the rows that SOMP visits, a ceiling for each, and whether it stops at the last."""
    sizes = count_members(table.members)
    rows = np.empty(criterion.max_support_size + 1, np.int64)
    ceilings = np.empty(len(rows))
    state = np.zeros(len(table.channels), np.bool_)
    no_terms = np.full(len(state), np.nan)
    count, ceiling = 0, math.inf
    while True:
        row = _find_row(table, state)
        terms = table.terms[row] if row >= 0 else no_terms
        best, best_term = _find_best(table, state, terms, criterion.threshold)
        if row >= 0:
            is_full = sizes[row] == criterion.max_support_size
            rows[count], ceilings[count] = (
                row,
                min(ceiling, criterion.projection_count if is_full else best_term),
            )
            count += 1
            if is_full or best < 0:
                return rows[:count], ceilings[:count], bool(table.reports[row] & REPORT_MEMBERS)

        if row >= 0 and not prefers_skips:
            state[best], ceiling = True, math.inf
            if _find_row(table, state) >= 0:
                continue
            state[best] = False
        target, ceiling = _find_skip(criterion, table, sizes, state, terms, best)
        if target >= 0:
            state = table.members[target].copy()
            continue
        if row < 0:
            return rows[:count], ceilings[:count], False
        state[best] = True
        if _find_row(table, state) < 0:
            chain, step_ceilings = _find_reordering(criterion, table, sizes, row, best)
            for step in range(1, len(chain) - 1):
                rows[count], ceilings[count] = chain[step], step_ceilings[step]
                count += 1
            if len(chain):
                state = table.members[chain[-1]].copy()


@compile_leaf
def _find_skip(
    criterion: Criterion, table: TermTable, sizes: Integers, state: Flags, terms: Floats, best: int
) -> tuple[int, float]:
    """Return the row of the largest state that a skip from `state` reaches, and its ceiling."""
    target, target_size, ceiling = -1, count_flags(state) + (best >= 0), math.inf
    for row, size in enumerate(sizes):
        is_eligible = bool(table.reports[row] & REPORT_MEMBERS)
        is_eligible &= best < 0 or table.members[row, best]
        if is_eligible and target_size < size <= criterion.max_support_size:
            skip_ceiling = compute_skip_ceiling(
                criterion, state, terms, table.members[row], table.terms[row],
                table.prefix_terms, table.maskings,
            )  # fmt: skip
            if skip_ceiling:
                target, target_size, ceiling = row, size, skip_ceiling
    return target, ceiling


@compile_subroutine
def _find_reordering(
    criterion: Criterion, table: TermTable, sizes: Integers, row: int, best: int
) -> tuple[Integers, Floats]:
    """Return the rows of a reordering from `row` to the largest state that holds `best` and is
    within the risk limit, one per size, and their ceilings. There may be no such rows."""
    chain = np.empty(criterion.max_support_size + 1 - sizes[row], np.int64)
    ceilings, scratch = np.empty(len(chain)), np.empty(len(table.channels))
    for length in range(len(chain), 2, -1):
        for target, size in enumerate(sizes):
            is_eligible = size == sizes[row] + length - 1 and table.members[target, best]
            if not (is_eligible and table.reports[target] & REPORT_ORDERED == REPORT_ORDERED):
                continue
            chain[0], chain[length - 1] = row, target
            if _fill_chain(table, sizes, chain[:length], ceilings) and (
                criterion.max_risk >= estimate_reordering_risk(
                    criterion, table.members, table.terms, table.maskings, chain[:length], 0.0,
                    ceilings, scratch,
                )
            ):  # fmt: skip
                return chain[:length], ceilings
    return chain[:0], ceilings


@compile_leaf
def _fill_chain(table: TermTable, sizes: Integers, chain: Integers, totals: Floats) -> bool:
    """Choose a subset of `chain[-1]` for each size after `chain[0]`'s: the one whose missing
    channels are weakest. Return whether all exist."""
    start, target = table.members[chain[0]], table.members[chain[-1]]
    if count_extra(start, target):
        return False
    for step in range(1, len(chain) - 1):
        totals[step] = math.inf
    for row, size in enumerate(sizes):
        step, state = size - sizes[chain[0]], table.members[row]
        if not (0 < step < len(chain) - 1 and table.reports[row] & REPORT_NON_MEMBERS):
            continue
        if count_extra(state, target) or count_extra(start, state) > _MAX_EXCHANGE_COUNT:
            continue
        total = 0.0
        for column in range(len(table.prefix_terms)):
            total += table.terms[row, column] if target[column] and not state[column] else 0.0
        if total < totals[step]:
            chain[step], totals[step] = row, total
    is_complete = True
    for step in range(1, len(chain) - 1):
        is_complete &= totals[step] < math.inf
    return is_complete


@compile_leaf
def _find_row(table: TermTable, state: Flags) -> int:
    """Return the row that reports terms of `state`, or -1."""
    for row, reports in enumerate(table.reports):
        if reports & REPORT_ORDERED and is_equal(table.members[row], state):
            return row
    return -1


@compile_leaf
def _find_best(
    table: TermTable, state: Flags, terms: Floats, threshold: float
) -> tuple[int, float]:
    """Return the candidate that SOMP selects and its term, or -1 and `threshold`."""
    best, best_term = -1, threshold
    for column in range(len(state)):
        wins_tie = best < 0 or table.channels[column] < table.channels[best]
        term = terms[column]
        if not state[column] and (term > best_term or (term == best_term and wins_tie)):
            best, best_term = column, term
    return best, best_term
