"""In a large fleet, only the iteration that ends a frame waits for the slow links."""

import pytest

from spectrum_watch.configuration import Band, Timing
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.solving import Solved
from spectrum_watch.protocol.traces import Stage
from spectrum_watch.recovery import planner
from spectrum_watch.recovery.methods import FrameSearch
from spectrum_watch.solver import attempt
from tests.coordinator.scripted_fleet import ACTIVE_CHANNEL, ScriptedCluster

BAND = Band(channel_count=128, projection_count=16, frame_period_ms=50)
RECEIVER_COUNT = 140
FAST_S, SLOW_S, TICK_S, HOPS_S = 0.02, 0.07, 0.01, 0.002


def run_fleet(monkeypatch, is_sufficient, *, is_large=True):
    """Let only `is_sufficient` iterations verify, each with the second query.

    Return each frame's time from its second query to its result, and its iterations.
    """
    verify_frame, plan_query = FrameSearch.verify_frame, FrameSearch.plan_query
    replacements = {
        "is_final_query": lambda *_: False,
        "requires_all_replies": lambda _, x, __: is_sufficient(x),
        "verify_frame": lambda search, x: is_sufficient(x) and verify_frame(search, [x[0], x[-1]]),
        "plan_query": lambda search, x, policy: plan_query(search, x[:1], policy),
    }
    for name, function in replacements.items():
        monkeypatch.setattr(FrameSearch, name, function)
    if is_large:
        monkeypatch.setattr(planner, "_MIN_LARGE_FLEET_COUNT", RECEIVER_COUNT)
    monkeypatch.setattr(attempt, "MAX_CUTOFF_MISSING_FRACTION", 0)
    cluster, results = ScriptedCluster(RECEIVER_COUNT, Timing(), BAND), []
    cluster.set_connected(())  # A link that became slower would look like a queue.
    cluster.run_for(0.1)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.delays_s = {n: SLOW_S if n % 20 < 2 else FAST_S for n in range(RECEIVER_COUNT)}
    cluster.run_for(2)
    cluster.world.send_observers[Solved].append(lambda _, __, x: results.append(x))
    records = cluster.run_for(2)
    assert len(records) > 10
    for record in records:
        assert record.channels == (ACTIVE_CHANNEL,)
        assert convert_to_bitmap(record.contributors).bit_count() == RECEIVER_COUNT
    return list(map(measure_duration_s, results)), {record.iterations for record in records}


def measure_duration_s(result):
    second = next(span for span in result.spans if span.stage is Stage.QUORUM)
    return result.spans[-1].started_at - second.started_at


@pytest.mark.parametrize("iteration_count", [4, 9])
def test_middle_iterations_take_the_round_trip_of_the_fast_links(monkeypatch, iteration_count):
    durations_s, counts = run_fleet(monkeypatch, lambda x: len(x) >= iteration_count)
    assert counts == {iteration_count}
    tick_waits_s = (attempt.FIRST_URGENT_ITERATION - 2) * TICK_S
    assert max(durations_s) < (iteration_count - 2) * (FAST_S + HOPS_S) + SLOW_S + tick_waits_s


def test_replaced_query_ends_the_frame_once_its_slow_answers_verify_it(monkeypatch):
    def is_sufficient(iterations):
        count = iterations[-1].total.contributors.bit_count()
        return len(iterations) == 2 and count == RECEIVER_COUNT

    durations_s, counts = run_fleet(monkeypatch, is_sufficient)
    assert min(counts) > 2
    assert max(durations_s) < SLOW_S + FAST_S + TICK_S


def test_frame_that_outlasts_the_pipelined_iterations_still_ends(monkeypatch):
    assert run_fleet(monkeypatch, lambda x: len(x) >= 14)[1] == {14}


def test_small_fleet_plans_its_later_queries_from_all_answers(monkeypatch):
    durations_s, counts = run_fleet(monkeypatch, lambda x: len(x) >= 5, is_large=False)
    assert counts == {5}
    assert min(durations_s) > 4 * SLOW_S
