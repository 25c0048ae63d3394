"""Decides whether a frame's iterations determine centralized SOMP's result. Only it ends a frame.

A frame is verified when both hold:

1. SOMP, restricted to the ordered candidates, can be followed to its end.
2. In each state on that path, every other channel is ruled out by its exact term or by its vote.

Nothing here depends on how the queries were chosen. See docs/algorithm.md.
"""

from collections.abc import Sequence

import numpy as np

from spectrum_watch.recovery.crowding import (
    OVERFULL,
    Crowding,
    assess_crowding,
    estimate_unexplained_share,
)
from spectrum_watch.recovery.iteration import Iteration, create_criterion
from spectrum_watch.recovery.kernels.algebra import Integers
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.path import verify_path
from spectrum_watch.recovery.kernels.results import describe_others
from spectrum_watch.recovery.occupancy import Occupancy, build_occupancy
from spectrum_watch.recovery.query import REPORT_MEMBERS
from spectrum_watch.recovery.statistics import Shape

MAX_ITERATION_COUNT = 16
_OCCUPIED_FRACTION = 0.55  # About 4 standard deviations, which an idle channel rarely reaches.
_VOTE_SENSITIVITY = 0.85  # Votes show at most this much of the exact scores' dispersion.


def verify_frame(shape: Shape, iterations: Sequence[Iteration]) -> Occupancy | None:
    """Return SOMP's result over the last iteration's contributors, or None if it is not known.

    If its query `is_last`, the result may be unverified: in an over-full band, or at
    MAX_ITERATION_COUNT, where there is always one.
    """
    evidence = iterations[-1].decode_evidence(shape)
    criterion = create_criterion(shape, evidence.contributor_count, len(iterations))
    scans = join_usable_scans(shape, iterations)
    rows = verify_path(criterion, evidence.table, scans, shape.channel_count)
    is_verified = len(rows) > 0
    may_end_unverified = not is_verified and iterations[-1].query.is_last
    # The planner may have judged that from partial sums, which late answers have since changed.
    ends_overfull = may_end_unverified and is_overfull(shape, iterations[:-1])
    if ends_overfull or (may_end_unverified and len(iterations) >= MAX_ITERATION_COUNT):
        rows = _choose_unverified_state(shape, criterion, iterations)
    if not len(rows):
        return None
    crowding = OVERFULL if ends_overfull else _assess_state(shape, iterations, int(rows[-1]))
    return build_occupancy(shape, criterion, evidence.table, rows, crowding, is_verified)


def join_usable_scans(shape: Shape, iterations: Sequence[Iteration]) -> bytes:
    """Return the scans in which each of the last iteration's contributors voted.

    A receiver that did not vote may hear what no voter does. An extra voter only adds votes.
    """
    contributors = iterations[-1].total.contributors
    usable = [item for item in iterations if not contributors & ~item.total.contributors]
    return b"".join([item.decode_evidence(shape).scans for item in usable])


def is_overfull(shape: Shape, iterations: Sequence[Iteration]) -> bool:
    """Return whether exact terms show more occupied channels than SOMP can list.

    Noise decides SOMP's order in such a band, and following it would build a backlog.
    """
    if len(iterations) < 2:
        return False
    peaks = _find_peak_fractions(shape, iterations, _OCCUPIED_FRACTION)
    return len(peaks) > shape.max_support_size


def list_confirmed_channels(shape: Shape, iterations: Sequence[Iteration]) -> list[int]:
    """Return the channels whose exact score passed the threshold in any state, the best first."""
    peaks = _find_peak_fractions(shape, iterations, 1.0)
    return sorted(peaks, key=lambda channel: (-peaks[channel], channel))


def _find_peak_fractions(
    shape: Shape, iterations: Sequence[Iteration], min_fraction: float
) -> dict[int, float]:
    """Return by channel the best excess over an idle term, as a fraction of the threshold's."""
    peaks: dict[int, float] = {}
    for iteration in iterations:
        count, table, _ = iteration.decode_evidence(shape)
        unit = create_criterion(shape, count).threshold - 1
        for channel, term in zip(table.channels.tolist(), table.peak_terms.tolist(), strict=True):
            if term - 1 >= unit * peaks.get(channel, min_fraction):
                peaks[channel] = (term - 1) / unit
    return peaks


def _choose_unverified_state(
    shape: Shape, criterion: Criterion, iterations: Sequence[Iteration]
) -> Integers:
    """Return the row of the state of confirmed channels that is nearest to a stop of SOMP.

    The result is empty if no such state reports its members. The planner includes the empty state
    in a query that it knows to be the last.
    """
    table = iterations[-1].decode_evidence(shape).table
    is_unconfirmed = ~np.isin(table.channels, list_confirmed_channels(shape, iterations))
    is_eligible = (table.reports & REPORT_MEMBERS > 0) & ~(table.members & is_unconfirmed).any(1)
    rows = (is_eligible & (table.members.sum(axis=1) <= shape.max_support_size)).nonzero()[0]
    excesses = np.nan_to_num(table.terms[rows] - criterion.threshold)
    violations = np.maximum(np.where(table.members[rows], -excesses, excesses), 0).sum(axis=1)
    violations[table.reports[rows] == REPORT_MEMBERS] = np.inf  # Its non-members are not known.
    return np.array(rows[violations.argsort(kind="stable")[:1]], np.int64)


def _assess_state(shape: Shape, iterations: Sequence[Iteration], row: int) -> Crowding:
    """Test the channels outside a state of the last iteration, with the latest votes."""
    count, table, _ = iterations[-1].decode_evidence(shape)
    voted = next(item for item in reversed(iterations) if len(item.total.votes))
    scans = voted.decode_evidence(shape).scans
    terms, deviations = describe_others(table, row, scans, voted.total.votes)
    share = estimate_unexplained_share(shape, count, table.members[row].tobytes().count(1), terms)
    return assess_crowding(shape, count, deviations, share, _VOTE_SENSITIVITY)
