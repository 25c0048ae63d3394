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
from spectrum_watch.recovery.kernels.scans import SCAN_PRICE_FACTOR, choose_scans
from spectrum_watch.recovery.kernels.selection import Selection, select_states
from spectrum_watch.recovery.kernels.votes import (
    SCAN_TYPE,
    Scans,
    compute_vote_floors,
    flag_suspects,
)
from spectrum_watch.recovery.query import REPORT_SCAN

_PLANNING_VOTE_SIGMA = VOTE_SIGMA + 0.4
_MIN_FLOOR_DEVIATION = 2.5
"""About 1% of idle channels exceed it. A new scan costs less than measuring more."""
_MASKING_GROWTH = 1.3
"""A channel's masking is larger once the others are fitted than votes or early terms show."""
_MIN_RESULT_PROBABILITY = 0.3
_MAX_UNORDERED_COUNT = 320


@compile_entry_point
def assemble_query(
    criterion: Criterion,
    candidates: NDArray[np.void],
    paths: Paths,
    scan_records: bytes,
    widths: Floats,
    channel_count: int,
    price: float,
    max_state_byte_count: int,
    is_trunk_likely: bool,
    min_presence: float,
) -> tuple[Integers, Flags, Integers, int]:
    """Return the ordered and then the unordered candidates, the states' members among the ordered
    and their reports, and the index of the scans' width. The first state is the predicted result.

    Old scans rule out the other channels where few exceed their floor, and new scans elsewhere.
    """
    channels, maskings = np.empty(len(candidates), np.int64), np.empty(len(candidates))
    occupied_count = 0.0
    for column, candidate in enumerate(candidates):
        channels[column], maskings[column] = candidate["channel"], candidate["masking"]
        occupied_count += candidate["presence"]
    # A query cannot verify without its whole trunk. It rarely can anyway if the band is crowded.
    is_crowded = occupied_count > criterion.max_support_size + 1
    trunk_weight = 0.25 if is_trunk_likely and not is_crowded else 1.0
    selection = select_states(
        criterion, paths, candidates, maskings, price, max_state_byte_count, trunk_weight,
        min_presence,
    )  # fmt: skip
    is_suspect = np.zeros(channel_count, np.bool_)
    scans = np.frombuffer(scan_records, SCAN_TYPE)
    open_rows = _apply_old_scans(criterion, scans, channels, maskings, selection, is_suspect)
    stakes = take_items(selection.probabilities, open_rows)
    for row in range(len(stakes)):
        if open_rows[row] == 0:  # However unlikely the predicted result is, a scan there informs.
            stakes[row] = max(stakes[row], _MIN_RESULT_PROBABILITY)
        stakes[row] *= SCAN_PRICE_FACTOR * price
    scan_states, width_index = choose_scans(
        criterion, take_rows(selection.states, open_rows),
        take_items(selection.ceilings, open_rows), stakes, maskings, widths, channel_count,
    )  # fmt: skip

    columns, state_count = list_flagged(selection.is_ordered), len(selection.states)
    members = np.empty((state_count + len(scan_states), len(columns)), np.bool_)
    reports = np.empty(len(members), np.int64)
    for row in range(len(members)):
        state = selection.states[row] if row < state_count else scan_states[row - state_count]
        reports[row] = selection.reports[row] if row < state_count else REPORT_SCAN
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
    maskings: Floats,
    selection: Selection,
    is_suspect: Flags,
) -> Integers:
    """Flag the channels that `scans` do not rule out. Return the states that need a new scan."""
    count, is_open = criterion.contributor_count, np.ones(len(selection.states), np.bool_)
    highest_maskings = np.empty(len(maskings))
    for column, masking in enumerate(maskings):
        highest_maskings[column] = min(_MASKING_GROWTH * masking, 1.0)
    floors = compute_vote_floors(
        criterion, scans, channels, selection.states, selection.ceilings, highest_maskings,
        _PLANNING_VOTE_SIGMA,
    )  # fmt: skip
    for row in range(len(floors) if len(scans) else 0):
        # Missing voters may lift a channel over the floor. Listing it costs less than a scan, so
        # the list allows for three of their standard deviations, and the choice of a scan for two.
        for index, scan in enumerate(scans):
            floors[row, index] -= 2 * _compute_missing_deviation(scan.voter_count, count)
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
