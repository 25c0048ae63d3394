"""A measurement that arrives before its frame can have ended is refused, and no other."""

import pytest

from spectrum_watch.protocol.fusion import Outcome
from tests.peers import BAND
from tests.receiver.ingest_driver import IngestDriver


def run_radio(driver, duration_s, radio_offset_s=0, request_delay_s=0.005, cluster_offset_s=0):
    """Send a frame and a request every 10 ms, and return the share that is refused."""
    frame_count, refused_count = round(100 * duration_s), 0
    for index in range(frame_count):
        driver.now += 0.01
        if request_delay_s is not None:
            driver.observe_cluster(delay_s=request_delay_s - cluster_offset_s)
        frame = BAND.get_frame(driver.get_time() + radio_offset_s - 0.005)
        refused_count += len(driver.send_frames(frame))
        if index % 50 == 49:
            driver.commit()
    return refused_count / frame_count


@pytest.mark.parametrize(
    ("radio_offset_s", "wall_clock_error_s", "round_trip_s"),
    [(0.3, 0, None), (0.3, 0.3, 0.01), (0.1, 0, 0.01)],
)
def test_radio_that_is_ahead_is_refused_and_reported(
    radio_offset_s, wall_clock_error_s, round_trip_s
):
    driver = IngestDriver()
    driver.wall_clock_error_s, driver.ingest.clock.round_trip_s = wall_clock_error_s, round_trip_s
    assert run_radio(driver, 1, radio_offset_s) == 1
    assert driver.ingest.radio_condition == "clock_ahead"
    assert driver.ingest.clock_offset_ms == pytest.approx(1000 * radio_offset_s, abs=10)
    assert run_radio(driver, 11) == 0
    assert driver.ingest.radio_condition != "clock_ahead"
    assert driver.ingest.clock_offset_ms == pytest.approx(0, abs=10)


@pytest.mark.parametrize("wall_clock_error_s", [0, -0.1, -3600, 3600])
@pytest.mark.parametrize("round_trip_s", [None, 0.2, 0.4])
def test_healthy_radio_behind_a_slow_link_is_accepted(round_trip_s, wall_clock_error_s):
    driver = IngestDriver()
    driver.wall_clock_error_s, driver.ingest.clock.round_trip_s = wall_clock_error_s, round_trip_s
    assert run_radio(driver, 1, request_delay_s=0.2) == 0


def test_queued_and_missing_requests_refuse_nothing():
    driver = IngestDriver()
    driver.ingest.clock.round_trip_s = 0.001  # That of a proxy.
    for request_delay_s in (0.2, 3, None):
        assert run_radio(driver, 21, request_delay_s=request_delay_s) == 0


def test_estimate_follows_a_correction_of_the_clusters_clock():
    driver = IngestDriver()
    run_radio(driver, 1, cluster_offset_s=30)
    assert run_radio(driver, 21) == 0
    assert run_radio(driver, 1, radio_offset_s=0.3) == 1


def test_frames_admitted_by_a_wrong_wall_clock_are_invalid_and_skip_nothing():
    driver = IngestDriver()
    driver.wall_clock_error_s = 3600
    assert run_radio(driver, 0.6, radio_offset_s=3600, request_delay_s=None) == 0
    frame = driver.ingest.newest_frame
    driver.observe_cluster()
    driver.commit()
    assert driver.ingest.classify_span(frame - 59, frame + 1) is Outcome.INVALID
    assert driver.get_outcome(BAND.get_frame(driver.get_time())) is Outcome.WAITING
    assert run_radio(driver, 1) == 0
