"""Measures the power in each channel from one frame's samples, by Welch's method.

The FFT's bins are finer than the channels and are summed by their overlap with each. So any sample
rate and centre frequency work without resampling, and a carrier's power is conserved wherever it
lies. See journal/decisions/receiver/sdr-projection.md.
"""

import math
from typing import Any, NamedTuple

import numpy as np
import scipy.fft
import scipy.sparse
from numpy.typing import NDArray

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.sdr.samples import Components, Tuning

KAISER_BETA = 12.0
"""The sidelobes are 90 dB down, and the main lobe ends at `MAIN_LOBE_BINS`."""
MAIN_LOBE_BINS = 4
BINS_PER_CHANNEL = 2 * MAIN_LOBE_BINS
MIN_BINS_PER_CHANNEL = 4
MAX_SEGMENT_SIZE = 1 << 24
SEGMENTS_PER_BATCH = 4
"""SciPy's FFT computes this many transforms in one pass of vector instructions."""

Powers = NDArray[np.float64]


class Spectrum(NamedTuple):
    """Powers relative to a full-scale carrier, on the band's grid over the whole sample rate."""

    half_powers: Powers
    """Those of each channel's lower and upper half, shape [2, channels]."""
    mirrored_powers: Powers
    """The power at the opposite side of the centre frequency."""
    peak_power: float
    """That of the strongest bin, including the DC spike."""
    clipped_share: float
    """The share of the components at either limit of an integer type."""

    @property
    def powers(self) -> Powers:
        return np.asarray(self.half_powers[0] + self.half_powers[1])


class Channelizer:
    """`duty_cycle` is the share of the segments that is transformed. Any thread may call it."""

    def __init__(
        self, band: Band, tuning: Tuning, duty_cycle: float = 1, dc_width_hz: float = 0
    ) -> None:
        self.sample_count = tuning.count_frame_samples(band.frame_period_ms)
        size = _choose_segment_size(band, tuning)
        segment_count = 1 + round(2 * (self.sample_count - size) / size)
        segment_count = math.ceil(segment_count * duty_cycle)
        self._starts = np.linspace(0, self.sample_count - size, segment_count).astype(np.int64)
        window = self._create_window(size)
        window /= math.sqrt(size * (window @ window))
        self._window = np.repeat(window, 2).astype(np.float32)

        # The grid has every channel whose centre is sampled, also outside the band.
        width_hz, bin_hz = band.channel_width_hz, tuning.sample_rate_hz / size
        self.first_channel = math.ceil((tuning.low_hz - band.start_hz) / width_hz - 0.5)
        end_channel = math.ceil((tuning.high_hz - band.start_hz) / width_hz - 0.5)
        edges_hz = band.start_hz + width_hz * np.arange(self.first_channel, end_channel + 1)
        edges = (edges_hz - tuning.centre_hz) / bin_hz
        dc_bins = max(MAIN_LOBE_BINS, dc_width_hz / 2 / bin_hz)
        centres = (edges[:-1] + edges[1:]) / 2
        self._weights = _create_weights(
            np.append(edges[:-1], centres), np.append(centres, edges[1:]), size, dc_bins
        )
        self._mirrored_weights = _create_weights(-edges[1:], -edges[:-1], size, dc_bins)
        self.gamma_shape = _compute_gamma_shape(window, self._starts, width_hz / bin_hz)
        """The number of independent values that a channel's noise power averages."""

    def _create_window(self, size: int) -> Powers:
        return np.kaiser(size, KAISER_BETA)

    def compile_kernels(self, dtype: np.dtype[Any]) -> None:
        self.measure_spectrum(np.zeros(2 * self.sample_count, dtype))

    def measure_spectrum(self, components: Components) -> Spectrum:
        if len(components) != 2 * self.sample_count:
            raise ValueError(f"got {len(components)} components, expected {2 * self.sample_count}")
        components = components.astype(components.dtype.newbyteorder("="), copy=False).view()
        components.flags.writeable = False  # Numba compiles once for each mutability.
        low, high, midpoint, full_scale = -math.inf, math.inf, 0.0, 1.0
        if components.dtype.kind != "f":
            low, high = np.iinfo(components.dtype).min, np.iinfo(components.dtype).max
            midpoint, full_scale = (low + high) / 2 if low == 0 else 0.0, (high - low + 1) / 2
        limits = np.array([low, high, midpoint], np.float32)
        bin_powers, clipped_count = np.zeros(len(self._window) // 2), 0
        batch = np.empty((min(SEGMENTS_PER_BATCH, len(self._starts)), len(self._window)), "f4")
        for index in range(0, len(self._starts), len(batch)):
            starts = self._starts[index : index + len(batch)]
            segments = batch[: len(starts)]
            clipped_count += _apply_window(components, starts, self._window, limits, segments)
            bins = scipy.fft.fft(segments.view(np.complex64), overwrite_x=True)
            _add_powers(bins.view(np.float32), bin_powers)
        bin_powers /= len(self._starts) * full_scale**2
        return Spectrum(
            (self._weights @ bin_powers).reshape(2, -1),
            self._mirrored_weights @ bin_powers,
            float(bin_powers.max()),
            clipped_count / (len(self._starts) * len(self._window)),
        )


def _choose_segment_size(band: Band, tuning: Tuning) -> int:
    resolution = band.channel_width_hz * band.frame_period_ms / 1000
    if resolution < MIN_BINS_PER_CHANNEL:
        raise InputError(
            f"a frame of {band.frame_period_ms} ms cannot resolve channels of "
            f"{band.channel_width_hz:g} Hz; create the cluster with fewer --channels, or with "
            f"--frame-period-ms {math.ceil(1000 * MIN_BINS_PER_CHANNEL / band.channel_width_hz)}"
        )
    channel_count = tuning.sample_rate_hz / band.channel_width_hz
    if not 16 <= channel_count <= MAX_SEGMENT_SIZE / BINS_PER_CHANNEL:
        raise InputError(
            f"a sample rate of {tuning.sample_rate_hz:,.0f} Hz spans {channel_count:,.1f} channels "
            f"of {band.channel_width_hz:,g} Hz, but must span 16 to "
            f"{MAX_SEGMENT_SIZE // BINS_PER_CHANNEL:,}; `init --band-width-hz` sets their width"
        )
    size = scipy.fft.next_fast_len(round(BINS_PER_CHANNEL * channel_count), real=True)
    sample_count = tuning.count_frame_samples(band.frame_period_ms)
    return int(min(size, scipy.fft.prev_fast_len(sample_count, real=True)))


def _create_weights(
    lows: Powers, highs: Powers, size: int, dc_bins: float
) -> scipy.sparse.csr_array:
    """Return each bin's overlap with each interval, [intervals, size]. Bins near DC have none."""
    bins = np.round(lows)[:, None] + np.arange(math.ceil(highs[0] - lows[0]) + 1)
    overlaps = np.minimum(bins + 0.5, highs[:, None]) - np.maximum(bins - 0.5, lows[:, None])
    is_used = (overlaps > 0) & (np.abs(bins) >= dc_bins) & (np.abs(bins) < size / 2)
    indices = np.nonzero(is_used)[0].astype(np.int32), bins[is_used].astype(np.int32) % size
    return scipy.sparse.csr_array((overlaps[is_used], indices), (len(lows), size))


def _compute_gamma_shape(window: Powers, starts: NDArray[np.int64], bin_count: float) -> float:
    """Return mean² / variance of white noise's power in `bin_count` adjacent bins."""
    distances = np.arange(1 - math.ceil(bin_count), math.ceil(bin_count))
    variance = 0.0
    for lag, shift in enumerate(starts[starts < len(window)]):
        product = window[shift:] * window[: len(window) - shift]
        correlations = np.abs(scipy.fft.fft(product, len(window))[distances]) / (window @ window)
        pair_count = (len(starts) - lag) * (2 if lag else 1)
        variance += pair_count * (bin_count - np.abs(distances)) @ correlations**2
    return float((len(starts) * bin_count) ** 2 / variance)


@compile_cached(nogil=True)
def _apply_window(
    components: Components,
    starts: NDArray[np.int64],
    window: NDArray[np.float32],
    limits: NDArray[np.float32],
    segments: NDArray[np.float32],
) -> int:
    """Fill `segments`, and return the number of clipped components."""
    low, high, midpoint, clipped_count = limits[0], limits[1], limits[2], 0
    for row in range(len(starts)):
        source, segment = components[2 * starts[row] :], segments[row]
        for index in range(len(window)):
            value = np.float32(source[index])
            clipped_count += (value <= low) | (value >= high)
            segment[index] = (value - midpoint) * window[index]
    return clipped_count


@compile_cached(nogil=True)
def _add_powers(bins: NDArray[np.float32], powers: Powers) -> None:
    for row in range(len(bins)):
        values = bins[row]
        for index in range(len(powers)):
            real, imaginary = np.float64(values[2 * index]), np.float64(values[2 * index + 1])
            powers[index] += real * real + imaginary * imaginary
