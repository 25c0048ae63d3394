"""Blocks: aligned runs of frames that are replayed from a checkpoint, or skipped.

Replay yields emissions and alerts in `Key` order. A cursor is the first key not yet returned.
"""

from collections.abc import Iterator
from itertools import islice

from spectrum_watch.protocol.records import MapRecord

BLOCK_FRAMES = 1000
MAX_REPLAYED_BLOCKS = 30
"""Bounds the time for one page, which may therefore be short or empty."""
KEY_PATTERN = r"^[0-9]{1,15}-[0-9]{1,7}$"
MAX_KEY_NUMBER = 9_999_999
FIRST_ALLOCATED_NUMBER = 3_000_000

Key = tuple[int, int]
"""(frame, number within the frame)."""


class KeyAllocator:
    """Issues keys at the indexer's log position, above those of the record's live alerts."""

    def __init__(self) -> None:
        self.start_record(0)

    def start_record(self, frame: int) -> None:
        self._frame, self._number = frame, FIRST_ALLOCATED_NUMBER

    def allocate_key(self) -> Key:
        self._number += 1
        return self._frame, self._number - 1


def format_key(key: Key) -> str:
    return f"{key[0]}-{key[1]}"


def parse_key(text: str) -> Key:
    frame, number = text.split("-")
    return int(frame), int(number)


def get_block_start(frame: int) -> int:
    return frame - frame % BLOCK_FRAMES


def get_record_block(record: MapRecord) -> int:
    return get_block_start(record.frame)


def select_runs(block_frames: Iterator[int]) -> tuple[list[range], int | None]:
    """Return the frames that one page replays, and the first block that is left for the next.

    Adjacent blocks form one run, so that the log is read ahead and no segment is read twice.
    """
    runs: list[range] = []
    for frame in islice(block_frames, MAX_REPLAYED_BLOCKS):
        start = runs.pop().start if runs and runs[-1].stop == frame else frame
        runs.append(range(start, frame + BLOCK_FRAMES))
    return runs, next(block_frames, None)
