"""Readers of a running holder's database must not let its write-ahead log fill the disk."""

import sqlite3
from contextlib import closing

import pytest

from spectrum_watch.holder import store as store_module
from spectrum_watch.holder.backup import create_backup
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, StoreError
from spectrum_watch.protocol.records import encode_record
from tests.holder.logs import GENESIS, create_history, generate_records
from tests.holder.test_store import open_store, read_all


def save_records(log, count):
    log.append(map(encode_record, generate_records(count, log.window.end.frame)))
    log.window.commit(log.window.end)
    log.compact()
    log.flush()


def test_holder_checkpoints_and_adds_blocks_while_a_backup_writes_its_copy(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "_COPY_BATCH_ROW_COUNT", 2, raising=False)
    expected, decode_header = create_history(tmp_path, 1600), store_module._decode_block_header
    with open_store(tmp_path) as store:
        log, results = HolderLog(store), []

        def write_during_copy(header):
            if len(results) < 3:
                save_records(log, 512)
                results.append(store._open_connection().execute("PRAGMA wal_checkpoint").fetchone())
            return decode_header(header)

        monkeypatch.setattr(store_module, "_decode_block_header", write_during_copy)
        end = create_backup(GENESIS, tmp_path, tmp_path / "copy" / DATABASE_NAME, lambda *_: None)
    assert [page_count - copied_count for _, page_count, copied_count in results] == [0] * 3
    assert end.saved.frame == GENESIS.frame + len(expected)


def test_backup_repairs_a_row_key_that_is_out_of_order(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "_COPY_BATCH_ROW_COUNT", 1, raising=False)
    create_history(tmp_path, 1600)
    with open_store(tmp_path) as store:
        expected, frame = read_all(store), GENESIS.frame + 512
    path, old_key, new_key = tmp_path / DATABASE_NAME, *map(encode_key, (frame, frame + 9999))
    assert old_key in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(old_key, new_key))
    create_backup(GENESIS, tmp_path, tmp_path / "copy" / DATABASE_NAME, lambda *_: None)
    with open_store(tmp_path / "copy") as store:
        assert read_all(store) == expected


def encode_key(key):
    """Return SQLite's variable-length encoding of a key under 2**56."""
    shifts = range(7 * ((key.bit_length() - 1) // 7), -1, -7)
    return bytes((key >> shift) & 0x7F | 0x80 * bool(shift) for shift in shifts)


def test_stalled_reader_stops_writes_before_the_disk_is_full_until_it_ends(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "_LOG_LIMIT_BYTES", 1 << 18, raising=False)
    capacity, get_usage = 1 << 20, SqliteStore.get_usage
    monkeypatch.setattr(
        SqliteStore, "get_usage", lambda self: (used := get_usage(self)[0], capacity - used)
    )
    with open_store(tmp_path) as store:
        log = HolderLog(store)
        with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as reader:
            save_records(log, 1)
            reader.execute("BEGIN").execute("SELECT * FROM state").fetchall()
            with pytest.raises(StoreError, match="ends its read"):
                while store.get_usage()[1] > 0:
                    save_records(log, 1)
        save_records(log, 1)
        assert store.get_usage()[1] > capacity // 2
