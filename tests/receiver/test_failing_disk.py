"""Read-only, unopenable and silently damaged files."""

import errno
import os
from pathlib import Path

import pytest

from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import Acknowledgement, Matrix, Refusal
from spectrum_watch.receiver.data_files import ANALYSIS_FILE, LOG_FILE, Write
from spectrum_watch.receiver.disk import DataDirectory
from tests.peers import generate_matrix
from tests.receiver.ingest_driver import IngestDriver

FRAMES = range(100, 300)


def create_stored_files():
    driver = IngestDriver()
    driver.send_frames(*FRAMES)
    assert driver.commit() == [Acknowledgement(list(FRAMES))]
    return driver.files


@pytest.fixture
def directory(tmp_path):
    for name, content in create_stored_files().items():
        (tmp_path / name).write_bytes(content)
    return tmp_path


def fail_opens(monkeypatch, number, is_affected):
    """`is_affected` takes a file's name, and whether it is opened for writing."""

    def wrap(open_file, is_writing):
        def open_or_fail(path, mode, *arguments, **options):
            if is_affected(Path(path).name, is_writing(mode)):
                raise OSError(number, os.strerror(number))
            return open_file(path, mode, *arguments, **options)

        return open_or_fail

    monkeypatch.setattr(os, "open", wrap(os.open, lambda flags: flags & os.O_ACCMODE))
    monkeypatch.setattr(Path, "open", wrap(Path.open, lambda mode: "r" not in mode))


def refuse_sync(descriptor):
    raise OSError(errno.EROFS, os.strerror(errno.EROFS))


def commit(driver, disk):
    writes, error = driver.start_commit(), None
    try:
        disk.perform_writes(writes)
    except OSError as failure:
        error = failure.strerror
    driver.ingest.finish_commit(writes, error)
    return driver.take_replies()


@pytest.mark.parametrize("is_sync_refused", [False, True])
def test_read_only_disk_is_served_until_it_can_be_written(directory, monkeypatch, is_sync_refused):
    with monkeypatch.context() as patch:
        fail_opens(patch, errno.EROFS, lambda _, is_writing: is_writing)
        if is_sync_refused:
            patch.setattr(os, "fdatasync", refuse_sync)
        disk = DataDirectory(directory)
        driver = IngestDriver(disk.files)
        assert driver.has_frames(*FRAMES)
        # What could not be synced may be lost with the power, so its resend is not acknowledged.
        replies = driver.send_frames(299, 300) + commit(driver, disk)
        assert replies == ([] if is_sync_refused else [Acknowledgement([299])])
        assert "Read-only file system" in driver.ingest.problem
        assert driver.has_frames(300)
    frames = [frame for reply in commit(driver, disk) for frame in reply.frames]
    assert frames == ([299, 300] if is_sync_refused else [300])
    assert driver.ingest.problem is None


def test_resend_from_an_unsynced_log_is_refused_once_its_frame_is_saved(directory, monkeypatch):
    monkeypatch.setattr(os, "fdatasync", refuse_sync)
    disk = DataDirectory(directory)
    driver = IngestDriver(disk.files)
    driver.observe_cluster(saved_end_frame=300)
    assert driver.send_frames(299) + commit(driver, disk) == [Refusal(299, "disk_error")]
    assert driver.has_frames(*FRAMES)


@pytest.mark.parametrize("name", [ANALYSIS_FILE, "state-0", "matrix.3", LOG_FILE])
def test_file_that_cannot_be_opened_counts_as_unreadable(directory, monkeypatch, name):
    path = directory / name
    path.touch()
    os.link(path, directory / "damaged")  # A new file of that name has another inode.
    fail_opens(
        monkeypatch,
        errno.EIO,
        lambda other, _: other == name and path.exists() and path.samefile(directory / "damaged"),
    )
    disk = DataDirectory(directory)
    driver = IngestDriver(disk.files)
    if name == LOG_FILE:
        assert driver.get_outcome(200) is Outcome.WAITING
        assert "cannot read" in driver.ingest.problem
    else:
        assert driver.has_frames(*FRAMES)
    driver.send_messages(Matrix(generate_matrix().tobytes()))
    assert driver.send_frames(300) + commit(driver, disk) == [Acknowledgement([300])]
    disk.perform_writes([Write(name, 0, b""), Write(name, 0, b"new")])
    assert disk.files[name][:] == b"new"


@pytest.mark.parametrize("filler", [b"\0", b"\xff"])
@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("offset", [0, 4096])
def test_damaged_page_is_reported_and_its_frames_are_not_called_skipped(filler, is_running, offset):
    files = create_stored_files()
    driver, log = IngestDriver(files), files[LOG_FILE]
    files[LOG_FILE] = log[:offset] + filler * 4096 + log[offset + 4096 :]
    if not is_running:
        driver = IngestDriver(files)
    driver.send_frames(310)
    lost = [frame for frame in FRAMES if not driver.has_frames(frame)]
    assert len(lost) > 10
    assert driver.get_outcome(305) is Outcome.SKIPPED
    assert driver.ingest.problem is None
    assert {driver.get_outcome(frame) for frame in lost} == {Outcome.INVALID}
    assert "damaged" in driver.ingest.problem


def test_damaged_last_page_is_reported():
    files = create_stored_files()
    driver = IngestDriver(files | {LOG_FILE: files[LOG_FILE][:-4096] + bytes(4096)})
    driver.send_frames(310)
    assert driver.get_outcome(FRAMES[-1]) is Outcome.INVALID
