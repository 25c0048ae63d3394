"""Emission and alert queries, answered by replaying blocks of the log from their checkpoints.

Both are ordered by a `Key`. A cursor is the first key that a page has not returned.
"""

import sqlite3
from collections.abc import Iterator
from heapq import merge
from itertools import islice

import msgspec

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.formats.emissions import Emission
from spectrum_watch.gateway.errors import CorruptIndexError
from spectrum_watch.gateway.history.database import decompress, open_snapshot, read_position
from spectrum_watch.gateway.history.detector import Detector, Violation
from spectrum_watch.gateway.history.indexer import BLOCK_FRAMES
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, decode_bitmap

MAX_REPLAYED_BLOCKS = 30
"""Bounds the time for one page, which may therefore be short or empty."""
STREAM_BATCH_SIZE = 5000

Key = tuple[int, int]
"""(frame, first channel)."""


def format_key(key: Key) -> str:
    return f"{key[0]}-{key[1]}"


def read_emissions(
    reader: LogReader,
    frames: range,
    channels: range,
    min_frame_count: int,
    cursor: Key | None,
    limit: int,
) -> bytes:
    with open_snapshot(reader, frames.stop) as database:
        page = find_emissions(reader, database, frames, channels, min_frame_count, cursor, limit)
    return encode_json(page)


def find_emissions(
    reader: LogReader,
    database: sqlite3.Connection,
    frames: range,
    channels: range,
    min_frame_count: int,
    cursor: Key | None,
    limit: int,
) -> api.EmissionPage:
    band = reader.configuration.band
    search = _EmissionSearch(reader, database, frames, channels, cursor or (0, 0))
    is_long = min_frame_count > BLOCK_FRAMES
    candidates = search.iterate_long(min_frame_count) if is_long else search.iterate_replayed()
    matches = (
        item
        for item in candidates
        if item.start_frame < frames.stop
        and item.end_frame > frames.start
        and item.first_channel < channels.stop
        and item.last_channel >= channels.start
        and item.end_frame - item.start_frame >= min_frame_count
        and _get_key(item) >= search.cursor
    )
    found = list(islice(matches, limit + 1))
    next_key = _get_key(found.pop()) if len(found) > limit else search.unsearched_key
    return api.EmissionPage(
        api.describe_interval(band, frames),
        [_describe_emission(band, item, _get_key(item) in search.ongoing) for item in found],
        format_key(next_key) if next_key else None,
    )


class _EmissionSearch:
    """Yields, in key order, a superset of the emissions that a query matches."""

    def __init__(
        self,
        reader: LogReader,
        database: sqlite3.Connection,
        frames: range,
        channels: range,
        cursor: Key,
    ) -> None:
        self._reader, self._database = reader, database
        self._frames, self._channels = frames, channels
        self.cursor = cursor
        self.unsearched_key: Key | None = None
        position = read_position(database)
        assert position is not None
        self._end_frame = position.end_frame
        band = reader.configuration.band
        tracker = Detector(database, band, position.end_frame, position.checkpoint).tracker
        self.ongoing = {_get_key(item): item for item in tracker.get_open_emissions()}

    def iterate_long(self, min_frame_count: int) -> Iterator[Emission]:
        """An emission longer than a block is stored or ongoing, so nothing needs replaying."""
        channels = self._channels
        rows = self._database.execute(
            "SELECT data FROM long_emissions WHERE start_frame >= ? AND start_frame < ? "
            "AND end_frame > ? AND first_channel < ? AND last_channel >= ? "
            "AND end_frame - start_frame >= ? ORDER BY start_frame, first_channel",
            (
                self.cursor[0],
                self._frames.stop,
                self._frames.start,
                channels.stop,
                channels.start,
                min_frame_count,
            ),
        )
        stored = (_decode_emission(data) for (data,) in rows)
        return merge(stored, self.ongoing.values(), key=_get_key)

    def iterate_replayed(self) -> Iterator[Emission]:
        mask = convert_to_bitmap([(self._channels[0], self._channels[-1])])
        from_frame = max(self._frames.start, self.cursor[0])
        replayed_count = 0
        blocks = _list_blocks(self._database, from_frame, self._frames.stop, "starts")
        for index, (frame, starts) in enumerate(blocks):
            if index == 0:
                tracker = _restore_detector(self._reader, self._database, frame).tracker
                yield from map(self._complete, tracker.get_open_emissions())
            if decode_bitmap(decompress(starts)) & mask:
                if replayed_count == MAX_REPLAYED_BLOCKS:
                    self.unsearched_key = frame, 0
                    return
                replayed_count += 1
                yield from self._replay(frame)

    def _replay(self, frame: int) -> Iterator[Emission]:
        tracker = _restore_detector(self._reader, self._database, frame).tracker
        started = []
        end_frame = min(_get_block_end(frame), self._end_frame)
        for record in self._reader.iterate_records(frame, end_frame):
            started += tracker.add_record(record)[0]
        open_keys = set(map(_get_key, tracker.get_open_emissions()))
        return (self._complete(item) if _get_key(item) in open_keys else item for item in started)

    def _complete(self, emission: Emission) -> Emission:
        """Return the latest state of an emission that was open at the edge of a block."""
        key = _get_key(emission)
        if key in self.ongoing:
            return self.ongoing[key]
        query = "SELECT data FROM long_emissions WHERE start_frame = ? AND first_channel = ?"
        return _decode_emission(_fetch_value(self._database, query, key))


def read_alerts(reader: LogReader, frames: range, cursor: Key | None, limit: int) -> bytes:
    alerts, next_key = _find_alerts(
        reader, max((frames.start, 0), cursor or (0, 0)), frames.stop, limit
    )
    interval = api.describe_interval(reader.configuration.band, frames)
    next_cursor = format_key(next_key) if next_key[0] < frames.stop else None
    return encode_json(api.AlertPage(interval, alerts, next_cursor))


def read_alert_events(reader: LogReader, cursor: Key, end_frame: int) -> tuple[bytes, Key]:
    """Return the next server-sent events from `cursor`, and the cursor after them."""
    alerts, next_key = _find_alerts(reader, cursor, end_frame, STREAM_BATCH_SIZE)
    events = [b"id: %b\ndata: %b\n\n" % (item.id.encode(), encode_json(item)) for item in alerts]
    return b"".join(events), next_key


def _find_alerts(
    reader: LogReader, cursor: Key, end_frame: int, limit: int
) -> tuple[list[api.Alert], Key]:
    band = reader.configuration.band
    alerts: list[api.Alert] = []
    with open_snapshot(reader, end_frame) as database:
        blocks = _list_blocks(database, cursor[0], end_frame, "has_alerts")
        for index, frame in enumerate(frame for frame, has_alerts in blocks if has_alerts):
            if index == MAX_REPLAYED_BLOCKS:
                return alerts, (frame, 0)
            detector = _restore_detector(reader, database, frame)
            for record in reader.iterate_records(frame, min(_get_block_end(frame), end_frame)):
                for violation in detector.add_record(record)[2]:
                    if (key := violation[:2]) >= cursor:
                        if len(alerts) == limit:
                            return alerts, key
                        alerts.append(_describe_alert(band, violation))
    return alerts, (end_frame, 0)


def _list_blocks(
    database: sqlite3.Connection, from_frame: int, to_frame: int, column: str
) -> sqlite3.Cursor:
    """Return (first frame, `column`) of the blocks that overlap `[from_frame, to_frame)`."""
    return database.execute(
        f"SELECT frame, {column} FROM blocks WHERE frame < ? AND frame >= "
        "(SELECT max(frame) FROM blocks WHERE frame <= ?) ORDER BY frame",
        (to_frame, from_frame),
    )


def _get_block_end(frame: int) -> int:
    return frame - frame % BLOCK_FRAMES + BLOCK_FRAMES


def _restore_detector(reader: LogReader, database: sqlite3.Connection, frame: int) -> Detector:
    state = _fetch_value(database, "SELECT state FROM checkpoints WHERE frame = ?", (frame,))
    return Detector(database, reader.configuration.band, frame, decompress(state))


def _fetch_value(database: sqlite3.Connection, query: str, key: tuple[int, ...]) -> bytes:
    row: tuple[bytes] | None = database.execute(query, key).fetchone()
    if row is None:
        raise CorruptIndexError(f"the index lacks the row for {key}")
    return row[0]


def _get_key(emission: Emission) -> Key:
    return emission.start_frame, emission.first_channel


def _decode_emission(data: bytes) -> Emission:
    return Emission(*msgspec.msgpack.decode(data))


def _describe_emission(band: Band, emission: Emission, is_ongoing: bool) -> api.Emission:
    extent = api.describe_channels(band, range(emission.first_channel, emission.last_channel + 1))
    return api.Emission(
        id=format_key(_get_key(emission)),
        start_frame=emission.start_frame,
        end_frame=emission.end_frame,
        start_time=band.format_time(emission.start_frame),
        end_time=band.format_time(emission.end_frame),
        duration_s=(emission.end_frame - emission.start_frame) * band.frame_period_ms / 1000,
        first_channel=extent.first_channel,
        last_channel=extent.last_channel,
        low_hz=extent.low_hz,
        high_hz=extent.high_hz,
        bandwidth_hz=extent.high_hz - extent.low_hz,
        peak_score=emission.peak_score_tenths / 10,
        gap_frame_count=emission.gap_frame_count,
        start_uncertain=emission.start_uncertain,
        end_uncertain=emission.end_uncertain,
        ongoing=is_ongoing,
    )


def _describe_alert(band: Band, violation: Violation) -> api.Alert:
    extent = api.describe_channels(band, range(violation.first_channel, violation.last_channel + 1))
    return api.Alert(
        id=format_key(violation[:2]),
        frame=violation.frame,
        time=band.format_time(violation.frame),
        emission_id=format_key((violation.start_frame, violation.first_channel)),
        first_channel=extent.first_channel,
        last_channel=extent.last_channel,
        low_hz=extent.low_hz,
        high_hz=extent.high_hz,
        unlicensed_channels=violation.unlicensed_channels,
        score=violation.score_tenths / 10,
    )
