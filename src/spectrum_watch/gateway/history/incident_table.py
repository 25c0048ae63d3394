"""The index's rows of incidents and their settings."""

import sqlite3

import msgspec

from spectrum_watch import api
from spectrum_watch.gateway.history.blocks import Key

DEFAULT_HOLD_S = 10.0


class Settings(msgspec.Struct, array_like=True):
    hold_s: float = DEFAULT_HOLD_S
    delivered_key: Key = (0, 0)
    """The webhook has accepted every incident up to this one."""


class Incident(msgspec.Struct, array_like=True, gc=False):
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
    actions: tuple[api.SavedIncidentAction, ...] = ()
    hop_channels: bytearray | None = None
    """A bitmap, if this incident groups hops."""


_COLUMN_FIELDS = slice(1, 10)
"""The fields that the table repeats as columns, after the key."""
decode_incident = msgspec.msgpack.Decoder(Incident).decode


def select_incidents(database: sqlite3.Connection, clause: str, *values: object) -> list[Incident]:
    rows = database.execute(f"SELECT data FROM incidents WHERE {clause}", values)
    return [decode_incident(data) for (data,) in rows]


def write_incident(database: sqlite3.Connection, incident: Incident) -> None:
    columns = msgspec.structs.astuple(incident)[_COLUMN_FIELDS]
    row = *incident.key, *columns, msgspec.msgpack.encode(incident)
    database.execute(f"REPLACE INTO incidents VALUES ({', '.join('?' * len(row))})", row)


def read_settings(database: sqlite3.Connection) -> Settings:
    row = database.execute("SELECT data FROM incident_settings").fetchone()
    return msgspec.msgpack.decode(row[0], type=Settings) if row else Settings()


def write_settings(database: sqlite3.Connection, settings: Settings) -> None:
    data = msgspec.msgpack.encode(settings)
    database.execute("REPLACE INTO incident_settings VALUES (0, ?)", (data,))
