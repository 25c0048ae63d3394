"""A holder's durable state, and its SQLite storage format (version 8).

Opening reads the state row and the records after the last block, so its cost does not depend on
the history's size. Blocks are checked when they are read.

All versions have the same tables. A later one may hold records and attachments that older releases
would ignore, so the first write raises `user_version`. It also creates the optional table `seal`.
"""

import logging
import math
import os
import shutil
import sqlite3
import tempfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple, Protocol, TypeVar

import msgspec

from spectrum_watch.configuration import Configuration
from spectrum_watch.durability import sync_path
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.cuts import NO_CUT, SavedCut
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import compute_genesis_hash, decode_record
from spectrum_watch.protocol.replication import NO_EPOCH, Epoch, Position
from spectrum_watch.replication.blocks import Block

DATABASE_NAME = "maps.sqlite"
QUARANTINE_PREFIX = "corrupt-"
FORMAT_VERSION = 8

_SCHEMA = """
CREATE TABLE state (id INTEGER PRIMARY KEY CHECK (id = 0), value BLOB NOT NULL);
CREATE TABLE records (frame INTEGER PRIMARY KEY, record BLOB NOT NULL);
CREATE TABLE blocks (frame INTEGER PRIMARY KEY, header BLOB NOT NULL, data BLOB NOT NULL);
"""

_SEAL_SCHEMA = "CREATE TABLE IF NOT EXISTS seal (id INTEGER PRIMARY KEY, value BLOB NOT NULL)"

_HEADER_BYTES = 100
_USER_VERSION_PADDING = slice(60, 62)
"""The upper bytes of `user_version`, which no format version uses."""
_WRITE_VERSION_OFFSET, _MAX_WRITE_VERSION = 18, 2
"""SQLite treats a file with a higher value in this header byte as read-only."""
_SCAN_CHUNK_BYTES = 1 << 20
_COPY_BATCH_ROW_COUNT = 16
_DELETED_BLOCKS_PER_WRITE = 2
"""Bounds the delay that a cut adds to a commit. New blocks reuse the freed pages."""
_LOG_LIMIT_BYTES = 16 << 20
"""SQLite truncates a longer write-ahead log to this size when it reuses the file."""
_CHECKPOINT_RESERVE_FRACTION = 1 / 8
"""Of the write-ahead log's size. At 100 maps/s, the new pages are about a hundredth of it."""
_WRITE_FAILURE_CODES = (
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_READONLY,
)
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
    first: Position | None = None
    """Where the blocks start, unless that is the genesis. Earlier rows await their deletion."""
    cut: SavedCut = NO_CUT
    """The greatest cut among the records that this holder has saved."""
    seal: bytes = b""
    """See `CheckpointSigner`. It is stored outside the state row."""

    @property
    def deletion_end_frame(self) -> int:
        """Only a cut in this holder's own log lets it delete blocks, never a peer's message."""
        return self.first.frame if self.first and self.first.frame <= self.cut.start_frame else 0


class Store(Protocol):
    """Methods raise `StoreError` or `CorruptStoreError`."""

    def load(self) -> tuple[StoredState, LogWindow]:
        """Return the state and the records after the last block."""

    def write(
        self, state: StoredState, blocks: list[Block], records: list[tuple[int, bytes]]
    ) -> None:
        """Atomically and durably store `state`, `blocks` and `records` (frame, record).

        `records` run to `state.end` and replace all from their first frame. Records outside
        `state.start` to `state.end` are deleted. So are, over several writes, the blocks before
        `state.deletion_end_frame`.
        """

    def read_block(self, frame: int) -> Block:
        """Return the block with `frame`, which precedes the stored `start`."""

    def list_block_ends(self, frames: range) -> list[Position]:
        """Return the end positions in the headers of the blocks that start in `frames`."""

    def quarantine_database(self) -> None:
        """Move the database out of use, so that `load` starts an empty one."""

    def get_usage(self) -> tuple[int, int]:
        """Return the bytes used and free. Pages that the database can reuse count as free."""


def get_genesis(configuration: Configuration) -> Position:
    return Position(configuration.first_frame, compute_genesis_hash(configuration))


class SqliteStore:
    def __init__(
        self, path: Path, genesis: Position, checkpoint_pages: int = 256, *, read_only: bool = False
    ) -> None:
        self._read_only = read_only
        self._path, self._log_path = path, path.with_name(f"{path.name}-wal")
        self._genesis = genesis
        self._checkpoint_pages = checkpoint_pages
        self._needs_upgrade = True
        self._connection: sqlite3.Connection | None = None
        self._is_fallback = False
        """Whether `_connection` is from `_connect_without_writing`."""
        self._scan_descriptors: dict[Path, int] = {}
        """They stay open, because closing one would release SQLite's POSIX locks on its file."""
        self._unreadable_chunk: tuple[int, int] | None = None

    def close(self) -> None:
        """Release every descriptor. The next operation opens the database again."""
        if self._connection is not None:
            self._connection.close()
            self._connection = None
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

    def count_blocks(self) -> int:
        with self._translate_errors():
            return int(self._open_connection().execute("SELECT count(*) FROM blocks").fetchone()[0])

    def list_block_ends(self, frames: range) -> list[Position]:
        query = "SELECT header FROM blocks WHERE frame >= ? AND frame < ?"
        with self._translate_errors():
            rows = self._open_connection().execute(query, (frames.start, frames.stop)).fetchall()
        return [_decode_block_header(header)[1] for (header,) in rows]

    def import_database(self, source: Path, *, is_single_scan: bool = False) -> None:
        """Fill this new database with one snapshot of the rows of `source`, and close it.

        A copy of the pages would keep damage that only a later write reveals. No checksum covers
        the row keys, so they are derived from the rows.

        Blocks never change, so they are read in short transactions: a long one keeps a running
        holder's write-ahead log growing. Only `is_single_scan` finds keys that are out of order.
        """
        self.load()
        with (
            self._translate_errors(),
            closing(SqliteStore(source, self._genesis, read_only=True)) as source_store,
            self._open_connection() as connection,
        ):
            execute, read = connection.execute, source_store._open_connection().execute
            execute("PRAGMA journal_mode = MEMORY")
            execute("BEGIN")
            read("BEGIN")
            tables = {name for (name,) in read("SELECT name FROM sqlite_master")}
            execute(f"PRAGMA user_version = {read('PRAGMA user_version').fetchone()[0]}")
            if "seal" in tables:
                execute(_SEAL_SCHEMA)
            for table in ("state", *tables & {"seal"}):
                rows = read(f"SELECT CAST(value AS BLOB) FROM {table}")
                connection.executemany(f"REPLACE INTO {table} VALUES (0, ?)", rows)
            records = read("SELECT record FROM records").fetchall()
            blocks: Iterator[Any]
            if is_single_scan:
                blocks = read("SELECT header, data FROM blocks")
            else:
                (last_key,) = read("SELECT max(frame) FROM blocks").fetchone()
                read("COMMIT")
                blocks = source_store._iterate_block_rows(last_key)
            deletion_end_frame = _read_state(connection)[1].deletion_end_frame
            for header, data in blocks:
                if (frame := _decode_block_header(header)[0].frame) >= deletion_end_frame:
                    execute("INSERT INTO blocks VALUES (?, ?, ?)", (frame, header, data))
            for (record,) in records:
                try:
                    frame = decode_record(record).frame
                except (ProtocolError, TypeError) as error:
                    raise CorruptStoreError(str(error)) from None
                execute("INSERT INTO records VALUES (?, ?)", (frame, record))
        self.close()

    def _iterate_block_rows(self, last_key: int | None) -> Iterator[tuple[bytes, bytes]]:
        """Yield the header and data of each row up to `last_key`, outside any transaction."""
        query = (
            "SELECT frame, header, data FROM blocks "
            "WHERE frame > ? AND frame <= ? ORDER BY frame LIMIT ?"
        )
        execute, key = self._open_connection().execute, -math.inf
        while rows := execute(query, (key, last_key, _COPY_BATCH_ROW_COUNT)).fetchall():
            yield from ((header, data) for _, header, data in rows)
            key = rows[-1][0]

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
        return [path for path in (self._path, self._log_path) if path.exists()]

    def _open_connection(self) -> sqlite3.Connection:
        if self._connection is None:
            try:
                self._connection, self._is_fallback = self._connect_normally(), False
            except sqlite3.OperationalError as error:
                is_write_failure = error.sqlite_errorcode & 0xFF in _WRITE_FAILURE_CODES
                if not is_write_failure or (self._read_only and self._has_writable_log()):
                    raise
                self._connection, self._is_fallback = self._connect_without_writing(), True
        return self._connection

    def _connect_normally(self) -> sqlite3.Connection:
        if self._read_only:
            return self._connect("mode=ro", [])
        pragmas = [
            "synchronous = FULL",
            "journal_mode = WAL",
            f"wal_autocheckpoint = {self._checkpoint_pages}",
            f"journal_size_limit = {_LOG_LIMIT_BYTES}",
        ]
        return self._connect("mode=rw", pragmas)

    def _connect_without_writing(self) -> sqlite3.Connection:
        """Open a full or read-only disk, on which SQLite cannot create its shared-memory file.

        A cold start needs every holder's log. It takes no locks: a holder is the only writer, and
        `backup` verifies its copy, in case that holder resumes writing.
        """
        parameters = "mode=ro&vfs=unix-none" if self._has_log() else "immutable=1"
        return self._connect(parameters, [], "EXCLUSIVE")

    def _has_log(self) -> bool:
        return self._log_path.exists() and self._log_path.stat().st_size > 0

    def _has_writable_log(self) -> bool:
        """Closing a connection without locks can delete such a log while a holder uses it."""
        return self._has_log() and os.access(self._log_path, os.W_OK)

    def _connect(
        self, parameters: str, pragmas: list[str], locking_mode: str = "NORMAL"
    ) -> sqlite3.Connection:
        uri = f"{self._path.resolve().as_uri()}?{parameters}"
        with ExitStack() as stack:
            connection = sqlite3.connect(uri, uri=True, isolation_level=None)
            stack.callback(connection.close)
            connection.execute(f"PRAGMA locking_mode = {locking_mode}")
            _check_version(self._path, connection.execute("PRAGMA user_version").fetchone()[0])
            for pragma in pragmas:
                connection.execute(f"PRAGMA {pragma}")
            stack.pop_all()
        return connection

    def _prepare_file(self) -> None:
        """Create a missing database, and detect the damage that SQLite does not report.

        SQLite takes an empty file for a new database, and deletes its write-ahead log.
        """
        if not self._path.exists() and not self._read_only:
            if any(path.stat().st_size for path in self._list_files()):
                raise CorruptStoreError("only its write-ahead log exists")
            self._create_database()
        with self._path.open("rb") as file:
            header = file.read(_HEADER_BYTES)
        if len(header) < _HEADER_BYTES:
            raise CorruptStoreError(f"the file has only {len(header)} bytes")
        if header[_WRITE_VERSION_OFFSET] > _MAX_WRITE_VERSION or any(header[_USER_VERSION_PADDING]):
            raise CorruptStoreError("the file's header is damaged")

    def _load(self) -> tuple[StoredState, LogWindow]:
        if self._connection is None:  # Otherwise closing the file would release SQLite's locks.
            with self._translate_errors():
                self._prepare_file()
        with self._translate_errors(), self._open_connection() as connection:
            execute = connection.execute
            execute("BEGIN")  # Another process may be the writer.
            genesis, state = _read_state(connection)
            if genesis != self._genesis:
                raise InputError(
                    f"{self._path} belongs to another cluster_id, first_frame or band "
                    "than the configuration"
                )
            rows = execute("SELECT frame, record FROM records ORDER BY frame").fetchall()
            if execute("SELECT 1 FROM sqlite_master WHERE name = 'seal'").fetchone():
                row = execute("SELECT CAST(value AS BLOB) FROM seal").fetchone()
                state = state._replace(seal=(row and row[0]) or b"")
        try:
            log = LogWindow(state.start, [record for _, record in rows])
        except (ProtocolError, TypeError) as error:
            raise CorruptStoreError(str(error)) from None
        if log.end != state.end or not log.commit(state.saved):
            raise CorruptStoreError(f"wrong chain hash at frame {state.end.frame}")
        for (key, _), position in zip(rows, log.positions, strict=False):
            if key != position.frame:  # `_write` deletes by key.
                raise CorruptStoreError(f"the record of frame {position.frame} has row key {key}")
        return state, log

    def _write(
        self, state: StoredState, blocks: list[Block], records: list[tuple[int, bytes]]
    ) -> None:
        if self._is_fallback:
            self.close()
            with self._translate_errors():
                self._connection, self._is_fallback = self._connect_normally(), False
        with self._translate_errors(), self._open_connection() as connection:
            self._reserve_checkpoint_space(connection)
            connection.execute("BEGIN IMMEDIATE")
            if self._needs_upgrade:
                connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
                connection.execute(_SEAL_SCHEMA)
            for start, end, data in blocks:
                row = start.frame, _encode_with_checksum((start, end)), data
                connection.execute("REPLACE INTO blocks VALUES (?, ?, ?)", row)
            if blocks or state.first:
                connection.execute("DELETE FROM records WHERE frame < ?", (state.start.frame,))
            if end_frame := state.deletion_end_frame:
                connection.execute(
                    "DELETE FROM blocks WHERE frame IN "
                    "(SELECT frame FROM blocks WHERE frame < ? ORDER BY frame LIMIT ?)",
                    (end_frame, _DELETED_BLOCKS_PER_WRITE),
                )
            first_frame = records[0][0] if records else state.end.frame
            connection.execute("DELETE FROM records WHERE frame >= ?", (first_frame,))
            connection.executemany("INSERT INTO records VALUES (?, ?)", records)
            connection.execute("REPLACE INTO state VALUES (0, ?)", (self._encode_state(state),))
            connection.execute("REPLACE INTO seal VALUES (0, ?)", (state.seal,))
        self._needs_upgrade = False

    def _reserve_checkpoint_space(self, connection: sqlite3.Connection) -> None:
        """A stalled reader makes the write-ahead log grow, and shrinking it needs free space."""
        size = self._log_path.stat().st_size if self._log_path.exists() else 0
        if size > _LOG_LIMIT_BYTES and self._get_free_bytes() < _CHECKPOINT_RESERVE_FRACTION * size:
            _, page_count, copied_count = connection.execute("PRAGMA wal_checkpoint").fetchone()
            if copied_count < page_count:
                raise StoreError(
                    f"the disk is almost full, and {self._log_path.name} cannot shrink until "
                    "another program, such as `backup`, ends its read"
                )

    def _read_block(self, frame: int) -> Block:
        """Check the block's link to the next row, so that reading all blocks checks every row."""
        with self._translate_errors():
            connection = self._open_connection()
            row = connection.execute(
                "SELECT header, CAST(data AS BLOB), frame FROM blocks "
                "WHERE frame <= ? ORDER BY frame DESC LIMIT 1",
                (frame,),
            ).fetchone()
            start, end = _decode_block_header(row and row[0])
            _, data, key = row
            if not key == start.frame <= frame < end.frame:
                raise CorruptStoreError(f"no block holds frame {frame}")
            next_row = connection.execute(
                "SELECT header FROM blocks WHERE frame > ? ORDER BY frame LIMIT 1", (key,)
            ).fetchone()
            if next_row:
                next_start, _ = _decode_block_header(next_row[0])
            else:
                next_start = _read_state(connection)[1].start
        if end != next_start:
            raise CorruptStoreError(f"the hash chain breaks at frame {end.frame}")
        return Block(start, end, data)

    def quarantine_database(self) -> None:
        self.close()
        self._needs_upgrade = True
        with self._translate_errors():
            directory = Path(tempfile.mkdtemp(prefix=QUARANTINE_PREFIX, dir=self._path.parent))
            # The write-ahead log moves first: it must never meet a new database.
            for path in sorted(self._path.parent.glob(f"{self._path.name}*"), reverse=True):
                path.rename(directory / path.name)
        logger.warning("moved the corrupt database to %s", directory)

    def get_usage(self) -> tuple[int, int]:
        with self._translate_errors():
            used_bytes = sum(path.stat().st_size for path in self._list_files())
            reusable_bytes = self._count_reusable_bytes()
            free_bytes = shutil.disk_usage(self._path.parent).free
            return used_bytes - reusable_bytes, free_bytes + reusable_bytes

    def _get_free_bytes(self) -> int:
        """The write-ahead log cannot use the database's free pages."""
        return self.get_usage()[1] - self._count_reusable_bytes()

    def _count_reusable_bytes(self) -> int:
        """A failure is left for the next read or write to report."""
        query = "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
        with suppress(sqlite3.DatabaseError, UnicodeDecodeError):
            if self._connection is not None:
                return int(self._connection.execute(query).fetchone()[0])
        return 0

    def _create_database(self) -> None:
        """Create the file atomically, so that one without tables is always a damaged one."""
        state = StoredState(NO_EPOCH, NO_EPOCH, self._genesis, self._genesis, self._genesis)
        temporary = self._path.with_name(f".new-{self._path.name}")
        temporary.unlink(missing_ok=True)
        with closing(sqlite3.connect(temporary)) as connection, connection:
            connection.execute("PRAGMA journal_mode = MEMORY")
            connection.executescript(f"BEGIN; {_SCHEMA} PRAGMA user_version = {FORMAT_VERSION};")
            connection.execute("INSERT INTO state VALUES (0, ?)", (self._encode_state(state),))
        sync_path(temporary)
        temporary.rename(self._path)
        sync_path(self._path.parent)

    def _encode_state(self, state: StoredState) -> bytes:
        return _encode_with_checksum((self._genesis, state[:-1]))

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
            if code in (sqlite3.SQLITE_READONLY, sqlite3.SQLITE_CANTOPEN):
                self.close()  # A connection that opened a file read-only never writes to it.
            raise (CorruptStoreError if is_corrupt else StoreError)(str(error)) from None
        except OSError as error:
            raise StoreError(str(error)) from None


def _check_version(path: Path, version: int) -> None:
    if version > FORMAT_VERSION:
        raise InputError(
            f"{path} has format version {version}; this release reads up to {FORMAT_VERSION}"
        )


def _read_state(connection: sqlite3.Connection) -> tuple[Position, StoredState]:
    """Return the genesis position and the state, without its seal."""
    row = connection.execute("SELECT value FROM state").fetchone()
    genesis, state = _decode_with_checksum(row and row[0], tuple[Position, StoredState])
    return genesis, state


def _decode_block_header(header: object) -> tuple[Position, Position]:
    start, end = _decode_with_checksum(header, tuple[Position, Position])
    return start, end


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
