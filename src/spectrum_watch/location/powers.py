"""One receiver's mean power in listed channels.

It comes from least-squares fits of the saved supports, or in a dense band from Capon's filter.
"""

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
    multiply_rows,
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
    powers: NDArray[np.float64] = _subtract_noise(sums)
    return powers


@compile_entry_point
def estimate_whitened_powers(
    columns: NDArray[np.float32],
    measurements: NDArray[np.float64],
    precision: NDArray[np.float64],
    segments: NDArray[np.int64],
) -> NDArray[np.float64]:
    """Like `estimate_powers`, for more channels than projections. `precision` is C⁻¹.

    With b = C⁻¹ a, the amplitude ⟨b, y⟩ / ⟨b, a⟩ is unbiased for any C, which only decides how
    much of the other channels remains. What remains is the noise, by which each frame is weighted.
    """
    sample_count, count = measurements.shape
    residuals, direction, trace = np.empty((sample_count, count)), np.empty(count), 0.0
    for index in range(count):
        trace += precision[index, index]
        for sample in range(sample_count):
            residuals[sample, index] = multiply_rows(precision[index], measurements[sample])
    gram = np.empty((sample_count, sample_count))
    for sample in range(sample_count):
        for other in range(sample + 1):
            gram[sample, other] = multiply_rows(residuals[sample], residuals[other])
    sums, terms = np.zeros((len(segments), 3)), np.empty((sample_count, 3))
    for row, (channel, start, end) in enumerate(segments):
        for index in range(count):
            direction[index] = multiply_rows(precision[index], columns[channel])
        gain, norm = multiply_rows(direction, columns[channel]), multiply_rows(direction, direction)
        term_sum = weight_sum = used_count = correlation_sum = 0.0
        for sample in range(start, min(end, sample_count)):
            amplitude = multiply_rows(residuals[sample], columns[channel]) / gain
            # The remainders of two frames have the inner product G - x v' - v x'.
            overlap = multiply_rows(residuals[sample], direction) - amplitude * norm / 2
            energy = gram[sample, sample] - 2 * amplitude * overlap
            weight = 1 / energy if energy > 0 else 0.0
            terms[sample, 0], terms[sample, 1], terms[sample, 2] = amplitude, overlap, weight
            for other in range(start, sample):
                cross = amplitude * terms[other, 1] + overlap * terms[other, 0]
                correlation_sum += (gram[sample, other] - cross) ** 2 * weight * terms[other, 2]
            term_sum, weight_sum = term_sum + weight * amplitude**2, weight_sum + weight
            used_count += weight > 0
        if used_count:
            # An emitter outside C has one direction in all frames, which makes them dependent.
            independent_count = used_count**2 / (used_count + 2 * correlation_sum)
            scale = independent_count / weight_sum
            sums[row, 0], sums[row, 1] = scale * term_sum, scale * used_count * count / trace**2
            sums[row, 2] = independent_count
    powers: NDArray[np.float64] = _subtract_noise(sums)
    return powers


@compile_subroutine
def _subtract_noise(sums: NDArray[np.float64]) -> NDArray[np.float64]:
    """Each row of `sums` has the energy, the noise's expected part of it, and the sample count."""
    powers = np.zeros(len(sums))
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
