"""Emission queries, answered by replaying blocks of the log from their checkpoints."""

import sqlite3
from bisect import bisect_left
from collections.abc import Callable, Container, Iterator
from functools import cache
from heapq import merge
from itertools import chain, groupby, islice
from operator import attrgetter

import msgspec

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.formats.emissions import Emission
from spectrum_watch.gateway.history import blocks
from spectrum_watch.gateway.history.blocks import BLOCK_FRAMES, Key, format_key
from spectrum_watch.gateway.history.database import decompress, open_snapshot, read_position
from spectrum_watch.gateway.history.detector import restore_tracker
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, decode_bitmap
from spectrum_watch.protocol.records import MapRecord

Block = tuple[list[MapRecord], list[Emission]]
"""A block's records, and the emissions that start in them."""

_get_key: Callable[[Emission], Key] = attrgetter("start_frame", "first_channel")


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
    band, search = reader.configuration.band, _Search(reader, database)
    cursor = cursor or (0, 0)
    block_frame = blocks.find_block(database, max(frames.start, cursor[0]))
    remaining = range(block_frame, frames.stop)
    candidates = chain(
        search.list_open(block_frame),
        search.iterate_long(remaining, channels, min_frame_count)
        if min_frame_count > BLOCK_FRAMES
        else search.iterate_replayed(remaining, channels),
    )
    matches = (
        item
        for item in candidates
        if item.end_frame - item.start_frame >= min_frame_count
        and item.first_channel < channels.stop
        and item.last_channel >= channels.start
        and item.start_frame < frames.stop
        and item.end_frame > frames.start
        and _get_key(item) >= cursor
    )
    found = list(islice(matches, limit + 1))
    next_key = _get_key(found.pop()) if len(found) > limit else search.unsearched_key
    return api.EmissionPage(
        api.describe_interval(band, frames),
        list(_describe_emissions(band, found, search.ongoing)),
        format_key(next_key) if next_key else None,
    )


def iterate_blocks(reader: LogReader, frames: range, includes_earlier: bool) -> Iterator[Block]:
    """Yield the blocks that start in `frames`, and optionally what reaches in from before."""
    with open_snapshot(reader, frames.stop) as database:
        search = _Search(reader, database)
        if includes_earlier:
            block_frame = blocks.find_block(database, frames.start)
            yield [], search.list_open(block_frame)
        else:
            query = "SELECT min(frame) FROM blocks WHERE frame >= ? AND frame < ?"
            (block_frame,) = database.execute(query, (frames.start, frames.stop)).fetchone()
        if block_frame is not None:
            yield from search.replay_blocks(block_frame, frames[-1])


class _Search:
    """Finds emissions in key order, each in its state at the index's end."""

    def __init__(self, reader: LogReader, database: sqlite3.Connection) -> None:
        self._reader, self._database = reader, database
        position = read_position(database)
        assert position is not None
        self._end_frame = position.end_frame
        open_emissions = restore_tracker(position.checkpoint).get_open_emissions()
        self.ongoing = {_get_key(item): item for item in open_emissions}
        self.unsearched_key: Key | None = None

    def list_open(self, block_frame: int) -> list[Emission]:
        """Return the emissions that began before a block and had not ended."""
        tracker = restore_tracker(blocks.read_checkpoint(self._database, block_frame))
        return [self._complete(item) for item in tracker.open_emissions.values()]

    def iterate_long(self, frames: range, channels: range, frame_count: int) -> Iterator[Emission]:
        """An emission longer than a block is stored or ongoing, so nothing needs replaying."""
        rows = self._database.execute(
            "SELECT data FROM long_emissions WHERE start_frame >= ? AND start_frame < ? "
            "AND first_channel < ? AND last_channel >= ? AND end_frame - start_frame >= ? "
            "ORDER BY start_frame, first_channel",
            (frames.start, frames.stop, channels.stop, channels.start, frame_count),
        )
        ongoing = (item for item in self.ongoing.values() if item.start_frame in frames)
        return merge((_decode_emission(data) for (data,) in rows), ongoing, key=_get_key)

    def iterate_replayed(self, frames: range, channels: range) -> Iterator[Emission]:
        """Replay the blocks in which an emission starts on one of `channels`."""
        mask = convert_to_bitmap([(channels[0], channels[-1])])
        query = "SELECT frame, starts FROM blocks WHERE frame >= ? AND frame < ? ORDER BY frame"
        rows = self._database.execute(query, (frames.start, frames.stop))
        matches = (frame for frame, starts in rows if decode_bitmap(decompress(starts)) & mask)
        runs, next_frame = blocks.select_runs(matches)
        self.unsearched_key = None if next_frame is None else (next_frame, 0)
        for run in runs:
            for _, emissions in self.replay_blocks(run.start, run[-1]):
                yield from emissions

    def replay_blocks(self, block_frame: int, last_frame: int) -> Iterator[Block]:
        tracker = restore_tracker(blocks.read_checkpoint(self._database, block_frame))
        end_frame = min(blocks.get_block_end(last_frame), self._end_frame)
        stream = self._reader.iterate_records(block_frame, end_frame)
        for _, group in groupby(stream, lambda record: record.frame // BLOCK_FRAMES):
            records, started = list(group), []
            for record in records:
                started += tracker.add_record(record)[0]
            for item in tracker.open_emissions.values():
                if item.start_frame >= records[0].frame:
                    started[bisect_left(started, _get_key(item), key=_get_key)] = self._complete(
                        item
                    )
            yield records, started

    def _complete(self, emission: Emission) -> Emission:
        """Return the latest state of an emission that was open at the edge of a block."""
        key = _get_key(emission)
        if key in self.ongoing:
            return self.ongoing[key]
        query = "SELECT data FROM long_emissions WHERE start_frame = ? AND first_channel = ?"
        return _decode_emission(blocks.fetch_value(self._database, bytes, query, *key))


def _decode_emission(data: bytes) -> Emission:
    return Emission(*msgspec.msgpack.decode(data))


def _describe_emissions(
    band: Band, emissions: list[Emission], ongoing: Container[Key]
) -> Iterator[api.Emission]:
    format_time, edges_hz = cache(band.format_time), api.compute_edges_hz(band)
    for item in emissions:
        key, start_frame, end_frame = _get_key(item), item.start_frame, item.end_frame
        low_hz, high_hz = edges_hz[item.first_channel], edges_hz[item.last_channel + 1]
        yield api.Emission(
            id=format_key(key),
            start_frame=start_frame,
            end_frame=end_frame,
            start_time=format_time(start_frame),
            end_time=format_time(end_frame),
            duration_s=(end_frame - start_frame) * band.frame_period_ms / 1000,
            first_channel=item.first_channel,
            last_channel=item.last_channel,
            low_hz=low_hz,
            high_hz=high_hz,
            bandwidth_hz=high_hz - low_hz,
            peak_score=item.peak_score_tenths / 10,
            gap_frame_count=item.gap_frame_count,
            start_uncertain=item.start_uncertain,
            end_uncertain=item.end_uncertain,
            ongoing=key in ongoing,
        )
