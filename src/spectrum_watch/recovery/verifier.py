"""Decides whether a frame's iterations determine centralized SOMP's result. Only it ends a frame.

A frame is verified when both hold:

1. SOMP, restricted to the ordered candidates, can be followed to its end.
2. In each state on that path, every other channel is ruled out by its exact term or by its vote.

What one iteration verifies carries over to the next, if their contributors are the same. Nothing
here depends on the planner's predictions. See docs/algorithm.md.
"""

from collections.abc import Sequence

import numpy as np

from spectrum_watch.recovery.assessment import assess_state, exclude_audits
from spectrum_watch.recovery.elimination import eliminate_rivals
from spectrum_watch.recovery.iteration import Iteration, create_criterion
from spectrum_watch.recovery.kernels.algebra import Integers
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.path import verify_path
from spectrum_watch.recovery.occupancy import Occupancy, build_occupancy
from spectrum_watch.recovery.progress import Progress
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.statistics import Shape

USED_ITERATION_COUNT = 8
"""The latest iterations whose terms and votes count. It bounds the cost of each evaluation."""
_MAX_MEAN_LOSS = 3.0
"""The bounds prove little with a larger loss from exact fits, so the plans for coherent matrices,
which measure every state, take fewer iterations."""


def verify_frame(shape: Shape, iterations: Sequence[Iteration]) -> Occupancy | None:
    """Return SOMP's result over the last iteration's contributors, or None if it is not known."""
    searches = exclude_audits(iterations)
    if searches[-1].total.contributors != iterations[-1].total.contributors:
        return None
    evidence = searches[-1].decode_evidence(shape)
    progress, rows = follow_path(shape, searches, evidence.contributor_count)
    if not len(rows) or _lacks_sensitivity(shape, searches[-1]):
        return None
    crowding = assess_state(shape, iterations, int(rows[-1]))
    if isinstance(crowding, Query):
        return None
    criterion = create_criterion(shape, evidence.contributor_count)
    base_channels = progress.base_channels or ()
    shares_correlations = evidence.has_unreported_dependence and any(
        item.decode_evidence(shape).has_common_structure for item in searches
    )
    return build_occupancy(
        shape, criterion, searches[-1], rows, crowding, base_channels, is_coherent(shape, searches),
        shares_correlations,
    )  # fmt: skip


def find_required_audit(shape: Shape, iterations: Sequence[Iteration]) -> Query | None:
    """Return the query of the audit, if that is all that `verify_frame` lacks."""
    searches = exclude_audits(iterations)
    evidence = searches[-1].decode_evidence(shape)
    _, rows = follow_path(shape, searches, evidence.contributor_count)
    if not len(rows) or _lacks_sensitivity(shape, searches[-1]):
        return None
    outcome = assess_state(shape, iterations, int(rows[-1]))
    return outcome if isinstance(outcome, Query) else None


def _lacks_sensitivity(shape: Shape, iteration: Iteration) -> bool:
    """Return whether the matrices may be structured, although the query assumed that none is."""
    is_dependent = iteration.decode_evidence(shape).has_dependent_terms
    return is_dependent and not iteration.query.reports_sensitivity


def follow_path(
    shape: Shape, iterations: Sequence[Iteration], contributor_count: int
) -> tuple[Progress, Integers]:
    """Return how far SOMP's path is verified with the threshold for `contributor_count`, and, if
    that is its end, the rows of the last iteration's table that it visits."""
    last = iterations[-1]
    start, table = last.query.start, last.decode_evidence(shape).table
    if start is None or start.contributors != last.total.contributors:
        start = Progress(last.total.contributors)
    elif last.query.is_elimination:
        progress = eliminate_rivals(shape, start, last)
        return progress or start, np.zeros(0 if progress else 1, np.int64)
    if last not in (retained := omit_lossy_iteration(shape, iterations)):
        retained = list(iterations)
    criterion = derive_criterion(shape, retained, contributor_count)
    rows, state, has_stopped = verify_path(
        criterion, table, join_usable_scans(shape, retained), shape.channel_count,
        len(start.channels),
    )  # fmt: skip
    channels, base_channels = tuple(table.channels[state].tolist()), start.base_channels
    if base_channels is None and len(rows):
        base_channels = tuple(table.channels[table.members[rows[0]]].tolist())
    stalled_count = start.stalled_count + 1 if channels == start.channels else 0
    progress = Progress(start.contributors, channels, base_channels, stalled_count)
    return progress, rows if has_stopped else rows[:0]


def omit_lossy_iteration(shape: Shape, iterations: Sequence[Iteration]) -> list[Iteration]:
    """Return `iterations` without the only one whose exact fits forbid the bounds, if there is one.

    Fitting idle channels is enough to cause that loss, and the next query no longer fits them.
    """
    lossy = [
        item
        for item in iterations
        if (evidence := item.decode_evidence(shape)).exact_fit_loss
        > _MAX_MEAN_LOSS * evidence.contributor_count
    ]
    is_omitted = len(lossy) == 1 < len(iterations) and not is_coherent(shape, iterations)
    return [item for item in iterations if not (is_omitted and item is lossy[0])]


def derive_criterion(
    shape: Shape, iterations: Sequence[Iteration], contributor_count: int
) -> Criterion:
    """Return the criterion for `contributor_count`, with the premises that `iterations` support."""
    loss = max([item.decode_evidence(shape).exact_fit_loss for item in iterations])
    forbids_bounds = is_coherent(shape, iterations) or loss > _MAX_MEAN_LOSS * contributor_count
    has_sub_bands = iterations[-1].decode_evidence(shape).has_sub_bands
    return create_criterion(shape, contributor_count, forbids_bounds, loss, has_sub_bands)


def is_coherent(shape: Shape, iterations: Sequence[Iteration]) -> bool:
    """Return whether the matrices forbid inferring terms at one state from those at another."""
    return any(item.decode_evidence(shape).is_coherent for item in iterations)


def join_usable_scans(shape: Shape, iterations: Sequence[Iteration]) -> bytes:
    """Return the scans in which each of the last iteration's contributors voted.

    A receiver that did not vote may hear what no voter does. An extra voter only adds votes.
    """
    contributors, recent = iterations[-1].total.contributors, iterations[-USED_ITERATION_COUNT:]
    usable = [item for item in recent if not contributors & ~item.total.contributors]
    return b"".join([item.decode_evidence(shape).scans for item in usable])
