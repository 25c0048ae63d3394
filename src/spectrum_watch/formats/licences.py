"""Reads a licence register from CSV.

The file is read by column, and each distinct text of a column is parsed once.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import permutations
from typing import NamedTuple

from spectrum_watch.api import Licence, RegisterChoices, RegisterLayout, RegisterTerm, TermKind
from spectrum_watch.errors import InputError
from spectrum_watch.formats import cells
from spectrum_watch.formats.cells import Cell
from spectrum_watch.formats.licence_columns import AREA_FIELDS, USUAL_MEANINGS, Column
from spectrum_watch.formats.licence_rows import MAX_ROW_COUNT, RegisterTable
from spectrum_watch.formats.licence_terms import Glossary, RegisterError
from spectrum_watch.formats.licence_validity import (
    USUAL_STATUSES,
    Validity,
    read_validity,
    resolve_values,
)

MAX_FILE_BYTES = 256 * 2**20
MAX_LINE_COUNT = 4 * MAX_ROW_COUNT
UNKNOWN_BANDWIDTH_HZ = 1
"""Makes a licence without a bandwidth cover only the channel that holds its frequency."""
MEANINGS: dict[TermKind, list[str]] = {
    "column": USUAL_MEANINGS,
    "status": USUAL_STATUSES,
    "placeholder": ["empty", "date"],
}

_RANGE_SEPARATOR = re.compile(r" ?(?:(?<![eE])[-\u2013\u2014]|\.\.|to) ?")

Edges = tuple[float, float]
Area = tuple[float | None, float | None, float | None]


class Register(NamedTuple):
    licences: list[Licence]
    warnings: list[str]
    terms: list[RegisterTerm]
    layout: RegisterLayout


def parse_register(
    data: bytes,
    choices: RegisterChoices | None = None,
    author: str = "",
    layouts: Sequence[RegisterLayout] = (),
) -> Register:
    """Read a licence CSV, or raise `RegisterError` if any cell's meaning is not certain.

    `author` states `choices`. They override those of the first of `layouts` with the same header.
    """
    glossary = Glossary(choices or RegisterChoices(), author)
    try:
        table = RegisterTable(_decode_text(data), glossary, layouts)
        resolve_values(table, glossary)
        glossary.require_meanings()
        licences = _read_licences(table)
    except InputError as error:
        raise RegisterError(str(error), glossary.list_terms()) from None
    layout = RegisterLayout(table.names, list(glossary.choices.values()))
    return Register(licences, table.list_warnings(), glossary.list_terms(), layout)


def _read_licences(table: RegisterTable) -> list[Licence]:
    if not (table.columns.ranges and (id_column := table.columns.fields.get("id"))):
        raise InputError(
            f"line {table.header_line}: the header needs 'id', and either 'low (MHz)' and "
            f"'high (MHz)', or 'range (MHz)', or 'frequency (MHz)'; found {str(table.names)[:200]}"
        )
    expects_commas = _expects_decimal_commas(table)
    licences: list[Licence] = []
    revocations: defaultdict[tuple[str, Edges], list[tuple[int, Validity, Area]]] = defaultdict(
        list
    )
    for index, (licence_id, holder, ranges, validity, area) in enumerate(
        zip(
            table.texts[id_column],
            _read_holders(table),
            _read_ranges(table, expects_commas),
            read_validity(table),
            _read_areas(table, expects_commas),
            strict=True,
        )
    ):
        if not licence_id:
            raise table.create_error(id_column, index, "is empty; fill it in, or delete the row")
        for edges in ranges:
            if validity.is_revoked:
                revocations[licence_id, edges].append((index, validity, area))
            if not validity.is_skipped:
                licences.append(Licence(licence_id, holder, *edges, *validity[:2], *area))
    now = datetime.now(UTC)
    for item in licences if revocations else ():
        for index, revocation, area in revocations.get((item.id, (item.low_hz, item.high_hz)), ()):
            is_other_site = (
                area[2] and item.radius_km and area[:2] != (item.latitude, item.longitude)
            )
            if not is_other_site and _outlasts_revocation(item, revocation, now):
                problem = "is not in force here, but is in another row with the same frequencies; "
                raise table.create_error(id_column, index, problem + "delete the outdated row")
    return licences


def _outlasts_revocation(licence: Licence, revocation: Validity, now: datetime) -> bool:
    """Return whether `licence` stays in force after `revocation`, without being issued later."""
    revoked_at = None if revocation.is_skipped else revocation.end
    issued_at, start = licence.valid_from, revocation.start
    if revoked_at:  # A reissue can start on that day.
        is_reissued = bool(issued_at and issued_at >= revoked_at - timedelta(days=1))
    else:
        is_reissued = bool(issued_at and start and issued_at > start)
    is_later_term = start and any(end and end <= start for end in (revoked_at, licence.valid_until))
    if is_reissued or is_later_term:
        return False
    return not licence.valid_until or licence.valid_until > max(revoked_at or now, now)


def _expects_decimal_commas(table: RegisterTable) -> bool:
    """A locale with decimal commas either writes one somewhere or avoids the comma delimiter."""
    columns = [*map(table.columns.fields.get, AREA_FIELDS)]
    for group in table.columns.ranges:
        columns += [column for field, column in group.items() if field != "designator"]
    texts = (text for column in columns for text in set(table.get_texts(column)))
    return table.delimiter != "," or any(map(cells.has_decimal_comma, texts))


def _read_holders(table: RegisterTable) -> Iterator[str]:
    columns = map(table.columns.fields.get, ("holder", "first_name", "surname"))
    for holder, *names in zip(*map(table.get_texts, columns), strict=True):
        yield holder if holder.strip("-") else " ".join(name for name in names if name.strip("-"))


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
        if not any(ranges):
            column = groups[0].get("low") or groups[0]["centre"]
            raise table.create_error(column, index, "is empty; fill it in, or delete the row")
        for outer_index, inner_index in pairs:
            outer, inner = ranges[outer_index], ranges[inner_index]
            if not (outer and inner and _could_be_band(outer, inner)):
                continue
            column = groups[inner_index].get("low") or groups[inner_index]["centre"]
            band_column = groups[outer_index]["low"]
            if band_column.choice:
                table.warn(
                    index, f"license both {column.name!r} and {band_column.name!r} around it"
                )
            else:
                problem = f"lies within {band_column.name!r}, which could be only its band; "
                raise table.create_error(column, index, problem + "choose its field or ignore it")
        if any(item and item[1] == item[0] + UNKNOWN_BANDWIDTH_HZ for item in ranges):
            table.warn(index, "limited to the channel of their frequency, for lack of a bandwidth")
        yield dict.fromkeys(filter(None, ranges))


def _could_be_band(outer: Edges, inner: Edges) -> bool:
    return outer[1] - outer[0] > inner[1] - inner[0] and outer[0] <= sum(inner) / 2 < outer[1]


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
    designators = table.list_cells(group.get("designator"))
    malformed = {cell.text for cell in designators if cells.has_malformed_designator(cell.text)}
    for index, centre_hz in enumerate(frequencies[group["centre"]]):
        has_bandwidth = "bandwidth" in group and widths_hz[index]
        if malformed and not has_bandwidth and table.texts[group["designator"]][index] in malformed:
            problem = "needs a bandwidth of three digits and a letter, as in 20M0G7W"
            raise table.create_error(group["designator"], index, problem)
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
