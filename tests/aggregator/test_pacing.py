"""Links skip ticks only where no frame waits for them, or while receivers queue for CPU."""

import numpy as np
import pytest

from spectrum_watch.aggregator.credits import PATH_SAMPLE_COUNT, CreditTable
from spectrum_watch.aggregator.pacing import (
    MAX_PERIOD,
    MAX_UNPACED_RECEIVER_COUNT,
    SUSTAINED_SAMPLE_COUNT,
    Pacing,
)

TICK_S = 0.01
PATH_DELAYS_S = np.array([0.012] * 10 + [0.025] * 8 + [0.045] * 2)
IDS = np.arange(len(PATH_DELAYS_S))


def create_pacing(queueing_s):
    pacing = Pacing(TICK_S, len(IDS))
    for _ in range(SUSTAINED_SAMPLE_COUNT):
        pacing.add_queueing_sample(queueing_s, 0)
    pacing.assign_periods(IDS, PATH_DELAYS_S, PATH_DELAYS_S)
    return pacing


def list_due_links(queueing_s):
    """Return, for each of 60 ticks, whether each link gets a request."""
    pacing = create_pacing(queueing_s)
    return np.array([~pacing.get_skipping(tick - 1, tick) >> IDS & 1 for tick in range(60)])


@pytest.mark.parametrize("queueing_s", [0.01, 0.03, 1])
def test_fast_links_skip_ticks_first_and_slow_links_last(queueing_s):
    counts = list_due_links(queueing_s).sum(axis=0)
    assert list(counts) == sorted(counts)
    assert 60 // MAX_PERIOD <= counts[0] < counts[-1]


def test_fast_links_take_turns_and_the_slowest_skip_no_tick():
    due = list_due_links(0.01)
    assert np.ptp(due[:, :10].sum(axis=1)) <= 1
    assert due[:, -2:].all()


def test_no_link_skips_a_tick_without_queueing():
    assert list_due_links(0.004).all()


def test_level_rises_with_sustained_queueing_and_falls_gradually():
    pacing, levels = Pacing(TICK_S, len(IDS)), []
    for now, queueing_s in [(0, 0.002), (1, 1.0), (1.02, 1.0), (1.04, 1.0), (1.1, 0), (30, 0)]:
        pacing.add_queueing_sample(queueing_s, now)
        levels.append(pacing.level)
    assert levels == [0, 0, 0, MAX_PERIOD - 1, MAX_PERIOD - 2, 0]


def measure_delays(samples_s):
    """Return a link's latest round trip and its path delay."""
    table, ids = CreditTable(), np.array([0])
    table.add_link(0)
    for sequence, sample_s in enumerate([0.02] * PATH_SAMPLE_COUNT + samples_s):
        table.take_credits(1, sequence, sequence * TICK_S)
        table.return_credits(ids, np.array([sequence]), sequence * TICK_S + sample_s)
    return table.measure_delays_s(ids, 0)[0][0], table.get_path_delays_s(ids)[0]


def test_round_trip_follows_a_slower_link_at_once_and_the_path_delay_no_retransmission():
    assert measure_delays([0.6]) == pytest.approx((0.6, 0.02))
    assert measure_delays([0.6] * PATH_SAMPLE_COUNT) == pytest.approx((0.6, 0.6))
    assert measure_delays([0.09, 0.08, 0.07, 0.06, 0.05]) == pytest.approx((0.05, 0.02))


def test_large_fleet_is_paced_without_queueing():
    assert Pacing(TICK_S, MAX_UNPACED_RECEIVER_COUNT).level == 0
    assert Pacing(TICK_S, MAX_UNPACED_RECEIVER_COUNT + 1).level == 1


@pytest.mark.parametrize(("queueing_s", "critical_count"), [(0, 10), (0.01, 10), (0.02, 0)])
def test_urgent_query_awaits_no_tick_on_the_slower_links_unless_answers_queue(
    queueing_s, critical_count
):
    assert create_pacing(queueing_s).critical == (1 << critical_count) - 1 << 10


def test_ticks_lead_by_less_than_the_shortest_one_way_delay():
    pacing = Pacing(TICK_S, len(IDS))
    pacing.assign_periods(IDS, PATH_DELAYS_S, PATH_DELAYS_S)
    assert 0 < pacing.get_lead_s(0) < pacing.get_lead_s(1) < PATH_DELAYS_S.min() / 2


def test_queries_stay_narrow_for_longer_each_time_that_the_queue_returns():
    pacing, now, durations_s = Pacing(TICK_S, 800), 1.0, []
    for pause_s in 0, 1, 1, 1, 1, 20:
        now += pause_s
        for _ in range(3):
            assert not pacing.is_congested
            pacing.add_queueing_sample(0.02, now)
        started_at = now
        while pacing.is_congested:
            now += 0.125
            pacing.add_queueing_sample(0, now)
        durations_s.append(now - started_at)
    assert durations_s == [0.5, 2, 8, 16, 16, 0.5]
