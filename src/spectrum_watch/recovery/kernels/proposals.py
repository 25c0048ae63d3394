"""The compiled scan for proposals. `query.py` defines the format that it writes.

Proposals only nominate channels, so they scan a 4-bit copy of the matrix, which is an eighth of
the memory traffic.
"""

import math

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import (
    Bytes,
    Columns,
    Fit,
    Floats,
    Integers,
    Words,
    compile_entry_point,
    compile_leaf,
    compile_subroutine,
    compute_dot,
    subtract_members,
)
from spectrum_watch.recovery.query import MAX_WEIGHT, MIN_WEIGHT

Correlations = NDArray[np.int16]

_NIBBLE_MIDPOINT = 8
_MAX_LEVEL = 7  # Levels are symmetric and include 0, which a sparse column needs.
_GAIN_BITS = 14
_GATHER_BITS = 0x0102040810204080  # Multiplies the low bits of 8 bytes into the highest byte.
_MAX_CORRELATION = 30000  # Leaves room in int16 for the rounding of the residual.


@compile_entry_point
def pack_columns(columns: Columns, packed: Words) -> float:
    """Quantise `columns` into zeroed `packed`, 4 rows per word, each column at its own scale.

    The last row of `packed` gets the gains that give them all one norm. Return that norm.
    """
    channel_count, projection_count = columns.shape
    norms, min_norm = np.empty(channel_count), math.inf
    for channel in range(channel_count):
        peak = energy = 0.0
        for row in range(projection_count):
            peak = max(peak, abs(columns[channel, row]))
        for row in range(projection_count):
            level = math.floor(columns[channel, row] / peak * (_MAX_LEVEL + 0.49) + 0.5)
            packed[row >> 2, channel] |= level + _NIBBLE_MIDPOINT << 4 * (row & 3)
            energy += level * level
        norms[channel] = math.sqrt(energy)
        min_norm = min(min_norm, norms[channel])
    for channel in range(channel_count):
        packed[-1, channel] = int(min_norm / norms[channel] * (1 << _GAIN_BITS) + 0.5)
    return min_norm


@compile_subroutine
def get_residual_norm(projection_count: int) -> float:
    """Return the residual norm at which Cauchy-Schwarz keeps every correlation within int16."""
    return _MAX_CORRELATION / (_MAX_LEVEL * math.sqrt(projection_count))


@compile_subroutine
def pursue_residual(
    fit: Fit,
    depth: int,
    residual: Floats,
    floor: float,
    columns: Columns,
    packed: Words,
    step_count: int,
) -> Correlations:
    """Run up to `step_count` matching-pursuit steps and return every channel's correlation.

    A step follows another only if the best channel is far beyond the maximum of N idle terms.
    Removing such a channel uncovers those that it masks. Every channel that far beyond keeps its
    correlation, since the step also removes any other channel with a similar column.
    """
    channel_count, projection_count = columns.shape
    correlations = latest = np.empty(channel_count, np.int16)
    # The share of the residual's energy that an idle channel exceeds in about 1% of scans.
    min_share = 1 - (0.1 / channel_count) ** (2 / (projection_count - 1))
    min_kept = _MAX_CORRELATION
    for step in range(step_count):
        energy = compute_dot(residual, residual)
        if not energy > floor:
            for channel in range(0 if step else channel_count):  # An earlier step's scan stands.
                correlations[channel] = 0
            break
        if step == 1:
            latest = np.empty(channel_count, np.int16)
        _correlate(residual, energy, packed, latest)
        if step:
            _update_correlations(correlations, latest, np.int16(min_kept))
        if step == step_count - 1:
            break
        best = _find_peak(latest)
        share = compute_dot(residual, columns[best]) ** 2 / energy
        if share < min_share:
            break
        min_kept = min(min_kept, int(abs(latest[best]) * math.sqrt(min_share / share)))
        _remove_column(fit, depth, residual, columns[best])
    return correlations


@compile_leaf
def _update_correlations(
    correlations: Correlations, latest: Correlations, min_kept: np.int16
) -> None:
    """Copy `latest`, except over a larger magnitude of at least `min_kept`."""
    for channel in range(len(correlations)):
        old, new = correlations[channel], latest[channel]
        is_kept = np.int16(abs(old)) >= max(min_kept, np.int16(abs(new)))
        correlations[channel] = old if is_kept else new


@compile_subroutine
def _correlate(residual: Floats, energy: float, packed: Words, correlations: Correlations) -> None:
    """Correlate the residual with every 4-bit column, in wrapping 16-bit arithmetic.

    Nibble k of a word w is (w >> 4k) - 16 * (w >> 4k + 4). Folding the second part into the next
    multiplier leaves one shift and one multiply-add per nibble, and no mask.
    """
    scale = get_residual_norm(len(residual)) / math.sqrt(energy)
    multipliers = np.empty(4 * (len(packed) - 1), np.int16)
    total = previous = 0
    for row in range(len(multipliers)):
        value = math.floor(residual[row] * scale + 0.5) if row < len(residual) else 0
        multipliers[row] = value - 16 * previous if row & 3 else value
        total += value
        previous = value
    offset = -_NIBBLE_MIDPOINT * total
    for channel in range(len(correlations)):
        correlations[channel] = offset
    for pair in range(0, len(packed) - 1, 2):
        low, high = packed[pair], packed[pair + 1]
        m0, m1, m2, m3, m4, m5, m6, m7 = multipliers[4 * pair : 4 * pair + 8]
        for channel in range(len(correlations)):
            a, b = low[channel], high[channel]
            correlations[channel] += (
                (a * m0 + (a >> 4) * m1 + (a >> 8) * m2 + (a >> 12) * m3)
                + (b * m4 + (b >> 4) * m5 + (b >> 8) * m6 + (b >> 12) * m7)
            )  # fmt: skip
    gains = packed[-1]
    for channel in range(len(correlations)):
        product = np.int32(correlations[channel] * np.int16(gains[channel]) + (1 << _GAIN_BITS - 1))
        correlations[channel] = product >> _GAIN_BITS


@compile_subroutine
def _find_peak(correlations: Correlations) -> int:
    """Return the index of the largest magnitude, by a reduction that vectorises."""
    peak = np.int32(0)
    for channel in range(len(correlations)):
        peak = max(peak, np.int32(np.int32(abs(correlations[channel])) << 15 | channel))
    return int(peak & 0x7FFF)


@compile_subroutine
def _remove_column(fit: Fit, depth: int, residual: Floats, column: Columns) -> None:
    """Project the part of `column` outside the span of `depth` members out of `residual`."""
    direction = project_column(fit, depth, column)
    scale = compute_dot(direction, residual) / compute_dot(direction, direction)
    for row in range(len(column)):
        residual[row] -= scale * direction[row]


@compile_subroutine
def project_column(fit: Fit, depth: int, column: Columns) -> Floats:
    """Return the part of `column` outside the span of `depth` members."""
    overlaps, weights, direction = np.empty(depth), np.zeros(depth), np.empty(len(column))
    for row in range(len(column)):
        direction[row] = column[row]
    for index in range(depth):
        overlaps[index] = compute_dot(direction, fit.vectors[fit.members[index]])
    for row in range(depth):
        coordinate = compute_dot(overlaps, fit.inverse[row])
        for index in range(depth):
            weights[index] += coordinate * fit.inverse[row, index]
    subtract_members(fit, weights, direction)
    return direction


@compile_subroutine
def write_proposals(
    correlations: Correlations, threshold: float, rice_bits: int, output: Bytes
) -> int:
    """Write each channel whose squared correlation exceeds `threshold`. Return the byte count."""
    channel_count = len(correlations)
    limit = np.uint16(min(math.sqrt(threshold), 32767.0))
    masks = _mark_channels(correlations, limit)
    size = bits = bit_count = word = 0
    previous, mask = -1, masks[0]
    while previous < channel_count:
        while not mask:
            word += 1
            mask = masks[np.uint64(word)]
        channel = 64 * word + trailing_zeros(mask)
        mask &= mask - 1
        gap = channel - previous - 1
        previous = channel
        size, bits, bit_count = _flush_bits(output, size, bits, bit_count + (gap >> rice_bits))
        bits |= ((gap & (1 << rice_bits) - 1) << 1 | 1) << bit_count
        bit_count += 1 + rice_bits
        if channel < channel_count:
            weight = int(MIN_WEIGHT * float(correlations[np.uint64(channel)]) ** 2 / threshold)
            bit_count += min(max(weight, MIN_WEIGHT), MAX_WEIGHT) - MIN_WEIGHT
            if bit_count > 60:
                size, bits, bit_count = _flush_bits(output, size, bits, bit_count)
            bits |= 1 << bit_count
            bit_count += 1
    while bit_count > 0:
        output[size] = bits & 255
        size, bits, bit_count = size + 1, bits >> 8, bit_count - 8
    return size


@compile_subroutine
def _mark_channels(correlations: Correlations, limit: np.uint16) -> Integers:
    """Return a bitmap of the magnitudes over `limit`, with one more bit set after its end."""
    flags = np.zeros(len(correlations) + 64 & ~63, np.uint8)
    for channel in range(len(correlations)):
        flags[channel] = np.uint16(correlations[channel] + limit) > np.uint16(2 * limit)
    flags[len(correlations)] = 1
    words, masks = flags.view(np.uint64), np.empty(len(flags) // 8, np.uint8)
    for index in range(len(masks)):
        masks[index] = words[index] * np.uint64(_GATHER_BITS) >> np.uint64(56)
    return masks.view(np.int64)


@compile_leaf
def _flush_bits(output: Bytes, size: int, bits: int, bit_count: int) -> tuple[int, int, int]:
    """Move `bits` to `output` until under 32 remain. Return the new last three arguments."""
    while bit_count >= 32:
        for index in range(4):
            output[np.uint64(size + index)] = bits >> 8 * index & 255
        size, bits, bit_count = size + 4, bits >> 32, bit_count - 32
    return size, bits, bit_count
