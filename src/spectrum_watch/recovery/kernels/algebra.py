"""Compiled least squares on a few short vectors, for the receiver step.

All kernels share the compiler options that are defined here.
"""

import math
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.statistics import DEPENDENT_COLUMN_ENERGY

Bytes = NDArray[np.uint8]
Words = NDArray[np.uint16]
Columns = NDArray[np.float32]
Floats = NDArray[np.float64]
Integers = NDArray[np.int64]
Flags = NDArray[np.bool_]

# Reassociation lets LLVM vectorise reductions. NaN and infinity keep their meaning.
_OPTIONS = {"fastmath": {"reassoc", "contract", "nsz", "arcp"}, "error_model": "numpy"}
compile_entry_point = compile_cached(**_OPTIONS)
compile_subroutine = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, **_OPTIONS)
# For code that allocates nothing. Without reference counting, a slice costs no atomic instruction.
compile_leaf = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False, **_OPTIONS)


class Fit(NamedTuple):
    """A stack of least-squares fits of the last of `vectors`, each with one more of the others.

    It is a Cholesky factorisation with its inverse. Row `depth` of `products`, `coefficients` and
    `variances` describes the fit of the first `depth` of `members`.
    """

    vectors: Floats
    gram: Floats
    members: Integers
    factor: Floats
    """[depth, vector]: the vector's coordinate on that depth's orthonormal direction."""
    inverse: Floats
    """[depth, member]: that depth's direction as a combination of the members."""
    products: Floats
    """Each vector's inner product with the residual. The last is the residual's energy."""
    coefficients: Floats
    variances: Floats
    """The diagonal of the inverse of the members' Gram matrix."""


@compile_leaf
def compute_dot(left: Floats, right: Floats | Columns) -> float:
    total = 0.0
    for index in range(len(left)):
        total += left[index] * right[index]
    return total


@compile_leaf
def invert_norm(energy: float, floor: float) -> float:
    return 1 / math.sqrt(energy) if energy > floor else 0.0


@compile_subroutine
def allocate_padded(row_count: int, column_count: int) -> Floats:
    """Return zeros with rows padded so that a vectorised loop over one has no scalar remainder."""
    matrix: Floats = allocate_aligned(row_count, (column_count + 15) & ~15)
    matrix.fill(0)
    return matrix


@compile_subroutine
def allocate_aligned(row_count: int, column_count: int) -> Floats:
    """Numba aligns to 32 bytes, at which every 64-byte access may touch two cache lines."""
    memory = np.empty(row_count * column_count + 8)
    start = -np.int64(memory.ctypes.data) % 64 // 8
    return memory[start : start + row_count * column_count].reshape(row_count, column_count)


@compile_subroutine
def compute_gram(vectors: Floats) -> Floats:
    count, projection_count = vectors.shape
    gram: Floats = allocate_padded(count, count)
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


@compile_subroutine
def create_fit(vectors: Floats) -> Fit:
    """Return the fit with no member."""
    count = len(vectors)
    gram = compute_gram(vectors)
    rows = allocate_padded(5 * count, count).reshape(5, count, gram.shape[1])
    for index in range(count):
        rows[2, 0, index] = gram[count - 1, index]
    members = np.empty(count, np.int64)
    return Fit(vectors, gram, members, rows[0], rows[1], rows[2], rows[3], rows[4])


@compile_leaf
def push_member(fit: Fit, depth: int, pivot: int) -> None:
    """Keep the first `depth` members and add vector `pivot`. A dependent vector changes nothing."""
    fit.members[depth] = pivot
    row, inverse = fit.factor[depth], fit.inverse[depth]
    for index in range(len(row)):
        row[index] = fit.gram[pivot, index]
        inverse[index] = 0
    _subtract_rows(row, fit.factor, fit.factor[:depth, pivot])
    _subtract_rows(inverse[: depth + 15 & ~15], fit.inverse, fit.factor[:depth, pivot])
    inverse[depth] = 1
    scale = invert_norm(row[pivot], DEPENDENT_COLUMN_ENERGY)
    projection = row[len(fit.vectors) - 1] * scale
    for index in range(len(row)):
        row[index] *= scale
        fit.products[depth + 1, index] = fit.products[depth, index] - projection * row[index]
    for index in range(depth + 16 & ~15):
        value = inverse[index] = inverse[index] * scale
        fit.coefficients[depth + 1, index] = fit.coefficients[depth, index] + projection * value
        fit.variances[depth + 1, index] = fit.variances[depth, index] + value * value


@compile_leaf
def subtract_members(fit: Fit, weights: Floats, target: Floats) -> None:
    """Subtract `weights[i]` times member i from `target`."""
    for index in range(len(weights)):
        vector, weight = fit.vectors[fit.members[index]], weights[index]
        for row in range(len(target)):
            target[row] -= weight * vector[row]


@compile_leaf
def _subtract_rows(target: Floats, rows: Floats, weights: Floats) -> None:
    """Subtract `weights @ rows`, four rows at a time to save loads and stores of `target`."""
    block_end = len(weights) & ~3
    for row in range(0, block_end, 4):
        a, b, c, d = weights[row], weights[row + 1], weights[row + 2], weights[row + 3]
        for index in range(len(target)):
            target[index] -= (
                a * rows[row, index] + b * rows[row + 1, index]
                + c * rows[row + 2, index] + d * rows[row + 3, index]
            )  # fmt: skip
    for row in range(block_end, len(weights)):
        weight = weights[row]
        for index in range(len(target)):
            target[index] -= weight * rows[row, index]
