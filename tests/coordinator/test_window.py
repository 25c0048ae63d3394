from statistics import mean

import pytest

from spectrum_watch.coordinator.window import (
    MAIN_POLICY,
    MAX_WINDOW_SIZE,
    RECOVERY_POLICY,
    CompletionLimit,
    Window,
)
from tests.simulator.cluster import create_configuration

CONFIGURATION = create_configuration(1, 1)


def run_ticks(window, get_queueing_s):
    """Keep the window full. Return the queueing after it has settled."""
    values_s = []
    for _ in range(1000):
        values_s.append(get_queueing_s(window.size))
        window.record_tick(values_s[-1], window.size)
    return values_s[500:]


@pytest.mark.parametrize("policy", [MAIN_POLICY, RECOVERY_POLICY])
@pytest.mark.parametrize("delay_s", [0.01, 0.22, 0.7])
def test_window_opens_fully_if_its_frames_do_not_cause_the_delay(policy, delay_s):
    window = Window(CONFIGURATION, policy)
    run_ticks(window, lambda _: 0.01)
    run_ticks(window, lambda _: delay_s)
    assert window.size == MAX_WINDOW_SIZE


def test_recovery_uses_the_capacity_that_live_frames_can_spare():
    window, latencies_s = Window(CONFIGURATION, RECOVERY_POLICY), []
    for _ in range(500):
        latencies_s.append(0.1 + window.size / 300)
        window.record_tick(window.size / 900, window.size, may_shrink=latencies_s[-1] > 0.17)
    assert 0.15 < mean(latencies_s[100:]) < max(latencies_s[100:]) < 0.18


def test_baseline_of_an_earlier_delay_does_not_keep_the_window_open():
    window = Window(CONFIGURATION, RECOVERY_POLICY)
    run_ticks(window, lambda _: 0.7)
    assert max(run_ticks(window, lambda size: 0.01 + size / 20000)) < 0.07
    assert max(run_ticks(window, lambda size: 0.01 + size / 500)) < 0.1


def test_overload_ends_only_when_frames_complete_without_queueing():
    limit = CompletionLimit(CONFIGURATION)
    limit.advance_tick(1.0)
    assert {limit.advance_tick(0.0) for _ in range(1000)} == {MAIN_POLICY.min_size}
    for _ in range(60):
        limit.record_completion()
    assert limit.advance_tick(0.0) == MAX_WINDOW_SIZE
