"""Finds the clipped components of a frame, in any storage type and at any scale.

A converter's range is rarely that of the storage type, and no format states it. So the extreme
values of I and of Q count as the converter's limits if components pile up on them, or if they span
exactly the levels of a converter. See journal/bugs/receiver/clipping-in-wider-formats.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.sdr.samples import Components

MIN_CLIPPED_COUNT, MIN_CLIPPED_SHARE = 16, 0.001
"""Less than both is a broadband impulse, whose distortion is below its own power."""
MIN_LEVEL_COUNT = 16
"""Noise of less than a converter's step piles up on a few levels without clipping."""
MIN_PILE_UP_RATIO = 4
"""Over the next eight levels. An unclipped tone without noise reaches 2.4."""
RESOLUTION = 2.0**-18
"""Of the range. Closer values differ by rounding only."""
CONVERTER_STEP_COUNTS = [2**bit_count - 1 for bit_count in (8, 10, 12, 14, 16)]
LANE_COUNT = 256
"""Independent accumulators, which the compiler turns into vector instructions."""


class Clipping(NamedTuple):
    share: float = 0
    """Of all components."""
    distortion_power: float = 0
    """A bound of what clipping adds to any one channel, in the components' unit squared."""


def measure_clipping(components: Components, interval_size: int) -> Clipping:
    """`interval_size` is the number of samples in the reciprocal of a channel's width."""
    clipped_count, errors = 0, np.zeros(math.ceil(len(components) / 2 / interval_size))
    min_count = min(MIN_CLIPPED_COUNT, MIN_CLIPPED_SHARE * len(components) / 2)
    for index, (low, high, count) in enumerate(_find_extremes(components).tolist()):
        if count < min_count or not math.isfinite(high - low):
            continue
        values = components[index::2]
        for limit, overshoot in _find_limits(values, low, high):
            clipped = np.flatnonzero(values == limit)
            clipped_count += len(clipped)
            errors += overshoot * np.bincount(clipped // interval_size, minlength=len(errors))
    # A spectral line's amplitude is at most the mean magnitude of the error.
    return Clipping(clipped_count / len(components), float(np.mean((errors / interval_size) ** 2)))


def _find_limits(values: Components, low: float, high: float) -> list[tuple[float, float]]:
    """Return each limit that `values` reach, and about how far the clipped ones exceeded it."""
    is_integer = values.dtype.kind != "f"
    type_limits = (np.iinfo(values.dtype).min, np.iinfo(values.dtype).max) if is_integer else ()
    if low == high:
        return [(low, 0)] if low in type_limits else []
    scale = 1 / RESOLUTION / (high - low)
    histogram = _count_levels(values, low, high, min(scale, 1.0) if is_integer else scale)
    levels = np.flatnonzero(histogram)
    counts, distances = histogram[levels], levels / levels[-1] * (high - low)
    has_levels = levels[-1] >= MIN_LEVEL_COUNT * np.diff(levels).min()
    is_full_range = len(levels) >= MIN_LEVEL_COUNT and _is_converter_range(levels)
    if len(levels) == 2:  # Every value is clipped, unless these are adjacent levels.
        is_full_range = high - low > (2.0 ** (8 * values.itemsize) if is_integer else 2) / 128
    limits = []
    for limit, step in (low, 1), (high, -1):
        count, inner_counts = counts[::step][0], counts[::step][1:]
        is_piled_up = has_levels and count > MIN_PILE_UP_RATIO * inner_counts[:8].max()
        if is_piled_up or is_full_range or limit in type_limits:
            # The density falls outwards, so as many components within the limit span more.
            index = min(int(np.searchsorted(inner_counts.cumsum(), count)) + 1, len(levels) - 1)
            limits.append((limit, abs(distances[::step][index] - distances[::step][0])))
    return limits


def _is_converter_range(levels: NDArray[np.intp]) -> bool:
    """Return whether the levels lie on the steps of a converter whose limits are their extremes."""
    for step_count in CONVERTER_STEP_COUNTS:
        steps = levels * (step_count / levels[-1])
        codes = np.round(steps)
        if np.diff(codes).min() == 1 and abs(steps - codes).max() < 0.25:
            return True
    return False


@compile_cached(nogil=True)
def _count_levels(values: Components, low: float, high: float, scale: float) -> NDArray[np.intp]:
    histogram = np.zeros(int((high - low) * scale + 0.5) + 1, np.intp)
    for value in values:
        if low <= value <= high:  # NaN is not.
            histogram[int((value - low) * scale + 0.5)] += 1
    return histogram


@compile_cached(nogil=True)
def _find_extremes(components: Components) -> NDArray[np.float64]:
    """Return the minimum, the maximum and the number of values equal to either, for I and for Q."""
    lows, highs = components[:LANE_COUNT].copy(), components[:LANE_COUNT].copy()
    for start in range(0, len(components), LANE_COUNT):
        values = components[start : start + LANE_COUNT]
        for lane in range(len(values)):
            lows[lane], highs[lane] = min(lows[lane], values[lane]), max(highs[lane], values[lane])
    for index in range(2):
        lows[index::2], highs[index::2] = lows[index::2].min(), highs[index::2].max()
    counts = np.zeros(LANE_COUNT, np.int32)
    for start in range(0, len(components), LANE_COUNT):
        values = components[start : start + LANE_COUNT]
        for lane in range(len(values)):
            counts[lane] += (values[lane] == lows[lane]) | (values[lane] == highs[lane])
    extremes = np.empty((2, 3))
    for index in range(2):
        extremes[index, 0], extremes[index, 1] = lows[index], highs[index]
        extremes[index, 2] = counts[index::2].sum()
    return extremes
