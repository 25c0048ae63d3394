"""What requests about archived frames take from the index, and derive again from the archive."""

import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from spectrum_watch.formats.log_range import iterate_entries
from spectrum_watch.gateway.errors import TruncatedError
from spectrum_watch.gateway.history import recovered
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.changes import decode_attachment
from spectrum_watch.gateway.history.database import Position, open_snapshot, read_position
from spectrum_watch.gateway.history.level_indexer import index_segments
from spectrum_watch.gateway.history.recovered import encode_page, store_map
from spectrum_watch.gateway.history.sightings import REPEAT_WINDOW_COUNT
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol import replication
from spectrum_watch.protocol.levels import get_window_size
from spectrum_watch.protocol.records import Status


@contextmanager
def open_with_archive(
    reader: LogReader, frames: range, *, has_levels: bool = False
) -> Iterator[sqlite3.Connection]:
    """Like `open_snapshot`, with the recovered maps of `frames` even if they precede the cut.

    Temporary tables hide the index's own. With `has_levels`, one has the level reports.
    """
    with open_snapshot(reader, frames.stop) as database:
        position = read_position(database)
        assert position is not None
        if frames.start < position.retention.pruned_frame:
            margin = REPEAT_WINDOW_COUNT * get_window_size(reader.configuration.band)
            span = range(frames.start, frames.stop + margin * has_levels)
            _copy_rows(database, "recovered_maps", "frame", span)
            if has_levels:
                _copy_rows(database, "level_segments", "end_frame", span)
            _index_records(reader, database, span, position, has_levels)
        yield database


def read_page(reader: LogReader, frames: range, limit: int) -> bytes:
    """Return a page of recovered maps."""
    with open_with_archive(reader, frames) as database:
        return encode_page(reader.configuration.band, database, frames, limit)


def read_events(reader: LogReader, cursor: Key, end_frame: int) -> tuple[bytes, Key]:
    """Like `recovered.read_events`. Before the index's rows, each call reads one block."""
    with suppress(TruncatedError):
        return recovered.read_events(reader, cursor, end_frame)
    band, events = reader.configuration.band, []
    segment, records = next(reader.iterate_decoded(cursor[0], end_frame))
    for record, _, _, log_hash in iterate_entries([segment], cursor[0], records[-1].end_frame):
        for number, item in enumerate(record.recovered):
            if (key := (record.frame, number)) >= cursor:
                saved = recovered.SavedMap(item, log_hash, record.frame)
                events.append(recovered.encode_map_event(band, key, saved))
    return b"".join(events), (records[-1].end_frame, 0)


def read_ordered_positions(reader: LogReader) -> list[replication.Position]:
    """Return the archive's end in each truncation order, which was compared with this log."""
    query = "SELECT attachment FROM changes WHERE licence_count IS NULL"
    with open_snapshot(reader, 0) as database:
        orders = (decode_attachment(data).truncation for (data,) in database.execute(query))
        return [
            replication.Position(order.archive_to_frame, bytes.fromhex(order.archive_hash))
            for order in orders
            if order
        ]


def _copy_rows(database: sqlite3.Connection, table: str, column: str, frames: range) -> None:
    (schema,) = database.execute(
        "SELECT sql FROM sqlite_master WHERE name = ?", (table,)
    ).fetchone()
    database.execute(schema.replace("CREATE TABLE", "CREATE TEMP TABLE", 1))
    database.execute(
        f"INSERT INTO temp.{table} SELECT * FROM main.{table} WHERE {column} BETWEEN ? AND ?",
        (frames.start, frames.stop),
    )


def _index_records(
    reader: LogReader,
    database: sqlite3.Connection,
    frames: range,
    position: Position,
    has_levels: bool,
) -> None:
    """Read on until none of `frames` awaits recovery, or the index has the later records' rows."""
    pruned_frame = position.retention.pruned_frame
    end_frame = min(max(pruned_frame, frames.stop * has_levels), position.end_frame)
    segments = reader.iterate_segments(frames.start, end_frame)
    for record, _, _, record_hash in iterate_entries(segments, frames.start, end_frame):
        for number, item in enumerate(record.recovered):
            if item.frame in frames and record.frame < pruned_frame:
                store_map(database, (record.frame, number), item, record_hash)
        if has_levels and record.levels and record.frame < frames.stop:
            index_segments(reader, database, record)
        # Format 1 does not list the frames of an outage in its `insufficient` records.
        if record.end_frame >= frames.stop and record.status is not Status.INSUFFICIENT:
            ranges = record.unrecovered
            if not any(start < frames.stop and stop > frames.start for start, stop in ranges):
                return
