"""What a receiver's state machine answers."""

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import Skip
from tests.peers import AGGREGATOR, RADIO
from tests.receiver.driver import (
    CLOCK_FRAME,
    Driver,
    create_constant,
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
    assert answer.answered == 0b010
    assert answer.outcomes == {Outcome.SKIPPED: 1, Outcome.WAITING: 4, Outcome.DELAYED: 4}
    driver.send_frames(5)
    (answer,) = driver.take_answers()
    assert (answer.answered, answer.outcomes) == (0b100, None)
    driver.send_frames(6)
    assert driver.take_answers() == []


@pytest.mark.parametrize("is_connected", [False, True])
def test_measurement_of_an_absent_or_silent_radio_is_not_delayed(is_connected):
    driver = Driver()
    if is_connected:
        driver.now += driver.configuration.timing.link_timeout_ms / 1000
    else:
        driver.machine.handle_disconnect(RADIO, driver.now)
    assert driver.deliver(AGGREGATOR, create_request([5]))[0].outcomes == {Outcome.WAITING: 1}


def test_held_request_is_dropped_with_its_link():
    driver = Driver()
    driver.deliver(AGGREGATOR, create_request([5]))
    driver.machine.handle_disconnect(AGGREGATOR, driver.now)
    driver.machine.handle_connect(AGGREGATOR, driver.now)
    driver.send_frames(5)
    assert driver.take_answers() == []


def test_superseded_query_is_skipped():
    driver = Driver()
    driver.send_frames(5, 6)
    newer = replace(create_request([6]), sequence=2)
    answers = driver.deliver(AGGREGATOR, create_request([5, 6]), newer)
    assert [(item.sequence, item.answered) for item in answers] == [(1, 0b01), (2, 0b1)]


def test_probes_classify_ranges_of_any_length():
    driver = Driver()
    driver.send_frames(10, 11, 12)
    probes = [(0, 10), (10, 12), (12, 14), (14, 2**40)]
    (answer,) = driver.deliver(AGGREGATOR, create_request([], probes=probes))
    expected = {Outcome.SKIPPED: 1, Outcome.STORED: 2, Outcome.MIXED: 4, Outcome.WAITING: 8}
    assert answer.outcomes == expected | {Outcome.DELAYED: 8}


def test_malformed_query_is_counted_and_later_ones_are_answered():
    driver = Driver()
    driver.send_frames(5)
    request = create_request([5])
    damaged = replace(request, work=replace(request.work, queries=b"\xff" * 14))
    assert driver.deliver(AGGREGATOR, damaged) == []
    assert driver.machine.counters["malformed_requests"] == 1
    assert driver.get_outcome(5) is Outcome.STORED


def test_skip_settles_held_requests_but_not_implausibly_distant_frames():
    driver = Driver()
    driver.deliver(AGGREGATOR, create_request([5]))
    driver.deliver(RADIO, Skip(2**40))
    assert driver.take_answers()[0].outcomes == {Outcome.SKIPPED: 1}
    assert driver.get_outcome(CLOCK_FRAME + 1000) is Outcome.WAITING
