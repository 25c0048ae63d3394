"""Officers' actions, and the state that they give an incident.

An action is stored with its id and with what the officer saw: the incident's channels, and whether
it was a hopping one. Recovery can move the id, but a suppression never covers more than that.
"""

import sqlite3
from collections import defaultdict
from typing import NamedTuple

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.blocks import Key, parse_key
from spectrum_watch.gateway.history.changes import decode_attachment
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.incidents.settings import count_frames

_COLUMNS = (
    "incident_actions.rowid, id_frame, id_number, frame, state, end_frame, was_hopping, "
    "first_channel, last_channel"
)
_BY_LABEL = (
    "FROM incident_ids CROSS JOIN incident_actions USING (id_frame, id_number) WHERE label = ?"
)


class Target(NamedTuple):
    """An incident as it was at an action."""

    is_hopping: bool
    channels: range
    open_channel: int | None
    """One of the channels that it had, if it was ongoing."""


class State(NamedTuple):
    name: api.IncidentState = "new"
    suppressed_by: Key | None = None
    suppressed_until_frame: int | None = None
    """A listing from this frame on makes it new again."""


class StateAction(NamedTuple):
    row_id: int
    id_frame: int
    id_number: int
    frame: int
    state: api.IncidentState
    end_frame: int | None
    """That of a suppression with a duration, or the frame of its incident's next action."""
    was_hopping: bool
    first_channel: int
    last_channel: int


def store_action(
    database: sqlite3.Connection,
    band: Band,
    key: Key,
    action: api.SavedIncidentAction,
    target: Target,
) -> None:
    end_frame = _compute_ordered_end(band, action)
    row = (
        *(*key, action.frame, api.ACTION_STATES.get(action.action), end_frame, target.is_hopping),
        *(target.channels[0], target.channels[-1], target.open_channel, encode_blob(action)),
    )
    database.execute("INSERT INTO incident_actions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", row)


def _compute_ordered_end(band: Band, action: api.SavedIncidentAction) -> int | None:
    return action.frame + count_frames(band, action.duration_s) if action.duration_s else None


def restore_durations(database: sqlite3.Connection) -> None:
    """Copy each suppression's duration from its change. Release 1.0.0 indexed only its end."""
    source = "FROM incident_actions WHERE end_frame IS NOT NULL"
    query = f"SELECT frame, attachment FROM changes WHERE frame IN (SELECT frame {source})"
    durations_s = defaultdict(list)
    for frame, data in database.execute(f"{query} ORDER BY rowid"):
        if (change := decode_attachment(data).incident_action) and change[1].duration_s:
            durations_s[*parse_key(change[0]), frame].append(change[1].duration_s)
    query = f"SELECT rowid, data, id_frame, id_number, frame {source} ORDER BY rowid DESC"
    for row_id, data, *key in database.execute(query).fetchall():
        action = decode_blob(data, api.SavedIncidentAction)
        action.duration_s = durations_s[tuple(key)].pop()
        statement = "UPDATE incident_actions SET data = ? WHERE rowid = ?"
        database.execute(statement, (encode_blob(action), row_id))


def list_actions(database: sqlite3.Connection, label: int) -> list[api.SavedIncidentAction]:
    rows = database.execute(f"SELECT data {_BY_LABEL} ORDER BY incident_actions.rowid", (label,))
    return [decode_blob(data, api.SavedIncidentAction) for (data,) in rows]


def list_state_actions(
    database: sqlite3.Connection, label: int, is_hopping: bool
) -> list[StateAction]:
    """Omit those on another kind of incident: a suppressed hopper must not hide a call."""
    query = f"SELECT {_COLUMNS} {_BY_LABEL} AND state IS NOT NULL AND was_hopping = ? ORDER BY 1"
    return [StateAction(*row) for row in database.execute(query, (label, is_hopping))]


def update_suppression_ends(
    database: sqlite3.Connection, band: Band, label: int, is_hopping: bool
) -> list[tuple[StateAction, int]]:
    """End each suppression as ordered, or at the next action that its incident has now.

    A merge can be temporary, so an end can also move back. An action on another kind of incident
    follows only those on its own id. Return the changed actions as they were, with their new ends.
    """
    query = f"SELECT data, {_COLUMNS} {_BY_LABEL} AND state IS NOT NULL ORDER BY 2 DESC"
    next_frames: dict[Key | None, int] = {}
    changes = []
    for data, *columns in database.execute(query, (label,)).fetchall():
        action = StateAction(*columns)
        group = None if action.was_hopping == is_hopping else (action.id_frame, action.id_number)
        if end_frame := _compute_ordered_end(band, decode_blob(data, api.SavedIncidentAction)):
            end_frame = min(end_frame, next_frames.get(group, end_frame))
            if end_frame != action.end_frame:
                statement = "UPDATE incident_actions SET end_frame = ? WHERE rowid = ?"
                database.execute(statement, (end_frame, action.row_id))
                changes.append((action, end_frame))
        next_frames[group] = action.frame
    return changes


def find_suppression(
    database: sqlite3.Connection, frame: int, channels: range, is_hopping: bool
) -> StateAction | None:
    """Return the longest suppression with a duration that covers `channels` in `frame`."""
    row = database.execute(
        f"SELECT {_COLUMNS} FROM incident_actions INDEXED BY suppressions "
        "WHERE end_frame > ? AND frame <= ? AND first_channel <= ? AND last_channel >= ? "
        "AND was_hopping = ? ORDER BY end_frame DESC, 1 LIMIT 1",
        (frame, frame, channels[0], channels[-1], is_hopping),
    ).fetchone()
    return StateAction(*row) if row else None


def compute_state(
    database: sqlite3.Connection,
    actions: list[StateAction],
    frames: range,
    channels: range,
    is_hopping: bool,
) -> State:
    """`channels` of a hopping incident is that of its first hop, since it keeps gaining more."""
    source: StateAction | None
    if actions:
        source = actions[-1]
        if source.state != "suppressed":
            return State(source.state)
        if not (
            is_hopping or source.first_channel <= channels[0] <= channels[-1] <= source.last_channel
        ):
            return State()
    else:
        source = find_suppression(database, frames.start, channels, is_hopping)
    while source and source.end_frame and source.end_frame < frames.stop:
        source = find_suppression(database, source.end_frame, channels, is_hopping)
    if source is None:
        return State()
    source_key = None if source in actions else (source.id_frame, source.id_number)
    return State("suppressed", source_key, source.end_frame)
