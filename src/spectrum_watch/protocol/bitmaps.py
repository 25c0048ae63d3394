"""Sets of receiver ids: Python integers in memory, bytes on the wire, ranges in maps."""

from collections.abc import Iterable, Iterator
from functools import lru_cache

Ranges = tuple[tuple[int, int], ...]
"""Ascending, inclusive id ranges."""


def iterate_bits(bitmap: int) -> Iterator[int]:
    while bitmap:
        lowest = bitmap & -bitmap
        yield lowest.bit_length() - 1
        bitmap ^= lowest


def encode_bitmap(bitmap: int) -> bytes:
    return bitmap.to_bytes((bitmap.bit_length() + 7) // 8, "little")


def decode_bitmap(data: bytes | bytearray) -> int:
    return int.from_bytes(data, "little")


@lru_cache(maxsize=256)
def convert_to_ranges(bitmap: int) -> Ranges:
    edges = iterate_bits(bitmap ^ (bitmap << 1))
    return tuple((first, end - 1) for first, end in zip(edges, edges, strict=True))


def convert_to_bitmap(ranges: Iterable[tuple[int, int]]) -> int:
    bitmap = 0
    for first, last in ranges:
        bitmap |= (2 << last) - (1 << first)
    return bitmap
