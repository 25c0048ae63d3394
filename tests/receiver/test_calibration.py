"""A measurement keeps the `calibration_db` that its receiver had when it arrived."""

import pytest
from msgspec.structs import replace

from spectrum_watch.protocol.ingest import Matrix
from spectrum_watch.receiver.data_files import MATRIX_FILE
from tests.peers import RADIO, generate_matrix
from tests.receiver.driver import CONFIGURATION, Driver


def create_sites(calibration_db):
    return tuple(replace(site, calibration_db=calibration_db) for site in CONFIGURATION.receivers)


def compute_payload(frame, calibration_db):
    driver = Driver(receivers=create_sites(calibration_db))
    driver.send_frames(frame)
    return driver.get_payload(frame)


@pytest.mark.parametrize("is_matrix_damaged", [False, True])
def test_stored_measurements_keep_their_calibration(is_matrix_damaged):
    calibrations = {900: 0.0, 901: -20.0, 902: 7.0, 903: -20.0, 904: -20.0}
    assert compute_payload(900, 0.0) != compute_payload(900, -20.0)
    driver = Driver()
    for frame, calibration_db in calibrations.items():
        driver.configuration = replace(CONFIGURATION, receivers=create_sites(calibration_db))
        if is_matrix_damaged and frame == 901:
            driver.files[MATRIX_FILE] = b""
        driver.restart()
        driver.report_saved(0)
        driver.deliver(RADIO, Matrix(generate_matrix().tobytes()))
        driver.send_frames(frame)
        driver.finish_writes()
        driver.commit()
    driver.restart()
    for frame, calibration_db in calibrations.items():
        assert driver.get_payload(frame) == compute_payload(frame, calibration_db)
