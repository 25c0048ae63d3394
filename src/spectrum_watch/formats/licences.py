"""Licence tables: reading one from CSV, and deciding whether it covers a channel at a time."""

import csv
import io
import math
import re
from collections.abc import Iterator, Sequence
from datetime import datetime
from itertools import islice

import numpy as np

from spectrum_watch.api import Licence
from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.formats.cells import Cell, parse_dates, parse_frequencies

MAX_FILE_BYTES = 4 * 2**20
MAX_LICENCE_COUNT = 20_000
MAX_LINE_COUNT = 100_000
MAX_COLUMN_COUNT = 500
MAX_CELL_LENGTH = 256
MAX_TITLE_ROW_COUNT = 50

# Header names, in lower case without units, punctuation or spaces.
_LICENCE, _FREQUENCY = "(licen[cs]e)", "(freq|frequency|f)"
_FIELD_PATTERNS = {
    "id": f"{_LICENCE}|{_LICENCE}?(id|no|nr|number|ref|reference)",
    "holder": f"{_LICENCE}?(holder|licensee|operator|owner|company|organi[sz]ation)(name)?",
    "low": f"{_FREQUENCY}?(low|lower|min|minimum|start|from){_FREQUENCY}?(edge)?",
    "high": f"{_FREQUENCY}?(high|upper|max|maximum|end|stop|to){_FREQUENCY}?(edge)?",
    "range": f"{_FREQUENCY}?range|{_FREQUENCY}band",
    "centre": f"{_FREQUENCY}|{_FREQUENCY}?(centre|center|assigned|carrier){_FREQUENCY}?",
    "bandwidth": "(channel|necessary|occupied)?(bandwidth|width|bw)",
    "valid_from": "validfrom|effective(date|from)?|(start|from|issue|grant)date|issued",
    "valid_until": (
        "valid(until|till?|to|through|thru)|(dateof)?expir(es|y|ation)(date|on)?|(end|to)date"
    ),
    "status": f"{_LICENCE}?status",
}
_FREQUENCY_LAYOUTS = (("low", "high"), ("range",), ("centre", "bandwidth"))
_NO_DATE = re.compile(r"|-+|n/?a|none|null|never|indefinite|perpetual|unlimited", re.IGNORECASE)
_IN_FORCE = re.compile(
    r"|active|valid|granted|issued|licen[cs]ed|approved|renewed|current|live|in force",
    re.IGNORECASE,
)
_VALIDITY_WORD = re.compile(r"expir|valid|until", re.IGNORECASE)
_TOTAL = re.compile(r"(grand |sub-?)?totals?:?|sum:?|average:?", re.IGNORECASE)
_CONTROL_CODES = re.compile(r"\x1b\[[\d;]*m|[\x00-\x1f\x7f-\x9f]")
_RANGE_SEPARATOR = re.compile(r" ?(?:(?<![eE])[-\u2013\u2014]|\.\.|to) ?")

Row = dict[str, Cell]


class LicenceTable:
    """The coverage rule: a valid licence covers every channel that it overlaps.

    A map cannot locate a signal within a channel, so a 12.5 kHz licence covers its whole channel.
    """

    def __init__(self, licences: Sequence[Licence], band: Band) -> None:
        self._licences = licences
        self._band = band
        self._low_hz = np.array([licence.low_hz for licence in licences])
        self._high_hz = np.array([licence.high_hz for licence in licences])
        self._start_times = np.array(
            [item.valid_from.timestamp() if item.valid_from else -math.inf for item in licences]
        )
        self._end_times = np.array(
            [item.valid_until.timestamp() if item.valid_until else math.inf for item in licences]
        )

    def find_licences(self, channel: int, frame: int) -> list[Licence]:
        """Return the licences that cover `channel` at the start of `frame`."""
        band = self._band
        unix_time = band.get_start_time(frame)
        covers = (
            (self._low_hz < band.start_hz + (channel + 1) * band.channel_width_hz)
            & (self._high_hz > band.start_hz + channel * band.channel_width_hz)
            & (self._start_times <= unix_time)
            & (self._end_times > unix_time)
        )
        return [self._licences[index] for index in np.flatnonzero(covers).tolist()]


def parse_licences(data: bytes) -> list[Licence]:
    """Read a licence CSV. Any row that cannot be read with certainty refuses the whole file."""
    if len(data) > MAX_FILE_BYTES:
        raise InputError(f"the licence file exceeds the limit of {MAX_FILE_BYTES} bytes")
    try:
        text = data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        raise InputError(f"line {line} is not UTF-8; save the file as 'CSV UTF-8'") from None
    if max(text.count("\n"), text.count("\r")) > MAX_LINE_COUNT:
        raise InputError(f"the licence file exceeds the limit of {MAX_LINE_COUNT} lines")
    delimiter, header_line, header = _find_header(text)
    rows = list(islice(_read_rows(text, delimiter, header_line, header), MAX_LICENCE_COUNT + 1))
    if len(rows) > MAX_LICENCE_COUNT:
        raise InputError(f"the licence file exceeds the limit of {MAX_LICENCE_COUNT} rows")

    def get_cells(*fields: str) -> list[Cell]:
        return [row[field] for row in rows for field in fields if field in row]

    frequencies = parse_frequencies(get_cells("low", "high", "centre", "bandwidth"), delimiter)
    dates = parse_dates(get_cells("valid_from", "valid_until"))
    return [_create_licence(row, frequencies, dates) for row in rows]


def _create_licence(
    row: Row, frequencies: dict[Cell, float], dates: dict[Cell, tuple[datetime, datetime]]
) -> Licence:
    if "low" in row:
        low_hz, high_hz = frequencies[row["low"]], frequencies[row["high"]]
        if low_hz >= high_hz:
            raise row["high"].create_error(f"must be above the lower edge {row['low'].text!r}")
    else:
        centre_hz, half_width_hz = frequencies[row["centre"]], frequencies[row["bandwidth"]] / 2
        if not 0 < half_width_hz <= centre_hz:
            raise row["bandwidth"].create_error("must be above 0 and at most twice the centre")
        low_hz, high_hz = centre_hz - half_width_hz, centre_hz + half_width_hz
    valid_from = dates[row["valid_from"]][0] if "valid_from" in row else None
    valid_until = dates[row["valid_until"]][1] if "valid_until" in row else None
    if valid_from and valid_until and valid_until <= valid_from:
        raise row["valid_until"].create_error(f"is before the start {row['valid_from'].text!r}")
    holder = row["holder"].text if "holder" in row else ""
    return Licence(row["id"].text, holder, low_hz, high_hz, valid_from, valid_until)


def _split_rows(text: str, delimiter: str, strict: bool) -> Iterator[tuple[int, list[str]]]:
    """Yield each row's first line number and its cells, with whitespace normalized."""
    stream = io.StringIO(text, newline="")
    reader = csv.reader(stream, delimiter=delimiter, skipinitialspace=True, strict=strict)
    line = 1
    try:
        for cells in reader:
            yield line, [" ".join(_CONTROL_CODES.sub(" ", cell).split()) for cell in cells]
            line = reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"line {line}: {error}; check the row's quotation marks") from None


def _find_header(text: str) -> tuple[str, int, list[str]]:
    """Return the delimiter, line number and cells of the row that names the most known columns."""
    head = text[: csv.field_size_limit() // 2]
    return max(
        (
            (delimiter, line, cells)
            for delimiter in ",;\t|"
            for line, cells in islice(_split_rows(head, delimiter, False), MAX_TITLE_ROW_COUNT)
        ),
        key=lambda candidate: len({_classify_column(name)[0] for name in candidate[2]} - {None}),
        default=(",", 1, []),
    )


def _classify_column(name: str) -> tuple[str | None, str | None]:
    """Return the field that a header cell names, and its unit."""
    letters = re.sub(r"[\W_]", "", name.lower())
    unit = "([kmg]?hz|utc)"
    for field, pattern in _FIELD_PATTERNS.items():
        if match := re.fullmatch(f"(?:{pattern})(?:(?:in)?(?P<unit>{unit}))?", letters):
            return field, match["unit"]
    return None, None


def _map_columns(line: int, header: list[str]) -> dict[str, tuple[int, str | None]]:
    """Return the column index and unit of each field that will be read."""
    if len(header) > MAX_COLUMN_COUNT:
        raise InputError(f"line {line} exceeds the limit of {MAX_COLUMN_COUNT} columns")
    columns: dict[str, tuple[int, str | None]] = {}
    for index, name in enumerate(header):
        field, unit = _classify_column(name)
        if field in columns:
            raise InputError(
                f"line {line}: columns {header[columns[field][0]]!r} and {name!r} both mean "
                f"{field!r}; rename or delete one"
            )
        if field:
            columns[field] = (index, unit)
    layout = next((item for item in _FREQUENCY_LAYOUTS if columns.keys() >= set(item)), None)
    if layout is None or "id" not in columns:
        raise InputError(
            f"line {line}: the header needs 'id', and either 'low (MHz)' and 'high (MHz)', or "
            f"'range (MHz)', or 'centre (MHz)' and 'bandwidth (kHz)'; found {str(header)[:200]}"
        )
    for name in header if "valid_until" not in columns else ():
        # Ignoring a column of expiry dates would keep every licence in force for ever.
        if _VALIDITY_WORD.search(name) and not _classify_column(name)[0]:
            raise InputError(
                f"line {line}: column {name[:80]!r} is not recognized; rename it to 'valid from' "
                "or 'valid until', or delete it"
            )
    for other_layout in _FREQUENCY_LAYOUTS:
        for field in other_layout if other_layout != layout else ():
            columns.pop(field, None)
    return columns


def _read_rows(text: str, delimiter: str, header_line: int, header: list[str]) -> Iterator[Row]:
    columns = _map_columns(header_line, header)
    for line, cells in _split_rows(text, delimiter, True):
        if line <= header_line or not any(cells) or cells == header:
            continue
        cells += [""] * (len(header) - len(cells))
        # A row with an id of its own is a licence, even if its holder is called "Total".
        is_total = _TOTAL.fullmatch(cells[0]) and cells[columns["id"][0]] in ("", cells[0])
        if is_total or (cells[0].startswith("#") and not any(cells[1:])):
            continue
        if any(cells[len(header) :]):
            raise InputError(
                f"line {line} has more than the header's {len(header)} cells; "
                f"put quotation marks around a value that contains {delimiter!r}"
            )
        yield _check_row(
            {
                field: Cell(line, header[index], cells[index], unit)
                for field, (index, unit) in columns.items()
            }
        )


def _check_row(row: Row) -> Row:
    """Refuse unusable cells, drop empty dates, and split a range into its edges."""
    for field, cell in list(row.items()):
        if len(cell.text) > MAX_CELL_LENGTH:
            raise cell.create_error(f"is longer than {MAX_CELL_LENGTH} characters")
        if field.startswith("valid_") and _NO_DATE.fullmatch(cell.text):
            del row[field]
        elif not cell.text and field not in ("holder", "status"):
            raise cell.create_error("is empty; fill it in, or delete the row")
    status = row.get("status")
    has_expired = status and status.text.lower() == "expired" and "valid_until" in row
    if status and not has_expired and not _IN_FORCE.fullmatch(status.text):
        raise status.create_error(
            "does not show that the licence is in force; write 'active', or delete the row"
        )
    if "range" in row:
        cell = row.pop("range")
        edges = _RANGE_SEPARATOR.split(cell.text)
        if len(edges) != 2:
            raise cell.create_error("is not a range such as '433.05-434.79 MHz'")
        suffix = re.search("[kmg]?hz$", cell.text.lower())
        for field, edge in zip(("low", "high"), edges, strict=True):
            row[field] = cell._replace(text=edge, unit=suffix[0] if suffix else cell.unit)
    return row
