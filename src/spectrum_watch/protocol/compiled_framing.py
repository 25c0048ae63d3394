"""Compiled readers and writers for the few MessagePack types of a receiver's busy links.

A reader takes an offset and returns the next one. After an error that offset is beyond `data`, and
every later read fails too, so a caller checks once, at the end of its message.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

Bytes = NDArray[np.uint8]

FIXED_MAP, FIXED_ARRAY, NIL, BIN_16, MAP_16 = 0x80, 0x90, 0xC0, 0xC5, 0xDE
_BIN_8, _UINT_8, _INT_8, _ARRAY_16, _FIXED_NEGATIVE = 0xC4, 0xCC, 0xD0, 0xDC, 0xE0

_compile = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False)


@_compile
def read_big_endian(data: Bytes, offset: int, width: int) -> tuple[int, int]:
    if offset + width > len(data):
        return 0, len(data) + 1
    value = 0
    for index in range(offset, offset + width):
        value = value << 8 | int(data[index])
    return value, offset + width


@_compile
def read_integer(data: Bytes, offset: int, limit: int) -> tuple[int, int]:
    """Read an integer from 0 up to `limit`."""
    value, offset = read_big_endian(data, offset, 1)
    if _UINT_8 <= value < _UINT_8 + 4:
        value, offset = read_big_endian(data, offset, 1 << value - _UINT_8)
    elif value >= FIXED_MAP:
        value = -1
    return (value, offset) if 0 <= value < limit else (0, len(data) + 1)


@_compile
def read_signed_integer(data: Bytes, offset: int, limit: int) -> tuple[int, int]:
    """Read an integer from -2**31 up to `limit`."""
    marker, end = read_big_endian(data, offset, 1)
    if marker >= _FIXED_NEGATIVE:
        return marker - 256, end
    if _INT_8 <= marker < _INT_8 + 3:
        value, end = read_big_endian(data, end, 1 << marker - _INT_8)
        sign = 1 << (8 << marker - _INT_8) - 1
        return (value ^ sign) - sign, end
    return read_integer(data, offset, limit)


@_compile
def read_array_length(data: Bytes, offset: int) -> tuple[int, int]:
    marker, offset = read_big_endian(data, offset, 1)
    if marker == _ARRAY_16:
        return read_big_endian(data, offset, 2)
    return (marker & 15, offset) if marker & ~15 == FIXED_ARRAY else (0, len(data) + 1)


@njit(no_cpython_wrapper=True, no_cfunc_wrapper=True)  # A returned slice needs its reference.
def read_binary(data: Bytes, offset: int) -> tuple[Bytes, int]:
    marker, offset = read_big_endian(data, offset, 1)
    if not _BIN_8 <= marker <= BIN_16:
        return data[:0], len(data) + 1
    size, offset = read_big_endian(data, offset, marker - _BIN_8 + 1)
    return data[offset : offset + size], offset + size


@_compile
def expect_byte(data: Bytes, offset: int, expected: int) -> int:
    value, offset = read_big_endian(data, offset, 1)
    return offset if value == expected else len(data) + 1


@_compile
def write_big_endian(data: Bytes, offset: int, width: int, value: int) -> int:
    for index in range(width):
        data[offset + index] = value >> 8 * (width - 1 - index) & 255
    return offset + width


@_compile
def write_integer(data: Bytes, offset: int, value: int) -> int:
    """Write a non-negative integer in 4 or 8 bytes."""
    exponent = 2 if value < 1 << 32 else 3
    data[offset] = _UINT_8 + exponent
    return int(write_big_endian(data, offset + 1, 1 << exponent, value))
