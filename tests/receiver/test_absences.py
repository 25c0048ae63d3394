"""A receiver reports its radio absent only for frames that a restart would find absent."""

import pytest

from spectrum_watch.protocol.fusion import OpenFrames, Outcome
from spectrum_watch.protocol.ingest import Acknowledgement, Refusal
from spectrum_watch.receiver.machine import STALLED_WRITE_S
from tests.peers import AGGREGATOR, RADIO
from tests.receiver.driver import CLOCK_FRAME, Driver, create_request


def ask_frames(driver, frames, is_live):
    request = create_request(frames) if is_live else create_request(frames, 10, unclosed_count=5)
    return merge_outcomes(driver.deliver(AGGREGATOR, request))


def merge_outcomes(answers):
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
def test_measurement_that_was_reported_absent_is_not_acknowledged_after_a_crash(
    disk_state, is_live
):
    driver = create_silent_driver()
    outcomes = ask_frames(driver, [5], is_live)
    if disk_state != "writing":
        driver.finish_writes("full" if disk_state == "failed" else None)
    outcomes |= merge_outcomes(driver.take_answers()) | ask_frames(driver, [6], is_live)
    absent = [frame for frame, outcome in outcomes.items() if outcome is Outcome.WAITING]
    driver.restart([RADIO])
    replies = driver.send_frames(5, 6) + driver.commit()
    acknowledged = [key for item in replies if type(item) is Acknowledgement for key in item.frames]
    assert (absent, acknowledged) == (([5, 6], []) if disk_state == "written" else ([], [5, 6]))


@pytest.mark.parametrize("disk_state", ["failed", "hung"])
def test_recovery_does_not_wait_for_a_disk_that_cannot_store_an_absence(disk_state):
    driver = create_silent_driver()
    assert ask_frames(driver, [5], is_live=False) == {}
    if disk_state == "failed":
        driver.finish_writes("full")
    else:
        driver.start_commit()
        driver.now += STALLED_WRITE_S
        driver.start_commit()
        driver.start_commit()
    assert merge_outcomes(driver.take_answers()) == {5: Outcome.DELAYED}
    ask_frames(driver, [6], is_live=False)
    assert driver.machine.writes == []


def test_one_write_covers_the_next_frames_in_recovery():
    driver = create_silent_driver()
    driver.deliver(AGGREGATOR, create_request([5], 900, unclosed_count=895))
    driver.finish_writes()
    request = create_request(range(6, 60), 900, unclosed_count=895)
    outcomes = merge_outcomes(driver.deliver(AGGREGATOR, request))
    assert outcomes == dict.fromkeys(range(5, 60), Outcome.WAITING)
    assert driver.machine.writes == []


@pytest.mark.parametrize("has_restart", [False, True])
def test_measurement_is_acknowledged_once_its_frames_recovery_is_postponed(has_restart):
    driver, saved_end_frame = create_silent_driver(), CLOCK_FRAME + (0 if has_restart else 100)
    request = create_request([5, 7, 9], saved_end_frame, unclosed_count=saved_end_frame - 5)
    driver.deliver(AGGREGATOR, request)
    driver.finish_writes()
    if has_restart:
        driver.restart()
        driver.report_saved(0)
    driver.send_frames(5, 7, 9)
    driver.deliver(AGGREGATOR, OpenFrames(0, 10, ((5, 10),), saved_end_frame))
    assert driver.commit() + driver.commit() == []
    driver.deliver(AGGREGATOR, OpenFrames(0, 10, ((5, 10),), CLOCK_FRAME + 101, (7, 8)))
    assert driver.commit() + driver.commit() == [Acknowledgement([5, 9])]


def test_backlog_does_not_wait_for_a_receiver_whose_radio_has_never_connected():
    driver = Driver()
    driver.restart([AGGREGATOR])
    driver.finish_writes()
    outcomes = ask_frames(driver, [5], is_live=True)
    driver.finish_writes()
    assert outcomes | merge_outcomes(driver.take_answers()) == {5: Outcome.WAITING}


def test_held_task_is_answered_again_when_the_radio_times_out():
    driver = Driver()
    assert ask_frames(driver, [50], is_live=True) == {50: Outcome.DELAYED}
    driver.finish_writes()
    driver.now += driver.configuration.timing.link_timeout_ms / 1000
    outcomes = ask_frames(driver, [], is_live=True)
    driver.finish_writes()
    assert outcomes | merge_outcomes(driver.take_answers()) == {50: Outcome.WAITING}
    driver.commit()
    assert ask_frames(driver, [], is_live=True) == {}


@pytest.mark.xfail(strict=True, reason="journal/bugs/receiver/acknowledgement-waits-for-maps.md")
@pytest.mark.parametrize("has_map", [False, True])
def test_measurement_that_was_reported_absent_is_answered_in_time_while_maps_stall(has_map):
    driver = Driver()
    driver.silence_radio()
    driver.get_outcome(5)
    replies = driver.send_frames(5) + driver.commit() + driver.commit()
    driver.deliver(AGGREGATOR, OpenFrames(0, 6, () if has_map else ((5, 6),)))
    assert replies == [Refusal(5, "frame_closed") if has_map else Acknowledgement([5])]


def test_receiver_requests_the_absent_frames_from_its_radios_return_until_they_are_announced():
    driver = create_silent_driver()
    ask_frames(driver, [5, 7], is_live=False)
    driver.finish_writes()
    driver.commit()

    def get_requested_frames():
        (health,) = driver.machine._aggregators.values()
        return health.requested_frames

    assert get_requested_frames() == (0, 0)
    driver.send_frames(5)
    assert get_requested_frames() == (5, 8)
    driver.deliver(AGGREGATOR, OpenFrames(5, 8, ((5, 8),), CLOCK_FRAME + 100, is_requested=True))
    assert driver.commit() == [Acknowledgement([5])]
    assert get_requested_frames() == (0, 0)
