"""The index's rows of incidents and their settings."""

import sqlite3
from bisect import bisect_right
from itertools import pairwise
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.migrations.issued_ids.hold_times import HoldTimes
from spectrum_watch.protocol.records import FRAME_LIMIT

DEFAULT_HOLD_S = 10.0

_get_start_frame = attrgetter("start_frame")


class Settings(msgspec.Struct, array_like=True):
    hold_s: float = DEFAULT_HOLD_S
    hold_changes: list[tuple[int, int]] = []
    """`HoldTimes.changes`."""


class Span(msgspec.Struct, array_like=True, gc=False):
    """Listings that are under the hold time apart, so that no recovered map can separate them."""

    start_frame: int
    end_frame: int
    hold_end_frame: int
    """The first frame in which an alert no longer joins it. The next span continues its hold."""
    channels: set[int]
    alert_count: int = 0
    recovered: bool = False
    """Whether a recovered map lists it."""
    is_outside_area: bool = False

    def copy_extent(self) -> "Span":
        """Return a span of the same frames and channels, without alerts or counted listings."""
        return Span(self.start_frame, self.end_frame, self.hold_end_frame, set(self.channels))

    def add_part(self, part: "Span") -> None:
        self.start_frame = min(self.start_frame, part.start_frame)
        self.end_frame = max(self.end_frame, part.end_frame)
        self.hold_end_frame = max(self.hold_end_frame, part.hold_end_frame)
        self.channels |= part.channels
        self.alert_count += part.alert_count
        self.recovered |= part.recovered
        self.is_outside_area |= part.is_outside_area


class Suppression(msgspec.Struct, array_like=True, gc=False):
    """The frames of a `suppress` with a duration, and the incident's channels at that action."""

    start_frame: int
    end_frame: int
    first_channel: int
    last_channel: int


class Incident(msgspec.Struct, array_like=True, gc=False):
    key: Key
    spans: list[Span]
    """In frame order. Only unobserved frames connect one to the next."""
    opening_frame: int
    """If the incident is split, the part with this frame keeps the key and the actions."""
    delivery_key: Key
    """Its position in the webhook's queue."""
    anchor: tuple[int, int]
    """The channel and frame of its first listing when it got its key."""
    is_hopping: bool = False
    state: api.IncidentState = "new"
    actions: tuple[api.SavedIncidentAction, ...] = ()
    suppressions: tuple[Suppression, ...] = ()
    """Includes those that a later action ended: they still cover recovered frames."""
    suppressed_by: Key | None = None
    suppressed_until_frame: int | None = None
    """A listing from this frame on makes it new again."""
    hop_end_frame: int = 0
    """If a held transmission opened it, the `end_frame` from which that is too long for a hop."""

    @property
    def may_be_hop(self) -> bool:
        """Whether only unobserved frames have kept it out of the hopping incident."""
        return self.end_frame < self.hop_end_frame

    @property
    def start_frame(self) -> int:
        return self.spans[0].start_frame

    @property
    def end_frame(self) -> int:
        return self.spans[-1].end_frame

    @property
    def hold_end_frame(self) -> int:
        return self.spans[-1].hold_end_frame

    def sum_spans(self) -> Span:
        total = replace(self.spans[0], channels=set(self.spans[0].channels))
        for span in self.spans[1:]:
            total.add_part(span)
        return total

    def get_channel_range(self) -> range:
        channels = self.sum_spans().channels
        return range(min(channels), max(channels) + 1)

    def end_suppressions(self, end_frame: int) -> None:
        self.suppressions = tuple(
            replace(item, end_frame=min(item.end_frame, end_frame)) for item in self.suppressions
        )

    def find_span_index(self, frame: int) -> int:
        """Return the index of the last span that starts by `frame`, or 0."""
        return max(bisect_right(self.spans, frame, key=_get_start_frame) - 1, 0)


def insert_span(spans: list[Span], part: Span, hold: HoldTimes) -> None:
    """Add `part` to `spans`, and merge those that are under the hold time apart."""
    index = bisect_right(spans, part.start_frame, key=_get_start_frame)
    if index and part.start_frame < hold.compute_end_frame(spans[index - 1].end_frame):
        index -= 1
        spans[index].add_part(part)
    else:
        spans.insert(index, part)
    span = spans[index]
    while index + 1 < len(spans) and (
        spans[index + 1].start_frame < hold.compute_end_frame(span.end_frame)
    ):
        span.add_part(spans.pop(index + 1))
    for earlier, later in pairwise(spans[max(index - 1, 0) :]):
        later.hold_end_frame = max(later.hold_end_frame, earlier.hold_end_frame)
        earlier.hold_end_frame = min(earlier.hold_end_frame, later.start_frame + 1)


def decode_incident(data: bytes) -> Incident:
    return decode_blob(data, Incident)


def select_incidents(database: sqlite3.Connection, clause: str, *values: object) -> list[Incident]:
    rows = database.execute(f"SELECT data FROM incidents WHERE {clause}", values)
    return [decode_incident(data) for (data,) in rows]


def resolve_alias(database: sqlite3.Connection, key: Key) -> Key:
    """Return the key of the incident into which `key` was merged, or `key`."""
    query = (
        "SELECT target_frame, target_number FROM incident_aliases WHERE (frame, number) = (?, ?)"
    )
    while row := database.execute(query, key).fetchone():
        key = row
    return key


class IncidentTable:
    """The indexer's write-back cache of incidents, and the incident of each channel over time."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self.database = database
        self._loaded: dict[Key, Incident] = {}
        self._latest: dict[int, Incident | None] = {}

    def write_loaded(self) -> None:
        for incident in self._loaded.values():
            self.write_incident(incident)

    def write_incident(self, incident: Incident) -> None:
        self._loaded[incident.key] = incident
        suppression_end_frame = max(
            (item.end_frame for item in incident.suppressions), default=None
        )
        row = (
            *incident.key,
            *(incident.hold_end_frame, incident.state, suppression_end_frame),
            encode_blob(incident),
        )
        self.database.execute(f"REPLACE INTO incidents VALUES ({', '.join('?' * len(row))})", row)

    def load_incident(self, key: Key) -> Incident | None:
        if key in self._loaded:
            return self._loaded[key]
        key = resolve_alias(self.database, key)
        return next(iter(self.load_incidents("log_frame = ? AND number = ?", *key)), None)

    def load_incidents(self, clause: str, *values: object) -> list[Incident]:
        """`clause` sees each incident as it was last written."""
        stored = select_incidents(self.database, clause, *values)
        return [self._loaded.setdefault(item.key, item) for item in stored]

    def replace_with_alias(self, key: Key, target_key: Key) -> None:
        del self._loaded[key]
        self._latest.clear()
        self.database.execute("DELETE FROM incidents WHERE log_frame = ? AND number = ?", key)
        self.add_alias(key, target_key)

    def add_alias(self, key: Key, target_key: Key) -> None:
        self.database.execute("INSERT INTO incident_aliases VALUES (?, ?, ?, ?)", key + target_key)

    def assign_channel(self, channel: int, frame: int, key: Key) -> None:
        row = channel, frame, *key
        self.database.execute("REPLACE INTO incident_channels VALUES (?, ?, ?, ?)", row)
        self._latest.pop(channel, None)

    def unassign_channel(self, channel: int, frames: range) -> None:
        statement = "DELETE FROM incident_channels WHERE channel = ? AND frame >= ? AND frame < ?"
        self.database.execute(statement, (channel, frames.start, frames.stop))
        self._latest.pop(channel, None)

    def list_assignments(self, channel: int, frames: range) -> list[tuple[int, Incident]]:
        """Return each of `frames` in which `channel` was assigned, with the incident."""
        rows = self.database.execute(
            "SELECT frame, log_frame, number FROM incident_channels "
            "WHERE channel = ? AND frame >= ? AND frame < ? ORDER BY frame",
            (channel, frames.start, frames.stop),
        ).fetchall()
        return [(row[0], incident) for row in rows if (incident := self.load_incident(row[1:]))]

    def find_previous(self, channel: int, frame: int) -> Incident | None:
        """Return the last incident that `channel` was assigned to by `frame`."""
        key = self.database.execute(
            "SELECT log_frame, number FROM incident_channels "
            "WHERE channel = ? AND frame <= ? ORDER BY frame DESC LIMIT 1",
            (channel, frame),
        ).fetchone()
        return self.load_incident(key) if key else None

    def find_latest(self, channel: int) -> Incident | None:
        if channel not in self._latest:
            self._latest[channel] = self.find_previous(channel, FRAME_LIMIT)
        return self._latest[channel]


def read_settings(database: sqlite3.Connection) -> Settings:
    row = database.execute("SELECT data FROM incident_settings").fetchone()
    return decode_blob(row[0], Settings) if row else Settings()


def write_settings(database: sqlite3.Connection, settings: Settings) -> None:
    database.execute("REPLACE INTO incident_settings VALUES (0, ?)", (encode_blob(settings),))
