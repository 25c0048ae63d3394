"""Plans how a query rules out all but its ordered candidates: by old votes, new scans or terms."""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.forecast import Forecast
from spectrum_watch.recovery.iteration import create_criterion
from spectrum_watch.recovery.kernels.algebra import Flags, Integers
from spectrum_watch.recovery.kernels.bounds import VOTE_SIGMA, Criterion
from spectrum_watch.recovery.kernels.scans import WidthTable, choose_scans
from spectrum_watch.recovery.kernels.selection import Selection
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.verifier import (
    compute_vote_floors,
    find_suspects,
)
from spectrum_watch.recovery.votes import (
    ProposalWidth,
    Scan,
    compute_noise_variance,
    list_widths,
    remove_skew,
)

_PLANNING_VOTE_SIGMA = VOTE_SIGMA + 0.4
_MIN_FLOOR_DEVIATION = 2.5
"""About 1% of idle channels exceed it. A new scan costs less than measuring more."""
_SCAN_PRICE_FACTOR = 5.0
"""A scan also serves later iterations, and its stakes leave out the states that were not chosen."""
_MAX_UNORDERED_COUNT = 320
_MIN_PROPOSALS_PER_CHANNEL = 4
"""Sparser votes hide most of a crowded band's dispersion, which a small roster barely sees."""


class Search(NamedTuple):
    scan_states: Flags
    width: ProposalWidth
    unordered_candidates: Integers


def plan_search(
    shape: Shape,
    criterion: Criterion,
    forecast: Forecast,
    selection: Selection,
    scans: list[Scan],
    price: float,
) -> Search:
    """Use the old `scans` where few channels exceed their floor, and new scans elsewhere."""
    channels, maskings = forecast.channels, forecast.paths.maskings
    states, _, ceilings, probabilities, is_ordered = selection
    is_listed = np.zeros(shape.channel_count, np.bool_)
    is_open = np.ones(len(states), np.bool_)
    if scans:
        count = criterion.contributor_count
        # Voters that are still missing may lift a channel over the floor.
        allowances = [2 * math.sqrt(max(1 - scan.voter_count / count, 0)) for scan in scans]
        scans = [scan.extrapolate(count) for scan in scans]
        floors = compute_vote_floors(
            criterion, scans, channels, states, ceilings, maskings, _PLANNING_VOTE_SIGMA
        )
        floors -= np.array(allowances)[:, None]
        is_open = floors.max(axis=0) < _MIN_FLOOR_DEVIATION
        if not is_open.all():
            is_listed = find_suspects(scans, floors[:, ~is_open])
    widths, table = _get_widths(shape, criterion.contributor_count)
    scan_states, width_index = choose_scans(
        criterion,
        states[is_open],
        ceilings[is_open],
        probabilities[is_open] * (_SCAN_PRICE_FACTOR * price),
        maskings,
        table,
    )
    is_listed[channels] = False
    suspects = is_listed.nonzero()[0]
    if len(suspects) + len(channels) > _MAX_UNORDERED_COUNT and scans:
        suspects = suspects[scans[-1].votes[suspects].argsort(kind="stable")[::-1]]
    unordered = np.concatenate([channels[~is_ordered], suspects])[:_MAX_UNORDERED_COUNT]
    return Search(scan_states, widths[width_index], unordered)


@lru_cache(maxsize=4096)
def choose_width(shape: Shape, criterion: Criterion, price: float) -> ProposalWidth:
    """Return the best width for a scan at SOMP's last state."""
    widths, table = _get_widths(shape, criterion.contributor_count)
    requirement = (
        np.zeros((1, 0), np.bool_),
        np.array([criterion.threshold]),
        np.full(1, _SCAN_PRICE_FACTOR * price),
    )
    return widths[int(choose_scans(criterion, *requirement, np.zeros(0), table)[1])]


def _get_widths(shape: Shape, count: int) -> tuple[list[ProposalWidth], WidthTable]:
    """Round `count` to five bits, so that a changing fleet rarely needs a new table."""
    shift = max(count.bit_length() - 5, 0)
    return _tabulate_widths(shape, count >> shift << shift)


@lru_cache(maxsize=256)
def _tabulate_widths(shape: Shape, count: int) -> tuple[list[ProposalWidth], WidthTable]:
    criterion = create_criterion(shape, count)
    min_fraction = min(_MIN_PROPOSALS_PER_CHANNEL / count, 0.12)
    widths = [w for w in list_widths(shape.projection_count) if w.fraction >= min_fraction]
    terms = 1 + (criterion.threshold - 1) * np.array([0.5, 0.7])
    rows = []
    for width in widths:
        excesses = np.interp(terms, width.terms, width.means) - width.means[0]
        deviations = excesses * math.sqrt(count / width.idle_variance)
        low, high = remove_skew(deviations, width.idle_skewness / math.sqrt(count))
        slope = (high - low) / (terms[1] - terms[0])
        byte_count = width.bits_per_channel * shape.channel_count / 8
        variance = compute_noise_variance(width, criterion, count)
        rows.append((byte_count, variance, low - slope * terms[0], slope))
    return widths, WidthTable(shape.channel_count, *np.array(rows).T.copy())
