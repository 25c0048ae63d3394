"""The compiled parts of `crowding.py`."""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Floats, compile_entry_point

CLIP_SIGMA = 4.0
_WINDOW_STEP = 64
_WINDOW_WIDTHS = (256, 384, 512, 768, 1024, 1536, 2048)


@compile_entry_point
def compute_spread(deviations: Floats) -> tuple[float, float]:
    """Return the dispersion of `deviations` and their best window sum, in standard errors."""
    count = len(deviations)
    mean = energy = 0.0
    for index in range(count):
        mean += deviations[index] / count
    block_count = -(-count // _WINDOW_STEP)
    sums = np.zeros(block_count + 1)
    for block in range(block_count):
        total, values = 0.0, deviations[block * _WINDOW_STEP : (block + 1) * _WINDOW_STEP]
        for index in range(len(values)):
            centered = min(values[index] - mean, CLIP_SIGMA)
            total, energy = total + centered, energy + centered * centered
        sums[block + 1] = sums[block] + total
    peak = 0.0
    for width in _WINDOW_WIDTHS:
        step_count = width // _WINDOW_STEP
        for block in range(block_count - step_count + 1 if 3 * width < 2 * count else 0):
            size = min(width, count - block * _WINDOW_STEP)
            excess = sums[block + step_count] - sums[block] - size * sums[-1] / count
            peak = max(peak, excess / math.sqrt(width * (1 - width / count)))
    return (energy - count) / math.sqrt(2 * count), peak


@compile_entry_point
def sum_excesses(terms: Floats, floor: float) -> float:
    """Return the sum of term - 1 over the `terms` above `floor`."""
    total = 0.0
    for term in terms:
        total += term - 1 if term > floor else 0.0
    return total
