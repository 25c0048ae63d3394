"""Sweeps formats, converter widths, rates, rasters, frame periods and burst phases.

The ground truth is the noiseless signal's power in each channel, by one FFT of the frame alone.
"""

import itertools
from random import Random
from typing import NamedTuple

import numpy as np
import pytest
import scipy.fft

from benchmarks.sdr import NO_CARRIERS
from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.sdr.channelizer import Channelizer
from spectrum_watch.sdr.detector import Detector
from spectrum_watch.sdr.samples import Tuning, parse_datatype
from spectrum_watch.sdr.sender import MAX_CLIPPED_SHARE
from spectrum_watch.simulation.iq_synthesis import Defects, SyntheticSdr

RASTERS_HZ = [468.75, 1000, 6250, 12_500, 25_000, 100_000, 200_000]
RATES_HZ = [250e3, 1.024e6, 2.4e6, 3.2e6, 10e6]
PASSBAND = Defects(tilt_db=8, ripple_db=1, edge_db=60)


class Storage(NamedTuple):
    datatype: str
    bit_count: int
    step: float
    offset: float = 0

    def convert_samples(self, samples):
        """Return the stored components, and the share of them that is at the converter's limits."""
        scale = 2 ** (self.bit_count - 1)
        codes = np.floor(samples.view(np.float64) * scale).clip(-scale, scale - 1)
        components = (codes * self.step + self.offset).astype(parse_datatype(self.datatype))
        return components, np.isin(codes, [-scale, scale - 1]).mean()

    @property
    def gain(self):
        """Of a power, from the converter's full scale to that of the storage type."""
        dtype = parse_datatype(self.datatype)
        full_scale = 1 if dtype.kind == "f" else 2 ** (8 * dtype.itemsize - 1)
        return (2 ** (self.bit_count - 1) * self.step / full_scale) ** 2


STORAGES = [
    Storage("cu8", 8, 1, 128),
    Storage("ci8", 8, 1),
    Storage("cf32_le", 8, 1 / 128, 0.6 / 128),
    Storage("ci16_le", 8, 256),
    Storage("ci16_le", 12, 1),
    Storage("ci16_be", 12, 16),
    Storage("cu16_le", 14, 1, 2**15),
    Storage("ci32_le", 12, 4096),
    Storage("cf32_be", 16, 0.7 / 2**15),
    Storage("cf64_le", 24, 1000.0),
]


class Radio:
    def __init__(self, rate_hz, raster_hz, frame_period_ms, dc_width_hz=0, is_shared=False):
        count = max(int(0.8 * rate_hz / raster_hz), 16)
        self.band = band = Band(1e9, count * raster_hz, count, min(64, count // 2), frame_period_ms)
        self.tuning = Tuning(rate_hz, band.start_hz + band.width_hz / 2)
        self.channelizer = Channelizer(band, self.tuning, 1, dc_width_hz)
        self.detector = Detector(band, self.channelizer, 32, is_shared=is_shared)
        self.frame_size = self.tuning.count_frame_samples(frame_period_ms)
        self.indices = np.arange(self.channelizer.sample_count) - self.channelizer.margin_count
        self.generator = np.random.default_rng(0)

    def create_tone(self, channel):
        frequency_hz = (channel + 0.5) * self.band.channel_width_hz - self.band.width_hz / 2
        return np.exp(2j * np.pi * frequency_hz / self.tuning.sample_rate_hz * self.indices)

    def create_noise(self, deviation):
        return deviation * self.generator.standard_normal(2 * len(self.indices)).view(complex)

    def get_noise_power(self, deviation):
        return 2 * deviation**2 * self.band.channel_width_hz / self.tuning.sample_rate_hz

    def measure_true_power(self, samples, channel):
        frame = (samples / self.create_tone(channel))[self.channelizer.margin_count :]
        size = 4 * self.frame_size
        powers = abs(scipy.fft.fft(frame[: self.frame_size], size)) ** 2 / size / self.frame_size
        offsets_hz = scipy.fft.fftfreq(size, 1 / self.tuning.sample_rate_hz)
        return powers[abs(offsets_hz) < self.band.channel_width_hz / 2].sum()

    def detect_powers(self, components):
        detection = self.detector.detect_channels(self.channelizer.measure_spectrum(components))
        return dict(zip(detection.channels.tolist(), detection.amplitudes**2, strict=True))


def draw_radio(random, **options):
    while True:
        rate_hz, raster_hz = random.choice(RATES_HZ), random.choice(RASTERS_HZ)
        period_ms = random.choice([1, 2, 5, 10, 20, 40, 100])
        is_resolved = raster_hz * period_ms >= 4000 and 16 <= rate_hz / raster_hz <= 6000
        if is_resolved and rate_hz * period_ms <= 1e8:
            return Radio(rate_hz, raster_hz, period_ms, **options)


@pytest.mark.parametrize("seed", range(40))
def test_burst_has_its_power_at_every_phase_and_only_in_its_frame(seed):
    random = Random(seed)
    radio, storage = draw_radio(random, is_shared=True), random.choice(STORAGES)
    channel = random.randrange(radio.band.channel_count // 8, radio.band.channel_count // 3)
    size = round(1.5 * radio.tuning.sample_rate_hz / radio.band.channel_width_hz)
    last_start = radio.frame_size - size
    inside = [0, last_start, -size // 2, *(random.randrange(last_start) for _ in range(3))]
    for start in [*inside, -size, radio.frame_size]:
        envelope = np.sin(np.pi * ((radio.indices - start) / size).clip(0, 1)) ** 0.5
        burst = 0.5 * envelope * radio.create_tone(channel)
        true_power = radio.measure_true_power(burst, channel)
        # The burst is 10 dB over the threshold's excess.
        noise_power = (
            max(true_power, 0.04 * size / radio.frame_size) / 10 / (radio.detector.threshold - 1)
        )
        deviation = (noise_power / radio.get_noise_power(1)) ** 0.5
        gain = min(0.1 / deviation, 1)
        components, _ = storage.convert_samples(gain * (burst + radio.create_noise(deviation)))
        powers = radio.detect_powers(components)
        if start in inside:
            assert 0.6 < powers[channel] / storage.gain / gain**2 / true_power < 3
        else:
            assert not powers


@pytest.mark.parametrize("seed", range(40))
def test_passband_passes_no_channel_often(seed):
    random = Random(seed)
    radio = draw_radio(random)
    if seed % 2 and radio.band.channel_count > 64:
        rate_hz, band = radio.tuning.sample_rate_hz, radio.band
        dc_width_hz = random.choice([0.02, 0.1, 0.3]) * rate_hz
        radio = Radio(rate_hz, band.channel_width_hz, band.frame_period_ms, dc_width_hz)
    sdr = SyntheticSdr(radio.band, radio.tuning, PASSBAND, radio.channelizer.margin_count)
    counts = np.zeros(radio.band.channel_count)
    for _ in range(40):
        counts[list(radio.detect_powers(sdr.generate_frame(radio.generator, NO_CARRIERS)))] += 1
    assert counts.max() <= 7
    assert counts.mean() < 0.02 * 40


@pytest.mark.parametrize("seed", [*range(60), 217])
def test_overload_is_omitted_or_creates_no_channel(seed):
    random = Random(seed)
    radio, storage = draw_radio(random, is_shared=True), STORAGES[seed % len(STORAGES)]
    count = radio.band.channel_count
    channels = random.sample(range(count // 8, count // 3 + 2), random.choice([1, 2, 4]))
    tones = sum(radio.create_tone(item) * np.exp(7j * random.random()) for item in channels)
    tones /= abs(tones.view(np.float64)).max()
    deviation = max(2.0 ** (2 - storage.bit_count), 0.001)
    for amplitude in 0.9, 1.02, 1.1, 1.3, 3:
        samples = amplitude * tones + radio.create_noise(deviation)
        components, _ = storage.convert_samples(samples)
        frame = samples[radio.channelizer.margin_count :][: radio.frame_size]
        _, true_share = storage.convert_samples(frame)
        share = radio.channelizer.measure_spectrum(components).clipping.share
        assert share <= true_share
        if share <= MAX_CLIPPED_SHARE:
            assert true_share < 2 * MAX_CLIPPED_SHARE
            assert set(radio.detect_powers(components)) == set(channels)


@pytest.mark.parametrize("storage", STORAGES)
@pytest.mark.parametrize("period", [4, 8, 24, 100, 710.3])
@pytest.mark.parametrize("deviation_steps", [0, 0.3, 0.6, 1])
def test_tone_or_noise_within_the_range_is_not_omitted(storage, period, deviation_steps):
    radio = Radio(1.024e6, 1000, 10)
    noise = radio.create_noise(deviation_steps * 2.0 ** (1 - storage.bit_count))
    for samples in noise, noise + 0.45 * np.exp(2j * np.pi * radio.indices / period):
        components, _ = storage.convert_samples(samples)
        assert radio.channelizer.measure_spectrum(components).clipping.share <= MAX_CLIPPED_SHARE


@pytest.mark.parametrize("dc_width_hz", [50e3, 200e3, 1e6])
def test_dc_width_costs_no_sensitivity(dc_width_hz):
    radios = Radio(2.4e6, 468.75, 10), Radio(2.4e6, 468.75, 10, dc_width_hz)
    components = radios[0].create_noise(0.03).view(np.float64)
    first, second = (
        item.detector.detect_channels(item.channelizer.measure_spectrum(components))
        for item in radios
    )
    assert len(second.channels) < 1.5 * len(first.channels)
    assert second.dither_deviation == pytest.approx(first.dither_deviation, rel=0.1)


def test_dc_width_that_leaves_no_noise_is_refused():
    with pytest.raises(InputError, match="--dc-width 2,400,000 Hz leaves 0 channels"):
        Radio(2.4e6, 468.75, 10, 2.4e6)


@pytest.mark.parametrize("raster_hz", [6250, 12_500, 25_000])
def test_occupied_neighbours_do_not_mask_a_weak_channel(raster_hz):
    radio = Radio(2.4e6, raster_hz, 10)
    noise_power, strong = radio.get_noise_power(0.01), [11, 12, 14, 15]
    samples = sum((30 * noise_power) ** 0.5 * radio.create_tone(item) for item in strong)
    samples += (3 * (radio.detector.threshold - 1) * noise_power) ** 0.5 * radio.create_tone(13)
    frames = ((samples + radio.create_noise(0.01)).view(np.float64) for _ in range(20))
    assert sum(13 in radio.detect_powers(components) for components in frames) >= 19


@pytest.mark.parametrize("frame_period_ms", [10, 12, 40])
@pytest.mark.parametrize("distance", [3, 10, 50])
@pytest.mark.parametrize("is_modulated", [False, True])
def test_burst_beside_a_strong_carrier_stays_in_its_frame(frame_period_ms, distance, is_modulated):
    radio = Radio(2.4e6, 468.75, frame_period_ms, is_shared=True)
    unit = radio.get_noise_power(0.001) ** 0.5
    carrier = 10 ** (60 / 20) * unit * radio.create_tone(1000)
    carrier *= 1 + 0.3 * is_modulated * np.cos(2 * np.pi * 40 * radio.indices / 2.4e6)
    for frame, expected in (-1, set()), (0, {1000 + distance}), (1, set()):
        is_on = radio.indices // radio.frame_size == frame
        burst = 10 ** (28 / 20) * unit * radio.create_tone(1000 + distance) * is_on
        powers = radio.detect_powers((carrier + burst + radio.create_noise(0.001)).view(np.float64))
        assert powers[1000] == pytest.approx(1e6 * unit**2, rel=0.35)
        assert expected <= powers.keys()
        assert frame == 0 or powers.keys() <= {999, 1000, 1001}


@pytest.mark.parametrize("storage", STORAGES[:5])
@pytest.mark.parametrize("frame", [-1, 1])
def test_overload_of_an_adjacent_frame_spoils_nothing(storage, frame):
    radio = Radio(2.4e6, 468.75, 10, is_shared=True)
    pulse = 2 * radio.create_tone(1500) * (radio.indices // radio.frame_size == frame)
    samples = pulse + 0.05 * radio.create_tone(1000) + radio.create_noise(0.03)
    components, _ = storage.convert_samples(samples)
    assert radio.channelizer.measure_spectrum(components).clipping.share == 0
    assert list(radio.detect_powers(components)) == [1000]


def test_burst_adjacent_to_a_strong_carrier_stays_in_its_frame():
    radio = Radio(2.4e6, 468.75, 10, is_shared=True)
    unit = radio.get_noise_power(0.001) ** 0.5
    samples = 300 * radio.create_tone(1000) + 300 * radio.create_tone(1001) * (radio.indices < 0)
    components = (unit * samples + radio.create_noise(0.001)).view(np.float64)
    assert list(radio.detect_powers(components)) == [1000]


def create_modulated_carrier(radio, channel, channel_count):
    """Return noise of unit power per channel, which fills the channels up to `channel`."""
    offsets = radio.generator.uniform(0.6 - channel_count, 0.4, 6 * channel_count)
    phases = np.exp(2j * np.pi * radio.generator.random(len(offsets)))
    return phases @ [radio.create_tone(channel + offset) for offset in offsets] / 6**0.5


def count_leaking_bursts(radio, carrier, channel):
    """Return how many bursts of the adjacent frames add a channel above `carrier`'s `channel`."""
    unit, noise, count = radio.get_noise_power(1e-4) ** 0.5, radio.create_noise(1e-4), 0
    for carrier_db in 25, 35, 50, 65:
        samples = 10 ** (carrier_db / 20) * unit * carrier + noise
        expected = radio.detect_powers(samples.view(np.float64))
        for burst_db, distance, frame in itertools.product((25, 45, 65), (1, 2), (-1, 1)):
            burst = 10 ** (burst_db / 20) * unit * radio.create_tone(channel + distance)
            burst *= radio.indices // radio.frame_size == frame
            listed = radio.detect_powers((samples + burst).view(np.float64))
            count += any(item > channel for item in listed.keys() - expected.keys())
    return count


@pytest.mark.parametrize("setup", [(2.4e6, 468.75, 10), (1.024e6, 1000, 20), (2.4e6, 12_500, 10)])
@pytest.mark.parametrize("is_modulated", [False, True])
def test_bursts_of_adjacent_frames_add_no_channel_beside_a_carrier(setup, is_modulated):
    radio = Radio(*setup, is_shared=True)
    carrier = create_modulated_carrier(radio, 40, 1) if is_modulated else radio.create_tone(40.2)
    assert count_leaking_bursts(radio, carrier, 40) == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/receiver/burst-beside-a-carrier.md"
)
def test_bursts_of_adjacent_frames_add_no_channel_beside_wide_carriers():
    radio = Radio(2.4e6, 468.75, 10, is_shared=True)
    for _ in range(8):
        assert count_leaking_bursts(radio, create_modulated_carrier(radio, 40, 8), 40) == 0


@pytest.mark.parametrize("distance", [1, 2])
@pytest.mark.parametrize("start", [0, 16_320])
def test_burst_at_an_end_of_the_frame_is_listed_beside_a_carrier(distance, start):
    radio = Radio(2.4e6, 468.75, 10, is_shared=True)
    envelope = np.sin(np.pi * ((radio.indices - start) / 7680).clip(0, 1)) ** 0.5
    samples = 300 * radio.create_tone(1000) + 100 * envelope * radio.create_tone(1000 + distance)
    samples = radio.get_noise_power(0.001) ** 0.5 * samples + radio.create_noise(0.001)
    assert {1000, 1000 + distance} <= radio.detect_powers(samples.view(np.float64)).keys()
