"""The job that keeps the index in step with the log, from its start or from its snapshot."""

import dataclasses
import sqlite3
import time
from collections.abc import Generator, Iterator
from typing import NamedTuple

from spectrum_watch.gateway.errors import CorruptIndexError
from spectrum_watch.gateway.history.alert_indexer import create_initial_checkpoint
from spectrum_watch.gateway.history.alerts import encode_new_alerts
from spectrum_watch.gateway.history.batch import Batch
from spectrum_watch.gateway.history.database import (
    Position,
    RetentionState,
    delete_index,
    open_writer,
    read_position,
    verify_index,
    write_position,
)
from spectrum_watch.gateway.history.imported import Migration
from spectrum_watch.gateway.history.incidents.tracker import read_head
from spectrum_watch.gateway.history.licences import (
    has_grouping_version,
    has_regrouped_claims,
    load_licensing,
)
from spectrum_watch.gateway.history.pruning import delete_rows
from spectrum_watch.gateway.history.sites import (
    read_site_data,
)
from spectrum_watch.gateway.history.snapshots import install_snapshot
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import (
    FrameRanges,
    compute_genesis_hash,
    extend_hash,
)

POLL_INTERVAL_S = 0.1
ALERT_POLL_INTERVAL_S = 0.015
MAX_LIVE_LAG_FRAMES = 200
PRUNING_STEP_FRAMES = 60_000

Progress = tuple[int, FrameRanges, bytes, RetentionState]


class NewAlerts(NamedTuple):
    log_frames: range
    events: bytes


def follow_log(
    reader: LogReader, must_rebuild: bool, must_verify: bool, migration: Migration | None = None
) -> Iterator[Progress | NewAlerts]:
    """Index the log forever. After each commit, yield the end frame and the unrecovered frames.

    The third item is the stored `SiteHistory`, or empty while the index is catching up.
    At the log's end, once a licence table exists, the alerts of all records are yielded too.
    """
    if must_rebuild:
        delete_index(reader.data_directory)
    with open_writer(reader.data_directory) as database:
        if must_verify:
            verify_index(reader)
        position = load_position(reader, database)
        yield _describe_progress(database, position, reader.get_end_frame())
        is_live = False
        while True:
            if position.end_frame < (end_frame := reader.get_end_frame()):
                if position.end_frame == reader.configuration.first_frame:
                    position = load_position(reader, database)  # The cut is known only now.
                if is_live := _is_live(reader, database, position, end_frame):
                    position = yield from index_live_batch(reader, database, position, end_frame)
                else:
                    position = index_batch(reader, database, position, end_frame, migration)
                yield _describe_progress(database, position, end_frame)
            if position.end_frame >= end_frame:
                prune_batch(reader, database, position)
                time.sleep(ALERT_POLL_INTERVAL_S if is_live else POLL_INTERVAL_S)


def _is_live(
    reader: LogReader, database: sqlite3.Connection, position: Position, end_frame: int
) -> bool:
    return (
        not position.is_importing
        and end_frame - position.end_frame <= MAX_LIVE_LAG_FRAMES
        and load_licensing(database, reader.configuration.band, end_frame) is not None
    )


def prune_batch(reader: LogReader, database: sqlite3.Connection, position: Position) -> None:
    """Delete some of the rows about the frames before the cut, and update `position`."""
    state = position.retention
    frame = max(state.pruned_frame, reader.configuration.first_frame)
    if frame < state.cut.start_frame:
        state.pruned_frame = min(frame + PRUNING_STEP_FRAMES, state.cut.start_frame)
        with database:
            delete_rows(database, reader.configuration.band, state.pruned_frame)
            write_position(database, position)


def _describe_progress(
    database: sqlite3.Connection, position: Position, end_frame: int
) -> Progress:
    site_data = read_site_data(database) if position.end_frame >= end_frame else b""
    return position.end_frame, position.unrecovered, site_data, position.retention


def load_position(reader: LogReader, database: sqlite3.Connection) -> Position:
    """Return the stored position, having checked that it belongs to the holders' log."""
    reader = dataclasses.replace(reader, masks_errors=True)
    first_frame = reader.configuration.first_frame
    genesis = compute_genesis_hash(reader.configuration)
    position = read_position(database)
    if position is not None and (
        position.genesis_hash != genesis
        or (position.end_frame <= first_frame and position.hash != genesis)
    ):
        _wait_for_log(reader, first_frame + 1)  # Until then, the configuration can be the error.
        raise CorruptIndexError("the index belongs to another cluster")
    if (head := read_head(database)) and not head.has_durations and has_regrouped_claims(database):
        raise CorruptIndexError("release 1.0.0 has indexed a licence table of a later release")
    if head and not head.has_hopping_keys and has_grouping_version(database, 3):
        raise CorruptIndexError("an earlier release has indexed a licence table of this one")
    if (position is None or position.end_frame <= first_frame) and any(cut := reader.get_cut()):
        position = install_snapshot(reader, database, cut)
    if position is None or position.end_frame <= first_frame:
        checkpoint = create_initial_checkpoint(first_frame)
        position = Position(first_frame, genesis, checkpoint, genesis_hash=genesis)
        with database:
            write_position(database, position)
        return position
    _wait_for_log(reader, position.end_frame)
    _check_cut(reader, position)
    (segment,) = reader.iterate_segments(position.end_frame - 1, position.end_frame)
    if extend_hash(segment.previous_hash, segment.records[0]) != position.hash:
        raise CorruptIndexError(f"the index differs from the log at frame {position.end_frame - 1}")
    return position


def _check_cut(reader: LogReader, position: Position) -> None:
    """Only an index that has reached the snapshot can continue without the removed records."""
    cut = reader.get_cut()
    if position.end_frame < cut.oldest_frame or (position.is_importing and any(cut)):
        raise CorruptIndexError("the index ends before the log's snapshot, which replaces it")


def _wait_for_log(reader: LogReader, end_frame: int) -> None:
    while reader.get_end_frame() < end_frame:
        time.sleep(POLL_INTERVAL_S)


def index_batch(
    reader: LogReader,
    database: sqlite3.Connection,
    position: Position,
    end_frame: int,
    migration: Migration | None = None,
) -> Position:
    """Commit the next records before `end_frame`, and return the new position."""
    _check_cut(reader, position)
    with database:
        batch = Batch(reader, database, position, migration)
        batch.add_records(end_frame)
        return batch.finish()


def index_live_batch(
    reader: LogReader, database: sqlite3.Connection, position: Position, end_frame: int
) -> Generator[NewAlerts, None, Position]:
    """Like `index_batch`, but go on with the records that are saved during `POLL_INTERVAL_S`.

    Alerts are a function of the saved log, so each step's are yielded before the commit.
    """
    _check_cut(reader, position)
    band, deadline = reader.configuration.band, time.monotonic() + POLL_INTERVAL_S
    with database:
        batch = Batch(reader, database, position, None)
        while True:
            if (start_frame := batch.end_frame) < end_frame:
                violations = batch.add_records(end_frame)
                frames = range(start_frame, batch.end_frame)
                yield NewAlerts(frames, encode_new_alerts(database, band, frames, violations))
            if batch.end_frame < end_frame or time.monotonic() >= deadline:
                return batch.finish()
            time.sleep(ALERT_POLL_INTERVAL_S)
            end_frame = reader.get_end_frame()
