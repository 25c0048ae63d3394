"""Officers' actions, and the state that they give an incident.

An action is stored with its id and with what the officer saw: the incident's channels, and whether
it was a hopping one. Recovery can move the id, but a suppression never covers more than that.
"""

import sqlite3
from itertools import pairwise
from typing import NamedTuple

from spectrum_watch import api
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.database import decode_blob, encode_blob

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
    """That of a suppression with a duration, which a later action can have shortened."""
    was_hopping: bool
    first_channel: int
    last_channel: int


def store_action(
    database: sqlite3.Connection,
    key: Key,
    action: api.SavedIncidentAction,
    end_frame: int | None,
    target: Target,
) -> None:
    row = (
        *(*key, action.frame, api.ACTION_STATES.get(action.action), end_frame, target.is_hopping),
        *(target.channels[0], target.channels[-1], target.open_channel, encode_blob(action)),
    )
    database.execute("INSERT INTO incident_actions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", row)


def list_actions(database: sqlite3.Connection, label: int) -> list[api.SavedIncidentAction]:
    rows = database.execute(f"SELECT data {_BY_LABEL} ORDER BY incident_actions.rowid", (label,))
    return [decode_blob(data, api.SavedIncidentAction) for (data,) in rows]


def list_state_actions(
    database: sqlite3.Connection, label: int, is_hopping: bool
) -> list[StateAction]:
    """Omit those on another kind of incident: a suppressed hopper must not hide a call."""
    query = f"SELECT {_COLUMNS} {_BY_LABEL} AND state IS NOT NULL AND was_hopping = ? ORDER BY 1"
    return [StateAction(*row) for row in database.execute(query, (label, is_hopping))]


def end_superseded(database: sqlite3.Connection, actions: list[StateAction]) -> int | None:
    """End each suppression at the next of one incident's `actions`. Return the earliest new end."""
    rows = [
        (later.frame, action.row_id)
        for action, later in pairwise(actions)
        if action.end_frame and later.frame < action.end_frame
    ]
    if not rows:
        return None
    database.executemany("UPDATE incident_actions SET end_frame = ? WHERE rowid = ?", rows)
    return rows[0][0]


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
