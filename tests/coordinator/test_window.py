from spectrum_watch.coordinator.window import MAX_SIZE, MIN_SIZE, RecoveryWindow
from tests.simulator.cluster import create_configuration

CONFIGURATION = create_configuration(1, 1)


def run_recovery(get_latency_s):
    """Keep the window full. Return it, and the live latencies after it has settled."""
    window, latencies_s = RecoveryWindow(CONFIGURATION), []
    for frame in range(500):
        latencies_s.append(get_latency_s(window.get_size(0)))
        window.record_live_frame(latencies_s[-1], window.get_size(0), frame / 100)
    return window, latencies_s[100:]


def test_window_opens_fully_while_live_frames_are_timely():
    window, _ = run_recovery(lambda _: 0.15)
    assert window.get_size(0) == MAX_SIZE


def test_window_uses_the_capacity_that_live_frames_can_spare():
    _, latencies_s = run_recovery(lambda size: 0.1 + size / 300)
    assert 0.15 < min(latencies_s) <= max(latencies_s) < 0.18


def test_window_opens_fully_if_live_frames_are_late_for_another_reason():
    window, _ = run_recovery(lambda _: 0.7)
    assert window.get_size(0) == MAX_SIZE


def test_filling_measurement_log_overrides_delayed_live_frames():
    window, _ = run_recovery(lambda size: size / MIN_SIZE)
    assert window.get_size(0) < 1.5 * MIN_SIZE
    assert window.get_size(CONFIGURATION.measurement_log_frames // 2) == MAX_SIZE
