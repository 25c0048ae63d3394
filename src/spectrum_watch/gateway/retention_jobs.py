"""Worker jobs that archive the log and derive its snapshot."""

import shutil
from collections import deque
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from spectrum_watch import api
from spectrum_watch.gateway.errors import CorruptIndexError, UnavailableError
from spectrum_watch.gateway.history.database import (
    open_snapshot,
    open_writer,
    read_position,
    verify_index,
    write_position,
)
from spectrum_watch.gateway.history.imported import Migration
from spectrum_watch.gateway.history.indexer import index_batch, load_position
from spectrum_watch.gateway.history.pruning import (
    delete_rows,
    find_needed_frame,
    find_regrouped_frame,
)
from spectrum_watch.gateway.history.snapshots import write_snapshot
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.replication.archive import read_segments

WORK_DIRECTORY_NAME = "snapshot"


class _NoRoomError(OSError):
    """Unlike after other failures, the snapshot's files are deleted."""


class Snapshot(NamedTuple):
    path: Path
    hash: bytes
    start_frame: int
    """An index that starts from it reads no earlier record."""


def extend_archive(reader: LogReader, frames: range) -> None:
    """Add the records of `frames` that follow the archive's."""
    assert reader.archive is not None
    reader.archive.check_identity()
    missing = range(reader.archive.find_end_frame(frames.start), frames.stop)
    segments = read_segments(lambda frame: reader.read_segment(frame, frames.stop), missing)
    deque(reader.archive.add_segments(segments), 0)


def create_order(reader: LogReader, frames: range) -> api.TruncationOrder:
    """Return the order that removes `frames`, having verified them in the archive."""
    assert reader.archive is not None
    (end,) = deque(reader.archive.verify_frames(frames), 1)
    return api.TruncationOrder(frames.stop, frames.start, end.frame, end.hash.hex())


def create_snapshot(
    reader: LogReader, frame: int, required_frame: int, migration: Migration | None
) -> Iterator[Snapshot | int]:
    """Index the log up to `frame` in a second file. Yield each batch's end, and then the snapshot.

    The file survives a restart, since this takes as long as a rebuild of the removed frames.
    `required_frame` is the first that coordinators can read.
    """
    band, directory = reader.configuration.band, reader.data_directory / WORK_DIRECTORY_NAME
    with open_snapshot(reader, frame) as live_index:
        position = read_position(live_index)
        if position is None or position.retention.ordered_frame < frame:
            raise UnavailableError("this gateway's index is being rebuilt")
        required_frame = min(required_frame, find_regrouped_frame(live_index, band, frame))
    directory.mkdir(exist_ok=True)
    reader = replace(reader, data_directory=directory, masks_errors=True)
    try:
        with open_writer(directory) as database:
            position = load_position(reader, database)
            # The rules of earlier releases can resume only from the log's first record.
            while position.end_frame < frame or position.is_importing:
                end_frame = frame if position.end_frame < frame else reader.get_end_frame()
                end_frame = min(end_frame, max(frame, position.end_frame + 1000))
                position = index_batch(reader, database, position, end_frame, migration)
                _require_room(directory)
                yield position.end_frame
            start_frame = find_needed_frame(reader, database, min(frame, required_frame))
            with database:
                delete_rows(database, band, start_frame)
                position.retention.pruned_frame = start_frame
                write_position(database, position)
            verify_index(reader)
            path = directory / "snapshot.zst"
            snapshot_hash = write_snapshot(database, path)
            _require_room(directory)
            yield Snapshot(path, snapshot_hash, start_frame)
    except (UnavailableError, OSError) as error:
        if isinstance(error, CorruptIndexError | _NoRoomError) or not _has_room(directory):
            shutil.rmtree(directory)
        raise


def _has_room(directory: Path) -> bool:
    """The snapshot's files may take half of the free space. The live index needs the rest."""
    size = sum(path.stat().st_size for path in directory.iterdir())
    return size <= shutil.disk_usage(directory).free


def _require_room(directory: Path) -> None:
    if not _has_room(directory):
        raise _NoRoomError(f"the snapshot needs over half of the free space in {directory.parent}")
