import sqlite3
from contextlib import closing
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.history.changes import decode_attachment, encode_attachment
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import (
    DATABASE_NAME,
    CorruptStoreError,
    SqliteStore,
    StoreError,
    get_genesis,
)
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import encode_record
from spectrum_watch.replication.blocks import DamagedBlockError, encode_block
from tests.holder.logs import CONFIGURATION, GENESIS, create_history, generate_records
from tests.simulator.disks import MemoryStore


def open_store(directory, genesis=GENESIS):
    return closing(SqliteStore(directory / DATABASE_NAME, genesis))


def read_all(store):
    log, records = HolderLog(store), []
    while segment := log.read_saved(GENESIS.frame + len(records))[1]:
        records += segment
    return records


def test_history_reads_back_from_at_most_128_bytes_per_map(tmp_path):
    records = create_history(tmp_path, 10_300)
    assert (tmp_path / DATABASE_NAME).stat().st_size <= 128 * len(records)
    with open_store(tmp_path) as store:
        assert read_all(store) == records
        assert len(store.load()[1].records) <= 512


def test_sqlite_and_the_simulated_store_agree(tmp_path):
    random, memory = Random(1), MemoryStore(GENESIS)
    with open_store(tmp_path) as sqlite:
        logs = HolderLog(sqlite, 4), HolderLog(memory, 4)
        for step in range(150):
            window = logs[0].window
            start = random.choice((window.saved, window.end))
            count = random.randrange(4)
            records = [encode_record(item) for item in generate_records(count, start.frame, step)]
            is_append, index = start == window.end, random.randrange(3)
            for log in logs:
                if is_append:
                    log.append(records)
                else:
                    assert log.replace_unsaved(LogWindow(start, records), (step, 0))
                log.window.commit(log.window.positions[-index:][0])
                log.compact()
                log.flush()
            memory.sync()
            (state, loaded), (expected_state, expected) = sqlite.load(), memory.load()
            assert state == expected_state
            assert loaded.records == expected.records == window.records
        assert read_all(sqlite) == read_all(memory)
        assert len(memory.image.blocks) > 10


@pytest.mark.parametrize("change", [{"cluster_id": "other"}, {"band": Band(channel_count=128)}])
def test_database_of_another_cluster_is_refused(tmp_path, change):
    create_history(tmp_path, 3)
    genesis = get_genesis(replace(CONFIGURATION, **change))
    with open_store(tmp_path, genesis) as store, pytest.raises(InputError, match="another cluster"):
        store.load()


def test_newer_format_is_refused(tmp_path):
    create_history(tmp_path, 3)
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
        connection.execute("PRAGMA user_version = 9")
    with open_store(tmp_path) as store, pytest.raises(InputError, match="format version 9"):
        store.load()


def test_database_whose_schema_page_lists_no_table_is_corrupt(tmp_path):
    create_history(tmp_path, 3)
    with (tmp_path / DATABASE_NAME).open("r+b") as file:
        file.seek(103)  # The cell count of page 1.
        file.write(bytes(2))
    with open_store(tmp_path) as store, pytest.raises(CorruptStoreError):
        store.load()


@pytest.mark.parametrize("size", [0, 1, None])
def test_emptied_or_deleted_database_is_corrupt_and_keeps_its_write_ahead_log(tmp_path, size):
    if size is not None:
        (tmp_path / DATABASE_NAME).write_bytes(b"S"[:size])
    (log_path := tmp_path / f"{DATABASE_NAME}-wal").write_bytes(b"saved maps")
    with open_store(tmp_path) as store, pytest.raises(CorruptStoreError):
        store.load()
    assert log_path.read_bytes() == b"saved maps"


@pytest.mark.parametrize("offset", [18, 60, 61])
def test_damaged_header_is_corrupt(tmp_path, offset):
    create_history(tmp_path, 3)
    data = bytearray((tmp_path / DATABASE_NAME).read_bytes())
    data[offset] ^= 4
    (tmp_path / DATABASE_NAME).write_bytes(data)
    with open_store(tmp_path) as store, pytest.raises(CorruptStoreError):
        store.load()


def test_quarantined_database_has_no_open_descriptor(tmp_path):
    (tmp_path / DATABASE_NAME).write_bytes(bytes(4096))
    with open_store(tmp_path) as store:
        with pytest.raises(CorruptStoreError):
            store.load()
        store.quarantine_database()
        (path,) = tmp_path.glob(f"corrupt-*/{DATABASE_NAME}")
        assert path.resolve() not in [item.resolve() for item in Path("/proc/self/fd").iterdir()]


def test_writes_resume_after_the_file_was_opened_read_only(tmp_path, monkeypatch):
    """On a read-only file system, SQLite silently opens the file read-only."""
    create_history(tmp_path, 3)
    connect = sqlite3.connect
    monkeypatch.setattr(
        sqlite3, "connect", lambda name, **options: connect(name.replace("=rw", "=ro"), **options)
    )
    with open_store(tmp_path) as store:
        log = HolderLog(store)
        log.raise_promise((1, 1))
        with pytest.raises(StoreError, match="readonly"):
            log.flush()
        monkeypatch.undo()
        log.flush()
        assert store.load()[0].promise == (1, 1)


def test_intact_row_of_another_table_is_corrupt(tmp_path):
    create_history(tmp_path, 530)
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection, connection:
        connection.execute("UPDATE blocks SET header = (SELECT value FROM state)")
    with open_store(tmp_path) as store, pytest.raises(CorruptStoreError):
        read_all(store)


def test_damaged_file_never_yields_a_wrong_record(tmp_path):
    records = create_history(tmp_path / "original", 530)
    original, random = (tmp_path / "original" / DATABASE_NAME).read_bytes(), Random(2)
    variants = [original[:size] for size in (50, 4096, 10_000, len(original) - 4096)]
    for _ in range(150):
        data = bytearray(original)
        page_start = random.randrange(0, len(data), 4096)
        for _ in range(4):  # Page headers and cells are at the two ends of a page.
            data[
                page_start + random.choice((random.randrange(20), 4095 - random.randrange(400)))
            ] ^= 9
        variants.append(data)
    detected_count = 0
    for index, data in enumerate(variants):
        (directory := tmp_path / str(index)).mkdir()
        (directory / DATABASE_NAME).write_bytes(data)
        with open_store(directory) as store:
            try:
                assert read_all(store) == records
            except (CorruptStoreError, DamagedBlockError):
                detected_count += 1
    assert detected_count > 100


def execute_statement(path, statement):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)


def write_forged_block(path, first_offset, end_offset):
    """Store a block of other records, whose header and data agree with each other."""
    start = GENESIS._replace(frame=GENESIS.frame + first_offset)
    records = list(map(encode_record, generate_records(end_offset - first_offset, start.frame, 9)))
    with closing(SqliteStore(path, GENESIS)) as store:
        block = encode_block(start, LogWindow(start, records).end, records)
        store.write(store.load()[0], [block], [])


KEY_DAMAGE_STATEMENTS = [
    f"UPDATE blocks SET frame = frame - 8 WHERE frame = {GENESIS.frame + 512}",
    f"UPDATE blocks SET frame = frame + 8 WHERE frame = {GENESIS.frame + 512}",
    "UPDATE records SET frame = frame + 8 WHERE frame = (SELECT max(frame) FROM records)",
    "UPDATE records SET frame = frame - 8 WHERE frame = (SELECT min(frame) FROM records)",
]


@pytest.mark.parametrize("statement", KEY_DAMAGE_STATEMENTS)
def test_sequential_read_detects_a_damaged_row_key(tmp_path, statement):
    create_history(tmp_path, 1600)
    execute_statement(tmp_path / DATABASE_NAME, statement)
    with open_store(tmp_path) as store, pytest.raises(CorruptStoreError):
        read_all(store)


@pytest.mark.parametrize("offsets", [(492, 512), (512, 1024), (1024, 1536), (1500, 1536)])
def test_block_outside_the_chain_is_never_returned(tmp_path, offsets):
    create_history(tmp_path, 1600)
    write_forged_block(tmp_path / DATABASE_NAME, *offsets)
    with open_store(tmp_path) as store:
        with pytest.raises(CorruptStoreError, match="chain breaks"):
            store.read_block(GENESIS.frame + offsets[0])
        with pytest.raises(CorruptStoreError, match="chain breaks"):
            read_all(store)


def test_first_write_makes_releases_without_its_attachment_version_refuse_the_database(tmp_path):
    """A gateway ignores attachments of a later version, so the holders must not start."""
    create_history(tmp_path, 10)
    execute_statement(tmp_path / DATABASE_NAME, "PRAGMA user_version = 2")
    with open_store(tmp_path) as store:
        HolderLog(store).flush()
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
        (version,) = connection.execute("PRAGMA user_version").fetchone()
    assert version >= decode_attachment(encode_attachment()).version
