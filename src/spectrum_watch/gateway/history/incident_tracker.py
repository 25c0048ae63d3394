"""Incidents as a function of the log: alerts grouped by channel and hold time, and their state.

An alert joins the oldest incident that has one of its unlicensed channels and was on the air within
the hold time of it. Otherwise it opens an incident, whose key is the alert's.
"""

import sqlite3
from collections.abc import Iterable

import msgspec

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.blocks import Key, format_key, parse_key
from spectrum_watch.gateway.history.changes import Attachment
from spectrum_watch.gateway.history.detector import Violation
from spectrum_watch.protocol.records import MapRecord

DEFAULT_HOLD_S = 10.0


class Settings(msgspec.Struct, array_like=True):
    hold_s: float = DEFAULT_HOLD_S
    delivered_key: Key = (0, 0)
    """The webhook has accepted every incident up to this one."""


class Incident(msgspec.Struct, array_like=True):
    key: Key
    start_frame: int
    end_frame: int
    hold_end_frame: int
    """The first frame in which an alert no longer joins it."""
    first_channel: int
    last_channel: int
    peak_score_tenths: int = 0
    alert_count: int = 0
    state: api.IncidentState = "new"
    suppressed_until_frame: int | None = None
    suppressed_by: str | None = None
    active_frame_count: int = 0
    recovered: bool = False
    actions: list[api.SavedIncidentAction] = []


_COLUMN_FIELDS = slice(1, 10)
"""The fields that the table repeats as columns, after the key."""
_decode_incident = msgspec.msgpack.Decoder(Incident).decode


def select_incidents(database: sqlite3.Connection, clause: str, *values: object) -> list[Incident]:
    rows = database.execute(f"SELECT data FROM incidents WHERE {clause}", values)
    return [_decode_incident(data) for (data,) in rows]


def read_settings(database: sqlite3.Connection) -> Settings:
    row = database.execute("SELECT data FROM incident_settings").fetchone()
    return msgspec.msgpack.decode(row[0], type=Settings) if row else Settings()


class IncidentTracker:
    """Updates the incidents in log order. `save` writes them."""

    def __init__(self, database: sqlite3.Connection, band: Band) -> None:
        self._database, self._band = database, band
        self._settings = read_settings(database)
        self._hold_frames = self._count_frames(self._settings.hold_s)
        self._changed: dict[Key, Incident] = {}
        self._latest: dict[int, list[Incident]] = {}
        """Caches the latest incident of each channel, if any, for live maps."""

    def save(self) -> None:
        for incident in self._changed.values():
            self._write(incident)

    def add_attachment(self, frame: int, attachment: Attachment) -> None:
        settings = self._settings
        if attachment.incident_action:
            incident_id, action = attachment.incident_action
            for incident in self._load("log_frame = ? AND number = ?", *parse_key(incident_id)):
                self._apply_action(incident, frame, attachment.author, action)
        if attachment.incident_settings:
            settings.hold_s = attachment.incident_settings.hold_s
            self._hold_frames = self._count_frames(settings.hold_s)
        if attachment.delivered_incident_id:
            key = parse_key(attachment.delivered_incident_id)
            settings.delivered_key = max(settings.delivered_key, key)
        data = msgspec.msgpack.encode(settings)
        self._database.execute("REPLACE INTO incident_settings VALUES (0, ?)", (data,))

    def add_record(
        self,
        record: MapRecord,
        alerts: Iterable[tuple[Key, Violation]],
        alerted_channels: set[int],
        *,
        is_recovered: bool,
    ) -> None:
        """`alerted_channels` includes unobservable ones, so an outage ends no incident."""
        for key, violation in alerts:
            self._add_alert(key, violation, is_recovered)
        if not alerted_channels:
            return
        scores = dict(zip(record.channels, record.score_tenths, strict=True))
        frame, end_frame, counted_keys = record.frame, record.end_frame, set()
        hold_end_frame = end_frame + self._hold_frames
        for channel in alerted_channels:
            if (incident := self._find(channel, frame, is_recovered)) is None:
                continue
            if hold_end_frame > incident.hold_end_frame:
                incident.hold_end_frame = hold_end_frame
            if channel not in scores:
                continue
            if scores[channel] > incident.peak_score_tenths:
                incident.peak_score_tenths = scores[channel]
            if incident.key not in counted_keys:
                counted_keys.add(incident.key)
                incident.end_frame = max(incident.end_frame, end_frame)
                incident.active_frame_count += 1
                incident.recovered |= is_recovered

    def _add_alert(self, key: Key, violation: Violation, is_recovered: bool) -> None:
        frame, channels = violation.frame, violation.unlicensed_channels
        first, last = channels[0], channels[-1]
        frames = self._get_frames(violation)
        owners = [self._find(channel, frame, is_recovered) for channel in channels]
        incident = min(filter(None, owners), key=lambda item: item.key, default=None)
        if incident is None:
            incident = Incident(key, frames.start, frames.stop, frames.stop, first, last)
            self._changed[key] = incident
            clause = "suppressed_until_frame > ? AND first_channel <= ? AND last_channel >= ?"
            if rules := select_incidents(self._database, clause, frame, first, last):
                incident.state = "suppressed"
                incident.suppressed_by = format_key(min(item.key for item in rules))
        incident.alert_count += 1
        incident.end_frame = max(incident.end_frame, frames.stop)
        incident.hold_end_frame = max(incident.hold_end_frame, frame + 1 + self._hold_frames)
        incident.peak_score_tenths = max(incident.peak_score_tenths, violation.score_tenths)
        extent = incident.start_frame, incident.first_channel, incident.last_channel
        widened = min(extent[0], frames.start), min(extent[1], first), max(extent[2], last)
        if widened != extent or None in owners:
            incident.start_frame, incident.first_channel, incident.last_channel = widened
            self._write(incident)
            for channel in channels:
                row = channel, frame, *incident.key
                self._database.execute("REPLACE INTO incident_channels VALUES (?, ?, ?, ?)", row)
                self._latest.pop(channel, None)

    def _get_frames(self, violation: Violation) -> range:
        """An alert on a licence's area follows the frames whose levels were measured."""
        if not violation.is_outside_area:
            return range(violation.frame, violation.frame + 1)
        query = "SELECT min(end_frame) FROM level_segments WHERE channel = ? AND end_frame > ?"
        start_frame = violation.start_frame
        row = self._database.execute(query, (violation.first_channel, start_frame)).fetchone()
        return range(start_frame, row[0])

    def _find(self, channel: int, frame: int, is_recovered: bool) -> Incident | None:
        """Return the channel's last incident before `frame`, else its next, if within the hold."""
        clause = (
            "(log_frame, number) = (SELECT log_frame, number FROM incident_channels "
            "WHERE channel = ? AND frame BETWEEN ? AND ? ORDER BY frame {} LIMIT 1)"
        )
        if is_recovered:
            candidates = self._load(clause.format("DESC"), channel, 0, frame)
            later_frames = frame + 1, frame + self._hold_frames
            candidates += self._load(clause.format("ASC"), channel, *later_frames)
        else:
            if channel not in self._latest:
                self._latest[channel] = self._load(clause.format("DESC"), channel, 0, frame)
            candidates = self._latest[channel]
        for incident in candidates:
            if frame < incident.hold_end_frame:
                return incident
        return None

    def _apply_action(
        self, incident: Incident, frame: int, author: str, action: api.IncidentAction
    ) -> None:
        time = self._band.format_time(frame)
        saved = api.SavedIncidentAction(frame, time, author, action.action, action.note)
        incident.actions.append(saved)
        if action.action in api.ACTION_STATES:
            incident.state, incident.suppressed_by = api.ACTION_STATES[action.action], None
            incident.suppressed_until_frame = (
                frame + self._count_frames(action.duration_s) if action.duration_s else None
            )
        self._write(incident)

    def _load(self, clause: str, *values: object) -> list[Incident]:
        stored = select_incidents(self._database, clause, *values)
        return [self._changed.setdefault(item.key, item) for item in stored]

    def _write(self, incident: Incident) -> None:
        columns = msgspec.structs.astuple(incident)[_COLUMN_FIELDS]
        row = *incident.key, *columns, msgspec.msgpack.encode(incident)
        self._database.execute(f"REPLACE INTO incidents VALUES ({', '.join('?' * len(row))})", row)

    def _count_frames(self, duration_s: float) -> int:
        return max(1, round(duration_s * 1000 / self._band.frame_period_ms))
