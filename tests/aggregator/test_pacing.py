"""Links skip ticks only where no frame waits for them, or while receivers queue for CPU."""

import pytest

from spectrum_watch.aggregation.credits import SAMPLE_COUNT, CreditWindow
from spectrum_watch.aggregation.pacing import Pacing

TICK_S, MAX_HOLD_S = 0.01, 0.04
FIBRE_S, DSL_S, CELLULAR_S = 0.012, 0.025, 0.045


def create_pacing(queueing_s):
    pacing = Pacing(TICK_S, MAX_HOLD_S)
    pacing.set_round_trips(dict(enumerate([FIBRE_S] * 5 + [DSL_S] * 4 + [CELLULAR_S])))
    for _ in range(50):
        pacing.queueing_samples_s += [queueing_s, queueing_s, 1.0]
        pacing.start_tick()
    return pacing


def test_only_links_with_slack_skip_ticks_without_congestion():
    pacing = create_pacing(0.002)
    assert pacing.get_hold_s(FIBRE_S) == pytest.approx(DSL_S - FIBRE_S)
    assert pacing.get_hold_s(CELLULAR_S) < pacing.get_hold_s(DSL_S) == pacing.get_hold_s(0) == 0
    assert pacing.tardy == {9}


def test_congestion_holds_the_slowest_links_last_and_within_the_limit():
    assert (
        create_pacing(0.01).get_hold_s(CELLULAR_S) < TICK_S < create_pacing(0.01).get_hold_s(DSL_S)
    )
    assert create_pacing(1).get_hold_s(CELLULAR_S) == MAX_HOLD_S


def measure_round_trip(samples_s):
    window = CreditWindow()
    for sequence, sample_s in enumerate([0.02] * SAMPLE_COUNT + samples_s):
        window.unanswered.append((sequence, sequence * TICK_S))
        window.return_credits(sequence, sequence * TICK_S + sample_s)
    return window.round_trip_s


def test_round_trip_follows_a_slower_link_at_once_but_not_a_retransmission():
    assert measure_round_trip([0.6] * 8) == pytest.approx(0.6)
    assert measure_round_trip([0.09, 0.08, 0.07, 0.06, 0.05]) == pytest.approx(0.02)
