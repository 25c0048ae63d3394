"""A snapshot that does not fit leaves the disk to the live index."""

from types import SimpleNamespace

import pytest

from spectrum_watch.gateway import retention_jobs
from spectrum_watch.gateway.errors import UnavailableError
from tests.gateway.mock_cluster import MemoryLog, create_configuration
from tests.gateway.test_snapshots import append_order, create_truncated_reader, update_index


@pytest.mark.parametrize(
    ("free_bytes", "has_write_error", "is_kept"),
    [(10_000, False, False), (0, True, False), (10**12, True, True)],
)
def test_files_are_deleted_only_if_they_lack_room(
    tmp_path, monkeypatch, free_bytes, has_write_error, is_kept
):
    def fail_write(*_):
        raise UnavailableError("cannot use the index")

    log = MemoryLog(create_configuration())
    for _ in range(3000):
        log.append([5])
    append_order(log, frame := log.end_frame - 10)
    reader = update_index(create_truncated_reader(log, tmp_path))
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=free_bytes))
    if has_write_error:
        monkeypatch.setattr(retention_jobs, "index_batch", fail_write)
    with pytest.raises((OSError, UnavailableError), match=r"free space|cannot use"):
        list(retention_jobs.create_snapshot(reader, frame, log.end_frame, None))
    assert (tmp_path / retention_jobs.WORK_DIRECTORY_NAME).exists() == is_kept
