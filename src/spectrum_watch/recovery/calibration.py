"""Prepares an iteration with coherent matrices for the planner's model, which assumes others.

Many idle channels then stand out: those correlated with an unfitted channel, and, in sparse
matrices, any, since their terms vary more than the null law says.
"""

import numpy as np

from spectrum_watch.recovery.iteration import Evidence, Iteration
from spectrum_watch.recovery.kernels.terms import list_decisive_terms
from spectrum_watch.recovery.kernels.votes import SCAN_TYPE, summarize_scans
from spectrum_watch.recovery.query import REPORT_SCAN
from spectrum_watch.recovery.statistics import Shape

_UPPER_QUANTILE, _UPPER_SIGMA = 0.98, 2.2  # Of an idle vote, which is skewed.


def calibrate_evidence(shape: Shape, iteration: Iteration) -> Evidence:
    """Return the evidence of the largest states, scaled to the null law's spread of idle votes."""
    if iteration.calibrated_evidence:
        return iteration.calibrated_evidence
    evidence = iteration.decode_evidence(shape)
    count, table, records, *_ = evidence
    scale = 1.0
    if iteration.query.is_narrow:  # Its votes are too sparse to measure their spread.
        records = b""
    if records:
        scans = np.frombuffer(records, SCAN_TYPE)
        index = scans["fitted_count"].argmax()
        law, votes = scans[index]["law"], iteration.total.votes.reshape(len(scans), -1)[index]
        median, upper = np.sort(votes)[[len(votes) // 2, int(_UPPER_QUANTILE * len(votes))]]
        null_spread = _UPPER_SIGMA * (count * law["idle_variance"]) ** 0.5
        scale = float(null_spread / max(upper - median, null_spread))
        scaled = np.maximum((votes - float(median)) * scale + count * law["means"][0], 0)
        row = np.flatnonzero(table.reports & REPORT_SCAN)[index : index + 1]
        records = summarize_scans(
            table.channels, table.reports[row], table.members[row], law.tobytes(),
            scaled.astype(np.uint32), count,
        ).tobytes()  # fmt: skip
    table = table._replace(peak_terms=list_decisive_terms(table, scale))
    iteration.calibrated_evidence = evidence._replace(table=table, scans=records)
    return iteration.calibrated_evidence
