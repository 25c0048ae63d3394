"""From synthetic samples to the channels that one radio projects, and to a fleet's maps."""

import argparse

import numpy as np
import pytest

from benchmarks.sdr import FLAT, NO_CARRIERS, Fleet
from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.sdr.channelizer import Channelizer
from spectrum_watch.sdr.detector import Detector, Projector
from spectrum_watch.sdr.samples import Tuning, parse_datatype
from spectrum_watch.simulation.iq_synthesis import Carriers, Defects, SyntheticSdr

BAND = Band(100e6, 1.024e6, 1024)
TUNING = Tuning(1.28e6, 100.512e6)


def create_carriers(*rows):
    """Each row has a position in channels, an SNR and a width in channels."""
    positions, snr_db, widths = np.array(rows, float).T
    return Carriers(BAND.start_hz + 1000 * positions, snr_db, 1000 * widths)


def measure_exceedance_rates(carriers, defects, band=BAND, tuning=TUNING, **options):
    channelizer = Channelizer(band, tuning)
    sdr = SyntheticSdr(band, tuning, defects, channelizer.margin_count)
    detector, generator = Detector(band, channelizer, 32, **options), np.random.default_rng(0)
    counts = np.zeros(band.channel_count)
    for _ in range(50):
        spectrum = channelizer.measure_spectrum(sdr.generate_frame(generator, carriers))
        counts[detector.detect_channels(spectrum).channels] += 1
    return counts / 50


@pytest.mark.parametrize("tuning", [TUNING, Tuning(1_234_567, 100.5e6), Tuning(7.68e6, 98e6)])
@pytest.mark.parametrize("position", [0.5, 100.5, 100.8, 101.0, 1023.5])
def test_tone_keeps_its_power_and_frequency_at_any_tuning(tuning, position):
    channelizer = Channelizer(BAND, tuning)
    cycles = (BAND.start_hz + 1000 * position - tuning.centre_hz) / tuning.sample_rate_hz
    samples = 0.5 * np.exp(2j * np.pi * cycles * np.arange(channelizer.sample_count))
    powers = channelizer.measure_spectrum(samples.view(np.float64)).powers
    centres = np.arange(len(powers)) + channelizer.first_channel + 0.5
    assert powers[abs(centres - position) < 1].sum() == pytest.approx(0.25, rel=1e-3)
    assert powers[abs(centres - position) > 1.2].max() < 0.25e-8


@pytest.mark.parametrize("datatype", ["cu8", "ci8", "ci16_le", "ci16_be", "cu16_le", "cf32_be"])
def test_datatypes_have_one_full_scale(datatype):
    dtype, channelizer = parse_datatype(datatype), Channelizer(BAND, TUNING)
    values = (0.5 * np.exp(1j * np.arange(channelizer.sample_count))).view(np.float64)
    if dtype.kind != "f":
        full_scale = 2 ** (8 * dtype.itemsize - 1)
        values = np.round(values * full_scale + (full_scale - 0.5 if dtype.kind == "u" else 0))
    spectrum = channelizer.measure_spectrum(values.astype(dtype))
    assert spectrum.powers.sum() == pytest.approx(0.25, rel=0.01)
    assert spectrum.clipping.share == 0


@pytest.mark.parametrize(("frame_period_ms", "duty_cycle"), [(5, 1), (10, 1), (100, 1), (100, 0.2)])
def test_gamma_shape_is_that_of_measured_noise(frame_period_ms, duty_cycle):
    band = Band(100e6, 1.024e6, 1024, frame_period_ms=frame_period_ms)
    channelizer, generator = Channelizer(band, TUNING, duty_cycle), np.random.default_rng(0)
    noise = generator.standard_normal((20, 2 * channelizer.sample_count), np.float32)
    powers = np.array([channelizer.measure_spectrum(row).powers[10:600] for row in noise])
    assert powers.mean() ** 2 / powers.var() == pytest.approx(channelizer.gamma_shape, rel=0.08)


@pytest.mark.parametrize("frame_period_ms", [10, 200])
@pytest.mark.parametrize(
    "defects", [FLAT, Defects(tilt_db=8, ripple_db=1, edge_db=60, dc_db=50, noise_deviation=10)]
)
def test_no_idle_channel_passes_often_in_any_passband(defects, frame_period_ms):
    band = Band(100e6, 1.024e6, 1024, frame_period_ms=frame_period_ms)
    rates = measure_exceedance_rates(NO_CARRIERS, defects, band, Tuning(1.024e6, 100.512e6))
    assert rates.max() < 0.15
    assert rates.mean() < 0.008


def test_strong_carrier_has_no_image_or_adjacent_channel():
    carriers = create_carriers((200.5, 50, 0), (700, 45, 0), (900.5, 15, 0.7))
    rates = measure_exceedance_rates(carriers, Defects(noise_deviation=2))
    assert np.flatnonzero(rates > 0.15).tolist() == [200, 699, 700, 900]


def test_main_lobe_stays_out_of_the_adjacent_channel_but_a_carrier_there_counts():
    carriers = create_carriers((100.8, 40, 0), (300.2, 40, 0), (400.8, 40, 0), (401.5, 22, 0))
    rates = measure_exceedance_rates(carriers, Defects(noise_deviation=2))
    assert np.flatnonzero(rates > 0.15).tolist() == [100, 300, 400, 401]


@pytest.mark.parametrize(("width", "snr_db"), [(100, 12), (600, 20)])
def test_wide_signal_is_not_taken_for_the_floor(width, snr_db):
    carriers = create_carriers((20 + width / 2, snr_db + 10 * np.log10(width), width))
    rates = measure_exceedance_rates(carriers, FLAT)
    assert rates[20 : 20 + width].mean() > 0.9
    assert rates[22 + width :].max() < 0.15


def test_shared_input_has_no_exceedance_in_noise():
    rates = measure_exceedance_rates(create_carriers((300.5, 15, 0)), Defects(), is_shared=True)
    assert np.flatnonzero(rates).tolist() == [300]


def test_tone_without_noise_has_one_channel():
    channelizer = Channelizer(BAND, TUNING)
    samples = np.exp(2j * np.pi * 0.5e3 * 201 / 1.28e6 * np.arange(channelizer.sample_count))
    spectrum = channelizer.measure_spectrum(samples.view(np.float64))
    assert Detector(BAND, channelizer, 32).detect_channels(spectrum).channels.tolist() == [612]


@pytest.mark.parametrize("value", [0, np.nan, np.inf])
def test_samples_without_information_give_an_invalid_measurement(value):
    channelizer = Channelizer(BAND, TUNING)
    spectrum = channelizer.measure_spectrum(np.full(2 * channelizer.sample_count, value, "f4"))
    detection = Detector(BAND, channelizer, 32).detect_channels(spectrum)
    values = Projector(np.ones((1024, 64), "f4"), 0).project_detection(detection)
    assert not values.any() or not np.isfinite(values).all()


@pytest.mark.parametrize(
    ("carrier_count", "frame_count", "width", "masking_db"),
    [(1, 200, 0.5, 0), (8, 20, 0.5, 2.5)],
)
def test_fleet_lists_its_carriers_and_nothing_else_at_the_stated_limit(
    carrier_count, frame_count, width, masking_db
):
    """The limit is that of a quiet band. Several carriers at the limit mask one another."""
    options = argparse.Namespace(
        receiver_count=32,
        channel_count=1024,
        sample_rate_hz=1.28e6,
        duty_cycle=1,
        carrier_count=carrier_count,
        seed=0,
        shared=False,
    )
    fleet = Fleet(options)
    snr_db = fleet.compute_stated_limit() + masking_db
    recall, false_count, saturated_share = fleet.run_frames(
        frame_count, lambda: fleet.draw_carriers(snr_db, 0, width), FLAT, is_fading=True
    )
    assert (false_count, saturated_share) == (0, 0)
    assert recall > 0.9


@pytest.mark.parametrize(
    ("band", "message"),
    [(Band(100e6, 1e6), "--frame-period-ms 17"), (Band(), "spans 2.6 channels")],
)
def test_unresolvable_band_is_refused(band, message):
    with pytest.raises(InputError, match=message):
        Channelizer(band, TUNING)
