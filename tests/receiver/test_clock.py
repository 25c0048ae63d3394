"""A measurement that arrives before its frame can have ended is refused, and no other."""

import pytest

from spectrum_watch.protocol.fusion import Answer, ClockProbe, ClockReply, Outcome
from spectrum_watch.protocol.ingest import Matrix, Skip
from spectrum_watch.receiver.machine import Receiver
from tests.peers import AGGREGATOR, BAND, RADIO, generate_matrix
from tests.receiver.driver import create_measurement, create_request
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
    [(0.3, 0, 0.01), (0.3, 0.3, 0.01), (0.1, 0, 0.01)],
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
    driver.complete_probe(cluster_offset_s=30)
    run_radio(driver, 1, cluster_offset_s=30)
    driver.complete_probe()
    assert run_radio(driver, 21) == 0
    assert run_radio(driver, 1, radio_offset_s=0.3) == 1


def store_unconfirmed_frames(driver, duration_s, radio_offset_s=0):
    """Run the radio without any request, and return its frames, which are all acknowledged."""
    assert run_radio(driver, duration_s, radio_offset_s, request_delay_s=None) == 0
    end_frame = BAND.get_frame(driver.get_time() + radio_offset_s - 0.005) + 1
    return end_frame - round(100 * duration_s), end_frame


@pytest.mark.parametrize("offset_s", [0.4, 4, 3600])
@pytest.mark.parametrize("restart", [None, "before the probe", "after the probe", "reboot"])
def test_frames_admitted_by_a_wrong_wall_clock_are_invalid_and_skip_nothing(offset_s, restart):
    driver = IngestDriver()
    driver.wall_clock_error_s = offset_s
    frames = store_unconfirmed_frames(driver, 6, offset_s)
    if restart == "before the probe":
        driver.wall_clock_error_s = 0
        driver.restart()
    elif restart:
        driver.complete_probe()
        driver.commit()
        driver.now += 2 * offset_s
        driver.restart("second" if restart == "reboot" else "first")
    driver.complete_probe()
    assert driver.ingest.classify_span(*frames) is Outcome.INVALID
    assert not any(map(driver.ingest.get_measurement, range(*frames)))
    assert driver.get_outcome(frames[0] - 1) is Outcome.WAITING
    driver.now += 5
    assert run_radio(driver, 1) == 0
    assert driver.has_frames(driver.ingest.newest_frame)


@pytest.mark.parametrize("is_time_known", [False, True])
def test_backlog_of_a_radio_that_is_ahead_is_invalid_too(is_time_known):
    driver = IngestDriver()
    if is_time_known:
        driver.complete_probe()
    frame = BAND.get_frame(driver.get_time())
    driver.send_frames(*range(frame - 600, frame + 400))
    driver.commit()
    driver.complete_probe()
    assert driver.ingest.classify_span(frame - 600, frame) is Outcome.INVALID


def test_clock_that_steps_ahead_after_a_backlog_leaves_it_valid():
    driver = IngestDriver()
    driver.complete_probe()
    frame = BAND.get_frame(driver.get_time())
    driver.send_frames(*range(frame - 600, frame))
    assert run_radio(driver, 3) == 0
    assert driver.send_frames(*range(frame + 300, frame + 700))
    assert driver.ingest.classify_span(frame - 600, frame + 300) is Outcome.STORED


def test_only_the_frames_of_the_wrong_clock_are_invalid():
    driver = IngestDriver()
    spans = [store_unconfirmed_frames(driver, 2, offset_s) for offset_s in (0, 20, 0)]
    driver.complete_probe()
    outcomes = [driver.ingest.classify_span(*frames) for frames in spans]
    assert outcomes == [Outcome.STORED, Outcome.INVALID, Outcome.STORED]


@pytest.mark.parametrize(("offset_s", "expected"), [(0, Outcome.STORED), (100, Outcome.INVALID)])
def test_unconfirmed_frames_of_another_boot_are_judged_by_the_restart(offset_s, expected):
    driver = IngestDriver()
    frames = store_unconfirmed_frames(driver, 1, offset_s)
    driver.restart("second")
    driver.commit()
    driver.now += 200
    driver.complete_probe()
    assert driver.ingest.classify_span(*frames) is expected


def test_unconfirmed_early_frames_are_invalid_after_a_reboot_that_outlasts_the_offset():
    driver = IngestDriver()
    frames = store_unconfirmed_frames(driver, 1, 4)
    driver.now += 30
    driver.restart("second")
    driver.complete_probe()
    assert driver.ingest.classify_span(*frames) is Outcome.INVALID


def reboot_before_the_probe(radio_offset_s, wall_clock_errors_s, downtime_s=300):
    """Return the outcome of the frames that were sent before the first reboot."""
    driver = IngestDriver()
    driver.wall_clock_error_s = wall_clock_errors_s[0]
    frames = store_unconfirmed_frames(driver, 2, radio_offset_s)
    for boot, error_s in enumerate(wall_clock_errors_s[1:]):
        driver.suspended_s += driver.now + downtime_s
        driver.now, driver.wall_clock_error_s = 0.0, error_s
        driver.restart(f"boot {boot}")
        driver.commit()
    driver.wall_clock_error_s = 0
    driver.complete_probe()
    return driver.ingest.classify_span(*frames)


@pytest.mark.parametrize(
    ("radio_offset_s", "wall_clock_errors_s", "expected"),
    [
        (4, [4, 4], Outcome.INVALID),
        (100, [100, 100, 100], Outcome.INVALID),
        (0, [0, 1], Outcome.STORED),
        (0, [100, 100], Outcome.STORED),
        (0, [-30, -330], Outcome.STORED),
        (0, [-3600, 0], Outcome.STORED),
    ],
)
def test_wall_clock_times_the_frames_of_another_boot(radio_offset_s, wall_clock_errors_s, expected):
    assert reboot_before_the_probe(radio_offset_s, wall_clock_errors_s) is expected


@pytest.mark.xfail(
    strict=True, reason="journal/bugs/receiver/clock-ahead-at-boot.md shows that no fix exists"
)
def test_early_frames_are_invalid_if_the_reboot_corrects_the_clock():
    assert reboot_before_the_probe(4, [4, 0]) is Outcome.INVALID


@pytest.mark.xfail(
    strict=True, reason="journal/bugs/receiver/clock-ahead-at-boot.md shows that no fix exists"
)
def test_correct_frames_stay_valid_if_the_reboot_sets_the_clock_ahead():
    assert reboot_before_the_probe(0, [0, 4]) is Outcome.STORED


def reboot_with_a_leading_radio(radio_offset_s, downtime_s=300):
    """The radio's clock leads the wall clock by 10 s, and the next boot's wall clock is right."""
    driver = IngestDriver()
    driver.wall_clock_error_s = radio_offset_s - 10
    frames = store_unconfirmed_frames(driver, 2, radio_offset_s)
    driver.suspended_s, driver.now, driver.wall_clock_error_s = driver.now + downtime_s, 0.0, 0
    driver.restart("second")
    driver.commit()
    return driver, frames


@pytest.mark.parametrize("next_boot_id", [None, "second", "third"])
@pytest.mark.parametrize("request_delay_s", [None, 0.005])
@pytest.mark.parametrize(("offset_s", "expected"), [(0, Outcome.STORED), (10, Outcome.INVALID)])
def test_radios_clock_decides_whether_the_previous_boots_wall_clock_was_behind(
    offset_s, expected, request_delay_s, next_boot_id
):
    driver, frames = reboot_with_a_leading_radio(offset_s)
    if request_delay_s:
        driver.complete_probe()
        driver.commit()
    if next_boot_id:
        driver.restart(next_boot_id)
    frame = BAND.get_frame(driver.get_time() + offset_s)
    for first_frame in (frame - 2000, frame - 1000):  # A commit falls within the resend.
        driver.send_frames(*range(first_frame, first_frame + 1000))
        driver.commit()
    run_radio(driver, 2, offset_s, request_delay_s)
    driver.complete_probe()
    assert driver.ingest.classify_span(*frames) is expected
    assert not driver.ingest.may_become_valid(*frames)


def test_frames_that_are_still_in_the_future_after_the_reboot_stay_invalid():
    driver, frames = reboot_with_a_leading_radio(10, downtime_s=1)
    run_radio(driver, 2)
    driver.complete_probe()
    assert driver.ingest.classify_span(*frames) is Outcome.INVALID


def test_frames_are_not_reported_invalid_before_the_radios_clock_has_decided():
    driver, (frame, end_frame) = reboot_with_a_leading_radio(0)
    receiver = Receiver(driver.configuration, 0, driver.files, driver.get_time, "second")
    clock_frame = BAND.get_frame(driver.get_time())
    request = create_request([frame], ranges=[(frame + 1, end_frame)], clock_frame=clock_frame)
    for message in (request, ClockReply(ClockProbe(0, 0.0), request.progress.clock_time_ms)):
        receiver.handle_message(AGGREGATOR, message, 0.0)
    receiver.advance(0.0)
    (answer,) = [message for _, message in receiver.outbox if type(message) is Answer]
    assert answer.outcomes == {frame: Outcome.DELAYED, frame + 1: Outcome.DELAYED}


def test_backlog_task_is_answered_once_the_radios_clock_has_decided():
    driver, (frame, _) = reboot_with_a_leading_radio(0)
    receiver = Receiver(driver.configuration, 0, driver.files, driver.get_time, "second")
    clock_frame = BAND.get_frame(driver.get_time())
    request = create_request([frame], clock_frame=clock_frame)
    for message in (request, ClockReply(ClockProbe(0, 0.0), request.progress.clock_time_ms)):
        receiver.handle_message(AGGREGATOR, message, 0.0)
    for index in range(300):
        driver.now = index / 100
        receiver.handle_message(RADIO, create_measurement(clock_frame + index - 1), driver.now)
        receiver.advance(driver.now)
        if writes := receiver.writes:
            receiver.writes = []
            receiver.finish_commit(writes, None)
    answers = [message for _, message in receiver.outbox if type(message) is Answer]
    results = [(list(answer.payloads), answer.outcomes) for answer in answers]
    assert results == [([], {frame: Outcome.DELAYED}), ([frame], None)]


def test_skip_of_a_clock_that_is_ahead_ends_at_the_first_request():
    driver = IngestDriver()
    driver.wall_clock_error_s = 4
    driver.send_messages(Skip(BAND.get_frame(driver.get_time() + 4)))
    driver.observe_cluster()
    assert driver.get_outcome(BAND.get_frame(driver.get_time() + 1)) is Outcome.WAITING


def test_wall_clock_that_steps_back_refuses_and_invalidates_nothing():
    driver = IngestDriver()
    first_frame, _ = store_unconfirmed_frames(driver, 10)
    driver.wall_clock_error_s = -3600
    _, end_frame = store_unconfirmed_frames(driver, 3)
    driver.complete_probe()
    driver.commit()
    assert driver.ingest.classify_span(first_frame, end_frame) is Outcome.STORED


def test_cluster_clock_that_starts_behind_invalidates_nothing_for_good():
    driver = IngestDriver()
    frames = store_unconfirmed_frames(driver, 10)
    driver.complete_probe(cluster_offset_s=-3600)
    driver.commit()
    driver.observe_cluster()
    assert driver.ingest.classify_span(*frames) is Outcome.STORED


@pytest.mark.parametrize("wall_clock_error_s", [0, -3600])
@pytest.mark.parametrize("delay_s", [0.4, 0.9])
def test_start_behind_a_slow_tunnel_refuses_nothing(delay_s, wall_clock_error_s):
    driver = IngestDriver()
    driver.wall_clock_error_s = wall_clock_error_s
    first_frame, _ = store_unconfirmed_frames(driver, 1)
    assert run_radio(driver, 2, request_delay_s=delay_s) == 0
    driver.complete_probe(delay_s)
    assert run_radio(driver, 25, request_delay_s=delay_s) == 0
    assert driver.ingest.classify_span(first_frame, first_frame + 2800) is Outcome.STORED


def test_queued_requests_and_a_late_wall_clock_refuse_and_invalidate_nothing():
    driver = IngestDriver()
    driver.wall_clock_error_s = -3600
    driver.complete_probe()
    first_frame = BAND.get_frame(driver.get_time() + 0.005)
    assert run_radio(driver, 25, request_delay_s=3) == 0
    assert driver.ingest.classify_span(first_frame, first_frame + 2500) is Outcome.STORED


def suspend_receiver(duration_s, is_link_reopened):
    """Return a driver whose clocks stood still, and the frames that its radio then sent."""
    driver = IngestDriver()
    driver.is_recheck_answered = False
    driver.complete_probe()
    run_radio(driver, 2)
    first_frame = driver.ingest.newest_frame + 1
    driver.suspended_s, driver.wall_clock_error_s = duration_s, -duration_s
    if is_link_reopened:
        driver.ingest.start_link()
    frames = range(first_frame, first_frame + 100 * duration_s)
    assert driver.send_frames(*frames) == []
    return driver, frames


@pytest.mark.parametrize(
    ("duration_s", "is_link_reopened", "outage_s"),
    [
        (1, False, 0.1),
        (8, False, 0.1),
        (8, True, 0.1),
        (8, True, 5),
        (1, False, 5),
    ],
)
def test_suspended_receiver_keeps_its_radios_backlog(duration_s, is_link_reopened, outage_s):
    driver, frames = suspend_receiver(duration_s, is_link_reopened)
    run_radio(driver, outage_s, request_delay_s=None)
    driver.now += 0.06
    driver.complete_probe(0.03)
    driver.commit()
    assert not driver.counters["refused_future_frame"]
    assert driver.has_frames(*frames)


def test_radio_that_was_suspended_with_its_receiver_is_accepted_without_the_cluster():
    driver = IngestDriver()
    driver.is_recheck_answered = False
    driver.complete_probe()
    run_radio(driver, 2)
    driver.suspended_s = 30
    frames = store_unconfirmed_frames(driver, 5)
    driver.complete_probe()
    assert not driver.counters["refused_future_frame"]
    assert driver.has_frames(*range(*frames))


@pytest.mark.xfail(strict=True, reason="journal/bugs/receiver/suspended-receiver-refuses-radio.md")
def test_radio_is_accepted_after_a_suspension_that_drops_frames_and_stops_the_wall_clock():
    driver = IngestDriver()
    driver.is_recheck_answered = False
    driver.complete_probe()
    run_radio(driver, 2)
    driver.suspended_s, driver.wall_clock_error_s = 5, -5
    assert run_radio(driver, 4, request_delay_s=None) == 0


def refuse_frames_without_the_cluster(*, is_suspension):
    """The receiver sees the same, whether it was suspended for 5 s or its radio's clock stepped."""
    driver = IngestDriver()
    driver.is_recheck_answered = False
    driver.complete_probe()
    run_radio(driver, 2)
    if is_suspension:
        driver.suspended_s, driver.wall_clock_error_s = 5, -5
    radio_offset_s = 0 if is_suspension else 5
    first_frame = BAND.get_frame(driver.get_time() + radio_offset_s + 0.005)
    run_radio(driver, 4, radio_offset_s, request_delay_s=None)
    assert driver.counters["refused_future_frame"] == 400
    return driver, range(first_frame, first_frame + 400)


@pytest.mark.parametrize("is_suspension", [False, True])
def test_frames_refused_without_the_cluster_are_used_only_if_they_were_not_early(is_suspension):
    driver, frames = refuse_frames_without_the_cluster(is_suspension=is_suspension)
    driver.now += 20
    driver.observe_cluster(delay_s=0.005)
    assert {driver.has_frames(frame) for frame in frames} == {is_suspension}
    driver.complete_probe()
    assert driver.commit() + driver.commit() == []
    driver.restart()
    assert {driver.has_frames(frame) for frame in frames} == {is_suspension}


@pytest.mark.parametrize(
    "suspended_s",
    [
        1,
        6,
        60,
        pytest.param(
            5,
            marks=pytest.mark.xfail(
                strict=True, reason="journal/bugs/receiver/clock-step-then-suspension.md"
            ),
        ),
    ],
)
def test_later_suspension_does_not_confirm_the_refused_frames_of_a_stepped_clock(suspended_s):
    driver, frames = refuse_frames_without_the_cluster(is_suspension=False)
    driver.suspended_s, driver.wall_clock_error_s = suspended_s, -suspended_s
    driver.now += 20
    driver.observe_cluster(delay_s=0.005)
    driver.complete_probe()
    assert not any(driver.has_frames(frame) for frame in frames)


@pytest.mark.xfail(strict=True, reason="journal/bugs/receiver/clock-step-then-suspension.md")
def test_later_suspension_does_not_confirm_acknowledged_early_frames():
    driver = IngestDriver()
    frames = range(*store_unconfirmed_frames(driver, 4, radio_offset_s=5))
    driver.suspended_s, driver.wall_clock_error_s = 60, -60
    driver.complete_probe()
    assert {driver.get_outcome(frame) for frame in frames} == {Outcome.INVALID}


def test_refused_frames_are_not_used_with_another_matrix():
    driver, frames = refuse_frames_without_the_cluster(is_suspension=True)
    driver.ingest.saved_end_frame = frames.start
    driver.send_messages(Matrix(generate_matrix(1).tobytes()))
    driver.complete_probe()
    assert driver.ingest.classify_span(frames.start, frames.stop) is Outcome.WAITING


def test_frame_that_awaits_the_recheck_is_not_reported_as_skipped():
    driver, frames = suspend_receiver(1, is_link_reopened=False)
    driver.now += 1.5
    driver.send_frames(frames.stop)
    assert driver.get_outcome(frames[-1]) is Outcome.WAITING


def test_radio_that_steps_ahead_without_the_cluster_is_refused():
    driver = IngestDriver()
    driver.is_recheck_answered = False
    driver.complete_probe()
    run_radio(driver, 2)
    run_radio(driver, 4, radio_offset_s=5, request_delay_s=None)
    assert driver.counters["refused_future_frame"] == 400
