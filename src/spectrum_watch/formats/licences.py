"""Reads a licence register from CSV.

The file is read by column, and each distinct text of a column is parsed once.
"""

import csv
import io
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from datetime import UTC, datetime
from functools import partial
from itertools import islice, repeat
from typing import NamedTuple, TypeVar

from spectrum_watch.api import Licence
from spectrum_watch.errors import InputError
from spectrum_watch.formats import cells
from spectrum_watch.formats.cells import Cell
from spectrum_watch.formats.licence_columns import Column, classify_column, map_columns

MAX_FILE_BYTES = 256 * 2**20
MAX_ROW_COUNT = 500_000
MAX_LINE_COUNT = 4 * MAX_ROW_COUNT
MAX_CELL_LENGTH = 256
MAX_TITLE_ROW_COUNT = 50
UNKNOWN_BANDWIDTH_HZ = 1
"""Makes a licence without a bandwidth cover only the channel that holds its frequency."""

_NO_VALUE = re.compile(
    r"|[-\u2013\u2014]+|n/?a|none|null|never|indefinite|perpetual|unlimited", re.IGNORECASE
)
_IN_FORCE = re.compile(
    r"|a|active|valid|granted|issued|licen[cs]ed|approved|renewed|current|live|in force"
)
_NOT_IN_FORCE = re.compile(
    r"expired|lapsed|cancell?ed|revoked|terminated|surrendered|withdrawn|suspended|inactive"
    r"|pending|planned|refused|rejected|declined|not granted"
)
_TOTAL = re.compile(r"(grand |sub-?)?totals?:?|sum:?|average:?", re.IGNORECASE)
_CONTROL_CODES = re.compile(r"\x1b\[[\d;]*m|[\x00-\x1f\x7f-\x9f\ufeff\u200b]")
_RANGE_SEPARATOR = re.compile(r" ?(?:(?<![eE])[-\u2013\u2014]|\.\.|to) ?")

Value = TypeVar("Value")
Edges = tuple[float, float]
Area = tuple[float | None, float | None, float | None]


class Register(NamedTuple):
    licences: list[Licence]
    ignored_columns: list[str]
    warnings: list[str]


def parse_register(data: bytes) -> Register:
    """Read a licence CSV. Any row that cannot be read with certainty refuses the whole file."""
    table = _Table(_decode_text(data))
    fields, now = table.columns.fields, datetime.now(UTC)
    licences: list[Licence] = []
    for index, (licence_id, holder, ranges, (start, end, is_cancelled), status, area) in enumerate(
        zip(
            table.texts[fields["id"]],
            _read_holders(table),
            _read_ranges(table),
            _read_validity(table),
            _read_statuses(table),
            _read_areas(table),
            strict=True,
        )
    ):
        if not licence_id:
            raise table.create_error(fields["id"], index, "is empty; fill it in, or delete the row")
        if status and not is_cancelled and not (end and end <= now):
            table.warn(index, f"skipped for the status {status!r}")
        else:
            licences += [
                Licence(licence_id, holder, low_hz, high_hz, start, end, *area)
                for low_hz, high_hz in ranges
            ]
    return Register(licences, table.columns.ignored_names, table.list_warnings())


class _Table:
    """The recognized columns of a file, without its title, comment, total and empty rows."""

    def __init__(self, text: str) -> None:
        self.delimiter, header_line, header = _find_header(text)
        self.columns = map_columns(header_line, header)
        groups = self.columns.fields, *self.columns.ranges
        self.texts: dict[Column, list[str]] = {
            item: [] for group in groups for item in group.values()
        }
        self.lines: list[int] = []
        self._warning_counts: Counter[str] = Counter()
        self._warning_lines: dict[str, int] = {}
        for line, row in _split_rows(text, self.delimiter, strict=True):
            row += [""] * (len(header) - len(row))
            if line <= header_line or not self._is_licence(row, header):
                continue
            if any(map(_normalize_text, row[len(header) :])):
                raise InputError(
                    f"line {line} has more than the header's {len(header)} cells; "
                    f"put quotation marks around a value that contains {self.delimiter!r}"
                )
            if len(self.lines) == MAX_ROW_COUNT:
                raise InputError(f"the licence file exceeds the limit of {MAX_ROW_COUNT} rows")
            self.lines.append(line)
            for column, texts in self.texts.items():
                texts.append(row[column.position])
        for column, texts in self.texts.items():
            normalized = {item: _normalize_text(item) for item in set(texts)}
            texts[:] = map(normalized.__getitem__, texts)
            if len(longest := max(texts, key=len, default="")) > MAX_CELL_LENGTH:
                problem = f"is longer than {MAX_CELL_LENGTH} characters"
                raise self.create_error(column, texts.index(longest), problem)

    def _is_licence(self, row: list[str], header: list[str]) -> bool:
        first = _normalize_text(row[0])
        if first in ("", header[0]) or first.startswith("#"):
            texts = list(map(_normalize_text, row))
            return any(texts[1:]) and texts != header
        # A row with an id of its own is a licence, even if its holder is called "Total".
        licence_id = row[self.columns.fields["id"].position]
        return not (_TOTAL.fullmatch(first) and _normalize_text(licence_id) in ("", first))

    def list_cells(self, column: Column | None) -> list[Cell]:
        """Return the first cell with each distinct text, except for texts that mean "no value"."""
        if column is None:
            return []
        first_lines: dict[str, int] = {}
        for text, line in zip(self.texts[column], self.lines, strict=True):
            first_lines.setdefault(text, line)
        return [
            Cell(line, column.name, text, column.unit)
            for text, line in first_lines.items()
            if not _NO_VALUE.fullmatch(text)
        ]

    def parse_columns(
        self, columns: Iterable[Column | None], parse: Callable[[list[Cell]], Iterable[Value]]
    ) -> list[list[Value | None]]:
        """Return each column's values. `parse` gets the cells of all, to resolve ambiguous ones."""
        groups = [(column, self.list_cells(column)) for column in columns]
        values = iter(parse([cell for _, group in groups for cell in group]))
        parsed = []
        for column, group in groups:
            by_text = {cell.text: next(values) for cell in group}
            parsed.append(list(map(by_text.get, self.get_texts(column))))
        return parsed

    def parse_column(
        self, column: Column | None, parse: Callable[[Cell], Value]
    ) -> list[Value | None]:
        return self.parse_columns([column], lambda group: map(parse, group))[0]

    def get_texts(self, column: Column | None) -> Iterable[str]:
        return self.texts[column] if column else repeat("", len(self.lines))

    def create_error(self, column: Column, index: int, problem: str) -> InputError:
        cell = Cell(self.lines[index], column.name, self.texts[column][index], column.unit)
        return cell.create_error(problem)

    def warn(self, index: int, message: str) -> None:
        self._warning_counts[message] += 1
        self._warning_lines.setdefault(message, self.lines[index])

    def list_warnings(self) -> list[str]:
        return [
            f"{count:,} of {len(self.lines):,} rows {message} "
            f"(first: line {self._warning_lines[message]})"
            for message, count in self._warning_counts.items()
        ]


def _read_holders(table: _Table) -> Iterator[str]:
    columns = map(table.columns.fields.get, ("holder", "first_name", "surname"))
    for holder, *names in zip(*map(table.get_texts, columns), strict=True):
        yield holder if holder.strip("-") else " ".join(name for name in names if name.strip("-"))


def _read_statuses(table: _Table) -> list[str | None]:
    """Return the status of each row that is not in force, and None for the others."""

    def parse_status(cell: Cell) -> str | None:
        if _NOT_IN_FORCE.fullmatch(status := cell.text.lower()):
            return status
        if _IN_FORCE.fullmatch(status):
            return None
        raise cell.create_error(
            "does not show whether the licence is in force; write 'active' or 'cancelled'"
        )

    return table.parse_column(table.columns.fields.get("status"), parse_status)


def _read_validity(table: _Table) -> Iterator[tuple[datetime | None, datetime | None, bool]]:
    """Yield each row's start, its end, and whether it has a cancellation date."""
    fields = table.columns.fields
    columns = map(fields.get, ("valid_from", "valid_until", "cancelled"))
    rows = zip(*table.parse_columns(columns, cells.parse_dates), strict=True)
    for index, (first_day, last_day, cancellation_day) in enumerate(rows):
        start, end = first_day and first_day[0], last_day and last_day[1]
        if start and end and end <= start:
            problem = f"is before the start {table.texts[fields['valid_from']][index]!r}"
            raise table.create_error(fields["valid_until"], index, problem)
        if cancellation_day:
            end = min(end or cancellation_day[1], cancellation_day[1])
        yield start, end, cancellation_day is not None


def _read_areas(table: _Table) -> Iterator[Area]:
    fields = table.columns.fields
    rows = zip(
        table.parse_column(fields.get("latitude"), partial(cells.parse_degrees, "NS", 90)),
        table.parse_column(fields.get("longitude"), partial(cells.parse_degrees, "EW", 180)),
        *table.parse_columns(
            [fields.get("radius")],
            partial(cells.parse_quantities, cells.DISTANCE_KM, table.delimiter),
        ),
        strict=True,
    )
    for index, (latitude, longitude, radius_km) in enumerate(rows):
        if radius_km and (latitude is None or longitude is None):
            raise table.create_error(fields["radius"], index, "needs a latitude and a longitude")
        if not radius_km and latitude is not None:
            table.warn(index, "valid everywhere, for lack of a radius")
        yield (latitude, longitude, radius_km) if radius_km else (None, None, None)


def _read_ranges(table: _Table) -> Iterator[Iterable[Edges]]:
    """Yield each row's distinct frequency ranges, of which there is at least one."""
    groups = [_split_range_column(table, group) for group in table.columns.ranges]
    columns = {
        item: None for group in groups for field, item in group.items() if field != "designator"
    }
    parse = partial(cells.parse_quantities, cells.FREQUENCY_HZ, table.delimiter)
    frequencies = dict(zip(columns, table.parse_columns(columns, parse), strict=True))
    readers = [
        (_read_edges if "low" in group else _read_centres)(table, group, frequencies)
        for group in groups
    ]
    for index, ranges in enumerate(zip(*readers, strict=True)):
        if not any(ranges):
            column = groups[0].get("low") or groups[0]["centre"]
            raise table.create_error(column, index, "is empty; fill it in, or delete the row")
        yield dict.fromkeys(filter(None, ranges))


def _split_range_column(table: _Table, group: dict[str, Column]) -> dict[str, Column]:
    """Replace a column of ranges by two columns of their edges."""
    if (column := group.get("range")) is None:
        return group

    def split_range(cell: Cell) -> list[str]:
        edges = _RANGE_SEPARATOR.split(cell.text)
        if len(edges) != 2:
            raise cell.create_error("is not a range such as '433.05-434.79 MHz'")
        unit = re.search("[kmg]?hz$", cell.text, re.IGNORECASE)
        return [f"{edge} {unit[0]}" if unit and edge[-1:].isdigit() else edge for edge in edges]

    pairs = [pair or ["", ""] for pair in table.parse_column(column, split_range)]
    high = column._replace(position=~column.position)
    table.texts |= {column: [pair[0] for pair in pairs], high: [pair[1] for pair in pairs]}
    return {"low": column, "high": high}


def _read_edges(
    table: _Table, group: dict[str, Column], frequencies: Mapping[Column, list[float | None]]
) -> Iterator[Edges | None]:
    low, high = group["low"], group["high"]
    for index, (low_hz, high_hz) in enumerate(
        zip(frequencies[low], frequencies[high], strict=True)
    ):
        if low_hz is None and high_hz is None:
            yield None
        elif low_hz is None or high_hz is None:
            column = low if low_hz is None else high
            raise table.create_error(column, index, "is empty, but the range's other edge is not")
        elif low_hz >= high_hz:
            problem = f"must be above the lower edge {table.texts[low][index]!r}"
            raise table.create_error(high, index, problem)
        else:
            yield low_hz, high_hz


def _read_centres(
    table: _Table, group: dict[str, Column], frequencies: Mapping[Column, list[float | None]]
) -> Iterator[Edges | None]:
    designated_hz = table.parse_column(group.get("designator"), cells.parse_designator)
    widths_hz = frequencies[group["bandwidth"]] if "bandwidth" in group else designated_hz
    for index, centre_hz in enumerate(frequencies[group["centre"]]):
        width_hz = widths_hz[index] or designated_hz[index]
        if not centre_hz:  # Registers write 0 for the absent half of a pair.
            yield None
        elif not width_hz:
            table.warn(index, "limited to the channel of their frequency, for lack of a bandwidth")
            yield centre_hz, centre_hz + UNKNOWN_BANDWIDTH_HZ
        elif width_hz > 2 * centre_hz:
            problem = f"is below half of the bandwidth, {width_hz:.12g} Hz"
            raise table.create_error(group["centre"], index, problem)
        else:
            yield centre_hz - width_hz / 2, centre_hz + width_hz / 2


def _decode_text(data: bytes) -> str:
    if len(data) > MAX_FILE_BYTES:
        raise InputError(f"the licence file exceeds the limit of {MAX_FILE_BYTES} bytes")
    if max(data.count(b"\n"), data.count(b"\r")) > MAX_LINE_COUNT:
        raise InputError(f"the licence file exceeds the limit of {MAX_LINE_COUNT} lines")
    try:
        return data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        raise InputError(f"line {line} is not UTF-8; save the file as 'CSV UTF-8'") from None


def _normalize_text(text: str) -> str:
    return " ".join((text if text.isprintable() else _CONTROL_CODES.sub(" ", text)).split())


def _split_rows(text: str, delimiter: str, strict: bool) -> Iterator[tuple[int, list[str]]]:
    """Yield each row's first line number and its cells."""
    stream = io.StringIO(text, newline="")
    reader = csv.reader(stream, delimiter=delimiter, skipinitialspace=True, strict=strict)
    line = 1
    try:
        for row in reader:
            yield line, row
            line = reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"line {line}: {error}; check the row's quotation marks") from None


def _find_header(text: str) -> tuple[str, int, list[str]]:
    """Return the delimiter, line number and cells of the row that names the most known columns."""
    head = text[: csv.field_size_limit() // 2]
    return max(
        (
            (delimiter, line, list(map(_normalize_text, row)))
            for delimiter in ",;\t|"
            for line, row in islice(_split_rows(head, delimiter, False), MAX_TITLE_ROW_COUNT)
        ),
        key=lambda item: len({found.field for found in map(classify_column, item[2]) if found}),
        default=(",", 1, []),
    )
