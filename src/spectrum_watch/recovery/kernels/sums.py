"""The compiled aggregator step: parse untrusted answers and add them. `query.py` has the format."""

import numpy as np
from numba import njit
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import (
    Bytes,
    Integers,
    compile_entry_point,
    compile_leaf,
)
from spectrum_watch.recovery.kernels.answers import measure_answer
from spectrum_watch.recovery.query import MAX_ORDERED_COUNT, MAX_WEIGHT, MIN_WEIGHT

Moments = NDArray[np.uint64]
Votes = NDArray[np.uint32]
AnswerFormat = tuple[int, int, int, int]
"""The counts of coarse codes, levels and precise codes, and the Rice parameter."""

_BATCH_PROPOSAL_COUNT = 5


@compile_entry_point
def measure_query(query: bytes) -> tuple[AnswerFormat, int]:
    """Return the answers' format and scan count. That count is -1 if `decode_query` would raise."""
    if len(query) % 2:
        return (0, 0, 0, 0), -1
    words = np.frombuffer(query, np.uint16)
    layout = measure_answer(words, MAX_ORDERED_COUNT + 1, 2**16)
    return (layout[0], layout[1], layout[2], words[4] + 0 if layout[0] >= 0 else 0), layout[3]


@compile_entry_point
def add_answers(
    answer_format: AnswerFormat,
    payloads: bytes,
    senders: Integers,
    moments: Moments,
    votes: Votes,
    bitmap: bytearray,
    levels: bytearray,
) -> int:
    """Add the well-formed answers in `payloads` to `moments` and `votes[scan, channel]`.

    `senders` has the answers' receiver ids and then their sizes. Set the bit of each well-formed
    one in `bitmap`, write its row of `ScoreSum.levels`, and return the size of those rows.
    """
    data, count, offset = np.frombuffer(payloads, np.uint8), len(senders) // 2, 0
    for index in range(count):
        receiver, answer = senders[index], data[: senders[count + index]]
        data = data[len(answer) :]
        if _add_answer(answer_format, answer, 1, moments, votes) != len(answer):
            # Parsing is deterministic, so this subtracts exactly what the failed pass added.
            _add_answer(answer_format, answer, -1, moments, votes)
            continue
        bitmap[receiver >> 3] |= 1 << (receiver & 7)
        levels[offset], levels[offset + 1] = receiver & 255, receiver >> 8
        for byte in range(2 * answer_format[1]):
            levels[offset + 2 + byte] = answer[answer_format[0] + byte]
        offset += 2 + 2 * answer_format[1]
    return offset


@compile_leaf
def _add_answer(
    answer_format: AnswerFormat, data: Bytes, sign: int, moments: Moments, votes: Votes
) -> int:
    """Add `sign` times one answer, up to its first error. Return its size, or -1 on an error."""
    coarse_count, level_count, precise_count, rice_bits = answer_format
    size = coarse_count + 2 * level_count + 3 * precise_count
    if size > len(data):
        return -1
    fourth_powers = moments[coarse_count:]
    for index in range(coarse_count):
        square = np.int64(data[index]) * np.int64(data[index])
        moments[index] += np.uint64(sign * square)
        fourth_powers[index] += np.uint64(sign * square * square)
    codes, sums = data[coarse_count:], fourth_powers[coarse_count:]
    for index in range(level_count):
        code = np.int64(codes[2 * index]) | np.int64(codes[2 * index + 1]) << 8
        sums[index] += np.uint64(sign * code)
    codes, sums = codes[2 * level_count :], sums[level_count:]
    for index in range(precise_count):
        code = np.int64(codes[3 * index]) | np.int64(codes[3 * index + 1]) << 8
        code |= np.int64(codes[3 * index + 2]) << 16
        sums[index] += np.uint64(sign * code * code)
    for scan in range(len(votes)):
        scan_size, square_sum = _add_proposals(data[size:], rice_bits, sign, votes[scan])
        if scan_size < 0:
            return -1
        sums[precise_count + scan] += np.uint64(sign * square_sum)
        size += scan_size
    return size


@compile_leaf
def _add_proposals(data: Bytes, rice_bits: int, sign: int, votes: Votes) -> tuple[int, int]:
    """Add the proposal list that starts `data`. Return its byte count, or -1 if it is malformed,
    and the sum of its squared weights."""
    position = square_sum = 0
    channel = -1
    remainder_mask = (1 << rice_bits) - 1
    while True:
        # Short codes share one load, whose latency would otherwise dominate.
        bits, length = _peek_bits(data, position), 0
        for _ in range(_BATCH_PROPOSAL_COUNT):
            # Clearing a code's bits, unlike shifting them out, need not wait for their count.
            stop, rest = trailing_zeros(bits), bits & (bits ^ -bits) << rice_bits
            gap = stop - length << rice_bits | bits >> (stop + 1 & 63) & remainder_mask
            if not rest or channel + gap + 1 >= len(votes):
                break
            channel, length, bits = channel + gap + 1, trailing_zeros(rest) + 1, rest & rest - 1
            weight = MIN_WEIGHT + length - stop - rice_bits - 2
            votes[np.uint64(channel)] += sign * weight
            square_sum += weight * weight
        position += length
        if length:
            continue
        bits = _peek_bits(data, position)
        while not bits & 0xFFFF:  # A unary quotient of 16 or more.
            if position >= 8 * len(data):
                return -1, 0
            channel += 16 << rice_bits
            position += 16
            bits = _peek_bits(data, position)
        quotient = trailing_zeros(bits)
        bits >>= quotient + 1
        channel += (quotient << rice_bits | bits & remainder_mask) + 1
        position += quotient + 1 + rice_bits
        if channel >= len(votes):
            is_complete = channel == len(votes) and position <= 8 * len(data)
            return (position + 7) >> 3 if is_complete else -1, square_sum
        bits >>= rice_bits
        weight = MIN_WEIGHT
        while not bits & 0xFFFF and weight <= MAX_WEIGHT:
            weight += 16
            position += 16
            bits = _peek_bits(data, position)
        excess = trailing_zeros(bits | 1 << 16)
        if weight + excess > MAX_WEIGHT:
            return -1, 0
        votes[np.uint64(channel)] += sign * (weight + excess)
        square_sum += (weight + excess) * (weight + excess)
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
