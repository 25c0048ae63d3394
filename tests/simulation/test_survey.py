import numpy as np
import pytest
from typer.testing import CliRunner

from spectrum_watch.cli.application import create_app
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.dataset import Dataset
from spectrum_watch.simulation.survey import load_band, read_survey


def format_row(hop, active_bins=(), time="12:00:00", repeat_last=False, floor="-40.00"):
    """Return hop `hop` of a sweep from 100 MHz: 30 bins in 1 MHz, so the step is rounded."""
    levels = ["-15.00" if 30 * hop + index in active_bins else floor for index in range(30)]
    low = 100_000_000 + hop * 1_000_000
    cells = ["2027-01-08", time, low, low + 1_000_000, "33333.33", 8, *levels]
    return ", ".join(map(str, cells + levels[-1:] * repeat_last)) + "\n"


def format_sweep(active_bins, **options):
    return "".join(format_row(hop, active_bins, **options) for hop in range(4))


def format_soapy_row(size, is_linear, centre_hz=145e6):
    """Return one hop of 2 MHz, with a carrier 26 bins above `centre_hz`."""
    frequencies_hz = centre_hz + np.fft.fftshift(np.fft.fftfreq(size, 1 / 2e6))
    levels = np.where(np.arange(size) == size // 2 + 26, 1.25e-9, 1.25e-12)
    cells = [frequencies_hz[0], frequencies_hz[0] + 2e6, 2e6 / size, 131072]
    cells += list(levels if is_linear else 10 * np.log10(levels))
    return f"2027-01-08, 12:00:00, {', '.join(map(str, cells))}\n"


def get_centre_hz(survey, channel):
    return survey.band.start_hz + (channel + 0.5) * survey.band.channel_width_hz


def parse_survey(tmp_path, text, **options):
    path = tmp_path / "survey.csv"
    path.write_text(text)
    return read_survey(path, **options)


def list_channels(survey):
    return [sweep.channels.tolist() for sweep in survey.sweeps]


@pytest.mark.parametrize("repeat_last", [False, True])
def test_each_bin_is_a_channel_and_each_sweep_a_frame(tmp_path, repeat_last):
    text = "".join(format_sweep(bins, repeat_last=repeat_last) for bins in ({0, 29}, {119}))
    survey = parse_survey(tmp_path, text)
    band = survey.band
    expected = pytest.approx((100e6 - 1e6 / 60, 4e6, 120), abs=1e-6)
    assert (band.start_hz, band.width_hz, band.channel_count) == expected
    assert list_channels(survey) == [[0, 29], [119]]
    assert survey.get_emitters(3).snr_db.tolist() == [25]


def test_interleaved_rows_with_changing_times_form_one_sweep(tmp_path):
    text = "".join(format_row(hop, {5, 65}, f"12:00:00.{hop}23456") for hop in (0, 2, 1, 3) * 2)
    assert list_channels(parse_survey(tmp_path, text)) == [[5, 65], [5, 65]]


@pytest.mark.parametrize(
    "level", ["-inf", "inf", "nan", "-nan", "-1.#J", "-nan(ind)", '" -nan(ind)"']
)
def test_non_finite_level_is_not_occupied(tmp_path, level):
    text = format_sweep({3}).replace("-15.00, -40.00", f"-15.00, {level}")
    assert list_channels(parse_survey(tmp_path, text)) == [[3]]


@pytest.mark.parametrize(
    ("rate_hz", "size", "crop"),
    [(2.5e6, 256, 0), (2.5e6, 256, 0.2), (2.5e6, 256, 0.3), (25e3, 4096, 0), (2e6, 32768, 0)],
)
def test_cropping_and_a_rounded_step_keep_a_carrier_in_its_bin(tmp_path, rate_hz, size, crop):
    step_hz, margin = rate_hz / size, int(size * crop / 2)
    half_width_hz = int(step_hz * int(size * (1 - crop)) / 2)
    levels = [-15 if index == size // 2 + 26 else -40 for index in range(margin, size - margin + 1)]
    cells = [145e6 - half_width_hz, 145e6 + half_width_hz, f"{step_hz:.2f}", 8, *levels]
    text = f"2027-01-08, 12:00:00, {', '.join(map(str, cells))}\n"
    survey = parse_survey(tmp_path, text, max_channel_count=size)
    [[channel]] = list_channels(survey)
    assert get_centre_hz(survey, channel) == pytest.approx(145e6 + 26 * step_hz, abs=1)


@pytest.mark.parametrize("is_linear", [False, True])
@pytest.mark.parametrize("size", [256, 125])
def test_soapy_power_carrier_is_at_the_centre_of_its_channel(tmp_path, size, is_linear):
    survey = parse_survey(tmp_path, format_soapy_row(size, is_linear))
    [[channel]] = list_channels(survey)
    assert get_centre_hz(survey, channel) == pytest.approx(145e6 + 26 * 2e6 / size, abs=1)
    assert survey.get_emitters(0).snr_db == pytest.approx([30])


def test_positive_levels_with_rounding_errors_are_in_db(tmp_path):
    text = format_sweep({31}, floor=repr(107 - 94.1)).replace("-15.00", repr(107 - 64.1))
    assert list_channels(parse_survey(tmp_path, text)) == [[31]]


@pytest.mark.parametrize("exponent", [-4, -12, -18, -30])
def test_linear_levels_are_converted_at_any_scale(tmp_path, exponent):
    text = format_sweep({31}, floor=f"1.25e{exponent}").replace("-15.00", f"125e{exponent}")
    assert list_channels(parse_survey(tmp_path, text)) == [[31]]


def test_interrupted_linear_capture_adds_no_signal(tmp_path):
    row = format_soapy_row(125, is_linear=True)
    for length in range(len(row) - 40, len(row)):
        assert list_channels(parse_survey(tmp_path, row + row[:length])) == [[88], [88]]


@pytest.mark.parametrize(("bin_count", "sample_count"), [(5, 20), (1, 1)], ids=["hackrf", "rms"])
def test_row_without_a_bin_on_its_low_frequency_keeps_its_edges(tmp_path, bin_count, sample_count):
    text = "".join(
        f"2027-01-08, 12:00:00.25, {low}e6, {low + 5}e6, {5e6 / bin_count}, {sample_count}"
        f"{', -40.00' * bin_count}\n"
        for low in range(100, 500, 5)
    )
    band = parse_survey(tmp_path, text).band
    assert (band.start_hz, band.width_hz) == (100e6, 400e6)


def test_bin_at_zero_hertz_is_omitted(tmp_path):
    survey = parse_survey(tmp_path, format_soapy_row(256, is_linear=False, centre_hz=1e6))
    [[channel]] = list_channels(survey)
    assert (survey.band.start_hz, channel) == (2e6 / 512, 128 + 26 - 1)


def test_occupancy_is_independent_of_gain(tmp_path):
    text = format_sweep({7}) + format_sweep({7}, floor="-20.00")
    assert list_channels(parse_survey(tmp_path, text)) == [[7], []]


def test_capture_interrupted_at_any_byte_adds_no_signal(tmp_path):
    row = format_row(0)
    for length in range(1, len(row)):
        survey = parse_survey(tmp_path, format_sweep({7}) + row[:length])
        assert survey.band.channel_count == 120
        assert list_channels(survey) in ([[7]], [[7], []])


def test_narrow_signal_survives_merging_bins(tmp_path):
    survey = parse_survey(tmp_path, format_sweep({119}), max_channel_count=18, projection_count=8)
    assert survey.band.channel_width_hz == pytest.approx(7e6 / 30)
    assert list_channels(survey) == [[17]]


def test_status_lines_between_sweeps_are_skipped(tmp_path):
    sweeps = format_sweep([3]), format_sweep([5])
    status = "1 total sweeps completed, 0.99 sweeps/second\n\nExiting...\n"
    expected = list_channels(parse_survey(tmp_path, "".join(sweeps)))
    assert list_channels(parse_survey(tmp_path, status.join(["", *sweeps, ""]))) == expected


def test_file_in_another_encoding_is_refused_with_the_fix(tmp_path):
    (path := tmp_path / "survey.csv").write_text(format_sweep([3]), encoding="utf-16")
    with pytest.raises(InputError, match="save it as UTF-8"):
        read_survey(path)


def test_file_saved_by_a_spreadsheet(tmp_path):
    text = "Roof survey\n\n" + format_sweep({7}).replace(", ", ";").replace(".", ",") + ";;;\n"
    assert list_channels(parse_survey(tmp_path, text)) == [[7]]


@pytest.mark.parametrize(("quote", "separator"), [('"', '"," '), ('"', '";"'), ("", ",  ")])
def test_quoted_or_padded_cells(tmp_path, quote, separator):
    rows = format_sweep({7}).replace(", ", separator).splitlines()
    text = "".join(f"{quote}{row}{quote}\n" for row in rows)
    assert list_channels(parse_survey(tmp_path, text)) == [[7]]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "no row starts with a date"),
        (format_row(0), "gives 30 channels"),
        (format_sweep({31}).replace("-15.00", "loud"), "line 2: .*'loud'"),
        (format_sweep({31}).replace("-15.00, ", ""), "line 2: 29 levels"),
        (format_sweep(()).replace("33333.33", "0"), "line 1: invalid range"),
        (format_sweep((), floor="-inf"), "no row has a finite level"),
        (format_sweep((), floor="0.31623"), "could be linear or in dB"),
        (format_sweep((), floor="100000000.31623"), "could be linear or in dB"),
    ],
)
def test_malformed_survey_names_the_cause(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        parse_survey(tmp_path, text)


def test_file_is_not_read_beyond_the_requested_sweeps(tmp_path):
    text = format_sweep({7}) + format_sweep((), floor="-inf") + format_sweep({8}) * 2 + "damaged\n"
    (tmp_path / "survey.csv").write_text(text)
    assert list_channels(read_survey(tmp_path / "survey.csv", max_sweep_count=2)) == [[7], [8]]


def test_dataset_command_keeps_the_survey_truth_and_band(tmp_path):
    survey = parse_survey(tmp_path, format_sweep({7}) + format_sweep({8, 90}))
    directory = tmp_path / "dataset"
    options = ["--survey", str(tmp_path / "survey.csv"), "--frames", "3", "--receivers", "32"]
    app = create_app("dataset")
    CliRunner().invoke(app, ["dataset", str(directory), *options], catch_exceptions=False)
    occupancy = Dataset.load(directory).occupancy
    assert [row.nonzero()[0].tolist() for row in occupancy] == [[7], [8, 90], [7]]
    assert load_band(directory, 120, 64) == survey.band
