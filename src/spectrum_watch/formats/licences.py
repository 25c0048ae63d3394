"""Reads a licence register from CSV.

The file is read by column, and each distinct text of a column is parsed once.
"""

import re
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime
from functools import partial
from itertools import permutations
from typing import NamedTuple

from spectrum_watch.api import Licence
from spectrum_watch.errors import InputError
from spectrum_watch.formats import cells
from spectrum_watch.formats.cells import Cell
from spectrum_watch.formats.licence_columns import AREA_FIELDS, Column
from spectrum_watch.formats.licence_conflicts import (
    MAX_PLACEHOLDER_YEAR,
    NOT_IN_FORCE_STATUSES,
    RowReading,
    describe_conflict,
)
from spectrum_watch.formats.licence_rows import MAX_ROW_COUNT, RegisterTable

MAX_FILE_BYTES = 256 * 2**20
MAX_LINE_COUNT = 4 * MAX_ROW_COUNT
UNKNOWN_BANDWIDTH_HZ = 1
"""Makes a licence without a bandwidth cover only the channel that holds its frequency."""

_MIN_ROUNDING_ERROR_HZ = 5000
_IN_FORCE = re.compile(
    r"|a|active|valid|granted|issued|licen[cs]ed|approved|renewed|current|live|in force"
)
_RANGE_SEPARATOR = re.compile(r" ?(?:(?<![eE])[-\u2013\u2014]|\.\.|to) ?")
_BARE_NUMBER = re.compile(r"\d[\d.,]*")

Edges = tuple[float, float]
Area = tuple[float | None, float | None, float | None]


class Register(NamedTuple):
    licences: list[Licence]
    ignored_columns: list[str]
    warnings: list[str]


def parse_register(data: bytes) -> Register:
    """Read a licence CSV. Any row that cannot be read with certainty refuses the whole file."""
    table = RegisterTable(_decode_text(data))
    fields, now = table.columns.fields, datetime.now(UTC)
    expects_commas = _expects_decimal_commas(table)
    licences: list[Licence] = []
    for index, (licence_id, holder, ranges, (start, end, is_cancelled), status, area) in enumerate(
        zip(
            table.texts[fields["id"]],
            _read_holders(table),
            _read_ranges(table, expects_commas),
            _read_validity(table, now),
            _read_statuses(table),
            _read_areas(table, expects_commas),
            strict=True,
        )
    ):
        if not licence_id:
            raise table.create_error(fields["id"], index, "is empty; fill it in, or delete the row")
        has_ended = end is not None and end <= now
        if status and not (
            has_ended or (is_cancelled and _is_date_of(status, fields["cancelled"]))
        ):
            table.warn(index, f"skipped for the status {status!r}")
            continue
        if index in table.ignored_cells and not has_ended:
            _check_ignored_cells(table, index, max(start or now, now), end)
        licences += [
            Licence(licence_id, holder, low_hz, high_hz, start, end, *area)
            for low_hz, high_hz in ranges
        ]
    warnings = table.list_warnings() + table.date_columns.check_end_dates(now)
    return Register(licences, table.columns.ignored_names, warnings)


def _is_date_of(status: str, column: Column) -> bool:
    """Return whether `column` says when `status` applies. A termination date can be an expiry."""
    return status != "terminated" and status[:4] in column.name.lower()


def _check_ignored_cells(
    table: RegisterTable, index: int, start: datetime, end: datetime | None
) -> None:
    status_column = table.columns.fields.get("status")
    has_status = bool(status_column and table.texts[status_column][index])
    frequency_units = [item.unit for item in table.frequency_columns]
    bandwidth_units = [
        item["bandwidth"].unit for item in table.columns.ranges if "bandwidth" in item
    ]
    reading = RowReading(start, end, has_status, frequency_units, bandwidth_units)
    for name, text in table.ignored_cells[index]:
        if conflict := describe_conflict(name, text, reading):
            raise Cell(table.lines[index], name, text, None).create_error(conflict)


def _expects_decimal_commas(table: RegisterTable) -> bool:
    """A locale with decimal commas either writes one somewhere or avoids the comma delimiter."""
    columns = [*map(table.columns.fields.get, AREA_FIELDS), *table.frequency_columns]
    columns += [group.get("bandwidth") for group in table.columns.ranges]
    texts = (text for column in columns for text in set(table.get_texts(column)))
    return table.delimiter != "," or any(map(cells.has_decimal_comma, texts))


def _read_holders(table: RegisterTable) -> Iterator[str]:
    columns = map(table.columns.fields.get, ("holder", "first_name", "surname"))
    for holder, *names in zip(*map(table.get_texts, columns), strict=True):
        yield holder if holder.strip("-") else " ".join(name for name in names if name.strip("-"))


def _read_statuses(table: RegisterTable) -> list[str | None]:
    """Return the status of each row that is not in force, and None for the others."""

    def parse_status(cell: Cell) -> str | None:
        if (status := cell.text.lower()) in NOT_IN_FORCE_STATUSES:
            return status
        if _IN_FORCE.fullmatch(status):
            return None
        raise cell.create_error(
            "does not show whether the licence is in force; write 'active' or 'cancelled'"
        )

    return table.parse_column(table.columns.fields.get("status"), parse_status)


def _is_placeholder(day: datetime) -> bool:
    """Return whether `day` is the epoch of a database, a spreadsheet or Unix time."""
    return day.year <= MAX_PLACEHOLDER_YEAR or day.timestamp() == 0


def _read_validity(
    table: RegisterTable, now: datetime
) -> Iterator[tuple[datetime | None, datetime | None, bool]]:
    """Yield each row's start, its end, and whether it has a cancellation date."""
    fields = table.columns.fields
    columns = map(fields.get, ("valid_from", "valid_until", "cancelled"))
    rows = zip(*table.parse_columns(columns, cells.parse_dates), strict=True)
    statuses = table.parse_column(fields.get("status"), lambda cell: cell.text)
    for index, (first_day, last_day, cancellation_day) in enumerate(rows):
        start, end = first_day and first_day[0], last_day and last_day[1]
        has_start = start and not _is_placeholder(start)
        if last_day and not has_start and statuses[index] and _is_placeholder(last_day[0]):
            end = None
        if start and end and end <= start:
            problem = f"is before the start {table.texts[fields['valid_from']][index]!r}"
            raise table.create_error(fields["valid_until"], index, problem)
        is_cancelled = bool(cancellation_day and not _is_placeholder(cancellation_day[0]))
        if cancellation_day and is_cancelled:
            end = min(end or cancellation_day[1], cancellation_day[1])
        elif cancellation_day and not (statuses[index] or (end and end <= now)):
            problem = "is a placeholder; clear it, or write the date of the cancellation"
            raise table.create_error(fields["cancelled"], index, problem)
        yield start, end, is_cancelled


def _read_areas(table: RegisterTable, expects_commas: bool) -> Iterator[Area]:
    fields = table.columns.fields
    rows = zip(
        table.parse_column(fields.get("latitude"), partial(cells.parse_degrees, "NS", 90)),
        table.parse_column(fields.get("longitude"), partial(cells.parse_degrees, "EW", 180)),
        *table.parse_columns(
            [fields.get("radius")],
            partial(cells.parse_quantities, cells.DISTANCE_KM, expects_commas),
        ),
        strict=True,
    )
    for index, (latitude, longitude, radius_km) in enumerate(rows):
        if radius_km and (latitude is None or longitude is None):
            raise table.create_error(fields["radius"], index, "needs a latitude and a longitude")
        if not radius_km and latitude is not None:
            table.warn(index, "valid everywhere, for lack of a radius")
        yield (latitude, longitude, radius_km) if radius_km else (None, None, None)


def _read_ranges(table: RegisterTable, expects_commas: bool) -> Iterator[Iterable[Edges]]:
    """Yield each row's distinct frequency ranges, of which there is at least one."""
    assumed_units = _normalize_beside_edges(table)
    groups = [_split_range_column(table, group) for group in table.columns.ranges]
    columns = {
        item: None for group in groups for field, item in group.items() if field != "designator"
    }
    parse = partial(cells.parse_quantities, cells.FREQUENCY_HZ, expects_commas)
    frequencies = dict(zip(columns, table.parse_columns(columns, parse), strict=True))
    readers = [
        (_read_edges if "low" in group else _read_centres)(table, group, frequencies)
        for group in groups
    ]
    pairs = [pair for pair in permutations(range(len(groups)), 2) if "low" in groups[pair[0]]]
    for index, ranges in enumerate(map(list, zip(*readers, strict=True))):
        for other_index, edge_index in table.columns.edge_indexes.items():
            is_assumed = (other_index, index) in assumed_units
            if _is_redundant(ranges[edge_index], ranges[other_index], is_assumed):
                ranges[other_index] = None
        if not any(ranges):
            column = groups[0].get("low") or groups[0]["centre"]
            raise table.create_error(column, index, "is empty; fill it in, or delete the row")
        for outer_index, inner_index in pairs:
            outer, inner = ranges[outer_index], ranges[inner_index]
            if not (outer and inner and outer[0] <= sum(inner) / 2 <= outer[1]):
                continue
            if not _is_same_assignment(outer, inner):
                column = groups[inner_index].get("low") or groups[inner_index]["centre"]
                name = groups[outer_index]["low"].name
                problem = f"lies within {name!r}, which could be only its band; delete one of them"
                raise table.create_error(column, index, problem)
            if outer[0] <= inner[0] and inner[1] <= outer[1]:
                ranges[inner_index] = None
        if any(item and item[1] == item[0] + UNKNOWN_BANDWIDTH_HZ for item in ranges):
            table.warn(index, "limited to the channel of their frequency, for lack of a bandwidth")
        yield dict.fromkeys(filter(None, ranges))


def _normalize_beside_edges(table: RegisterTable) -> set[tuple[int, int]]:
    """Beside `low` and `high`, a `carrier` can be an operator, and a `range` a distance.

    Clear such cells, and give bare numbers the edges' unit. Return their range and row indexes.
    """
    groups, edge_indexes, assumed = table.columns.ranges, table.columns.edge_indexes, set()
    required = [group for number, group in enumerate(groups) if number not in edge_indexes]
    for number, edge_index in edge_indexes.items():
        unit = groups[edge_index]["low"].unit
        for field, column in groups[number].items():
            if field == "designator" or any(column in group.values() for group in required):
                continue
            bare_count = {"centre": 1, "range": 2}.get(field)
            for index, text in enumerate(texts := table.texts[column]):
                if re.search(r"\d", text) and "hz" in f"{text} {column.unit}".lower():
                    continue
                parts = _RANGE_SEPARATOR.split(text)
                if len(parts) == bare_count and all(map(_BARE_NUMBER.fullmatch, parts)):
                    texts[index] = f"{text} {unit}" if unit else text
                    assumed.add((number, index))
                else:
                    texts[index] = ""
    return assumed


def _is_redundant(edges: Edges | None, other: Edges | None, has_assumed_unit: bool) -> bool:
    """Return whether `other` only repeats `edges` or names their band. A guess licenses nothing."""
    if edges and other and edges[0] <= sum(other) / 2 <= edges[1]:
        return _is_same_assignment(edges, other)
    return has_assumed_unit or bool(edges and other and other[0] <= sum(edges) / 2 <= other[1])


def _is_same_assignment(outer: Edges, inner: Edges) -> bool:
    """Return whether `inner` fills most of `outer`, or is its centre without a bandwidth."""
    outer_hz, inner_hz = outer[1] - outer[0], inner[1] - inner[0]
    if round(inner_hz) == UNKNOWN_BANDWIDTH_HZ:
        last_digit_hz = max(10**power for power in range(6) if round(inner[0]) % 10**power == 0)
        rounding_hz = max(last_digit_hz / 2, _MIN_ROUNDING_ERROR_HZ)
        error_hz = abs(sum(outer) / 2 - inner[0])
        return error_hz <= min(outer_hz / 50, rounding_hz)
    return inner_hz > outer_hz / 2


def _split_range_column(table: RegisterTable, group: dict[str, Column]) -> dict[str, Column]:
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
    table: RegisterTable, group: dict[str, Column], frequencies: Mapping[Column, list[float | None]]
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
    table: RegisterTable, group: dict[str, Column], frequencies: Mapping[Column, list[float | None]]
) -> Iterator[Edges | None]:
    designated_hz = table.parse_column(group.get("designator"), cells.parse_designator)
    widths_hz = frequencies[group["bandwidth"]] if "bandwidth" in group else designated_hz
    for index, centre_hz in enumerate(frequencies[group["centre"]]):
        width_hz = widths_hz[index] or designated_hz[index]
        if not centre_hz:  # Registers write 0 for the absent half of a pair.
            yield None
        elif not width_hz:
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
