"""The cluster's clock steps back to before measurements that it has proven."""

import pytest

from spectrum_watch.protocol.fusion import Outcome
from tests.peers import BAND
from tests.receiver.ingest_driver import IngestDriver, create_measurement
from tests.receiver.test_clock import resume_cluster, run_radio, store_unconfirmed_frames


@pytest.mark.parametrize("boot_id", [None, "first", "second"])
def test_slow_cluster_clock_invalidates_no_proven_measurement(boot_id):
    driver = IngestDriver(is_time_known=False)
    resume_cluster(driver)
    frames = store_unconfirmed_frames(driver, 5)
    if boot_id:
        driver.restart(boot_id)
    for _ in range(30):
        driver.complete_probe(cluster_offset_s=-60)
        for _ in range(2):
            driver.now += 0.5
            driver.observe_cluster(delay_s=60)
            driver.commit()
    for _ in range(2):
        assert driver.ingest.classify_span(*frames) is Outcome.UNPROVEN
        assert all(driver.ingest.find_measurement(frame, True) for frame in range(*frames))
        driver.now += 100
        driver.restart("third")
        driver.complete_probe()


def test_corrected_radio_replaces_what_a_fast_cluster_clock_has_proven():
    driver = IngestDriver(is_time_known=False)
    driver.complete_probe(cluster_offset_s=3)
    first_frame = BAND.get_frame(driver.get_time() + 3) + 1
    run_radio(driver, 1, radio_offset_s=3.01, cluster_offset_s=3)
    driver.restart()
    driver.complete_probe()
    driver.commit()
    assert driver.ingest.may_be_replaced(first_frame, first_frame + 1)
    driver.now += 3
    correct = create_measurement(first_frame + 5, seed=1)
    assert driver.send_messages(correct) == []
    assert driver.ingest.get_measurement(correct.frame) == correct.values
    assert driver.get_outcome(first_frame + 6) is Outcome.UNPROVEN
