"""What else an SDR could project, and other filter banks. They lost.

    python -m experiments.sdr_projections [--receiver-count 32] [VARIANT ...]

See journal/decisions/receiver/sdr-projection.md.
"""

import numpy as np
import scipy.fft
from scipy.signal import firwin, get_window

from benchmarks.sdr import Fleet, create_parser, report_false_channels
from spectrum_watch.sdr.channelizer import Channelizer, Spectrum, _compute_gamma_shape
from spectrum_watch.sdr.clipping import Clipping


class LinearFleet(Fleet):
    """Projects every channel, without threshold or dither."""

    def measure_samples(self, receiver, components):
        first = -self.channelizer.first_channel
        values = self.compute_values(components)[first : first + self.band.channel_count]
        return values @ self.columns[receiver]


class RealPartFleet(LinearFleet):
    """The real part of one FFT with a bin per channel, without the DC spike."""

    def compute_values(self, components):
        size = round(self.tuning.sample_rate_hz / self.band.channel_width_hz)
        samples = components[: 2 * size].astype(np.float32).view(np.complex64)
        samples = (samples - samples.mean()) * np.exp(-1j * np.pi * np.arange(size) / size)
        return scipy.fft.fftshift(scipy.fft.fft(samples)).real


class MedianSubtractedFleet(LinearFleet):
    """Channel powers less their median."""

    def compute_values(self, components):
        powers = self.channelizer.measure_spectrum(components).powers
        return powers - np.median(powers) / self.detector._median


class FloorNormalizedFleet(LinearFleet):
    """Channel powers over the product's noise floor, less their mean."""

    def compute_values(self, components):
        powers = self.channelizer.measure_spectrum(components).powers
        ratios = powers / self.detector._floor.estimate_medians(powers, self.detector.threshold)
        return ratios - np.median(ratios) / self.detector._median


class FlatFloorFleet(Fleet):
    """The product's threshold and dither, over one median for the whole band."""

    def __init__(self, options):
        super().__init__(options)
        self.detector._floor.estimate_medians = lambda powers, _: np.full_like(
            powers, np.median(powers)
        )


class UnditheredFleet(Fleet):
    def __init__(self, options):
        super().__init__(options)
        self.detector._dither_ratio *= 1e-6


class UnguardedFleet(Fleet):
    """Without the subtraction of images and adjacent channels."""

    def __init__(self, options):
        super().__init__(options)
        self.detector._leakage = 0


def create_window_fleet(window):
    class WindowChannelizer(Channelizer):
        def _create_window(self, size):
            return get_window(window, size)

    return type("WindowFleet", (Fleet,), {"channelizer_type": WindowChannelizer})


class PolyphaseChannelizer(Channelizer):
    """A critically sampled filter bank. Its sample rate must be a multiple of the channel width."""

    def __init__(self, band, tuning, duty_cycle):
        super().__init__(band, tuning, min(duty_cycle, 0.99))  # It needs no margins.
        self._size = size = round(tuning.sample_rate_hz / band.channel_width_hz)
        self._tap_count = min(8, self.sample_count // size)
        taps = firwin(self._tap_count * size, 1 / size, window=("kaiser", 9))
        starts = size * np.arange(self.sample_count // size - self._tap_count + 1)
        self.gamma_shape = _compute_gamma_shape(taps, starts, 1)
        self._taps = taps * np.exp(-1j * np.pi * np.arange(len(taps)) / size) / 128

    def measure_spectrum(self, components):
        samples = components.astype(np.float32).view(np.complex64)
        rows = (samples - samples.mean())[: len(samples) // self._size * self._size]
        rows, taps = rows.reshape(-1, self._size), self._taps.reshape(-1, self._size)
        count = len(rows) - self._tap_count + 1
        folded = sum(rows[index : index + count] * row for index, row in enumerate(taps))
        powers = scipy.fft.fftshift(np.mean(np.abs(scipy.fft.fft(folded)) ** 2, axis=0))
        return Spectrum(
            np.array([powers, powers]) / 2, powers[::-1], powers.max(), Clipping(), powers
        )


VARIANTS = {
    "product": Fleet,
    "real-part": RealPartFleet,
    "median-subtracted": MedianSubtractedFleet,
    "floor-normalized": FloorNormalizedFleet,
    "flat-floor": FlatFloorFleet,
    "undithered": UnditheredFleet,
    "unguarded": UnguardedFleet,
    "rectangular": create_window_fleet("boxcar"),
    "hann": create_window_fleet("hann"),
    "kaiser-6": create_window_fleet(("kaiser", 6)),
    "kaiser-9": create_window_fleet(("kaiser", 9)),
    "polyphase": type("PolyphaseFleet", (Fleet,), {"channelizer_type": PolyphaseChannelizer}),
}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("variants", nargs="*", default=list(VARIANTS), metavar="VARIANT")
    options = parser.parse_args()
    for name in options.variants:
        fleet = VARIANTS[name](options)
        centred_db, between_db = fleet.find_limit(0, 0), fleet.find_limit(0.5, 0)
        print(f"\n{name}: tone {centred_db:.1f} dB, between channels {between_db:.1f} dB")
        report_false_channels(fleet)


if __name__ == "__main__":
    main()
