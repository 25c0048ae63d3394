"""One receiver's mean power in listed channels, from least-squares fits of the saved supports."""

import math

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import compile_entry_point, compile_subroutine
from spectrum_watch.recovery.kernels.fit import (
    Fit,
    compute_fit_size,
    compute_gram,
    copy_row,
    create_fit,
    push_member,
    solve_fit,
)

_SIGNIFICANCE_SIGMA = 4.0


@compile_entry_point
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
    workspace = np.empty(compute_fit_size(columns.shape[1]))
    for sample in range(len(measurements)):
        count, measurement = 0, measurements[sample]  # Unlike iteration, this keeps the layout.
        for channel, start, end in supports:
            if start <= sample < end:
                channels[count] = channel
                count += 1
        is_zero = True
        for value in measurement:  # Loading a kernel that calls `any()` imports scipy.linalg.
            is_zero &= value == 0
        if count >= len(measurement) or is_zero:
            continue
        fit = create_fit(workspace, count + 1, len(measurement))
        _fit_channels(columns, channels[:count], measurement, fit)
        noise_variance = max(fit.products[count], 0) / (len(measurement) - count)
        for row, (channel, start, end) in enumerate(segments):
            for index in range(count if start <= sample < end else 0):
                if channels[index] == channel:
                    sums[row, 0] += fit.coefficients[index] ** 2
                    sums[row, 1] += fit.variances[index] * noise_variance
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


@compile_subroutine
def _fit_channels(
    columns: NDArray[np.float32],
    channels: NDArray[np.int64],
    measurement: NDArray[np.float64],
    fit: Fit,
) -> None:
    copy_row(fit.vectors[len(channels)], measurement)
    for row, channel in enumerate(channels):
        copy_row(fit.vectors[row], columns[channel])
    compute_gram(fit.vectors, fit.gram)
    for index in range(len(channels)):
        push_member(fit, index, index)
    solve_fit(fit, len(channels))
