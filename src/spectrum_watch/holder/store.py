"""A holder's durable state, and its SQLite storage format (version 2).

Opening reads the state row and the records after the last block, so its cost does not depend on
the history's size. Blocks are checked when they are read.

Version 2 has version 1's tables, and may hold version 2 records. The first write to a version 1
database raises its `user_version`.
"""

import logging
import os
import shutil
import sqlite3
import tempfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple, Protocol, TypeVar

import msgspec

from spectrum_watch.configuration import Configuration
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.holder.blocks import Block
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import compute_genesis_hash
from spectrum_watch.protocol.replication import NO_EPOCH, Epoch, Position

DATABASE_NAME = "maps.sqlite"
FORMAT_VERSION = 2

_SCHEMA = """
CREATE TABLE state (id INTEGER PRIMARY KEY CHECK (id = 0), value BLOB NOT NULL);
CREATE TABLE records (frame INTEGER PRIMARY KEY, record BLOB NOT NULL);
CREATE TABLE blocks (frame INTEGER PRIMARY KEY, header BLOB NOT NULL, data BLOB NOT NULL);
"""

_SCAN_CHUNK_BYTES = 1 << 20
_Result = TypeVar("_Result")

logger = logging.getLogger(__name__)


class StoreError(Exception):
    """The disk is full or failed. The operation may succeed later."""


class CorruptStoreError(Exception):
    """The database is truncated or corrupted beyond one block's data."""


class StoredState(NamedTuple):
    promise: Epoch
    log_epoch: Epoch
    """The epoch of the last `Synchronize`."""
    start: Position
    """Where the blocks end and the single records begin."""
    saved: Position
    end: Position
    holder_count: int | None = None
    """None in a new database and in version 1."""


class Store(Protocol):
    """Methods raise `StoreError` or `CorruptStoreError`."""

    def load(self) -> tuple[StoredState, LogWindow]:
        """Return the state and the records after the last block."""

    def write(
        self, state: StoredState, blocks: list[Block], records: list[tuple[int, bytes]]
    ) -> None:
        """Atomically and durably store `state`, `blocks` and `records` (frame, record).

        `records` run to `state.end` and replace all from their first frame. Records outside
        `state.start` to `state.end` are deleted.
        """

    def read_block(self, frame: int) -> Block:
        """Return the block with `frame`, which precedes the stored `start`."""

    def quarantine_database(self) -> None:
        """Move the database out of use, so that `load` starts an empty one."""

    def get_usage(self) -> tuple[int, int]:
        """Return the bytes used and free."""


def get_genesis(configuration: Configuration) -> Position:
    return Position(configuration.first_frame, compute_genesis_hash(configuration))


class SqliteStore:
    def __init__(self, path: Path, genesis: Position, checkpoint_pages: int = 256) -> None:
        self._path = path
        self._genesis = genesis
        self._checkpoint_pages = checkpoint_pages
        self._needs_upgrade = False
        self._scan_descriptors: dict[Path, int] = {}
        """They stay open, because closing one would release SQLite's POSIX locks on its file."""
        self._unreadable_chunk: tuple[int, int] | None = None
        with self._translate_errors():
            self._connection = sqlite3.connect(path, isolation_level=None)

    def close(self) -> None:
        self._connection.close()
        for descriptor in self._scan_descriptors.values():
            os.close(descriptor)
        self._scan_descriptors, self._unreadable_chunk = {}, None

    def load(self) -> tuple[StoredState, LogWindow]:
        return self._run_operation(self._load)

    def write(
        self, state: StoredState, blocks: list[Block], records: list[tuple[int, bytes]]
    ) -> None:
        self._run_operation(lambda: self._write(state, blocks, records))

    def read_block(self, frame: int) -> Block:
        return self._run_operation(lambda: self._read_block(frame))

    def _run_operation(self, operation: Callable[[], _Result]) -> _Result:
        """Raise `CorruptStoreError` only if it repeats while every byte of the files is readable.

        SQLite reports a read that fails with EIO as corruption.
        """
        for _ in range(2):
            with suppress(CorruptStoreError):
                return operation()
        with self._translate_errors():
            self._scan_files()
        return operation()

    def _scan_files(self) -> None:
        """Read the database's files, starting with the chunk at which the last scan failed."""
        chunks = [self._unreadable_chunk] if self._unreadable_chunk else []
        for path in self._list_files():
            if path not in self._scan_descriptors:
                self._scan_descriptors[path] = os.open(path, os.O_RDONLY)
            offsets = range(0, path.stat().st_size, _SCAN_CHUNK_BYTES)
            chunks += [(self._scan_descriptors[path], offset) for offset in offsets]
        for descriptor, offset in chunks:
            self._unreadable_chunk = descriptor, offset
            os.pread(descriptor, _SCAN_CHUNK_BYTES, offset)
        self._unreadable_chunk = None

    def _list_files(self) -> list[Path]:
        paths = self._path, self._path.with_name(f"{self._path.name}-wal")
        return [path for path in paths if path.exists()]

    def _load(self) -> tuple[StoredState, LogWindow]:
        execute = self._connection.execute
        with self._translate_errors():
            (version,) = execute("PRAGMA user_version").fetchone()
            # A database with a version has had tables, so their absence is damage.
            is_empty = version == 0 and execute("SELECT 1 FROM sqlite_master").fetchone() is None
            if version > FORMAT_VERSION:
                raise InputError(
                    f"{self._path} has format version {version}; "
                    f"this release reads up to {FORMAT_VERSION}"
                )
            execute("PRAGMA synchronous = FULL")
            execute("PRAGMA journal_mode = WAL")
            execute(f"PRAGMA wal_autocheckpoint = {self._checkpoint_pages}")
            execute(f"PRAGMA journal_size_limit = {16 << 20}")
            self._needs_upgrade = version < FORMAT_VERSION
            if is_empty:
                self._create_tables()
            row = execute("SELECT value FROM state").fetchone()
            genesis, state = _decode_with_checksum(row and row[0], tuple[Position, StoredState])
            if genesis != self._genesis:
                raise InputError(
                    f"{self._path} belongs to another cluster_id, first_frame or band "
                    "than the configuration"
                )
            records = [record for (record,) in execute("SELECT record FROM records ORDER BY frame")]
        try:
            log = LogWindow(state.start, records)
        except (ProtocolError, TypeError) as error:
            raise CorruptStoreError(str(error)) from None
        if log.end != state.end or not log.commit(state.saved):
            raise CorruptStoreError(f"wrong chain hash at frame {state.end.frame}")
        return state, log

    def _write(
        self, state: StoredState, blocks: list[Block], records: list[tuple[int, bytes]]
    ) -> None:
        connection = self._connection
        with self._translate_errors(), connection:
            connection.execute("BEGIN IMMEDIATE")
            if self._needs_upgrade:
                connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
            for start, end, data in blocks:
                row = start.frame, _encode_with_checksum((start, end)), data
                connection.execute("REPLACE INTO blocks VALUES (?, ?, ?)", row)
            if blocks:
                connection.execute("DELETE FROM records WHERE frame < ?", (state.start.frame,))
            first_frame = records[0][0] if records else state.end.frame
            connection.execute("DELETE FROM records WHERE frame >= ?", (first_frame,))
            connection.executemany("INSERT INTO records VALUES (?, ?)", records)
            connection.execute(
                "REPLACE INTO state VALUES (0, ?)", (_encode_with_checksum((self._genesis, state)),)
            )
        self._needs_upgrade = False

    def _read_block(self, frame: int) -> Block:
        with self._translate_errors():
            row = self._connection.execute(
                "SELECT header, CAST(data AS BLOB) FROM blocks "
                "WHERE frame <= ? ORDER BY frame DESC LIMIT 1",
                (frame,),
            ).fetchone()
        start, end = _decode_with_checksum(row and row[0], tuple[Position, Position])
        if not start.frame <= frame < end.frame:
            raise CorruptStoreError(f"no block holds frame {frame}")
        return Block(start, end, row[1])

    def quarantine_database(self) -> None:
        self._connection.close()
        with self._translate_errors():
            try:
                directory = Path(tempfile.mkdtemp(prefix="corrupt-", dir=self._path.parent))
                # The write-ahead log moves first: it must never meet a new database.
                for path in sorted(self._path.parent.glob(f"{self._path.name}*"), reverse=True):
                    path.rename(directory / path.name)
            finally:
                self._connection = sqlite3.connect(self._path, isolation_level=None)
        logger.warning("moved the corrupt database to %s", directory)

    def get_usage(self) -> tuple[int, int]:
        with self._translate_errors():
            used_bytes = sum(path.stat().st_size for path in self._list_files())
            return used_bytes, shutil.disk_usage(self._path.parent).free

    def _create_tables(self) -> None:
        state = StoredState(NO_EPOCH, NO_EPOCH, self._genesis, self._genesis, self._genesis)
        with self._connection as connection:
            connection.executescript(f"BEGIN; {_SCHEMA} PRAGMA user_version = {FORMAT_VERSION};")
            connection.execute(
                "INSERT INTO state VALUES (0, ?)", (_encode_with_checksum((self._genesis, state)),)
            )

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            # SQLITE_ERROR and SQLITE_CONSTRAINT from these fixed statements mean a damaged schema
            # or index; an error without a code is a value that does not decode.
            code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
            is_corrupt = code in (
                sqlite3.SQLITE_CORRUPT,
                sqlite3.SQLITE_NOTADB,
                sqlite3.SQLITE_ERROR,
                sqlite3.SQLITE_CONSTRAINT,
            )
            raise (CorruptStoreError if is_corrupt else StoreError)(str(error)) from None
        except OSError as error:
            raise StoreError(str(error)) from None


def _encode_with_checksum(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    return zlib.crc32(body).to_bytes(4) + body


def _decode_with_checksum(data: object, value_type: Any) -> Any:
    if (
        not isinstance(data, bytes)
        or len(data) <= 4
        or zlib.crc32(data[4:]).to_bytes(4) != data[:4]
    ):
        raise CorruptStoreError("the state or a block header is missing or fails its checksum")
    try:
        return msgspec.msgpack.decode(data[4:], type=value_type)
    except msgspec.DecodeError as error:  # A damaged page number can lead to another table's row.
        raise CorruptStoreError(f"the state or a block header is malformed: {error}") from None
