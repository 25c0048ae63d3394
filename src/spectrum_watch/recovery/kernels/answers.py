"""The compiled receiver step. `query.py` defines the formats that it reads and writes.

Exact terms use float32 columns and float64 arithmetic. No kernel checks bounds, so every index
comes from a query that `_measure_answer` has accepted.
"""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Bytes,
    Columns,
    Fit,
    Floats,
    Words,
    allocate_aligned,
    compile_entry_point,
    compile_leaf,
    compile_subroutine,
    compute_dot,
    create_fit,
    invert_norm,
    push_member,
    subtract_members,
)
from spectrum_watch.recovery.kernels.audit import replace_with_noise, write_studentized_scan
from spectrum_watch.recovery.kernels.proposals import (
    get_residual_norm,
    pursue_residual,
    write_proposals,
)
from spectrum_watch.recovery.query import (
    CANDIDATE_SKETCH_LIMIT,
    HEADER_FIELD_COUNT,
    LEVEL_CODES_PER_DB,
    LEVEL_OFFSET_DB,
    MAX_COARSE_CODE,
    MAX_PRECISE_CODE,
    MAX_RICE_BITS,
    MAX_SCAN_COUNT,
    MAX_SKETCH_COUNT,
    MAX_STATE_COUNT,
    MAX_TERM_BYTE_COUNT,
    MAX_UNORDERED_COUNT,
    MAX_WEIGHT,
    REPORT_MEMBERS,
    REPORT_NON_MEMBERS,
    REPORT_SCAN,
    REPORT_UNORDERED,
    SCAN_OF_NOISE,
    SCAN_STUDENTIZED,
    SCAN_WITHOUT_STEPS,
    THRESHOLD_CODES_PER_TERM,
    TRAILING_CODE_COUNT,
    UNIT_LOSS_CODE,
)
from spectrum_watch.recovery.statistics import RESIDUAL_ENERGY_FLOOR

_MAX_SKETCHED_UNORDERED_COUNT = 24
"""A query lists those that stand out first. Each one adds noise to the candidate sketches."""


def compute_max_answer_size(channel_count: int) -> int:
    """Return an upper bound in bytes on the answer to one query that passes validation."""
    scan_size = (channel_count + 1) * (MAX_RICE_BITS + MAX_WEIGHT + 1) // 8 + 8
    return MAX_TERM_BYTE_COUNT + MAX_SCAN_COUNT * scan_size


@compile_entry_point
def answer_encoded_query(
    query: bytes,
    measurement: bytes,
    columns: Columns,
    packed: Words,
    packed_norm: float,
    whitening: Floats,
    sketches: Bytes,
    step_count: int,
    output: Bytes,
) -> int:
    """Call `write_answer` on byte strings."""
    if len(query) % 2 or len(measurement) % 4:
        return -1
    words = np.frombuffer(query, np.uint16)
    values = np.frombuffer(measurement, np.float32)
    return int(
        write_answer(
            words, values, columns, packed, packed_norm, whitening, sketches, step_count, output
        )
    )


@compile_subroutine
def write_answer(
    words: Words,
    values: Columns,
    columns: Columns,
    packed: Words,
    packed_norm: float,
    whitening: Floats,
    sketches: Bytes,
    step_count: int,
    output: Bytes,
) -> int:
    """Answer the query `words`. Return the size, or -1 if it or the measurement is invalid."""
    channel_count, projection_count = columns.shape
    level_offset, precise_offset, size = _measure_answer(words, projection_count, channel_count)
    if size < 0 or len(values) != projection_count:
        return -1
    ordered, unordered, states = split_query(words)
    vectors = _gather_vectors(ordered, values, columns, whitening)
    floor = RESIDUAL_ENERGY_FLOOR * compute_dot(vectors[-1], vectors[-1])
    if not 0 < floor < math.inf:
        return -1
    fit = create_fit(vectors)
    depth = coarse_offset = last = len(ordered)
    for index in range(last):
        scale = invert_norm(fit.products[index, last], floor)
        output[index] = _encode_term(fit.products[index, index] * scale, MAX_COARSE_CODE)
        push_member(fit, index, index)

    residual = np.empty(projection_count)
    unit = get_residual_norm(projection_count) * packed_norm
    threshold = words[3] / THRESHOLD_CODES_PER_TERM * unit * unit / projection_count
    exact_fit_loss = 0.0
    for state in states:
        depth = _fit_state(fit, depth, state)
        exact_fit_loss = max(exact_fit_loss, _compute_exact_fit_loss(fit, depth, floor))
        if state[0] & REPORT_MEMBERS:
            _write_level(fit, depth, floor, output[level_offset:])
            _write_member_terms(fit, depth, floor, output[coarse_offset:])
            level_offset, coarse_offset = level_offset + 2, coarse_offset + depth
        if state[0] & REPORT_NON_MEMBERS:
            _write_non_member_terms(fit, depth, state, floor, output[precise_offset:])
            precise_offset += 3 * (last - depth)
        if state[0] & (REPORT_UNORDERED | REPORT_SCAN):
            for row in range(projection_count):
                residual[row] = vectors[last, row]
            subtract_members(fit, fit.coefficients[depth, :depth], residual)
        if state[0] & REPORT_UNORDERED:
            _write_unordered_terms(residual, columns, unordered, floor, output[coarse_offset:])
            coarse_offset += len(unordered)
        if state[0] & REPORT_SCAN and state[0] & SCAN_STUDENTIZED:
            size += write_studentized_scan(residual, floor, columns, words[4] + 0, output[size:])
        elif state[0] & REPORT_SCAN:
            if state[0] & SCAN_OF_NOISE:
                replace_with_noise(fit, depth, whitening, residual)
            count = 1 if state[0] & SCAN_WITHOUT_STEPS else step_count
            correlations = pursue_residual(fit, depth, residual, floor, columns, packed, count)
            size += write_proposals(correlations, threshold, words[4] + 0, output[size:])
    for channel in ordered:
        for index in range(words[5]):
            output[coarse_offset], coarse_offset = sketches[channel, index], coarse_offset + 1
    _write_candidate_sketches(words, columns, residual, output[coarse_offset:])
    # The row after the channels' sketches holds the dependence and the front end's code.
    output[level_offset], output[level_offset + 1] = sketches[-1, 1], sketches[-1, 2]
    output[coarse_offset + last * words[5]] = sketches[-1, 0]
    loss_code = int(math.sqrt(exact_fit_loss) * UNIT_LOSS_CODE + 0.5)
    output[coarse_offset + last * words[5] + 1] = loss_code
    return int(size)


@compile_subroutine
def split_query(words: Words) -> tuple[Words, Words, Words]:
    """Return the ordered candidates, the unordered candidates and one row per state."""
    ordered_end = HEADER_FIELD_COUNT + words[0]
    unordered_end = ordered_end + words[1]
    states = words[unordered_end:].reshape(words[2] + 0, (words[0] + 31) // 16)
    return words[HEADER_FIELD_COUNT:ordered_end], words[ordered_end:unordered_end], states


@compile_leaf
def is_member(state: Words, index: int) -> bool:
    return bool(state[1 + (index >> 4)] >> (index & 15) & 1)


@compile_subroutine
def _measure_answer(
    words: Words, projection_count: int, channel_count: int
) -> tuple[int, int, int]:
    """Return the offsets of the levels, precise terms and scans, or -1 for a malformed query."""
    if not (
        len(words) >= HEADER_FIELD_COUNT
        and words[0] < projection_count
        and words[1] <= MAX_UNORDERED_COUNT
        and words[2] <= MAX_STATE_COUNT
        and words[3] > 0
        and words[4] <= MAX_RICE_BITS
        and 0 < words[5] <= MAX_SKETCH_COUNT
        and len(words) - HEADER_FIELD_COUNT - words[0] - words[1]
        == words[2] * ((words[0] + 31) // 16)
    ):
        return -1, -1, -1
    ordered, unordered, states = split_query(words)
    is_valid = True
    for index in range(len(ordered) + len(unordered)):
        is_valid &= words[HEADER_FIELD_COUNT + index] < channel_count
    coarse_count = len(ordered) * (1 + 2 * words[5]) + TRAILING_CODE_COUNT
    level_count, precise_count, scan_count = 1, 0, 0
    for state in states:
        member_count = 0
        for index in range(16 * len(state) - 16):
            member_count += is_member(state, index)
            is_valid &= index < len(ordered) or not is_member(state, index)
        if state[0] & REPORT_MEMBERS:
            coarse_count, level_count = coarse_count + member_count, level_count + 1
        if state[0] & REPORT_NON_MEMBERS:
            precise_count += len(ordered) - member_count
        if state[0] & REPORT_UNORDERED:
            coarse_count += len(unordered)
        if state[0] & REPORT_SCAN:
            scan_count += 1
    size = coarse_count + 2 * level_count + 3 * precise_count
    if not is_valid or size > MAX_TERM_BYTE_COUNT or scan_count > MAX_SCAN_COUNT:
        return -1, -1, -1
    return coarse_count, coarse_count + 2 * level_count, size


@compile_subroutine
def _gather_vectors(ordered: Words, values: Columns, columns: Columns, whitening: Floats) -> Floats:
    """Return the ordered candidates' columns and, in the last row, the whitened measurement."""
    projection_count = columns.shape[1]
    last = len(ordered)
    vectors: Floats = allocate_aligned(last + 1, projection_count)
    for index, channel in enumerate(ordered):
        for row in range(projection_count):
            vectors[index, row] = columns[channel, row]
    for row in range(projection_count):
        vectors[last, row] = values[row]
    for row in range(len(whitening)):
        total = 0.0
        for other in range(projection_count):
            total += whitening[row, other] * values[other]
        vectors[last, row] = total
    return vectors


@compile_leaf
def _fit_state(fit: Fit, previous_depth: int, state: Words) -> int:
    """Fit the members of `state`, keeping those at the bottom of the stack. Return their count."""
    depth = 0
    for index in range(len(fit.vectors) - 1):
        if is_member(state, index):
            if depth >= previous_depth or fit.members[depth] != index:
                push_member(fit, depth, index)
                previous_depth = 0
            depth += 1
    return depth


@compile_leaf
def _encode_term(cosine: float, max_code: int) -> int:
    """Return the code of the term M * cosine^2."""
    return int(np.int32((abs(cosine) if abs(cosine) < 1 else 1.0) * max_code + 0.5))


@compile_leaf
def _compute_exact_fit_loss(fit: Fit, depth: int, floor: float) -> float:
    """Return how far an exact fit, in this state or a subset, can lower a term.

    A channel that is still in an exact fit's residual has at most that residual's energy. So its
    share of any residual over `floor` is at most energy / `floor`.
    """
    count, projection_count = fit.vectors.shape
    energy = fit.products[depth, count - 1]
    if energy > floor:
        return 0.0
    max_energy = max(energy, 0.0)
    for index in range(depth):
        coefficient, variance = fit.coefficients[depth, index], fit.variances[depth, index]
        leave_one_out_energy = energy + (coefficient * coefficient / variance if variance else 0.0)
        if leave_one_out_energy <= floor:
            max_energy = max(max_energy, leave_one_out_energy)
    return float(1 + (projection_count - 1) * max_energy / floor)


@compile_leaf
def _write_level(fit: Fit, depth: int, floor: float, output: Bytes) -> None:
    count, projection_count = fit.vectors.shape
    power = max(fit.products[depth, count - 1], floor) / (projection_count - depth)
    is_exact = int(fit.products[depth, count - 1] <= floor)
    code = (10 * math.log10(power) + LEVEL_OFFSET_DB) * LEVEL_CODES_PER_DB
    level = int((code - is_exact) / 2 + 0.5) * 2 + is_exact
    output[0], output[1] = level & 255, level >> 8


@compile_leaf
def _write_member_terms(fit: Fit, depth: int, floor: float, output: Bytes) -> None:
    energy = fit.products[depth, len(fit.vectors) - 1]
    for index in range(depth):
        # Leaving a member out adds coefficient^2 / variance to the energy.
        coefficient, variance = fit.coefficients[depth, index], fit.variances[depth, index]
        correlation = coefficient / variance if variance else 0.0
        scale = invert_norm(energy + coefficient * correlation, floor)
        output[index] = _encode_term(correlation * scale, MAX_COARSE_CODE)


@compile_leaf
def _write_non_member_terms(
    fit: Fit, depth: int, state: Words, floor: float, output: Bytes
) -> None:
    last = len(fit.vectors) - 1
    scale = invert_norm(fit.products[depth, last], floor)
    size = 0
    for index in range(last):
        if not is_member(state, index):
            code = _encode_term(fit.products[depth, index] * scale, MAX_PRECISE_CODE)
            output[size], output[size + 1] = code & 255, code >> 8 & 255
            output[size + 2], size = code >> 16, size + 3


@compile_leaf
def _write_unordered_terms(
    residual: Floats, columns: Columns, unordered: Words, floor: float, output: Bytes
) -> None:
    scale = invert_norm(compute_dot(residual, residual), floor)
    for index in range(len(unordered)):
        cosine = compute_dot(residual, columns[unordered[index]]) * scale
        output[index] = _encode_term(cosine, MAX_COARSE_CODE)


@compile_leaf
def _write_candidate_sketches(words: Words, columns: Columns, total: Floats, output: Bytes) -> None:
    """Correlate each ordered candidate with signed sums of the other candidates' columns.

    The signs are odd Walsh functions of the index. They sum to about 0, which cancels the
    correlation of 1 / M that all whitened non-negative columns have. `total` is scratch space.
    """
    ordered_count, sketch_count = words[0] + 0, words[5] + 0
    count = ordered_count + min(words[1] + 0, _MAX_SKETCHED_UNORDERED_COUNT)
    channels = words[HEADER_FIELD_COUNT : HEADER_FIELD_COUNT + count]
    for sketch in range(sketch_count):
        for row in range(len(total)):
            total[row] = 0
        for index, channel in enumerate(channels):
            sign, column = _get_sign(index, sketch), columns[channel]
            for row in range(len(total)):
                total[row] += sign * column[row]
        for index in range(ordered_count):
            value = compute_dot(total, columns[channels[index]]) - _get_sign(index, sketch)
            fraction = max(value / CANDIDATE_SKETCH_LIMIT + 1, 0.0) / 2
            code = _encode_term(math.sqrt(fraction), MAX_COARSE_CODE)
            output[index * sketch_count + sketch] = code


@compile_leaf
def _get_sign(index: int, sketch: int) -> float:
    bits = index & (2 * sketch + 1)
    return 1.0 - 2 * ((bits ^ bits >> 1 ^ bits >> 2 ^ bits >> 3) & 1)
