"""A cut on a real database. tests/simulator/test_truncation.py covers the protocol."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from spectrum_watch.holder.backup import DamagedSourceError, create_backup, restore_backup
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore
from spectrum_watch.protocol.cuts import Cut, encode_truncation_item
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import Read, Segment
from spectrum_watch.protocol.records import QuietLevelReference, encode_record
from spectrum_watch.protocol.replication import Append, Commit, Truncated
from tests.holder.logs import GENESIS, create_history, generate_records
from tests.holder.test_machine import EPOCH, GATEWAY, LEADER, PEER, Driver

RECORD_COUNT = 3000
CUT_FRAME, FIRST_KEPT_FRAME = GENESIS.frame + 2100, GENESIS.frame + 2048


def append_record(driver, **fields):
    window = driver.holder.log.window
    record = replace(generate_records(1, window.end.frame)[0], **fields)
    driver.exchange(LEADER, Append(EPOCH, window.end, [encode_record(record)]))
    driver.exchange(LEADER, Commit(window.end))


def create_truncated_holder(directory, **fields):
    records = create_history(directory, RECORD_COUNT)
    driver = Driver(directory)
    driver.synchronize()
    cut = Cut(CUT_FRAME, CUT_FRAME, b"", (GENESIS.frame + RECORD_COUNT - 1,))
    append_record(driver, attachments=(encode_truncation_item(cut),), **fields)
    for _ in range(5):
        append_record(driver)
    return driver, records


def test_cut_deletes_whole_blocks_and_survives_a_restart(tmp_path):
    driver, records = create_truncated_holder(tmp_path)
    assert driver.store.count_blocks() == 1
    assert driver.status.cut.start_frame == CUT_FRAME
    driver.store.close()
    driver = Driver(tmp_path)
    driver.synchronize()
    assert driver.exchange(GATEWAY, Read(1, CUT_FRAME))[0].records == records[2048:2560]
    assert driver.exchange(PEER, Read(0, GENESIS.frame)) == [
        Truncated(FIRST_KEPT_FRAME),
        Segment(0, b"", []),
    ]
    assert driver.status.problem is None


@pytest.mark.parametrize(
    "fields",
    [
        {"unrecovered": ((CUT_FRAME - 1, CUT_FRAME),)},
        {"quiet_levels": QuietLevelReference(CUT_FRAME - 1, None)},
    ],
)
def test_cut_after_a_frame_that_a_coordinator_needs_is_ignored(tmp_path, fields):
    driver, _ = create_truncated_holder(tmp_path, **fields)
    assert driver.store.count_blocks() == 5
    assert driver.status.cut.start_frame == 0


def test_peer_that_claims_a_cut_makes_a_holder_neither_delete_nor_vote(tmp_path):
    create_history(tmp_path, 1100)
    log = LogWindow(GENESIS, map(encode_record, generate_records(RECORD_COUNT)))
    driver = Driver(tmp_path)
    driver.exchange(LEADER, Commit(log.end))
    segment = Segment(0, log.positions[2560].hash, log.records[2560:])
    driver.exchange(PEER, Truncated(GENESIS.frame + 2560), segment)
    assert driver.holder.log.window.saved == log.end
    assert not [item for item in driver.synchronize() if type(item) is not Read]
    assert driver.holder.recovering
    assert driver.store.count_blocks() == 2
    assert "after a truncation" in driver.status.problem


def test_truncated_log_is_backed_up_and_restored(tmp_path):
    driver, records = create_truncated_holder(tmp_path / "holder")
    log_end = create_backup(GENESIS, tmp_path / "holder", tmp_path / "backup", lambda *_: None)
    assert log_end.first_frame == FIRST_KEPT_FRAME
    restore_backup(GENESIS, tmp_path / "backup", tmp_path / "restored", lambda *_: None)
    with closing(SqliteStore(tmp_path / "restored" / DATABASE_NAME, GENESIS)) as store:
        log = HolderLog(store)
        assert log.cut == driver.holder.log.cut
        assert log.read_saved(CUT_FRAME)[1] == records[2048:2560]


def test_backup_refuses_a_log_whose_start_no_cut_explains(tmp_path):
    create_history(tmp_path, RECORD_COUNT)
    with closing(SqliteStore(tmp_path / DATABASE_NAME, GENESIS)) as store:
        log = HolderLog(store)
        log.cut = log.cut._replace(start_frame=CUT_FRAME)
        log.apply_cut()
        log.flush()
    with pytest.raises(DamagedSourceError, match="without that cut"):
        create_backup(GENESIS, tmp_path, tmp_path / "backup", lambda *_: None)
