"""A time label is proven, early or unproven, and only a probe's proof refuses a measurement."""

from random import Random

import pytest

from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import Acknowledgement, Matrix, Refusal, Skip
from spectrum_watch.receiver import arrivals
from spectrum_watch.receiver.arrivals import MAX_RUN_COUNT
from spectrum_watch.receiver.state_file import STATE_FILES
from tests.peers import BAND, generate_matrix
from tests.receiver.driver import create_measurement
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
    ("radio_offset_s", "wall_clock_error_s"), [(0.3, 0), (0.3, 0.3), (0.1, 0), (0.1, 0.1)]
)
def test_radio_that_is_ahead_is_refused_and_reported(radio_offset_s, wall_clock_error_s):
    driver = IngestDriver(is_time_known=False)
    driver.wall_clock_error_s = wall_clock_error_s
    driver.complete_probe(0.005)
    assert run_radio(driver, 1, radio_offset_s) == 1
    assert driver.ingest.radio_condition == "clock_ahead"
    assert driver.ingest.clock_offset_ms == pytest.approx(1000 * radio_offset_s, abs=10)
    assert run_radio(driver, 11) == 0
    assert driver.ingest.radio_condition != "clock_ahead"
    assert driver.ingest.clock_offset_ms == pytest.approx(0, abs=10)


@pytest.mark.parametrize("wall_clock_error_s", [0, -0.1, -3600, 3600])
@pytest.mark.parametrize("round_trip_s", [None, 0.2, 0.4])
def test_healthy_radio_behind_a_slow_link_is_accepted(round_trip_s, wall_clock_error_s):
    driver = IngestDriver(is_time_known=False)
    driver.wall_clock_error_s, driver.ingest.clock.round_trip_s = wall_clock_error_s, round_trip_s
    assert run_radio(driver, 1, request_delay_s=0.2) == 0


def test_queued_and_missing_requests_refuse_nothing():
    driver = IngestDriver(is_time_known=False)
    driver.ingest.clock.round_trip_s = 0.001  # That of a proxy.
    for request_delay_s in (0.2, 3, None):
        assert run_radio(driver, 21, request_delay_s=request_delay_s) == 0


def test_estimate_follows_a_correction_of_the_clusters_clock():
    driver = IngestDriver(is_time_known=False)
    driver.complete_probe(cluster_offset_s=30)
    run_radio(driver, 1, cluster_offset_s=30)
    driver.complete_probe()
    assert run_radio(driver, 21) == 0
    assert run_radio(driver, 1, radio_offset_s=0.3) == 1


def resume_cluster(driver, radio_offset_s=0):
    """The cluster returns while the radio sends."""
    driver.complete_probe()
    run_radio(driver, 0.2, radio_offset_s)


def store_unconfirmed_frames(driver, duration_s, radio_offset_s=0):
    """Run the radio without any request, and return its frames, which are all acknowledged."""
    assert run_radio(driver, duration_s, radio_offset_s, request_delay_s=None) == 0
    end_frame = BAND.get_frame(driver.get_time() + radio_offset_s - 0.005) + 1
    return end_frame - round(100 * duration_s), end_frame


@pytest.mark.parametrize("offset_s", [0.4, 4, 3600])
@pytest.mark.parametrize("restart", [None, "before the probe", "after the probe", "reboot"])
def test_frames_admitted_with_a_wrong_wall_clock_are_invalid_and_skip_nothing(offset_s, restart):
    driver = IngestDriver(is_time_known=False)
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
    driver = IngestDriver(is_time_known=False)
    if is_time_known:
        driver.complete_probe()
    frame = BAND.get_frame(driver.get_time())
    driver.send_frames(*range(frame - 600, frame + 400))
    driver.commit()
    driver.complete_probe()
    assert driver.ingest.classify_span(frame - 600, frame) is Outcome.INVALID


def test_clock_that_steps_ahead_after_a_backlog_leaves_it_valid():
    driver = IngestDriver(is_time_known=False)
    driver.complete_probe()
    frame = BAND.get_frame(driver.get_time())
    driver.send_frames(*range(frame - 600, frame))
    assert run_radio(driver, 3) == 0
    assert driver.send_frames(*range(frame + 300, frame + 700))
    assert driver.ingest.classify_span(frame - 600, frame + 300) is Outcome.STORED


def test_only_the_frames_of_the_wrong_clock_are_invalid():
    driver = IngestDriver(is_time_known=False)
    spans = [store_unconfirmed_frames(driver, 2, offset_s) for offset_s in (0, 20, 0)]
    resume_cluster(driver)
    outcomes = [driver.ingest.classify_span(*frames) for frames in spans]
    assert outcomes == [Outcome.STORED, Outcome.INVALID, Outcome.STORED]


@pytest.mark.parametrize("radio_offset_s", [0, 4, 100])
@pytest.mark.parametrize(
    "wall_clock_errors_s",
    [[0, 0], [4, 4], [4, 0], [0, 4], [-10, 0], [100, 100, 100], [-30, -330], [-3600, 0]],
)
def test_frames_of_another_boot_are_unproven_whatever_the_wall_clock_shows(
    radio_offset_s, wall_clock_errors_s
):
    driver = IngestDriver(is_time_known=False)
    driver.wall_clock_error_s = wall_clock_errors_s[0]
    frames = store_unconfirmed_frames(driver, 2, radio_offset_s)
    for boot, error_s in enumerate(wall_clock_errors_s[1:]):
        reboot_receiver(driver, 300, f"boot {boot}")
        driver.wall_clock_error_s = error_s
    resume_cluster(driver)
    assert driver.ingest.classify_span(*frames) is Outcome.UNPROVEN


def reboot_receiver(driver, downtime_s, boot_id="second"):
    driver.suspended_s, driver.now = driver.suspended_s + driver.now + downtime_s, 0.0
    driver.restart(boot_id)
    driver.commit()


def test_frames_that_are_still_in_the_future_after_the_reboot_are_invalid():
    driver = IngestDriver(is_time_known=False)
    frames = store_unconfirmed_frames(driver, 2, 10)
    reboot_receiver(driver, 9)
    driver.complete_probe()
    assert driver.ingest.classify_span(*frames) is Outcome.INVALID


@pytest.mark.parametrize(
    ("boot_id", "expected"), [("first", Outcome.STORED), ("second", Outcome.UNPROVEN)]
)
def test_clusters_time_outlives_a_process_but_not_a_boot(boot_id, expected):
    driver = IngestDriver(is_time_known=False)
    resume_cluster(driver)
    proven = store_unconfirmed_frames(driver, 1)
    driver.restart(boot_id)
    frames = store_unconfirmed_frames(driver, 1)
    assert driver.ingest.classify_span(*proven) is Outcome.STORED
    assert driver.ingest.classify_span(*frames) is expected
    ahead = store_unconfirmed_frames(driver, 1, radio_offset_s=0.3)
    assert driver.ingest.classify_span(*ahead) is Outcome.UNPROVEN


def test_healthy_receiver_rarely_writes_its_state():
    driver = IngestDriver(is_time_known=False)
    resume_cluster(driver)
    driver.commit()
    states = set()
    for _ in range(60):
        run_radio(driver, 0.5)
        states.add(tuple(map(driver.files.get, STATE_FILES)))
    assert len(states) == 1


@pytest.mark.parametrize("stride", [1, 25])
@pytest.mark.parametrize("request_index", [None, 300])
def test_backlog_before_the_first_request_is_proven_when_the_radio_catches_up(
    stride, request_index
):
    driver = IngestDriver(is_time_known=False)
    end_frame = BAND.get_frame(driver.get_time()) + 1
    frames = range(end_frame - 400 * stride, end_frame, stride)
    driver.send_frames(*frames[:request_index])
    driver.observe_cluster()
    driver.send_frames(*frames[request_index or len(frames) :])
    resume_cluster(driver)
    assert driver.has_frames(*frames)


def test_backlog_before_a_gap_is_not_early_because_the_frames_after_it_are():
    driver = IngestDriver(is_time_known=False)
    frame = BAND.get_frame(driver.get_time())
    driver.send_frames(*range(frame - 600, frame - 300), *range(frame + 100, frame + 400))
    driver.complete_probe()
    assert driver.ingest.classify_span(frame - 600, frame - 300) is Outcome.UNPROVEN
    assert driver.ingest.classify_span(frame + 100, frame + 400) is Outcome.INVALID


def test_any_number_of_runs_stays_unproven_in_a_bounded_state():
    driver = IngestDriver(is_time_known=False)
    frames = range(5000, 0, -10)
    driver.send_frames(*frames)
    driver.commit()
    driver.now += 2
    driver.restart()
    resume_cluster(driver)
    assert {driver.get_outcome(frame) for frame in frames} == {Outcome.UNPROVEN}
    assert len(driver.files[STATE_FILES[0]]) < 64 * MAX_RUN_COUNT


@pytest.mark.parametrize("is_probed", [False, True])
@pytest.mark.parametrize("write_count", [None, 0, 1, 2])
def test_proven_measurement_replaces_an_early_one_even_across_a_crash(is_probed, write_count):
    driver = IngestDriver()
    frame = store_unconfirmed_frames(driver, 1, radio_offset_s=4)[0]
    if is_probed:
        driver.complete_probe()
    driver.now += 5
    correct = create_measurement(frame, seed=1)
    assert driver.send_messages(correct) == []
    assert driver.ingest.get_measurement(frame) == correct.values
    if write_count is None:
        assert driver.commit() + driver.commit() == [Acknowledgement([frame])]
    else:
        driver.apply_writes(driver.start_commit()[:write_count])
    driver.restart()
    assert driver.ingest.get_measurement(frame) == (correct.values if write_count is None else None)


def test_unproven_measurement_does_not_replace_another():
    driver = IngestDriver(is_time_known=False)
    replies = driver.send_messages(create_measurement(5), create_measurement(5, seed=1))
    assert replies == [Refusal(5, "conflict")]


def test_skip_of_a_clock_that_is_ahead_ends_at_the_first_request():
    driver = IngestDriver(is_time_known=False)
    driver.wall_clock_error_s = 4
    driver.send_messages(Skip(BAND.get_frame(driver.get_time() + 4)))
    driver.observe_cluster()
    assert driver.get_outcome(BAND.get_frame(driver.get_time() + 1)) is Outcome.WAITING


def test_wall_clock_that_steps_back_refuses_and_invalidates_nothing():
    driver = IngestDriver(is_time_known=False)
    first_frame, _ = store_unconfirmed_frames(driver, 10)
    driver.wall_clock_error_s = -3600
    _, end_frame = store_unconfirmed_frames(driver, 3)
    resume_cluster(driver)
    driver.commit()
    assert driver.ingest.classify_span(first_frame, end_frame) is Outcome.STORED


def test_cluster_clock_that_starts_behind_invalidates_nothing_for_good():
    driver = IngestDriver(is_time_known=False)
    frames = store_unconfirmed_frames(driver, 10)
    driver.complete_probe(cluster_offset_s=-3600)
    driver.commit()
    assert driver.ingest.classify_span(*frames) is Outcome.INVALID
    run_radio(driver, 0.2)
    assert driver.ingest.classify_span(*frames) is Outcome.STORED


@pytest.mark.parametrize("wall_clock_error_s", [0, -3600])
@pytest.mark.parametrize("delay_s", [0.4, 0.9])
def test_start_behind_a_slow_tunnel_refuses_nothing(delay_s, wall_clock_error_s):
    driver = IngestDriver(is_time_known=False)
    driver.wall_clock_error_s = wall_clock_error_s
    first_frame, _ = store_unconfirmed_frames(driver, 1)
    assert run_radio(driver, 2, request_delay_s=delay_s) == 0
    driver.complete_probe(delay_s)
    assert run_radio(driver, 25, request_delay_s=delay_s) == 0
    assert driver.ingest.classify_span(first_frame, first_frame + 2800) is Outcome.STORED


def test_queued_requests_and_a_late_wall_clock_refuse_and_invalidate_nothing():
    driver = IngestDriver(is_time_known=False)
    driver.wall_clock_error_s = -3600
    driver.complete_probe()
    first_frame = BAND.get_frame(driver.get_time() + 0.005)
    assert run_radio(driver, 25, request_delay_s=3) == 0
    assert driver.ingest.classify_span(first_frame, first_frame + 2500) is Outcome.STORED


def suspend_receiver(duration_s, is_link_reopened):
    """Return a driver whose clocks stood still, and the frames that its radio then sent."""
    driver = IngestDriver(is_time_known=False)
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
    run_radio(driver, 0.2)
    driver.commit()
    assert not driver.counters["refused_future_frame"]
    assert driver.has_frames(*frames)


def test_radio_that_was_suspended_with_its_receiver_is_accepted_without_the_cluster():
    driver = IngestDriver(is_time_known=False)
    driver.is_recheck_answered = False
    driver.complete_probe()
    run_radio(driver, 2)
    driver.suspended_s = 30
    frames = store_unconfirmed_frames(driver, 5)
    resume_cluster(driver)
    assert not driver.counters["refused_future_frame"]
    assert driver.has_frames(*range(*frames))


def jump_ahead_without_the_cluster(*, is_suspension):
    """The receiver sees the same, whether it was suspended for 5 s or its radio's clock stepped."""
    driver = IngestDriver(is_time_known=False)
    driver.is_recheck_answered = False
    driver.complete_probe()
    run_radio(driver, 2)
    if is_suspension:
        driver.suspended_s, driver.wall_clock_error_s = 5, -5
    return driver, store_unconfirmed_frames(driver, 4, 0 if is_suspension else 5)


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize(
    ("is_suspension", "expected"), [(False, Outcome.INVALID), (True, Outcome.STORED)]
)
def test_frames_that_jump_ahead_without_the_cluster_are_stored_and_judged_later(
    is_suspension, expected, has_restart
):
    driver, frames = jump_ahead_without_the_cluster(is_suspension=is_suspension)
    if has_restart:
        driver.restart()
    assert driver.ingest.classify_span(*frames) is Outcome.UNPROVEN
    driver.now += 20
    resume_cluster(driver, radio_offset_s=0 if is_suspension else 5)
    assert driver.ingest.classify_span(*frames) is expected


@pytest.mark.parametrize("radio", ["silent", "ahead", "resending", "frozen"])
@pytest.mark.parametrize("suspended_s", [1, 5, 6, 60])
def test_later_suspension_does_not_prove_the_frames_of_a_stepped_clock(suspended_s, radio):
    """A frozen radio's clock stops too, which corrects it if the suspension equals the step."""
    driver, frames = jump_ahead_without_the_cluster(is_suspension=False)
    driver.suspended_s, driver.wall_clock_error_s = suspended_s, -suspended_s
    driver.complete_probe()
    if radio == "resending":
        driver.send_frames(*range(frames[1], frames[1] + 100 * suspended_s))
    if radio != "silent":
        run_radio(driver, 1, 5 - suspended_s * (radio == "frozen" and suspended_s != 5))
    expected = Outcome.INVALID if suspended_s < 5 else Outcome.UNPROVEN
    assert driver.ingest.classify_span(*frames) is expected


def test_later_suspension_and_a_correction_do_not_prove_early_frames():
    driver = IngestDriver(is_time_known=False)
    frames = store_unconfirmed_frames(driver, 4, radio_offset_s=5)
    driver.suspended_s, driver.wall_clock_error_s = 60, -60
    resume_cluster(driver)
    assert driver.ingest.classify_span(*frames) is Outcome.UNPROVEN


def test_frame_that_awaits_the_recheck_is_not_reported_as_skipped():
    driver, frames = suspend_receiver(1, is_link_reopened=False)
    driver.now += 1.5
    driver.send_frames(frames.stop)
    assert driver.get_outcome(frames[-1]) is Outcome.WAITING


def test_radio_that_is_known_to_be_ahead_is_refused_only_while_probes_prove_it():
    driver = IngestDriver(is_time_known=False)
    driver.complete_probe()
    assert run_radio(driver, 1, radio_offset_s=5) == 1
    driver.is_recheck_answered, driver.suspended_s = False, 5
    frames = store_unconfirmed_frames(driver, 4)
    resume_cluster(driver)
    assert driver.has_frames(*range(*frames))


def store_jittered_frames(driver, random, radio_offset_s=0):
    """Send 40 groups of 20 frames without any request. Each group is up to 0.15 s late."""
    first_frame = BAND.get_frame(driver.get_time() + radio_offset_s + 0.005)
    start_time = driver.now
    for index in range(800):
        if index % 20 == 0:
            delay_s = random.uniform(0, 0.15)
        driver.now = max(driver.now, start_time + (index + 1) / 100 + delay_s)
        driver.send_frames(first_frame + index)
    driver.now = start_time + 8.2
    driver.commit()
    return first_frame, first_frame + 800


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("has_previous_boot", [False, True])
def test_jitter_beyond_the_run_limit_leaves_nothing_unproven(monkeypatch, has_previous_boot, seed):
    monkeypatch.setattr(arrivals, "MAX_RUN_COUNT", 8)
    driver, random = IngestDriver(is_time_known=False), Random(seed)
    if has_previous_boot:
        store_jittered_frames(driver, random)
        reboot_receiver(driver, 30)
    frames = store_jittered_frames(driver, random)
    resume_cluster(driver)
    assert driver.ingest.classify_span(*frames) is Outcome.STORED


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("suspended_s", [0, 60])
def test_merged_runs_prove_no_early_frame_and_invalidate_no_correct_one(
    monkeypatch, suspended_s, seed
):
    monkeypatch.setattr(arrivals, "MAX_RUN_COUNT", 3)
    driver, random = IngestDriver(is_time_known=False), Random(seed)
    before, early, after = (store_jittered_frames(driver, random, lead_s) for lead_s in (0, 20, 0))
    driver.now += 20
    driver.suspended_s = suspended_s
    resume_cluster(driver)
    assert Outcome.STORED not in set(map(driver.get_outcome, range(*early)))
    assert Outcome.INVALID not in set(map(driver.get_outcome, [*range(*before), *range(*after)]))


def test_frame_that_seems_early_is_acknowledged_with_the_next_commit_during_an_outage():
    """A radio that redials within each link timeout would otherwise never get an answer."""
    driver = IngestDriver()
    driver.complete_probe()
    driver.is_recheck_answered, driver.now = False, 10.0
    frame = BAND.get_frame(driver.get_time() + 5)
    assert driver.send_frames(frame) + driver.commit() == [Acknowledgement([frame])]
    assert driver.get_outcome(frame) is Outcome.UNPROVEN


def test_matrix_cannot_change_while_a_measurement_awaits_a_probe():
    driver = IngestDriver()
    driver.complete_probe()
    driver.is_recheck_answered, driver.suspended_s = False, 5
    assert driver.send_frames(BAND.get_frame(driver.get_time())) == []
    with pytest.raises(ProtocolError, match="the matrix cannot change"):
        driver.send_messages(Matrix(generate_matrix(1).tobytes()))


def test_backlog_does_not_prove_the_early_measurements_that_it_conflicts_with():
    driver = IngestDriver()
    driver.is_recheck_answered = False
    first_frame, end_frame = store_unconfirmed_frames(driver, 1, radio_offset_s=0.6)
    driver.suspended_s += 3
    driver.ingest.start_link()
    backlog = range(first_frame + 20, BAND.get_frame(driver.get_time()))
    stored = {frame: driver.ingest.find_measurement(frame, True) for frame in backlog}
    driver.send_messages(*(create_measurement(frame, frame + 1) for frame in backlog))
    resume_cluster(driver)
    for frame in range(backlog.start, end_frame):
        assert driver.ingest.get_measurement(frame) != stored[frame][1]


def test_correct_frames_between_two_equal_steps_stay_valid():
    driver = IngestDriver()
    driver.is_recheck_answered = False
    store_unconfirmed_frames(driver, 1, radio_offset_s=2)
    driver.now += 2
    frames = store_unconfirmed_frames(driver, 3)
    store_unconfirmed_frames(driver, 1, radio_offset_s=2)
    driver.now += 2
    resume_cluster(driver)
    assert driver.ingest.classify_span(*frames) is Outcome.STORED


def test_early_frame_just_before_a_suspension_is_not_proven_by_the_backlog_after_it():
    """The receiver sees the same if the frame was correct and started that backlog."""
    driver = IngestDriver(is_time_known=False)
    frames = store_unconfirmed_frames(driver, 0.01, radio_offset_s=1)
    driver.suspended_s = 3
    driver.send_frames(*range(frames[1], BAND.get_frame(driver.get_time())))
    resume_cluster(driver)
    assert driver.ingest.classify_span(*frames) is Outcome.UNPROVEN
