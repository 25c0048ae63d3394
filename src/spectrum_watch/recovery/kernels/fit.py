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
    sum_lanes,
)
from spectrum_watch.recovery.statistics import DEPENDENT_COLUMN_ENERGY

LANE_COUNT = 8


class Fit(NamedTuple):
    """A stack of least-squares fits of the last of `vectors`, each with one more of the others.

    It is a Cholesky factorisation with its inverse. Rows are padded to a multiple of LANE_COUNT.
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
    return 4 * (projection_count + 1) * int(pad_length(projection_count))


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
    length, width = pad_length(projection_count), pad_length(count)
    rows = workspace[: (3 * count + 4) * width].reshape(3 * count + 4, width)
    vectors = workspace[rows.size : rows.size + count * length].reshape(count, length)
    return Fit(
        vectors, rows[4 : 4 + count], rows[3].view(np.int64), rows[4 + count : 4 + 2 * count],
        rows[4 + 2 * count :], rows[0], rows[1], rows[2],
    )  # fmt: skip


@compile_leaf
def compute_gram(vectors: Floats, gram: Floats) -> None:
    keep_loops_compact()
    count, length = vectors.shape
    zeros = fill_vector(0.0, LANE_COUNT)
    for row in range(count):
        store_vector(gram, (row, gram.shape[1] - LANE_COUNT), zeros)
    # 2 x 2 blocks halve the loads. An odd count repeats the last row.
    for i in range(0, count, 2):
        j = min(i + 1, count - 1)
        for k in range(0, j + 1, 2):
            m = min(k + 1, count - 1)
            ik = im = jk = jm = zeros
            for index in range(0, length, LANE_COUNT):
                a, b = _load_floats(vectors, (i, index)), _load_floats(vectors, (j, index))
                c, d = _load_floats(vectors, (k, index)), _load_floats(vectors, (m, index))
                ik, im, jk, jm = ik + a * c, im + a * d, jk + b * c, jm + b * d
            gram[i, k] = gram[k, i] = sum_lanes(ik)
            gram[i, m] = gram[m, i] = sum_lanes(im)
            gram[j, k] = gram[k, j] = sum_lanes(jk)
            gram[j, m] = gram[m, j] = sum_lanes(jm)


@compile_inline
def push_member(fit: Fit, depth: int, pivot: int) -> tuple[float, float]:
    """Keep the first `depth` members and add vector `pivot`. A dependent vector changes nothing.

    Return its inner product with the previous residual, and the energy that it removes.
    """
    keep_loops_compact()
    factor, inverse, last = fit.factor, fit.inverse, len(fit.vectors) - 1
    fit.members[depth] = pivot
    energy, product = fit.gram[pivot, pivot], fit.gram[pivot, last]
    for row in range(depth):
        weight = factor[row, np.uint64(pivot)]
        energy, product = energy - weight * weight, product - weight * factor[row, np.uint64(last)]
    scale = invert_norm(energy, DEPENDENT_COLUMN_ENERGY)
    for index in range(0, factor.shape[1], LANE_COUNT):
        coordinates, weights = _load_floats(fit.gram, (pivot, index)), fill_vector(0.0, LANE_COUNT)
        for row in range(depth):
            weight = factor[row, np.uint64(pivot)]
            coordinates -= _load_floats(factor, (row, index)) * weight
            weights -= _load_floats(inverse, (row, index)) * weight
        store_vector(factor, (depth, index), coordinates * scale)
        store_vector(inverse, (depth, index), weights * scale)
    inverse[depth, depth] = scale
    return product, (product * scale) ** 2


@compile_inline
def solve_fit(fit: Fit, depth: int) -> None:
    """Set the products, coefficients and variances to those of the first `depth` members."""
    keep_loops_compact()
    last = len(fit.vectors) - 1
    for index in range(0, fit.factor.shape[1], LANE_COUNT):
        products = _load_floats(fit.gram, (last, index))
        coefficients = variances = fill_vector(0.0, LANE_COUNT)
        for row in range(depth):
            projection = fit.factor[row, np.uint64(last)]
            weights = _load_floats(fit.inverse, (row, index))
            products -= _load_floats(fit.factor, (row, index)) * projection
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
