"""One round trip of one frame: the query, the sum of its answers, and what they decode to."""

from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.terms import TermTable, decode_terms
from spectrum_watch.recovery.kernels.votes import summarize_scans
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.statistics import Shape, compute_threshold
from spectrum_watch.recovery.sums import ScoreSum
from spectrum_watch.recovery.votes import build_width

REORDERING_RISKS = (0.01, 0.01, 0.02, 0.05, 0.1)
"""The highest accepted risk of a reordering, by iteration. The last holds for all later ones."""


class Evidence(NamedTuple):
    """A decoded iteration."""

    contributor_count: int
    table: TermTable
    scans: bytes
    """Records of `kernels.votes.SCAN_TYPE`."""


@dataclass(slots=True, eq=False)
class Iteration:
    query: Query
    total: ScoreSum
    _evidence: Evidence | None = field(default=None, init=False, repr=False)

    def decode_evidence(self, shape: Shape) -> Evidence:
        if self._evidence is None:
            query, total, scans = self.query, self.total, b""
            count = total.contributors.bit_count()
            table = decode_terms(query.encoded, total.moments, count, shape.projection_count)
            if len(total.votes):
                law = build_width(shape.projection_count, query.proposal_threshold).law
                scans = summarize_scans(*table[:3], law, total.votes, count).tobytes()
            self._evidence = Evidence(count, table, scans)
        return self._evidence


@lru_cache(maxsize=8192)
def create_criterion(
    shape: Shape, contributor_count: int, iteration_number: int = 1, risk_fraction: float = 1.0
) -> Criterion:
    threshold = compute_threshold(shape, contributor_count) / contributor_count
    risk = risk_fraction * REORDERING_RISKS[min(iteration_number, len(REORDERING_RISKS)) - 1]
    return Criterion(
        shape.projection_count, shape.max_support_size, contributor_count, threshold, risk
    )
