"""Issued ids. Each has an anchor, which is a listing, and names the incident that now holds it.

No recovered map removes a listing, so merges and splits lose no id. An incident shows its oldest.
"""

import sqlite3
from collections.abc import Iterable
from typing import NamedTuple

from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.alerts import KEY_STEP
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.incidents.settings import Settings
from spectrum_watch.gateway.history.incidents.totals import HOP_CHANNEL
from spectrum_watch.gateway.history.licences import load_licensing

FIRST_HOPPING_NUMBER = 5_000_000
"""No alert has such a number. Recovery can move a hopping incident's id away from its first hop."""
UNQUEUED: Key = (0, 0)
"""The `delivery_key` of an incident that is not in the webhook's queue."""


class Anchor(NamedTuple):
    channel: int
    frame: int
    is_hopping: bool = False
    """Its id was issued for a hopping incident, and follows that if the listing is no hop."""
    served_end_frame: int = 0
    """The latest known end of that hopping incident, before regroupings."""


class IssuedId(NamedTuple):
    key: Key
    rank: int
    """The log frame in which it was issued, or 0 if it is imported, and 1 if it was merged then."""
    delivery_key: Key


def store_id(
    database: sqlite3.Connection, item: IssuedId, anchor: Anchor, label: int | None
) -> None:
    row = *item.key, item.rank, *item.delivery_key, *anchor, label
    database.execute("REPLACE INTO incident_ids VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", row)


def create_key(database: sqlite3.Connection, band: Band, anchor: Anchor) -> Key:
    """Return the id of the anchor's live alert, unless that is taken or `anchor` is a hop."""
    frame, number = anchor.frame, anchor.channel
    licensing = load_licensing(database, band, frame) if anchor.is_hopping else None
    if licensing and licensing.grouping_version >= 3:
        number += FIRST_HOPPING_NUMBER
    while read_anchor(database, (frame, number)):
        number += KEY_STEP
    return frame, number


def infer_anchor(key: Key) -> Anchor:
    """Return the anchor for which another gateway has issued `key`."""
    frame, number = key
    if number >= FIRST_HOPPING_NUMBER:
        return Anchor(number % KEY_STEP, frame, is_hopping=True)
    return Anchor(number, frame)


def read_anchor(database: sqlite3.Connection, key: Key) -> Anchor | None:
    query = (
        "SELECT channel, anchor_frame, is_hopping, served_end_frame FROM incident_ids "
        "WHERE id_frame = ? AND id_number = ?"
    )
    row = database.execute(query, key).fetchone()
    return Anchor(*row) if row else None


def read_label(database: sqlite3.Connection, key: Key) -> int | None:
    query = "SELECT label FROM incident_ids WHERE id_frame = ? AND id_number = ?"
    label: int | None = (database.execute(query, key).fetchone() or (None,))[0]
    return label


def find_oldest_id(database: sqlite3.Connection, label: int) -> IssuedId | None:
    row = database.execute(
        "SELECT id_frame, id_number, rank, delivery_frame, delivery_number FROM incident_ids "
        "WHERE label = ? ORDER BY rank, id_frame, id_number LIMIT 1",
        (label,),
    ).fetchone()
    return IssuedId(row[:2], row[2], row[3:]) if row else None


def write_delivery_key(database: sqlite3.Connection, key: Key, delivery_key: Key) -> None:
    database.execute(
        "UPDATE incident_ids SET delivery_frame = ?, delivery_number = ? "
        "WHERE id_frame = ? AND id_number = ?",
        delivery_key + key,
    )


def list_anchors(database: sqlite3.Connection, frames: range) -> list[tuple[int, int]]:
    """Return the channel and frame of each anchor in `frames`."""
    query = "SELECT channel, anchor_frame FROM incident_ids WHERE anchor_frame BETWEEN ? AND ?"
    return database.execute(query, (frames.start, frames.stop - 1)).fetchall()


def store_served_ends(database: sqlite3.Connection, labels: Iterable[int]) -> None:
    """Note the present ends of the hopping incidents `labels`, which are about to be regrouped."""
    database.executemany(
        "UPDATE incident_ids SET served_end_frame = max(served_end_frame, end_frame) "
        "FROM incidents WHERE incidents.label = ?1 AND incident_ids.label = ?1 AND is_hopping",
        [(label,) for label in labels],
    )


def locate_anchor(database: sqlite3.Connection, settings: Settings, anchor: Anchor) -> int | None:
    """Return the label of the incident that holds `anchor`, or else starts within the hold time.

    An imported anchor can precede its first listing. If the first hop of a hopping incident turns
    out to be a call, its id follows the later hops that it had, or without any the call.
    """
    frame, hold_end_frame = anchor.frame, settings.compute_hold_end(anchor.frame + 1)
    if anchor.is_hopping:
        label, idle_frame = _find_preceding(database, HOP_CHANNEL, frame)
        if frame < idle_frame:
            return label
        end_frame = max(hold_end_frame, anchor.served_end_frame)
        if (label := _find_following(database, HOP_CHANNEL, frame, end_frame)) is not None:
            return label
    for channel in anchor.channel, HOP_CHANNEL:
        label, idle_frame = _find_preceding(database, channel, frame)
        if label is not None and frame < settings.compute_hold_end(idle_frame):
            return label
    return _find_following(database, anchor.channel, frame, hold_end_frame)


def resolve_ids(
    database: sqlite3.Connection, settings: Settings, clause: str, *values: int
) -> set[int]:
    """Locate the ids that match `clause`. Return the labels that have gained or lost one."""
    query = (
        "SELECT id_frame, id_number, label, channel, anchor_frame, is_hopping, served_end_frame "
        f"FROM incident_ids WHERE {clause}"
    )
    changed = set()
    for id_frame, id_number, previous, *anchor in database.execute(query, values).fetchall():
        if (label := locate_anchor(database, settings, Anchor(*anchor))) != previous:
            statement = "UPDATE incident_ids SET label = ? WHERE id_frame = ? AND id_number = ?"
            database.execute(statement, (label, id_frame, id_number))
            changed |= {label, previous}
    return {label for label in changed if label is not None}


def _find_preceding(
    database: sqlite3.Connection, channel: int, frame: int
) -> tuple[int | None, int]:
    """Return the label and `idle_frame` of the last incident that had `channel` by `frame`."""
    label = _find_assignment(database, channel, "frame <= ? ORDER BY frame DESC", frame)
    query = (
        "SELECT idle_frame FROM incident_parts WHERE label = ? ORDER BY block_frame DESC LIMIT 1"
    )
    return label, (database.execute(query, (label,)).fetchone() or (0,))[0]


def _find_following(
    database: sqlite3.Connection, channel: int, frame: int, end_frame: int
) -> int | None:
    clause = "frame > ? AND frame < ? ORDER BY frame"
    return _find_assignment(database, channel, clause, frame, end_frame)


def _find_assignment(
    database: sqlite3.Connection, channel: int, clause: str, *frames: int
) -> int | None:
    query = (
        "SELECT label FROM incident_channels CROSS JOIN incident_parts USING (block_frame, slot) "
        f"WHERE channel = ? AND {clause} LIMIT 1"
    )
    label: int | None = (database.execute(query, (channel, *frames)).fetchone() or (None,))[0]
    return label
