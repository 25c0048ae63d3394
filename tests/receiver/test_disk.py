import os

from spectrum_watch.receiver.data_files import LOG_FILE, MATRIX_FILE, Write
from spectrum_watch.receiver.disk import Disk


def test_commit_syncs_each_file_once_before_it_writes_the_next(tmp_path, monkeypatch):
    disk, snapshots = Disk(tmp_path), []

    def record_sizes(descriptor):
        snapshots.append((len(disk.files[MATRIX_FILE]), len(disk.files[LOG_FILE])))

    monkeypatch.setattr(os, "fdatasync", record_sizes)
    scattered = [Write(LOG_FILE, offset, b"x") for offset in range(1, 100, 2)]
    disk.perform_writes([Write(MATRIX_FILE, 0, b"abc"), *scattered])
    assert snapshots == [(3, 0), (3, 100)]
