"""Follows SOMP through the states that one iteration measured."""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_entry_point,
    compile_leaf,
)
from spectrum_watch.recovery.kernels.bounds import Criterion, compute_skip_ceiling
from spectrum_watch.recovery.kernels.terms import TermTable
from spectrum_watch.recovery.query import REPORT_MEMBERS, REPORT_NON_MEMBERS

REPORT_ORDERED = REPORT_MEMBERS | REPORT_NON_MEMBERS
"""What the target of a skip, and SOMP's last state, must report."""


@compile_entry_point
def trace_path(criterion: Criterion, table: TermTable) -> tuple[Integers, Floats, bool]:
    """Return the rows that SOMP visits, a ceiling for each, and whether it stops at the last.

    The path holds if no channel but the ordered candidates reaches the ceiling of a visited state.
    """
    sizes = table.members.sum(axis=1)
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
            rows[count], ceilings[count] = row, ceiling if is_full else min(ceiling, best_term)
            count += 1
            if is_full or best < 0:
                return rows[:count], ceilings[:count], bool(table.reports[row] & REPORT_MEMBERS)

        target, target_size, ceiling = -1, state.sum() + (row >= 0), math.inf
        for other, size in enumerate(sizes):
            is_eligible = table.reports[other] & REPORT_ORDERED == REPORT_ORDERED
            is_eligible &= best < 0 or table.members[other, best]
            if is_eligible and target_size < size <= criterion.max_support_size:
                skip_ceiling = compute_skip_ceiling(
                    criterion, state, terms, table.members[other], table.terms[other],
                    table.prefix_terms, table.maskings,
                )  # fmt: skip
                if skip_ceiling:
                    target, target_size, ceiling = other, size, skip_ceiling
        if target >= 0:
            state = table.members[target].copy()
        elif 0 <= best < len(table.prefix_terms):
            state[best] = True
        else:
            return rows[:count], ceilings[:count], False


@compile_leaf
def _find_row(table: TermTable, state: Flags) -> int:
    """Return the row that reports the non-members of `state`, or -1."""
    for row, reports in enumerate(table.reports):
        is_match = bool(reports & REPORT_NON_MEMBERS)
        for column in range(len(state)):
            is_match &= table.members[row, column] == state[column]
        if is_match:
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
