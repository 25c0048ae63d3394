"""The stored analysis of a matrix saves time, and never changes a result."""

import hashlib

import numpy as np
import pytest

from spectrum_watch.receiver import matrix_analysis
from spectrum_watch.receiver.data_files import ANALYSIS_FILE, LOG_FILE, Write
from spectrum_watch.receiver.disk import DataDirectory
from spectrum_watch.recovery import pursuit
from spectrum_watch.recovery.query import REPORT_MEMBERS, REPORT_SCAN, Query, State
from tests.peers import generate_matrix
from tests.receiver.ingest_driver import IngestDriver
from tests.receiver.test_restart import UnreadableFile

QUERY = Query((3, 7), (), (State(3, REPORT_MEMBERS | REPORT_SCAN),), sketch_count=8)


def load_analysis(data, seed=0):
    """Return what other nodes see of the analysis, and the data that it writes."""
    matrix = generate_matrix(seed)
    digest = hashlib.sha256(matrix).digest()
    analysis = matrix_analysis.load_analysis({ANALYSIS_FILE: data}, ANALYSIS_FILE, matrix, digest)
    answer = analysis.pursuit.answer_query(
        QUERY.encoded, np.arange(len(matrix), dtype="<f4").tobytes()
    )
    return (analysis.fingerprint, answer), b"".join(write.data for write in analysis.writes)


def test_stored_analysis_gives_the_same_answers():
    expected, data = load_analysis(b"")
    assert load_analysis(data) == (expected, b"")


def test_restart_does_not_repeat_the_analysis(monkeypatch):
    driver = IngestDriver()
    driver.complete_probe()
    driver.commit()
    monkeypatch.delattr(pursuit, "compute_sketch_codes")
    monkeypatch.delattr(matrix_analysis, "compute_fingerprint")
    driver.restart()
    assert driver.ingest.pursuit


@pytest.mark.parametrize("fault", ["flipped", "truncated", "extended", "unreadable", "foreign"])
def test_doubtful_analysis_is_computed_again(fault):
    expected = _, data = load_analysis(b"")
    damaged = {
        "flipped": data[:100] + bytes([data[100] ^ 1]) + data[101:],
        "truncated": data[:-1],
        "extended": data + b"\0",
        "unreadable": UnreadableFile(data),
        "foreign": load_analysis(b"", seed=1)[1],
    }
    assert load_analysis(damaged[fault]) == expected


def test_analysis_of_another_release_is_computed_again(monkeypatch):
    _, data = load_analysis(b"")
    monkeypatch.setattr(matrix_analysis, "_VERSION", "another")
    assert load_analysis(data)[1] not in (b"", data)


def test_unwritable_analysis_does_not_fail_a_commit(tmp_path):
    directory = DataDirectory(tmp_path)
    (tmp_path / ANALYSIS_FILE).mkdir()
    directory.perform_writes([Write(ANALYSIS_FILE, 0, b"a"), Write(LOG_FILE, 0, b"b")])
    directory.close()
    assert (tmp_path / LOG_FILE).read_bytes() == b"b"
