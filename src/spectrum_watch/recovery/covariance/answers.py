"""The compiled receiver step for a covariance query. `query.py` defines its formats.

The *residual* is `C⁻¹ y`, and a channel's term is SOMP's term for the residual that omits that
channel from `C`. So an idle channel has SOMP's null law with any model: a new, stale or wrong one
costs only sensitivity. A *local step* suppresses, for one answer, a channel that dominates the
measurement although the model does not expect it. Steps are selected without the model: a
selection from the residual would depend on the column of every modelled channel, and inflate the
terms of those that have stopped.
"""

import math
from typing import NamedTuple

import numpy as np
from numba.extending import register_jitable

from spectrum_watch.recovery.covariance.blocks import propose_block_terms
from spectrum_watch.recovery.covariance.model import (
    BLOCK_ROW_COUNT,
    MAX_POWER,
    MEMBER_COUNT,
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
    compile_cached_leaf,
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
MAX_STEP_POWER = 4.0
"""The model suppresses a channel of higher power well enough without a step."""
_MIN_CONFIRMED_STEP_TERM = 3.0
_SELECTED = 1e9
"""Replaces a selected channel's minimum term, which it then cannot reach again."""
_MAX_TERM_COUNT = 2 * MAX_QUERIED_COUNT
_LINE_FLOAT_COUNT = 16
_VECTOR_COUNT = 4


class _Whitening(NamedTuple):
    """One answer's precision matrix: the model's, less `d dᵀ` for each of `directions`."""

    precision: Floats
    """Without rows, it stands for the identity."""
    directions: Floats
    residual: Floats
    scratch: Floats
    """Two rows."""


class _Terms(NamedTuple):
    """Parallel arrays: the queried channels, then the model's others. `Model` explains the last."""

    channels: Integers
    min_step_terms: Floats
    shares: Floats
    """The terms, divided by M."""
    powers: Floats
    gains: Floats
    energies: Floats


@register_jitable
def _count_scratch_rows(projection_count: int) -> int:
    return _VECTOR_COUNT + max(2 * BLOCK_ROW_COUNT, projection_count)


def compute_storage_size(channel_count: int, projection_count: int) -> int:
    """Return the length of `write_covariance_answer`'s storage: the models and scratch space."""
    size = MODEL_COUNT * compute_model_size(channel_count, projection_count)
    size += _count_scratch_rows(projection_count) * pad_length(projection_count)
    return int(size + len(_Terms._fields) * _MAX_TERM_COUNT)


@compile_cached_leaf
def write_covariance_answer(
    words: Words,
    values: Columns,
    columns: Columns,
    packed: Nibbles,
    row_whitening: Floats,
    orthogonality: float,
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
    terms, size, is_valid = _read_channels(words, channel_count, scratch[rows.size :])
    channels = terms.channels[:size]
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
        learn_measurement(model, measurement, channels, columns, blocks)
    _prefetch_columns(channels, columns)
    identity = _Whitening(model.precision[:0], rows[_VECTOR_COUNT:], rows[1], rows[2:4])
    _select_steps(identity, measurement, columns, terms, size)
    count = _append_members(model, terms, size) if has_scan or orthogonality else size
    whitening = _Whitening(model.precision, rows[_VECTOR_COUNT:], rows[1], rows[2:4])
    _apply_precision(whitening, 0, measurement, whitening.residual)
    initial_power = multiply_rows(whitening.residual, whitening.residual) / model.scalars[TRACE]
    depth, trace = _apply_steps(whitening, model, columns, terms, count)
    energy, gain = _measure_channels(whitening, depth, columns, terms, count, orthogonality)
    for index in range(size):
        output[index] = encode_term(math.sqrt(terms.shares[index]), MAX_COARSE_CODE)
    # Steps for confirmed channels also fit the other emitters, so what they leave understates the
    # interference. The level then counts the dimensions that they remove, and no suppression.
    power = initial_power if words[6] else energy / trace
    # A new emitter of this power adds 1 to its mean term.
    write_level(power * projection_count / trace, False, output[size + 1 :])
    output[size], size = sketches[-1, 0], size + 5
    output[size - 2], output[size - 1] = sketches[-1, 1], sketches[-1, 2]
    if not has_scan:
        return int(size)
    _scan_residual(whitening, depth, columns, packed, step_count, gain, scan_workspace)
    for channel in channels:
        scan_workspace[channel] = 0
    for index in range(len(channels), count):  # The model hides these from the scan.
        magnitude = UNIT_MAGNITUDE * math.sqrt(projection_count * terms.shares[index])
        scan_workspace[terms.channels[index]] = int(magnitude)
    threshold = words[1] / THRESHOLD_CODES_PER_TERM * UNIT_MAGNITUDE**2
    if not words[6]:
        propose_block_terms(
            channels, terms.shares, model.powers, projection_count, threshold, scan_workspace
        )
    size += write_proposals(scan_workspace, channel_count, threshold, words[2] + 0, output[size:])
    return int(size)


@compile_macro
def _read_channels(words: Words, channel_count: int, scratch: Floats) -> tuple[_Terms, int, bool]:
    """Return terms that start with the query's channels, their count, and whether all are valid."""
    rows = scratch[: 6 * _MAX_TERM_COUNT].reshape(6, _MAX_TERM_COUNT)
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
    return _Terms(channels, rows[1], rows[2], rows[3], rows[4], rows[5]), count, is_valid


@compile_leaf
def _append_members(model: Model, terms: _Terms, queried_count: int) -> int:
    """Append the model's channels that the query lacks, and return the new count."""
    index, count = 0, queried_count
    for channel in model.members[: int(model.scalars[MEMBER_COUNT])]:
        while index < queried_count and terms.channels[index] < channel:
            index += 1
        if index == queried_count or terms.channels[index] != channel:
            terms.channels[count], terms.min_step_terms[count], count = channel, 0.0, count + 1
    return count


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
        target[row] = source[row]
    for row in range(len(whitening.precision)):
        target[row] = multiply_rows(whitening.precision[row], source)
    for step in range(depth):
        direction = whitening.directions[step]
        add_scaled_row(target, -multiply_rows(direction, source), direction)


@compile_leaf
def _take_step(whitening: _Whitening, depth: int, column: Columns) -> tuple[float, float]:
    """Add MAX_POWER to the channel with `column`, and update the residual.

    Return the channel's previous gain, and the factor from its `b` to the new direction.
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
    return gain, scale


@compile_leaf
def _select_steps(
    identity: _Whitening, measurement: Floats, columns: Columns, terms: _Terms, count: int
) -> None:
    """Mark those of the first `count` channels that orthogonal matching pursuit selects."""
    keep_loops_compact()
    projection_count, residual = columns.shape[1], identity.residual
    _apply_precision(identity, 0, measurement, residual)
    for depth in range(3 * projection_count // 4):
        best, peak, unit = -1, 0.0, multiply_rows(residual, residual) / projection_count
        for index in range(count):
            if not depth and index + 8 < count:
                for row in range(0, projection_count, _LINE_FLOAT_COUNT):
                    prefetch_element(columns, (terms.channels[index + 8], row))
            square = multiply_rows(residual, columns[terms.channels[index]]) ** 2
            if square > max(peak, unit * terms.min_step_terms[index]):
                best, peak = index, square
        if best < 0:
            break
        terms.min_step_terms[best] = _SELECTED
        _take_step(identity, depth, columns[terms.channels[best]])


@compile_leaf
def _apply_steps(
    whitening: _Whitening, model: Model, columns: Columns, terms: _Terms, count: int
) -> tuple[int, float]:
    """Take the selected steps, updating `terms`. Return their count, and the precision's trace."""
    keep_loops_compact()
    for index, channel in enumerate(terms.channels[:count]):
        terms.powers[index] = model.powers[channel]
        if terms.powers[index]:
            terms.gains[index], terms.energies[index] = (
                model.gains[channel],
                model.energies[channel],
            )
    depth, trace = 0, model.scalars[TRACE]
    for best in range(count):
        if terms.min_step_terms[best] != _SELECTED or terms.powers[best] >= MAX_STEP_POWER:
            continue
        gain, scale = _take_step(whitening, depth, columns[terms.channels[best]])
        direction, second = whitening.directions[depth], whitening.scratch[1]
        _apply_precision(whitening, depth, direction, second)
        energy = multiply_rows(direction, direction)
        terms.gains[best], terms.energies[best] = gain, energy / scale**2
        terms.powers[best] += MAX_POWER
        for index, channel in enumerate(terms.channels[:count]):
            if terms.powers[index]:
                share = multiply_rows(direction, columns[channel])  # Its b loses this much d.
                cross = multiply_rows(second, columns[channel])
                terms.gains[index] -= share * share
                terms.energies[index] += share * (share * energy - 2 * cross)
        depth, trace = depth + 1, trace - energy
    return depth, max(trace, 1 / MAX_POWER)


@compile_leaf
def _measure_channels(
    whitening: _Whitening,
    depth: int,
    columns: Columns,
    terms: _Terms,
    count: int,
    orthogonality: float,
) -> tuple[float, float]:
    """Set the first `count` of `terms.shares`. Return the residual's energy and the terms' gain.

    Orthogonal rows fix the sum of all channels' terms for the residual. What the modelled channels
    lack of their mean then raises the others', and the gain cancels that.
    """
    keep_loops_compact()
    residual, second = whitening.residual, whitening.scratch[0]
    _apply_precision(whitening, depth, residual, second)
    energy, deficit, free_count = multiply_rows(residual, residual), 0.0, len(columns)
    for index, channel in enumerate(terms.channels[:count]):
        product, total = multiply_rows(residual, columns[channel]), energy
        power = terms.powers[index]
        if power:
            deficit, free_count = (
                deficit + 1 - columns.shape[1] * product**2 / energy,
                free_count - 1,
            )
            # Without the channel in C, the residual gains `weight` times the channel's b.
            product /= 1 - power * terms.gains[index]
            weight, overlap = power * product, multiply_rows(second, columns[channel])
            total += weight * (2 * overlap + weight * terms.energies[index])
        terms.shares[index] = product * product / total if total > 0 else 0.0
    gain = 1 / (1 + orthogonality * deficit / max(free_count, 1)) if deficit > 0 else 1.0
    for index in range(count):
        share = gain * terms.shares[index]
        terms.shares[index] = share if share < MAX_TERM_FRACTION else MAX_TERM_FRACTION
    return float(energy), gain


@compile_leaf
def _scan_residual(
    whitening: _Whitening,
    depth: int,
    columns: Columns,
    packed: Nibbles,
    step_count: int,
    gain: float,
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
        unit = UNIT_MAGNITUDE * math.sqrt(gain * projection_count / energy)
        best, peak = correlate_residual(whitening.residual, unit, packed, min_kept, workspace)
        share = multiply_rows(residual, columns[best]) ** 2 / energy
        if step == step_count - 1 or share < min_share:
            break
        kept = int(peak * math.sqrt(min_share / share))
        min_kept = min(min_kept, kept) if step else kept
        _take_step(whitening, depth + step, columns[best])
