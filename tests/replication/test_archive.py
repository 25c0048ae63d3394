"""An archive returns exactly the log's records, or names what is wrong with it."""

import sqlite3
from contextlib import closing
from itertools import islice

import pytest

from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import encode_record
from spectrum_watch.replication import archive as archive_module
from spectrum_watch.replication.archive import Archive, ArchiveBusyError, ArchiveError
from tests.holder.logs import GENESIS, generate_records

LOG = LogWindow(GENESIS, map(encode_record, generate_records(100)))
FRAMES = range(GENESIS.frame, LOG.end.frame)


def list_segments(start, stop, log=LOG):
    indexes = range(start, stop, 10)
    return [Segment(0, log.positions[item].hash, log.records[item : item + 10]) for item in indexes]


@pytest.fixture
def archive(tmp_path, monkeypatch):
    monkeypatch.setattr(archive_module, "FILE_BLOCK_COUNT", 3)
    return Archive(tmp_path, GENESIS.hash)


def test_overlapping_files_form_one_chain(archive):
    list(archive.add_segments(list_segments(0, 50)))
    list(archive.add_segments(list_segments(35, 100)))
    assert len(archive.list_files()) == 5
    assert archive.find_end_frame(GENESIS.frame) == LOG.end.frame
    assert list(archive.verify_frames(FRAMES))[-1] == LOG.end
    assert archive.read_segment(GENESIS.frame + 12) == list_segments(10, 20)[0]
    assert archive.read_segment(LOG.end.frame) is None


def test_verification_fails_if_a_verified_file_is_removed_before_it_ends(archive):
    list(archive.add_segments(list_segments(0, 100)))
    positions = archive.verify_frames(FRAMES)
    list(islice(positions, 5))
    min(archive.directory.glob("*.archive")).unlink()
    with pytest.raises(ArchiveError, match="changed during its verification"):
        list(positions)


def test_interrupted_writer_leaves_only_whole_files(archive):
    with closing(archive.add_segments(list_segments(0, 100))) as steps:
        list(islice(steps, 5))
        with pytest.raises(ArchiveBusyError):
            list(archive.add_segments(list_segments(0, 10)))
    assert archive.find_end_frame(GENESIS.frame) == GENESIS.frame + 30
    assert not (archive.directory / ".partial").exists()
    list(archive.add_segments(list_segments(30, 100)))
    assert list(archive.verify_frames(FRAMES))[-1] == LOG.end


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE blocks SET data = substr(data, 1, 200) || x'00' || substr(data, 202)",
        "DELETE FROM blocks WHERE frame = (SELECT max(frame) FROM blocks)",
        "UPDATE blocks SET end_frame = end_frame + 1",
        "UPDATE blocks SET frame = frame - 1",
        "UPDATE blocks SET data = 7",
        "UPDATE log SET genesis_hash = x'00'",
        "PRAGMA user_version = 9",
        "DROP TABLE blocks",
    ],
)
def test_damaged_file_is_named(archive, statement):
    list(archive.add_segments(list_segments(0, 100)))
    path = sorted(archive.directory.glob("*.archive"))[1]
    with closing(sqlite3.connect(path)) as database, database:
        database.execute(statement)
    with pytest.raises(ArchiveError, match=path.name):
        list(archive.verify_frames(FRAMES))


def test_missing_file_is_a_gap(archive):
    list(archive.add_segments(list_segments(0, 100)))
    sorted(archive.directory.glob("*.archive"))[1].unlink()
    with pytest.raises(ArchiveError, match=f"has frame {GENESIS.frame + 30}"):
        list(archive.verify_frames(FRAMES))


def test_reader_follows_the_deletion_of_files(archive):
    list(archive.add_segments(list_segments(0, 100)))
    list(archive.add_segments(list_segments(35, 45)))
    assert archive.read_segment(GENESIS.frame + 36) == list_segments(35, 45)[0]
    for path in sorted(archive.directory.glob("*.archive"))[:3:2]:
        path.unlink()
    assert archive.read_segment(GENESIS.frame + 36) == list_segments(30, 40)[0]
    assert archive.read_segment(GENESIS.frame) is None


def test_file_of_a_superseded_log_breaks_the_chain(archive):
    superseded = LogWindow(GENESIS, map(encode_record, generate_records(100, seed=1)))
    list(archive.add_segments(list_segments(0, 30, superseded)))
    list(archive.add_segments(list_segments(30, 100)))
    with pytest.raises(ArchiveError, match="does not continue the hash chain"):
        list(archive.verify_frames(FRAMES))


@pytest.mark.parametrize("frames", [(5, 15), (10, 20), (15, 45), (25, 35), (85, 95)])
def test_overlapping_file_that_a_gateway_would_read_is_verified(archive, frames):
    superseded = LogWindow(GENESIS, map(encode_record, generate_records(100, seed=1)))
    list(archive.add_segments(list_segments(0, 100)))
    list(archive.add_segments(list_segments(*frames, superseded)))
    assert archive.read_segment(GENESIS.frame + frames[0]) == list_segments(*frames, superseded)[0]
    with pytest.raises(ArchiveError, match="does not continue the hash chain"):
        list(archive.verify_frames(FRAMES))


def test_file_inside_a_block_of_another_is_verified(archive):
    list(archive.add_segments([Segment(0, GENESIS.hash, LOG.records)]))
    (original,) = archive.directory.glob("*.archive")
    list(archive.add_segments(list_segments(20, 30)))
    assert list(archive.verify_frames(FRAMES))[-1] == LOG.end
    (path,) = set(archive.directory.glob("*.archive")) - {original}
    path.write_bytes(path.read_bytes()[:5000])
    with pytest.raises(ArchiveError, match=path.name):
        list(archive.verify_frames(FRAMES))


def test_second_writer_of_the_same_frames_replaces_no_file(archive):
    list(archive.add_segments(list_segments(0, 30)))
    (path,) = archive.directory.glob("*.archive")
    content = path.read_bytes()
    list(archive.add_segments([Segment(0, GENESIS.hash, LOG.records[:30])]))
    assert path.read_bytes() == content
