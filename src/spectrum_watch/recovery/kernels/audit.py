"""The compiled scans of an audit (`recovery/assessment.py`).

A studentized term is <a, r>^2 / sum of (a_i r_i)^2. If the signs of an idle column's entries are
random, its mean is 1 and it is uncorrelated with the other terms, for any residual r and any
magnitudes of the entries. An ordinary term instead follows the energy of r in the column's rows.
"""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Bytes, Columns, Floats, compile_leaf
from spectrum_watch.recovery.kernels.fit import Fit, multiply_rows, remove_span
from spectrum_watch.recovery.kernels.proposals import Shorts, write_proposals
from spectrum_watch.recovery.query import MAX_WEIGHT, MIN_WEIGHT
from spectrum_watch.recovery.statistics import RESIDUAL_ENERGY_FLOOR

_UNIT_MAGNITUDE = 100


@compile_leaf
def write_studentized_scan(
    residual: Floats,
    direction: Columns,
    floor: float,
    columns: Columns,
    rice_bits: int,
    workspace: Shorts,
    output: Bytes,
) -> int:
    """Propose each channel with its studentized term as the mean weight. Return the byte count.

    Weights are rounded to multiples of MIN_WEIGHT with a dither, since a threshold would make their
    mean depend on the term's law. A column whose rows hold no residual gets no weight.
    `direction` is scratch space.
    """
    energy = multiply_rows(residual, residual)
    scale = 1 / math.sqrt(energy) if energy > floor else 0.0
    for row in range(len(residual)):
        direction[row] = residual[row] * scale
    _seed_generator(residual, 0)
    for channel in range(len(columns)):
        total = squares = np.float32(0)
        for row in range(columns.shape[1]):
            product = columns[channel, row] * direction[row]
            total, squares = total + product, squares + product * product
        term = total * total / squares if squares > RESIDUAL_ENERGY_FLOOR else 0.0
        level = min(int(term / MIN_WEIGHT + np.random.random()), MAX_WEIGHT // MIN_WEIGHT)
        workspace[channel] = int(_UNIT_MAGNITUDE * math.sqrt(level)) + 1
    threshold = float(_UNIT_MAGNITUDE**2)
    return int(write_proposals(workspace, len(columns), threshold, rice_bits, output))


@compile_leaf
def replace_with_noise(
    fit: Fit, depth: int, whitening: Floats, residual: Floats, noise: Floats
) -> None:
    """Replace `residual` by that of a measurement of white noise, at the same energy.

    `noise` is scratch space for M values.
    """
    _seed_generator(residual, 1)
    energy = multiply_rows(residual, residual)
    for row in range(len(noise)):
        noise[row] = np.random.standard_normal()
    for row in range(len(noise)):
        residual[row] = multiply_rows(whitening[row], noise) if len(whitening) else noise[row]
    remove_span(fit, depth, residual)
    scale = math.sqrt(energy / multiply_rows(residual, residual))
    for row in range(len(residual)):
        residual[row] *= scale


@compile_leaf
def _seed_generator(residual: Floats, stream: int) -> None:
    """Seed Numba's generator from the residual's direction, so that an answer is reproducible."""
    total = 0.0
    for value in residual:
        total += abs(value)
    norm = math.sqrt(len(residual) * multiply_rows(residual, residual))
    np.random.seed((int(total / norm * 2**24) if norm else 0) * 2 + stream)
