"""The compiled aggregator step: parse untrusted answers and add them. `query.py` has the format."""

import numpy as np
from numba import njit
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.query import MAX_WEIGHT, MIN_WEIGHT

Bytes = NDArray[np.uint8]
Integers = NDArray[np.int64]
Moments = NDArray[np.uint64]
Votes = NDArray[np.uint32]

# Nothing below allocates. Without reference counting, a slice costs no atomic instruction.
_subroutine = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False)


@compile_cached()
def add_answers(
    layout: Integers, payloads: bytes, table: Integers, moments: Moments, votes: Votes
) -> None:
    """Add every well-formed answer to `moments` and `votes`, which have one row per query.

    A row of `layout` is a query's coarse term count, precise term count and Rice parameter (-1
    without proposals). `table[0]` holds the selections and `table[1]` the payload sizes. A negative
    selection is skipped, and the selection of a malformed answer is set to -1.
    """
    data = np.frombuffer(payloads, np.uint8)
    for index in range(table.shape[1]):
        selection, size = table[0, index], table[1, index]
        # Parsing is deterministic, so a second pass subtracts exactly what a failed one added.
        for sign in (1, -1):
            if selection < 0 or _add_answer(layout, selection, data[:size], sign, moments, votes):
                break
            table[0, index] = -1
        data = data[size:]


@_subroutine
def _add_answer(
    layout: Integers, selection: int, data: Bytes, sign: int, moments: Moments, votes: Votes
) -> bool:
    """Add `sign` times one answer, up to its first error. Return whether it is well formed."""
    for query in range(len(layout)):
        if not selection >> query & 1:
            continue
        coarse_count, precise_count, rice_bits = layout[query]
        size = 2 + coarse_count + 2 * precise_count
        if size > len(data):
            return False
        moments[query, 0] += np.uint64(sign * (np.int64(data[0]) | np.int64(data[1]) << 8))
        codes, squares = data[2:], moments[query, 1:]
        fourth_powers = squares[coarse_count:]
        for index in range(coarse_count):
            square = np.int64(codes[index]) * np.int64(codes[index])
            squares[index] += np.uint64(sign * square)
            fourth_powers[index] += np.uint64(sign * square * square)
        codes, squares = codes[coarse_count:], fourth_powers[coarse_count:]
        for index in range(precise_count):
            code = np.int64(codes[2 * index]) | np.int64(codes[2 * index + 1]) << 8
            squares[index] += np.uint64(sign * code * code)
        data = data[size:]
        if rice_bits >= 0:
            size = _add_proposals(data, rice_bits, sign, votes[query])
            if size < 0:
                return False
            data = data[size:]
    return len(data) == 0


@_subroutine
def _add_proposals(data: Bytes, rice_bits: int, sign: int, votes: Votes) -> int:
    """Add the proposal list that starts `data`. Return its byte count, or -1 if it is malformed."""
    position = 0
    channel = -1
    while True:
        bits = _peek_bits(data, position)
        while not bits & 0xFFFF:  # A unary quotient of 16 or more.
            if position >= 8 * len(data):
                return -1
            channel += 16 << rice_bits
            position += 16
            bits = _peek_bits(data, position)
        quotient = trailing_zeros(bits)
        bits >>= quotient + 1
        channel += (quotient << rice_bits | bits & (1 << rice_bits) - 1) + 1
        position += quotient + 1 + rice_bits
        if channel >= len(votes):
            is_complete = channel == len(votes) and position <= 8 * len(data)
            return (position + 7) >> 3 if is_complete else -1
        excess = trailing_zeros(bits >> rice_bits | 1 << MAX_WEIGHT)
        if MIN_WEIGHT + excess > MAX_WEIGHT:
            return -1
        votes[np.uint64(channel)] += sign * (MIN_WEIGHT + excess)
        position += excess + 1


@njit(forceinline=True, _nrt=False)
def _peek_bits(data: Bytes, position: int) -> int:
    """Return at least 57 bits from bit `position` onwards, with zeros past the end of `data`."""
    start = np.uint64(position >> 3)
    bits = np.uint64(0)
    if (position >> 3) + 8 <= len(data):
        for index in range(8):  # A constant bound compiles to one load.
            bits |= np.uint64(data[start + np.uint64(index)]) << np.uint64(8 * index)
    else:
        for index in range(len(data) - (position >> 3)):
            bits |= np.uint64(data[start + np.uint64(index)]) << np.uint64(8 * index)
    return int(np.int64(bits >> np.uint64(position & 7)))
