"""The compiled receiver step. `query.py` defines the formats that it reads and writes.

Exact terms use float32 columns and float64 arithmetic. No kernel checks bounds, so every index
comes from a query that `measure_answer` has accepted.
"""

import math

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numba.extending import register_jitable

from spectrum_watch.recovery.covariance.answers import write_covariance_answer
from spectrum_watch.recovery.covariance.query import MARKER
from spectrum_watch.recovery.kernels.algebra import (
    Bytes,
    Columns,
    Floats,
    Words,
    compile_cached_leaf,
    compile_inline,
    compile_leaf,
    compile_macro,
    invert_norm,
)
from spectrum_watch.recovery.kernels.audit import replace_with_noise, write_studentized_scan
from spectrum_watch.recovery.kernels.codes import encode_term, write_level, write_precise_term
from spectrum_watch.recovery.kernels.fit import (
    Fit,
    add_scaled_row,
    compute_fit_size,
    compute_gram,
    copy_row,
    create_fit,
    multiply_rows,
    pad_length,
    push_member,
    solve_fit,
    subtract_members,
)
from spectrum_watch.recovery.kernels.proposals import (
    UNIT_MAGNITUDE,
    Nibbles,
    Shorts,
    pursue_residual,
    write_proposals,
)
from spectrum_watch.recovery.kernels.simd import count_bits, keep_loops_compact, prefetch_element
from spectrum_watch.recovery.kernels.structured import (
    Structure,
    compute_term_gain,
    correlate_channel,
)
from spectrum_watch.recovery.kernels.structured_answers import (
    equalize_state,
    scan_residual,
    write_member_terms,
    write_other_terms,
    write_worst_channel,
)
from spectrum_watch.recovery.query import (
    CANDIDATE_SKETCH_LIMIT,
    HEADER_FIELD_COUNT,
    MAX_COARSE_CODE,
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
    REPORT_SENSITIVITY,
    REPORT_UNCORRECTED,
    REPORT_UNORDERED,
    SCAN_OF_NOISE,
    SCAN_STUDENTIZED,
    SCAN_WITHOUT_STEPS,
    THRESHOLD_CODES_PER_TERM,
    TRAILING_CODE_COUNT,
    UNIT_LOSS_CODE,
)
from spectrum_watch.recovery.statistics import RESIDUAL_ENERGY_FLOOR

KernelArguments = tuple[Columns, Nibbles, Floats, Structure, Bytes, int, Floats, Shorts, Floats]
"""The arguments of `write_answer` that belong to the receiver."""

_LINE_FLOAT_COUNT = 16
_MAX_SKETCHED_UNORDERED_COUNT = 24
"""A query lists those that stand out first. Each one adds noise to the candidate sketches."""


def compute_max_answer_size(channel_count: int) -> int:
    """Return an upper bound in bytes on the answer to one query that passes validation."""
    scan_size = (channel_count + 1) * (MAX_RICE_BITS + MAX_WEIGHT + 1) // 8 + 16
    return MAX_TERM_BYTE_COUNT + MAX_SCAN_COUNT * scan_size


def compute_workspace_size(projection_count: int) -> int:
    """Return the length of `write_pursuit_answer`'s workspace: two padded rows and a fit."""
    return int(2 * pad_length(projection_count) + compute_fit_size(projection_count))


@register_jitable(inline="always")
def write_answer(words: Words, values: Columns, arguments: KernelArguments, output: Bytes) -> int:
    """Answer the query `words`. Return the size, or -1 if it or the measurement is invalid."""
    columns, packed, whitening, structure, sketches, step_count = arguments[:6]
    workspace, scan_workspace, storage = arguments[6:]
    if len(words) and words[0] == MARKER:
        size = write_covariance_answer(
            words, values, columns, packed, whitening, structure.orthogonality, sketches,
            step_count, storage, scan_workspace, output,
        )  # fmt: skip
    else:
        size = write_pursuit_answer(
            words, values, columns, packed, whitening, structure, sketches, step_count, workspace,
            scan_workspace, output,
        )  # fmt: skip
    return int(size)


@compile_cached_leaf
def write_pursuit_answer(
    words: Words,
    values: Columns,
    columns: Columns,
    packed: Nibbles,
    whitening: Floats,
    structure: Structure,
    sketches: Bytes,
    step_count: int,
    workspace: Floats,
    scan_workspace: Shorts,
    output: Bytes,
) -> int:
    keep_loops_compact()
    channel_count, projection_count = columns.shape
    layout = measure_answer(words, projection_count, channel_count)
    if layout[0] < 0 or len(values) != projection_count:
        return -1
    level_offset, precise_offset = layout[0], layout[0] + 2 * layout[1]
    size = precise_offset + 3 * layout[2]
    ordered, unordered, states = split_query(words)
    _prefetch_candidates(words, len(ordered) + len(unordered), columns, sketches)
    depth = coarse_offset = last = len(ordered)
    length, rice_bits = pad_length(projection_count), words[4] + 0
    residual, scratch = workspace[:length], workspace[length : 2 * length]
    fit = create_fit(workspace[2 * length :], last + 1, projection_count)
    _gather_vectors(ordered, values, columns, whitening, fit.vectors)
    compute_gram(fit.vectors, fit.gram)
    energy = fit.gram[last, last]
    floor = RESIDUAL_ENERGY_FLOOR * energy
    if not 0 < floor < math.inf:
        return -1
    is_structured = len(structure.profiles) > 0
    for index in range(last):
        product, removed_energy = push_member(fit, index, index)
        gain = _compute_cosine_gain(structure, index, channel_count)
        cosine, energy = gain * product * invert_norm(energy, floor), energy - removed_energy
        if is_structured:
            solve_fit(fit, index)
            equalize_state(structure, columns, ordered, fit, index, residual, floor)
            fitted = structure.fitted[:index]
            cosine = correlate_channel(structure, columns, ordered[index] + 0, fitted)
        output[index] = encode_term(cosine, MAX_COARSE_CODE)

    threshold = words[3] / THRESHOLD_CODES_PER_TERM * UNIT_MAGNITUDE**2
    exact_fit_loss = 0.0
    for row in range(len(states)):
        state, reports = states[row], states[row, 0]
        depth = _fit_state(fit, depth, state)
        energy = fit.products[last]
        if energy <= floor:
            loss = _compute_exact_fit_loss(fit, depth, projection_count, floor)
            exact_fit_loss = max(exact_fit_loss, loss)
        levels, precise = output[level_offset:], output[precise_offset:]
        members = output[coarse_offset:]
        others = members[depth if reports & REPORT_MEMBERS else 0 :]
        gain = _compute_cosine_gain(structure, depth, channel_count)
        is_corrected = is_structured and not reports & REPORT_UNCORRECTED
        if is_corrected:
            equalize_state(structure, columns, ordered, fit, depth, residual, floor)
            if reports & REPORT_NON_MEMBERS:
                write_other_terms(structure, columns, ordered, fit, depth, True, precise)
            if reports & REPORT_UNORDERED:
                write_other_terms(structure, columns, unordered, fit, depth, False, others)
            if reports & REPORT_MEMBERS:
                confirms = reports & REPORT_SENSITIVITY != 0
                share = write_member_terms(
                    structure, columns, fit, depth, residual, floor, confirms, members
                )
                write_worst_channel(structure, depth, residual, floor, confirms, share, levels)
        else:
            if reports & REPORT_MEMBERS:
                power = max(energy, floor) / (projection_count - depth)
                write_level(power, energy <= floor, levels)
                member_gain = _compute_cosine_gain(structure, depth - 1, channel_count)
                _write_member_terms(fit, depth, floor, member_gain, members)
            if reports & REPORT_NON_MEMBERS:
                _write_non_member_terms(fit, state, floor, gain, precise)
            if reports & (REPORT_UNORDERED | REPORT_SCAN):
                subtract_members(fit, fit.coefficients[:depth], fit.vectors[last], residual)
            if reports & REPORT_UNORDERED:
                _write_unordered_terms(residual, columns, unordered, floor, gain, others)
        if reports & REPORT_MEMBERS:
            level_offset, coarse_offset = level_offset + 2, coarse_offset + depth
        if reports & REPORT_NON_MEMBERS:
            precise_offset += 3 * (last - depth)
        if reports & REPORT_UNORDERED:
            coarse_offset += len(unordered)
        if reports & REPORT_SCAN and reports & SCAN_STUDENTIZED:
            size += write_studentized_scan(
                residual, scratch.view(np.float32), floor, columns, rice_bits, scan_workspace,
                output[size:],
            )  # fmt: skip
        elif reports & REPORT_SCAN:
            if reports & SCAN_OF_NOISE:
                replace_with_noise(fit, depth, whitening, residual, scratch[:projection_count])
            if is_corrected:
                fitted, gain = structure.fitted[:depth], 1.0
                scan_residual(structure, columns, packed, fitted, residual, floor, scan_workspace)
            else:
                count = 1 if reports & SCAN_WITHOUT_STEPS else step_count
                pursue_residual(
                    fit, depth, residual, scratch, floor, columns, packed, count, scan_workspace
                )
            size += write_proposals(
                scan_workspace, channel_count, threshold / gain**2, rice_bits, output[size:]
            )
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


@compile_inline
def _compute_cosine_gain(structure: Structure, fitted_count: int, channel_count: int) -> float:
    if not structure.orthogonality:
        return 1.0
    return math.sqrt(compute_term_gain(structure.orthogonality, fitted_count / channel_count))


@compile_macro
def split_query(words: Words) -> tuple[Words, Words, Words]:
    """Return the ordered candidates, the unordered candidates and one row per state."""
    ordered_end = HEADER_FIELD_COUNT + words[0]
    unordered_end = ordered_end + words[1]
    states = words[unordered_end:].reshape(words[2] + 0, (words[0] + 31) // 16)
    return words[HEADER_FIELD_COUNT:ordered_end], words[ordered_end:unordered_end], states


@compile_inline
def is_member(state: Words, index: int) -> bool:
    return bool(state[1 + (index >> 4)] >> (index & 15) & 1)


@compile_leaf
def measure_answer(
    words: Words, projection_count: int, channel_count: int
) -> tuple[int, int, int, int]:
    """Return the fields of the query's `Layout`, which are -1 if it is malformed."""
    keep_loops_compact()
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
        return -1, -1, -1, -1
    ordered, unordered, states = split_query(words)
    is_valid = True
    for index in range(len(ordered) + len(unordered)):
        is_valid &= words[HEADER_FIELD_COUNT + index] < channel_count
    coarse_count = len(ordered) * (1 + 2 * words[5]) + TRAILING_CODE_COUNT
    level_count, precise_count, scan_count = 1, 0, 0
    for state in states:
        member_count = 0
        for index in range(1, len(state)):
            member_count += count_bits(state[index] + 0)
        is_valid &= not (len(ordered) % 16 and state[-1] >> len(ordered) % 16)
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
        return -1, -1, -1, -1
    return coarse_count, level_count, precise_count, scan_count


@compile_inline
def _prefetch_candidates(words: Words, count: int, columns: Columns, sketches: Bytes) -> None:
    """Overlap the cache misses of the first `count` candidates, which are scattered in memory."""
    keep_loops_compact()
    for channel in words[HEADER_FIELD_COUNT : HEADER_FIELD_COUNT + count]:
        for row in range(0, columns.shape[1], _LINE_FLOAT_COUNT):
            prefetch_element(columns, (channel, row))
    for channel in words[HEADER_FIELD_COUNT : HEADER_FIELD_COUNT + words[0]]:
        prefetch_element(sketches, (channel, 0))


@compile_inline
def _gather_vectors(
    ordered: Words,
    values: Columns,
    columns: Columns,
    whitening: Floats,
    vectors: Floats,
) -> None:
    """Copy the ordered candidates' columns and, to the last row, the whitened measurement."""
    keep_loops_compact()
    last = len(ordered)
    copy_row(vectors[last], values)
    for row in range(len(whitening)):
        vectors[last, row] = multiply_rows(whitening[row], values)
    for index in range(last):
        copy_row(vectors[index], columns[ordered[index]])


@compile_inline
def _fit_state(fit: Fit, previous_depth: int, state: Words) -> int:
    """Fit the members of `state`, keeping those at the bottom of the stack. Return their count."""
    keep_loops_compact()
    depth = 0
    for word in range(1, len(state)):
        bits = np.int64(state[word])
        while bits:
            index, bits = 16 * word - 16 + trailing_zeros(bits), bits & bits - 1
            if depth >= previous_depth or fit.members[np.uint64(depth)] != index:
                push_member(fit, depth, index)
                previous_depth = 0
            depth += 1
    solve_fit(fit, depth)
    return depth


@compile_leaf
def _compute_exact_fit_loss(fit: Fit, depth: int, projection_count: int, floor: float) -> float:
    """Return how far an exact fit, in this state or a subset, can lower a term.

    A channel that is still in an exact fit's residual has at most that residual's energy. So its
    share of any residual over `floor` is at most energy / `floor`. If the fit stays exact without
    all of its dispensable members, such a residual lacks another member, and so is larger still.
    """
    energy = max(fit.products[len(fit.vectors) - 1], 0.0)
    max_energy, min_inexact_energy, dispensable_norm = energy, math.inf, 0.0
    for index in range(depth):
        coefficient, variance = fit.coefficients[index], fit.variances[index]
        leave_one_out_energy = energy + (coefficient * coefficient / variance if variance else 0.0)
        if leave_one_out_energy <= floor:
            max_energy = max(max_energy, leave_one_out_energy)
            dispensable_norm += abs(coefficient)
        else:
            min_inexact_energy = min(min_inexact_energy, leave_one_out_energy)
    reduced_energy = energy + dispensable_norm**2  # At least that without those members.
    share = reduced_energy / min_inexact_energy if reduced_energy <= floor else max_energy / floor
    return float(1 + (projection_count - 1) * share)


@compile_inline
def _write_member_terms(fit: Fit, depth: int, floor: float, gain: float, output: Bytes) -> None:
    energy = fit.products[len(fit.vectors) - 1]
    for index in range(depth):
        # Leaving a member out adds coefficient^2 / variance to the energy.
        coefficient, variance = fit.coefficients[index], fit.variances[index]
        correlation = coefficient / variance if variance else 0.0
        scale = gain * invert_norm(energy + coefficient * correlation, floor)
        output[index] = encode_term(correlation * scale, MAX_COARSE_CODE)


@compile_inline
def _write_non_member_terms(
    fit: Fit, state: Words, floor: float, gain: float, output: Bytes
) -> None:
    keep_loops_compact()
    last = len(fit.vectors) - 1
    scale = gain * invert_norm(fit.products[last], floor)
    size = 0
    for start in range(0, last, 16):
        bits = ~np.int64(state[1 + (start >> 4)]) & (1 << min(last - start, 16)) - 1
        while bits:
            index, bits = np.uint64(start + trailing_zeros(bits)), bits & bits - 1
            write_precise_term(fit.products[index] * scale, output[size:])
            size += 3


@compile_leaf
def _write_unordered_terms(
    residual: Floats, columns: Columns, unordered: Words, floor: float, gain: float, output: Bytes
) -> None:
    keep_loops_compact()
    scale = gain * invert_norm(multiply_rows(residual, residual), floor)
    for index in range(len(unordered)):
        cosine = multiply_rows(residual, columns[unordered[index]]) * scale
        output[index] = encode_term(cosine, MAX_COARSE_CODE)


@compile_leaf
def _write_candidate_sketches(words: Words, columns: Columns, total: Floats, output: Bytes) -> None:
    """Correlate each ordered candidate with signed sums of the other candidates' columns.

    The signs are odd Walsh functions of the index. They sum to about 0, which cancels the
    correlation of 1 / M that all whitened non-negative columns have. `total` is scratch space.
    """
    keep_loops_compact()
    ordered_count, sketch_count = words[0] + 0, words[5] + 0
    count = ordered_count + min(words[1] + 0, _MAX_SKETCHED_UNORDERED_COUNT)
    channels = words[HEADER_FIELD_COUNT : HEADER_FIELD_COUNT + count]
    for sketch in range(sketch_count):
        for row in range(len(total)):
            total[row] = 0
        for index, channel in enumerate(channels):
            add_scaled_row(total, _get_sign(index, sketch), columns[channel])
        for index in range(ordered_count):
            value = multiply_rows(total, columns[channels[index]]) - _get_sign(index, sketch)
            fraction = max(value / CANDIDATE_SKETCH_LIMIT + 1, 0.0) / 2
            code = encode_term(math.sqrt(fraction), MAX_COARSE_CODE)
            output[index * sketch_count + sketch] = code


@compile_inline
def _get_sign(index: int, sketch: int) -> float:
    bits = index & (2 * sketch + 1)
    return 1.0 - 2 * ((bits ^ bits >> 1 ^ bits >> 2 ^ bits >> 3) & 1)
