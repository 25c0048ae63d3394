"""Decodes a sum's moments into mean terms (score / L), which are near 1 for an idle channel."""

from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_entry_point,
    compile_leaf,
)
from spectrum_watch.recovery.kernels.answers import is_member, split_query
from spectrum_watch.recovery.kernels.arrays import count_flags
from spectrum_watch.recovery.kernels.sums import Moments
from spectrum_watch.recovery.query import (
    LEVEL_CODES_PER_DB,
    LEVEL_OFFSET_DB,
    MAX_COARSE_CODE,
    MAX_PRECISE_CODE,
    REPORT_MEMBERS,
    REPORT_NON_MEMBERS,
    REPORT_SENSITIVITY,
    REPORT_UNORDERED,
    TRAILING_CODE_COUNT,
)


class TermTable(NamedTuple):
    """One iteration's exact terms. A row is a state; a column is a candidate, the ordered first."""

    channels: Integers
    reports: Integers
    members: Flags
    terms: Floats
    """Leave-one-out for a member. NaN if the state does not report it."""
    mean_squares: Floats
    """Of the members' terms."""
    levels_db: Floats
    prefix_terms: Floats
    """Each ordered candidate's term with only its predecessors fitted."""
    peak_terms: Floats
    """Each candidate's largest term."""
    maskings: Floats
    """Each ordered candidate's share of the residual at the receivers that hear it. While it is
    unfitted, it lowers the share of a co-sited channel by that fraction. Only plans use it."""


@compile_entry_point
def decode_terms(query: bytes, moments: Moments, count: int, projection_count: int) -> TermTable:
    """Decode the `moments` of `count` answers to a valid `query`."""
    words = np.frombuffer(query, np.uint16)
    ordered, unordered, states = split_query(words)
    channels = np.concatenate((ordered, unordered)).astype(np.int64)
    reports = states[:, 0].astype(np.int64)
    members = np.zeros((len(states), len(channels)), np.bool_)
    kinds = np.empty(members.shape, np.int64)
    coarse_count, level_count = len(ordered) * (1 + 2 * int(words[5])) + TRAILING_CODE_COUNT, 1
    for row, state in enumerate(states):
        level_count += bool(reports[row] & REPORT_MEMBERS)
        for column in range(len(channels)):
            kind = REPORT_UNORDERED
            if column < len(ordered):
                members[row, column] = is_member(state, column)
                kind = REPORT_MEMBERS if members[row, column] else REPORT_NON_MEMBERS
            kinds[row, column] = kind & reports[row]
            coarse_count += bool(kinds[row, column] & ~REPORT_NON_MEMBERS)

    unit = projection_count / MAX_COARSE_CODE**2
    coarse = moments[:coarse_count].astype(np.float64) * (unit / count)
    squares = moments[coarse_count : 2 * coarse_count] * (unit * unit / count)
    terms, mean_squares = np.full(members.shape, np.nan), np.full(members.shape, np.nan)
    levels_db, maskings = np.full(len(states), np.nan), np.zeros(len(channels))
    for column in range(len(ordered)):
        maskings[column] = _estimate_masking(
            coarse[column], squares[column], projection_count - column
        )
    peaks = np.zeros(len(channels))
    for column in range(len(ordered)):
        peaks[column] = coarse[column]
    offset, level_offset = len(ordered), 2 * coarse_count
    precise_offset = level_offset + level_count
    for row in range(len(states)):
        dimension = projection_count - members[row].sum() + 1
        is_search = not reports[row] & REPORT_SENSITIVITY
        if reports[row] & REPORT_MEMBERS:
            levels_db[row] = moments[level_offset] / count / LEVEL_CODES_PER_DB - LEVEL_OFFSET_DB
            level_offset += 1
        for column, kind in enumerate(kinds[row]):
            if kind == REPORT_NON_MEMBERS:
                total = moments[precise_offset] / MAX_PRECISE_CODE**2
                terms[row, column] = total * projection_count / count
                precise_offset += 1
            elif kind:
                terms[row, column], mean_squares[row, column] = coarse[offset], squares[offset]
                masking = _estimate_masking(coarse[offset], squares[offset], dimension)
                maskings[column] = max(maskings[column], masking * is_search)
                offset += 1
            if kind and is_search:
                peaks[column] = max(peaks[column], terms[row, column])
    prefix_terms = coarse[: len(ordered)]
    return TermTable(
        channels, reports, members, terms, mean_squares, levels_db, prefix_terms, peaks, maskings
    )


@compile_entry_point
def list_decisive_terms(table: TermTable, scale: float) -> Floats:
    """Return each candidate's term in the largest state that reports it, or where it is the best.

    `scale` multiplies the excess over 1 of the former.
    """
    terms, winning_terms = np.zeros(len(table.channels)), np.zeros(len(table.channels))
    sizes = np.full(len(terms), -1)
    for row, state in enumerate(table.members):
        size, best, best_term = count_flags(state), -1, 0.0
        for column, term in enumerate(table.terms[row]):
            if term >= 0 and size > sizes[column]:
                terms[column], sizes[column] = term, size
            if term > best_term and not state[column]:
                best, best_term = column, term
        if best >= 0:
            winning_terms[best] = max(winning_terms[best], best_term)
    for column, term in enumerate(winning_terms):
        terms[column] = max(1 + (terms[column] - 1) * scale, term)
    return terms


@compile_leaf
def _estimate_masking(term: float, mean_square: float, dimension: int) -> float:
    """Return E[s^2] / E[s] of the receivers' shares s, less the part that fading explains.

    For a channel that all receivers hear equally well on average, that leaves E[s].
    """
    excess = term - 1
    if excess <= 0:
        return 0.0
    share = min(excess / (dimension - 1), 1.0)
    # A term is (signal + unit noise)^2, so its mean square is E[signal^4] + 6 excess + 3.
    weighted_share = min((mean_square - 6 * excess - 3) / excess / max(dimension - 6, 1), 1.0)
    return max(weighted_share - 2 * share * (1 - weighted_share), share)
