"""The compiled part of `crowding.measure_spread`."""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Floats, compile_entry_point

_CLIP_SIGMA = 4.0
_WINDOW_STEP = 64
_WINDOW_WIDTHS = (256, 384, 512, 768, 1024, 1536, 2048)


@compile_entry_point
def compute_spread(deviations: Floats) -> tuple[float, float]:
    """Return the dispersion of `deviations` and their best window sum, in standard errors."""
    count = len(deviations)
    mean = energy = total = 0.0
    for index in range(count):
        mean += deviations[index] / count
    sums = np.empty(count)
    for index in range(count):
        centered = min(deviations[index] - mean, _CLIP_SIGMA)
        energy += centered * centered
        sums[index] = total = total + centered
    peak = 0.0
    for width in _WINDOW_WIDTHS:
        for start in range(0, count + _WINDOW_STEP - width, _WINDOW_STEP):
            end = min(start + width, count - 1)
            if 3 * width < 2 * count:
                excess = sums[end] - sums[start] - (end - start) * total / count
                peak = max(peak, excess / math.sqrt(width * (1 - width / count)))
    return (energy - count) / math.sqrt(2 * count), peak
