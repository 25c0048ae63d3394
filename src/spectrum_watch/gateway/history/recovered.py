"""Recovered maps. The log holds them inside later records, so the index keeps a copy by frame."""

import sqlite3
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import asdict, replace

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.formats.log_range import iterate_entries
from spectrum_watch.gateway.history.blocks import Key, format_key
from spectrum_watch.gateway.history.database import (
    compress,
    decompress,
    open_snapshot,
    require_rows,
)
from spectrum_watch.gateway.maps import encode_event, encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import MapRecord, Status, decode_record, encode_record

STREAM_BATCH_SIZE = 1000


class SavedMap(NamedTuple):
    record: MapRecord
    hash: bytes
    """Of the log record that holds it."""
    log_frame: int | None = None
    """The frame of that record, if the map is a recovered one."""


def store_map(database: sqlite3.Connection, key: Key, record: MapRecord, log_hash: bytes) -> None:
    """`key` is the frame of the carrying record, and the map's index in it."""
    row = record.frame, *key, log_hash, compress(encode_record(record))
    database.execute("INSERT INTO recovered_maps VALUES (?, ?, ?, ?, ?)", row)


def iterate_maps(
    reader: LogReader, database: sqlite3.Connection, frames: range
) -> Iterator[MapRecord]:
    """Yield the live or recovered map of each of `frames` that has one, in frame order."""
    from_frame = max(frames.start, reader.configuration.first_frame)
    for record in reader.iterate_records(from_frame, frames.stop):
        if record.status is Status.INSUFFICIENT:
            yield from (item.record for item in read_maps(database, _clip_record(record, frames)))
        else:
            yield record


def iterate_saved(
    reader: LogReader, database: sqlite3.Connection | None, frames: range
) -> Iterator[SavedMap]:
    """Yield records that cover `frames`: recovered maps if `database` is given, else the log's."""
    segments = reader.iterate_segments(frames.start, frames.stop)
    for entry in iterate_entries(segments, frames.start, frames.stop):
        if entry.record.status is Status.INSUFFICIENT:
            yield from _fill_outage(database, entry.record, entry.hash, frames)
        else:
            yield SavedMap(entry.record, entry.hash)


def iterate_best_records(
    reader: LogReader, database: sqlite3.Connection, from_frame: int, to_frame: int
) -> Iterator[tuple[MapRecord, bool]]:
    """Yield records that cover the frames, and whether each is a recovered map."""
    for record in reader.iterate_records(from_frame, to_frame):
        if record.status is Status.INSUFFICIENT:
            yield from (
                (item.record, item.log_frame is not None)
                for item in _fill_outage(database, record, b"", range(from_frame, to_frame))
            )
        else:
            yield record, False


def _fill_outage(
    database: sqlite3.Connection | None, record: MapRecord, log_hash: bytes, frames: range
) -> Iterator[SavedMap]:
    """Yield the recovered maps of an `insufficient` record within `frames`, and its other parts."""
    span = _clip_record(record, frames)
    frame = span.start
    for item in read_maps(database, span) if database else ():
        if count := item.record.frame - frame:
            yield SavedMap(replace(record, frame=frame, frame_count=count), log_hash)
        yield item
        frame = item.record.end_frame
    if count := span.stop - frame:
        yield SavedMap(replace(record, frame=frame, frame_count=count), log_hash)


def read_maps(database: sqlite3.Connection, frames: range, limit: int = -1) -> Iterator[SavedMap]:
    rows = database.execute(
        "SELECT data, hash, log_frame FROM recovered_maps WHERE frame >= ? AND frame < ? "
        "ORDER BY frame LIMIT ?",
        (frames.start, frames.stop, limit),
    )
    return (_decode_row(*row) for row in rows)


def iterate_recovered_before(
    database: sqlite3.Connection, frames: range, log_frame: int
) -> Iterator[MapRecord]:
    """Yield the recovered maps of `frames` that records before `log_frame` carry."""
    query = "SELECT data FROM recovered_maps WHERE frame >= ? AND frame < ? AND log_frame < ?"
    for (data,) in database.execute(query, (frames.start, frames.stop, log_frame)):
        yield decode_record(decompress(data))


def list_log_frames(database: sqlite3.Connection, frames: range) -> list[int]:
    """Return the frames of the records that carry the recovered maps of `frames`."""
    query = "SELECT DISTINCT log_frame FROM recovered_maps WHERE frame >= ? AND frame < ?"
    return sorted(frame for (frame,) in database.execute(query, (frames.start, frames.stop)))


def describe_maps(band: Band, item: SavedMap) -> Iterator[api.OccupancyMap]:
    record = item.record
    if item.log_frame is None:
        return api.expand_record(band, record, item.hash, record.frame, record.end_frame)
    return iter([_describe_recovered(band, item)])


def read_page(reader: LogReader, frames: range, limit: int) -> bytes:
    with open_snapshot(reader, frames.stop) as database:
        require_rows(database, frames.start)
        return encode_page(reader.configuration.band, database, frames, limit)


def encode_page(band: Band, database: sqlite3.Connection, frames: range, limit: int) -> bytes:
    maps = [_describe_recovered(band, item) for item in read_maps(database, frames, limit + 1)]
    next_frame = maps.pop().frame if len(maps) > limit else frames.stop
    return encode_json(api.RecoveredMapPage(maps, next_frame))


def read_events(reader: LogReader, cursor: Key, end_frame: int) -> tuple[bytes, Key]:
    """Return the next server-sent events in log order, and the cursor after them."""
    with open_snapshot(reader, end_frame) as database:
        require_rows(database, cursor[0])
        rows = database.execute(
            "SELECT data, hash, log_frame, number FROM recovered_maps "
            "WHERE (log_frame, number) >= (?, ?) AND log_frame < ? ORDER BY 3, 4 LIMIT ?",
            (*cursor, end_frame, STREAM_BATCH_SIZE + 1),
        ).fetchall()
        next_key = rows.pop()[2:] if len(rows) > STREAM_BATCH_SIZE else (end_frame, 0)
        band = reader.configuration.band
        events = [encode_map_event(band, row[2:], _decode_row(*row[:3])) for row in rows]
    return b"".join(events), next_key


def encode_map_event(band: Band, key: Key, item: SavedMap) -> bytes:
    return encode_event(format_key(key), _describe_recovered(band, item))


def _decode_row(data: bytes, log_hash: bytes, log_frame: int) -> SavedMap:
    return SavedMap(decode_record(decompress(data)), log_hash, log_frame)


def _describe_recovered(band: Band, item: SavedMap) -> api.RecoveredMap:
    assert item.log_frame is not None
    (occupancy_map,) = describe_maps(band, SavedMap(item.record, item.hash))
    return api.RecoveredMap(
        **asdict(occupancy_map),
        log_frame=item.log_frame,
        unproven_contributors=item.record.unproven_contributors,
    )


def _clip_record(record: MapRecord, frames: range) -> range:
    return range(max(record.frame, frames.start), min(record.end_frame, frames.stop))
