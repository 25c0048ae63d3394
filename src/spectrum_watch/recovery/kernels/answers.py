"""The compiled receiver step. `query.py` defines the formats that it reads and writes.

Exact terms use float32 columns and float64 arithmetic. No kernel checks bounds, so every index
comes from a query that `_validate_query` has accepted.
"""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Bytes,
    Columns,
    Floats,
    Words,
    allocate_aligned,
    allocate_padded,
    compile_entry_point,
    compile_subroutine,
    compute_dot,
    compute_gram,
    invert_norm,
    sweep_pivots,
)
from spectrum_watch.recovery.kernels.proposals import (
    get_residual_norm,
    pursue_residual,
    write_proposals,
)
from spectrum_watch.recovery.query import (
    HEADER_FIELD_COUNT,
    LEVEL_CODES_PER_DB,
    LEVEL_OFFSET_DB,
    MAX_COARSE_CODE,
    MAX_DRAFT_COUNT,
    MAX_PRECISE_CODE,
    MAX_PUSH_COUNT,
    MAX_QUERY_CHANNEL_COUNT,
    MAX_QUERY_COUNT,
    MAX_RICE_BITS,
    MAX_WEIGHT,
    THRESHOLD_CODES_PER_TERM,
)
from spectrum_watch.recovery.statistics import DEPENDENT_COLUMN_ENERGY, RESIDUAL_ENERGY_FLOOR


def compute_max_answer_size(channel_count: int) -> int:
    """Return an upper bound in bytes on the answer to one query that passes validation."""
    term_size = 2 + MAX_QUERY_CHANNEL_COUNT + 2 * MAX_DRAFT_COUNT * (MAX_PUSH_COUNT + 1)
    return term_size + (channel_count + 1) * (MAX_RICE_BITS + MAX_WEIGHT + 1) // 8 + 8


@compile_entry_point
def answer_queries(
    words: Words,
    selection: int,
    values: Columns,
    columns: Columns,
    packed: Words,
    packed_norm: float,
    whitening: Floats,
    step_count: int,
    output: Bytes,
) -> int:
    """Write the selected queries' answers to `output`. Return their size, or -1 if malformed."""
    channel_count, projection_count = columns.shape
    size = 0
    for _ in range(MAX_QUERY_COUNT):
        if len(words) == 0:
            break
        word_count = _validate_query(words, projection_count, channel_count)
        if word_count < 0:
            return -1
        if selection & 1:
            if len(values) < projection_count:
                return -1
            vectors = _gather_vectors(words, values, columns, whitening)
            if not 0 < compute_dot(vectors[-1], vectors[-1]) < math.inf:
                return -1
            size += _answer_query(
                words, vectors, columns, packed, packed_norm, step_count, output[size:]
            )
            values = values[projection_count:]
        words = words[word_count:]
        selection >>= 1
    return -1 if selection or len(words) or len(values) else size


@compile_entry_point
def answer_encoded_query(
    query: bytes,
    measurement: bytes,
    columns: Columns,
    packed: Words,
    packed_norm: float,
    whitening: Floats,
    step_count: int,
    output: Bytes,
) -> int:
    """Write one query's answer to `output`. Return its size, or -1 if an argument is malformed."""
    if len(query) % 2 or len(measurement) % 4:
        return -1
    # Writable copies have the array types of other callers, so one compilation serves.
    words = np.frombuffer(query, np.uint16).copy()
    values = np.frombuffer(measurement, np.float32).copy()
    size: int = answer_queries(
        words, np.int64(1), values, columns, packed, packed_norm, whitening, step_count, output
    )
    return size


@compile_subroutine
def _validate_query(words: Words, projection_count: int, channel_count: int) -> int:
    """Return the word count of the query that starts `words`, or -1 if it is malformed."""
    if len(words) < HEADER_FIELD_COUNT:
        return -1
    listed_count, base_count, draft_count, fitted_count, push_count = _read_counts(words)
    push_offset = HEADER_FIELD_COUNT + listed_count
    if not (
        base_count <= fitted_count <= base_count + draft_count <= listed_count
        and listed_count <= MAX_QUERY_CHANNEL_COUNT
        and fitted_count < projection_count
        and draft_count <= MAX_DRAFT_COUNT
        and push_count <= MAX_PUSH_COUNT
        and words[6] <= MAX_RICE_BITS
        and push_offset + push_count <= len(words)
    ):
        return -1
    for offset in range(HEADER_FIELD_COUNT, push_offset):
        if words[offset] >= channel_count:
            return -1
    # Draft indices ascend along each path, so no state holds a channel twice.
    path = np.empty(MAX_DRAFT_COUNT, np.int64)
    path_length = 0
    for offset in range(push_offset, push_offset + push_count):
        depth, index = _read_push(words[offset])
        if depth > path_length or index >= draft_count or (depth and index <= path[depth - 1]):
            return -1
        path[depth] = index
        path_length = depth + 1
    return int(push_offset + push_count)


@compile_subroutine
def _read_counts(words: Words) -> tuple[int, int, int, int, int]:
    """Return the counts of listed, base, draft and fitted channels, and of pushes."""
    # Adding a literal widens uint16 to int64, so differences of counts stay signed.
    return words[0] + 0, words[1] + 0, words[2] + 0, words[3] + 0, words[4] + 0


@compile_subroutine
def _read_push(word: int) -> tuple[int, int]:
    """Return a push's depth and draft index."""
    return word >> 8, word & 255


@compile_subroutine
def _gather_vectors(words: Words, values: Columns, columns: Columns, whitening: Floats) -> Floats:
    """Return the base and draft columns and, in the last row, the whitened measurement."""
    projection_count = columns.shape[1]
    _, base_count, draft_count, _, _ = _read_counts(words)
    last = base_count + draft_count
    vectors: Floats = allocate_aligned(last + 1, projection_count)
    for index in range(last):
        channel = words[HEADER_FIELD_COUNT + index]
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


@compile_subroutine
def _answer_query(
    words: Words,
    vectors: Floats,
    columns: Columns,
    packed: Words,
    packed_norm: float,
    step_count: int,
    output: Bytes,
) -> int:
    """Write one answer to `output` and return its size. Overwrites the measurement in `vectors`."""
    listed_count, base_count, draft_count, fitted_count, push_count = _read_counts(words)
    last, projection_count = len(vectors) - 1, vectors.shape[1]
    gram = compute_gram(vectors)
    floor = RESIDUAL_ENERGY_FLOOR * gram[last, last]
    size: int = 2 + listed_count
    sweep_pivots(gram, 0, base_count)
    if draft_count:
        push_offset = HEADER_FIELD_COUNT + listed_count
        pushes = words[push_offset : push_offset + push_count]
        size += _write_precise_terms(gram, base_count, pushes, floor, output[size:])
        sweep_pivots(gram, base_count, fitted_count)

    residual = vectors[last]
    for index in range(fitted_count):
        coefficient = gram[index, last]
        for row in range(projection_count):
            residual[row] -= coefficient * vectors[index, row]
    energy = compute_dot(residual, residual)
    level_db = 10 * math.log10(max(energy, floor) / (projection_count - fitted_count))
    level = int((level_db + LEVEL_OFFSET_DB) * LEVEL_CODES_PER_DB + 0.5)
    output[0], output[1] = level & 255, level >> 8

    for index in range(fitted_count):
        # Leaving a column out adds coefficient^2 / (inverse Gram diagonal) to the energy.
        correlation = gram[index, last] / gram[index, index] if gram[index, index] else 0.0
        scale = invert_norm(energy + gram[index, last] * correlation, floor)
        output[2 + index] = _encode_term(correlation * scale, MAX_COARSE_CODE)
    scale = invert_norm(energy, floor)
    for index in range(fitted_count, listed_count):
        correlation = compute_dot(residual, columns[words[HEADER_FIELD_COUNT + index]])
        output[2 + index] = _encode_term(correlation * scale, MAX_COARSE_CODE)

    if words[5]:
        correlations = pursue_residual(
            vectors, gram, fitted_count, floor, columns, packed, step_count
        )
        unit = get_residual_norm(projection_count) * packed_norm
        threshold = words[5] / THRESHOLD_CODES_PER_TERM * unit * unit / projection_count
        size += write_proposals(correlations, threshold, words[6] + 0, output[size:])
    return size


@compile_subroutine
def _encode_term(cosine: float, max_code: int) -> int:
    """Return the code of the term M * cosine^2."""
    return int(np.int32((abs(cosine) if abs(cosine) < 1 else 1.0) * max_code + 0.5))


@compile_subroutine
def _write_precise_terms(
    gram: Floats, base_count: int, pushes: Words, floor: float, output: Bytes
) -> int:
    """Write the draft's terms at each state of the tree. `gram` is swept on the base only.

    A push appends one row to a Cholesky factor of the draft, so it costs O(depth * draft size).
    """
    last = len(gram) - 1 - base_count
    factor = allocate_padded(last, last + 1)
    # Per depth: each draft channel's correlation with the residual, then the residual's energy.
    products = allocate_padded(last + 1, last + 1)
    width = factor.shape[1]
    members = np.empty(last + 1, np.int64)
    codes = np.empty(width, np.uint16)
    for index in range(last + 1):
        products[0, index] = gram[base_count + last, base_count + index]
    size = depth = members[0] = 0
    for state in range(len(pushes) + 1):
        if state:
            depth, pivot = _read_push(pushes[state - 1])
            row, source = factor[depth], gram[base_count + pivot, base_count:]
            for index in range(last + 1):
                row[index] = source[index]
            for earlier in range(depth):
                overlap = factor[earlier, pivot]
                for index in range(width):
                    row[index] -= overlap * factor[earlier, index]
            scale = invert_norm(row[pivot], DEPENDENT_COLUMN_ENERGY)
            projection = row[last] * scale
            for index in range(width):
                row[index] *= scale
            for index in range(width):
                products[depth + 1, index] = products[depth, index] - projection * row[index]
            members[depth + 1] = members[depth] | 1 << pivot
            depth += 1
        scale = invert_norm(products[depth, last], floor)
        for index in range(width):
            codes[index] = _encode_term(products[depth, index] * scale, MAX_PRECISE_CODE)
        state_members = members[depth]
        for index in range(last):
            if not state_members >> index & 1:
                output[size], output[size + 1] = codes[index] & 255, codes[index] >> 8
                size += 2
    return size
