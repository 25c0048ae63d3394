"""The index file (version 8): one SQLite database, which can be deleted at any time.

The log's snapshot has the same format, so a new version must convert it: see `snapshots`.

Invariant: its contents are a function of the log before `Position.end_frame`, apart from the rows
about frames before `RetentionState.pruned_frame`.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec
import zstandard

from spectrum_watch.gateway.errors import (
    CorruptIndexError,
    IndexFailureError,
    LaggingIndexError,
    TruncatedError,
    UnavailableError,
)
from spectrum_watch.gateway.history.checksums import find_damage, install_triggers
from spectrum_watch.gateway.worker import LogEnd, LogReader
from spectrum_watch.protocol.cuts import NO_CUT, SavedCut
from spectrum_watch.protocol.records import FrameRanges

FORMAT_VERSION = 8
FILE_NAME = "index.sqlite3"
MAX_LAG_MS = 2000

_SCHEMA = f"""
PRAGMA journal_mode = WAL;
BEGIN;
CREATE TABLE checksum (value INTEGER);
INSERT INTO checksum VALUES (0);
CREATE TABLE position (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE cells (key INTEGER PRIMARY KEY, counts BLOB NOT NULL);
CREATE TABLE strips (number INTEGER, hour INTEGER, counts BLOB, PRIMARY KEY (number, hour));
CREATE TABLE sites (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE site_lists (gateway_number INTEGER PRIMARY KEY, change_count INTEGER, data BLOB);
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
CREATE TABLE alert_checkpoints (frame INTEGER PRIMARY KEY, state BLOB NOT NULL);
CREATE TABLE alert_blocks (frame INTEGER PRIMARY KEY);
CREATE TABLE stored_alerts (log_frame INTEGER, number INTEGER, frame INTEGER, violation BLOB);
CREATE INDEX stored_alerts_by_position ON stored_alerts (log_frame, number, frame);
CREATE TABLE uncertain_alerts (
    channel INTEGER, frame INTEGER, earliest_frame INTEGER, PRIMARY KEY (channel, frame)
) WITHOUT ROWID;
CREATE TABLE omitted_alerts (
    frame INTEGER, channel INTEGER, PRIMARY KEY (frame, channel)
) WITHOUT ROWID;
CREATE TABLE outages (frame INTEGER PRIMARY KEY, end_frame INTEGER, task BLOB);
CREATE TABLE unrecoverable (frame INTEGER PRIMARY KEY, end_frame INTEGER);
CREATE TABLE queued_maps (frame INTEGER PRIMARY KEY, log_frame INTEGER);
CREATE TABLE replays (frame INTEGER PRIMARY KEY, due_frame INTEGER, is_blocked INTEGER, task BLOB);
CREATE INDEX replays_by_due_frame ON replays (due_frame);
CREATE TABLE level_segments (
    channel INTEGER, end_frame INTEGER, start_frame INTEGER, log_frame INTEGER, number INTEGER,
    sample_count INTEGER, strongest_id INTEGER, site_frame INTEGER, is_licensed INTEGER,
    PRIMARY KEY (channel, end_frame)
) WITHOUT ROWID;
CREATE TABLE area_states (channel INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE area_claims (
    block_frame INTEGER, channel INTEGER, start_frame INTEGER, end_frame INTEGER,
    alert_count INTEGER
);
CREATE INDEX area_claims_by_block ON area_claims (block_frame, channel, end_frame);
CREATE TABLE incident_settings (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE incident_head (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE incident_blocks (frame INTEGER PRIMARY KEY, start_frame INTEGER, state BLOB);
CREATE TABLE staged_blocks (frame INTEGER PRIMARY KEY, start_frame INTEGER, state BLOB, parts BLOB);
CREATE TABLE dirty_frames (
    start_frame INTEGER, end_frame INTEGER, PRIMARY KEY (start_frame, end_frame)
) WITHOUT ROWID;
CREATE TABLE incident_parts (
    block_frame INTEGER, slot INTEGER, label INTEGER, idle_frame INTEGER, data BLOB,
    PRIMARY KEY (block_frame, slot)
) WITHOUT ROWID;
CREATE INDEX incident_parts_by_label ON incident_parts (label, block_frame);
CREATE TABLE incident_prefix_sums (
    label INTEGER, block_frame INTEGER, data BLOB, PRIMARY KEY (label, block_frame)
) WITHOUT ROWID;
CREATE TABLE incident_channels (
    channel INTEGER, frame INTEGER, block_frame INTEGER, slot INTEGER,
    PRIMARY KEY (channel, frame, block_frame, slot)
) WITHOUT ROWID;
CREATE TABLE incident_ids (
    id_frame INTEGER, id_number INTEGER, rank INTEGER, delivery_frame INTEGER,
    delivery_number INTEGER, channel INTEGER, anchor_frame INTEGER, is_hopping INTEGER,
    served_end_frame INTEGER, label INTEGER, PRIMARY KEY (id_frame, id_number)
) WITHOUT ROWID;
CREATE INDEX incident_ids_by_label ON incident_ids (label, rank);
CREATE INDEX incident_ids_by_anchor ON incident_ids (anchor_frame);
CREATE TABLE incident_actions (
    id_frame INTEGER, id_number INTEGER, frame INTEGER, state TEXT, end_frame INTEGER,
    was_hopping INTEGER, first_channel INTEGER, last_channel INTEGER, open_channel INTEGER,
    data BLOB
);
CREATE INDEX incident_actions_by_id ON incident_actions (id_frame, id_number);
CREATE INDEX incident_actions_by_frame ON incident_actions (frame);
CREATE INDEX suppressions ON incident_actions (end_frame) WHERE end_frame IS NOT NULL;
CREATE TABLE incidents (
    label INTEGER PRIMARY KEY, log_frame INTEGER, number INTEGER, creation_frame INTEGER,
    start_frame INTEGER, end_frame INTEGER, hold_end_frame INTEGER, first_channel INTEGER,
    peak_score_tenths INTEGER, alert_count INTEGER, last_channel INTEGER, state TEXT,
    suppressed_until_frame INTEGER, delivery_frame INTEGER, delivery_number INTEGER, data BLOB
);
CREATE INDEX incidents_by_end ON incidents (hold_end_frame);
CREATE INDEX incidents_by_expiry ON incidents (suppressed_until_frame)
    WHERE suppressed_until_frame IS NOT NULL;
CREATE INDEX incidents_by_delivery ON incidents (delivery_frame, delivery_number);
CREATE TABLE incident_revisions (
    change_frame INTEGER, log_frame INTEGER, number INTEGER, start_frame INTEGER,
    end_frame INTEGER, hold_end_frame INTEGER, first_channel INTEGER, peak_score_tenths INTEGER,
    alert_count INTEGER, PRIMARY KEY (change_frame, log_frame, number)
) WITHOUT ROWID;
CREATE TABLE changes (id BLOB UNIQUE, frame INTEGER, licence_count INTEGER, attachment BLOB);
CREATE INDEX licence_changes ON changes (frame) WHERE licence_count IS NOT NULL;
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
_DAMAGE_CODES = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB

T = TypeVar("T")

compress = zstandard.ZstdCompressor(level=1, write_checksum=True).compress
decompress = zstandard.ZstdDecompressor().decompress


class RetentionState(msgspec.Struct, array_like=True):
    duration_s: float | None = None
    ordered_frame: int = 0
    """The latest `before_frame` of the truncation orders."""
    cut: SavedCut = NO_CUT
    pruned_frame: int = 0
    """It follows `cut.start_frame` in steps."""


class Position(msgspec.Struct, array_like=True):
    """How far the index has read, and the alert indexer's checkpoint there."""

    end_frame: int
    hash: bytes
    checkpoint: bytes
    unrecovered: FrameRanges = ()
    unrecovered_count: int = 0
    genesis_hash: bytes = b""
    is_importing: bool = True
    """Whether an earlier release can have served every record so far."""
    retention: RetentionState = msgspec.field(default_factory=RetentionState)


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


def delete_index(directory: Path) -> None:
    for suffix in ("-wal", "-shm", ""):
        (directory / f"{FILE_NAME}{suffix}").unlink(missing_ok=True)


@contextmanager
def open_writer(directory: Path) -> Iterator[sqlite3.Connection]:
    try:
        with _detect_damage(), closing(sqlite3.connect(directory / FILE_NAME)) as database:
            if database.execute("PRAGMA user_version").fetchone() == (0,):
                database.executescript(_SCHEMA)
            _check_version(database)
            # A power loss only moves `position` back.
            database.execute("PRAGMA synchronous = NORMAL")
            database.execute("PRAGMA journal_size_limit = 67108864")
            install_triggers(database)
            yield database
    except IndexFailureError:
        _verify_file(directory)
        raise


@contextmanager
def open_snapshot(reader: LogReader, end_frame: int) -> Iterator[sqlite3.Connection]:
    """Open a consistent view of every frame before `end_frame`, with its recovered map.

    Damage raises `IndexFailureError`, since no read may have the index deleted by itself.
    """
    try:
        with _open_reader(reader.data_directory) as database:
            position = read_position(database)
            if position is None or position.end_frame < end_frame:
                raise UnavailableError("this gateway's index is being rebuilt")
            if reader.request_end and any(start < end_frame for start, _ in position.unrecovered):
                require_current(reader, database)
            yield database
    except CorruptIndexError as error:
        raise IndexFailureError(str(error)) from None


def require_current(reader: LogReader, database: sqlite3.Connection) -> None:
    """For an answer that later records can change: fail unless the index had the log's end."""
    position, period_ms = read_position(database), reader.configuration.band.frame_period_ms
    assert position is not None
    log_end = reader.request_end or LogEnd(reader.get_end_frame(), is_current=True)
    if not log_end.is_current:
        raise UnavailableError(
            "the answer depends on later frames, and this gateway reaches no serving holder that "
            "knows where the log ends"
        )
    if (count := log_end.frame - position.end_frame) > 1 + MAX_LAG_MS // period_ms:
        raise LaggingIndexError(f"this gateway's index is {count} frames short of the answer's end")


def require_rows(database: sqlite3.Connection, frame: int) -> None:
    """Fail if the rows about `frame` are deleted: a cut can follow the check of a request."""
    position = read_position(database)
    if position and frame < position.retention.pruned_frame:
        raise TruncatedError(frame, position.retention.cut.oldest_frame)


def verify_index(reader: LogReader) -> None:
    """Raise `CorruptIndexError` if any part of the file is damaged."""
    _verify_file(reader.data_directory)


def _verify_file(directory: Path) -> None:
    try:
        with _open_reader(directory) as database:
            _check_version(database)
            query = "SELECT name, CAST(sql AS BLOB) FROM sqlite_master"
            with closing(sqlite3.connect(":memory:")) as empty:
                expected_schema = list(empty.executescript(_SCHEMA).execute(query))
            if list(database.execute(query)) != expected_schema:
                raise CorruptIndexError("the index is damaged: its schema has changed")
            if damage := find_damage(database):
                raise CorruptIndexError(f"the index is damaged: {damage}")
    except IndexFailureError as error:  # These statements succeed on every intact file.
        raise CorruptIndexError(f"the index is damaged: {error}") from None


def _check_version(database: sqlite3.Connection) -> None:
    (version,) = database.execute("PRAGMA user_version").fetchone()
    if version != FORMAT_VERSION:
        raise CorruptIndexError(f"the index has version {version}, expected {FORMAT_VERSION}")


@contextmanager
def _open_reader(directory: Path) -> Iterator[sqlite3.Connection]:
    if not (path := directory / FILE_NAME).exists():
        raise CorruptIndexError("the index is missing")
    uri = f"{path.resolve().as_uri()}?mode=ro"
    with _detect_damage(), closing(sqlite3.connect(uri, uri=True)) as database:
        database.execute("BEGIN")
        yield database


@contextmanager
def _detect_damage() -> Iterator[None]:
    try:
        yield
    except sqlite3.DatabaseError as error:
        # Text that is not UTF-8 gives an error without a code.
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF
        if code in _DAMAGE_CODES:
            raise CorruptIndexError(f"the index is damaged: {error}") from None
        if code == sqlite3.SQLITE_ERROR:
            raise IndexFailureError(f"a statement on the index failed: {error}") from None
        raise UnavailableError(f"cannot use the index: {error}") from None
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptIndexError(f"the index is damaged: {error}") from None
