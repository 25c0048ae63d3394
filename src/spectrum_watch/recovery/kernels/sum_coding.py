"""Compiled encoding of a sum's votes. `sums.py` defines the format."""

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from spectrum_watch.recovery.kernels.algebra import Bytes, compile_entry_point
from spectrum_watch.recovery.kernels.simd import load_vector, pack_mask
from spectrum_watch.recovery.kernels.sums import Moments, Votes

MALFORMED, OUT_OF_RANGE = 1, 2
_SPARSE, _DENSE = 0, 1


@compile_entry_point
def encode_votes(votes: Votes) -> Bytes:
    count = total = 0
    for vote in votes:
        count += vote > 0
        total += vote
    is_dense = 2 * (count + total // 255) >= len(votes)
    shift = 8 * is_dense
    pair_limit = count + (total >> shift) // 255 + len(votes) // 255
    output = np.empty(1 + is_dense * len(votes) + 2 * pair_limit, np.uint8)
    output[0] = _DENSE if is_dense else _SPARSE
    for index in range(len(votes) if is_dense else 0):
        output[1 + index] = votes[index] & 255
    size, previous = 1 + is_dense * len(votes), 0
    for start in range(0, len(votes), 64):
        mask = (1 << (len(votes) & 63)) - 1
        if start + 64 <= len(votes):
            mask = pack_mask(load_vector(votes, start, 64) >= 1 << shift)
        while mask:
            index, mask = start + trailing_zeros(mask), mask & mask - 1
            remainder = int(votes[np.uint64(index)] >> shift)
            while remainder:
                gap = min(index - previous, 255)
                previous += gap
                value = min(remainder, 255) if previous == index else 0
                output[np.uint64(size)], output[np.uint64(size + 1)] = gap, value
                size, remainder = size + 2, remainder - value
    return output[:size]


@compile_entry_point
def add_encoded_sum(
    encoded: bytes, count: int, limits: Moments, max_vote: int, moments: Moments, votes: Votes
) -> int:
    """Add a sum of `count` answers to `moments` and `votes`. Return 0, or the kind of error."""
    data = np.frombuffer(encoded, np.uint8)
    if len(data) < 8 * len(limits) or (len(data) > 8 * len(limits)) != (len(votes) > 0):
        return MALFORMED
    is_excessive = False
    for index, moment in enumerate(data[: 8 * len(limits)].view(np.uint64)):
        is_excessive |= moment > limits[index] * np.uint64(count)
        moments[index] += moment
    if not len(votes):
        return OUT_OF_RANGE * is_excessive
    mode, data = data[8 * len(limits)], data[8 * len(limits) + 1 :]
    dense_count = len(votes) if mode == _DENSE else 0
    if mode > _DENSE or len(data) < dense_count or (len(data) - dense_count) % 2:
        return MALFORMED
    for index in range(dense_count):
        votes[index] += data[index]
    channel = vote = 0
    for offset in range(dense_count, len(data), 2):
        gap, value = np.int64(data[offset]), np.int64(data[offset + 1]) << (8 if dense_count else 0)
        channel += int(gap)
        if channel >= len(votes):
            return MALFORMED
        votes[channel] += value
        vote = int(value) + (0 if gap else vote)
        is_excessive |= vote + (data[channel] if dense_count else 0) > max_vote * count
    return OUT_OF_RANGE * is_excessive
