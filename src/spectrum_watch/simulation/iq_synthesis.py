"""Synthetic I/Q samples with the defects of a low-cost SDR, and radios that measure them."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import scipy.fft
from numpy.typing import NDArray

from spectrum_watch.configuration import Band
from spectrum_watch.sdr.channelizer import Channelizer
from spectrum_watch.sdr.detector import Detector, Projector
from spectrum_watch.sdr.samples import Tuning
from spectrum_watch.simulation.traffic import Emitters

OVERSAMPLING = 1.25
SAMPLES_PER_CHANNEL = 6
"""In one frame of the `iq` scenario: about those of an RTL-SDR with 4,096 channels and 10 ms."""
ROSTER_SIZE = 32
"""The `iq` scenario's radios have the thresholds of this roster."""


class Carriers(NamedTuple):
    """Every field has one entry per carrier."""

    frequencies_hz: NDArray[np.float64]
    snr_db: NDArray[np.float64]
    """The carrier's power over the noise in one channel."""
    widths_hz: NDArray[np.float64]
    """0 is a tone. Any other carrier is OFDM with random phases and one symbol per frame."""


@dataclass(frozen=True)
class Defects:
    tilt_db: float = 4
    """From the lower end of the sample rate to the upper."""
    ripple_db: float = 0.5
    edge_db: float = 20
    """The anti-alias filter's attenuation at half of the sample rate."""
    dc_db: float = 35
    """Over the noise in one channel."""
    image_db: float = -35
    error_hz: float = 0
    noise_deviation: float = 6
    """Of one component, in steps of the 8-bit converter."""


TYPICAL_DEFECTS = Defects()


class SyntheticSdr:
    """Generates one frame at a time in the frequency domain, as `hackrf_transfer` would write it.

    Carriers lie on the multiples of the frame rate, and `Defects.error_hz` moves them off those.
    """

    def __init__(
        self, band: Band, tuning: Tuning, defects: Defects = TYPICAL_DEFECTS, margin_count: int = 0
    ) -> None:
        """The carriers continue for `margin_count` samples before and after each frame."""
        self._tuning, self._defects, self._margin_count = tuning, defects, margin_count
        size = tuning.count_frame_samples(band.frame_period_ms)
        self._bin_hz = tuning.sample_rate_hz / size
        self._channel_noise = 2 * band.channel_width_hz / self._bin_hz
        self._gains = _compute_gains(defects, size)
        total_size = size + 2 * margin_count
        self._noise_gains = _compute_gains(defects, scipy.fft.next_fast_len(total_size))
        phases = 2 * np.pi * defects.error_hz / tuning.sample_rate_hz * np.arange(total_size)
        self._rotation = np.exp(1j * phases).astype(np.complex64)
        self._dc = defects.noise_deviation * math.sqrt(self._channel_noise / size)
        self._dc *= 10 ** (defects.dc_db / 20)

    def generate_frame(
        self, generator: np.random.Generator, carriers: Carriers
    ) -> NDArray[np.int8]:
        gains = self._noise_gains if self._margin_count else self._gains
        noise = generator.standard_normal(2 * len(gains), np.float32).view(np.complex64)
        bins = np.zeros(len(self._gains), np.complex64) if self._margin_count else noise
        counts = np.maximum(np.round(carriers.widths_hz / self._bin_hz), 1).astype(np.int64)
        offsets = (carriers.frequencies_hz - self._tuning.centre_hz) / self._bin_hz
        firsts = np.round(offsets - (counts - 1) / 2).astype(np.int64)
        indices = np.repeat(firsts - counts.cumsum() + counts, counts) + np.arange(counts.sum())
        amplitudes = np.sqrt(10 ** (carriers.snr_db / 10) * self._channel_noise / counts)
        phasors = np.exp(2j * np.pi * generator.random(len(indices)))
        np.add.at(bins, indices, np.repeat(amplitudes, counts) * phasors)
        bins *= self._gains
        samples = scipy.fft.ifft(bins, norm="ortho", overwrite_x=True)
        if self._margin_count:  # The carriers are periodic, but the noise must not be.
            samples = np.pad(samples, self._margin_count, "wrap")
            samples += scipy.fft.ifft(noise * gains, norm="ortho")[: len(samples)]
        samples *= self._rotation
        samples += self._dc
        image = 10 ** (self._defects.image_db / 20)
        samples.imag *= (1 - image) / (1 + image)
        components = samples.view(np.float32)
        return np.asarray(np.rint(components, out=components).clip(-128, 127), np.int8)


def _compute_gains(defects: Defects, size: int) -> NDArray[np.float32]:
    positions = scipy.fft.fftfreq(size)
    gains_db = defects.tilt_db * positions + defects.ripple_db * np.cos(12 * np.pi * positions)
    gains_db -= defects.edge_db * np.abs(2 * positions) ** 10
    return np.asarray(defects.noise_deviation * 10 ** (gains_db / 20), np.float32)


class SdrArray:
    """Simulated radios that pass synthetic samples through the code of the `radio` command."""

    def __init__(
        self, seed: int, receiver_ids: Sequence[int], columns: NDArray[np.float32]
    ) -> None:
        """`columns` has shape [N, radios, M]."""
        channel_count, _, projection_count = columns.shape
        width_hz = channel_count * SAMPLES_PER_CHANNEL * 100
        self._band = band = Band(433e6, width_hz, channel_count, projection_count, 10)
        self._seed, self._receiver_ids = seed, receiver_ids
        self._front_ends = []
        for row, receiver_id in enumerate(receiver_ids):
            generator = np.random.default_rng([seed, 2, receiver_id])
            # Different centres put each radio's DC spike and images on other channels.
            tuning = Tuning(
                OVERSAMPLING * width_hz, band.start_hz + width_hz * generator.uniform(0.48, 0.52)
            )
            defects = Defects(error_hz=generator.uniform(-0.1, 0.1) * band.channel_width_hz)
            channelizer = Channelizer(band, tuning)
            self._front_ends.append(
                (
                    SyntheticSdr(band, tuning, defects, channelizer.margin_count),
                    channelizer,
                    Detector(band, channelizer, ROSTER_SIZE),
                    Projector(columns[:, row], int(generator.integers(2**63))),
                )
            )

    def generate_measurements(self, frame: int, emitters: Emitters) -> NDArray[np.float32]:
        """Even channels have tones, and odd ones are modulated. Each has Rayleigh fading."""
        width_hz = self._band.channel_width_hz
        frequencies_hz = self._band.start_hz + (emitters.channels + 0.5) * width_hz
        widths_hz = emitters.channels % 2 * width_hz / 3
        measurements = []
        for receiver_id, front_end in zip(self._receiver_ids, self._front_ends, strict=True):
            sdr, channelizer, detector, projector = front_end
            generator = np.random.default_rng([self._seed, 3, receiver_id, frame])
            snr_db = emitters.snr_db + 10 * np.log10(generator.exponential(size=len(widths_hz)))
            components = sdr.generate_frame(generator, Carriers(frequencies_hz, snr_db, widths_hz))
            detection = detector.detect_channels(channelizer.measure_spectrum(components))
            measurements.append(projector.project_detection(detection))
        return np.array(measurements)
