"""Follows SOMP through the states that one iteration measured."""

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
)
from spectrum_watch.recovery.kernels.arrays import count_extra, count_flags, count_members, is_equal
from spectrum_watch.recovery.kernels.bounds import (
    VOTE_SIGMA,
    Criterion,
    compute_skip_ceiling,
    compute_term_floor,
)
from spectrum_watch.recovery.kernels.terms import TermTable
from spectrum_watch.recovery.kernels.votes import (
    SCAN_TYPE,
    Scans,
    compute_vote,
    compute_vote_floor,
    flag_fitted_columns,
)
from spectrum_watch.recovery.query import REPORT_MEMBERS, REPORT_NON_MEMBERS

REPORT_ORDERED = REPORT_MEMBERS | REPORT_NON_MEMBERS


class _Votes(NamedTuple):
    """The usable scans, and their channels' columns in the table."""

    scans: Scans
    fitted: Flags
    """[scan, column]."""
    columns: NDArray[np.int16]
    """By channel; -1 if it is not a candidate."""


@compile_entry_point
def verify_path(
    criterion: Criterion, table: TermTable, scan_records: bytes, channel_count: int, start_size: int
) -> tuple[Integers, Flags, bool]:
    """Follow SOMP from the state of the first `start_size` candidates, as far as it is certain.

    Return the rows of `table` that it visits, the last state, and whether it stops there.
    """
    scans = np.frombuffer(scan_records, SCAN_TYPE)
    columns, state = np.full(channel_count, -1, np.int16), np.empty(len(table.channels), np.bool_)
    for column, channel in enumerate(table.channels):
        columns[channel], state[column] = column, column < start_size
    votes = _Votes(scans, flag_fitted_columns(scans, table.channels), columns)
    sizes, no_terms = count_members(table.members), np.full(len(state), np.nan)
    rows, count = np.empty(criterion.max_support_size + 1, np.int64), 0
    while True:
        row = _find_row(table, state)
        terms = table.terms[row] if row >= 0 else no_terms
        rows[count], count = row, count + (row >= 0)
        has_scores = row >= 0 and bool(table.reports[row] & REPORT_MEMBERS)
        if count_flags(state) == criterion.max_support_size:
            return rows[:count], state, has_scores
        best, best_term = _find_best(table, state, terms, criterion.threshold)
        target = _find_skip(criterion, table, votes, sizes, state, terms)
        if target >= 0:
            state = table.members[target].copy()
        elif row < 0 or not _rule_out_others(criterion, table, votes, row, best_term):
            return rows[:count], state, False
        elif best < 0:
            return rows[:count], state, has_scores
        else:
            state[best] = True


@compile_leaf
def _rule_out_others(
    criterion: Criterion, table: TermTable, votes: _Votes, row: int, ceiling: float
) -> bool:
    """Return whether only the ordered candidates that state `row` reports can reach `ceiling`."""
    for column, term in enumerate(table.terms[row]):  # A measured term overrules a vote.
        if not (math.isnan(term) or _is_accounted_for(criterion, table, row, ceiling, column)):
            return False
    for index in range(len(votes.scans) - 1, -1, -1):
        scan = votes.scans[index]
        floor = compute_vote_floor(
            criterion, scan, votes.fitted[index], table.members[row], ceiling, VOTE_SIGMA
        )
        if floor == -math.inf:
            continue
        min_vote = compute_vote(scan, floor, criterion.contributor_count)
        is_complete = min_vote >= scan.min_listed_vote
        for listed in range(scan.listed_count):
            if is_complete and scan.votes[listed] >= min_vote:
                column = votes.columns[scan.channels[listed]]
                is_complete = _is_accounted_for(criterion, table, row, ceiling, column)
        for channel in scan.fitted[: scan.fitted_count]:  # A scan says nothing about these.
            column = votes.columns[channel]
            is_complete = is_complete and _is_accounted_for(criterion, table, row, ceiling, column)
        if is_complete:
            return True
    return False


@compile_leaf
def _is_accounted_for(
    criterion: Criterion, table: TermTable, row: int, ceiling: float, column: int
) -> bool:
    """Return whether `column` is in state `row`, is precise there, or is under `ceiling`."""
    if column < 0:
        return False
    state, is_measured = table.members[row], not math.isnan(table.terms[row, column])
    if state[column] or (is_measured and column < len(table.prefix_terms)):
        return True
    for other in range(len(table.reports)):
        term, fitted = table.terms[other, column], table.members[other]
        is_usable = other == row if is_measured else term < ceiling
        if is_usable and term < compute_term_floor(criterion, state, ceiling, fitted):
            return True
    return False


@compile_leaf
def _find_skip(
    criterion: Criterion,
    table: TermTable,
    votes: _Votes,
    sizes: Integers,
    state: Flags,
    terms: Floats,
) -> int:
    """Return the row of the largest state that a skip from `state` reaches, or -1."""
    target, target_size = -1, count_flags(state)
    for row, size in enumerate(sizes):
        if table.reports[row] & REPORT_MEMBERS and target_size < size <= criterion.max_support_size:
            members = table.members[row]
            ceiling = compute_skip_ceiling(
                criterion, state, terms, members, table.terms[row], table.prefix_terms
            )
            if (
                ceiling
                and not _is_skip_refuted(criterion, table, state, members)
                and _rule_out_others(criterion, table, votes, row, ceiling)
            ):
                target, target_size = row, size
    return target


@compile_leaf
def _is_skip_refuted(criterion: Criterion, table: TermTable, start: Flags, target: Flags) -> bool:
    """Return whether SOMP stops or leaves `target` in a measured state from `start` up to it."""
    for row, reports in enumerate(table.reports):
        state = table.members[row]
        is_between = not (count_extra(start, state) or count_extra(state, target))
        if reports & REPORT_NON_MEMBERS and is_between and count_extra(target, state):
            best, _ = _find_best(table, state, table.terms[row], criterion.threshold)
            if best < 0 or not target[best]:
                return True
    return False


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
    """Return the best ordered candidate and its term, or -1 and `threshold` if none passes it."""
    best, best_term = -1, threshold
    for column in range(len(table.prefix_terms)):
        wins_tie = best < 0 or table.channels[column] < table.channels[best]
        term = terms[column]
        if not state[column] and (term > best_term or (term == best_term and wins_tie)):
            best, best_term = column, term
    return best, best_term
