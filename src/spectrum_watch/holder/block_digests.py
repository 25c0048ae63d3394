"""Recognizes the blocks that a holder has verified, in memory of a fixed size. No I/O.

A block's end position identifies its records. Each group of frames has one digest: the XOR of the
keyed hashes of the end positions of the blocks that start in it. The key never leaves memory.
"""

import secrets
from array import array
from functools import reduce
from hashlib import blake2b
from operator import xor

from spectrum_watch.protocol.replication import Position

GROUP_COUNT = 1 << 14


class BlockDigests:
    """Covers one unbroken chain of blocks, from `first_frame` to `end`."""

    def __init__(self, first_frame: int) -> None:
        self.end: Position | None = None
        self._first_frame = first_frame
        self._key = secrets.token_bytes(16)
        self._digests = array("Q", [0]) * GROUP_COUNT
        self._group_frame_count = 1
        """It doubles whenever the log outgrows the groups."""

    @property
    def end_frame(self) -> int:
        return self.end.frame if self.end else self._first_frame

    def add_block(self, start: Position, end: Position) -> None:
        """Add a verified block, unless it does not continue the chain."""
        if not (start == self.end if self.end else start.frame == self._first_frame):
            return
        while (index := self._get_group_index(start.frame)) >= GROUP_COUNT:
            merged = array("Q", map(xor, self._digests[::2], self._digests[1::2]))
            self._digests = merged + array("Q", [0]) * len(merged)
            self._group_frame_count *= 2
        self._digests[index] ^= self._hash_position(end)
        self.end = end

    def get_group_frames(self, frame: int) -> range:
        start = self._first_frame + self._get_group_index(frame) * self._group_frame_count
        return range(start, start + self._group_frame_count)

    def match_group(self, frame: int, ends: set[Position]) -> bool:
        """Return whether `ends` are those of exactly the added blocks in the group of `frame`."""
        index, digest = self._get_group_index(frame), reduce(xor, map(self._hash_position, ends), 0)
        return 0 <= index < GROUP_COUNT and self._digests[index] == digest

    def _get_group_index(self, frame: int) -> int:
        return (frame - self._first_frame) // self._group_frame_count

    def _hash_position(self, position: Position) -> int:
        data = b"%d %b" % position
        return int.from_bytes(blake2b(data, digest_size=8, key=self._key).digest())
