"""Compiles the Numba kernels, or loads them from the on-disk cache."""

import numpy as np

from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.planner import Policy, plan_first_query, plan_query
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.sums import sum_payloads
from spectrum_watch.recovery.verifier import MAX_ITERATION_COUNT, verify_frame


def compile_kernels() -> None:
    """Load every kernel that a node needs. Call it once before forking; it starts no thread.

    Each kernel has one signature, so calling it on any input compiles all that it needs.
    """
    pursuit = LocalPursuit(np.tile(np.eye(8, dtype=np.float32), 2))
    shape, policy = pursuit.shape, Policy(1, is_round_trip_costly=False)
    query = plan_first_query(shape, (), policy)
    answer = pursuit.answer_query(query.encoded, np.ones(8, "<f4").tobytes())
    total, _ = sum_payloads(shape, query.encoded, {0: answer})
    assert total is not None
    iterations = [Iteration(query, total)]
    plan_query(shape, iterations, policy)
    verify_frame(shape, iterations * MAX_ITERATION_COUNT)
