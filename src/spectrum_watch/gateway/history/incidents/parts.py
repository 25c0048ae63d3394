"""The stored parts, and the incident that had each channel over time."""

import sqlite3
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain

from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.incidents.totals import Part, Totals, sum_totals

PREFIX_PART_COUNT = 64
"""`sum_parts` caches a sum after this many parts, so its cost grows with the age of a change."""

Parts = dict[tuple[int, int], Part]
"""By block frame and slot."""


def read_parts(database: sqlite3.Connection, clause: str, *values: int) -> Parts:
    query = f"SELECT block_frame, slot, label, data FROM incident_parts WHERE {clause}"
    parts = {}
    for block_frame, slot, label, data in database.execute(query, values):
        parts[block_frame, slot] = part = decode_blob(data, Part)
        part.label = label
    return parts


def read_labels(database: sqlite3.Connection, block_frame: int, count: int) -> list[int]:
    """Return the labels of a block's first `count` slots."""
    query = "SELECT label FROM incident_parts WHERE block_frame = ? AND slot < ? ORDER BY slot"
    return [label for (label,) in database.execute(query, (block_frame, count))]


def list_assignment_frames(
    database: sqlite3.Connection, channels: range, frames: range
) -> list[int]:
    """Return those of `frames` in which an incident gained one of `channels`."""
    query = "SELECT frame FROM incident_channels WHERE channel = ? AND frame >= ? AND frame < ?"
    rows = (database.execute(query, (channel, frames.start, frames.stop)) for channel in channels)
    return sorted({frame for (frame,) in chain.from_iterable(rows)})


def replace_parts(database: sqlite3.Connection, old: Parts, new: Parts) -> None:
    _delete_prefix_sums(
        database, {(item.label, key[0]) for key, item in [*old.items(), *new.items()]}
    )
    old_rows, new_rows = _list_assignments(old), _list_assignments(new)
    statement = (
        "DELETE FROM incident_channels WHERE (channel, frame, block_frame, slot) = (?,?,?,?)"
    )
    database.executemany(statement, old_rows - new_rows)
    database.executemany("INSERT INTO incident_channels VALUES (?, ?, ?, ?)", new_rows - old_rows)
    statement = "DELETE FROM incident_parts WHERE block_frame = ? AND slot = ?"
    database.executemany(statement, old.keys() - new.keys())
    rows = [
        (*key, item.label, item.totals.idle_frame, encode_blob(item)) for key, item in new.items()
    ]
    database.executemany("REPLACE INTO incident_parts VALUES (?, ?, ?, ?, ?)", rows)


def relabel_parts(database: sqlite3.Connection, from_frame: int, labels: dict[int, int]) -> None:
    """Map the labels of all blocks from `from_frame` on at once, since two can be swapped."""
    _delete_prefix_sums(database, {(label, from_frame) for label in [*labels, *labels.values()]})
    query = "SELECT ?, block_frame, slot FROM incident_parts WHERE label = ? AND block_frame >= ?"
    rows = [
        row
        for old, new in labels.items()
        for row in database.execute(query, (new, old, from_frame))
    ]
    statement = "UPDATE incident_parts SET label = ? WHERE block_frame = ? AND slot = ?"
    database.executemany(statement, rows)


def merge_parts(database: sqlite3.Connection, block_frames: range) -> None:
    """Add the parts of blocks that can no longer change to their incidents' first parts."""
    clause, bounds = "block_frame >= ? AND block_frame < ?", (block_frames.start, block_frames.stop)
    query = f"SELECT DISTINCT label FROM incident_parts WHERE {clause} ORDER BY label"
    for (label,) in database.execute(query, bounds).fetchall():
        old = read_parts(database, "label = ? AND block_frame < ?", label, block_frames.stop)
        parts = [old[key] for key in sorted(old)]
        assignments = sorted({item for part in parts for item in part.assignments})
        totals = sum_totals(part.totals for part in parts)
        replace_parts(
            database, old, {min(old): Part(label, totals, parts[0].is_hopping, assignments)}
        )


def sum_parts(database: sqlite3.Connection, label: int) -> Part | None:
    """Return the sum of an incident's parts, or None if it has none."""
    block_frame, data = database.execute(
        "SELECT max(block_frame), data FROM incident_prefix_sums WHERE label = ?", (label,)
    ).fetchone()
    total = decode_blob(data, Part) if data else None
    parts = read_parts(
        database, "label = ? AND block_frame > ?", label, block_frame if data else -1
    )
    for count, key in enumerate(sorted(parts), 1):
        total = total or Part(label, Totals(), parts[key].is_hopping)
        total.totals.add_totals(parts[key].totals)
        if count % PREFIX_PART_COUNT == 0:
            row = label, key[0], encode_blob(total)
            database.execute("INSERT INTO incident_prefix_sums VALUES (?, ?, ?)", row)
    return total


def _delete_prefix_sums(database: sqlite3.Connection, starts: set[tuple[int, int]]) -> None:
    """`starts` has labels, each with a block in which its parts have changed."""
    statement = "DELETE FROM incident_prefix_sums WHERE label = ? AND block_frame >= ?"
    database.executemany(statement, starts)


def sum_by_label(parts: Iterable[Part]) -> defaultdict[int, Totals]:
    terms = defaultdict(list)
    for part in parts:
        terms[part.label].append(part.totals)
    return defaultdict(Totals, {label: sum_totals(items) for label, items in terms.items()})


def _list_assignments(parts: Parts) -> set[tuple[int, ...]]:
    return {(*item, *key) for key, part in parts.items() for item in part.assignments}
