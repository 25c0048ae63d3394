"""Sets of receiver ids: Python integers in memory, bytes on the wire, ranges in maps."""

from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import accumulate, chain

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


@lru_cache(maxsize=16)  # A collection visits every cached range.
def convert_to_ranges(bitmap: int) -> Ranges:
    """Search the binary digits, since `iterate_bits` copies the whole bitmap for each bit."""
    digits = bin(bitmap ^ (bitmap << 1))[:1:-1]
    edges = list(accumulate(map(len, digits.replace("1", " 1").split(" "))))
    return tuple(zip(edges[:-1:2], [end - 1 for end in edges[1::2]], strict=True))


def iterate_ids(ranges: Iterable[tuple[int, int]]) -> Iterator[int]:
    return chain.from_iterable(range(first, last + 1) for first, last in ranges)


def convert_to_bitmap(ranges: Iterable[tuple[int, int]]) -> int:
    bitmap = 0
    for first, last in ranges:
        bitmap |= (2 << last - first) - 1 << first
    return bitmap
