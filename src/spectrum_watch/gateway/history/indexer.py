"""The job that keeps the index in step with the log, verifying the hash chain from its start.

Emissions and alerts are not stored, since hoppers make thousands a second. Each block of frames
gets a detector checkpoint to replay from, and a summary that lets queries skip it. Only emissions
that outlive their block are stored, because their end lies outside its replay.
"""

import sqlite3
import time
from collections.abc import Iterator
from functools import reduce
from itertools import groupby

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.gateway.errors import CorruptIndexError, UnavailableError
from spectrum_watch.gateway.history import counts
from spectrum_watch.gateway.history.blocks import BLOCK_FRAMES
from spectrum_watch.gateway.history.changes import index_attachments
from spectrum_watch.gateway.history.database import (
    Position,
    compress,
    decompress,
    delete_index,
    open_writer,
    read_position,
    write_position,
)
from spectrum_watch.gateway.history.detector import INITIAL_CHECKPOINT, Detector
from spectrum_watch.gateway.history.strips import HOUR_MINUTES, write_strips
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, decode_bitmap, encode_bitmap
from spectrum_watch.protocol.records import (
    MapRecord,
    Status,
    compute_genesis_hash,
    decode_record,
    extend_hash,
)

BATCH_FRAMES = 12_000
POLL_INTERVAL_S = 0.1
MAX_BATCH_DURATION_MS = 600_000
"""Bounds a batch's count vectors when frames are long. It touches at most two hours."""


def follow_log(reader: LogReader, must_rebuild: bool) -> Iterator[int]:
    """Index the log forever, and yield the end frame after each commit."""
    if must_rebuild:
        delete_index(reader.data_directory)
    with open_writer(reader.data_directory) as database:
        position = load_position(reader, database)
        yield position.end_frame
        while True:
            if position.end_frame < (end_frame := reader.get_end_frame()):
                position = index_batch(reader, database, position, end_frame)
                yield position.end_frame
            if position.end_frame >= end_frame:
                time.sleep(POLL_INTERVAL_S)


def load_position(reader: LogReader, database: sqlite3.Connection) -> Position:
    """Return the stored position, having checked that it belongs to the holders' log."""
    first_frame = reader.configuration.first_frame
    position = read_position(database)
    if position is None or position.end_frame <= first_frame:
        if position is not None and position.hash != compute_genesis_hash(reader.configuration):
            raise CorruptIndexError("the index belongs to another cluster")
        position = Position(
            first_frame, compute_genesis_hash(reader.configuration), INITIAL_CHECKPOINT
        )
        with database:
            write_position(database, position)
        return position
    while reader.get_end_frame() < position.end_frame:
        time.sleep(POLL_INTERVAL_S)
    (segment,) = reader.iterate_segments(position.end_frame - 1, position.end_frame)
    if extend_hash(segment.previous_hash, segment.records[0]) != position.hash:
        raise CorruptIndexError(f"the index differs from the log at frame {position.end_frame - 1}")
    return position


def index_batch(
    reader: LogReader, database: sqlite3.Connection, position: Position, end_frame: int
) -> Position:
    """Commit the next records before `end_frame`, and return the new position."""
    band = reader.configuration.band
    batch_frames = min(BATCH_FRAMES, MAX_BATCH_DURATION_MS // band.frame_period_ms)
    end_frame = min(end_frame, position.end_frame + batch_frames)
    records: list[MapRecord] = []
    record_hash = position.hash
    for segment in reader.iterate_segments(position.end_frame, end_frame):
        if segment.previous_hash != record_hash:
            frame = decode_record(segment.records[0]).frame
            raise UnavailableError(f"the log's hash chain breaks at frame {frame}")
        record_hash = reduce(extend_hash, segment.records, record_hash)
        records += map(decode_record, segment.records)
    with database:
        _index_channels(database, band, records)
        _index_fates(database, band, records)
        detector = Detector(database, band, position.end_frame, position.checkpoint)
        for _, block in groupby(records, lambda record: record.frame // BLOCK_FRAMES):
            _index_block(database, detector, list(block))
        position = Position(records[-1].end_frame, record_hash, detector.encode_checkpoint())
        write_position(database, position)
    return position


def _index_channels(database: sqlite3.Connection, band: Band, records: list[MapRecord]) -> None:
    duration_ms = counts.CHANNEL_SERIES.durations_ms[0]
    observed = (record for record in records if record.status is not Status.INSUFFICIENT)
    groups = groupby(observed, lambda record: counts.get_cell(band, record.frame, duration_ms))
    cells = {cell: counts.count_channels(band, group) for cell, group in groups}
    counts.CHANNEL_SERIES.add_cells(database, cells)
    hour_ms = HOUR_MINUTES * counts.MINUTE_MS
    for hour in {counts.get_cell(band, records[index].frame, hour_ms) for index in (0, -1)}:
        if hour < counts.get_cell(band, records[-1].end_frame, hour_ms):
            write_strips(database, band, hour)


def _index_fates(database: sqlite3.Connection, band: Band, records: list[MapRecord]) -> None:
    series = counts.FATE_SERIES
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


def _index_block(
    database: sqlite3.Connection, detector: Detector, records: list[MapRecord]
) -> None:
    """Add records that share a block, which may already have earlier ones."""
    frame = records[0].frame
    row = database.execute(
        "SELECT frame, has_alerts, starts FROM blocks WHERE frame >= ?",
        (frame - frame % BLOCK_FRAMES,),
    ).fetchone()
    if row is None:
        checkpoint = compress(detector.encode_checkpoint())
        database.execute("INSERT INTO checkpoints VALUES (?, ?)", (frame, checkpoint))
        row = frame, False, compress(b"")
    block_frame, has_alerts, starts = row[0], row[1], decode_bitmap(decompress(row[2]))
    extents = set()
    for record in records:
        if record.attachments:
            index_attachments(database, record)
        started, ended, violations = detector.add_record(record)
        has_alerts = has_alerts or bool(violations)
        for item in started:
            extents.add((item.first_channel, item.last_channel))
        for item in ended:
            if item.start_frame < block_frame:
                key = item.start_frame, item.first_channel, item.last_channel, item.end_frame
                data = msgspec.msgpack.encode(msgspec.structs.astuple(item))
                database.execute("INSERT INTO long_emissions VALUES (?, ?, ?, ?, ?)", (*key, data))
    starts_data = compress(encode_bitmap(starts | convert_to_bitmap(extents)))
    database.execute("REPLACE INTO blocks VALUES (?, ?, ?)", (block_frame, has_alerts, starts_data))
