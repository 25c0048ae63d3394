"""A leap of the wall clock shows a possible suspension, which must prove no earlier arrival."""

import pytest

from spectrum_watch.protocol.fusion import Outcome
from tests.peers import BAND
from tests.receiver import test_time_labels
from tests.receiver.ingest_driver import IngestDriver
from tests.receiver.test_clock import resume_cluster, run_radio, store_unconfirmed_frames


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("is_judged", [False, True])
def test_suspension_that_equals_the_lead_proves_nothing(has_restart, is_judged):
    driver = IngestDriver(is_time_known=False)
    frames = store_unconfirmed_frames(driver, 2, radio_offset_s=5)
    if is_judged:
        driver.complete_probe()
    driver.commit()
    driver.suspended_s = 5
    if has_restart:
        driver.restart()
    resume_cluster(driver)
    expected = Outcome.INVALID if is_judged else Outcome.UNPROVEN
    assert driver.ingest.classify_span(*frames) is expected


@pytest.mark.parametrize("early_count", [1, 10])
def test_frames_that_await_a_probe_during_a_suspension_stay_unproven(early_count):
    driver = IngestDriver(is_time_known=False)
    driver.is_recheck_answered = False
    driver.complete_probe()
    run_radio(driver, 1)
    first_frame, end_frame = store_unconfirmed_frames(driver, early_count / 100, radio_offset_s=1)
    driver.suspended_s = 3
    backlog = range(end_frame, BAND.get_frame(driver.get_time()))
    driver.send_frames(*backlog)
    resume_cluster(driver)
    assert driver.ingest.classify_span(first_frame, end_frame) is Outcome.UNPROVEN
    assert driver.has_frames(*backlog)


@pytest.mark.parametrize("seed", [5005, 5074, 5233, 5720, 5898, 6635, 7335])
def test_random_history_that_proved_early_frames(seed):
    test_time_labels.test_no_early_measurement_is_proven_and_no_correct_one_is_lost(seed)
