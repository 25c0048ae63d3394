import pytest

from spectrum_watch.coordinator.window import (
    MAX_WINDOW_SIZE,
    create_main_window,
    create_recovery_window,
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


@pytest.mark.parametrize("create_window", [create_main_window, create_recovery_window])
@pytest.mark.parametrize("delay_s", [0.01, 0.22, 0.7])
def test_window_opens_fully_if_its_frames_do_not_cause_the_delay(create_window, delay_s):
    window = create_window(CONFIGURATION)
    run_ticks(window, lambda _: 0.01)
    run_ticks(window, lambda _: delay_s)
    assert window.size == MAX_WINDOW_SIZE


def test_recovery_uses_the_capacity_that_live_frames_can_spare():
    values_s = run_ticks(create_recovery_window(CONFIGURATION), lambda size: 0.01 + size / 2000)
    assert 0.02 < min(values_s) <= max(values_s) < 0.05


def test_baseline_of_an_earlier_delay_does_not_keep_the_window_open():
    window = create_recovery_window(CONFIGURATION)
    run_ticks(window, lambda _: 0.7)
    assert max(run_ticks(window, lambda size: 0.01 + size / 20000)) < 0.07
    assert max(run_ticks(window, lambda size: 0.01 + size / 500)) < 0.1
