"""The widths from which the planner chooses a scan's, and what each costs and resolves."""

from functools import lru_cache

import numpy as np

from spectrum_watch.recovery.iteration import create_criterion
from spectrum_watch.recovery.kernels.algebra import Floats
from spectrum_watch.recovery.kernels.scans import SCAN_PRICE_FACTOR, choose_scans, describe_width
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.votes import ProposalWidth, list_widths

_MIN_PROPOSALS_PER_CHANNEL = 4
"""Sparser votes hide most of a crowded band's dispersion, which a small roster barely sees."""


@lru_cache(maxsize=256)
def find_width(projection_count: int, fraction: float) -> ProposalWidth:
    """Return the width that proposes most nearly `fraction` of the idle channels."""
    return min(list_widths(projection_count), key=lambda width: abs(width.fraction - fraction))


@lru_cache(maxsize=4096)
def choose_width(shape: Shape, count: int, price: float) -> ProposalWidth:
    """Return the best width for a scan by `count` receivers at SOMP's last state."""
    criterion, (widths, table) = create_criterion(shape, count), get_widths(shape, count)
    requirement = (
        np.zeros((1, 0), np.bool_),
        np.array([criterion.threshold]),
        np.full(1, SCAN_PRICE_FACTOR * price),
    )
    _, index = choose_scans(criterion, *requirement, table, shape.channel_count)
    return widths[int(index)]


def get_widths(
    shape: Shape, count: int, allows_narrow: bool = False
) -> tuple[list[ProposalWidth], Floats]:
    """Return the widths for `count` voters, and their table for `choose_scans`. With
    `allows_narrow`, they include those that are too narrow for the crowding test."""
    shift = max(count.bit_length() - 5, 0)  # A changing fleet rarely needs a new table.
    return _tabulate_widths(shape, count >> shift << shift, allows_narrow)


@lru_cache(maxsize=256)
def _tabulate_widths(
    shape: Shape, count: int, allows_narrow: bool
) -> tuple[list[ProposalWidth], Floats]:
    criterion = create_criterion(shape, count)
    min_fraction = 0 if allows_narrow else min(_MIN_PROPOSALS_PER_CHANNEL / count, 0.12)
    widths = [w for w in list_widths(shape.projection_count) if w.fraction >= min_fraction]
    rows = [
        (width.bits_per_channel * shape.channel_count / 8, *describe_width(criterion, width.law))
        for width in widths
    ]
    return widths, np.array(rows)
