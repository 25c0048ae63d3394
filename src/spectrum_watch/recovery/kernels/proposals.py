"""The compiled scan for proposals. `query.py` defines the format that it writes.

Proposals only nominate channels, so they scan a 4-bit copy of the matrix, which is an eighth of
the memory traffic.
"""

import math
from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import (
    Bytes,
    Columns,
    Floats,
    Words,
    compile_entry_point,
    compile_inline,
    compile_leaf,
)
from spectrum_watch.recovery.kernels.fit import (
    Fit,
    add_scaled_row,
    copy_row,
    multiply_rows,
    remove_span,
)
from spectrum_watch.recovery.kernels.simd import (
    add_nibble_products,
    convert_lanes,
    count_bits,
    fill_vector,
    keep_loops_compact,
    load_vector,
    pack_mask,
    prefetch_element,
    select_lanes,
    store_vector,
    take_magnitudes,
)
from spectrum_watch.recovery.query import MAX_WEIGHT, MIN_WEIGHT

Shorts = NDArray[np.int16]
Nibbles = NDArray[np.int32]

UNIT_MAGNITUDE = 1024
"""The magnitude of a term of 1. That of M, plus the quantisation error, is within int16."""
_BLOCK_CHANNEL_COUNT = 32
"""A block's sums and maxima fit the 16 registers of AVX2."""
_NIBBLE_MIDPOINT = 8
_MAX_LEVEL = 7  # Levels are symmetric and include 0, which a sparse column needs.
_MAGNITUDE_MASK = 2**63 - 1  # `np.iinfo` in a kernel would import SciPy at each start.
_MAX_MULTIPLIER = 127
_MAX_MAGNITUDE = 32767
_PREFETCH_ROW_COUNT = 32
_LINE_WORD_COUNT = 16
_BATCH_CHANNEL_COUNT = 8
_MAX_CODE_LENGTH = 55


def get_packed_shape(channel_count: int, projection_count: int) -> tuple[int, int, int]:
    """Return that of the 4-bit copy: [block, 8 rows of the matrix, channel of the block]."""
    block_count = -(-channel_count // _BLOCK_CHANNEL_COUNT)
    return block_count, -(-projection_count // 8) + 1, _BLOCK_CHANNEL_COUNT


def compute_scan_size(channel_count: int, projection_count: int) -> int:
    """Return the length of a scan's workspace."""
    return 6 * channel_count + projection_count + 32 * _BLOCK_CHANNEL_COUNT


@compile_entry_point
def pack_columns(columns: Columns, packed: Nibbles) -> None:
    """Quantise `columns` into zeroed `packed`, each column at its own scale.

    A word has four rows in its bytes' low nibbles, and the next four in their high nibbles. The
    last row of a block has the inverse of each quantised column's norm, as float32.
    """
    channel_count, projection_count = columns.shape
    gains = packed.view(np.float32)
    for channel in range(channel_count):
        block, lane = divmod(channel, _BLOCK_CHANNEL_COUNT)
        peak = energy = 0.0
        for row in range(projection_count):
            peak = max(peak, abs(columns[channel, row]))
        for row in range(projection_count):
            level = math.floor(columns[channel, row] / peak * (_MAX_LEVEL + 0.49) + 0.5)
            packed[block, row >> 3, lane] |= level + _NIBBLE_MIDPOINT << 8 * (row & 3) + (row & 4)
            energy += level * level
        gains[block, -1, lane] = 1 / math.sqrt(energy)


@compile_inline
def compute_min_step_share(channel_count: int, projection_count: int) -> float:
    """Return the share of a residual's energy that an idle channel exceeds in about 1% of scans."""
    return float(1 - (0.1 / channel_count) ** (2 / (projection_count - 1)))


@compile_leaf
def pursue_residual(
    fit: Fit,
    depth: int,
    residual: Floats,
    direction: Floats,
    floor: float,
    columns: Columns,
    packed: Nibbles,
    step_count: int,
    workspace: Shorts,
) -> None:
    """Run up to `step_count` matching-pursuit steps. `workspace` then starts with the magnitude
    of every channel's correlation. `direction` is scratch space.

    A step follows another only if the best channel is far beyond the maximum of N idle terms.
    Removing such a channel uncovers those that it masks. Every channel that far beyond keeps its
    correlation, since the step also removes any other channel with a similar column.
    """
    keep_loops_compact()
    channel_count, projection_count = columns.shape
    min_share = compute_min_step_share(channel_count, projection_count)
    min_kept = _MAX_MAGNITUDE
    for step in range(step_count):
        energy = multiply_rows(residual, residual)
        if not energy > floor:
            for channel in range(0 if step else channel_count):  # An earlier step's scan stands.
                workspace[channel] = 0
            break
        unit = UNIT_MAGNITUDE * math.sqrt(projection_count / energy)
        best, peak = correlate_residual(residual, unit, packed, min_kept if step else -1, workspace)
        if step == step_count - 1:
            break
        share = multiply_rows(residual, columns[best]) ** 2 / energy
        if share < min_share:
            break
        min_kept = min(min_kept, int(peak * math.sqrt(min_share / share)))
        copy_row(direction, columns[best])
        remove_span(fit, depth, direction)
        weight = multiply_rows(direction, residual) / multiply_rows(direction, direction)
        add_scaled_row(residual, -weight, direction)


@compile_leaf
def correlate_residual(
    residual: Floats, unit: float, packed: Nibbles, min_kept: int, workspace: Shorts
) -> tuple[int, int]:
    """Correlate the residual, rounded to 8 bits, with every 4-bit column. Multiply by `unit`.

    Store the magnitudes, except over a larger one of at least `min_kept`, if that is not negative.
    Return the channel with the largest new magnitude, and that magnitude.
    """
    block_count, row_count, gains = len(packed), packed.shape[1] - 1, packed.view(np.float32)
    peaks = workspace[block_count * _BLOCK_CHANNEL_COUNT :]
    peak_blocks, multipliers = peaks[_BLOCK_CHANNEL_COUNT:], peaks[2 * _BLOCK_CHANNEL_COUNT :]
    multipliers = multipliers[: 4 * row_count]
    total, step = _round_residual(residual, multipliers.view(np.int8))
    quadruples, scale = multipliers.view(np.int32), np.float32(unit * step)
    offsets = fill_vector(np.int32(-_NIBBLE_MIDPOINT * total), _BLOCK_CHANNEL_COUNT)
    maxima = blocks = fill_vector(np.int16(0), _BLOCK_CHANNEL_COUNT)
    for block in range(block_count):
        totals = offsets
        for row in range(row_count):
            _prefetch_row(packed, block, row + _PREFETCH_ROW_COUNT)
            words = load_vector(packed, (block, row, 0), _BLOCK_CHANNEL_COUNT)
            totals = add_nibble_products(
                totals, words, quadruples[2 * row], quadruples[2 * row + 1]
            )
        _prefetch_row(packed, block, row_count + _PREFETCH_ROW_COUNT)
        sums = convert_lanes(take_magnitudes(totals), np.float32)
        sums = sums * load_vector(gains, (block, row_count, 0), _BLOCK_CHANNEL_COUNT) * scale + 0.5
        latest = convert_lanes(convert_lanes(sums, np.int32), np.int16)
        blocks, maxima = select_lanes(maxima >= latest, blocks, block), max(maxima, latest)
        if min_kept >= 0:
            old = load_vector(workspace, block * _BLOCK_CHANNEL_COUNT, _BLOCK_CHANNEL_COUNT)
            latest = select_lanes(old >= max(latest, min_kept), old, latest)
        store_vector(workspace, block * _BLOCK_CHANNEL_COUNT, latest)
    store_vector(peaks, 0, maxima)
    store_vector(peak_blocks, 0, blocks)
    key = np.int32(0)
    for lane in range(_BLOCK_CHANNEL_COUNT):  # A reduction that vectorises.
        channel = peak_blocks[lane] * _BLOCK_CHANNEL_COUNT + lane
        key = max(key, np.int32(peaks[lane] << 15 | channel))
    return int(key & 0x7FFF), int(key >> 15)


@compile_inline
def _round_residual(residual: Floats, multipliers: NDArray[np.int8]) -> tuple[int, float]:
    """Fill `multipliers`. Return their sum, and the value of `residual` that 1 stands for."""
    peak_bits, total, bits = 0, 0, residual.view(np.int64)
    for row in range(len(residual)):  # Magnitudes order as their bits do, and this vectorises.
        peak_bits = max(peak_bits, bits[row] & _MAGNITUDE_MASK)
    step = np.int64(peak_bits).view(np.float64) / _MAX_MULTIPLIER
    for row in range(len(residual)):
        value = np.int32(np.rint(residual[row] / step))
        multipliers[row], total = value, total + int(value)
    return total, step


@compile_inline
def _prefetch_row(packed: Nibbles, block: int, row: int) -> None:
    for lane in range(0, _BLOCK_CHANNEL_COUNT, _LINE_WORD_COUNT):
        prefetch_element(packed, (block, row, lane))


@compile_leaf
def write_proposals(
    workspace: Shorts, channel_count: int, threshold: float, rice_bits: int, output: Bytes
) -> int:
    """Write each channel whose squared magnitude exceeds `threshold`. Return the byte count.

    `workspace` starts with the magnitudes. Up to 8 bytes after the result are overwritten.
    """
    start = channel_count + 127 & -64
    channels = workspace[start : 2 * start].view(np.uint16)
    limit = int(min(math.sqrt(threshold), _MAX_MAGNITUDE))
    count = _list_channels(workspace, channel_count, limit, channels[1:])
    channels[0], channels[count + 1] = 65535, channel_count
    start += count + 65 & -64
    codes, slope = workspace[start : start + 4 * count].view(np.int64), MIN_WEIGHT / threshold
    for index in range(count):
        codes[index] = workspace[channels[index + 1]]
    for index in range(count):  # This loop vectorises. A code's lowest byte is its length.
        quotient, remainder = _split_gap(channels, index, rice_bits)
        length = min(quotient + rice_bits + _compute_excess(codes[index], slope) + 2, 63)
        codes[index] = (remainder << min(quotient, 63) | 1 << length - 1) << 8 | length
    position = bits = 0
    for index in range(count + 1):
        if index < count and codes[index] & 255 <= _MAX_CODE_LENGTH:
            code = codes[index]
            position, bits = _append_bits(output, position, bits, code >> 8, code & 255)
            continue
        quotient, remainder = _split_gap(channels, index, rice_bits)
        position, bits = _append_zeros(output, position, bits, quotient)
        position, bits = _append_bits(output, position, bits, remainder, rice_bits + 1)
        if index < count:
            excess = _compute_excess(workspace[channels[index + 1]], slope)
            position, bits = _append_zeros(output, position, bits, excess)
            position, bits = _append_bits(output, position, bits, 1, 1)
    return position + 7 >> 3


@compile_inline
def _split_gap(channels: Words, index: int, rice_bits: int) -> tuple[int, int]:
    """Return the quotient of the gap after `channels[index]`, and its stop bit and remainder."""
    gap: Any = (
        np.int64(channels[np.uint64(index + 1)]) - np.int64(channels[np.uint64(index)]) - 1 & 65535
    )
    return gap >> rice_bits, (gap & (1 << rice_bits) - 1) << 1 | 1


@compile_inline
def _compute_excess(magnitude: int, slope: float) -> int:
    """Return a proposal's weight less MIN_WEIGHT."""
    weight = int(np.int32(float(magnitude) ** 2 * slope))
    return min(max(weight, MIN_WEIGHT), MAX_WEIGHT) - MIN_WEIGHT


@compile_inline
def _list_channels(magnitudes: Shorts, channel_count: int, limit: int, channels: Words) -> int:
    """List the channels with a magnitude over `limit`, and return their count."""
    store_vector(magnitudes, channel_count, fill_vector(np.int16(0), 64))
    count = 0
    for start in range(0, channel_count, 64):
        mask = pack_mask(load_vector(magnitudes, start, 64) > limit)
        index, count = count, count + count_bits(mask)
        while index < count:  # A batch overruns the list, which avoids most unpredictable branches.
            for _ in range(_BATCH_CHANNEL_COUNT):
                channels[np.uint64(index)] = start + trailing_zeros(mask)
                index, mask = index + 1, mask & mask - 1
    return count


@compile_inline
def _append_bits(
    output: Bytes, position: int, bits: int, code: int, length: int
) -> tuple[int, int]:
    """Write a code at bit `position`, whose byte holds `bits` so far. Return both, advanced."""
    bits |= code << (position & 7)
    for index in range(8):  # A constant bound compiles to one store.
        output[np.uint64(position >> 3) + np.uint64(index)] = bits >> 8 * index & 255
    return position + length, bits >> ((position & 7) + length & 56)


@compile_inline
def _append_zeros(output: Bytes, position: int, bits: int, length: int) -> tuple[int, int]:
    while length:
        run_length = min(length, _MAX_CODE_LENGTH)
        position, bits = _append_bits(output, position, bits, 0, run_length)
        length -= run_length
    return position, bits
