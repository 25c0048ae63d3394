"""Measures the power in each channel from one frame's samples, by Welch's method.

The FFT's bins are finer than the channels and are summed by their overlap with each. So any sample
rate and centre frequency work without resampling, and a carrier's power is conserved wherever it
lies.

Every sample of the frame has the same weight, so the segments at its ends reach into the adjacent
frames. Those segments are transformed twice. Whole, they leak no power between channels. Cut at
the frame's ends, they leak none between frames. A channel has the smaller of the two powers.
A carrier that continues across the cut would leak into the second, so it is taken out before
(`carrier_fit.py`).
See journal/decisions/receiver/sdr-projection.md and sdr-frame-boundaries.md.
"""

import math
from typing import Any, NamedTuple

import numpy as np
import scipy.fft
import scipy.sparse
from numpy.typing import NDArray
from scipy.ndimage import maximum_filter1d

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.sdr.carrier_fit import Bins, Cut, fit_carriers
from spectrum_watch.sdr.clipping import Clipping, measure_clipping
from spectrum_watch.sdr.samples import Components, Tuning

KAISER_BETA = 12.0
"""The sidelobes are 90 dB down, and the main lobe ends at `MAIN_LOBE_BINS`."""
MAIN_LOBE_BINS = 4
BINS_PER_CHANNEL = 2 * MAIN_LOBE_BINS
MIN_BINS_PER_CHANNEL = 4
MAX_SEGMENT_SIZE = 1 << 24
HOPS_PER_SEGMENT = 4
"""The squared windows then sum to a constant within 0.3 dB."""
MIN_CHANNEL_COUNT = 16
SEGMENTS_PER_BATCH = 4
"""SciPy's FFT computes this many transforms in one pass of vector instructions."""

MIN_CARRIER_RATIO = 30
"""Over the median bin. The cut of a weaker carrier leaks less than the noise."""

Powers = NDArray[np.float64]


class Spectrum(NamedTuple):
    """Powers relative to a full-scale carrier, on the band's grid over the whole sample rate."""

    half_powers: Powers
    """Those of each channel's lower and upper half, shape [2, channels]."""
    mirrored_powers: Powers
    """The power at the opposite side of the centre frequency."""
    peak_power: float
    """That of the strongest bin, including the DC spike."""
    clipping: Clipping
    frame_half_powers: Powers
    """`half_powers` without the samples of the adjacent frames."""

    @property
    def powers(self) -> Powers:
        return np.asarray(self.half_powers[0] + self.half_powers[1])


class Channelizer:
    """Any thread may call it.

    With a `duty_cycle` below 1, the segments lie within the frame and
    overlap by at most half, so some samples have almost no weight.
    """

    def __init__(
        self, band: Band, tuning: Tuning, duty_cycle: float = 1, dc_width_hz: float = 0
    ) -> None:
        frame_size = tuning.count_frame_samples(band.frame_period_ms)
        size = _choose_segment_size(band, tuning)
        if duty_cycle == 1:
            margin, segment_count = size // 2, 1 + round(HOPS_PER_SEGMENT * frame_size / size)
        else:
            margin, segment_count = 0, 1 + round(2 * (frame_size - size) / size)
            segment_count = math.ceil(segment_count * duty_cycle)
        self.margin_count = margin
        """The number of samples that `measure_spectrum` needs of each adjacent frame."""
        self.sample_count = frame_size + 2 * margin
        starts = np.linspace(0, self.sample_count - size, segment_count).astype(np.int64)
        window = self._create_window(size)
        window /= math.sqrt(size * (window @ window))
        self._window = np.repeat(window, 2).astype(np.float32)
        self._starts, self._is_sparse = starts, segment_count * size < frame_size
        lows = np.maximum(margin - starts, 0)
        highs = np.minimum(margin + frame_size - starts, size)
        is_cut = highs - lows < size
        self._cut_starts, self._cuts = starts[is_cut], np.column_stack([lows, highs])[is_cut]
        # The third segment from each end shows what is on the air within the frame.
        references = np.unique(starts[[2, -3]]) if margin else starts[:0]
        self._reference_starts = references
        self._inner_starts = np.setdiff1d(starts[~is_cut], references) if margin else starts
        self._is_reference_inner = ~np.isin(references, self._cut_starts)
        energies = size * np.append(0, np.cumsum(window**2))
        shares = energies[highs] - energies[lows]
        self._cut_shares = shares[is_cut]
        self.frame_share: float = shares.mean()
        """The share of `Spectrum.powers` that is from the frame's own samples."""
        self._interval_size = round(tuning.sample_rate_hz / band.channel_width_hz)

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
        bin_counts = (self._weights @ np.ones(size)).reshape(2, -1).sum(axis=0)
        self.is_complete = bin_counts > 0.999 * width_hz / bin_hz
        """Whether a channel has all of its bins. Those near DC and at the grid's ends have not."""
        if dc_bins > MAIN_LOBE_BINS and self.is_complete.sum() < MIN_CHANNEL_COUNT:
            raise InputError(
                f"--dc-width {dc_width_hz:,.0f} Hz leaves {self.is_complete.sum()} channels to "
                f"estimate the noise floor from, expected at least {MIN_CHANNEL_COUNT}"
            )
        self.gamma_shape = _compute_gamma_shape(window, starts, width_hz / bin_hz)
        """The number of independent values that a channel's noise power averages."""

    def _create_window(self, size: int) -> Powers:
        return np.kaiser(size, KAISER_BETA)

    def compile_kernels(self, dtype: np.dtype[Any]) -> None:
        # Its extremes repeat, so the search for clipping runs too.
        self.measure_spectrum(np.resize(np.arange(3).astype(dtype), 2 * self.sample_count))

    def measure_spectrum(self, components: Components) -> Spectrum:
        if len(components) != 2 * self.sample_count:
            raise ValueError(f"got {len(components)} components, expected {2 * self.sample_count}")
        components = components.astype(components.dtype.newbyteorder("="), copy=False).view()
        components.flags.writeable = False  # Numba compiles once for each mutability.
        midpoint, full_scale = 0.0, 1.0
        if components.dtype.kind != "f":
            low, high = np.iinfo(components.dtype).min, np.iinfo(components.dtype).max
            midpoint, full_scale = (low + high) / 2 if low == 0 else 0.0, (high - low + 1) / 2
        inner = np.zeros(len(self._window) // 2)
        for index in range(0, len(self._inner_starts), SEGMENTS_PER_BATCH):
            starts = self._inner_starts[index : index + SEGMENTS_PER_BATCH]
            _add_powers(self._transform_segments(components, starts, midpoint), inner)
        whole, cut = inner, inner.copy()
        if self.margin_count:
            self._add_boundary_powers(components, midpoint, whole, cut)
        scale = 1 / (len(self._starts) * full_scale**2)
        bin_powers, frame_halves = scale * whole, scale * (self._weights @ cut)
        share, distortion_power = self._measure_clipping(components)
        return Spectrum(
            (self._weights @ bin_powers).reshape(2, -1),
            self._mirrored_weights @ bin_powers,
            float(bin_powers.max()),
            Clipping(share, distortion_power / full_scale**2),
            frame_halves.reshape(2, -1) / self.frame_share,
        )

    def _transform_segments(
        self, components: Components, starts: NDArray[np.int64], midpoint: float
    ) -> Bins:
        rows = np.empty((len(starts), len(self._window)), np.float32)
        _apply_window(components, starts, self._window, np.float32(midpoint), rows)
        return np.asarray(scipy.fft.fft(rows.view(np.complex64), overwrite_x=True))

    def _add_boundary_powers(
        self, components: Components, midpoint: float, whole: Powers, cut: Powers
    ) -> None:
        """Add the segments that are not `_inner_starts` to both sums."""
        references = self._transform_segments(components, self._reference_starts, midpoint)
        _add_powers(references[self._is_reference_inner], whole)
        _add_powers(references[self._is_reference_inner], cut)
        powers = abs(references).astype(np.float64) ** 2
        noise_power = float(np.median(powers[:, :: 1 + len(whole) // 1000]))
        is_strong = powers > MIN_CARRIER_RATIO * noise_power
        is_carrier = maximum_filter1d(is_strong, 2 * MAIN_LOBE_BINS + 1, mode="wrap")
        bins = self._transform_segments(components, self._cut_starts, midpoint)
        _add_powers(bins, whole)
        removed = []
        for row, (low, _) in zip(bins, self._cuts, strict=True):
            carriers = np.flatnonzero(is_carrier[0 if low else -1])
            removed.append((carriers, row[carriers]))
            row[carriers] = 0
        bins = _cut_segments(bins, self._cuts)
        for row, (low, high), share, (carriers, values) in zip(
            bins, self._cuts, self._cut_shares, removed, strict=True
        ):
            reference, bounds = powers[0 if low else -1], Cut(low, high, len(row))
            fitted = fit_carriers(carriers, values, row, reference, noise_power, bounds)
            if fitted is not values:
                unfitted = np.zeros((1, len(row)), np.complex64)
                unfitted[0, carriers] = values - fitted
                row += _cut_segments(unfitted, np.array([[low, high]]))[0]
            cut[carriers] += share * abs(fitted.astype(complex)) ** 2
        _add_powers(bins, cut)

    def _measure_clipping(self, components: Components) -> Clipping:
        if self._is_sparse:
            size = len(self._window)
            components = np.concatenate([components[2 * start :][:size] for start in self._starts])
            components.flags.writeable = False
        margin = 2 * self.margin_count  # Distortion there is cut off, like any other power.
        return measure_clipping(components[margin : len(components) - margin], self._interval_size)


def _cut_segments(bins: Bins, cuts: NDArray[np.int64]) -> Bins:
    """Overwrite each row of `bins`, and return it without the samples outside its row of `cuts`."""
    samples = scipy.fft.ifft(bins, overwrite_x=True)
    for row, (low, high) in zip(samples, cuts, strict=True):
        row[:low] = row[high:] = 0
    return np.asarray(scipy.fft.fft(samples, overwrite_x=True))


def _choose_segment_size(band: Band, tuning: Tuning) -> int:
    resolution = band.channel_width_hz * band.frame_period_ms / 1000
    if resolution < MIN_BINS_PER_CHANNEL:
        raise InputError(
            f"a frame of {band.frame_period_ms} ms cannot resolve channels of "
            f"{band.channel_width_hz:g} Hz; create the cluster with fewer --channels, or with "
            f"--frame-period-ms {math.ceil(1000 * MIN_BINS_PER_CHANNEL / band.channel_width_hz)}"
        )
    channel_count = tuning.sample_rate_hz / band.channel_width_hz
    if not MIN_CHANNEL_COUNT <= channel_count <= MAX_SEGMENT_SIZE / BINS_PER_CHANNEL:
        raise InputError(
            f"a sample rate of {tuning.sample_rate_hz:,.0f} Hz spans {channel_count:,.1f} channels "
            f"of {band.channel_width_hz:,g} Hz, but must span {MIN_CHANNEL_COUNT} to "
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
    distances = np.arange(-math.ceil(bin_count), math.ceil(bin_count) + 1)
    # The pairs of bins at each distance, averaged over a channel's alignment with the bins.
    bin_pairs = np.convolve(
        np.maximum(bin_count - abs(distances), 0), [1 / 6, 2 / 3, 1 / 6], "same"
    )
    variance = 0.0
    for lag, shift in enumerate(starts[starts < len(window)]):
        product = window[shift:] * window[: len(window) - shift]
        correlations = np.abs(scipy.fft.fft(product, len(window))[distances]) / (window @ window)
        pair_count = (len(starts) - lag) * (2 if lag else 1)
        variance += pair_count * bin_pairs @ correlations**2
    return float((len(starts) * bin_count) ** 2 / variance)


@compile_cached(nogil=True)
def _apply_window(
    components: Components,
    starts: NDArray[np.int64],
    window: NDArray[np.float32],
    midpoint: np.float32,
    rows: NDArray[np.float32],
) -> None:
    for row in range(len(starts)):
        source, target = components[2 * starts[row] :], rows[row]
        for index in range(len(window)):
            target[index] = (np.float32(source[index]) - midpoint) * window[index]


@compile_cached(nogil=True)
def _add_powers(bins: Bins, powers: Powers) -> None:
    for row in range(len(bins)):
        values = bins[row].view(np.float32)
        for index in range(len(powers)):
            real, imaginary = np.float64(values[2 * index]), np.float64(values[2 * index + 1])
            powers[index] += real * real + imaginary * imaginary
