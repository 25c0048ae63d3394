"""The compiled receiver step. `query.py` defines the formats that it reads and writes.

Exact terms use float32 columns and float64 arithmetic. Proposals only nominate channels, so they
scan a 4-bit copy of the matrix, which is an eighth of the memory traffic.

The kernels share one file because Numba invalidates its cache per file, not per callee.
"""

import math

import numpy as np
from numba import njit
from numpy.typing import NDArray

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
    MIN_WEIGHT,
    THRESHOLD_CODES_PER_TERM,
)
from spectrum_watch.recovery.statistics import DEPENDENT_COLUMN_ENERGY, RESIDUAL_ENERGY_FLOOR

Bytes = NDArray[np.uint8]
Words = NDArray[np.uint16]
Correlations = NDArray[np.int16]
Columns = NDArray[np.float32]
Floats = NDArray[np.float64]

# Reassociation lets LLVM vectorise reductions. NaN and infinity keep their meaning.
_OPTIONS = {"fastmath": {"reassoc", "contract", "nsz", "arcp"}, "error_model": "numpy"}
_entry_point = njit(cache=True, **_OPTIONS)
_subroutine = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, **_OPTIONS)

_NIBBLE_MIDPOINT = 7.5
_GAUSSIAN_NIBBLE_STEP = 0.335  # Minimises the squared error of 16 uniform levels, in sigma.
_MAX_CORRELATION = 30000  # Leaves room in int16 for the rounding of the residual.


def compute_max_answer_size(channel_count: int) -> int:
    """Return an upper bound in bytes on the answer to one query that passes validation."""
    term_size = 2 + MAX_QUERY_CHANNEL_COUNT + 2 * MAX_DRAFT_COUNT * (MAX_PUSH_COUNT + 1)
    return term_size + (channel_count + 1) * (MAX_RICE_BITS + MAX_WEIGHT + 1) // 8 + 8


@_entry_point
def pack_columns(columns: Columns, packed: Words) -> float:
    """Quantise `columns` into zeroed `packed`, 4 rows per word. Return their RMS quantised norm."""
    channel_count, projection_count = columns.shape
    fourth_moment = 0.0
    for channel in range(channel_count):
        for row in range(projection_count):
            fourth_moment += (columns[channel, row] * columns[channel, row]) ** 2
    # Heavier tails than a Gaussian's need a larger step to avoid clipping.
    scale = 1 / (_GAUSSIAN_NIBBLE_STEP * math.sqrt(fourth_moment / (3 * channel_count)))
    energy = 0.0
    for channel in range(channel_count):
        for row in range(projection_count):
            nibble = int(min(max(columns[channel, row] * scale + 8, 0.0), 15.0))
            packed[row >> 2, channel] |= nibble << 4 * (row & 3)
            energy += (nibble - _NIBBLE_MIDPOINT) ** 2
    return math.sqrt(energy / channel_count)


@_entry_point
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
            if not 0 < _dot(vectors[-1], vectors[-1]) < math.inf:
                return -1
            size += _answer_query(
                words, vectors, columns, packed, packed_norm, step_count, output[size:]
            )
            values = values[projection_count:]
        words = words[word_count:]
        selection >>= 1
    return -1 if selection or len(words) or len(values) else size


@_subroutine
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


@_subroutine
def _read_counts(words: Words) -> tuple[int, int, int, int, int]:
    """Return the counts of listed, base, draft and fitted channels, and of pushes."""
    # Adding a literal widens uint16 to int64, so differences of counts stay signed.
    return words[0] + 0, words[1] + 0, words[2] + 0, words[3] + 0, words[4] + 0


@_subroutine
def _read_push(word: int) -> tuple[int, int]:
    """Return a push's depth and draft index."""
    return word >> 8, word & 255


@_subroutine
def _gather_vectors(words: Words, values: Columns, columns: Columns, whitening: Floats) -> Floats:
    """Return the base and draft columns and, in the last row, the whitened measurement."""
    projection_count = columns.shape[1]
    _, base_count, draft_count, _, _ = _read_counts(words)
    last = base_count + draft_count
    vectors: Floats = _allocate_aligned(last + 1, projection_count)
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


@_subroutine
def _dot(left: Floats, right: Floats | Columns) -> float:
    total = 0.0
    for index in range(len(left)):
        total += left[index] * right[index]
    return total


@_subroutine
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
    gram = _compute_gram(vectors)
    floor = RESIDUAL_ENERGY_FLOOR * gram[last, last]
    size: int = 2 + listed_count
    _sweep(gram, 0, base_count)
    if draft_count:
        push_offset = HEADER_FIELD_COUNT + listed_count
        pushes = words[push_offset : push_offset + push_count]
        size += _write_precise_terms(gram, base_count, pushes, floor, output[size:])
        _sweep(gram, base_count, fitted_count)

    residual = vectors[last]
    for index in range(fitted_count):
        coefficient = gram[index, last]
        for row in range(projection_count):
            residual[row] -= coefficient * vectors[index, row]
    energy = _dot(residual, residual)
    level_db = 10 * math.log10(max(energy, floor) / (projection_count - fitted_count))
    level = int((level_db + LEVEL_OFFSET_DB) * LEVEL_CODES_PER_DB + 0.5)
    output[0], output[1] = level & 255, level >> 8

    for index in range(fitted_count):
        # Leaving a column out adds coefficient^2 / (inverse Gram diagonal) to the energy.
        correlation = gram[index, last] / gram[index, index] if gram[index, index] else 0.0
        scale = _invert_norm(energy + gram[index, last] * correlation, floor)
        output[2 + index] = _encode_term(correlation * scale, MAX_COARSE_CODE)
    scale = _invert_norm(energy, floor)
    for index in range(fitted_count, listed_count):
        correlation = _dot(residual, columns[words[HEADER_FIELD_COUNT + index]])
        output[2 + index] = _encode_term(correlation * scale, MAX_COARSE_CODE)

    if words[5]:
        correlations = _pursue_residual(
            vectors, gram, fitted_count, floor, columns, packed, step_count
        )
        unit = _get_residual_norm(projection_count) * packed_norm
        threshold = words[5] / THRESHOLD_CODES_PER_TERM * unit * unit / projection_count
        size += _write_proposals(correlations, threshold, words[6] + 0, output[size:])
    return size


@_subroutine
def _invert_norm(energy: float, floor: float) -> float:
    return 1 / math.sqrt(energy) if energy > floor else 0.0


@_subroutine
def _encode_term(cosine: float, max_code: int) -> int:
    """Return the code of the term M * cosine^2."""
    return int(np.int32((abs(cosine) if abs(cosine) < 1 else 1.0) * max_code + 0.5))


@_subroutine
def _allocate_padded(row_count: int, column_count: int) -> Floats:
    """Return zeros with rows padded so that a vectorised loop over one has no scalar remainder."""
    matrix: Floats = _allocate_aligned(row_count, (column_count + 15) & ~15)
    matrix.fill(0)
    return matrix


@_subroutine
def _allocate_aligned(row_count: int, column_count: int) -> Floats:
    """Numba aligns to 32 bytes, at which every 64-byte access may touch two cache lines."""
    memory = np.empty(row_count * column_count + 8)
    start = -np.int64(memory.ctypes.data) % 64 // 8
    return memory[start : start + row_count * column_count].reshape(row_count, column_count)


@_subroutine
def _compute_gram(vectors: Floats) -> Floats:
    count, projection_count = vectors.shape
    gram: Floats = _allocate_padded(count, count)
    # 2 x 2 blocks halve the loads. An odd count repeats the last row.
    for i in range(0, count, 2):
        j = min(i + 1, count - 1)
        for k in range(0, j + 1, 2):
            m = min(k + 1, count - 1)
            ik = im = jk = jm = 0.0
            for row in range(projection_count):
                ik += vectors[i, row] * vectors[k, row]
                im += vectors[i, row] * vectors[m, row]
                jk += vectors[j, row] * vectors[k, row]
                jm += vectors[j, row] * vectors[m, row]
            gram[i, k], gram[i, m], gram[j, k], gram[j, m] = ik, im, jk, jm
            gram[k, i], gram[m, i], gram[k, j], gram[m, j] = ik, im, jk, jm
    return gram


@_subroutine
def _sweep(gram: Floats, start: int, stop: int) -> None:
    """Fit vectors `start` to `stop` by in-place Gauss-Jordan elimination of their pivots.

    Afterwards the fitted block holds its inverse, the unfitted block holds inner products of
    residuals, and a fitted row holds least-squares coefficients in the unfitted columns. A linearly
    dependent vector gets a zero row and column. Pivots are applied four at a time, which quarters
    the loads and stores.
    """
    count, width = gram.shape
    pivots = _allocate_padded(4, width)
    for first in range(start, stop, 4):
        size = min(stop - first, 4)
        for index in range(size):
            pivot = first + index
            energy = gram[pivot, pivot]
            inverse = 1 / energy if energy > DEPENDENT_COLUMN_ENERGY else 0.0
            gram[pivot, pivot] = 1
            for column in range(width):
                pivots[0, column] = gram[pivot, column] = gram[pivot, column] * inverse
            for row in range(first, first + size):
                if row != pivot:
                    factor, gram[row, pivot] = gram[row, pivot], 0
                    for column in range(width):
                        gram[row, column] -= factor * pivots[0, column]
        for index in range(size):
            for column in range(width):
                pivots[index, column] = gram[first + index, column]
        # The block's own columns get a second multiple, which cancels their present values.
        for index in range(size):
            pivots[index, first + index] += 1
        for row in range(count):
            if not first <= row < first + size:
                a = gram[row, first]
                b = gram[row, first + 1] if size > 1 else 0.0
                c = gram[row, first + 2] if size > 2 else 0.0
                d = gram[row, first + 3] if size > 3 else 0.0
                for column in range(width):
                    gram[row, column] -= (
                        a * pivots[0, column] + b * pivots[1, column]
                        + c * pivots[2, column] + d * pivots[3, column]
                    )  # fmt: skip


@_subroutine
def _write_precise_terms(
    gram: Floats, base_count: int, pushes: Words, floor: float, output: Bytes
) -> int:
    """Write the draft's terms at each state of the tree. `gram` is swept on the base only.

    A push appends one row to a Cholesky factor of the draft, so it costs O(depth * draft size).
    """
    last = len(gram) - 1 - base_count
    factor = _allocate_padded(last, last + 1)
    # Per depth: each draft channel's correlation with the residual, then the residual's energy.
    products = _allocate_padded(last + 1, last + 1)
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
            scale = _invert_norm(row[pivot], DEPENDENT_COLUMN_ENERGY)
            projection = row[last] * scale
            for index in range(width):
                row[index] *= scale
            for index in range(width):
                products[depth + 1, index] = products[depth, index] - projection * row[index]
            members[depth + 1] = members[depth] | 1 << pivot
            depth += 1
        scale = _invert_norm(products[depth, last], floor)
        for index in range(width):
            codes[index] = _encode_term(products[depth, index] * scale, MAX_PRECISE_CODE)
        state_members = members[depth]
        for index in range(last):
            if not state_members >> index & 1:
                output[size], output[size + 1] = codes[index] & 255, codes[index] >> 8
                size += 2
    return size


@_subroutine
def _get_residual_norm(projection_count: int) -> float:
    """Return the residual norm at which Cauchy-Schwarz keeps every correlation within int16."""
    return _MAX_CORRELATION / (_NIBBLE_MIDPOINT * math.sqrt(projection_count))


@_subroutine
def _pursue_residual(
    vectors: Floats,
    gram: Floats,
    fitted_count: int,
    floor: float,
    columns: Columns,
    packed: Words,
    step_count: int,
) -> Correlations:
    """Run up to `step_count` matching-pursuit steps and return every channel's correlation.

    A step follows another only if the best channel is far beyond the maximum of N idle terms.
    Removing such a channel uncovers those that it masks. It keeps its earlier correlation.
    """
    channel_count, projection_count = columns.shape
    residual = vectors[-1]
    correlations = np.empty(channel_count, np.int16)
    picks, pick_values = np.empty(step_count, np.int64), np.empty(step_count, np.int16)
    pick_count = 0
    # The share of the residual's energy that an idle channel exceeds in about 1% of scans.
    min_share = 1 - (0.1 / channel_count) ** (2 / (projection_count - 1))
    for step in range(step_count):
        energy = _dot(residual, residual)
        if not energy > floor:
            for channel in range(channel_count):
                correlations[channel] = 0
            break
        _correlate(residual, energy, packed, correlations)
        if step == step_count - 1:
            break
        best = _find_peak(correlations)
        correlation = _dot(residual, columns[best])
        if correlation * correlation < min_share * energy:
            break
        picks[step], pick_values[step] = best, correlations[best]
        pick_count += 1
        _remove_column(vectors, gram, fitted_count, columns[best])
    for step in range(pick_count - 1, -1, -1):
        correlations[picks[step]] = pick_values[step]
    return correlations


@_subroutine
def _correlate(residual: Floats, energy: float, packed: Words, correlations: Correlations) -> None:
    """Correlate the residual with every 4-bit column, in wrapping 16-bit arithmetic.

    Nibble k of a word w is (w >> 4k) - 16 * (w >> 4k + 4). Folding the second part into the next
    multiplier leaves one shift and one multiply-add per nibble, and no mask.
    """
    scale = _get_residual_norm(len(residual)) / math.sqrt(energy)
    multipliers = np.empty(4 * len(packed), np.int16)
    total = previous = 0
    for row in range(len(multipliers)):
        value = math.floor(residual[row] * scale + 0.5) if row < len(residual) else 0
        multipliers[row] = value - 16 * previous if row & 3 else value
        total += value
        previous = value
    offset = int(-_NIBBLE_MIDPOINT * total)
    for channel in range(len(correlations)):
        correlations[channel] = offset
    for pair in range(0, len(packed), 2):
        low, high = packed[pair], packed[pair + 1]
        m0, m1, m2, m3, m4, m5, m6, m7 = multipliers[4 * pair : 4 * pair + 8]
        for channel in range(len(correlations)):
            a, b = low[channel], high[channel]
            correlations[channel] += (
                (a * m0 + (a >> 4) * m1 + (a >> 8) * m2 + (a >> 12) * m3)
                + (b * m4 + (b >> 4) * m5 + (b >> 8) * m6 + (b >> 12) * m7)
            )  # fmt: skip


@_subroutine
def _find_peak(correlations: Correlations) -> int:
    """Return the index of the largest magnitude, by a reduction that vectorises."""
    peak = np.int32(0)
    for channel in range(len(correlations)):
        peak = max(peak, np.int32(np.int32(abs(correlations[channel])) << 15 | channel))
    return int(peak & 0x7FFF)


@_subroutine
def _remove_column(vectors: Floats, gram: Floats, fitted_count: int, column: Columns) -> None:
    """Project the part of `column` outside the fitted span out of the residual."""
    residual = vectors[-1]
    overlaps, direction = np.empty(fitted_count), np.empty(len(column))
    for row in range(len(column)):
        direction[row] = column[row]
    for index in range(fitted_count):
        overlaps[index] = _dot(direction, vectors[index])
    for index in range(fitted_count):
        coefficient = _dot(overlaps, gram[index])
        for row in range(len(column)):
            direction[row] -= coefficient * vectors[index, row]
    scale = _dot(direction, residual) / _dot(direction, direction)
    for row in range(len(column)):
        residual[row] -= scale * direction[row]


@_subroutine
def _write_proposals(
    correlations: Correlations, threshold: float, rice_bits: int, output: Bytes
) -> int:
    """Write each channel whose squared correlation exceeds `threshold`. Return the byte count."""
    channel_count = len(correlations)
    limit = np.uint16(min(math.sqrt(threshold), 32767.0))
    channels = np.empty(channel_count + 1, np.uint16)
    count = np.uint64(0)
    for channel in range(channel_count):  # Branch-free: matches are unpredictable.
        channels[count] = channel
        count += np.uint64(np.uint16(correlations[channel] + limit) > np.uint16(2 * limit))
    channels[count] = channel_count

    size = bits = bit_count = 0
    previous = -1
    for index in range(np.int64(count) + 1):
        channel = channels[index] + 0
        gap = channel - previous - 1
        previous = channel
        bit_count += gap >> rice_bits
        while bit_count >= 16:
            output[size], output[size + 1] = bits & 255, bits >> 8 & 255
            size, bits, bit_count = size + 2, bits >> 16, bit_count - 16
        bits |= ((gap & (1 << rice_bits) - 1) << 1 | 1) << bit_count
        bit_count += 1 + rice_bits
        if channel < channel_count:
            weight = int(MIN_WEIGHT * float(correlations[channel]) ** 2 / threshold)
            bit_count += min(max(weight, MIN_WEIGHT), MAX_WEIGHT) - MIN_WEIGHT
            bits |= 1 << bit_count
            bit_count += 1
    while bit_count > 0:
        output[size] = bits & 255
        size, bits, bit_count = size + 1, bits >> 8, bit_count - 8
    return size
