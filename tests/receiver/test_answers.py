"""What a receiver's state machine answers."""

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import Setup, Skip
from spectrum_watch.receiver.machine import SETUP_DELAY_S
from tests.peers import AGGREGATOR, BAND, RADIO
from tests.receiver.driver import (
    CLOCK_FRAME,
    Driver,
    create_constant,
    create_measurement,
    create_request,
)


@pytest.mark.parametrize("value", [0.0, -0.0, np.nan, np.inf])
def test_invalid_measurement_is_acknowledged_and_reported(value):
    driver = Driver()
    driver.deliver(RADIO, create_constant(5, value))
    assert driver.commit()[0].frames == [5]
    assert driver.get_outcome(5) is Outcome.INVALID


def test_request_that_precedes_its_measurement_is_answered_once_when_it_arrives():
    driver = Driver()
    driver.send_frames(4)
    (answer,) = driver.deliver(AGGREGATOR, create_request([3, 4, 5]))
    assert list(answer.payloads) == [4]
    assert answer.outcomes == {3: Outcome.SKIPPED, 5: Outcome.IMMINENT}
    driver.send_frames(5)
    (answer,) = driver.take_answers()
    assert (list(answer.payloads), answer.outcomes) == ([5], None)
    driver.send_frames(6)
    assert driver.take_answers() == []


@pytest.mark.parametrize("radio_state", ["silent", "disconnected", "not yet connected"])
def test_measurement_is_delayed_until_the_radio_is_absent_for_the_link_timeout(radio_state):
    driver = Driver()
    if radio_state == "disconnected":
        driver.machine.handle_disconnect(RADIO, driver.now)
    elif radio_state == "not yet connected":
        driver.commit()
        driver.restart(peers=[AGGREGATOR])
    driver.now += driver.configuration.timing.link_timeout_ms / 1000 - 0.01
    (answer,) = driver.deliver(AGGREGATOR, create_request([50]))
    assert answer.outcomes == {50: Outcome.DELAYED}
    driver.now += 0.011
    assert driver.deliver(AGGREGATOR, create_request([6]))[0].outcomes == {6: Outcome.WAITING}


def test_setup_after_a_pause_waits_for_a_current_request():
    driver = Driver()
    driver.report_saved(900)
    driver.now += 5
    driver.machine.handle_connect(RADIO, driver.now)
    driver.report_saved(990)
    assert driver.take_messages(RADIO) == []
    clock_frame = CLOCK_FRAME + BAND.get_frame(5)
    driver.deliver(AGGREGATOR, create_request([], clock_frame - 2, clock_frame=clock_frame))
    assert [item.saved_end_frame for item in driver.take_messages(RADIO)] == [clock_frame - 2]


def test_setup_is_sent_once_at_its_deadline_if_no_request_arrives():
    driver = Driver()
    driver.commit()
    assert driver.restart() == []
    assert driver.machine.advance(driver.now) <= driver.now + SETUP_DELAY_S
    driver.now += SETUP_DELAY_S
    assert [type(item) for item in driver.deliver(RADIO) + driver.deliver(RADIO)] == [Setup]


def test_held_request_is_dropped_with_its_link():
    driver = Driver()
    driver.deliver(AGGREGATOR, create_request([5]))
    driver.machine.handle_disconnect(AGGREGATOR, driver.now)
    driver.machine.handle_connect(AGGREGATOR, driver.now)
    driver.send_frames(5)
    assert driver.take_answers() == []


def test_queued_requests_get_one_answer_without_the_saved_frames():
    driver = Driver()
    driver.send_frames(5, 6, 7)
    newer = replace(create_request([7], saved_end_frame=6), sequence=2)
    answers = driver.deliver(AGGREGATOR, create_request([5, 6]), newer)
    assert [(item.sequence, list(item.payloads)) for item in answers] == [(2, [6, 7])]


def test_task_that_precedes_its_frames_end_waits_without_an_outcome():
    driver = Driver()
    (answer,) = driver.deliver(AGGREGATOR, create_request([CLOCK_FRAME]))
    assert (answer.payloads, answer.outcomes) == ({}, None)
    driver.send_frames(CLOCK_FRAME)
    assert [list(item.payloads) for item in driver.take_answers()] == [[CLOCK_FRAME]]


def test_range_queries_classify_ranges_of_any_length():
    driver = Driver()
    driver.send_frames(10, 11, 12)
    ranges = [(0, 10), (10, 12), (12, 14), (14, 2**40)]
    (answer,) = driver.deliver(AGGREGATOR, create_request([], ranges=ranges))
    expected = {0: Outcome.SKIPPED, 10: Outcome.STORED, 12: Outcome.MIXED, 14: Outcome.IMMINENT}
    assert answer.outcomes == expected


def test_malformed_query_is_counted_and_later_ones_are_answered():
    driver = Driver()
    driver.send_frames(5)
    request = create_request([5])
    damaged = replace(request, tasks=[replace(request.tasks[0], query=b"\xff" * 14)])
    assert driver.deliver(AGGREGATOR, damaged)[0].payloads == {}
    assert driver.machine.counters["malformed_requests"] == 1
    assert driver.get_outcome(5) is Outcome.STORED


def test_skip_settles_held_requests_but_not_implausibly_distant_frames():
    driver = Driver()
    driver.deliver(AGGREGATOR, create_request([5]))
    driver.deliver(RADIO, Skip(2**40))
    assert driver.take_answers()[0].outcomes == {5: Outcome.SKIPPED}
    assert driver.get_outcome(CLOCK_FRAME + 1000) is Outcome.DELAYED


def test_repeated_buffer_is_invalid_after_a_gap_too():
    driver = Driver()
    driver.deliver(RADIO, create_measurement(10, seed=1), create_measurement(15, seed=1))
    assert [driver.get_outcome(10), driver.get_outcome(15)] == [Outcome.STORED, Outcome.INVALID]


def test_radio_whose_frames_are_all_refused_as_future_has_no_measurement():
    driver = Driver()
    for frame in range(CLOCK_FRAME, CLOCK_FRAME + 250):
        driver.now += BAND.frame_period_ms / 1000
        (answer,) = driver.deliver(AGGREGATOR, create_request([frame - 1], clock_frame=frame))
        (refusal,) = driver.send_frames(frame + 30)
    assert refusal.reason == "future_frame"
    assert answer.outcomes == {frame - 1: Outcome.WAITING}
    driver.send_frames(frame - 50)
    driver.take_answers()
    assert driver.get_outcome(frame - 1) is Outcome.DELAYED


def test_values_that_recur_after_a_refused_measurement_are_valid():
    driver = Driver(measurement_log_frames=1)
    (refusal,) = driver.send_frames(10, 11)
    assert refusal.frame == 11
    driver.commit()
    driver.report_saved(11)
    driver.deliver(RADIO, create_measurement(12, seed=10))
    assert driver.get_outcome(12) is Outcome.STORED
