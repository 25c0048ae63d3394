"""Turns the sampled paths into the parts of a query, for the planner."""

import math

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
from spectrum_watch.recovery.kernels.arrays import (
    find_maximum,
    list_flagged,
    take_items,
    take_rows,
)
from spectrum_watch.recovery.kernels.bounds import VOTE_SIGMA, Criterion
from spectrum_watch.recovery.kernels.forecast import Paths
from spectrum_watch.recovery.kernels.scans import (
    SCAN_PRICE_FACTOR,
    choose_own_scans,
    choose_scans,
    estimate_failure,
)
from spectrum_watch.recovery.kernels.selection import Selection, select_states
from spectrum_watch.recovery.kernels.votes import (
    SCAN_TYPE,
    Scans,
    compute_vote,
    compute_vote_floor,
    flag_fitted_columns,
    flag_suspects,
)
from spectrum_watch.recovery.query import REPORT_SCAN, SCAN_WITHOUT_STEPS

_PLANNING_VOTE_SIGMA = VOTE_SIGMA + 0.4
_MIN_FLOOR_DEVIATION = 2.5
"""About 1% of idle channels exceed it. A new scan costs less than measuring more."""
_MIN_RESULT_PROBABILITY = 0.3
_OWN_SCAN_PRICE = 2500.0
"""The stake, in bytes, of a certain state that needs its own scan."""
_MAX_UNORDERED_COUNT = 320


@compile_entry_point
def assemble_query(
    criterion: Criterion,
    candidates: NDArray[np.void],
    paths: Paths,
    scan_records: bytes,
    widths: Floats,
    channel_count: int,
    state_price: float,
    scan_price: float,
    max_state_byte_count: int,
    is_trunk_likely: bool,
    min_presence: float,
    deferred_width: Floats,
) -> tuple[Integers, Flags, Integers, int]:
    """Return the ordered and then the unordered candidates, the states' members among the ordered
    and their reports, and the index of the scans' width. The first state is the predicted result.

    Old scans rule out the other channels where few exceed their floor, and new scans elsewhere.
    With coherent matrices and without `is_trunk_likely`, a state gets no scan if a later one of
    `deferred_width` would serve.
    """
    channels = np.empty(len(candidates), np.int64)
    occupied_count = 0.0
    for column, candidate in enumerate(candidates):
        channels[column] = candidate["channel"]
        occupied_count += candidate["presence"]
    # A query cannot verify without its whole trunk. It rarely can anyway if the band is crowded.
    is_crowded = occupied_count > criterion.max_support_size + 1
    trunk_weight = 0.25 if is_trunk_likely and not is_crowded else 1.0
    selection = select_states(
        criterion, paths, candidates, state_price, max_state_byte_count, trunk_weight, min_presence
    )
    is_suspect = np.zeros(channel_count, np.bool_)
    scans = np.frombuffer(scan_records, SCAN_TYPE)
    open_rows = _apply_old_scans(criterion, scans, channels, selection, is_suspect)
    stakes = take_items(selection.probabilities, open_rows)
    for row in range(len(stakes)):
        if open_rows[row] == 0:  # However unlikely the predicted result is, a scan there informs.
            stakes[row] = max(stakes[row], _MIN_RESULT_PROBABILITY)
        stakes[row] *= _OWN_SCAN_PRICE if criterion.is_coherent else SCAN_PRICE_FACTOR * scan_price
        if criterion.is_coherent and not is_trunk_likely and open_rows[row]:
            offset = selection.ceilings[open_rows[row]], 0.0
            stakes[row] *= estimate_failure(criterion, offset, deferred_width, channel_count)
    requirements = (
        criterion, take_rows(selection.states, open_rows),
        take_items(selection.ceilings, open_rows), stakes, widths, channel_count,
    )  # fmt: skip
    scan_states, width_index = (
        choose_own_scans(*requirements) if criterion.is_coherent else choose_scans(*requirements)
    )
    scan_reports = REPORT_SCAN | criterion.is_coherent * SCAN_WITHOUT_STEPS

    columns, state_count = list_flagged(selection.is_ordered), len(selection.states)
    members = np.empty((state_count + len(scan_states), len(columns)), np.bool_)
    reports = np.empty(len(members), np.int64)
    for row in range(len(members)):
        state = selection.states[row] if row < state_count else scan_states[row - state_count]
        reports[row] = selection.reports[row] if row < state_count else scan_reports
        for index, column in enumerate(columns):
            members[row, index] = state[column]
    listed, count = np.empty(len(columns) + _MAX_UNORDERED_COUNT, np.int64), len(columns)
    for index, column in enumerate(columns):
        listed[index] = channels[column]
    for column, channel in enumerate(channels):
        is_suspect[channel] = False
        if not selection.is_ordered[column] and count < len(listed):
            listed[count], count = channel, count + 1
    for channel in list_flagged(is_suspect)[: len(listed) - count]:
        listed[count], count = channel, count + 1
    return listed[:count], members, reports, width_index


@compile_subroutine
def _apply_old_scans(
    criterion: Criterion,
    scans: Scans,
    channels: Integers,
    selection: Selection,
    is_suspect: Flags,
) -> Integers:
    """Flag the channels that `scans` do not rule out. Return the states that need a new scan."""
    count, is_open = criterion.contributor_count, np.ones(len(selection.states), np.bool_)
    fitted, floors = flag_fitted_columns(scans, channels), np.empty((len(is_open), len(scans)))
    for row, ceiling in enumerate(selection.ceilings):
        for index, scan in enumerate(scans):
            floors[row, index] = compute_vote_floor(
                criterion, scan, fitted[index], selection.states[row], ceiling, _PLANNING_VOTE_SIGMA
            )
    for row in range(len(floors) if len(scans) else 0):
        # Missing voters may lift a channel over the floor. Listing it costs less than a scan, so
        # the list allows for three of their standard deviations, and the choice of a scan for two.
        for index, scan in enumerate(scans):
            floors[row, index] -= 2 * _compute_missing_deviation(scan.voter_count, count)
            if compute_vote(scan, floors[row, index], count) < scan.min_listed_vote:
                floors[row, index] = -math.inf
        is_open[row] = floors[row, find_maximum(floors[row])] < _MIN_FLOOR_DEVIATION
        for index, scan in enumerate(scans):
            floors[row, index] -= _compute_missing_deviation(scan.voter_count, count)
            floors[row, index] = math.inf if is_open[row] else floors[row, index]
    flag_suspects(scans, floors, count, is_suspect)
    open_rows: Integers = list_flagged(is_open)
    return open_rows


@compile_leaf
def _compute_missing_deviation(voter_count: int, contributor_count: int) -> float:
    """Return the standard deviation that the missing voters will add, in that of a whole vote."""
    return math.sqrt(max(1 - voter_count / contributor_count, 0))
