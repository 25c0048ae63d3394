"""One receiver's mean power in listed channels, from least-squares fits of the saved supports."""

import math

import numpy as np
from numba import njit
from numpy.typing import NDArray

from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.statistics import DEPENDENT_COLUMN_ENERGY

_SIGNIFICANCE_SIGMA = 4.0


@compile_cached(fastmath={"reassoc", "contract"})
def estimate_powers(
    columns: NDArray[np.float32],
    measurements: NDArray[np.float64],
    supports: NDArray[np.int64],
    segments: NDArray[np.int64],
) -> NDArray[np.float64]:
    """Return each segment's mean squared amplitude less the noise, or 0 if noise explains it.

    `columns` is [N, M]. The rows of `supports` and `segments` are (channel, start, end), with a
    half-open range of indices into `measurements`. An all-zero measurement is skipped.
    """
    sums = np.zeros((len(segments), 3))
    channels = np.empty(len(supports), np.int64)
    for sample, measurement in enumerate(measurements):
        count = 0
        for channel, start, end in supports:
            if start <= sample < end:
                channels[count] = channel
                count += 1
        is_zero = True
        for value in measurement:  # Loading a kernel that calls `any()` imports scipy.linalg.
            is_zero &= value == 0
        if count >= len(measurement) or is_zero:
            continue
        swept = _sweep_gram_matrix(columns, channels[:count], measurement)
        noise_variance = max(swept[count, count], 0) / (len(measurement) - count)
        for row, (channel, start, end) in enumerate(segments):
            for index in range(count if start <= sample < end else 0):
                if channels[index] == channel:
                    sums[row, 0] += swept[index, count] ** 2
                    sums[row, 1] += swept[index, index] * noise_variance
                    sums[row, 2] += 1
    powers = np.zeros(len(segments))
    for row, (energy, noise_energy, sample_count) in enumerate(sums):
        if sample_count:
            # The Wilson-Hilferty approximation of the chi-squared quantile.
            variance = 2 / (9 * sample_count)
            limit = (1 - variance + _SIGNIFICANCE_SIGMA * math.sqrt(variance)) ** 3
            if energy > limit * noise_energy:
                powers[row] = (energy - noise_energy) / sample_count
    return powers


@njit(fastmath={"reassoc", "contract"})
def _sweep_gram_matrix(
    columns: NDArray[np.float32], channels: NDArray[np.int64], measurement: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return [[(AᵀA)⁻¹, amplitudes], [-amplitudes, residual energy]] for A = `channels`."""
    size = len(channels) + 1
    vectors = np.empty((size, len(measurement)))
    for projection, value in enumerate(measurement):
        vectors[-1, projection] = value
    for row, channel in enumerate(channels):
        for projection in range(len(measurement)):
            vectors[row, projection] = columns[channel, projection]
    gram = np.empty((size, size))
    for row in range(size):
        for column in range(row + 1):
            total = 0.0
            for projection in range(len(measurement)):
                total += vectors[row, projection] * vectors[column, projection]
            gram[row, column] = gram[column, row] = total
    pivot_row = np.empty(size)
    for pivot in range(size - 1):
        energy = gram[pivot, pivot]
        scale = 1 / energy if energy > DEPENDENT_COLUMN_ENERGY else 0.0
        gram[pivot, pivot] = 1
        for column in range(size):
            pivot_row[column] = gram[pivot, column] * scale
        for row in range(size):
            factor, gram[row, pivot] = gram[row, pivot], 0
            for column in range(size):
                gram[row, column] -= factor * pivot_row[column]
        for column in range(size):
            gram[pivot, column] = pivot_row[column]
    return gram
