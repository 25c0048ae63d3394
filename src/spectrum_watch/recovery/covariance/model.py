"""A receiver's private covariance model, `C = I + A diag(powers) Aᵀ`, and how it is learned.

The fleet supplies only the profile's channels. The receiver keeps the second moments R of its
recent measurements, and takes each channel's power from Capon's estimator, 1 / (aᵀ R⁻¹ a). A power
thus depends on no other channel's column, which keeps an idle channel's term null however slowly
the emitters fade. A joint fit does not: see journal/decisions/fusion/covariance-method.md.

A zeroed model is valid: it is `C = I`.
"""

import math
from typing import NamedTuple

import numpy as np
from numba.extending import register_jitable

from spectrum_watch.recovery.kernels.algebra import (
    Columns,
    Floats,
    Integers,
    compile_inline,
    compile_leaf,
    compile_macro,
)
from spectrum_watch.recovery.kernels.fit import (
    LANE_COUNT,
    add_scaled_row,
    copy_row,
    multiply_rows,
    pad_length,
)
from spectrum_watch.recovery.kernels.simd import keep_loops_compact, load_vector, store_vector

MAX_POWER = 1e6
"""Over the noise. It leaves 1 - power * gain four digits, and suppresses a channel by 120 dB."""
BLOCK_ROW_COUNT = 32
"""Also the most frames between two fits. A young model is fitted more often."""
MAX_GAP_FRAME_COUNT = 64
MAX_DELAY_FRAME_COUNT = 1024
"""A frame further after, or before, the newest one may have another band. It restarts learning."""
_MAX_COPY_DISTANCE = 3000
"""Recovery starts from the live model if that is within this many frames."""
MEMORY_PER_PROJECTION = 4
"""The time constant of the moments, in frames per row of the matrix."""
MIN_POWER_RATIO = 1.3
"""Over an idle channel's estimate. Weaker channels add more estimation error than they remove."""
MIN_LOADING = 1e-10
"""Of the moments' mean diagonal, which keeps them invertible."""

_NEWEST_FRAME, _SAMPLE_COUNT, _BUFFERED_COUNT, TRACE, MEMBER_COUNT = range(5)


class Model(NamedTuple):
    """Rows are padded to a multiple of LANE_COUNT. For a column `a`, `b = C⁻¹ a`."""

    scalars: Floats
    precision: Floats
    """C⁻¹, unless `scalars[TRACE]` is 0."""
    moments: Floats
    inverse_moments: Floats
    samples: Floats
    """The measurements that are not yet in the moments."""
    powers: Floats
    """By channel, like the following. 0 outside the fitted profile."""
    gains: Floats
    """⟨a, b⟩, where the power is positive."""
    energies: Floats
    """⟨b, b⟩, where the power is positive."""
    members: Integers
    """The first `scalars[MEMBER_COUNT]` are the channels whose power is positive, ascending."""


@register_jitable
def compute_model_size(channel_count: int, projection_count: int) -> int:
    length = pad_length(projection_count)
    return int(LANE_COUNT + (3 * length + BLOCK_ROW_COUNT) * length + 4 * pad_length(channel_count))


@compile_macro
def view_model(storage: Floats, channel_count: int, projection_count: int) -> Model:
    length, width = pad_length(projection_count), pad_length(channel_count)
    row_count = 3 * length + BLOCK_ROW_COUNT
    end = LANE_COUNT + row_count * length
    rows = storage[LANE_COUNT:end].reshape(row_count, length)
    table = storage[end : end + 4 * width].reshape(4, width)
    return Model(
        storage[:LANE_COUNT], rows[:length], rows[length : 2 * length],
        rows[2 * length : 3 * length], rows[3 * length :], table[0], table[1], table[2],
        table[3].view(np.int64),
    )  # fmt: skip


@compile_leaf
def follow_frame(storage: Floats, live_storage: Floats, frame: int) -> None:
    """Prepare the model in `storage` to learn from `frame`."""
    offset = frame - storage[_NEWEST_FRAME]
    if -MAX_DELAY_FRAME_COUNT <= offset <= MAX_GAP_FRAME_COUNT and storage[TRACE]:
        storage[_NEWEST_FRAME] = max(storage[_NEWEST_FRAME], frame)
        return
    storage[_SAMPLE_COUNT] = storage[_BUFFERED_COUNT] = 0
    if (
        live_storage[_SAMPLE_COUNT]
        and abs(frame - live_storage[_NEWEST_FRAME]) <= _MAX_COPY_DISTANCE
    ):
        for index in range(len(storage)):
            storage[index] = live_storage[index]
    storage[_NEWEST_FRAME] = frame


@compile_leaf
def prepare_model(model: Model, projection_count: int) -> None:
    if not model.scalars[TRACE]:
        _fill_identity(model.precision)
        model.scalars[TRACE] = projection_count


@compile_leaf
def learn_measurement(
    model: Model, values: Floats, profile: Integers, columns: Columns, blocks: Floats
) -> None:
    """Keep `values` for the next fit, after any that is due.

    `blocks`, of shape [2, BLOCK_ROW_COUNT, padded M], is scratch space.
    """
    keep_loops_compact()
    count = int(model.scalars[_BUFFERED_COUNT])
    if count >= min(2 + model.scalars[_SAMPLE_COUNT] / 4, BLOCK_ROW_COUNT):
        _update_moments(model, count, columns.shape[1], blocks)
        _estimate_powers(model, profile, columns, blocks)
        _update_precision(model, profile, columns, blocks)
        model.scalars[_BUFFERED_COUNT] = 0
    copy_row(model.samples[int(model.scalars[_BUFFERED_COUNT])], values)
    model.scalars[_BUFFERED_COUNT] += 1


@compile_leaf
def _update_moments(model: Model, count: int, projection_count: int, blocks: Floats) -> None:
    """Add `count` samples, each divided by its distance yᵀ R⁻¹ y, as in Tyler's estimator.

    So neither a change of gain nor a burst outweighs the other frames. While R has too few
    samples to give distances a scale, only those above the batch's geometric mean are reduced.
    """
    keep_loops_compact()
    moments, samples, previous_count = model.moments, model.samples, model.scalars[_SAMPLE_COUNT]
    if not previous_count:
        _fill_identity(model.inverse_moments)
    _multiply_matrices(samples[: pad_length(count)], model.inverse_moments, blocks[0], 0.0)
    logarithm = 0.0
    for index in range(count):
        distance = max(multiply_rows(blocks[0, index], samples[index]), 1e-300)
        blocks[0, index, 0], logarithm = distance, logarithm + math.log(distance) / count
    total_count = min(previous_count + count, MEMORY_PER_PROJECTION * projection_count + count)
    is_mature = previous_count >= 2 * projection_count
    transposed = blocks[1].reshape(len(moments), BLOCK_ROW_COUNT)
    for index in range(count):
        distance = blocks[0, index, 0]
        weight = (
            projection_count / distance if is_mature else min(math.exp(logarithm) / distance, 1)
        )
        for row in range(len(moments)):
            transposed[row, index] = weight / total_count * samples[index, row]
    _multiply_matrices(transposed, samples[:count], moments, 1 - count / total_count)
    model.scalars[_SAMPLE_COUNT] = total_count
    mean = _compute_trace(moments, projection_count) / projection_count
    scale = 1 / mean if is_mature else 1.0  # Tyler's estimator lets the scale drift.
    for row in range(len(moments)):
        for index in range(len(moments)):
            moments[row, index] *= scale
            model.inverse_moments[row, index] = moments[row, index]
        model.inverse_moments[row, row] += MIN_LOADING * mean * scale
    _invert_matrix(model.inverse_moments)


@compile_leaf
def _estimate_powers(model: Model, profile: Integers, columns: Columns, blocks: Floats) -> None:
    keep_loops_compact()
    _fill_zeros(model.powers)
    idle_response = _compute_trace(model.inverse_moments, columns.shape[1]) / columns.shape[1]
    for start in range(0, len(profile), BLOCK_ROW_COUNT):
        channels = profile[start : start + BLOCK_ROW_COUNT]
        _multiply_columns(channels, columns, model.inverse_moments, blocks)
        for row, channel in enumerate(channels):
            power = idle_response / multiply_rows(blocks[0, row], blocks[1, row]) - MIN_POWER_RATIO
            model.powers[channel] = min(power, MAX_POWER) if power > 0 else 0.0


@compile_leaf
def _update_precision(model: Model, profile: Integers, columns: Columns, blocks: Floats) -> None:
    """Compute the model from its powers."""
    keep_loops_compact()
    precision, members, count = model.precision, model.members, 0
    for channel in profile:
        members[count] = channel
        count += model.powers[channel] > 0
    model.scalars[MEMBER_COUNT] = count
    _fill_identity(precision)
    block, transposed = blocks[0], blocks[1].reshape(len(precision), BLOCK_ROW_COUNT)
    for start in range(0, count, BLOCK_ROW_COUNT):
        channels = members[start : min(start + BLOCK_ROW_COUNT, count)]
        for index, channel in enumerate(channels):
            copy_row(block[index], columns[channel])
            for row in range(len(precision)):
                transposed[row, index] = model.powers[channel] * block[index, row]
        _multiply_matrices(transposed, block[: len(channels)], precision, 1.0)
    _invert_matrix(precision)
    model.scalars[TRACE] = _compute_trace(precision, columns.shape[1])
    for start in range(0, count, BLOCK_ROW_COUNT):
        channels = members[start : min(start + BLOCK_ROW_COUNT, count)]
        _multiply_columns(channels, columns, precision, blocks)
        for row, channel in enumerate(channels):
            model.gains[channel] = multiply_rows(blocks[1, row], blocks[0, row])
            model.energies[channel] = multiply_rows(blocks[1, row], blocks[1, row])


@compile_leaf
def _multiply_columns(channels: Integers, columns: Columns, matrix: Floats, blocks: Floats) -> None:
    """Set the rows of `blocks[0]` to the `channels`' columns, and those of `blocks[1]` to their
    products with the symmetric `matrix`."""
    keep_loops_compact()
    vectors = blocks[0, : pad_length(len(channels))]
    for row in range(len(vectors)):
        copy_row(vectors[row], columns[channels[min(row, len(channels) - 1)]])
    _multiply_matrices(vectors, matrix, blocks[1], 0.0)


@compile_inline
def _compute_trace(matrix: Floats, size: int) -> float:
    trace = 0.0
    for row in range(size):
        trace += matrix[row, row]
    return trace


@compile_leaf
def _multiply_matrices(left: Floats, right: Floats, output: Floats, retention: float) -> None:
    """Set the first rows of `output`, a multiple of 4, to `left @ right + retention * output`."""
    keep_loops_compact()
    for row in range(0, len(left), 4):
        for index in range(0, right.shape[1], LANE_COUNT):
            first = load_vector(output, (row, index), LANE_COUNT) * retention
            second = load_vector(output, (row + 1, index), LANE_COUNT) * retention
            third = load_vector(output, (row + 2, index), LANE_COUNT) * retention
            fourth = load_vector(output, (row + 3, index), LANE_COUNT) * retention
            top = np.uint64(row)
            for inner in range(len(right)):
                values, column = load_vector(right, (inner, index), LANE_COUNT), np.uint64(inner)
                first += values * left[top, column]
                second += values * left[top + np.uint64(1), column]
                third += values * left[top + np.uint64(2), column]
                fourth += values * left[top + np.uint64(3), column]
            store_vector(output, (row, index), first)
            store_vector(output, (row + 1, index), second)
            store_vector(output, (row + 2, index), third)
            store_vector(output, (row + 3, index), fourth)


@compile_leaf
def _invert_matrix(matrix: Floats) -> None:
    """Gauss-Jordan elimination in place. A positive definite matrix needs no pivoting."""
    for pivot in range(len(matrix)):
        scale, matrix[pivot, pivot] = 1 / matrix[pivot, pivot], 1.0
        for index in range(len(matrix)):
            matrix[pivot, index] *= scale
        for row in range(len(matrix)):
            if row != pivot:
                weight = matrix[row, pivot]
                add_scaled_row(matrix[row], -weight, matrix[pivot])
                matrix[row, pivot] = -weight * scale


@compile_inline
def _fill_zeros(values: Floats) -> None:
    for index in range(len(values)):
        values[index] = 0.0


@compile_leaf
def _fill_identity(matrix: Floats) -> None:
    for row in range(len(matrix)):
        _fill_zeros(matrix[row])
        matrix[row, row] = 1.0
