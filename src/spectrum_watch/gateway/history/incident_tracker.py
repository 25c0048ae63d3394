"""Incidents as a function of the log: alerts grouped by channel and hold time, and their state.

An alert joins the oldest incident that has one of its unlicensed channels and was on the air within
the hold time of it. Otherwise it opens an incident, whose key is the alert's. Hops are grouped by
the same rule, as if they all had one channel.
"""

import sqlite3
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.blocks import Key, format_key, parse_key
from spectrum_watch.gateway.history.changes import Attachment
from spectrum_watch.gateway.history.detector import Violation
from spectrum_watch.gateway.history.hopping import HopFilter, Transmission
from spectrum_watch.gateway.history.incident_table import (
    Incident,
    read_settings,
    select_incidents,
    write_incident,
    write_settings,
)
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord

_HOP_CHANNEL = -1
_CHANNEL_CLAUSE = (
    "(log_frame, number) = (SELECT log_frame, number FROM incident_channels "
    "WHERE channel = ? AND frame BETWEEN ? AND ? ORDER BY frame {} LIMIT 1)"
)
_LAST_ON_CHANNEL, _FIRST_ON_CHANNEL = map(_CHANNEL_CLAUSE.format, ("DESC", "ASC"))


class IncidentTracker:
    """Updates the incidents in log order. `save` writes them."""

    def __init__(self, database: sqlite3.Connection, band: Band) -> None:
        self._database, self._band = database, band
        self._settings = read_settings(database)
        self._hold_frames = self._count_frames(self._settings.hold_s)
        self._live_hops = HopFilter(database, band, is_recovered=False)
        self._recovered_hops = HopFilter(database, band, is_recovered=True)
        self._changed: dict[Key, Incident] = {}
        self._latest: dict[int, list[Incident]] = {}
        """Caches the latest incident of each channel, if any, for live maps."""

    def save(self) -> None:
        for incident in self._changed.values():
            write_incident(self._database, incident)
        self._live_hops.save()
        self._recovered_hops.save()

    def add_attachment(self, frame: int, attachment: Attachment) -> None:
        settings = self._settings
        if attachment.incident_action:
            self._apply_action(frame, attachment.author, *attachment.incident_action)
        if attachment.incident_settings:
            settings.hold_s = attachment.incident_settings.hold_s
            self._hold_frames = self._count_frames(settings.hold_s)
        if attachment.delivered_incident_id:
            key = parse_key(attachment.delivered_incident_id)
            settings.delivered_key = max(settings.delivered_key, key)
        write_settings(self._database, settings)

    def add_record(
        self,
        record: MapRecord,
        alerts: Iterable[tuple[Key, Violation]],
        alerted_channels: set[int],
        *,
        is_recovered: bool,
    ) -> None:
        """`alerted_channels` includes unobservable ones, so an outage ends no incident."""
        frame, end_frame = record.frame, record.end_frame
        hops = self._recovered_hops if is_recovered else self._live_hops
        for item, is_hop in hops.advance(frame, end_frame):
            self._add_transmission(item, is_hop, is_recovered)
        for item, is_hop in () if is_recovered else self._recovered_hops.release_overdue(frame):
            self._add_transmission(item, is_hop, is_recovered=True)
        for key, violation in alerts:
            self._add_alert(key, violation, hops)
        if not alerted_channels:
            return
        scores = dict(zip(record.channels, record.score_tenths, strict=True))
        hold_end_frame, counted_keys = end_frame + self._hold_frames, set()
        for channel in alerted_channels:
            if held := hops.find_held(channel, frame):
                held.alerted_end_frame = end_frame
            incident = held.incident if held else self._find_incident(channel, frame, is_recovered)
            if incident is None:
                continue
            if hold_end_frame > incident.hold_end_frame:
                incident.hold_end_frame = hold_end_frame
            if (score := scores.get(channel)) is None:
                continue
            if score > incident.peak_score_tenths:
                incident.peak_score_tenths = score
            if incident.key not in counted_keys:
                counted_keys.add(incident.key)
                if end_frame > incident.end_frame:
                    incident.end_frame = end_frame
                incident.active_frame_count += 1
                incident.recovered |= is_recovered

    def _add_alert(self, key: Key, violation: Violation, hops: HopFilter) -> None:
        frame, channels = violation.frame, violation.unlicensed_channels
        start_frame, end_frame, listing_count = violation.outside_area or (frame, frame + 1, 0)
        extent = start_frame, end_frame, frame + 1 + self._hold_frames, channels[0], channels[-1]
        part = Incident(key, *extent, violation.score_tenths, 1, active_frame_count=listing_count)
        for channel in channels:
            if held := hops.find_held(channel, frame):
                _extend_incident(held.incident, part)
                hops.add_channels(held, channels, frame)
                return
        owners = [self._find_incident(channel, frame, hops.is_recovered) for channel in channels]
        if not (violation.outside_area or all(owners)):
            # A hop beside an incident must not widen it: in time it would absorb its neighbours.
            new = [channel for channel, owner in zip(channels, owners, strict=True) if not owner]
            if hops.hold_if_hopping(_select_channels(part, new) if any(owners) else part, new):
                if len(new) == len(channels):
                    return
                channels, owners = sorted({*channels} - {*new}), list(filter(None, owners))
                part = _select_channels(part, channels)
        self._add_part(part, frame, channels, owners)

    def _add_transmission(self, item: Transmission, is_hop: bool, is_recovered: bool) -> None:
        part, channels = item.incident, [_HOP_CHANNEL] if is_hop else item.channels
        owners = [
            self._find_incident(channel, part.start_frame, is_recovered) for channel in channels
        ]
        if is_hop and not any(owners):
            part.hop_channels = bytearray(self._band.channel_count // 8 + 1)
        incident = self._add_part(part, part.start_frame, channels, owners)
        if incident.hop_channels:
            for channel in item.channels:
                incident.hop_channels[channel >> 3] |= 1 << (channel & 7)

    def _add_part(
        self, part: Incident, frame: int, channels: list[int], owners: Sequence[Incident | None]
    ) -> Incident:
        """Add `part` to the oldest incident that its `channels` have, or open it as a new one."""
        incident = owners[0] if len(owners) == 1 else _get_oldest(owners)
        if incident is None:
            incident = self._changed[part.key] = part
            self._apply_suppression(incident, frame)
        elif not _extend_incident(incident, part) and all(owners):
            return incident
        write_incident(self._database, incident)
        for channel in channels:
            row = channel, frame, *incident.key
            self._database.execute("REPLACE INTO incident_channels VALUES (?, ?, ?, ?)", row)
            self._latest.pop(channel, None)
        return incident

    def _apply_suppression(self, incident: Incident, frame: int) -> None:
        """A suppressed hopper spans many channels, and must not hide a carrier on one of them."""
        clause = "suppressed_until_frame > ? AND first_channel <= ? AND last_channel >= ?"
        values = frame, incident.first_channel, incident.last_channel
        rules = select_incidents(self._database, clause, *values)
        is_hopping = bool(incident.hop_channels)
        if rule := _get_oldest(item for item in rules if bool(item.hop_channels) == is_hopping):
            incident.state, incident.suppressed_by = "suppressed", format_key(rule.key)

    def _find_incident(self, channel: int, frame: int, is_recovered: bool) -> Incident | None:
        """Return the channel's last incident before `frame`, else its next, if within the hold."""
        if is_recovered:
            candidates = self._load_incidents(_LAST_ON_CHANNEL, channel, 0, frame)
            later_frames = frame + 1, frame + self._hold_frames
            candidates += self._load_incidents(_FIRST_ON_CHANNEL, channel, *later_frames)
        else:
            if channel not in self._latest:
                self._latest[channel] = self._load_incidents(
                    _LAST_ON_CHANNEL, channel, 0, FRAME_LIMIT
                )
            candidates = self._latest[channel]
        for incident in candidates:
            if frame < incident.hold_end_frame:
                return incident
        return None

    def _apply_action(
        self, frame: int, author: str, incident_id: str, action: api.IncidentAction
    ) -> None:
        """An action saved before hops were grouped can name one. Its group keeps only the entry."""
        key, time = parse_key(incident_id), self._band.format_time(frame)
        named = self._load_incidents("log_frame = ? AND number = ?", *key)
        for incident in named or self._load_incidents(_LAST_ON_CHANNEL, _HOP_CHANNEL, 0, key[0]):
            saved = api.SavedIncidentAction(frame, time, author, action.action, action.note)
            incident.actions += (saved,)
            if named and action.action in api.ACTION_STATES:
                incident.state, incident.suppressed_by = api.ACTION_STATES[action.action], None
                incident.suppressed_until_frame = (
                    frame + self._count_frames(action.duration_s) if action.duration_s else None
                )
            write_incident(self._database, incident)

    def _load_incidents(self, clause: str, *values: object) -> list[Incident]:
        stored = select_incidents(self._database, clause, *values)
        return [self._changed.setdefault(item.key, item) for item in stored]

    def _count_frames(self, duration_s: float) -> int:
        return max(1, round(duration_s * 1000 / self._band.frame_period_ms))


def _select_channels(part: Incident, channels: list[int]) -> Incident:
    """Return an alert's part on `channels`, with a key that no other alert can have."""
    key = part.key[0], part.key[1] + channels[0] - part.first_channel
    return replace(part, key=key, first_channel=channels[0], last_channel=channels[-1])


def _get_oldest(incidents: Iterable[Incident | None]) -> Incident | None:
    return min(filter(None, incidents), key=lambda item: item.key, default=None)


def _extend_incident(incident: Incident, part: Incident) -> bool:
    """Add `part` to `incident`, and return whether that moved its start or widened its channels."""
    incident.alert_count += part.alert_count
    incident.active_frame_count += part.active_frame_count
    incident.recovered |= part.recovered
    incident.end_frame = max(incident.end_frame, part.end_frame)
    incident.hold_end_frame = max(incident.hold_end_frame, part.hold_end_frame)
    incident.peak_score_tenths = max(incident.peak_score_tenths, part.peak_score_tenths)
    if (
        part.start_frame >= incident.start_frame
        and incident.first_channel <= part.first_channel
        and part.last_channel <= incident.last_channel
    ):
        return False
    incident.start_frame = min(incident.start_frame, part.start_frame)
    incident.first_channel = min(incident.first_channel, part.first_channel)
    incident.last_channel = max(incident.last_channel, part.last_channel)
    return True
