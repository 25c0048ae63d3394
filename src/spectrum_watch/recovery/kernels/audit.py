"""The compiled scans of an audit (`recovery/assessment.py`).

A studentized term is <a, r>^2 / sum of (a_i r_i)^2. If the signs of an idle column's entries are
random, its mean is 1 and it is uncorrelated with the other terms, for any residual r and any
magnitudes of the entries. An ordinary term instead follows the energy of r in the column's rows.
"""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Bytes,
    Columns,
    Fit,
    Floats,
    compile_leaf,
    compile_subroutine,
    compute_dot,
)
from spectrum_watch.recovery.kernels.proposals import project_column, write_proposals
from spectrum_watch.recovery.query import MAX_WEIGHT, MIN_WEIGHT
from spectrum_watch.recovery.statistics import RESIDUAL_ENERGY_FLOOR

_UNIT_MAGNITUDE = 100


@compile_subroutine
def write_studentized_scan(
    residual: Floats, floor: float, columns: Columns, rice_bits: int, output: Bytes
) -> int:
    """Propose each channel with its studentized term as the mean weight. Return the byte count.

    Weights are rounded to multiples of MIN_WEIGHT with a dither, since a threshold would make their
    mean depend on the term's law. A column whose rows hold no residual gets no weight.
    """
    energy = compute_dot(residual, residual)
    scale = 1 / math.sqrt(energy) if energy > floor else 0.0
    direction = np.empty(len(residual), np.float32)
    for row in range(len(residual)):
        direction[row] = residual[row] * scale
    magnitudes = np.empty(len(columns), np.int16)
    _seed_generator(residual, 0)
    for channel in range(len(columns)):
        total = squares = np.float32(0)
        for row in range(len(direction)):
            product = columns[channel, row] * direction[row]
            total, squares = total + product, squares + product * product
        term = total * total / squares if squares > RESIDUAL_ENERGY_FLOOR else 0.0
        level = min(int(term / MIN_WEIGHT + np.random.random()), MAX_WEIGHT // MIN_WEIGHT)
        magnitudes[channel] = int(_UNIT_MAGNITUDE * math.sqrt(level)) + 1
    return int(write_proposals(magnitudes, float(_UNIT_MAGNITUDE**2), rice_bits, output))


@compile_subroutine
def replace_with_noise(fit: Fit, depth: int, whitening: Floats, residual: Floats) -> None:
    """Replace `residual` by that of a measurement of white noise, at the same energy."""
    _seed_generator(residual, 1)
    noise, whitened = np.empty(len(residual)), np.empty(len(residual), np.float32)
    for row in range(len(noise)):
        noise[row] = np.random.standard_normal()
    for row in range(len(noise)):
        whitened[row] = compute_dot(whitening[row], noise) if len(whitening) else noise[row]
    direction = project_column(fit, depth, whitened)
    scale = math.sqrt(compute_dot(residual, residual) / compute_dot(direction, direction))
    for row in range(len(residual)):
        residual[row] = direction[row] * scale


@compile_leaf
def _seed_generator(residual: Floats, stream: int) -> None:
    """Seed Numba's generator from the residual's direction, so that an answer is reproducible."""
    total = 0.0
    for value in residual:
        total += abs(value)
    norm = math.sqrt(len(residual) * compute_dot(residual, residual))
    np.random.seed((int(total / norm * 2**24) if norm else 0) * 2 + stream)
