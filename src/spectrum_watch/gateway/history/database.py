"""The index file (version 4): one SQLite database, which can be deleted at any time.

Invariant: its contents are a function of the log before `Position.end_frame`, and of the
receivers' regions.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from functools import lru_cache
from pathlib import Path
from typing import TypeVar

import msgspec
import zstandard

from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.errors import CorruptIndexError, UnavailableError
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import FrameRanges

FORMAT_VERSION = 4
FILE_NAME = "index.sqlite3"

_SCHEMA = f"""
PRAGMA journal_mode = WAL;
BEGIN;
CREATE TABLE position (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE cells (key INTEGER PRIMARY KEY, counts BLOB NOT NULL);
CREATE TABLE strips (number INTEGER, hour INTEGER, counts BLOB, PRIMARY KEY (number, hour));
CREATE TABLE regions (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE checkpoints (frame INTEGER PRIMARY KEY, state BLOB NOT NULL, summary BLOB NOT NULL);
CREATE TABLE blocks (frame INTEGER PRIMARY KEY, starts BLOB NOT NULL);
CREATE TABLE long_emissions (
    start_frame INTEGER, first_channel INTEGER, last_channel INTEGER, end_frame INTEGER,
    end_block INTEGER, data BLOB, PRIMARY KEY (start_frame, first_channel)
) WITHOUT ROWID;
CREATE INDEX long_emissions_by_end ON long_emissions (end_block);
CREATE TABLE recovered_maps (
    frame INTEGER PRIMARY KEY, log_frame INTEGER, number INTEGER, hash BLOB, data BLOB
);
CREATE INDEX recovered_maps_by_position ON recovered_maps (log_frame, number);
CREATE TABLE maps_before_outages (frame INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE alert_checkpoints (frame INTEGER PRIMARY KEY, state BLOB NOT NULL);
CREATE TABLE alert_blocks (frame INTEGER PRIMARY KEY);
CREATE TABLE recovered_alerts (log_frame INTEGER, number INTEGER, frame INTEGER, violations BLOB);
CREATE INDEX recovered_alerts_by_position ON recovered_alerts (log_frame, number, frame);
CREATE TABLE level_segments (
    channel INTEGER, end_frame INTEGER, start_frame INTEGER, log_frame INTEGER, number INTEGER,
    sample_count INTEGER, strongest_id INTEGER, PRIMARY KEY (channel, end_frame)
) WITHOUT ROWID;
CREATE TABLE area_violations (
    log_frame INTEGER, channel INTEGER, start_frame INTEGER, peak_score_tenths INTEGER,
    first_frame INTEGER, end_frame INTEGER, listing_count INTEGER, UNIQUE (channel, start_frame)
);
CREATE INDEX area_violations_by_position ON area_violations (log_frame);
CREATE TABLE incident_settings (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE hops (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE incidents (
    log_frame INTEGER, number INTEGER, start_frame INTEGER, end_frame INTEGER,
    hold_end_frame INTEGER, first_channel INTEGER, last_channel INTEGER, peak_score_tenths INTEGER,
    alert_count INTEGER, state TEXT, suppressed_until_frame INTEGER, data BLOB,
    PRIMARY KEY (log_frame, number)
) WITHOUT ROWID;
CREATE INDEX incidents_by_end ON incidents (hold_end_frame);
CREATE INDEX suppressions ON incidents (suppressed_until_frame)
    WHERE suppressed_until_frame IS NOT NULL;
CREATE TABLE incident_channels (
    channel INTEGER, frame INTEGER, log_frame INTEGER, number INTEGER, PRIMARY KEY (channel, frame)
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

T = TypeVar("T")

compress = zstandard.ZstdCompressor(level=1, write_checksum=True).compress
decompress = zstandard.ZstdDecompressor().decompress


class Position(msgspec.Struct, array_like=True):
    """How far the index has read, and the alert indexer's checkpoint there."""

    end_frame: int
    hash: bytes
    checkpoint: bytes
    unrecovered: FrameRanges = ()


def encode_blob(value: object) -> bytes:
    return compress(msgspec.msgpack.encode(value))


def decode_blob(data: bytes, value_type: type[T]) -> T:
    return msgspec.msgpack.decode(decompress(data), type=value_type)


def fetch_blob(database: sqlite3.Connection, query: str, *key: int) -> bytes:
    (value,) = database.execute(query, key).fetchone() or (None,)
    if not isinstance(value, bytes):
        raise CorruptIndexError(f"the index lacks the row for {key}")
    return value


def read_position(database: sqlite3.Connection) -> Position | None:
    row = database.execute("SELECT data FROM position").fetchone()
    return decode_blob(row[0], Position) if row else None


def write_position(database: sqlite3.Connection, position: Position) -> None:
    database.execute("REPLACE INTO position VALUES (0, ?)", (encode_blob(position),))


def read_regions(database: sqlite3.Connection) -> Regions:
    return _decode_regions(fetch_blob(database, "SELECT data FROM regions"))


@lru_cache(maxsize=1)
def _decode_regions(data: bytes) -> Regions:
    return Regions(decode_blob(data, list[str]))


def write_regions(database: sqlite3.Connection, receiver_regions: list[str]) -> None:
    """Accept added receivers and renamed regions. A receiver that moves invalidates the index."""
    for (data,) in database.execute("SELECT data FROM regions").fetchall():
        if (stored := decode_blob(data, list[str])) == receiver_regions:
            return
        pairs = set(zip(stored, receiver_regions, strict=False))
        if not len(pairs) == len(set(stored)) == len(set(receiver_regions[: len(stored)])):
            raise CorruptIndexError("cluster.toml assigns receivers to other regions than before")
    database.execute("REPLACE INTO regions VALUES (0, ?)", (encode_blob(receiver_regions),))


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
