"""An index that was written under another configuration."""

from dataclasses import replace

import pytest

from spectrum_watch.gateway.errors import CorruptIndexError
from spectrum_watch.gateway.history.database import open_writer
from spectrum_watch.gateway.history.indexer import load_position
from tests.gateway.mock_cluster import FIRST_FRAME, MemoryLog, create_configuration
from tests.gateway.test_history import build_index

MISTYPED = create_configuration(first_frame=FIRST_FRAME + 10**6)


@pytest.fixture(autouse=True)
def raise_instead_of_waiting(monkeypatch):
    def raise_timeout(_):
        raise TimeoutError

    monkeypatch.setattr("spectrum_watch.gateway.history.indexer.time.sleep", raise_timeout)


def create_index(directory, configuration):
    log = MemoryLog(configuration)
    log.append()
    directory.mkdir()
    return build_index(log, directory)


def test_index_that_is_ahead_of_another_clusters_log_is_rebuilt(tmp_path):
    create_index(tmp_path / "other", MISTYPED)
    reader = create_index(tmp_path / "own", create_configuration())
    with open_writer(tmp_path / "other") as database, pytest.raises(CorruptIndexError):
        load_position(reader, database)


def test_index_is_kept_until_a_holder_accepts_the_edited_configuration(tmp_path):
    reader = create_index(tmp_path / "own", create_configuration())
    reader = replace(reader, configuration=MISTYPED, get_end_frame=lambda: MISTYPED.first_frame)
    with open_writer(tmp_path / "own") as database, pytest.raises(TimeoutError):
        load_position(reader, database)
