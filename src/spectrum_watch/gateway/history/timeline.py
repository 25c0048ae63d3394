"""Checkpoints of the emission tracker over all maps in frame order, live and recovered.

Hoppers make thousands of emissions a second, so only those that outlive their block are stored.
Each block that has a map gets a checkpoint to replay from, and a bitmap that lets queries skip it.

A recovered map changes the totals of a carrier in every later checkpoint. So each block also stores
a `_Summary`, its effect on runs whose totals are zero. Later checkpoints are recomputed from the
summaries, and a block is replayed only if it has a new map or different runs enter it.
"""

import sqlite3
from collections.abc import Iterable
from itertools import groupby

import msgspec
from msgspec.structs import replace

from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.emissions import Emission, EmissionTracker, TrackerState, merge_runs
from spectrum_watch.gateway.history.blocks import BLOCK_FRAMES, get_record_block
from spectrum_watch.gateway.history.database import compress, decode_blob, decompress, encode_blob
from spectrum_watch.gateway.history.recovered import iterate_maps
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.records import MapRecord

_EARLIER_START = -1
"""The `start_frame`, in a summary, of a run that began before the block."""


class _Summary(msgspec.Struct, array_like=True):
    ended: list[Emission]
    """The runs that began before the block and ended in it."""
    state: TrackerState


def read_state(database: sqlite3.Connection, block_frame: int) -> TrackerState:
    """Return the tracker's state after the indexed maps of all blocks before `block_frame`."""
    query = "SELECT state, summary FROM checkpoints WHERE frame < ? ORDER BY frame DESC LIMIT 1"
    row = database.execute(query, (block_frame,)).fetchone()
    return _apply_summary(*_decode_row(*row)).state if row else TrackerState()


def append_maps(database: sqlite3.Connection, regions: Regions, maps: list[MapRecord]) -> None:
    """Add maps that follow all indexed ones."""
    for block_frame, group in groupby(maps, get_record_block):
        if (block := _read_block(database, block_frame)) is None:
            state = read_state(database, block_frame)
            block = state, _Summary([], _clear_totals(state))
        summary = _extend_summary(database, regions, block_frame, block[1], group)
        _write_block(database, block_frame, block[0], summary)


def insert_maps(
    reader: LogReader,
    database: sqlite3.Connection,
    regions: Regions,
    maps: list[MapRecord],
    end_frame: int,
) -> None:
    """Add recovered `maps`, which `database` holds already, to a timeline ending at `end_frame`."""
    pending = set(map(get_record_block, maps))
    while pending:
        state = read_state(database, min(pending))
        block_frame: int | None = min(pending)
        while block_frame is not None:
            block = None if block_frame in pending else _read_block(database, block_frame)
            if block and block[0] == state:
                break
            if block and _clear_totals(block[0]) == _clear_totals(state):
                summary = block[1]
            else:
                frames = range(block_frame, min(block_frame + BLOCK_FRAMES, end_frame))
                empty, replayed = (
                    _Summary([], _clear_totals(state)),
                    iterate_maps(reader, database, frames),
                )
                summary = _extend_summary(database, regions, block_frame, empty, replayed)
            state = _write_block(database, block_frame, state, summary)
            pending.discard(block_frame)
            query = "SELECT frame FROM checkpoints WHERE frame > ? ORDER BY frame LIMIT 1"
            stored = database.execute(query, (block_frame,)).fetchone() or ()
            block_frame = min([*stored, *pending], default=None)


def _extend_summary(
    database: sqlite3.Connection,
    regions: Regions,
    block_frame: int,
    summary: _Summary,
    maps: Iterable[MapRecord],
) -> _Summary:
    """Return the summary after `maps`, and add the runs that they start to the block's bitmap."""
    tracker, ended, channels = EmissionTracker(regions, summary.state), list(summary.ended), set()
    for record in maps:
        started_runs, ended_runs = tracker.add_record(record)
        for run in started_runs:
            channels.add(run.first_channel)
        for run in ended_runs:
            if run.start_frame == _EARLIER_START:
                ended.append(run)
    starts = sum(1 << channel for channel in channels)
    for (stored,) in database.execute("SELECT starts FROM blocks WHERE frame = ?", (block_frame,)):
        starts |= decode_bitmap(decompress(stored))
    row = block_frame, compress(encode_bitmap(starts))
    database.execute("REPLACE INTO blocks VALUES (?, ?)", row)
    return _Summary(ended, tracker.get_state())


def _write_block(
    database: sqlite3.Connection, block_frame: int, state: TrackerState, summary: _Summary
) -> TrackerState:
    """Store a block that starts in `state`, and return the state after it."""
    row = block_frame, encode_blob(state), encode_blob(summary)
    database.execute("REPLACE INTO checkpoints VALUES (?, ?, ?)", row)
    result = _apply_summary(state, summary)
    database.execute("DELETE FROM long_emissions WHERE end_block = ?", (block_frame,))
    for item in merge_runs(result.ended):
        key = item.start_frame, item.first_channel, item.last_channel, item.end_frame
        values = *key, block_frame, msgspec.msgpack.encode(item)
        database.execute("REPLACE INTO long_emissions VALUES (?, ?, ?, ?, ?, ?)", values)
    return result.state


def _read_block(database: sqlite3.Connection, frame: int) -> tuple[TrackerState, _Summary] | None:
    query = "SELECT state, summary FROM checkpoints WHERE frame = ?"
    row = database.execute(query, (frame,)).fetchone()
    return _decode_row(*row) if row else None


def _decode_row(state: bytes, summary: bytes) -> tuple[TrackerState, _Summary]:
    return decode_blob(state, TrackerState), decode_blob(summary, _Summary)


def _clear_totals(state: TrackerState) -> TrackerState:
    """Keep only what affects the tracker's decisions."""
    runs = [
        Emission(_EARLIER_START, run.end_frame, run.first_channel, run.last_channel, False)
        for run in state.runs
    ]
    return replace(state, runs=runs)


def _apply_summary(state: TrackerState, summary: _Summary) -> _Summary:
    """Return `summary` with the totals of the runs in `state` added."""
    earlier_runs = {run.first_channel: run for run in state.runs}

    def add_totals(run: Emission) -> Emission:
        if run.start_frame != _EARLIER_START:
            return run
        earlier = earlier_runs[run.first_channel]
        return replace(
            earlier,
            end_frame=run.end_frame,
            peak_score_tenths=max(earlier.peak_score_tenths, run.peak_score_tenths),
            gap_frame_count=earlier.gap_frame_count + run.gap_frame_count,
            end_uncertain=run.end_uncertain,
            peak_supporter_count=max(earlier.peak_supporter_count, run.peak_supporter_count),
        )

    runs = list(map(add_totals, summary.state.runs))
    return _Summary(list(map(add_totals, summary.ended)), replace(summary.state, runs=runs))
