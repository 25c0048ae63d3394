"""Incident queries."""

import sqlite3
from collections.abc import Sequence
from dataclasses import dataclass

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.history.blocks import Key, format_key, parse_key
from spectrum_watch.gateway.history.database import open_snapshot, read_position
from spectrum_watch.gateway.history.hopping import count_hop_frames, read_first_held_key
from spectrum_watch.gateway.history.incident_table import (
    Incident,
    decode_incident,
    read_settings,
    select_incidents,
)
from spectrum_watch.gateway.history.levels import ANY_ORIGIN, OriginQuery, OriginSearch
from spectrum_watch.gateway.history.observation import read_observation
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.bitmaps import decode_bitmap, iterate_bits
from spectrum_watch.protocol.records import FRAME_LIMIT

HOP_ORIGIN_FRAMES = 6000

_SORT_EXPRESSIONS: dict[api.IncidentSort, str] = {
    "start": "start_frame",
    "end": "end_frame",
    "duration": "end_frame - start_frame",
    "frequency": "first_channel",
    "score": "peak_score_tenths",
    "alerts": "alert_count",
}


@dataclass(frozen=True)
class IncidentQuery:
    frames: range
    channels: range
    states: tuple[api.IncidentState, ...] = ("new", "acknowledged")
    ongoing: bool | None = None
    min_frame_count: int = 0
    min_score: float = 0
    sort: api.IncidentSort = "start"
    is_descending: bool = True
    after_id: str | None = None
    limit: int = 1000
    origin: OriginQuery = ANY_ORIGIN


def read_incidents(reader: LogReader, query: IncidentQuery, stale_s: float | None = None) -> bytes:
    band, frames = reader.configuration.band, query.frames
    order = f"{_SORT_EXPRESSIONS[query.sort]}, log_frame, number"
    with open_snapshot(reader, frames.stop) as database:
        origins = OriginSearch(reader, database)
        origins.check_region(query.origin.region)

        def find_region(data: bytes) -> str | None:
            return origins.find_region(*select_levels(band, decode_incident(data)))

        database.create_function("find_region", 1, find_region)
        clause, values = _build_filter(query, _get_end_frame(database))
        statement = f"SELECT count(*) FROM incidents WHERE {clause}"
        (total_count,) = database.execute(statement, values).fetchone()
        if query.after_id:
            load_incident(database, query.after_id)
            clause += (
                f" AND ({order}) {'<' if query.is_descending else '>'} "
                f"(SELECT {order} FROM incidents WHERE log_frame = ? AND number = ?)"
            )
            values += parse_key(query.after_id)
        if query.is_descending:
            order = f"{order.replace(',', ' DESC,')} DESC"
        clause += f" ORDER BY {order} LIMIT ?"
        rows = select_incidents(database, clause, *values, query.limit + 1)
        found = _describe_incidents(database, band, rows, origins if query.origin.locate else None)
        has_licences = database.execute("SELECT 1 FROM changes WHERE licence_count IS NOT NULL")
        page = api.IncidentPage(
            interval=api.describe_interval(band, frames),
            observation=read_observation(reader, database, frames, stale_s),
            incidents=found[: query.limit],
            total_count=total_count,
            next_cursor=found[query.limit - 1].id if len(found) > query.limit else None,
            hold_s=read_settings(database).hold_s,
            licences_loaded=bool(has_licences.fetchone()),
        )
    return encode_json(page)


def find_incident(reader: LogReader, incident_id: str, end_frame: int) -> api.Incident:
    with open_snapshot(reader, end_frame) as database:
        rows, origins = [load_incident(database, incident_id)], OriginSearch(reader, database)
        return _describe_incidents(database, reader.configuration.band, rows, origins)[0]


def list_undelivered(reader: LogReader, after_key: Key, limit: int) -> list[api.Incident]:
    """Return the next incidents for the webhook, in log order."""
    with open_snapshot(reader, 0) as database:
        key = max(after_key, read_settings(database).delivered_key)
        clause = (
            "(log_frame, number) > (?, ?) AND (log_frame, number) < (?, ?) "
            "AND state != 'suppressed' ORDER BY log_frame, number LIMIT ?"
        )
        rows = select_incidents(database, clause, *key, *read_first_held_key(database), limit)
        return _describe_incidents(database, reader.configuration.band, rows, None)


def _build_filter(query: IncidentQuery, end_frame: int) -> tuple[str, list[object]]:
    frames, channels = query.frames, query.channels
    clause = (
        "hold_end_frame > ? AND (start_frame < ? AND end_frame > ? OR hold_end_frame > ?) "
        "AND first_channel < ? AND last_channel >= ? AND end_frame - start_frame >= ? "
        f"AND peak_score_tenths / 10.0 >= ? AND state IN ({', '.join('?' * len(query.states))})"
    )
    values: list[object] = [frames.start, frames.stop, frames.start, end_frame]
    values += [channels.stop, channels.start, query.min_frame_count, query.min_score, *query.states]
    if query.ongoing is not None:
        clause += " AND (hold_end_frame > ?) = ?"
        values += [end_frame, query.ongoing]
    if query.origin.region is not None:
        clause += " AND find_region(data) = ?"
        values.append(query.origin.region)
    return clause, values


def select_levels(band: Band, incident: Incident) -> tuple[Sequence[int], range, int]:
    """Return the arguments of an `OriginSearch`: for a hopper, those of its latest hops."""
    frames = range(incident.start_frame, incident.end_frame)
    if not incident.hop_channels:
        return range(incident.first_channel, incident.last_channel + 1), frames, FRAME_LIMIT
    channels = list(iterate_bits(decode_bitmap(incident.hop_channels)))
    return channels, frames[-HOP_ORIGIN_FRAMES:], count_hop_frames(band)


def _get_end_frame(database: sqlite3.Connection) -> int:
    position = read_position(database)
    assert position is not None
    return position.end_frame


def load_incident(database: sqlite3.Connection, incident_id: str) -> Incident:
    found = select_incidents(database, "log_frame = ? AND number = ?", *parse_key(incident_id))
    if not found:
        raise InputError(f"no incident has the id {incident_id}")
    return found[0]


def _describe_incidents(
    database: sqlite3.Connection, band: Band, rows: list[Incident], origins: OriginSearch | None
) -> list[api.Incident]:
    end_frame = _get_end_frame(database)
    return [
        api.Incident(
            *api.describe_extent(
                band,
                format_key(item.key),
                range(item.start_frame, item.end_frame),
                range(item.first_channel, item.last_channel + 1),
            ),
            peak_score=item.peak_score_tenths / 10,
            alert_count=item.alert_count,
            active_frame_count=item.active_frame_count,
            ongoing=item.hold_end_frame > end_frame,
            recovered=item.recovered,
            state=item.state,
            suppressed_until=(
                band.format_time(frame) if (frame := item.suppressed_until_frame) else None
            ),
            suppressed_by=item.suppressed_by,
            actions=list(item.actions),
            hop_channel_count=decode_bitmap(item.hop_channels or b"").bit_count(),
            origin=origins.find_origin(*select_levels(band, item)) if origins else None,
        )
        for item in rows
    ]
