"""Converts between the bitmaps of `bitmaps.py` and arrays of receiver ids."""

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap


def pack_flags(flags: NDArray[np.bool_]) -> int:
    return decode_bitmap(np.packbits(flags, bitorder="little").tobytes())


def unpack_flags(bitmap: int, count: int) -> NDArray[np.bool_]:
    data = np.frombuffer(encode_bitmap(bitmap).ljust((count + 7) // 8, b"\0"), np.uint8)
    return np.unpackbits(data, count=count, bitorder="little").view(np.bool_)


def pack_ids(ids: NDArray[np.int64]) -> int:
    return pack_flags(np.bincount(ids) > 0)


def unpack_ids(bitmap: int) -> NDArray[np.int64]:
    return np.flatnonzero(unpack_flags(bitmap, bitmap.bit_length()))
