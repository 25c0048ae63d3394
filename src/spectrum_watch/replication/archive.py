"""An archive: a directory of immutable files (version 8) with the map log's saved records.

Each file is an SQLite database of consecutive blocks, named after its frames. It gets that name
only when it is complete and durable, so any tool can mirror the directory. Files may overlap.
"""

import fcntl
import os
import re
import sqlite3
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from itertools import chain, islice
from operator import attrgetter
from pathlib import Path

from spectrum_watch.configuration import Cluster
from spectrum_watch.durability import sync_path
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import compute_genesis_hash
from spectrum_watch.protocol.replication import Position
from spectrum_watch.replication.blocks import (
    BLOCK_RECORD_COUNT,
    Block,
    DamagedBlockError,
    count_block_records,
    decode_block,
    encode_block,
)

FORMAT_VERSION = 8
FILE_BLOCK_COUNT = 1024
"""About 87 minutes, or 40 MB, of 10 ms maps."""
SUPERSEDED_LOG_ADVICE = (
    "if the log was restored from a backup, move the files that end after the backup out of the "
    "archive"
)

FileVersion = tuple[int, int, int]
"""Changes when the file is replaced or written to."""

_FILE_NAME = re.compile(r"maps-(\d{15})-(\d{15})\.archive")
_PARTIAL_NAME = ".partial"
_SCHEMA = f"""
PRAGMA journal_mode = OFF;
PRAGMA user_version = {FORMAT_VERSION};
CREATE TABLE log (genesis_hash BLOB NOT NULL);
CREATE TABLE blocks (
    frame INTEGER PRIMARY KEY, start_hash BLOB NOT NULL, end_frame INTEGER NOT NULL,
    end_hash BLOB NOT NULL, data BLOB NOT NULL
);
"""


class ArchiveError(InputError):
    """The archive is damaged or incomplete, or belongs to another log."""


class ArchiveBusyError(ArchiveError):
    """Another command or gateway is adding files."""


class Archive:
    def __init__(self, directory: Path, genesis_hash: bytes) -> None:
        self.directory = directory
        self._genesis_hash = genesis_hash
        self._files: list[range] = []
        """The frames of each file, by their start, as of the last listing."""

    def list_files(self) -> list[range]:
        try:
            matches = [_FILE_NAME.fullmatch(path.name) for path in self.directory.iterdir()]
        except OSError as error:
            raise ArchiveError(f"cannot list the archive: {error}") from None
        files = (range(int(match[1]), int(match[2])) for match in matches if match)
        self._files = sorted(files, key=attrgetter("start", "stop"))
        return self._files

    def find_end_frame(self, frame: int) -> int:
        """Return the first frame from `frame` on that no file has."""
        for file in self.list_files():
            if frame in file:
                frame = file.stop
        return frame

    def find_file(self, frame: int) -> range | None:
        """An operator can add and delete files at any time, so the last listing is only a hint."""
        file = find_range(self._files, frame)
        if file and os.access(self.get_path(file), os.F_OK):
            return file
        return find_range(self.list_files(), frame)

    def read_segment(self, frame: int) -> Segment | None:
        """Return the verified block that holds `frame`, or None if no file has it."""
        file = self.find_file(frame)
        return self.read_block(file, frame) if file else None

    def read_block(self, file: range, frame: int) -> Segment:
        """Return the block of `file` that holds `frame`, checked against its own hashes."""
        with self._open_file(file) as database:
            block = _read_block(database, frame)
            return Segment(0, block.start.hash, decode_block(block))

    def match_positions(
        self, file: range, positions: list[Position]
    ) -> tuple[Position, int] | None:
        """Return the start of `file`, and the frame of the first of `positions` that it has."""
        if not positions:
            return None
        with self._open_file(file) as database:
            for position in positions:
                block = _read_block(database, position.frame - 1)
                if block.end == position or (
                    block.end.frame > position.frame
                    and not LogWindow(block.start, decode_block(block)).contradicts(position)
                ):
                    return _read_block(database, file.start).start, position.frame
        return None

    def verify_frames(self, frames: range) -> Iterator[Position]:
        """Check that one hash chain covers `frames`, and yield the end of each of its blocks.

        The caller compares the last one with the log, which authenticates all of the others, and
        every block that `read_segment` returns for `frames`. This can take hours, so it also fails
        if a file was removed or written to after it was read.
        """
        files, frame, chain = self.list_files(), frames.start, None
        versions: dict[range, FileVersion | None] = {}
        while frame < frames.stop:
            if not (file := find_range(files, frame)):
                raise ArchiveError(f"no file in {self.directory} has frame {frame}")
            # `read_segment` changes to the next file at its start, even inside this one.
            next_starts = (item.start for item in files if item.start > frame)
            stop = min(file.stop, frames.stop, next(next_starts, file.stop))
            versions.setdefault(file, self.read_version(file))
            with self._open_file(file) as database:
                while frame < stop:
                    block = _read_block(database, frame)
                    window = LogWindow(block.start, decode_block(block))
                    if window.end != block.end:
                        raise DamagedBlockError(block, "it does not continue the hash chain")
                    if chain and (window.contradicts(chain.end) or chain.contradicts(window.end)):
                        raise ArchiveError(
                            f"{self.get_path(file)} does not continue the hash chain at frame "
                            f"{frame}: {SUPERSEDED_LOG_ADVICE}"
                        )
                    if chain is None or window.end.frame > chain.end.frame:
                        chain = window
                        yield block.end
                    frame = min(block.end.frame, stop)
        for file, version in versions.items():
            if self.read_version(file) != version:
                raise ArchiveError(f"{self.get_path(file)} changed during its verification")

    def add_segments(self, segments: Iterable[Segment]) -> Iterator[int]:
        """Store consecutive `segments` in new files, and yield the end frame of each block."""
        blocks, partial = _encode_blocks(segments), self.directory / _PARTIAL_NAME
        with self._lock_directory(), ExitStack() as stack:
            stack.callback(partial.unlink, missing_ok=True)  # It may have filled the disk.
            for first in blocks:
                partial.unlink(missing_ok=True)
                with _translate_errors(partial), closing(sqlite3.connect(partial)) as database:
                    database.executescript(_SCHEMA)
                    database.execute("INSERT INTO log VALUES (?)", (self._genesis_hash,))
                    for start, end, data in chain([first], islice(blocks, FILE_BLOCK_COUNT - 1)):
                        row = *start, *end, data
                        database.execute("INSERT INTO blocks VALUES (?, ?, ?, ?, ?)", row)
                        yield end.frame
                    database.commit()
                _flush_file(partial)
                path = self.get_path(range(first.start.frame, end.frame))
                if not path.exists():  # The caller listed the files before it held the lock.
                    partial.rename(path)
                sync_path(self.directory)

    def check_identity(self) -> None:
        """Refuse a directory that has another cluster's files."""
        for file in self.list_files()[-1:]:
            with self._open_file(file):
                pass

    def get_path(self, file: range) -> Path:
        return self.directory / f"maps-{file.start:015}-{file.stop:015}.archive"

    def read_version(self, file: range) -> FileVersion | None:
        return _read_version(self.get_path(file))

    def read_directory_version(self) -> FileVersion | None:
        return _read_version(self.directory)

    @contextmanager
    def _open_file(self, file: range) -> Iterator[sqlite3.Connection]:
        path = self.get_path(file)
        uri = f"{path.resolve().as_uri()}?immutable=1&mode=ro"
        with _translate_errors(path), closing(sqlite3.connect(uri, uri=True)) as database:
            (version,) = database.execute("PRAGMA user_version").fetchone()
            if version != FORMAT_VERSION:
                raise ArchiveError(f"{path} has version {version}, expected {FORMAT_VERSION}")
            if database.execute("SELECT * FROM log").fetchall() != [(self._genesis_hash,)]:
                raise ArchiveError(f"{path} belongs to another cluster")
            yield database

    @contextmanager
    def _lock_directory(self) -> Iterator[None]:
        with (self.directory / ".lock").open("a") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ArchiveBusyError(f"another process is writing to {self.directory}") from None
            yield


def open_archive(cluster: Cluster) -> Archive | None:
    """Return the archive that `cluster.toml` names."""
    if not (directory := cluster.configuration.archive_directory):
        return None
    return Archive(cluster.directory / directory, compute_genesis_hash(cluster.configuration))


def read_segments(read_segment: Callable[[int], Segment], frames: range) -> Iterator[Segment]:
    """Yield exactly the records that overlap `frames`, whatever their content."""
    frame = frames.start
    while frame < frames.stop:
        segment = read_segment(frame)
        window = LogWindow.from_records(segment.previous_hash, segment.records)
        first, last = window.find_record(frame), window.find_record(frames[-1])
        yield Segment(0, window.positions[first].hash, window.records[first : last + 1])
        frame = window.end.frame


def find_range(ranges: list[range], frame: int) -> range | None:
    """Return the last of the sorted `ranges` that has `frame`."""
    end = bisect_right(ranges, frame, key=attrgetter("start"))
    return next((ranges[index] for index in reversed(range(end)) if frame in ranges[index]), None)


def _read_version(path: Path) -> FileVersion | None:
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns


def _read_block(database: sqlite3.Connection, frame: int) -> Block:
    query = "SELECT * FROM blocks WHERE frame <= ? ORDER BY frame DESC LIMIT 1"
    match database.execute(query, (frame,)).fetchone():
        case int(start), bytes(start_hash), int(end), bytes(end_hash), bytes(data) if frame < end:
            return Block(Position(start, start_hash), Position(end, end_hash), data)
    raise sqlite3.DatabaseError(f"no block holds frame {frame}")


def _encode_blocks(segments: Iterable[Segment]) -> Iterator[Block]:
    for segment in segments:
        window = LogWindow.from_records(segment.previous_hash, segment.records)
        index = 0
        while records := window.records[index : index + BLOCK_RECORD_COUNT]:
            count = count_block_records(records)
            start, end = window.positions[index], window.positions[index + count]
            yield encode_block(start, end, records[:count])
            index += count


def _flush_file(path: Path) -> None:
    """Also evict it from the page cache, so that its verification reads the disk."""
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, DamagedBlockError, ProtocolError, UnicodeDecodeError) as error:
        raise ArchiveError(f"{path}: {error}") from None
