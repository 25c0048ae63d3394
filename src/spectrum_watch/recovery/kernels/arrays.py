"""Small array operations. Numba's versions of NumPy's take longer to compile, and run from more
machine code, which a coordinator with cold caches must fetch for every frame."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_leaf,
    compile_subroutine,
)


@compile_leaf
def count_flags(flags: Flags) -> int:
    count = 0
    for index in range(len(flags)):
        count += flags[index]
    return count


@compile_leaf
def count_extra(flags: Flags, others: Flags) -> int:
    """Return how many of `flags` are set where `others` is not."""
    count = 0
    for index in range(len(flags)):
        count += flags[index] > others[index]
    return count


@compile_leaf
def is_equal(left: Flags, right: Flags) -> bool:
    difference = False
    for index in range(len(left)):
        difference |= left[index] ^ right[index]
    return not difference


@compile_subroutine
def count_members(states: Flags) -> Integers:
    sizes = np.empty(len(states), np.int64)
    for row in range(len(states)):
        sizes[row] = count_flags(states[row])
    return sizes


@compile_subroutine
def list_flagged(flags: Flags) -> Integers:
    indices, count = np.empty(count_flags(flags), np.int64), 0
    for index in range(len(flags)):
        if flags[index]:
            indices[count], count = index, count + 1
    return indices


@compile_subroutine
def take_items(items: NDArray[Any], indices: Integers) -> NDArray[Any]:
    taken = np.empty(len(indices), items.dtype)
    for index in range(len(indices)):
        taken[index] = items[indices[index]]
    return taken


@compile_subroutine
def take_rows(matrix: NDArray[Any], rows: Integers) -> NDArray[Any]:
    taken = np.empty((len(rows), matrix.shape[1]), matrix.dtype)
    for index, row in enumerate(rows):
        for column in range(matrix.shape[1]):
            taken[index, column] = matrix[row, column]
    return taken


@compile_leaf
def find_value(values: Integers, value: int) -> int:
    """Return the last index of `value`, or -1, by a reduction that vectorises."""
    found = -1
    for index in range(len(values)):
        found = max(found, index if values[index] == value else -1)
    return found


@compile_leaf
def find_maximum(values: Floats) -> int:
    """Return the first index of the largest value."""
    best = 0
    for index in range(len(values)):
        if values[index] > values[best]:
            best = index
    return best


@compile_leaf
def interpolate(value: float, inputs: Floats, outputs: Floats) -> float:
    """Return `np.interp(value, inputs, outputs)`."""
    index = 1
    while index < len(inputs) - 1 and inputs[index] < value:
        index += 1
    weight = (value - inputs[index - 1]) / (inputs[index] - inputs[index - 1])
    low = outputs[index - 1]
    return float(low + min(max(weight, 0.0), 1.0) * (outputs[index] - low))
