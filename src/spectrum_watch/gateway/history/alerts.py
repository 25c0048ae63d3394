"""Alert queries, answered by replaying the blocks that have alerts.

An alert's key is its log position: the frame of the record that raised it, then a number. That of
a live or area alert is its first channel, plus a multiple of `KEY_STEP` if that is taken. A
`KeyAllocator` numbers the alerts of recovered maps.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache
from heapq import merge
from itertools import chain, dropwhile, islice

from spectrum_watch import api
from spectrum_watch.api.supporters import rests_on_one_receiver
from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history import blocks
from spectrum_watch.gateway.history.blocks import Key, format_key
from spectrum_watch.gateway.history.database import (
    decode_blob,
    decompress,
    encode_blob,
    fetch_blob,
    open_snapshot,
    require_current,
    require_rows,
)
from spectrum_watch.gateway.history.detector import Detector, Violation
from spectrum_watch.gateway.history.levels import ANY_ORIGIN, LevelExtent, OriginQuery, OriginSearch
from spectrum_watch.gateway.history.observation import read_observation
from spectrum_watch.gateway.history.sites import read_regions
from spectrum_watch.gateway.maps import encode_event, encode_json
from spectrum_watch.gateway.worker import LogReader

STREAM_BATCH_SIZE = 5000
KEY_STEP = 100_000

KeyedViolation = tuple[Key, Violation]


def read_alerts(
    reader: LogReader,
    frames: range,
    cursor: Key | None,
    limit: int,
    stale_s: float | None = None,
    origin: OriginQuery = ANY_ORIGIN,
    is_open_ended: bool = False,
) -> bytes:
    """List the alerts whose frame or log position is in `frames`.

    If `is_open_ended`, the next page can have a later `frames.stop`. This page then ends at log
    position `frames.stop`, since a cursor beyond that would skip the live alerts in between.
    """
    map_frames = range(0) if is_open_ended else frames
    cursor = max((frames.start, 0), cursor or (0, 0))
    band = reader.configuration.band
    with open_snapshot(reader, frames.stop) as database:
        origins, limit = OriginSearch(reader, database), origin.limit_page(limit)
        origins.check_region(origin.region)
        if is_replaying := _is_replaying(database, map_frames):
            require_current(reader, database)
        found, next_key = _find_violations(reader, database, cursor, frames.stop, map_frames, limit)
        found = [row for row in found if origins.matches_region(origin, _get_extent(row[1]))]
        alerts = _describe_alerts(band, found)
        for alert, (_, violation) in zip(alerts, found, strict=True):
            alert.origin = origins.find_listed_origin(origin, _get_extent(violation))
        page = api.AlertPage(
            api.describe_interval(band, frames),
            alerts,
            format_key(next_key) if next_key else None,
            read_observation(reader, database, frames, stale_s),
        )
        page.observation.includes_unknown_regions = origins.has_unknown_regions
        page.observation.depends_on_recovery = is_replaying
    return encode_json(page)


def _is_replaying(database: sqlite3.Connection, frames: range) -> bool:
    """Return whether a scheduled replay of recovered maps can still add alerts to `frames`."""
    query = "SELECT 1 FROM replays WHERE frame < ? AND due_frame IS NOT NULL"
    return bool(database.execute(query, (frames.stop,)).fetchone())


def read_alert_events(reader: LogReader, cursor: Key, end_frame: int) -> tuple[bytes, Key]:
    """Return the next server-sent events from `cursor`, and the cursor after them."""
    with open_snapshot(reader, end_frame) as database:
        arguments = cursor, end_frame, range(0), STREAM_BATCH_SIZE
        found, next_key = _find_violations(reader, database, *arguments)
    return _encode_events(reader.configuration.band, found), next_key or (end_frame, 0)


def encode_new_alerts(
    database: sqlite3.Connection, band: Band, frames: range, live: list[Violation]
) -> bytes:
    """Return the events of log positions `frames`, for which the live detector found `live`."""
    stored = _read_stored(database, frames, range(0))
    return _encode_events(band, list(merge(_omit_channels(database, frames, live), stored)))


def _encode_events(band: Band, violations: list[KeyedViolation]) -> bytes:
    return b"".join([encode_event(item.id, item) for item in _describe_alerts(band, violations)])


def store_alert(database: sqlite3.Connection, key: Key, violation: Violation) -> None:
    row = *key, violation.frame, encode_blob(violation)
    database.execute("INSERT INTO stored_alerts VALUES (?, ?, ?, ?)", row)


def get_live_key(violation: Violation) -> Key:
    return violation.frame, violation.first_channel


def find_violation(reader: LogReader, database: sqlite3.Connection, key: Key) -> Violation | None:
    """Return the alert with `key`, which must precede the index's end."""
    found, _ = _find_violations(reader, database, key, key[0] + 1, range(0), 1)
    return found[0][1] if found and found[0][0] == key else None


def _get_extent(item: Violation) -> LevelExtent:
    """Omit a licensed neighbour. An alert about an area can follow the end of its emission."""
    end_frame = item.outside_area.end_frame if item.outside_area else item.frame + 1
    return LevelExtent(
        item.unlicensed_channels,
        range(item.start_frame, end_frame),
        omits_licensed=item.outside_area is not None,
    )


def _find_violations(
    reader: LogReader,
    database: sqlite3.Connection,
    cursor: Key,
    end_frame: int,
    map_frames: range,
    limit: int,
) -> tuple[list[KeyedViolation], Key | None]:
    """Search from `cursor` to log position `end_frame`, and beyond it for `map_frames`."""
    require_rows(database, cursor[0])
    query = "SELECT frame FROM alert_blocks WHERE frame >= ? AND frame < ? ORDER BY frame"
    rows = database.execute(query, (blocks.get_block_start(cursor[0]), end_frame))
    runs, unsearched_frame = blocks.select_runs(frame for (frame,) in rows)
    if unsearched_frame is not None:
        end_frame, map_frames = unsearched_frame, range(0)
    stored = _read_stored(database, range(cursor[0], end_frame), map_frames)
    merged = merge(_replay_live(reader, database, runs, end_frame), stored)
    found = list(islice(dropwhile(lambda item: item[0] < cursor, merged), limit + 1))
    if len(found) > limit:
        return found[:limit], found[limit][0]
    return found, None if unsearched_frame is None else (unsearched_frame, 0)


def _read_stored(
    database: sqlite3.Connection, log_frames: range, map_frames: range
) -> Iterator[KeyedViolation]:
    rows = database.execute(
        "SELECT log_frame, number, violation FROM stored_alerts WHERE log_frame >= ? "
        "AND (log_frame < ? OR frame >= ? AND frame < ?) ORDER BY log_frame, number",
        (log_frames.start, log_frames.stop, map_frames.start, map_frames.stop),
    )
    return ((row[:2], decode_blob(row[2], Violation)) for row in rows)


def _replay_live(
    reader: LogReader, database: sqlite3.Connection, runs: list[range], end_frame: int
) -> Iterator[KeyedViolation]:
    band, regions = reader.configuration.band, read_regions(database)
    for run in runs:
        query = "SELECT state FROM alert_checkpoints WHERE frame = ?"
        checkpoint = decompress(fetch_blob(database, query, run.start))
        detector = Detector(database, band, regions, checkpoint)
        records = reader.iterate_records(detector.end_frame, min(run.stop, end_frame))
        violations = chain.from_iterable(map(detector.add_record, records))
        yield from _omit_channels(database, run, violations)


def _omit_channels(
    database: sqlite3.Connection, frames: range, violations: Iterable[Violation]
) -> Iterator[KeyedViolation]:
    """Yield the alerts that remain of the live detector's `violations` in `frames`."""
    query = "SELECT frame, channel FROM omitted_alerts WHERE frame >= ? AND frame < ?"
    omitted = defaultdict(set)
    for frame, channel in database.execute(query, (frames.start, frames.stop)):
        omitted[frame].add(channel)
    for violation in violations:
        if violation.frame in omitted:
            violation = violation.remove_channels(omitted[violation.frame])
        if violation.unlicensed_channels:
            yield get_live_key(violation), violation


def _describe_alerts(band: Band, violations: list[KeyedViolation]) -> list[api.Alert]:
    format_time, edges_hz = cache(band.format_time), api.compute_edges_hz(band)
    return [
        api.Alert(
            id=format_key(key),
            frame=item.frame,
            time=format_time(item.frame),
            emission_id=format_key((item.start_frame, item.first_channel)),
            first_channel=item.first_channel,
            last_channel=item.last_channel,
            low_hz=edges_hz[item.first_channel],
            high_hz=edges_hz[item.last_channel + 1],
            unlicensed_channels=item.unlicensed_channels,
            score=item.score_tenths / 10,
            recovered=key[0] != item.frame,
            log_frame=key[0],
            outside_licence_area=item.outside_area is not None,
            unproven_time=item.has_unproven_time,
            single_receiver=rests_on_one_receiver(item.peak_supporter_count),
        )
        for key, item in violations
    ]
