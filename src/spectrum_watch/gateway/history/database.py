"""The index file (version 1): one SQLite database, which can be deleted at any time.

Invariant: its contents are a function of the log before `Position.end_frame`, and of nothing else.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec
import zstandard

from spectrum_watch.gateway.errors import CorruptIndexError, UnavailableError
from spectrum_watch.gateway.worker import LogReader

FORMAT_VERSION = 1
FILE_NAME = "index.sqlite3"

_SCHEMA = f"""
PRAGMA journal_mode = WAL;
BEGIN;
CREATE TABLE position (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE cells (key INTEGER PRIMARY KEY, counts BLOB NOT NULL);
CREATE TABLE strips (number INTEGER, hour INTEGER, counts BLOB, PRIMARY KEY (number, hour));
CREATE TABLE checkpoints (frame INTEGER PRIMARY KEY, state BLOB NOT NULL);
CREATE TABLE blocks (frame INTEGER PRIMARY KEY, has_alerts INTEGER NOT NULL, starts BLOB NOT NULL);
CREATE TABLE long_emissions (
    start_frame INTEGER, first_channel INTEGER, last_channel INTEGER, end_frame INTEGER, data BLOB,
    PRIMARY KEY (start_frame, first_channel)
) WITHOUT ROWID;
CREATE TABLE changes (id BLOB UNIQUE, frame INTEGER, licence_count INTEGER, attachment BLOB);
CREATE INDEX licence_changes ON changes (frame) WHERE licence_count IS NOT NULL;
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
_DAMAGE_CODES = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_ERROR,
)

compress = zstandard.ZstdCompressor(level=1, write_checksum=True).compress
decompress = zstandard.ZstdDecompressor().decompress


class Position(msgspec.Struct, array_like=True):
    """How far the index has read, and the detector's checkpoint there."""

    end_frame: int
    hash: bytes
    checkpoint: bytes


def read_position(database: sqlite3.Connection) -> Position | None:
    row = database.execute("SELECT data FROM position").fetchone()
    return row and msgspec.msgpack.decode(decompress(row[0]), type=Position)


def write_position(database: sqlite3.Connection, position: Position) -> None:
    data = compress(msgspec.msgpack.encode(position))
    database.execute("INSERT OR REPLACE INTO position VALUES (0, ?)", (data,))


def delete_index(directory: Path) -> None:
    for suffix in ("-wal", "-shm", ""):
        (directory / f"{FILE_NAME}{suffix}").unlink(missing_ok=True)


@contextmanager
def open_writer(directory: Path) -> Iterator[sqlite3.Connection]:
    with _detect_damage(), closing(sqlite3.connect(directory / FILE_NAME)) as database:
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version == 0:
            database.executescript(_SCHEMA)
        elif version != FORMAT_VERSION:
            raise CorruptIndexError(f"the index has version {version}, expected {FORMAT_VERSION}")
        database.execute("PRAGMA synchronous = NORMAL")  # A power loss only moves `position` back.
        database.execute("PRAGMA journal_size_limit = 67108864")
        yield database


@contextmanager
def open_snapshot(reader: LogReader, end_frame: int) -> Iterator[sqlite3.Connection]:
    """Open a consistent view that covers every frame before `end_frame`."""
    uri = f"{(reader.data_directory / FILE_NAME).resolve().as_uri()}?mode=ro"
    with _detect_damage(), closing(sqlite3.connect(uri, uri=True)) as database:
        database.execute("BEGIN")
        position = read_position(database)
        if position is None or position.end_frame < end_frame:
            raise UnavailableError("this gateway's index is being rebuilt")
        yield database


@contextmanager
def _detect_damage() -> Iterator[None]:
    try:
        yield
    except sqlite3.DatabaseError as error:
        if getattr(error, "sqlite_errorcode", 0) & 0xFF in _DAMAGE_CODES:
            raise CorruptIndexError(f"the index is damaged: {error}") from None
        raise UnavailableError(f"cannot use the index: {error}") from None
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise CorruptIndexError(f"the index is damaged: {error}") from None
