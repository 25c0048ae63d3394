"""Promise 2, for every iteration: a solver evaluates one answer of each listed contributor.

A map's scores show only its last iteration, and a wrong sum usually just causes another.
"""

from collections import defaultdict
from contextlib import contextmanager
from itertools import product
from unittest.mock import patch

from spectrum_watch.protocol.bitmaps import iterate_bits
from spectrum_watch.protocol.fusion import Answer, Request
from spectrum_watch.recovery.covariance.query import CovarianceQuery
from spectrum_watch.recovery.sums import sum_payloads
from spectrum_watch.solver.attempt import Attempt
from tests.simulator.world import ViolationError


def _is_sum_of_one_each(shape, query, sent, total):
    """A receiver that has learned in between answers a repeated covariance query differently.

    Its row of `total.levels` tells which of its answers can be in the sum.
    """
    size = len(total.levels) // len(sent)
    rows = {total.levels[start : start + size] for start in range(0, len(total.levels), size)}
    options = [
        [
            payload
            for payload in payloads
            if len(payloads) == 1 or sum_payloads(shape, query, {key: payload})[0].levels in rows
        ]
        for key, payloads in sent.items()
    ]
    for choice in product(*options):
        expected, _ = sum_payloads(shape, query, dict(zip(sent, choice, strict=True)))
        if (total.moments == expected.moments).all() and (total.votes == expected.votes).all():
            return True
    return False


@contextmanager
def check_sums(world):
    tasks, payloads, start_evaluation = {}, defaultdict(dict), Attempt._start_evaluation

    def observe_request(aggregator, receiver, request):
        for task in request.tasks:
            frame = request.progress.saved_end_frame + task.frame_offset
            tasks[aggregator, task.id] = frame, task.query

    def observe_answer(receiver, aggregator, answer):
        for task_id, payload in answer.payloads.items():
            if key := tasks.get((aggregator, task_id)):
                payloads[key].setdefault(receiver.number, []).append(payload)

    def check_evaluation(attempt, exchange):
        iterations, frame = start_evaluation(attempt, exchange), attempt.order.frame
        for iteration in iterations:
            query, total = iteration.query.encoded, iteration.total
            # A SOMP query has one right answer, so only the latest is accepted.
            start = 0 if isinstance(iteration.query, CovarianceQuery) else -1
            history = payloads[frame, query]
            sent = {key: set(history[key][start:]) for key in iterate_bits(total.contributors)}
            if not _is_sum_of_one_each(attempt._context.shape, query, sent, total):
                raise ViolationError(f"promise 2: a sum for frame {frame} is not of {[*sent]}")
        return iterations

    world.send_observers[Request].append(observe_request)
    world.send_observers[Answer].append(observe_answer)
    with patch.object(Attempt, "_start_evaluation", check_evaluation):
        yield
