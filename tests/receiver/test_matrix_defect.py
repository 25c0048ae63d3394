"""A matrix whose terms cannot be corrected is refused, and loses no stored measurement."""

import hashlib

import numpy as np
import pytest

from benchmarks.worlds import World, create_matrix
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.ingest import Matrix
from spectrum_watch.receiver import matrix_analysis
from spectrum_watch.recovery import pursuit
from spectrum_watch.recovery.structure import analyze_matrix
from tests.peers import generate_matrix
from tests.receiver.ingest_driver import START_FRAME, IngestDriver

FILTERED = create_matrix(World(1, 1, "filtered", projection_count=16, channel_count=128), 0)
SHUFFLED = FILTERED[:, np.random.default_rng(0).permutation(128)]


def test_refused_matrix_leaves_the_current_one():
    driver = IngestDriver()
    with pytest.raises(ProtocolError, match="in no regular order"):
        driver.send_messages(Matrix(SHUFFLED.tobytes()))
    digest = hashlib.sha256(generate_matrix().tobytes()).digest()
    assert driver.ingest.describe_setup().matrix_digest == digest


def test_matrix_of_an_earlier_release_serves_its_measurements_and_is_then_refused(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(pursuit, "analyze_matrix", lambda matrix, _: analyze_matrix(matrix, True))
        patch.setattr(matrix_analysis, "_VERSION", "earlier")
        driver = IngestDriver(matrix=SHUFFLED)
        driver.send_frames(START_FRAME - 1)
        driver.commit()
    driver.restart()
    assert driver.has_frames(START_FRAME - 1)
    assert driver.ingest.describe_setup().matrix_digest is None
    with pytest.raises(ProtocolError, match="in no regular order"):
        driver.send_messages(Matrix(SHUFFLED.tobytes()))
    assert driver.has_frames(START_FRAME - 1)
