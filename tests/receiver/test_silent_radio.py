"""Reporting a radio as silent needs no disk, and delays no later acknowledgement."""

import pytest

from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import Acknowledgement
from tests.peers import AGGREGATOR
from tests.receiver.driver import CLOCK_FRAME, Driver, create_request


def ask_frames(driver, frames, is_live):
    request = create_request(frames) if is_live else create_request(frames, 10, unclosed_count=5)
    answers = driver.deliver(AGGREGATOR, request)
    return {key: item for answer in answers for key, item in (answer.outcomes or {}).items()}


def create_silent_driver():
    """Its matrix is stored. No request has arrived in the 5 s for which the radio is silent."""
    driver = Driver()
    driver.finish_writes()
    driver.commit()
    driver.now += 5
    return driver


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize("disk_state", ["writing", "failed", "written"])
def test_silence_is_reported_at_once_whatever_the_disk_does(disk_state, is_live):
    driver = create_silent_driver()
    assert ask_frames(driver, [5], is_live) == {5: Outcome.WAITING}
    if disk_state != "writing":
        driver.finish_writes("full" if disk_state == "failed" else None)
    assert ask_frames(driver, [6], is_live) == {6: Outcome.WAITING}


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize("has_restart", [False, True])
def test_measurement_of_a_radio_that_was_silent_is_acknowledged_while_maps_stall(
    has_restart, is_live
):
    driver = create_silent_driver()
    assert ask_frames(driver, [5], is_live) == {5: Outcome.WAITING}
    driver.finish_writes()
    if has_restart:
        driver.restart()
        driver.finish_writes()
    replies = driver.send_frames(5) + driver.commit()
    assert replies[-1] == Acknowledgement([5])
    assert ask_frames(driver, [5], is_live) == {}


def test_backlog_does_not_wait_for_a_receiver_whose_radio_has_never_connected():
    driver = Driver()
    driver.restart([AGGREGATOR])
    assert ask_frames(driver, [5], is_live=True) == {5: Outcome.WAITING}


def test_held_task_is_answered_again_when_the_radio_times_out():
    driver = Driver()
    assert ask_frames(driver, [50], is_live=True) == {50: Outcome.DELAYED}
    driver.finish_writes()
    driver.now += driver.configuration.timing.link_timeout_ms / 1000
    assert ask_frames(driver, [], is_live=True) == {50: Outcome.WAITING}
    driver.commit()
    assert ask_frames(driver, [], is_live=True) == {}


def test_timeout_of_the_radio_is_reported_after_the_probe_that_tasks_awaited():
    driver = Driver()
    assert ask_frames(driver, [50], is_live=True) == {50: Outcome.DELAYED}
    driver.finish_writes()
    driver.is_probe_answered = False
    driver.now += 3
    driver.send_frames(100 * CLOCK_FRAME)
    driver.now += driver.configuration.timing.link_timeout_ms / 1000
    assert ask_frames(driver, [], is_live=True) == {}
    driver.is_probe_answered = True
    assert ask_frames(driver, [], is_live=True) == {50: Outcome.WAITING}
