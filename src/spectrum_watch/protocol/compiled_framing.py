"""Compiled readers and writers for the few MessagePack types of a receiver's busy links.

A reader takes an offset and returns the next one. After an error that offset is beyond `data`, and
every later read fails too, so a caller checks once, at the end of its message.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from spectrum_watch.protocol.framing import HEADER_BYTES

Bytes = NDArray[np.uint8]

FIXED_MAP, FIXED_ARRAY, NIL, MAP_16 = 0x80, 0x90, 0xC0, 0xDE
_FALSE, _BIN_8, _UINT_8, _INT_8, _ARRAY_16, _FIXED_NEGATIVE = 0xC2, 0xC4, 0xCC, 0xD0, 0xDC, 0xE0
BINARY_HEADER_BYTES = 3

_compile = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False)


@_compile
def read_big_endian(data: Bytes, offset: int, width: int) -> tuple[int, int]:
    if offset + width > len(data):
        return 0, len(data) + 1
    value = 0
    for index in range(offset, offset + width):
        value = value << 8 | int(data[index])
    return value, offset + width


@njit(no_cpython_wrapper=True, no_cfunc_wrapper=True)  # A returned slice needs its reference.
def split_message(data: Bytes) -> tuple[Bytes, int]:
    """Return the first message's body and whole size. The size is 0 if it is incomplete."""
    body_size, offset = read_big_endian(data, 0, HEADER_BYTES)
    size = offset + body_size if offset + body_size <= len(data) else 0
    return data[min(HEADER_BYTES, size) : size], size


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
    """Read an integer whose magnitude is below `limit`."""
    marker, end = read_big_endian(data, offset, 1)
    if marker >= _FIXED_NEGATIVE:
        return marker - 256, end
    if _INT_8 <= marker < _INT_8 + 4:
        value, end = read_big_endian(data, end, 1 << marker - _INT_8)
        sign = 1 << (8 << marker - _INT_8) - 1
        value = (value ^ sign) - sign
        return (value, end) if -limit < value < limit else (0, len(data) + 1)
    return read_integer(data, offset, limit)


@_compile
def read_array_length(data: Bytes, offset: int) -> tuple[int, int]:
    marker, offset = read_big_endian(data, offset, 1)
    if marker == _ARRAY_16:
        return read_big_endian(data, offset, 2)
    return (marker & 15, offset) if marker & ~15 == FIXED_ARRAY else (0, len(data) + 1)


@_compile
def read_binary(data: Bytes, offset: int) -> tuple[int, int]:
    """Return the offset of the value, and the next one."""
    marker, offset = read_big_endian(data, offset, 1)
    if not _BIN_8 <= marker < _BIN_8 + 3:
        return len(data) + 1, len(data) + 1
    size, offset = read_big_endian(data, offset, 1 << marker - _BIN_8)
    return offset, offset + size


@_compile
def read_boolean(data: Bytes, offset: int) -> tuple[bool, int]:
    marker, offset = read_big_endian(data, offset, 1)
    return marker != _FALSE, offset if marker & ~1 == _FALSE else len(data) + 1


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
    """Write a non-negative integer in its shortest form."""
    if value < FIXED_MAP:
        data[offset] = value
        return offset + 1
    exponent = (value >= 1 << 8) + (value >= 1 << 16) + (value >= 1 << 32)
    data[offset] = _UINT_8 + exponent
    return int(write_big_endian(data, offset + 1, 1 << exponent, value))


@_compile
def finish_binary(data: Bytes, offset: int, size: int) -> int:
    """Write the header of the `size` bytes that start `BINARY_HEADER_BYTES` after `offset`."""
    exponent = 1 + (size >= 1 << 16)
    start = offset + BINARY_HEADER_BYTES
    for index in range(start + size - 1 if exponent == 2 else 0, start - 1, -1):
        data[index + 2] = data[index]
    data[offset] = _BIN_8 + exponent
    return int(write_big_endian(data, offset + 1, 1 << exponent, size)) + size
