"""Detects from the earliest answers to a second query that it cannot verify its frame.

Such a query usually lacks a weak new channel, which strong new ones masked in the first scan. With
those fitted it stands out at a fraction of the receivers, so the third query need not wait for the
slow links. An error here costs time, never a channel. See journal/decisions/fusion/preview.md.
"""

import math

import numpy as np

from spectrum_watch.recovery.iteration import Iteration, create_criterion
from spectrum_watch.recovery.kernels.votes import SCAN_TYPE
from spectrum_watch.recovery.query import REPORT_MEMBERS
from spectrum_watch.recovery.statistics import Shape

MIN_FRACTION, MAX_FRACTION = 0.2, 0.75
_REQUIRED_SIGMA = 9.0
"""By which the weakest recent channel would stand out in a preview."""
_OCCUPIED_SIGMA = 5.1
"""One of 4,096 idle channels exceeds it in 7 of 10,000 previews."""


def choose_preview_fraction(min_score: float) -> float | None:
    """Return the fraction of the answers that shows a channel with `min_score`, the lowest in the
    recent maps. Return None if that is so large that the next plan needs all of them."""
    if min_score**2 * MAX_FRACTION < _REQUIRED_SIGMA**2:
        return None
    return max((_REQUIRED_SIGMA / min_score) ** 2, MIN_FRACTION)


def is_query_refuted(shape: Shape, preview: Iteration, expected_count: int) -> bool:
    """Return whether no possible result of `preview`'s query has every channel that stands out."""
    evidence = preview.decode_evidence(shape)
    count, table = evidence.contributor_count, evidence.table
    if evidence.is_coherent or evidence.has_dependent_terms:  # Idle channels stand out too.
        return False
    limit = _compute_limit(count, 1.0, shape.term_variance, 2 * math.sqrt(shape.term_variance))
    limit = max(limit / count, create_criterion(shape, expected_count).threshold)
    occupied = set(table.channels[table.peak_terms > limit].tolist())
    if evidence.scans:
        law = np.frombuffer(evidence.scans, SCAN_TYPE)[0]["law"]
        limit = _compute_limit(count, law["means"][0], law["idle_variance"], law["idle_skewness"])
        occupied.update(
            (np.flatnonzero(preview.total.votes > limit) % shape.channel_count).tolist()
        )
    results = table.members[table.reports & REPORT_MEMBERS > 0]
    return not any(occupied <= set(table.channels[members].tolist()) for members in results)


def _compute_limit(count: int, mean: float, variance: float, skewness: float) -> float:
    """Return the _OCCUPIED_SIGMA quantile of a sum of `count` values (Cornish-Fisher)."""
    deviation = _OCCUPIED_SIGMA + skewness / math.sqrt(count) * (_OCCUPIED_SIGMA**2 - 1) / 6
    return float(count * mean + deviation * math.sqrt(count * variance))
