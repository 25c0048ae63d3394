"""Turns a frame's spectrum into the measurement `y = A x + dither`.

`x` is zero unless a channel's power passes a threshold over its own noise floor. So the noise of N
channels does not fold into M projections, and the passband's shape does not reach the scores. The
white dither then gives idle channels SOMP's null law. Nothing is kept between frames, so a gain
change or a restart has no transient. See journal/decisions/receiver/sdr-projection.md.
"""

import math
import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import gammainccinv

from spectrum_watch.configuration import Band
from spectrum_watch.recovery.statistics import Shape, compute_threshold
from spectrum_watch.sdr.channelizer import Channelizer, Powers, Spectrum
from spectrum_watch.sdr.noise_floor import NoiseFloor

DYNAMIC_RANGE = 10 ** (80 / 10)
MIN_THRESHOLD = 10 ** (0.5 / 10)
"""However long the average, a passband is not flatter than this within 1/64 of the sample rate."""
MIN_SPILL_RATIO = 10 ** (6 / 10)
DEFAULT_REJECTION_DB = 30.0
MAX_EXCEEDANCE_RATE = 0.02
COMPENSATION = 2.0
"""Added to a passing channel's power, in units of the threshold's excess over the floor. It is for
the power that a fading emitter loses in the frames in which it is under the threshold."""
SHARED_EXCEEDANCE_RATE = 1e-9
"""Per frame, where all receivers get the same noise and so cannot outvote it."""
SHARED_SHAPE_FACTOR = 0.6
"""That far out, the tail is a gamma law's whose scale is the noise's largest eigenvalue."""


class Detection(NamedTuple):
    channels: NDArray[np.int64]
    amplitudes: Powers
    dither_deviation: float
    digest: int
    """Equal samples give equal measurements, so a receiver recognizes a repeated buffer."""


class Detector:
    """`is_shared` says that several receivers get its detections. Any thread may call it."""

    def __init__(
        self,
        band: Band,
        channelizer: Channelizer,
        roster_size: int,
        rejection_db: float = DEFAULT_REJECTION_DB,
        *,
        is_shared: bool = False,
    ) -> None:
        self._first_channel = channelizer.first_channel
        self._band_slice = slice(
            max(-self._first_channel, 0), max(band.channel_count - self._first_channel, 0)
        )
        self._floor = NoiseFloor(channelizer.is_complete, channelizer.gamma_shape)
        self._frame_share = channelizer.frame_share
        self._leakage = 10 ** (-rejection_db / 10)
        # A map's detection limit follows the residual, and assumes that no power is lost. This
        # dither puts it at about three times the threshold's excess, where COMPENSATION suffices.
        shape = Shape(band.projection_count, band.channel_count)
        listed_ratio = compute_threshold(shape, roster_size) / roster_size - 1
        # Idle channels that pass add about half of the dither's power.
        rate = 0.2 * band.projection_count / band.channel_count / listed_ratio
        rate, gamma_shape = min(rate, MAX_EXCEEDANCE_RATE), channelizer.gamma_shape
        self._median = gammainccinv(gamma_shape, 0.5) / gamma_shape
        if is_shared:
            rate = SHARED_EXCEEDANCE_RATE / band.channel_count
            gamma_shape *= SHARED_SHAPE_FACTOR
        threshold = max(gammainccinv(gamma_shape, rate) / gamma_shape, MIN_THRESHOLD)
        self._min_excess_ratio = threshold * self._floor.unevenness - 1
        self.threshold: float = 1 + self._min_excess_ratio / self._frame_share
        """The frame's power that passes, relative to the noise floor."""
        self._dither_ratio = (self.threshold - 1) / listed_ratio

    def detect_channels(self, spectrum: Spectrum) -> Detection:
        powers, band_slice = spectrum.powers, self._band_slice
        floor = self._floor.estimate_medians(powers, self.threshold) / self._median
        floor = np.maximum(floor, spectrum.peak_power / DYNAMIC_RANGE)[band_slice]
        floor += spectrum.clipping.distortion_power / min(self._min_excess_ratio, 1)
        own_powers = self._remove_leakage(spectrum.half_powers, spectrum.mirrored_powers)
        frame_powers = self._remove_leakage(spectrum.frame_half_powers, 0.0)
        excess = np.minimum((own_powers - floor) / self._frame_share, frame_powers - floor)
        min_excess = (self.threshold - 1) * floor
        indices = np.flatnonzero(excess > min_excess)
        return Detection(
            indices + max(self._first_channel, 0),
            np.sqrt(excess[indices] + COMPENSATION * min_excess[indices]),
            math.sqrt(self._dither_ratio * floor.max()),
            zlib.crc32(powers.data),
        )

    def _remove_leakage(self, half_powers: Powers, mirrored_powers: Powers | float) -> Powers:
        """Return the band's powers without the I/Q image, and without the adjacent channels' main
        lobes and phase noise."""
        sources = mirrored_powers + np.convolve(half_powers.sum(axis=0), [1, 0, 1], "same")
        return (_remove_main_lobes(half_powers) - self._leakage * sources)[self._band_slice]


def _remove_main_lobes(half_powers: Powers) -> Powers:
    """Return each channel's power without what the window spreads from an adjacent carrier.

    A half beside a much stronger one counts no more than the other half of its channel. A centred
    or flat signal has equal halves, so it loses nothing.
    """
    lower, upper = half_powers
    own_lower, own_upper, smaller = lower.copy(), upper.copy(), np.minimum(lower, upper)
    np.copyto(own_lower[1:], smaller[1:], where=upper[:-1] > MIN_SPILL_RATIO * lower[1:])
    np.copyto(own_upper[:-1], smaller[:-1], where=lower[1:] > MIN_SPILL_RATIO * upper[:-1])
    return np.asarray(own_lower + own_upper)


class Projector:
    """One radio's matrix, phases and dither, which `seed` determines."""

    def __init__(self, columns: NDArray[np.float32], seed: int) -> None:
        self.columns = columns
        """Shape [N, M], with norms of about 1."""
        self._seed = seed

    def project_detection(self, detection: Detection) -> NDArray[np.float32]:
        """Give each channel a random phase, so that a Rayleigh-faded one has a Gaussian `x`.

        A random sign would also decorrelate the channels, but receivers would diagnose spurs.
        """
        generator = np.random.default_rng([self._seed, detection.digest])
        dither = detection.dither_deviation * generator.standard_normal(self.columns.shape[1])
        phases = 2 * np.pi * generator.random(len(detection.channels))
        amplitudes = math.sqrt(2) * detection.amplitudes * np.cos(phases)
        return np.asarray(amplitudes @ self.columns[detection.channels] + dither, np.float32)
