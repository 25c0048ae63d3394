"""Decides whether a frame's iterations determine centralized SOMP's result. Only it ends a frame.

A frame is verified when both hold:

1. SOMP, restricted to the ordered candidates, can be followed to its end (`trace_path`).
2. In each state on that path, every other channel is ruled out by its exact term or by its vote.

Nothing here depends on how the queries were chosen. See docs/algorithm.md.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from spectrum_watch.recovery.crowding import Crowding, assess_crowding, estimate_unexplained_share
from spectrum_watch.recovery.iteration import Iteration, create_criterion
from spectrum_watch.recovery.kernels.algebra import Flags, Floats, Integers
from spectrum_watch.recovery.kernels.bounds import (
    VOTE_SIGMA,
    Criterion,
    compute_scan_floors,
)
from spectrum_watch.recovery.kernels.path import trace_path
from spectrum_watch.recovery.kernels.terms import TermTable
from spectrum_watch.recovery.occupancy import Occupancy, build_occupancy
from spectrum_watch.recovery.query import REPORT_MEMBERS
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.votes import Scan, compute_noise_variance

_OCCUPIED_FRACTION = 0.55  # About 4 standard deviations, which an idle channel rarely reaches.
_VOTE_SENSITIVITY = 0.85  # Votes show at most this much of the exact scores' dispersion.


def verify_frame(shape: Shape, iterations: Sequence[Iteration]) -> Occupancy | None:
    """Return SOMP's result over the last iteration's contributors, or None if it is not known.

    If its query `is_last`, there is always a result, but it may not be verified.
    """
    evidence = iterations[-1].decode_evidence(shape)
    criterion = create_criterion(shape, evidence.contributor_count, len(iterations))
    rows = verify_path(criterion, evidence.table, list_usable_scans(shape, iterations))
    is_verified = rows is not None
    if rows is None:
        if not iterations[-1].query.is_last:
            return None
        rows = _choose_unverified_state(shape, criterion, iterations)
        if not len(rows):
            return None
    occupancy = build_occupancy(shape, criterion, evidence.table, rows, is_verified)
    is_crowded, crowding_evidence = _assess_state(shape, iterations, int(rows[-1]))
    saturated = occupancy.saturated or is_crowded
    saturated |= not is_verified and is_overfull(shape, iterations[:-1])
    return replace(occupancy, saturated=saturated, crowding_evidence=crowding_evidence)


def verify_path(criterion: Criterion, table: TermTable, scans: list[Scan]) -> Integers | None:
    """Return the rows of `table` that SOMP visits, if both conditions hold."""
    path = trace_path(criterion, table)
    if not (path.has_stopped and scans):
        return None
    floors = compute_vote_floors(
        criterion, scans, table.channels, path.states, path.ceilings, table.maskings
    )
    is_suspect = find_suspects(scans, floors)
    is_suspect[path.cleared_channels] = False
    return None if np.count_nonzero(is_suspect) else path.rows


def list_usable_scans(shape: Shape, iterations: Sequence[Iteration]) -> list[Scan]:
    """Return the scans in which each of the last iteration's contributors voted.

    A receiver that did not vote may hear what no voter does. An extra voter only adds votes.
    """
    contributors = iterations[-1].total.contributors
    return [
        scan
        for iteration in iterations
        if not contributors & ~iteration.total.contributors
        for scan in iteration.decode_evidence(shape).scans
    ]


def compute_vote_floors(
    criterion: Criterion,
    scans: list[Scan],
    channels: Integers,
    states: Flags,
    ceilings: Floats,
    maskings: Floats,
    sigma: float = VOTE_SIGMA,
) -> Floats:
    """Return floors[scan, state]: the least vote, in standard deviations above an idle one, of a
    channel that reaches the state's ceiling. The columns of `states` are `channels`."""
    floors = np.empty((len(scans), len(states)))
    for index, scan in enumerate(scans):
        noise = compute_noise_variance(scan.width, criterion, scan.voter_count)
        terms = compute_scan_floors(
            criterion, channels, states, ceilings, maskings, scan.fitted, noise, sigma
        )
        floors[index] = scan.predict_deviations(terms, criterion.contributor_count)
    return floors


def find_suspects(scans: list[Scan], floors: Floats) -> Flags:
    """Flag the channels that are not ruled out, in some state, by the scan with its highest floor.

    A scan says nothing about the channels that it fitted.
    """
    is_suspect = np.zeros(len(scans[0].votes), np.bool_)
    lowest: dict[int, float] = {}
    for index, floor in zip(floors.argmax(0).tolist(), floors.max(0).tolist(), strict=True):
        lowest[index] = min(floor, lowest.get(index, floor))
    for index, floor in lowest.items():
        is_suspect |= scans[index].flag_votes(floor)
        is_suspect[scans[index].fitted] = True
    return is_suspect


def is_overfull(shape: Shape, iterations: Sequence[Iteration]) -> bool:
    """Return whether exact terms show more occupied channels than SOMP can list.

    Noise decides SOMP's order in such a band, and following it would build a backlog.
    """
    return (
        len(iterations) > 1
        and len(list_confirmed_channels(shape, iterations, _OCCUPIED_FRACTION))
        > shape.max_support_size
    )


def list_confirmed_channels(
    shape: Shape, iterations: Sequence[Iteration], fraction: float = 1.0
) -> Integers:
    """Return the channels whose exact score has reached `fraction` of the threshold's excess in
    any state, the best first."""
    peaks = np.zeros(shape.channel_count)
    for iteration in iterations:
        evidence = iteration.decode_evidence(shape)
        table, criterion = evidence.table, create_criterion(shape, evidence.contributor_count)
        fractions = (table.peak_terms - 1) / (criterion.threshold - 1)
        peaks[table.channels] = np.maximum(peaks[table.channels], fractions)
    channels = (peaks >= fraction).nonzero()[0]
    return channels[(-peaks[channels]).argsort(kind="stable")]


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
    evidence = iterations[-1].decode_evidence(shape)
    table, count = evidence.table, evidence.contributor_count
    scans = next(filter(None, (item.decode_evidence(shape).scans for item in iterations[::-1])))
    scan = max(scans, key=lambda scan: len(scan.fitted))
    members = table.members[row]
    is_unlisted = scan.flag_votes(VOTE_SIGMA)
    is_unlisted[table.channels] = False
    terms = np.where(np.isnan(table.terms[row]), np.fmin.reduce(table.terms), table.terms[row])
    terms = np.concatenate([terms[~members], scan.estimate_terms(is_unlisted.nonzero()[0])])
    share = estimate_unexplained_share(shape, count, int(np.count_nonzero(members)), terms)
    is_other = np.ones(shape.channel_count, np.bool_)
    is_other[scan.fitted] = is_other[table.channels[members]] = False
    votes = scan.votes[is_other].astype(np.float64)
    variance = votes.sum() / max(len(votes), 1) * scan.width.idle_variance / scan.width.means[0]
    return assess_crowding(shape, count, votes * (variance or 1) ** -0.5, share, _VOTE_SENSITIVITY)
