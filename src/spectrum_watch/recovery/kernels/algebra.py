"""Compiled least squares on a few short vectors, for the receiver step.

The receiver's kernels share the compiler options that are defined here.
"""

import math

import numpy as np
from numba import njit
from numpy.typing import NDArray

from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.statistics import DEPENDENT_COLUMN_ENERGY

Bytes = NDArray[np.uint8]
Words = NDArray[np.uint16]
Columns = NDArray[np.float32]
Floats = NDArray[np.float64]

# Reassociation lets LLVM vectorise reductions. NaN and infinity keep their meaning.
_OPTIONS = {"fastmath": {"reassoc", "contract", "nsz", "arcp"}, "error_model": "numpy"}
compile_entry_point = compile_cached(**_OPTIONS)
compile_subroutine = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, **_OPTIONS)


@compile_subroutine
def compute_dot(left: Floats, right: Floats | Columns) -> float:
    total = 0.0
    for index in range(len(left)):
        total += left[index] * right[index]
    return total


@compile_subroutine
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
def sweep_pivots(gram: Floats, start: int, stop: int) -> None:
    """Fit vectors `start` to `stop` by in-place Gauss-Jordan elimination of their pivots.

    Afterwards the fitted block holds its inverse, the unfitted block holds inner products of
    residuals, and a fitted row holds least-squares coefficients in the unfitted columns. A linearly
    dependent vector gets a zero row and column. Pivots are applied four at a time, which quarters
    the loads and stores.
    """
    count, width = gram.shape
    pivots = allocate_padded(4, width)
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
