"""Links skip ticks only where no frame waits for them, or while receivers queue for CPU."""

import numpy as np
import pytest

from spectrum_watch.aggregation.credits import SAMPLE_COUNT, CreditTable
from spectrum_watch.aggregation.pacing import MAX_PERIOD, FleetPacing, LinkPacing
from spectrum_watch.protocol.bitmaps import iterate_bits

TICK_S = 0.01
FIBRE, DSL, CELLULAR, UNMEASURED = 0, 5, 9, 10


@pytest.mark.parametrize(
    ("fleet_period", "expected"), [(1, [2, 2, 1, 1]), (2, [3, 2, 1, 2]), (4, [5, 4, 2, 4])]
)
def test_fast_links_skip_ticks_first_and_slow_links_last(fleet_period, expected):
    pacing = LinkPacing(TICK_S)
    pacing.set_round_trips(dict(enumerate([0.012] * 5 + [0.025] * 4 + [0.045])), 0.045)
    links = FIBRE, DSL, CELLULAR, UNMEASURED
    assert [pacing.get_period(link, fleet_period) for link in links] == expected
    assert pacing.slow == 1 << CELLULAR


def test_period_rises_with_queueing_at_once_and_falls_slowly():
    pacing, periods = FleetPacing(TICK_S), []
    for now, queueing_s in [(0, 0.004), (1, 0.008), (2, 1.0), (2.1, 0), (12, 0)]:
        pacing.add_sample(queueing_s, now)
        periods.append(pacing.period)
    assert periods == [1, 2, MAX_PERIOD, MAX_PERIOD, 1]


def measure_round_trip(samples_s):
    table, ids = CreditTable(), np.array([0])
    table.add_link(0)
    for sequence, sample_s in enumerate([0.02] * SAMPLE_COUNT + samples_s):
        table.take_credits(1, sequence, sequence * TICK_S)
        table.return_credits(ids, np.array([sequence]), sequence * TICK_S + sample_s)
    return table.get_round_trips_s(ids)[0]


def test_round_trip_follows_a_slower_link_at_once_but_not_a_retransmission():
    assert measure_round_trip([0.6] * 8) == pytest.approx(0.6)
    assert measure_round_trip([0.09, 0.08, 0.07, 0.06, 0.05]) == pytest.approx(0.02)


def test_fast_links_take_turns_and_the_others_send_together():
    pacing = LinkPacing(TICK_S)
    pacing.set_round_trips(dict(enumerate([0.012] * 3 + [0.025] * 3)), 0.035)
    due = [set(iterate_bits(63 & ~pacing.get_skipping(2, tick - 1, tick))) for tick in range(4)]
    assert due == [{0, 3, 4, 5}, {1}, {2, 3, 4, 5}, {0}]


def test_links_ahead_of_the_deadline_take_turns_and_the_slowest_skip_no_tick():
    pacing = LinkPacing(TICK_S)
    pacing.set_round_trips(dict(enumerate([0.025] * 4 + [0.045])), 0.045)
    due = [set(iterate_bits(31 & ~pacing.get_skipping(1, tick - 1, tick))) for tick in range(3)]
    assert due == [{0, 2, 4}, {1, 3, 4}, {0, 2, 4}]


def test_skipped_ticks_do_not_sustain_the_deadline_that_allowed_them():
    pacing, deadline_s, periods = LinkPacing(TICK_S), 0.06, []
    for _ in range(3):
        pacing.set_round_trips(dict.fromkeys(range(4), 0.02), deadline_s)
        periods.append(pacing.get_period(0, 1))
        deadline_s = 0.02 + (periods[-1] - 1) * TICK_S
    assert periods == [2, 1, 1]
