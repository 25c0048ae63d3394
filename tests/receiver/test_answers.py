"""What a receiver's state machine answers."""

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import Timing
from spectrum_watch.protocol.framing import encode_message
from spectrum_watch.protocol.fusion import (
    MAX_TASK_COUNT,
    PROVISIONAL_OUTCOMES,
    Health,
    OpenFrames,
    Outcome,
)
from spectrum_watch.protocol.ingest import Acknowledgement, Matrix, Refusal, Setup, Skip
from spectrum_watch.protocol.levels import LevelRequest
from spectrum_watch.receiver import commit
from spectrum_watch.receiver.machine import COMMIT_SLACK_S, SETUP_DELAY_S, STALLED_WRITE_S
from spectrum_watch.recovery.query import REPORT_UNORDERED, Query, State
from tests.peers import AGGREGATOR, BAND, RADIO, generate_matrix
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


@pytest.mark.parametrize(("pause_s", "expected"), [(0, {}), (0.5, {5: Outcome.IMMINENT})])
def test_request_that_precedes_its_measurement_is_answered_once_when_it_arrives(pause_s, expected):
    """While the radio is sending, its next frames need no outcome: the aggregator awaits them."""
    driver = Driver()
    driver.send_frames(4)
    driver.now += pause_s
    (answer,) = driver.deliver(AGGREGATOR, create_request([3, 4, 5]))
    assert list(answer.payloads) == [4]
    assert answer.outcomes == {3: Outcome.SKIPPED} | expected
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
    driver.finish_writes()
    driver.now += 0.011
    assert driver.deliver(AGGREGATOR, create_request([6]))[0].outcomes == {
        6: Outcome.WAITING,
        50: Outcome.WAITING,
    }


def test_setup_after_a_pause_waits_for_a_current_request():
    driver = Driver()
    driver.report_saved(900)
    driver.now += 5
    driver.machine.handle_connect(RADIO, driver.now)
    driver.report_saved(990)
    assert driver.take_messages(RADIO) == []
    clock_frame = CLOCK_FRAME + BAND.get_frame(5)
    driver.deliver(AGGREGATOR, create_request([], clock_frame - 2, clock_frame=clock_frame))
    assert [item.saved_end_frame for item in driver.take_messages(RADIO)] == [clock_frame - 3]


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


def test_answers_to_queued_requests_fit_the_size_limit_of_the_link():
    driver, frames = Driver(), range(MAX_TASK_COUNT)
    query = Query((0,), tuple(range(1, 101)), (State(0, REPORT_UNORDERED),) * 150)
    driver.send_frames(*frames)
    answers = driver.deliver(AGGREGATOR, create_request([*frames[1:], 900], query=query))
    sizes = [len(encode_message(answer)) for answer in answers]
    assert max(sizes) < 512 << 10 < sum(sizes)
    assert [task_id for answer in answers for task_id in answer.payloads] == [*frames[1:]]
    assert answers[-1].outcomes == {900: Outcome.DELAYED}


def test_resend_that_exceeds_one_commit_is_acknowledged_within_the_period(monkeypatch):
    monkeypatch.setattr(commit, "MAX_COMMIT_FRAME_COUNT", 100)
    driver = Driver(timing=Timing())
    driver.send_frames(*range(350))
    replies = driver.commit()
    for _ in range(3):
        driver.now += COMMIT_SLACK_S
        driver.machine.advance(driver.now)
        writes, driver.machine.writes = driver.machine.writes, []
        driver.machine.finish_commit(writes, None)
        replies += driver.take_messages(RADIO)
    assert [frame for reply in replies for frame in reply.frames] == [*range(350)]
    assert driver.machine.commit_time > driver.now + COMMIT_SLACK_S


def test_failing_disk_is_retried_once_per_period_however_long_the_resend(monkeypatch):
    monkeypatch.setattr(commit, "MAX_COMMIT_FRAME_COUNT", 100)
    driver = Driver(timing=Timing())
    driver.send_frames(*range(350))
    assert driver.commit("full") + driver.commit("full") == []
    assert driver.machine.commit_time > driver.now + COMMIT_SLACK_S


@pytest.mark.parametrize(("delay_s", "is_shared"), [(0.1, False), (0.6, True)])
def test_level_request_starts_a_commit_unless_one_has_just_run(delay_s, is_shared):
    driver = Driver(timing=Timing())
    driver.commit()
    driver.now += delay_s
    driver.send_frames(5)
    driver.deliver(AGGREGATOR, LevelRequest(5, [0], b"", b""))
    assert bool(driver.machine.writes) == is_shared
    assert driver.machine.commit_time == pytest.approx(driver.now + 1, abs=1e-4)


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
        driver.finish_writes()
        driver.take_answers()
        (refusal,) = driver.send_frames(frame + 30)
    assert refusal.reason == "future_frame"
    assert answer.outcomes == {frame - 1: Outcome.WAITING}
    driver.send_frames(frame - 50)
    driver.take_answers()
    assert driver.get_outcome(frame - 1) is Outcome.DELAYED


def test_values_that_recur_after_a_refused_measurement_are_valid():
    driver = Driver()
    driver.send_frames(10)
    driver.report_saved(12)
    assert driver.send_frames(11) == [Refusal(11, "frame_closed")]
    driver.deliver(RADIO, create_measurement(12, seed=10))
    assert driver.get_outcome(12) is Outcome.STORED


def take_health(driver):
    return [item for item in driver.take_messages(AGGREGATOR) if type(item) is Health][-1]


def test_health_reports_the_radios_link():
    driver = Driver()
    driver.machine.handle_disconnect(RADIO, driver.now)
    driver.commit()
    assert not take_health(driver).is_radio_connected
    driver.machine.handle_connect(RADIO, driver.now)
    assert take_health(driver).is_radio_connected


def test_health_reports_the_end_frame_only_of_a_radio_that_is_not_sending():
    driver = Driver()
    driver.send_frames(5, 6)
    assert take_health(driver).idle_radio_end_frame == 0
    driver.now += 1
    driver.commit()
    assert take_health(driver).idle_radio_end_frame == 7
    driver.deliver(RADIO, Skip(9))
    driver.commit()
    assert take_health(driver).idle_radio_end_frame == 9


def test_health_reports_whether_the_latest_commit_had_only_invalid_measurements():
    driver = Driver()
    for measurements, expected in [
        ([create_constant(5, np.nan)], True),
        ([create_constant(6, 0.0), create_measurement(7)], False),
        ([create_measurement(8, seed=7)], True),
    ]:
        driver.deliver(RADIO, *measurements)
        driver.commit()
        driver.commit()
        assert take_health(driver).is_radio_invalid == expected


def test_each_frame_is_answered_with_the_matrix_that_measured_it():
    driver, other, matrix = Driver(), Driver(), Matrix(generate_matrix(1).tobytes())
    driver.send_frames(5, 6)
    other.deliver(RADIO, matrix, create_measurement(7))
    expected = {5: driver.get_payload(5), 7: other.get_payload(7)}
    fingerprint = driver.machine.ingest.fingerprint
    driver.deliver(AGGREGATOR, create_request([], 10, unclosed_count=10))
    driver.deliver(RADIO, matrix, create_measurement(7))
    driver.commit()
    driver.commit()
    for _ in range(2):
        health = take_health(driver)
        assert health.fingerprint == other.machine.ingest.fingerprint
        assert health.previous_fingerprints == ((5, 7, fingerprint),)
        (answer,) = driver.deliver(AGGREGATOR, create_request([5, 7], 10, unclosed_count=10))
        assert answer.payloads == expected
        driver.restart()


def test_task_waits_for_the_probe_if_a_measurement_may_be_early():
    driver, frame = Driver(), CLOCK_FRAME + 400
    driver.is_probe_answered = False
    driver.send_frames(frame)
    driver.commit()
    driver.now = 5
    request = create_request([frame - 1, frame], clock_frame=CLOCK_FRAME + 500)
    (answer,) = driver.deliver(AGGREGATOR, request)
    assert (answer.payloads, answer.outcomes) == ({}, None)
    driver.finish_writes()
    driver.is_probe_answered = True
    (answer,) = driver.deliver(AGGREGATOR, replace(request, tasks=[]))
    assert answer.outcomes == {frame - 1: Outcome.WAITING, frame: Outcome.INVALID}


def test_measurement_of_a_silent_radio_is_refused_only_once_its_frame_is_closed():
    driver = Driver()
    driver.silence_radio()
    (answer,) = driver.deliver(AGGREGATOR, create_request([5, 6, 7]))
    assert set(answer.outcomes.values()) == {Outcome.WAITING}
    driver.deliver(AGGREGATOR, OpenFrames(0, 7, ((5, 6),)))
    replies = driver.send_frames(5, 6, 7) + driver.commit()
    assert replies == [Refusal(6, "frame_closed"), Acknowledgement([5, 7])]


def test_only_a_task_that_accepts_unproven_measurements_gets_their_terms():
    driver = Driver(is_time_known=False)
    driver.send_frames(5, 6)
    driver.finish_writes()
    request = create_request([5], 10, [(6, 7), (4, 7)], unclosed_count=10)
    assert driver.deliver(AGGREGATOR, request)[0].outcomes is None  # The radio may yet prove them.
    driver.now += 3
    (answer,) = driver.deliver(AGGREGATOR, replace(request, tasks=[]))
    assert answer.outcomes == {4: Outcome.MIXED, 5: Outcome.UNPROVEN, 6: Outcome.UNPROVEN}
    task = replace(request.tasks[0], accepts_unproven=True)
    assert list(driver.deliver(AGGREGATOR, replace(request, tasks=[task]))[0].payloads) == [5]


def test_task_for_an_early_measurement_awaits_the_corrected_radio():
    driver, frame = Driver(), CLOCK_FRAME + 100
    driver.send_frames(frame)
    driver.report_saved(0)
    driver.now += 1.01
    driver.send_frames(frame - 1)
    (answer,) = driver.deliver(AGGREGATOR, create_request([frame], clock_frame=frame + 1))
    assert answer.outcomes[frame] in PROVISIONAL_OUTCOMES
    driver.deliver(RADIO, create_measurement(frame, seed=1))
    assert list(driver.take_answers()[0].payloads) == [frame]


def test_radio_is_read_without_delay_while_no_requests_arrive():
    driver = Driver()
    driver.report_saved(0)
    assert not driver.machine.is_waiting_for_radio
    driver.now += 0.5
    driver.commit()
    assert driver.machine.is_waiting_for_radio


def test_hung_write_is_reported_until_it_ends():
    driver = Driver()
    writes = driver.start_commit()
    driver.deliver(RADIO, create_constant(5, np.nan))
    driver.now += STALLED_WRITE_S
    driver.start_commit()
    health = take_health(driver)
    assert "write to the measurement log has taken" in health.problem
    assert health.radio_condition == "invalid_values"
    driver.machine.finish_commit(writes, None)
    driver.commit()
    assert take_health(driver).problem is None


def test_new_link_gets_answers_only_for_its_own_measurements():
    driver = Driver()
    driver.send_frames(5, 6)
    driver.machine.handle_disconnect(RADIO, driver.now)
    driver.machine.handle_connect(RADIO, driver.now)
    assert driver.send_frames(6) + driver.commit() == [Acknowledgement([6])]
    assert driver.send_frames(5) == [Acknowledgement([5])]
