"""A receiver starts on a disk with unreadable sectors, and without knowing its radio's matrix."""

import errno
import os

import pytest

from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import Acknowledgement, Matrix
from spectrum_watch.receiver.data_files import LOG_FILE, MATRIX_FILE, Write
from spectrum_watch.receiver.disk import Disk
from spectrum_watch.receiver.state_file import STATE_FILES
from tests.peers import generate_matrix
from tests.receiver.ingest_driver import START_FRAME, IngestDriver, create_measurement

FRAMES = range(1024, 1624)
MATRICES = [Matrix(generate_matrix(seed).tobytes()) for seed in range(3)]


class UnreadableFile(bytes):
    """One byte of it cannot be read. `IngestDriver.apply_writes` replaces it by plain bytes."""

    bad_offset = 0

    def __getitem__(self, byte_range):
        if self.bad_offset in range(len(self))[byte_range]:
            raise OSError(errno.EIO, "Input/output error")
        return super().__getitem__(byte_range)

    def ljust(self, *arguments):
        return bytes(memoryview(self)).ljust(*arguments)


def restart_with_bad_sector(*file_names, offset=0):
    driver = IngestDriver()
    driver.complete_probe()
    driver.commit()
    driver.send_frames(*FRAMES)
    driver.commit()
    intact = dict(driver.files)
    for name in file_names:
        driver.files[name] = UnreadableFile(intact.get(name, b"\n"))
        driver.files[name].bad_offset = offset
    driver.restart()
    driver.complete_probe()
    return driver, intact


@pytest.mark.parametrize("offset", [0, 20_000, 45_000])
def test_unreadable_sector_of_the_log_withholds_only_its_frames_until_it_is_readable(offset):
    driver, intact = restart_with_bad_sector(LOG_FILE, offset=offset)
    driver.send_frames(2000, 2001)
    assert driver.commit() == [Acknowledgement([2000, 2001])]
    assert "cannot read" in driver.ingest.problem
    missing = [frame for frame in FRAMES if not driver.ingest.find_measurement(frame)]
    assert 0 < len(missing) < 60
    assert {driver.get_outcome(frame) for frame in missing} == {Outcome.WAITING}
    assert type(driver.files[LOG_FILE]) is UnreadableFile
    driver.files[LOG_FILE] = intact[LOG_FILE]
    driver.ingest.reload_unreadable_files()
    for _ in range(2):
        for frame in (*FRAMES, 2000, 2001):
            assert driver.ingest.find_measurement(frame)[1] == create_measurement(frame).values
        assert driver.ingest.problem is None
        driver.restart()


@pytest.mark.parametrize("file_name", [LOG_FILE, MATRIX_FILE])
def test_unreadable_file_is_deleted_when_the_frames_before_the_start_are_closed(file_name):
    driver, _ = restart_with_bad_sector(file_name)
    driver.send_messages(MATRICES[0] if file_name == LOG_FILE else MATRICES[1])
    driver.now += 1
    driver.observe_cluster(START_FRAME - 1)
    driver.commit()
    assert driver.files[file_name] != b""
    driver.observe_cluster(START_FRAME + 90)
    driver.commit()
    assert (driver.files[file_name], driver.ingest.problem) == (b"", None)


def test_unreadable_matrix_is_requested_again_and_its_measurements_survive():
    driver, _ = restart_with_bad_sector(MATRIX_FILE, offset=5000)
    assert driver.ingest.describe_setup().matrix_digest is None
    driver.send_messages(MATRICES[0])
    driver.commit()
    for _ in range(2):
        assert driver.has_frames(*FRAMES)
        assert driver.ingest.problem is None
        driver.restart()


@pytest.mark.parametrize("file_name", STATE_FILES)
def test_unreadable_state_file_is_replaced(file_name):
    driver, _ = restart_with_bad_sector(file_name)
    driver.commit()
    assert driver.has_frames(*FRAMES)
    assert type(driver.files[file_name]) is bytes


def test_start_fails_if_no_state_file_is_readable():
    with pytest.raises(OSError, match="Input/output error"):
        restart_with_bad_sector(*STATE_FILES)


def test_short_read_before_a_bad_sector_is_an_error_until_a_retry_succeeds(tmp_path, monkeypatch):
    disk, read_bytes = Disk(tmp_path), os.pread
    disk.perform_writes([Write(LOG_FILE, 0, bytes(8192))])

    def read_first_sector(descriptor, size, offset):
        if offset >= 4096:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(descriptor, min(size, 4096 - offset), offset)

    file = disk.files[LOG_FILE]
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", read_first_sector)
        with pytest.raises(OSError, match="Input/output error"):
            file[:8192]
        file.retry_reads()
    assert file.failed_reads
    file.retry_reads()
    assert not file.failed_reads


@pytest.mark.parametrize("is_matrix_damaged", [False, True])
def test_radio_keeps_its_matrix_across_a_restart_without_the_cluster(is_matrix_damaged):
    driver = IngestDriver()
    for frame, matrix in (5, MATRICES[1]), (6, MATRICES[0]):
        driver.send_frames(frame)
        driver.observe_cluster(saved_end_frame=frame + 1)
        driver.send_messages(matrix)
        driver.commit()
    if is_matrix_damaged:
        driver.files[MATRIX_FILE] = b""
    driver.restart()
    with pytest.raises(ProtocolError, match="cannot change"):
        driver.send_messages(MATRICES[2])
    driver.send_messages(MATRICES[0])
    driver.send_frames(7)
    assert driver.commit() == [Acknowledgement([7])]
    assert driver.has_frames(5, 7)
    with pytest.raises(ProtocolError, match="cannot change"):
        driver.send_messages(MATRICES[1])


def test_radio_whose_frames_are_saved_changes_its_matrix_after_a_restart_without_the_cluster():
    driver = IngestDriver()
    driver.send_frames(5)
    driver.commit()
    driver.observe_cluster(closed_end_frame=6)
    driver.commit()
    driver.restart()
    driver.send_messages(MATRICES[1])
    driver.send_frames(300)
    assert driver.commit() == [Acknowledgement([300])]
