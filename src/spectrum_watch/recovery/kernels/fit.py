"""Compiled least squares on a few short vectors, in a workspace that the caller owns.

A receiver runs with cold caches, so a fit is as compact as its vector count allows.
"""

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
    invert_norm,
)
from spectrum_watch.recovery.kernels.simd import (
    Vector,
    convert_lanes,
    fill_vector,
    keep_loops_compact,
    load_vector,
    store_vector,
    sum_each_vector,
    sum_lanes,
)
from spectrum_watch.recovery.statistics import DEPENDENT_COLUMN_ENERGY

LANE_COUNT = 8
_BLOCK_LENGTH = 2 * LANE_COUNT
"""Of a pass over a factorisation's rows. One vector would wait for each multiply-add's latency."""


class Fit(NamedTuple):
    """A stack of least-squares fits of the last of `vectors`, each with one more of the others.

    It is a Cholesky factorisation with its inverse. `vectors` is padded to a multiple of
    LANE_COUNT, and the other rows to one of _BLOCK_LENGTH.
    """

    vectors: Floats
    gram: Floats
    members: Integers
    factor: Floats
    """[depth, vector]: the vector's coordinate on that depth's orthonormal direction."""
    inverse: Floats
    """[depth, member]: that depth's direction as a combination of the members."""
    products: Floats
    """Each vector's inner product with the residual. The last is the residual's energy. This and
    the following fields are the results of `solve_fit`."""
    coefficients: Floats
    variances: Floats
    """The diagonal of the inverse of the members' Gram matrix."""


@register_jitable
def pad_length(length: int) -> int:
    return length + LANE_COUNT - 1 & -LANE_COUNT


@register_jitable
def compute_fit_size(projection_count: int) -> int:
    """Return the length of a workspace for up to `projection_count` vectors."""
    return 4 * (projection_count + 1) * (projection_count + _BLOCK_LENGTH - 1 & -_BLOCK_LENGTH)


@compile_inline
def _load_floats(values: Floats | Columns, index: int | tuple[int, int]) -> Vector:
    return convert_lanes(load_vector(values, index, LANE_COUNT), np.float64)


@compile_inline
def multiply_rows(left: Floats, right: Floats | Columns) -> float:
    """Return the inner product over the length of `right`."""
    keep_loops_compact()
    totals, end = fill_vector(0.0, LANE_COUNT), len(right) & -LANE_COUNT
    for index in range(0, end, LANE_COUNT):
        totals += _load_floats(left, index) * _load_floats(right, index)
    total: float = sum_lanes(totals)
    for index in range(end, len(right)):
        total += left[index] * right[index]
    return total


@compile_inline
def add_scaled_row(target: Floats, weight: float, source: Floats | Columns) -> None:
    """Add `weight` times `source` to the start of `target`."""
    keep_loops_compact()
    end = len(source) & -LANE_COUNT
    for index in range(0, end, LANE_COUNT):
        total = _load_floats(target, index) + _load_floats(source, index) * weight
        store_vector(target, index, total)
    for index in range(end, len(source)):
        target[index] += weight * source[index]


@compile_inline
def copy_row(target: Floats, source: Floats | Columns) -> None:
    """Copy `source` to `target`, which has its padded length, and zero the padding."""
    keep_loops_compact()
    end = len(source) & -LANE_COUNT
    store_vector(target, len(target) - LANE_COUNT, fill_vector(0.0, LANE_COUNT))
    for index in range(0, end, LANE_COUNT):
        store_vector(target, index, _load_floats(source, index))
    for index in range(end, len(source)):
        target[index] = source[index]


@compile_macro
def create_fit(workspace: Floats, count: int, projection_count: int) -> Fit:
    """Return an uninitialised fit. Fill its `count` vectors, and then call `compute_gram`."""
    length, width = pad_length(projection_count), count + _BLOCK_LENGTH - 1 & -_BLOCK_LENGTH
    rows = workspace[: (3 * count + 4) * width].reshape(3 * count + 4, width)
    vectors = workspace[rows.size : rows.size + count * length].reshape(count, length)
    return Fit(
        vectors, rows[4 : 4 + count], rows[3].view(np.int64), rows[4 + count : 4 + 2 * count],
        rows[4 + 2 * count :], rows[0], rows[1], rows[2],
    )  # fmt: skip


@compile_inline
def _multiply_four(vectors: Floats, row: int, start: int) -> tuple[Vector, ...]:
    """Return the partial inner products of `row` with four rows from `start`, or with itself."""
    keep_loops_compact()
    a = b = c = d = fill_vector(0.0, LANE_COUNT)
    for index in range(0, vectors.shape[1], LANE_COUNT):
        values = _load_floats(vectors, (row, index))
        a += _load_floats(vectors, (min(start, row), index)) * values
        b += _load_floats(vectors, (min(start + 1, row), index)) * values
        c += _load_floats(vectors, (min(start + 2, row), index)) * values
        d += _load_floats(vectors, (min(start + 3, row), index)) * values
    return a, b, c, d


@compile_leaf
def compute_gram(vectors: Floats, gram: Floats) -> None:
    keep_loops_compact()
    for row in range(len(vectors)):
        store_vector(gram, (row, gram.shape[1] - _BLOCK_LENGTH), fill_vector(0.0, _BLOCK_LENGTH))
        for start in range(0, row + 1, LANE_COUNT):
            totals = _multiply_four(vectors, row, start) + _multiply_four(vectors, row, start + 4)
            store_vector(gram, (row, start), sum_each_vector(totals))
        for other in range(row):
            gram[other, row] = gram[row, other]


@compile_inline
def push_member(fit: Fit, depth: int, pivot: int) -> tuple[float, float]:
    """Keep the first `depth` members and add vector `pivot`. A dependent vector changes nothing.

    Return its inner product with the previous residual, and the energy that it removes.
    """
    keep_loops_compact()
    factor, inverse, last = fit.factor, fit.inverse, len(fit.vectors) - 1
    fit.members[depth] = pivot
    for index in range(0, factor.shape[1], _BLOCK_LENGTH):
        coordinates = load_vector(fit.gram, (pivot, index), _BLOCK_LENGTH)
        weights = fill_vector(0.0, _BLOCK_LENGTH)
        for row in range(depth):
            weight = factor[row, np.uint64(pivot)]
            coordinates -= load_vector(factor, (row, index), _BLOCK_LENGTH) * weight
            weights -= load_vector(inverse, (row, index), _BLOCK_LENGTH) * weight
        store_vector(factor, (depth, index), coordinates)
        store_vector(inverse, (depth, index), weights)
    product = factor[depth, last]
    scale = invert_norm(factor[depth, pivot], DEPENDENT_COLUMN_ENERGY)
    for index in range(0, factor.shape[1], _BLOCK_LENGTH):
        position = depth, index
        store_vector(factor, position, load_vector(factor, position, _BLOCK_LENGTH) * scale)
        store_vector(inverse, position, load_vector(inverse, position, _BLOCK_LENGTH) * scale)
    inverse[depth, depth] = scale
    return product, (product * scale) ** 2


@compile_inline
def solve_fit(fit: Fit, depth: int) -> None:
    """Set the products, coefficients and variances to those of the first `depth` members."""
    keep_loops_compact()
    last = len(fit.vectors) - 1
    for index in range(0, fit.factor.shape[1], _BLOCK_LENGTH):
        products = load_vector(fit.gram, (last, index), _BLOCK_LENGTH)
        coefficients = variances = fill_vector(0.0, _BLOCK_LENGTH)
        for row in range(depth):
            projection = fit.factor[row, np.uint64(last)]
            weights = load_vector(fit.inverse, (row, index), _BLOCK_LENGTH)
            products -= load_vector(fit.factor, (row, index), _BLOCK_LENGTH) * projection
            coefficients += weights * projection
            variances += weights * weights
        store_vector(fit.products, index, products)
        store_vector(fit.coefficients, index, coefficients)
        store_vector(fit.variances, index, variances)


@compile_inline
def subtract_members(fit: Fit, weights: Floats, source: Floats, target: Floats) -> None:
    """Set `target` to `source` less `weights[i]` times member i. Both have the padded length."""
    keep_loops_compact()
    for index in range(0, len(target), LANE_COUNT):
        total = _load_floats(source, index)
        for row in range(len(weights)):
            total -= _load_floats(fit.vectors, (fit.members[row], index)) * weights[row]
        store_vector(target, index, total)


@compile_leaf
def remove_span(fit: Fit, depth: int, target: Floats) -> None:
    """Project the first `depth` members out of `target`. It overwrites `solve_fit`'s results."""
    keep_loops_compact()
    overlaps, weights = fit.products, fit.coefficients
    for index in range(len(weights)):
        overlaps[index] = weights[index] = 0.0
    for index in range(depth):
        overlaps[index] = multiply_rows(target, fit.vectors[fit.members[index]])
    for row in range(depth):
        add_scaled_row(weights, multiply_rows(overlaps, fit.inverse[row]), fit.inverse[row])
    subtract_members(fit, weights[:depth], target, target)
