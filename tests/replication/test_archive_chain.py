"""Only files whose hashes lead to the log are used."""

from random import Random

import pytest

from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import encode_record
from spectrum_watch.replication import archive as archive_module
from spectrum_watch.replication.archive import Archive
from spectrum_watch.replication.archive_chain import ArchiveChain, UnchainedFileError
from tests.holder.logs import GENESIS, generate_records
from tests.replication.test_archive import LOG, list_segments

START = GENESIS.frame


def create_replaced_log(shared_count):
    records = list(map(encode_record, generate_records(100, seed=1)))
    return LogWindow(GENESIS, LOG.records[:shared_count] + records[shared_count:])


@pytest.fixture
def archive(tmp_path, monkeypatch):
    monkeypatch.setattr(archive_module, "FILE_BLOCK_COUNT", 2)
    return Archive(tmp_path, GENESIS.hash)


def list_served(chain):
    return [index for index in range(100) if chain.find_file(START + index)]


@pytest.mark.parametrize("seed", range(40))
def test_served_records_are_the_logs_whatever_else_the_directory_has(archive, seed):
    random = Random(seed)
    replaced = create_replaced_log(random.randrange(90))
    is_complete, end_index = random.random() < 0.5, random.randrange(1, 100)
    if is_complete:
        list(archive.add_segments(list_segments(0, 100)))
    for log in random.choices([LOG, replaced], k=8):
        start = random.randrange(90)
        list(archive.add_segments(list_segments(start, min(start + 30, 90), log)))
    chain = ArchiveChain(archive)
    chain.update_files([LOG.positions[end_index]], START + end_index)
    served = list_served(chain)
    for index in served:
        segment = archive.read_block(chain.find_file(START + index), START + index)
        window = LogWindow.from_records(segment.previous_hash, segment.records)
        assert window.records[window.find_record(START + index)] == LOG.records[index]
    if is_complete:
        assert served[:end_index] == list(range(end_index)) and not chain.errors


def test_gap_affects_only_the_frames_since_the_previous_known_position(archive):
    list(archive.add_segments(list_segments(0, 100)))
    archive.get_path(range(START + 60, START + 80)).unlink()
    chain = ArchiveChain(archive)
    chain.update_files([LOG.end], LOG.end.frame)
    assert list_served(chain) == list(range(80, 100))
    chain.update_files([LOG.positions[45]], LOG.end.frame)
    assert list_served(chain) == [*range(45), *range(80, 100)]
    assert list(map(type, chain.errors.values())) == [UnchainedFileError]
    list(archive.add_segments(list_segments(60, 80)))
    chain.update_files([], LOG.end.frame)
    assert list_served(chain) == list(range(100)) and not chain.errors


def test_file_that_is_replaced_is_chained_again(archive):
    list(archive.add_segments(list_segments(0, 100)))
    chain, file = ArchiveChain(archive), range(START + 40, START + 60)
    chain.update_files([LOG.end], LOG.end.frame)
    archive.get_path(file).unlink()
    list(archive.add_segments(list_segments(40, 60, create_replaced_log(45))))
    assert chain.find_file(START + 50) is None
    chain.update_files([LOG.end], LOG.end.frame)
    assert list(chain.errors) == [file]
    assert list_served(chain) == [*range(40), *range(60, 100)]
