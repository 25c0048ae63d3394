"""State files of format version 2 keep every run."""

import json

from spectrum_watch.migrations.receiver_data import iterate_steps
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.receiver.data_files import format_owner
from spectrum_watch.receiver.state_file import create_state_write
from tests.receiver.ingest_driver import IngestDriver


def test_only_undisputed_runs_stay_early():
    driver = IngestDriver()
    driver.send_frames(*range(10, 50))
    driver.commit()
    state = {
        "format_version": 2,
        "owner": format_owner(0, driver.configuration.cluster_id),
        "sequence": 7,
        "boot_id": "first",
        "runs": [[10, 20, 5.0, 1.0, True], [20, 30, 6.0, 2.0, True], [30, 40, None, 0.0, False]],
        "wall_offset_s": 3.5,
        "disputed": [[20, 30]],
        "absences": [[[60, 70]], []],
        "saved_end_frame": 5,
    }
    driver.apply_writes([create_state_write(7, json.dumps(state).encode())])
    for writes in iterate_steps(driver.configuration, 0, driver.files):
        driver.apply_writes(writes)
    assert not list(iterate_steps(driver.configuration, 0, driver.files))
    driver.restart()
    outcomes = [driver.ingest.classify_span(frame, frame + 10) for frame in range(10, 50, 10)]
    assert outcomes == [Outcome.INVALID, Outcome.UNPROVEN, Outcome.UNPROVEN, Outcome.STORED]
