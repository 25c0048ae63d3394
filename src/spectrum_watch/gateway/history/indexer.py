"""The job that keeps the index in step with the log, from its start or from its snapshot."""

import sqlite3
import time
from collections.abc import Iterator
from itertools import groupby

import numpy as np
from msgspec.structs import replace

from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.errors import CorruptIndexError, MalformedRecordError, UnavailableError
from spectrum_watch.gateway.history import counts, timeline
from spectrum_watch.gateway.history.alert_indexer import AlertIndexer, create_initial_checkpoint
from spectrum_watch.gateway.history.blocks import get_record_block
from spectrum_watch.gateway.history.changes import iterate_attachments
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
from spectrum_watch.gateway.history.observation import index_unrecoverable
from spectrum_watch.gateway.history.pruning import delete_rows
from spectrum_watch.gateway.history.sites import (
    index_sites,
    initialize_sites,
    read_regions,
    read_site_data,
)
from spectrum_watch.gateway.history.snapshots import install_snapshot
from spectrum_watch.gateway.history.strips import HOUR_MINUTES, write_strips
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.cuts import list_cuts
from spectrum_watch.protocol.records import (
    FrameRanges,
    MapRecord,
    Status,
    compute_genesis_hash,
    extend_hash,
)

BATCH_FRAMES = 12_000
POLL_INTERVAL_S = 0.1
MAX_BATCH_DURATION_MS = 600_000
"""Bounds a batch's count vectors when frames are long. It touches at most two hours."""
PRUNING_STEP_FRAMES = 60_000

Progress = tuple[int, FrameRanges, bytes, RetentionState]


def follow_log(
    reader: LogReader, must_rebuild: bool, must_verify: bool, migration: Migration | None = None
) -> Iterator[Progress]:
    """Index the log forever. After each commit, yield the end frame and the unrecovered frames.

    The third item is the stored `SiteHistory`, or empty while the index is catching up.
    """
    if must_rebuild:
        delete_index(reader.data_directory)
    with open_writer(reader.data_directory) as database:
        if must_verify:
            verify_index(reader)
        position = load_position(reader, database)
        yield _describe_progress(database, position, reader.get_end_frame())
        while True:
            if position.end_frame < (end_frame := reader.get_end_frame()):
                if position.end_frame == reader.configuration.first_frame:
                    position = load_position(reader, database)  # The cut is known only now.
                position = index_batch(reader, database, position, end_frame, migration)
                yield _describe_progress(database, position, end_frame)
            if position.end_frame >= end_frame:
                prune_batch(reader, database, position)
                time.sleep(POLL_INTERVAL_S)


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
    first_frame = reader.configuration.first_frame
    genesis = compute_genesis_hash(reader.configuration)
    position = read_position(database)
    if position is not None and (
        position.genesis_hash != genesis
        or (position.end_frame <= first_frame and position.hash != genesis)
    ):
        _wait_for_log(reader, first_frame + 1)  # Until then, the configuration can be the error.
        raise CorruptIndexError("the index belongs to another cluster")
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
    band = reader.configuration.band
    batch_frames = min(BATCH_FRAMES, MAX_BATCH_DURATION_MS // band.frame_period_ms)
    end_frame = min(end_frame, position.end_frame + batch_frames)
    records: list[MapRecord] = []
    hashes, record_hash = {}, position.hash
    try:
        for segment, decoded in reader.iterate_decoded(position.end_frame, end_frame):
            if segment.previous_hash != record_hash:
                raise UnavailableError(f"the log's hash chain breaks at frame {decoded[0].frame}")
            records += decoded
            for record, data in zip(decoded, segment.records, strict=True):
                hashes[record.frame] = record_hash = extend_hash(record_hash, data)
    except MalformedRecordError:
        if not records:  # Otherwise commit those, and fail in the next batch.
            raise
    end_frame = records[-1].end_frame
    live = [record for record in records if record.status is not Status.INSUFFICIENT]
    recovered = [item for record in records for item in record.recovered]
    recovered.sort(key=lambda record: record.frame)
    with database:
        if position.end_frame == reader.configuration.first_frame:
            initialize_sites(reader, database, reader.get_end_frame())
        index_sites(database, records)
        regions = read_regions(database)
        facts = migration(reader, database, records) if migration and position.is_importing else []
        imported = {record.frame: item for record, item in zip(records, facts, strict=False)}
        alert_indexer = AlertIndexer(reader, database, regions, position.checkpoint)
        for block_frame, block in groupby(records, get_record_block):
            alert_indexer.add_block(block_frame, list(block), hashes, imported)
        timeline.append_maps(database, regions, live)
        timeline.insert_maps(reader, database, regions, recovered, end_frame)
        _index_channels(database, band, regions, live, are_recovered=False)
        _index_channels(database, band, regions, recovered, are_recovered=True)
        _index_strips(database, band, [records[0], records[-1], *recovered], end_frame)
        _index_fates(database, band, counts.FATE_SERIES, records)
        _index_fates(database, band, counts.RECOVERED_FATE_SERIES, recovered)
        index_unrecoverable(database, records)
        checkpoint = alert_indexer.finish_batch()
        unrecovered = records[-1].unrecovered, records[-1].unrecovered_count
        origin = position.genesis_hash, len(facts) == len(records)
        retention = _index_retention(position.retention, records)
        position = Position(end_frame, record_hash, checkpoint, *unrecovered, *origin, retention)
        write_position(database, position)
    return position


def _index_retention(previous: RetentionState, records: list[MapRecord]) -> RetentionState:
    state = replace(previous)
    for record in (item for item in records if item.attachments):
        state.cut = max([state.cut, *(saved for saved, _ in list_cuts(record))])
        for _, attachment in iterate_attachments(record):
            if attachment.retention:
                state.duration_s = attachment.retention.duration_s
            if attachment.truncation:
                state.ordered_frame = max(state.ordered_frame, attachment.truncation.before_frame)
    return state


def _index_channels(
    database: sqlite3.Connection,
    band: Band,
    regions: Regions,
    maps: list[MapRecord],
    *,
    are_recovered: bool,
) -> None:
    cells, covariance_cells, duration_ms = {}, {}, counts.CHANNEL_SERIES.durations_ms[0]
    for cell, group in groupby(maps, lambda item: counts.get_cell(band, item.frame, duration_ms)):
        members = list(group)
        cells[cell] = counts.count_channels(band, regions, members, are_recovered * len(members))
        if covariance_count := counts.count_covariance_maps(members):
            covariance_cells[cell] = np.array([covariance_count])
    counts.CHANNEL_SERIES.add_cells(database, cells)
    if covariance_cells:
        counts.COVARIANCE_SERIES.add_cells(database, covariance_cells)


def _index_strips(
    database: sqlite3.Connection, band: Band, records: list[MapRecord], end_frame: int
) -> None:
    """Write the strips of the finished hours that hold one of `records`."""
    hour_ms = HOUR_MINUTES * counts.MINUTE_MS
    for hour in {counts.get_cell(band, record.frame, hour_ms) for record in records}:
        if hour < counts.get_cell(band, end_frame, hour_ms):
            write_strips(database, band, hour)


def _index_fates(
    database: sqlite3.Connection, band: Band, series: counts.Series, records: list[MapRecord]
) -> None:
    duration_ms = series.durations_ms[0]
    cells = {}
    singles = (record for record in records if record.frame_count == 1)
    for cell, group in groupby(
        singles, lambda item: counts.get_cell(band, item.frame, duration_ms)
    ):
        cells[cell] = counts.count_fates(group, range(0))
    for record in records:
        if record.frame_count > 1:
            frames = range(record.frame, record.end_frame)
            series.add_constant(database, band, frames, counts.count_fates([record], frames[:1]))
    series.add_cells(database, cells)
