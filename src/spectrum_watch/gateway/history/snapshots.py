"""A snapshot: the index at a truncation's frame, without its rows about removed frames.

It is a zstd frame around an SQLite file, and is saved in the log in parts. It has every table of
the index, so any state that is indexed survives a cut. Unlike the index it cannot be derived again:
a release that changes the index's format must convert the snapshots of earlier ones.
"""

import hashlib
import sqlite3
from contextlib import closing
from pathlib import Path

import zstandard

from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.database import (
    FORMAT_VERSION,
    Position,
    read_position,
    write_position,
)
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.cuts import SavedCut, SnapshotPart, iterate_truncation_items, list_cuts

_FILE_NAME = "snapshot.sqlite3"


def write_snapshot(database: sqlite3.Connection, path: Path) -> bytes:
    """Write the snapshot of a pruned index to `path`, and return its hash."""
    copy = path.with_name(_FILE_NAME)
    copy.unlink(missing_ok=True)
    database.execute("VACUUM INTO ?", (str(copy),))
    with copy.open("rb") as source, path.open("w+b") as target:
        zstandard.ZstdCompressor(level=9).copy_stream(source, target)
        copy.unlink()
        target.seek(0)
        return hashlib.file_digest(target, "sha256").digest()


def install_snapshot(reader: LogReader, database: sqlite3.Connection, cut: SavedCut) -> Position:
    """Replace the rows of an index without records, in one transaction."""
    path = reader.data_directory / _FILE_NAME
    try:
        _download_snapshot(reader, cut, path)
        with closing(sqlite3.connect(path)) as source, database:
            (version,) = source.execute("PRAGMA user_version").fetchone()
            if version != FORMAT_VERSION:
                raise UnavailableError(
                    f"the log's snapshot has version {version}, expected {FORMAT_VERSION}"
                )
            query = "SELECT name FROM sqlite_master WHERE type = 'table' AND name != 'checksum'"
            for (table,) in source.execute(query).fetchall():
                rows = source.execute(f"SELECT * FROM {table} NOT INDEXED")  # In key order.
                columns = [item[0] for item in rows.description]
                values = f"({', '.join(columns)}) VALUES ({', '.join('?' * len(columns))})"
                database.executemany(f"REPLACE INTO {table} {values}", rows)
            position = read_position(database)
            assert position is not None
            position.retention.cut = cut
            write_position(database, position)
            return position
    finally:
        path.unlink(missing_ok=True)


def _download_snapshot(reader: LogReader, saved: SavedCut, path: Path) -> None:
    (record,) = reader.iterate_records(saved.log_frame, saved.log_frame + 1)
    if not (cut := dict(list_cuts(record)).get(saved)):
        raise UnavailableError(f"a holder reports a cut that frame {saved.log_frame} lacks")
    digest = hashlib.sha256()
    with zstandard.ZstdDecompressor().stream_writer(path.open("wb")) as target:
        for number, frame in enumerate(cut.part_frames):
            (record,) = reader.iterate_records(frame, frame + 1)
            parts = {
                (item.snapshot_hash, item.number): item.data
                for item in iterate_truncation_items(record)
                if isinstance(item, SnapshotPart)
            }
            data = parts.get((cut.snapshot_hash, number), b"")
            digest.update(data)
            target.write(data)
    if digest.digest() != cut.snapshot_hash:
        raise UnavailableError(f"the snapshot of the cut at frame {saved.log_frame} is incomplete")
