"""The compiled receiver step for a covariance query. `query.py` defines its formats.

The *residual* is `C⁻¹ y`, and a channel's term is SOMP's term for the residual that omits that
channel from `C`. So an idle channel has SOMP's null law with any model: a new, stale or wrong one
costs only sensitivity. A *local step* suppresses, for one answer, a channel that dominates the
residual although the model does not expect it.
"""

import math
from typing import NamedTuple

import numpy as np
from numba.extending import register_jitable

from spectrum_watch.recovery.covariance.model import (
    BLOCK_ROW_COUNT,
    MAX_POWER,
    TRACE,
    Model,
    compute_model_size,
    follow_frame,
    learn_measurement,
    prepare_model,
    view_model,
)
from spectrum_watch.recovery.covariance.query import (
    HEADER_FIELD_COUNT,
    MAX_DISTANCE,
    MAX_QUERIED_COUNT,
    MODEL_COUNT,
)
from spectrum_watch.recovery.kernels.algebra import (
    Bytes,
    Columns,
    Floats,
    Integers,
    Words,
    compile_inline,
    compile_leaf,
    compile_macro,
)
from spectrum_watch.recovery.kernels.codes import encode_term, write_level
from spectrum_watch.recovery.kernels.fit import (
    add_scaled_row,
    copy_row,
    multiply_rows,
    pad_length,
)
from spectrum_watch.recovery.kernels.proposals import (
    UNIT_MAGNITUDE,
    Nibbles,
    Shorts,
    compute_min_step_share,
    correlate_residual,
    write_proposals,
)
from spectrum_watch.recovery.kernels.simd import keep_loops_compact, prefetch_element
from spectrum_watch.recovery.query import (
    MAX_COARSE_CODE,
    MAX_RICE_BITS,
    THRESHOLD_CODES_PER_TERM,
)

MAX_TERM_FRACTION = 0.5
"""Of M. Leave-one-out terms do not mask each other, so a few radios' spurs would add up."""
MIN_STEP_TERM = 12.0
"""One idle channel in 3,000 exceeds this term."""
_MIN_CONFIRMED_STEP_TERM = 3.0
_LINE_FLOAT_COUNT = 16
_VECTOR_COUNT = 4


class _Whitening(NamedTuple):
    """One answer's precision matrix: the model's, less `d dᵀ` for each of `directions`."""

    precision: Floats
    directions: Floats
    residual: Floats
    scratch: Floats
    """Two rows."""


class _Terms(NamedTuple):
    """Parallel arrays over the queried channels. `Model` explains three of them."""

    channels: Integers
    min_step_terms: Floats
    powers: Floats
    gains: Floats
    energies: Floats
    products: Floats
    """⟨a, residual⟩."""
    overlaps: Floats
    """⟨b, residual⟩."""


@register_jitable
def _count_scratch_rows(projection_count: int) -> int:
    return _VECTOR_COUNT + max(2 * BLOCK_ROW_COUNT, projection_count)


def compute_storage_size(channel_count: int, projection_count: int) -> int:
    """Return the length of `write_covariance_answer`'s storage: the models and scratch space."""
    size = MODEL_COUNT * compute_model_size(channel_count, projection_count)
    size += _count_scratch_rows(projection_count) * pad_length(projection_count)
    return int(size + len(_Terms._fields) * MAX_QUERIED_COUNT)


@compile_leaf
def write_covariance_answer(
    words: Words,
    values: Columns,
    columns: Columns,
    packed: Nibbles,
    row_whitening: Floats,
    sketches: Bytes,
    step_count: int,
    storage: Floats,
    scan_workspace: Shorts,
    output: Bytes,
) -> int:
    """Answer the query `words`. Return the size, or -1 if it or the measurement is invalid."""
    keep_loops_compact()
    channel_count, projection_count = columns.shape
    if not (
        len(words) >= HEADER_FIELD_COUNT
        and len(words) >= HEADER_FIELD_COUNT + words[6]
        and words[2] <= MAX_RICE_BITS
        and words[3] < MODEL_COUNT
        and len(values) == projection_count
    ):
        return -1
    model_size = compute_model_size(channel_count, projection_count)
    length = pad_length(projection_count)
    scratch, row_count = storage[MODEL_COUNT * model_size :], _count_scratch_rows(len(values))
    rows = scratch[: row_count * length].reshape(row_count, length)
    terms, is_valid = _read_channels(words, channel_count, scratch[rows.size :])
    measurement = rows[0]
    copy_row(measurement, values)
    for row in range(len(row_whitening)):
        measurement[row] = multiply_rows(row_whitening[row], values)
    if not (is_valid and 0 < multiply_rows(measurement, measurement) < math.inf):
        return -1

    frame, has_scan = words[4] + (np.int64(words[5]) << 16), words[1] > 0
    model_storage = storage[words[3] * model_size :][:model_size]
    if has_scan:
        follow_frame(model_storage, storage, frame)
    model = view_model(model_storage, channel_count, projection_count)
    prepare_model(model, projection_count)
    if has_scan:
        block_rows = rows[_VECTOR_COUNT : _VECTOR_COUNT + 2 * BLOCK_ROW_COUNT]
        blocks = block_rows.reshape(2, BLOCK_ROW_COUNT, length)
        learn_measurement(model, measurement, terms.channels, columns, blocks)
    whitening = _Whitening(model.precision, rows[_VECTOR_COUNT:], rows[1], rows[2:4])
    _prefetch_columns(terms.channels, columns)
    _apply_precision(whitening, 0, measurement, whitening.residual)
    _measure_channels(whitening, model, columns, terms)
    depth, trace = _suppress_queried_channels(whitening, columns, terms, model.scalars[TRACE])
    energy, size = multiply_rows(whitening.residual, whitening.residual), len(terms.channels)
    _write_terms(terms, energy, output)
    # A new emitter of this power adds 1 to its mean term.
    write_level(energy * projection_count / trace**2, False, output[size + 1 :])
    output[size], size = sketches[-1, 0], size + 5
    output[size - 2], output[size - 1] = sketches[-1, 1], sketches[-1, 2]
    if not has_scan:
        return size
    _scan_residual(whitening, depth, columns, packed, step_count, scan_workspace)
    for channel in terms.channels:
        scan_workspace[channel] = 0
    threshold = words[1] / THRESHOLD_CODES_PER_TERM * UNIT_MAGNITUDE**2
    size += write_proposals(scan_workspace, channel_count, threshold, words[2] + 0, output[size:])
    return int(size)


@compile_macro
def _read_channels(words: Words, channel_count: int, scratch: Floats) -> tuple[_Terms, bool]:
    """Return the query's channels with uninitialised terms, and whether they are within limits."""
    rows = scratch[: 7 * MAX_QUERIED_COUNT].reshape(7, MAX_QUERIED_COUNT)
    channels, channel, count, is_valid = rows[0].view(np.int64), -1, 0, True
    for distance in words[HEADER_FIELD_COUNT + words[6] :].view(np.uint8):
        channel += distance if distance else MAX_DISTANCE
        if distance and channel < channel_count and count < MAX_QUERIED_COUNT:
            channels[count], rows[1, count], count = channel, MIN_STEP_TERM, count + 1
        elif distance:
            is_valid = False
    for index in words[HEADER_FIELD_COUNT : HEADER_FIELD_COUNT + words[6]]:
        is_valid &= index < count
        rows[1, index if index < count else 0] = _MIN_CONFIRMED_STEP_TERM
    terms = _Terms(channels[:count], rows[1], rows[2], rows[3], rows[4], rows[5], rows[6])
    return terms, is_valid


@compile_inline
def _prefetch_columns(channels: Integers, columns: Columns) -> None:
    keep_loops_compact()
    for channel in channels[:64]:
        for row in range(0, columns.shape[1], _LINE_FLOAT_COUNT):
            prefetch_element(columns, (channel, row))


@compile_leaf
def _apply_precision(whitening: _Whitening, depth: int, source: Floats, target: Floats) -> None:
    """Multiply `source` by the precision matrix after the first `depth` local steps."""
    keep_loops_compact()
    for row in range(len(target)):
        target[row] = multiply_rows(whitening.precision[row], source)
    for step in range(depth):
        direction = whitening.directions[step]
        add_scaled_row(target, -multiply_rows(direction, source), direction)


@compile_leaf
def _measure_channels(whitening: _Whitening, model: Model, columns: Columns, terms: _Terms) -> None:
    keep_loops_compact()
    second = whitening.scratch[0]
    _apply_precision(whitening, 0, whitening.residual, second)
    for index, channel in enumerate(terms.channels):
        if index + 8 < len(terms.channels):
            for row in range(0, columns.shape[1], _LINE_FLOAT_COUNT):
                prefetch_element(columns, (terms.channels[index + 8], row))
        terms.products[index] = multiply_rows(whitening.residual, columns[channel])
        terms.powers[index] = model.powers[channel]
        if terms.powers[index]:
            terms.overlaps[index] = multiply_rows(second, columns[channel])
            terms.gains[index] = model.gains[channel]
            terms.energies[index] = model.energies[channel]
        else:
            terms.overlaps[index] = terms.gains[index] = terms.energies[index] = 0.0


@compile_leaf
def _take_step(whitening: _Whitening, depth: int, column: Columns) -> tuple[float, float, float]:
    """Add MAX_POWER to the channel with `column`, and update the residual.

    Return the channel's previous gain, the factor from its `b` to the new direction, and the
    multiple of that direction that the residual lost. `scratch[0]` then holds the column.
    """
    keep_loops_compact()
    source, direction = whitening.scratch[0], whitening.directions[depth]
    copy_row(source, column)
    _apply_precision(whitening, depth, source, direction)
    gain = multiply_rows(direction, source)
    scale = 1 / math.sqrt(max(gain, 0.0) + 1 / MAX_POWER)
    for row in range(len(direction)):
        direction[row] *= scale
    weight = scale * multiply_rows(whitening.residual, source)
    add_scaled_row(whitening.residual, -weight, direction)
    return gain, scale, weight


@compile_leaf
def _suppress_queried_channels(
    whitening: _Whitening, columns: Columns, terms: _Terms, trace: float
) -> tuple[int, float]:
    """Take the local steps, updating `terms`. Return their count, and the precision's trace."""
    keep_loops_compact()
    projection_count, residual, depth = columns.shape[1], whitening.residual, 0
    while depth < 3 * projection_count // 4:
        best, peak, unit = -1, 0.0, multiply_rows(residual, residual) / projection_count
        for index in range(len(terms.channels)):
            square = terms.products[index] ** 2
            is_better = square > max(peak, unit * terms.min_step_terms[index])
            if is_better and terms.powers[index] < MAX_POWER:
                best, peak = index, square
        if best < 0:
            break
        gain, scale, weight = _take_step(whitening, depth, columns[terms.channels[best]])
        direction, second = whitening.directions[depth], whitening.scratch[1]
        _apply_precision(whitening, depth, direction, second)
        energy, overlap = multiply_rows(direction, direction), multiply_rows(direction, residual)
        terms.gains[best], terms.energies[best] = gain, energy / scale**2
        terms.overlaps[best] = (overlap + weight * energy) / scale
        terms.powers[best] += MAX_POWER
        for index, channel in enumerate(terms.channels):
            share = multiply_rows(direction, columns[channel])  # The channel's b loses this much d.
            terms.products[index] -= weight * share
            if terms.powers[index]:
                cross = multiply_rows(second, columns[channel])
                terms.overlaps[index] -= weight * cross + share * overlap
                terms.gains[index] -= share * share
                terms.energies[index] += share * (share * energy - 2 * cross)
        depth, trace = depth + 1, trace - energy
    return depth, max(trace, 1 / MAX_POWER)


@compile_leaf
def _write_terms(terms: _Terms, energy: float, output: Bytes) -> None:
    for index in range(len(terms.channels)):
        # Without the channel in C, the residual gains `weight` times the channel's b.
        power = terms.powers[index]
        product = terms.products[index] / (1 - power * terms.gains[index])
        weight = power * product
        total = energy + weight * (2 * terms.overlaps[index] + weight * terms.energies[index])
        share = min(product * product / total, MAX_TERM_FRACTION) if total > 0 else 0.0
        output[index] = encode_term(math.sqrt(share), MAX_COARSE_CODE)


@compile_leaf
def _scan_residual(
    whitening: _Whitening,
    depth: int,
    columns: Columns,
    packed: Nibbles,
    step_count: int,
    workspace: Shorts,
) -> None:
    """Like `proposals.pursue_residual`, with this module's local steps."""
    keep_loops_compact()
    channel_count, projection_count = columns.shape
    min_share, min_kept = compute_min_step_share(channel_count, projection_count), -1
    for step in range(step_count):
        residual = whitening.residual[:projection_count]
        energy = multiply_rows(residual, residual)
        if not energy > 0:
            for channel in range(0 if step else channel_count):
                workspace[channel] = 0
            break
        unit = UNIT_MAGNITUDE * math.sqrt(projection_count / energy)
        best, peak = correlate_residual(whitening.residual, unit, packed, min_kept, workspace)
        share = multiply_rows(residual, columns[best]) ** 2 / energy
        if step == step_count - 1 or share < min_share:
            break
        kept = int(peak * math.sqrt(min_share / share))
        min_kept = min(min_kept, kept) if step else kept
        _take_step(whitening, depth + step, columns[best])
