"""Incident queries."""

import sqlite3
from dataclasses import dataclass

from spectrum_watch import api
from spectrum_watch.api.supporters import rests_on_one_receiver
from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.alerts import find_violation
from spectrum_watch.gateway.history.blocks import KEY_PATTERN, Key, format_key, parse_key
from spectrum_watch.gateway.history.database import open_snapshot, read_position
from spectrum_watch.gateway.history.detector import Violation
from spectrum_watch.gateway.history.hop_length import count_hop_frames
from spectrum_watch.gateway.history.incidents import ids
from spectrum_watch.gateway.history.incidents.actions import list_actions
from spectrum_watch.gateway.history.incidents.blocks import is_regrouping
from spectrum_watch.gateway.history.incidents.cursor import (
    IncidentCursor,
    decode_cursor,
    encode_cursor,
)
from spectrum_watch.gateway.history.incidents.settings import read_settings
from spectrum_watch.gateway.history.incidents.table import (
    Incident,
    decode_incident,
    read_incident,
    select_incidents,
)
from spectrum_watch.gateway.history.incidents.tracker import read_head
from spectrum_watch.gateway.history.levels import ANY_ORIGIN, LevelExtent, OriginQuery, OriginSearch
from spectrum_watch.gateway.history.observation import read_retained_observation
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader

HOP_ORIGIN_FRAMES = 6000
ALERT_PREFIX = "alert-"
"""Marks an alert's id. It can equal the id of an incident that recovery has moved elsewhere."""
ID_PATTERN = f"^({ALERT_PREFIX})?{KEY_PATTERN.removeprefix('^')}"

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
    cursor: str | None = None
    limit: int = 1000
    origin: OriginQuery = ANY_ORIGIN


def read_incidents(
    reader: LogReader,
    query: IncidentQuery,
    log_stale_s: float | None = None,
    is_open_ended: bool = False,
) -> bytes:
    """`log_stale_s` applies if the interval `is_open_ended`, or an incident of it is ongoing."""
    band, frames = reader.configuration.band, query.frames
    with open_snapshot(reader, frames.stop) as database:
        origins, end_frame = OriginSearch(reader, database), _get_end_frame(database)
        origins.check_region(query.origin.region)
        clause, values = _build_filter(query, end_frame)
        excluded_labels = _find_excluded(database, band, origins, query, clause, values)
        database.create_function("is_excluded", 1, excluded_labels.__contains__)
        clause += " AND NOT is_excluded(label)" if excluded_labels else ""
        statement = f"SELECT count(*) FROM incidents WHERE {clause}"
        (total_count,) = database.execute(statement, values).fetchone()
        rows, next_cursor = _select_page(database, query, clause, values)
        statement = "SELECT 1 FROM incidents WHERE hold_end_frame > ? AND start_frame < ?"
        has_ongoing = database.execute(statement, (end_frame, frames.stop)).fetchone()
        stale_s = log_stale_s if is_open_ended or has_ongoing else None
        found = describe_incidents(database, band, rows)
        for item, row in zip(found, rows, strict=True):
            item.origin = origins.find_listed_origin(query.origin, select_levels(band, row))
        has_licences = database.execute("SELECT 1 FROM changes WHERE licence_count IS NOT NULL")
        page = api.IncidentPage(
            interval=api.describe_interval(band, frames),
            observation=read_retained_observation(reader, database, frames, stale_s),
            incidents=found,
            total_count=total_count,
            next_cursor=next_cursor,
            hold_s=read_settings(database, band).hold_s,
            licences_loaded=bool(has_licences.fetchone()),
            regrouping=is_regrouping(database),
        )
        page.observation.includes_unknown_regions = origins.has_unknown_regions
    return encode_json(page)


def _find_excluded(
    database: sqlite3.Connection,
    band: Band,
    origins: OriginSearch,
    query: IncidentQuery,
    clause: str,
    values: list[object],
) -> set[int]:
    """Return the labels of the rows that match `clause`, but not the channels or the region.

    This is no SQL function, since SQLite would replace its exceptions by a generic error.
    """
    channels = query.channels
    if query.origin.region is None:
        clause += " AND first_channel < ? AND last_channel >= ?"
        values = [*values, channels.start, channels.stop]
    rows = database.execute(f"SELECT data FROM incidents WHERE {clause}", values)
    return {
        item.label
        for item in (decode_incident(data) for (data,) in rows)
        if not any(channel in channels for channel in item.totals.channels)
        or not origins.matches_region(query.origin, select_levels(band, item))
    }


def _select_page(
    database: sqlite3.Connection, query: IncidentQuery, clause: str, values: list[object]
) -> tuple[list[Incident], str | None]:
    """Return the next incidents that match `clause`, and the cursor after them.

    An incident that had ended at the first page is sorted by its values of that time.
    """
    end_frame = _get_end_frame(database)
    cursor = decode_cursor(query.cursor) if query.cursor else IncidentCursor(end_frame)
    if cursor.end_frame > end_frame:
        raise UnavailableError("this gateway's index has not reached the list's first page")
    listed_keys = set(cursor.listed_keys)
    database.create_function("is_listed", 2, lambda *key: key in listed_keys)
    value = _SORT_EXPRESSIONS[query.sort]
    columns = "coalesce(previous_value, current_value), log_frame, number"
    direction, operator = ("DESC", "<") if query.is_descending else ("ASC", ">")
    had_ended = f"coalesce(previous_hold_end_frame, hold_end_frame) < {cursor.end_frame}"
    is_ahead = f"({columns}) {operator} {cursor.position}" if cursor.position else "1"
    rows = database.execute(
        f"SELECT data, {had_ended}, {columns} "
        f"FROM (SELECT *, {value} AS current_value FROM incidents) LEFT JOIN ("
        f"SELECT min(change_frame), log_frame, number, {value} AS previous_value, "
        "hold_end_frame AS previous_hold_end_frame FROM incident_revisions "
        f"WHERE change_frame >= {cursor.end_frame} GROUP BY log_frame, number"
        f") USING (log_frame, number) WHERE {clause} AND creation_frame < {cursor.end_frame} "
        f"AND ({is_ahead} OR NOT {had_ended}) AND NOT is_listed(log_frame, number) "
        f"ORDER BY 3 {direction}, 4 {direction}, 5 {direction} LIMIT ?",
        (*values, query.limit + 1),
    ).fetchall()
    for row in rows[: query.limit]:
        if row[1]:
            cursor.position = row[2:]
        else:
            cursor.listed_keys.append(row[3:])
    cursor.listed_keys.sort()
    next_cursor = encode_cursor(cursor) if len(rows) > query.limit else None
    return [decode_incident(row[0]) for row in rows[: query.limit]], next_cursor


def find_incident(reader: LogReader, incident_id: str, end_frame: int) -> api.Incident:
    """`incident_id` can be an alert's id, which needs `ALERT_PREFIX` if an incident has it."""
    band, key = reader.configuration.band, parse_key(incident_id.removeprefix(ALERT_PREFIX))
    with open_snapshot(reader, end_frame) as database:
        is_alert_id = key[0] < _get_end_frame(database) and not _is_issued(database, incident_id)
        violation = find_violation(reader, database, key) if is_alert_id else None
        if not violation and incident_id.startswith(ALERT_PREFIX):
            raise InputError(f"no alert has the id {format_key(key)}")
        row = (
            _locate_alert(database, band, violation)
            if violation
            else load_incident(database, incident_id)
        )
        (incident,) = describe_incidents(database, band, [row])
        incident.origin = OriginSearch(reader, database).find_origin(select_levels(band, row))
        return incident


def resolve_action_id(reader: LogReader, incident_id: str, end_frame: int) -> str:
    """Return the id to log with an action: `incident_id`, or for an alert's id its incident's.

    A merged id is kept, since the officer can have seen only its part of the merged incident.
    """
    current_id = find_incident(reader, incident_id, end_frame).id
    with open_snapshot(reader, end_frame) as database:
        return incident_id if _is_issued(database, incident_id) else current_id


def _is_issued(database: sqlite3.Connection, incident_id: str) -> bool:
    if incident_id.startswith(ALERT_PREFIX):
        return False
    return ids.read_anchor(database, parse_key(incident_id)) is not None


def _locate_alert(database: sqlite3.Connection, band: Band, violation: Violation) -> Incident:
    frame = violation.outside_area.first_frame if violation.outside_area else violation.frame
    channel, head = violation.unlicensed_channels[0], read_head(database)
    is_held = head and any(item.holds_anchor(channel, frame) for item in head.block.state.hops.held)
    if not (is_held or is_regrouping(database, range(frame, frame + 1))):
        label = ids.locate_anchor(
            database, read_settings(database, band), ids.Anchor(channel, frame)
        )
        if incident := read_incident(database, label):
            return incident
    raise UnavailableError("the alert is not grouped into an incident yet; retry in a second")


def list_undelivered(
    reader: LogReader, after_key: Key, limit: int
) -> list[tuple[Key, api.Incident]]:
    """Return the next incidents for the webhook, each with its `delivery_key`."""
    with open_snapshot(reader, 0) as database:
        key = max(after_key, read_settings(database, reader.configuration.band).delivered_key)
        clause = (
            "(delivery_frame, delivery_number) > (?, ?) AND state != 'suppressed' "
            "ORDER BY delivery_frame, delivery_number LIMIT ?"
        )
        rows = select_incidents(database, clause, *key, limit)
        found = describe_incidents(database, reader.configuration.band, rows)
        return [(row.delivery_key, item) for row, item in zip(rows, found, strict=True)]


def _build_filter(query: IncidentQuery, end_frame: int) -> tuple[str, list[object]]:
    frames, channels = query.frames, query.channels
    clause = (
        "hold_end_frame > ? AND start_frame < ? AND (end_frame > ? OR hold_end_frame > ?) "
        "AND first_channel < ? AND last_channel >= ? AND end_frame - start_frame >= ? "
        f"AND peak_score_tenths / 10.0 >= ? AND state IN ({', '.join('?' * len(query.states))})"
    )
    values: list[object] = [frames.start, frames.stop, frames.start, end_frame]
    values += [channels.stop, channels.start, query.min_frame_count, query.min_score, *query.states]
    if query.ongoing is not None:
        clause += " AND (hold_end_frame > ?) = ?"
        values += [end_frame, query.ongoing]
    return clause, values


def select_levels(band: Band, incident: Incident) -> LevelExtent:
    """Select a hopper's latest hops, and omit a licensee that shares the channels."""
    total = incident.totals
    frames, channels = range(total.start_frame, total.end_frame), sorted(total.channels)
    if not incident.is_hopping:
        return LevelExtent(channels, frames, omits_licensed=total.is_outside_area)
    return LevelExtent(
        channels, frames[-HOP_ORIGIN_FRAMES:], count_hop_frames(band), total.is_outside_area
    )


def _get_end_frame(database: sqlite3.Connection) -> int:
    position = read_position(database)
    assert position is not None
    return position.end_frame


def load_incident(database: sqlite3.Connection, incident_id: str) -> Incident:
    if not (incident := read_incident(database, ids.read_label(database, parse_key(incident_id)))):
        raise InputError(f"no incident has the id {incident_id}")
    return incident


def describe_incidents(
    database: sqlite3.Connection, band: Band, rows: list[Incident]
) -> list[api.Incident]:
    end_frame = _get_end_frame(database)
    return [
        api.Incident(
            *api.describe_extent(
                band,
                format_key(item.key),
                range(total.start_frame, total.end_frame),
                total.get_channel_range(),
            ),
            peak_score=total.peak_score_tenths / 10,
            alert_count=total.alert_count,
            active_frame_count=total.active_frame_count,
            ongoing=item.hold_end_frame > end_frame,
            recovered=total.recovered_frame_count > 0,
            state=item.state.name,
            suppressed_until=(
                band.format_time(frame) if (frame := item.state.suppressed_until_frame) else None
            ),
            suppressed_by=format_key(key) if (key := item.state.suppressed_by) else None,
            actions=list_actions(database, item.label),
            hop_channel_count=len(total.channels) if item.is_hopping else 0,
            end_uncertain=total.is_end_uncertain,
            single_receiver=rests_on_one_receiver(total.peak_supporter_count),
            outside_licence_area=total.is_outside_area,
        )
        for item in rows
        for total in [item.totals]
    ]
