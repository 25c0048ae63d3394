"""An rtl_power, soapy_power or hackrf_sweep CSV file as ground truth: one sweep per frame.

A row is `date, time, low Hz, high Hz, step Hz, samples, dB, dB, ...`. Times are ignored: they have
no zone and can change in mid-sweep, so a sweep ends where a frequency range recurs. Levels are
uncalibrated, so occupancy is relative to each sweep's median.
"""

import csv
import math
import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.traffic import Emitters

BAND_FILE_NAME = "band.json"
DEFAULT_THRESHOLD_DB = 10.0
MAX_SNR_DB = 60.0
MAX_TITLE_ROW_COUNT = 20
# Osmocom's rtl_power repeats the last bin, and its cropping can leave two more.
MAX_EXTRA_LEVEL_COUNT = 3
STEP_TOLERANCE_HZ = 0.006  # Rounding of the step, and truncation of the range to whole Hz.
MAX_LINEAR_MEDIAN = 0.01  # soapy_power's linear densities are many orders of magnitude lower.

_NON_FINITE = re.compile(r"\s*[-+]?(1\.#|nan\()")  # Windows prints "-1.#J" and "-nan(ind)".
_ROW_START = re.compile(r'"?\d[^,;\t]*([,;\t])[ "]*\d\d?:\d\d')


class _Row(NamedTuple):
    low_hz: float
    high_hz: float
    levels_db: list[float]
    """One per bin, as written, so possibly linear. Not finite where the bin was not observed."""


class _Sweep(NamedTuple):
    """A sweep's extent and its occupied bins. The others are dropped, which bounds memory."""

    low_hz: float
    high_hz: float
    bin_width_hz: float
    centres_hz: NDArray[np.float64]
    snr_db: NDArray[np.float64]


@dataclass(frozen=True)
class Survey:
    """Implements `Traffic`."""

    band: Band
    sweeps: list[Emitters]

    def get_emitters(self, frame: int) -> Emitters:
        return self.sweeps[frame % len(self.sweeps)]

    def describe(self) -> str:
        band, counts = self.band, [len(sweep.channels) for sweep in self.sweeps]
        text = (
            f"Read {len(counts)} sweeps of {band.channel_count} channels from "
            f"{band.start_hz / 1e6:g} to {(band.start_hz + band.width_hz) / 1e6:g} MHz, "
            f"with {min(counts)} to {max(counts)} occupied."
        )
        if max(counts) >= (capacity := 3 * band.projection_count // 4):
            text += f" From {capacity}, maps are `saturated` and use the covariance method."
        return text


def read_survey(
    path: Path,
    threshold_db: float = DEFAULT_THRESHOLD_DB,
    max_channel_count: int = 4096,
    projection_count: int = 64,
    max_sweep_count: int | None = None,
) -> Survey:
    """Return the channels more than `threshold_db` above the median, with that excess as SNR.

    Each bin is a channel. Beyond `max_channel_count`, a channel takes the highest of several bins.
    The file is not read beyond `max_sweep_count` sweeps.
    """
    if not 0 < threshold_db < math.inf:
        raise InputError(f"threshold_db must be positive, got {threshold_db}")
    try:
        candidates = (_detect_bins(rows, threshold_db) for rows in _group_sweeps(_read_rows(path)))
        sweeps = list(islice(filter(None, candidates), max_sweep_count))
        band = _infer_band(sweeps, max_channel_count, projection_count)
    except UnicodeDecodeError:
        raise InputError(f"{path} is not UTF-8 text; save it as UTF-8") from None
    except (OSError, csv.Error, InputError) as error:
        raise InputError(f"{path}: {error}") from None
    positions = np.random.default_rng(0).random((band.channel_count, 2))
    return Survey(band, [_create_emitters(sweep, band, positions) for sweep in sweeps])


def save_band(dataset_directory: Path, band: Band) -> None:
    (dataset_directory / BAND_FILE_NAME).write_bytes(msgspec.json.encode(band))


def load_band(dataset_directory: Path, channel_count: int, projection_count: int) -> Band:
    """Return a dataset's band. Only one made from a survey has its own frequencies."""
    path = dataset_directory / BAND_FILE_NAME
    try:
        band = msgspec.json.decode(path.read_bytes(), type=Band) if path.exists() else Band()
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from None
    return Band(band.start_hz, band.width_hz, channel_count, projection_count)


def _read_rows(path: Path) -> Iterator[_Row]:
    with path.open(encoding="utf-8-sig") as file:
        delimiter = None
        for number, line in enumerate(file, 1):
            if delimiter is None and (match := _ROW_START.match(line.lstrip())):
                delimiter = match[1]
            if delimiter is None and number > MAX_TITLE_ROW_COUNT:
                break
            if delimiter is None or not line.strip(',;" \t\n') or line.startswith("#"):
                continue
            text = line.rstrip(",; \t\n")
            if text.count(delimiter) < 3 and not _ROW_START.match(text.lstrip()):
                continue  # A status line, which `2>&1` puts between the rows.
            cells = next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
            cells = [cell.replace(",", ".") for cell in cells[2:]]
            # An interrupted capture stops in mid-row, and "-17.44" cut to "-1" would be a signal.
            # So would a linear "1.25e-12" cut to "1.25".
            is_unterminated = not line.endswith("\n")
            if is_unterminated and len(cells) <= 4:
                break
            if is_unterminated and not re.match(r"-\d+\.\d", cells[-1]):
                cells[-1] = "nan"
            try:
                row = _parse_row(cells, is_unterminated)
            except ValueError as error:
                raise InputError(f"line {number}: {error}") from None
            if row.low_hz < 0:  # Omit the bin that is centred on 0 Hz.
                step_hz = (row.high_hz - row.low_hz) / len(row.levels_db)
                row = _Row(row.low_hz + step_hz, row.high_hz, row.levels_db[1:])
            if row.levels_db:
                yield row


def _parse_row(cells: list[str], may_be_short: bool) -> _Row:
    if len(cells) < 5:
        raise ValueError("expected date, time, low Hz, high Hz, step Hz, samples and levels in dB")
    low_hz, high_hz, step_hz = map(float, cells[:3])
    if not (0 <= low_hz < high_hz <= 1e12 and 0.01 <= step_hz < 2 * (high_hz - low_hz)):
        raise ValueError(f"invalid range: low {low_hz} Hz, high {high_hz} Hz, step {step_hz} Hz")
    levels_db = [math.nan if _NON_FINITE.match(cell) else float(cell) for cell in cells[4:]]
    width_hz = high_hz - low_hz
    offset_hz = _get_bin_offset_hz(width_hz, step_hz, cells[3])
    low_hz, high_hz = low_hz + offset_hz, high_hz + offset_hz
    if (bin_count := _count_bins(width_hz, step_hz, levels_db)) is None:
        expected_count = round(width_hz / step_hz)
        if not may_be_short or len(levels_db) > expected_count:
            raise ValueError(
                f"{len(levels_db)} levels, but the range and step give {expected_count} bins"
            )
        return _Row(low_hz, low_hz + width_hz * len(levels_db) / expected_count, levels_db)
    # Cropping leaves up to two extra bins, and the levels stay centred on the row's range.
    first_index, half_bin_count = divmod(max(len(levels_db) - 1 - bin_count, 0), 2)
    shift_hz = half_bin_count * width_hz / bin_count / 2
    first_index += half_bin_count
    return _Row(low_hz + shift_hz, high_hz + shift_hz, levels_db[first_index:][:bin_count])


def _get_bin_offset_hz(width_hz: float, step_hz: float, sample_count: str) -> float:
    """Return the first bin's lower edge, relative to the row's low frequency.

    That frequency is the centre of the first FFT bin, except in a row with a single bin, and in
    hackrf_sweep's rows. Those have an odd number of bins, and four samples per bin.
    """
    bin_count = round(width_hz / step_hz)
    if bin_count == 1 or (bin_count % 2 and sample_count.strip() == str(4 * bin_count)):
        return 0.0
    return -width_hz / bin_count / 2


def _count_bins(width_hz: float, step_hz: float, levels_db: list[float]) -> int | None:
    """Return the number of bins in `width_hz`, or None if `levels_db` contradicts `step_hz`.

    The step is rounded to two decimals, so a narrow one admits several counts. An uncropped
    transform has a power of two.
    """
    level_count = len(levels_db)
    candidates = [
        count
        for count in range(max(level_count - MAX_EXTRA_LEVEL_COUNT, 1), level_count + 1)
        if count == round(width_hz / step_hz)
        or abs(width_hz / count - step_hz) <= STEP_TOLERANCE_HZ
    ]
    return min(
        candidates,
        key=lambda count: (
            count.bit_count() != 1,
            count == level_count,
            abs(width_hz / count - step_hz),
        ),
        default=None,
    )


def _infer_band(sweeps: Sequence[_Sweep], max_channel_count: int, projection_count: int) -> Band:
    if not sweeps:
        raise InputError("no row has a finite level")
    low_hz, high_hz = min(item.low_hz for item in sweeps), max(item.high_hz for item in sweeps)
    bin_width_hz = max(item.bin_width_hz for item in sweeps)
    bin_count = round((high_hz - low_hz) / bin_width_hz)
    bins_per_channel = math.ceil(bin_count / max_channel_count)
    channel_count = math.ceil(bin_count / bins_per_channel)
    if channel_count <= max(projection_count, 15):
        raise InputError(
            f"the survey gives {channel_count} channels, and needs at least 16 and more than "
            f"projection_count ({projection_count}); record it with a smaller bin width"
        )
    width_hz = (high_hz - low_hz) * channel_count * bins_per_channel / bin_count
    return Band(low_hz, width_hz, channel_count, projection_count)


def _group_sweeps(rows: Iterable[_Row]) -> Iterator[list[_Row]]:
    sweep: dict[float, _Row] = {}
    for row in rows:
        if row.low_hz in sweep:
            yield list(sweep.values())
            sweep = {}
        sweep[row.low_hz] = row
    if not sweep:
        raise InputError(
            "no row starts with a date and a time, as rtl_power and hackrf_sweep rows do; "
            "soapy_power needs --format rtl_power"
        )
    yield list(sweep.values())


def _detect_bins(rows: Sequence[_Row], threshold_db: float) -> _Sweep | None:
    """Keep the bins over `threshold_db` above the median. Return None if no level is finite."""
    levels_db = _convert_to_db(np.array([level for row in rows for level in row.levels_db]))
    if not (is_observed := np.isfinite(levels_db)).any():
        return None
    snr_db = levels_db - np.median(levels_db[is_observed])
    bins = np.flatnonzero(is_observed & (snr_db > threshold_db))
    low_hz, high_hz = np.array([(row.low_hz, row.high_hz) for row in rows]).T
    bin_counts = np.array([len(row.levels_db) for row in rows])
    widths_hz, first_bins = (high_hz - low_hz) / bin_counts, np.cumsum(bin_counts) - bin_counts
    bin_rows = np.searchsorted(first_bins, bins, side="right") - 1
    centres_hz = low_hz[bin_rows] + (bins - first_bins[bin_rows] + 0.5) * widths_hz[bin_rows]
    extent = float(low_hz.min()), float(high_hz.max()), float(widths_hz.max())
    return _Sweep(*extent, centres_hz, snr_db[bins])


def _convert_to_db(levels: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return a sweep's levels in dB. Levels in dB have two decimals, or are mostly negative."""
    finite = levels[np.isfinite(levels)]
    tolerance = 1e-9 * min(finite.max(initial=0), 1)  # Linear levels can all be below 1e-9.
    if (finite < 0).any() or np.allclose(finite, finite.round(2), rtol=0, atol=tolerance):
        return levels
    if (median := np.median(finite)) >= MAX_LINEAR_MEDIAN:
        raise InputError(
            f"a sweep's levels (median {median:g}) could be linear or in dB: none is negative, and "
            "some have over two decimals; convert linear levels to dB, and round to two decimals"
        )
    with np.errstate(divide="ignore", invalid="ignore"):
        return 10 * np.log10(levels)


def _create_emitters(sweep: _Sweep, band: Band, positions: NDArray[np.float64]) -> Emitters:
    """Give each channel the highest SNR of its occupied bins."""
    bin_channels = ((sweep.centres_hz - band.start_hz) / band.channel_width_hz).astype(np.int64)
    snr_db = np.zeros(band.channel_count)
    np.maximum.at(snr_db, bin_channels, sweep.snr_db)
    channels = np.flatnonzero(snr_db)
    return Emitters(channels, np.minimum(snr_db[channels], MAX_SNR_DB), positions[channels])
