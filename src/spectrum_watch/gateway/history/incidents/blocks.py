"""Runs the grouping pass again over the blocks whose maps or area claims have changed.

A rerun starts at the earliest such block. It goes on until its state equals the stored state of the
next block, or to the log's end. Until then its output is only staged, so the published parts are
always those of one pass. Its speed is limited in log frames, so all gateways agree.
"""

import sqlite3
from collections.abc import Iterator
from itertools import takewhile
from typing import NamedTuple

import msgspec

from spectrum_watch.gateway.history.blocks import get_block_start, get_record_block
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.incidents.grouping import (
    BlockState,
    Context,
    GroupingPass,
    PassState,
    start_block,
)
from spectrum_watch.gateway.history.incidents.inputs import read_inputs
from spectrum_watch.gateway.history.incidents.parts import Parts, read_labels
from spectrum_watch.gateway.history.incidents.totals import Part
from spectrum_watch.gateway.history.recovered import iterate_best_records
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord, Status

CREDIT_PER_FRAME, CREDIT_PER_RECOVERED_MAP, CREDIT_PER_CLAIMING_REPORT = 8, 4, 800
"""Credit is the number of maps that reruns may read.

A level report with area claims can cost a block. Reports come once a second at any frame period.
"""
MAX_CREDIT = 8000
"""Bounds the work at one log position, and so the delay of live alerts."""
RESERVED_CREDIT = 4000
"""Is used only while no frame awaits recovery, so that the final result is not delayed."""
BLOCK_COST, INSUFFICIENT_RECORDS_PER_CREDIT = 50, 4


class RerunState(msgspec.Struct, array_like=True):
    credit: int = MAX_CREDIT
    next_block: PassState | None = None
    """Where the staged rerun continues."""


class Rerun(NamedTuple):
    """A finished rerun, whose block states are already stored."""

    block_frames: range
    held_frame: int
    """The first frame of a listing in `parts`."""
    parts: Parts
    labels: dict[int, int]
    """The new label of each incident that continues in the later blocks, if it has changed."""
    head: PassState | None
    """The newest block, if the rerun reached the log's end."""


def write_block_state(database: sqlite3.Connection, block: PassState) -> None:
    row = block.block_frame, block.state.end_frame, encode_blob(block.state)
    database.execute("REPLACE INTO incident_blocks VALUES (?, ?, ?)", row)


def find_block(database: sqlite3.Connection, frame: int) -> tuple[int, int]:
    """Return the block from which a rerun of `frame` starts, and its first record's frame."""
    row: tuple[int, int] = database.execute(
        "SELECT frame, start_frame FROM incident_blocks WHERE frame <= ? AND start_frame <= ? "
        "ORDER BY frame DESC LIMIT 1",
        (frame, frame),
    ).fetchone()
    return row


def is_regrouping(database: sqlite3.Connection, frames: range = range(FRAME_LIMIT)) -> bool:
    """Return whether a rerun is due or staged for a block that holds one of `frames`."""
    bounds = get_block_start(frames.start), frames[-1]
    query = (
        "SELECT 1 FROM dirty_frames WHERE end_frame > :first AND start_frame <= :last UNION ALL "
        "SELECT 1 FROM staged_blocks WHERE frame BETWEEN :first AND :last LIMIT 1"
    )
    return bool(database.execute(query, {"first": bounds[0], "last": bounds[1]}).fetchone())


class BlockScheduler:
    def __init__(self, reader: LogReader, context: Context, state: RerunState) -> None:
        self._reader, self._context, self._database = reader, context, context.database
        self._state = state
        self._has_work = is_regrouping(context.database)

    def mark_dirty(self, frames: range) -> None:
        row = frames.start, frames.stop
        self._database.execute("INSERT OR IGNORE INTO dirty_frames VALUES (?, ?)", row)
        self._has_work = True

    def add_credit(self, record: MapRecord, *, has_claims: bool) -> None:
        credit = CREDIT_PER_FRAME * record.frame_count
        credit += CREDIT_PER_RECOVERED_MAP * len(record.recovered)
        credit += CREDIT_PER_CLAIMING_REPORT * bool(record.levels and has_claims)
        self._state.credit = min(self._state.credit + credit, MAX_CREDIT)

    def run_due(self, head: MapRecord) -> Iterator[Rerun]:
        """`head` is the latest record of the log. The caller publishes each result at once."""
        min_credit = RESERVED_CREDIT if head.unrecovered else 0
        while self._has_work and self._state.credit > min_credit:
            if rerun := self._run_block(head.end_frame):
                yield rerun

    def run_all(self, log_end_frame: int) -> Iterator[Rerun]:
        """Like `run_due`, but without a limit."""
        while self._has_work:
            if rerun := self._run_block(log_end_frame):
                yield rerun
        self._state.credit = max(self._state.credit, 0)

    def _run_block(self, log_end_frame: int) -> Rerun | None:
        block = self._state.next_block or self._read_first_dirty()
        block_frame, start_frame = block.block_frame, block.state.end_frame
        remaining = iterate_best_records(self._reader, self._database, start_frame, log_end_frame)
        records = list(takewhile(lambda item: get_record_block(item[0]) == block_frame, remaining))
        frames, state_data = range(start_frame, records[-1][0].end_frame), encode_blob(block.state)
        inputs = read_inputs(self._database, frames, block.state.get_held_frame())
        grouping = GroupingPass(self._context, block, inputs)
        for record, is_recovered in records:
            grouping.add_record(record, is_recovered=is_recovered)
        skipped_count = sum(record.status is Status.INSUFFICIENT for record, _ in records)
        cost = len(records) - skipped_count + skipped_count // INSUFFICIENT_RECORDS_PER_CREDIT
        self._state.credit -= BLOCK_COST + cost
        self._clear_dirty(frames)
        row = block_frame, start_frame, state_data, encode_blob(grouping.parts)
        self._database.execute("INSERT INTO staged_blocks VALUES (?, ?, ?, ?)", row)
        if frames.stop == log_end_frame:
            return self._finish_rerun(FRAME_LIMIT, {}, grouping.get_state())
        state, labels = grouping.finish_block()
        next_frame = get_block_start(frames.stop)
        query = "SELECT state FROM incident_blocks WHERE frame = ?"
        stored = self._database.execute(query, (next_frame,)).fetchone()
        if stored and decode_blob(stored[0], BlockState) == state:
            pairs = zip(read_labels(self._database, next_frame, len(labels)), labels, strict=True)
            return self._finish_rerun(next_frame, {old: new for old, new in pairs if old != new})
        self._state.next_block = start_block(next_frame, state, labels)
        return None

    def _read_first_dirty(self) -> PassState:
        (frame,) = self._database.execute("SELECT min(start_frame) FROM dirty_frames").fetchone()
        block_frame, _ = find_block(self._database, frame)
        query = "SELECT state FROM incident_blocks WHERE frame = ?"
        (data,) = self._database.execute(query, (block_frame,)).fetchone()
        state = decode_blob(data, BlockState)
        labels = read_labels(self._database, block_frame, len(state.incidents))
        return start_block(block_frame, state, labels)

    def _clear_dirty(self, frames: range) -> None:
        query = "DELETE FROM dirty_frames WHERE start_frame BETWEEN ? AND ? RETURNING end_frame"
        rows = self._database.execute(query, (frames.start, frames[-1])).fetchall()
        if rows and max(rows)[0] > frames.stop:
            self.mark_dirty(range(frames.stop, max(rows)[0]))

    def _finish_rerun(
        self, end_frame: int, labels: dict[int, int], head: PassState | None = None
    ) -> Rerun:
        database, self._state.next_block = self._database, None
        rows = database.execute("SELECT * FROM staged_blocks ORDER BY frame").fetchall()
        database.execute("DELETE FROM staged_blocks")
        self._has_work = is_regrouping(database)
        database.executemany(
            "REPLACE INTO incident_blocks VALUES (?, ?, ?)", [row[:3] for row in rows]
        )
        parts = {
            (row[0], slot): part
            for row in rows
            for slot, part in enumerate(decode_blob(row[3], list[Part]))
        }
        held_frame = decode_blob(rows[0][2], BlockState).get_held_frame()
        return Rerun(range(rows[0][0], end_frame), held_frame, parts, labels, head)
