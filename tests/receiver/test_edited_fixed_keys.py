"""A receiver that runs for a while with a fixed key that its cluster refuses."""

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import Acknowledgement, Matrix, Refusal
from spectrum_watch.receiver.data_files import GENERATION_FILES
from tests.peers import BAND
from tests.receiver.ingest_driver import IngestDriver


@pytest.fixture
def driver():
    driver = IngestDriver()
    driver.send_frames(4, 5, 6)
    driver.commit()
    return driver


def run_with_shape(files, row_count, column_count):
    band = replace(BAND, projection_count=row_count, channel_count=column_count)
    edited = IngestDriver(files, band=band)
    matrix = np.random.default_rng(1).standard_normal((row_count, column_count), np.float32)
    edited.send_messages(Matrix(matrix.tobytes()))
    edited.commit()


@pytest.mark.parametrize(("row_factor", "column_factor"), [(0.5, 1), (0.75, 1), (0.5, 2), (1, 2)])
def test_edited_matrix_shape_loses_no_measurement(driver, row_factor, column_factor):
    row_count = int(row_factor * BAND.projection_count)
    run_with_shape(driver.files, row_count, column_factor * BAND.channel_count)
    driver.restart()
    assert driver.ingest.classify_span(4, 7) is Outcome.STORED


def test_matrix_of_another_size_is_deleted_once_the_cluster_accepts_the_receiver(driver):
    run_with_shape(driver.files, BAND.projection_count // 2, BAND.channel_count)
    driver.restart()
    driver.commit()
    assert driver.files[GENERATION_FILES[1].matrix]
    driver.observe_cluster()
    driver.commit()
    assert not driver.files[GENERATION_FILES[1].matrix]
    assert driver.has_frames(4, 5, 6)


def test_raised_first_frame_loses_no_measurement(driver):
    edited = IngestDriver(driver.files, first_frame=1024)
    edited.send_frames(1028, 1029, 1030)
    edited.commit()
    driver.restart()
    assert driver.has_frames(4, 5, 6)


def test_raised_first_frame_closes_no_frame_until_a_leader_confirms_it(driver):
    edited = IngestDriver(driver.files, first_frame=1024)
    assert edited.ingest.describe_setup().saved_end_frame == 0
    assert edited.send_frames(7) + edited.commit() == [Acknowledgement([7])]
    edited.observe_cluster()
    assert edited.send_frames(8) == [Refusal(8, "frame_closed")]
