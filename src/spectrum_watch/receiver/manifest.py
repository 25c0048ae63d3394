"""A log's manifest: the frame that each slot was last given, as one 64-bit integer. No I/O.

A slot that fails its checksum may be free, torn or damaged. A commit writes the manifest after it
has synced the log, so a listed frame that the log lacks was durable, and is lost. The manifest is
not synced. After a power loss it may lack new frames, and list closed ones, which nobody asks for.
"""

import struct
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice

import numpy as np

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.receiver.data_files import Files
from spectrum_watch.receiver.slot_index import SlotIndex

ENTRY_BYTES = 8
"""An entry of 0 stands for an erased slot."""
_CHECK_FACTOR = 32_749
"""An entry is the frame times this prime, so a damaged one is rarely a multiple of it."""


def encode_entries(frames: Iterable[int], count: int) -> bytes:
    """Encode the next `count` of `frames`."""
    return struct.pack(f"<{count}q", *[frame * _CHECK_FACTOR for frame in islice(frames, count)])


def find_unindexed_frames(files: Files, file_name: str, indexes: Iterable[SlotIndex]) -> FrameSet:
    """Return the frames that the manifest `file_name` lists, and that none of `indexes` has."""
    data = b""
    with suppress(OSError):
        data = files.get(file_name, b"")[:]
    frames, rests = np.divmod(np.frombuffer(data, "<i8", len(data) // ENTRY_BYTES), _CHECK_FACTOR)
    frames = frames[(rests == 0) & (frames > 0) & (frames < FRAME_LIMIT)]
    for index in indexes:
        frames = frames[~index.find_indexed(frames)]
    # An inner bound is both one frame's end and the next one's start.
    bounds = np.setxor1d(frames, frames + 1)
    return FrameSet(tuple(zip(bounds[::2].tolist(), bounds[1::2].tolist(), strict=True)))
