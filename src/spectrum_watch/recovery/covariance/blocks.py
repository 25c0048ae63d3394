"""A second sum for *blocks* of adjacent channels, over only the receivers that receive it.

A weak block's excess lies in a few receivers, and the sum over all buries it. A receiver is
*selected* for a block's even channels if its model gives the odd ones power, and conversely. That
does not depend on a channel's own column, so the selected terms of an idle one have the null law.

The sums travel as the votes of the query's channels, which a scan leaves unused. The votes of a
block's first and last channel count the selected receivers instead. A receiver that proposes none
of them, as 0.9.0 does, is simply not selected. See journal/decisions/fusion/block-sums.md.
"""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numba.extending import register_jitable
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import Floats, Integers, compile_leaf
from spectrum_watch.recovery.kernels.proposals import Shorts
from spectrum_watch.recovery.kernels.simd import keep_loops_compact
from spectrum_watch.recovery.query import MAX_WEIGHT, MIN_WEIGHT
from spectrum_watch.recovery.statistics import Shape, compute_threshold

MIN_BLOCK_SIZE, MAX_BLOCK_SIZE = 8, 48
"""Including the two channels that count. A longer run of adjacent channels is several blocks."""
MIN_BLOCK_CHANNELS_PER_PROJECTION = 2
"""A query with fewer channels in blocks has no second sums, which would inflate the variance of
the votes that the crowding test reads."""
MIN_MEAN_POWER = 0.6
"""Over the noise and interference. From 0.3 to 1.2, the share of listed channels is the same."""
MAX_BLOCK_TERM = 16.0
"""A second sum has few receivers. With this limit a shared spur needs five radios, as in SOMP."""
WEIGHTS_PER_TERM = 6
"""Each costs a bit. With fewer, MAX_WEIGHT is a larger term, which raises the threshold."""
MAX_SINGLE_RECEIVER_PROBABILITY = 1e-6
"""That one receiver's largest weight lists an idle channel, as in a sum over 155 contributors."""


class Blocks(NamedTuple):
    """Parallel arrays of indices among a query's channels."""

    indices: Integers
    """The channels that have a second sum."""
    count_indices: Integers
    """The channel whose vote counts that sum's receivers."""


@register_jitable
def find_block(channels: Integers, start: int) -> tuple[int, int]:
    """Return the index range of the first block from `start` on, or an empty one."""
    for end in range(start + 1, len(channels) + 1):
        if (
            end == len(channels)
            or channels[end] != channels[end - 1] + 1
            or end - start == MAX_BLOCK_SIZE
        ):
            if end - start >= MIN_BLOCK_SIZE:
                return start, end
            start = end
    return 0, 0


@register_jitable
def has_block_sums(channels: Integers, projection_count: int) -> bool:
    count, (start, end) = 0, find_block(channels, 0)
    while end:
        count += end - start
        start, end = find_block(channels, end)
    return count >= MIN_BLOCK_CHANNELS_PER_PROJECTION * projection_count


@lru_cache(maxsize=64)
def list_blocks(channel_bytes: bytes, projection_count: int) -> Blocks:
    """`channel_bytes` are those of a query's `channels`."""
    channels = np.frombuffer(channel_bytes, np.int64).tolist()
    indices: list[int] = []
    count_indices: list[int] = []
    start, end = find_block(channels, 0) if has_block_sums(channels, projection_count) else (0, 0)
    while end:
        indices += range(start + 1, end - 1)
        count_indices += [end - 1 if index % 2 else start for index in range(start + 1, end - 1)]
        start, end = find_block(channels, end)
    return Blocks(np.array(indices, np.int64), np.array(count_indices, np.int64))


def pad_blocks(channels: Integers, channel_count: int) -> Integers:
    """Return `channels` and the one on each side of a block, whose votes are then the counts."""
    breaks = np.flatnonzero(np.diff(channels, prepend=-2, append=channel_count + 1) > 1)
    starts, ends = breaks[:-1], breaks[1:]
    is_block = ends - starts >= MIN_BLOCK_SIZE - 2
    padding = np.concatenate([channels[starts[is_block]] - 1, channels[ends[is_block] - 1] + 1])
    return np.union1d(channels, padding.clip(0, channel_count - 1))


@compile_leaf
def propose_block_terms(
    channels: Integers,
    shares: Floats,
    powers: Floats,
    projection_count: int,
    threshold: float,
    magnitudes: Shorts,
) -> None:
    """Set the `magnitudes` that `write_proposals` turns into the weights of the second sums.

    `shares` are parallel to `channels`. `powers` and `magnitudes` are by channel.
    """
    keep_loops_compact()
    if not has_block_sums(channels, projection_count):
        return
    start, end = find_block(channels, 0)
    while end:
        for first in range(start + 1, start + 3):
            others, total = range(2 * start + 3 - first, end - 1, 2), 0.0
            for index in others:
                total += powers[channels[index]]
            if total > MIN_MEAN_POWER * len(others):
                magnitudes[channels[end - 1 if first % 2 else start]] = _encode_term(0, threshold)
                for index in range(first, end - 1, 2):
                    term = min(projection_count * shares[index], MAX_BLOCK_TERM)
                    magnitudes[channels[index]] = _encode_term(term, threshold)
        start, end = find_block(channels, end)


@compile_leaf
def _encode_term(term: float, threshold: float) -> int:
    weight = MIN_WEIGHT + int(WEIGHTS_PER_TERM * term + 0.5)
    return int(min(math.sqrt((weight + 0.5) / MIN_WEIGHT * threshold), 32767.0))


def score_blocks(
    shape: Shape, blocks: Blocks, votes: NDArray[np.uint32], contributor_count: int
) -> tuple[Floats, Integers]:
    """Return, for `blocks.indices`, the scores in standard deviations and their receiver counts.

    `votes` are those of the query's channels. A score that misses its threshold is 0.
    """
    counts = np.minimum(votes[blocks.count_indices] // MIN_WEIGHT, contributor_count).astype(int)
    sums = (votes[blocks.indices].astype(np.float64) - MIN_WEIGHT * counts) / WEIGHTS_PER_TERM
    distinct, inverse = np.unique(counts, return_inverse=True)
    thresholds = np.array([_compute_block_threshold(shape, count) for count in distinct.tolist()])
    scores = (sums - counts) / np.sqrt(np.maximum(counts, 1) * shape.term_variance)
    return np.where(sums >= thresholds[inverse], scores, 0.0), counts


@lru_cache(maxsize=4096)
def _compute_block_threshold(shape: Shape, count: int) -> float:
    from scipy.special import gammainccinv  # Slow to import, and a receiver never needs it.

    if not count:
        return math.inf
    variance = shape.term_variance
    others = variance * float(gammainccinv(count / variance, MAX_SINGLE_RECEIVER_PROBABILITY))
    return max(compute_threshold(shape, count), others + MAX_WEIGHT / WEIGHTS_PER_TERM)
