"""Compiles the Numba kernels, or loads them from the on-disk cache.

Each kernel has one signature, so calling it on any input compiles all that it needs. Call these
functions once before forking; they start no thread.
"""

import numpy as np

from spectrum_watch.recovery.covariance.query import CovarianceQuery
from spectrum_watch.recovery.progress import Progress
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import REPORT_MEMBERS, REPORT_SCAN, Query, State
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import ScoreSum, decode_sum, sum_payloads

_SHAPE = Shape(8, 16)
_QUERY = Query(states=(State(0, REPORT_MEMBERS | REPORT_SCAN),))


def compile_kernels() -> None:
    """Load the kernels of a receiver and an aggregator."""
    _sum_one_answer(_QUERY)
    _answer_query(CovarianceQuery(b"", 0).encoded)


def compile_fusion_kernels() -> None:
    """Also load those of the planner and the verifier, which only a solver imports."""
    from spectrum_watch.recovery.calibration import calibrate_evidence
    from spectrum_watch.recovery.elimination import create_elimination_query
    from spectrum_watch.recovery.iteration import Iteration
    from spectrum_watch.recovery.kernels.terms import list_decisive_terms
    from spectrum_watch.recovery.planner import Policy, plan_query
    from spectrum_watch.recovery.search import choose_width
    from spectrum_watch.recovery.verifier import verify_frame

    iterations = [Iteration(_QUERY, _sum_one_answer(_QUERY))]
    plan_query(_SHAPE, iterations, Policy(1, is_round_trip_costly=False))
    choose_width(_SHAPE, 1, 1000.0)
    verify_frame(_SHAPE, iterations)
    calibrate_evidence(_SHAPE, iterations[0])
    list_decisive_terms(iterations[0].decode_evidence(_SHAPE).table, 1.0)
    # This query measures every channel, so it ends the frame.
    query = create_elimination_query(_SHAPE, Progress(1), list(range(_SHAPE.channel_count)))
    if not verify_frame(_SHAPE, [Iteration(query, _sum_one_answer(query))]):
        raise AssertionError("the warm-up frame has no result, so its kernels were not loaded")


def _answer_query(query: bytes) -> bytes:
    # A matrix with a structure would need more queries before the frame ends.
    pursuit = LocalPursuit(np.sin(np.arange(128, dtype=np.float32) ** 3).reshape(8, 16))
    return pursuit.answer_query(query, np.ones(8, "<f4").tobytes())


def _sum_one_answer(query: Query) -> ScoreSum:
    total, _ = sum_payloads(_SHAPE, query.encoded, {0: _answer_query(query.encoded)})
    assert total is not None
    return decode_sum(_SHAPE, query, total.contributors, total.encode())
