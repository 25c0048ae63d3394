"""What the grouping pass reads besides maps: area claims, and the actions that affect grouping."""

import sqlite3
from collections import defaultdict
from typing import NamedTuple

from spectrum_watch.gateway.history.blocks import BLOCK_FRAMES, get_block_start
from spectrum_watch.gateway.history.level_indexer import AreaClaim


class Inputs(NamedTuple):
    claims: list[AreaClaim]
    pinned_anchors: list[tuple[int, int]]
    """The channel and frame of each listing that must not become a hop: its state was set."""
    suppressions: dict[int, list[tuple[int, bool]]]
    """By an action's frame, a channel of its incident, and whether that is suppressed for good."""


def read_inputs(database: sqlite3.Connection, frames: range, held_frame: int) -> Inputs:
    """`held_frame` is the start of the oldest held transmission, or else of `frames`."""
    claims = database.execute(
        "SELECT channel, start_frame, end_frame, alert_count FROM area_claims "
        "WHERE block_frame >= ? AND block_frame < ? AND end_frame > ?",
        (get_block_start(frames.start), frames.stop, frames.start),
    )
    anchors = database.execute(
        "SELECT channel, anchor_frame FROM incident_actions CROSS JOIN incident_ids "
        "USING (id_frame, id_number) WHERE state IS NOT NULL AND NOT was_hopping "
        "AND frame >= ? AND anchor_frame >= ? AND anchor_frame < ?",
        (held_frame, held_frame, frames.stop),
    )
    suppressions = defaultdict(list)
    for frame, channel, is_suppressed in database.execute(
        "SELECT frame, open_channel, state = 'suppressed' AND end_frame IS NULL "
        "FROM incident_actions WHERE frame >= ? AND frame < ? AND state IS NOT NULL "
        "AND open_channel IS NOT NULL ORDER BY rowid",
        (frames.start, frames.stop),
    ):
        suppressions[frame].append((channel, bool(is_suppressed)))
    decoded = [AreaClaim(row[0], row[1], row[2], row[3] or 0, row[3] is None) for row in claims]
    return Inputs(decoded, anchors.fetchall(), dict(suppressions))


def store_claim(database: sqlite3.Connection, claim: AreaClaim) -> None:
    """Store one row per block, or extend the row that `claim` continues.

    `is_lasting` is stored as a second row without an `alert_count`.
    """
    channel, start_frame, end_frame, alert_count, is_lasting = claim
    for block_frame in range(get_block_start(start_frame), end_frame, BLOCK_FRAMES):
        first, end = max(start_frame, block_frame), min(end_frame, block_frame + BLOCK_FRAMES)
        statement = (
            "UPDATE area_claims SET end_frame = ? "
            "WHERE block_frame = ? AND channel = ? AND end_frame = ?"
        )
        values = end, block_frame, channel, first
        if alert_count or not database.execute(statement, values).rowcount:
            row = block_frame, channel, first, end, alert_count
            rows = [row, (*row[:-1], None)] if is_lasting else [row]
            database.executemany("INSERT INTO area_claims VALUES (?, ?, ?, ?, ?)", rows)
        alert_count = 0
