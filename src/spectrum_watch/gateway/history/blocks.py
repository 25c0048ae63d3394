"""The index's blocks: runs of records that are replayed from a checkpoint, or skipped.

Replay yields emissions and alerts in `Key` order. A cursor is the first key not yet returned.
"""

import sqlite3
from collections.abc import Iterator
from itertools import islice
from typing import TypeVar

from spectrum_watch.gateway.errors import CorruptIndexError
from spectrum_watch.gateway.history.database import decompress

BLOCK_FRAMES = 1000
"""A block is the records that start in one aligned run of this many frames."""
MAX_REPLAYED_BLOCKS = 30
"""Bounds the time for one page, which may therefore be short or empty."""

T = TypeVar("T")
Key = tuple[int, int]
"""(frame, first channel)."""


def format_key(key: Key) -> str:
    return f"{key[0]}-{key[1]}"


def parse_key(text: str) -> Key:
    frame, channel = text.split("-")
    return int(frame), int(channel)


def get_block_end(frame: int) -> int:
    return frame - frame % BLOCK_FRAMES + BLOCK_FRAMES


def select_runs(block_frames: Iterator[int]) -> tuple[list[range], int | None]:
    """Return the frames that one page replays, and the first block that is left for the next.

    Adjacent blocks form one run, so that the log is read ahead and no segment is read twice.
    """
    runs: list[range] = []
    for frame in islice(block_frames, MAX_REPLAYED_BLOCKS):
        start = runs.pop().start if runs and runs[-1].stop == frame else frame
        runs.append(range(start, get_block_end(frame)))
    return runs, next(block_frames, None)


def find_block(database: sqlite3.Connection, frame: int) -> int:
    """Return the first frame of the block that holds `frame`."""
    query = "SELECT frame FROM blocks WHERE frame <= ? ORDER BY frame DESC LIMIT 1"
    return fetch_value(database, int, query, frame)


def read_checkpoint(database: sqlite3.Connection, block_frame: int) -> bytes:
    query = "SELECT state FROM checkpoints WHERE frame = ?"
    return decompress(fetch_value(database, bytes, query, block_frame))


def fetch_value(database: sqlite3.Connection, value_type: type[T], query: str, *key: int) -> T:
    (value,) = database.execute(query, key).fetchone() or (None,)
    if not isinstance(value, value_type):
        raise CorruptIndexError(f"the index lacks the row for {key}")
    return value
