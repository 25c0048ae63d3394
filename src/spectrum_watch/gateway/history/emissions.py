"""Emission queries, answered by replaying blocks of the log from their checkpoints."""

import sqlite3
from collections.abc import Container, Iterable, Iterator
from heapq import merge
from itertools import chain, groupby, islice
from typing import NamedTuple

import msgspec

from spectrum_watch import api
from spectrum_watch.api.supporters import rests_on_one_receiver
from spectrum_watch.configuration import Band
from spectrum_watch.formats.emissions import Emission, EmissionTracker, get_key, merge_runs
from spectrum_watch.gateway.history import blocks
from spectrum_watch.gateway.history.blocks import BLOCK_FRAMES, Key, format_key
from spectrum_watch.gateway.history.database import (
    decompress,
    open_snapshot,
    read_position,
    require_current,
)
from spectrum_watch.gateway.history.levels import ANY_ORIGIN, LevelExtent, OriginQuery, OriginSearch
from spectrum_watch.gateway.history.observation import read_observation
from spectrum_watch.gateway.history.recovered import iterate_maps, iterate_recovered_before
from spectrum_watch.gateway.history.sites import read_regions
from spectrum_watch.gateway.history.timeline import read_state
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, decode_bitmap
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord

CURSOR_PATTERN = r"^[0-9]{1,15}-[0-9]{1,7}(-[0-9]{1,15}-[0-9]{1,7}(-[0-9]{1,15})?)?$"

_decode_emission = msgspec.msgpack.Decoder(Emission).decode


class EmissionCursor(NamedTuple):
    """The first key not yet listed. Recovery can move an unlisted emission's start before it."""

    frame: int
    channel: int
    log_frame: int = 0
    """The first log position whose recovered maps the previous page lacked, or 0 if none can."""
    moved_channel: int = 0
    """The moved emissions below this channel have been listed."""
    oldest_frame: int = 0
    """That of the log at the previous page, if `frame` was before it."""


class Dependence(NamedTuple):
    """What can still change the emissions of a selection, apart from its own frames."""

    is_open: bool
    """One of them has not ended."""
    awaits_recovery: bool
    """One of them reaches a frame outside the selection that awaits recovery."""


def parse_cursor(text: str) -> EmissionCursor:
    return EmissionCursor(*map(int, text.split("-")))


def read_emissions(
    reader: LogReader,
    frames: range,
    channels: range,
    min_frame_count: int,
    cursor: EmissionCursor | None,
    limit: int,
    stale_s: float | None = None,
    origin: OriginQuery = ANY_ORIGIN,
    log_stale_s: float | None = None,
) -> bytes:
    """`log_stale_s` is the `stale_s` of an answer that reaches the log's end."""
    with open_snapshot(reader, frames.stop) as database:
        origins, search = OriginSearch(reader, database), EmissionSearch(reader, database)
        dependence = search.check_selection(frames, channels)
        stale_s = log_stale_s if dependence.is_open and stale_s is None else stale_s
        page = api.EmissionPage(
            api.describe_interval(reader.configuration.band, frames),
            *find_emissions(
                search, origins, frames, channels, min_frame_count, cursor, limit, origin
            ),
            read_observation(reader, database, frames, stale_s),
        )
        page.observation.includes_unknown_regions = origins.has_unknown_regions
        page.observation.depends_on_recovery = dependence.awaits_recovery
    return encode_json(page)


def find_emissions(
    search: "EmissionSearch",
    origins: OriginSearch,
    frames: range,
    channels: range,
    min_frame_count: int,
    cursor: EmissionCursor | None,
    limit: int,
    origin: OriginQuery = ANY_ORIGIN,
) -> tuple[list[api.Emission], str | None]:
    """Return a page of emissions, and the cursor of the next."""
    limit = origin.limit_page(limit)
    origins.check_region(origin.region)
    cursor = cursor or EmissionCursor(0, 0)
    block_frame = blocks.get_block_start(max(frames.start, cursor[0]))
    remaining = range(block_frame, frames.stop)
    candidates = chain(
        search.list_open(block_frame),
        search.iterate_long(remaining, channels, min_frame_count)
        if min_frame_count > BLOCK_FRAMES
        else search.iterate_replayed(remaining, channels),
    )
    matches: Iterator[Emission] = (
        item
        for item in candidates
        if item.end_frame - item.start_frame >= min_frame_count
        and item.first_channel < channels.stop
        and item.last_channel >= channels.start
        and item.start_frame < frames.stop
        and item.end_frame > frames.start
        and (get_key(item) >= cursor[:2] or search.has_moved(item, cursor))
        and origins.matches_region(origin, LevelExtent(*_get_extent(item)))
    )
    moved = []
    for item in matches:
        if get_key(item) >= cursor[:2]:
            matches = chain([item], matches)
            break
        moved.append(item)
    moved.sort(key=lambda item: item.first_channel)
    found = list(islice(chain(moved, matches), limit + 1))
    next_key = get_key(found.pop()) if len(found) > limit else search.unsearched_key
    emissions = list(_describe_emissions(search.band, found, set(map(get_key, search.ongoing))))
    for emission in emissions:
        emission.origin = origins.find_listed_origin(origin, LevelExtent(*_get_extent(emission)))
    return emissions, search.format_cursor(cursor, next_key) if next_key else None


def _get_extent(item: Emission | api.Emission) -> tuple[range, range]:
    return range(item.first_channel, item.last_channel + 1), range(item.start_frame, item.end_frame)


class EmissionSearch:
    """Finds emissions in key order, each in its state at the index's end."""

    def __init__(self, reader: LogReader, database: sqlite3.Connection) -> None:
        self._reader, self._database = reader, database
        position = read_position(database)
        assert position is not None
        self._end_frame, self._unrecovered = position.end_frame, position.unrecovered
        self._oldest_frame = position.retention.cut.oldest_frame
        self.band = reader.configuration.band
        self._all_channels = range(self.band.channel_count)
        self.ongoing = merge_runs(read_state(database, FRAME_LIMIT).runs)
        self.unsearched_key: Key | None = None

    def has_moved(self, item: Emission, cursor: EmissionCursor) -> bool:
        """Return whether only maps recovered since the previous page put `item` before `cursor`."""
        channel = item.first_channel
        if not cursor.log_frame or item.end_frame <= cursor.frame or channel < cursor.moved_channel:
            return False
        frames = range(item.start_frame, cursor.frame + (channel < cursor.channel))
        maps = chain(
            self._reader.iterate_records(frames.start, frames.stop),
            iterate_recovered_before(self._database, frames, cursor.log_frame),
        )
        return not any(channel in record.channels for record in maps)

    def format_cursor(self, previous: EmissionCursor, key: Key) -> str:
        """Return the cursor of the page that starts with the emission at `key`."""
        cursor = EmissionCursor(*key)
        if key < previous[:2]:
            cursor = previous._replace(moved_channel=key[1])
        elif self._unrecovered and self._unrecovered[0][0] <= key[0]:
            cursor = EmissionCursor(*key, self._end_frame)
        fields = cursor[: 4 if cursor.log_frame else 2]
        if cursor.frame < self._oldest_frame:
            fields = cursor._replace(oldest_frame=self._oldest_frame)
        return "-".join(map(str, fields))

    def check_selection(self, frames: range, channels: range) -> Dependence:
        """Fail if records that the index lacks can change an emission that overlaps the selection.

        That includes one that a filter omits in its present state.
        """
        is_open = _has_earlier_run(self.ongoing, channels, frames.stop)
        later = [start for start, _ in self._unrecovered if start >= frames.stop][:1]
        earlier = [stop for _, stop in self._unrecovered if stop <= frames.start][-1:]
        spans = [range(frames.stop - 1, start) for start in later]
        spans += [range(stop, frames.start + 1) for stop in earlier]
        awaits_recovery = any(self._is_spanned(span, channels) for span in spans)
        if is_open or awaits_recovery:
            require_current(self._reader, self._database)
        return Dependence(is_open, awaits_recovery)

    def _is_spanned(self, frames: range, channels: range) -> bool:
        """Return whether a run on one of `channels` is open throughout `frames`."""
        database, block_frame = self._database, blocks.get_block_start(frames[-1])
        state, next_frame = read_state(database, block_frame), frames.start + 1
        if next_frame <= block_frame and not _has_earlier_run(state.runs, channels, next_frame):
            return False
        tracker = EmissionTracker(read_regions(database), state)
        for record in iterate_maps(self._reader, database, range(block_frame, frames.stop)):
            tracker.add_record(record)
        return _has_earlier_run(tracker.runs.values(), channels, next_frame)

    def list_open(self, block_frame: int) -> list[Emission]:
        """Return the emissions that began before a block and had not ended."""
        return [
            emission
            for item in merge_runs(read_state(self._database, block_frame).runs)
            for emission in self.iterate_long(
                range(item.start_frame, item.start_frame + 1),
                range(item.first_channel, item.last_channel + 1),
                1,
            )
            if emission.first_channel >= item.first_channel
        ]

    def iterate_long(self, frames: range, channels: range, frame_count: int) -> Iterator[Emission]:
        """Yield the stored and ongoing emissions, which include all longer than a block."""
        rows = self._database.execute(
            "SELECT data FROM long_emissions WHERE start_frame >= ? AND start_frame < ? "
            "AND first_channel < ? AND last_channel >= ? AND end_frame - start_frame >= ? "
            "ORDER BY start_frame, first_channel",
            (frames.start, frames.stop, channels.stop, channels.start, frame_count),
        )
        ongoing = (
            item
            for item in self.ongoing
            if item.start_frame in frames and item.first_channel < channels.stop
        )
        return merge((_decode_emission(data) for (data,) in rows), ongoing, key=get_key)

    def iterate_replayed(self, frames: range, channels: range) -> Iterator[Emission]:
        """Replay the blocks in which an emission starts on one of `channels`."""
        mask = convert_to_bitmap([(channels[0], channels[-1])])
        query = "SELECT frame, starts FROM blocks WHERE frame >= ? AND frame < ? ORDER BY frame"
        rows = self._database.execute(query, (frames.start, frames.stop))
        matches = (frame for frame, starts in rows if decode_bitmap(decompress(starts)) & mask)
        runs, next_frame = blocks.select_runs(matches)
        self.unsearched_key = None if next_frame is None else (next_frame, 0)
        for run in runs:
            for _, emissions in self.replay_blocks(run):
                yield from emissions

    def replay_blocks(self, frames: range) -> Iterator[tuple[list[MapRecord], list[Emission]]]:
        """Yield the maps of each block that overlaps `frames`, and the emissions starting in it."""
        reader, database = self._reader, self._database
        first_block, last_block = (blocks.get_block_start(frames[index]) for index in (0, -1))
        tracker = EmissionTracker(read_regions(database), read_state(database, first_block))
        end_frame = min(last_block + BLOCK_FRAMES, self._end_frame)
        stream = iterate_maps(reader, database, range(first_block, end_frame))
        for block_frame, group in groupby(stream, blocks.get_record_block):
            maps, block = list(group), range(block_frame, block_frame + BLOCK_FRAMES)
            ended = (run for record in maps for run in tracker.add_record(record)[1])
            emissions = merge_runs(run for run in ended if run.start_frame >= block_frame)
            emissions += self.iterate_long(block, self._all_channels, 1)
            yield maps, sorted(emissions, key=get_key)


def _has_earlier_run(runs: Iterable[Emission], channels: range, frame: int) -> bool:
    return any(
        item.start_frame < frame
        and item.first_channel < channels.stop
        and item.last_channel >= channels.start
        for item in runs
    )


def _describe_emissions(
    band: Band, emissions: list[Emission], ongoing: Container[Key]
) -> Iterator[api.Emission]:
    edges_hz = api.compute_edges_hz(band)
    for item in emissions:
        key, (channels, frames) = get_key(item), _get_extent(item)
        yield api.Emission(
            *api.describe_extent(band, format_key(key), frames, channels),
            bandwidth_hz=edges_hz[channels.stop] - edges_hz[channels.start],
            peak_score=item.peak_score_tenths / 10,
            gap_frame_count=item.gap_frame_count,
            start_uncertain=item.start_uncertain,
            end_uncertain=item.end_uncertain,
            ongoing=key in ongoing,
            single_receiver=rests_on_one_receiver(item.peak_supporter_count),
        )
