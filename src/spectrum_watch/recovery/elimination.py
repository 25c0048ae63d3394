"""Decides one step of SOMP without predictions, so that a search always ends.

The first query scans the verified state. Each later one measures there the channels that may still
win. It eliminates all but one of those with precise terms, whatever the answers are, and usually
all those with 8-bit terms.
"""

import numpy as np

from spectrum_watch.recovery.iteration import Iteration, create_criterion
from spectrum_watch.recovery.kernels.bounds import TERM_SIGMA
from spectrum_watch.recovery.kernels.path import REPORT_ORDERED
from spectrum_watch.recovery.kernels.votes import compute_own_floors
from spectrum_watch.recovery.progress import Progress
from spectrum_watch.recovery.query import (
    MAX_UNORDERED_COUNT,
    REPORT_SCAN,
    REPORT_UNORDERED,
    SCAN_WITHOUT_STEPS,
    Query,
    State,
)
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.votes import list_widths


def create_elimination_query(shape: Shape, progress: Progress, guesses: list[int]) -> Query:
    """Return the next query for the step after `progress`. `guesses` are likely winners."""
    rivals, reports = progress.rivals, REPORT_ORDERED | REPORT_UNORDERED
    if rivals is None:
        rivals = tuple(channel for channel in guesses if channel not in progress.channels)
        reports |= REPORT_SCAN | SCAN_WITHOUT_STEPS
    size, width = len(progress.channels), list_widths(shape.projection_count)[-1]
    precise_count = shape.projection_count - 1 - size
    return Query(
        progress.channels + rivals[:precise_count],
        rivals[precise_count:][:MAX_UNORDERED_COUNT],
        (State((1 << size) - 1, reports),),
        width.threshold_code,
        width.rice_bits,
        start=progress,
        is_elimination=True,
    )


def eliminate_rivals(shape: Shape, start: Progress, iteration: Iteration) -> Progress | None:
    """Return the progress after an elimination query from `start`, or None if SOMP stops there."""
    evidence, size = iteration.decode_evidence(shape), len(start.channels)
    if size == shape.max_support_size:
        return None
    table, count = evidence.table, evidence.contributor_count
    criterion = create_criterion(shape, count, has_sub_bands=evidence.has_sub_bands)
    pairs = list(zip(table.terms[0].tolist(), table.channels.tolist(), strict=True))
    ordered_count = len(table.prefix_terms)
    leader = _rank_channels(pairs[size:ordered_count], criterion.threshold)[:1]
    ceiling = max([criterion.threshold, *(term for term, _ in pairs[size:ordered_count])])
    min_term, min_vote = compute_own_floors(
        criterion, evidence.scans, table.members[0], ceiling, TERM_SIGMA
    )
    others = start.rivals
    if others is None:
        votes = iteration.total.votes.astype(np.int64)
        suspects = np.flatnonzero(votes >= min_vote)
        others = tuple(suspects[np.argsort(-votes[suspects], kind="stable")].tolist())
    measured = set(table.channels.tolist())
    rivals = _rank_channels(pairs[ordered_count:], min_term)
    rivals += tuple(channel for channel in others if channel not in measured)
    if rivals:
        return start._replace(stalled_count=start.stalled_count + 1, rivals=leader + rivals)
    if not leader:
        return None
    return Progress(start.contributors, start.channels + leader, start.base_channels)


def _rank_channels(pairs: list[tuple[float, int]], min_term: float) -> tuple[int, ...]:
    """Return the channels of the (term, channel) `pairs` that reach `min_term`, the best first."""
    ranked = sorted((-term, channel) for term, channel in pairs if term >= min_term)
    return tuple(channel for _, channel in ranked)
