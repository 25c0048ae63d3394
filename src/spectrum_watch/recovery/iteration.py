"""One round trip of one frame: the query, the sum of its answers, and what they decode to."""

from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

from spectrum_watch.recovery.dependence import detect_dependence, detect_strong_dependence
from spectrum_watch.recovery.kernels.algebra import Floats
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.coherence import detect_coherence
from spectrum_watch.recovery.kernels.terms import TermTable, decode_terms
from spectrum_watch.recovery.kernels.votes import summarize_scans
from spectrum_watch.recovery.query import (
    MAX_COARSE_CODE,
    REPORT_SENSITIVITY,
    TRAILING_CODE_COUNT,
    UNIT_LOSS_CODE,
    Query,
)
from spectrum_watch.recovery.receiver_levels import decode_sensitivities
from spectrum_watch.recovery.statistics import Shape, compute_threshold
from spectrum_watch.recovery.sums import ScoreSum
from spectrum_watch.recovery.votes import build_width


class Evidence(NamedTuple):
    """A decoded iteration."""

    contributor_count: int
    table: TermTable
    scans: bytes
    """Records of `kernels.votes.SCAN_TYPE`."""
    is_coherent: bool
    """The ordered candidates' sketches, or a strong dependence, show coherent matrices."""
    sparsity: float
    """By the same sketches: 0 for Gaussian matrices, 1 for one non-zero entry per column."""
    has_common_structure: bool
    """By the same sketches: some columns are correlated at many receivers."""
    has_dependent_terms: bool
    """See `dependence.py`. It needs no candidates."""
    exact_fit_loss: float
    """How far the contributors' exact fits in these states can lower a score."""
    state_terms: Floats
    """`table.terms`, followed by the rows of the states with REPORT_SENSITIVITY."""
    has_sub_bands: bool
    """By those states: at least half of the contributors equalize their sub-bands."""
    has_unreported_dependence: bool
    """The contributors that report no worst channel in those states have dependent terms."""


@dataclass(slots=True, eq=False)
class Iteration:
    query: Query
    total: ScoreSum
    calibrated_evidence: Evidence | None = field(default=None, init=False, repr=False)
    """The cached result of `calibration.calibrate_evidence`."""
    _evidence: Evidence | None = field(default=None, init=False, repr=False)

    def decode_evidence(self, shape: Shape) -> Evidence:
        if self._evidence is None:
            query, total, scans = self.query, self.total, b""
            count = total.contributors.bit_count()
            table = decode_terms(query.encoded, total.moments, count, shape.projection_count)
            state_terms, reports = table.terms, None
            if query.reports_sensitivity:
                table = _omit_sensitivity_rows(table)
                reports = decode_sensitivities(query, total.levels, len(query.states) - 1)
            if len(total.votes):
                law = build_width(shape.projection_count, query.proposal_threshold).law
                scans = summarize_scans(*table[:3], law, total.votes, count).tobytes()
            coarse_count = query.layout.coarse_count
            end = coarse_count - TRAILING_CODE_COUNT
            start = end - 2 * len(query.ordered_candidates) * query.sketch_count
            is_coherent, sparsity, is_common = detect_coherence(
                total.moments[start:end], total.moments[coarse_count:][start:end],
                query.sketch_count, count, shape.projection_count, shape.channel_count,
            )  # fmt: skip
            square_sum = total.moments.item(end)
            is_dependent = is_unreported = detect_dependence(square_sum, count)
            is_coherent |= detect_strong_dependence(square_sum, count)
            if reports:
                reported_count = int(reports.is_structured.sum())
                is_unreported = reported_count < count and detect_dependence(
                    square_sum - reported_count * MAX_COARSE_CODE**2, count - reported_count
                )
            exact_fit_loss = total.moments.item(end + 1) / UNIT_LOSS_CODE**2
            self._evidence = Evidence(
                count, table, scans, is_coherent, sparsity, is_common, is_dependent, exact_fit_loss,
                state_terms, bool(reports and reports.is_mostly_sub_bands), is_unreported,
            )  # fmt: skip
        return self._evidence


def _omit_sensitivity_rows(table: TermTable) -> TermTable:
    count = int((table.reports & REPORT_SENSITIVITY == 0).sum())
    return table._replace(
        reports=table.reports[:count], members=table.members[:count], terms=table.terms[:count],
        mean_squares=table.mean_squares[:count], levels_db=table.levels_db[:count],
    )  # fmt: skip


@lru_cache(maxsize=8192)
def create_criterion(
    shape: Shape,
    contributor_count: int,
    is_coherent: bool = False,
    exact_fit_loss: float = 0.0,
    has_sub_bands: bool = False,
) -> Criterion:
    threshold = compute_threshold(shape, contributor_count, has_sub_bands) / contributor_count
    return Criterion(
        shape.projection_count, shape.max_support_size, contributor_count, threshold, is_coherent,
        exact_fit_loss / contributor_count,
    )  # fmt: skip
