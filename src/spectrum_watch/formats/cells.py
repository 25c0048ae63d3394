"""Quantities, coordinates and dates as people write them in spreadsheet cells.

`1,805` and `01/02/2027` each have two readings. The other cells of the same file decide between
them, and where they do not, the cell is refused.
"""

import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import UTC, date, datetime, time, timedelta
from typing import NamedTuple, TypeVar

from spectrum_watch.errors import InputError

_QUANTITY = re.compile(
    r"\+?([\d.,](?:[\d.,' ]*[\d.,])?)(?:e([+-]?\d{1,2}))? ?([kmg]?hz|k?m)?", re.ASCII
)
_DEGREES = re.compile(r"([+-]?)(\d{1,3}(?:[.,]\d*)?) ?°? ?([NSEW]?)", re.ASCII)
_DESIGNATOR = re.compile(r"(\d{0,3})([HKMG])(\d{0,3})(?: ?[A-Z][\dX][A-Z][A-Z-]{0,2})?", re.ASCII)
_NUMBER_PATTERNS = {
    mark: re.compile(rf"(\d*|[1-9]\d{{0,2}}(?:[{group}' ]\d{{2,3}})*[{group}' ]\d{{3}})"
                     rf"(?:[{mark}](\d*))?")
    for mark, group in (".,", ",.")
}  # fmt: skip
_DATE_AND_TIME = re.compile(
    r"(.+?)(?:,?[t ](\d{1,2}:\d\d(?::\d\d(?:\.\d+)?)?) ?([ap]m)? ?(z|utc|[+-]\d\d(?::?\d\d)?)?)?"
)
_TIME_AFTER_MIDNIGHT = re.compile(
    r"[t ](?!0?0:00(:00)?(?![:\d])|12:00(:00)? ?am)\d\d?:\d\d", re.IGNORECASE
)
_RECENT_YEAR = re.compile(r"(?<!\d)20\d\d")
_MONTH_NAMES = (
    "january february march april may june july august september october november december"
)
_MONTHS = {
    name[:length]: number
    for number, name in enumerate(_MONTH_NAMES.split(), 1)
    for length in (3, 4, None)
}

Value = TypeVar("Value")


class Cell(NamedTuple):
    line: int
    column: str
    text: str
    unit: str | None
    """From the header, in lower case: a unit of a `Quantity`, or "utc"."""

    def create_error(self, problem: str) -> InputError:
        return InputError(f"line {self.line}, column {self.column!r}: {self.text[:80]!r} {problem}")


class Quantity(NamedTuple):
    unit: str
    exponents: Mapping[str, int]
    """The power of ten that converts each accepted unit to `unit`."""
    maximum: float
    usual_unit: str
    description: str


FREQUENCY_HZ = Quantity(
    "Hz",
    {"hz": 0, "khz": 3, "mhz": 6, "ghz": 9},
    300e9,
    "MHz",
    "a frequency from 0 to 300 GHz, such as '433.92 MHz'",
)
DISTANCE_KM = Quantity(
    "km", {"m": -3, "km": 0}, 20_000, "km", "a distance from 0 to 20,000 km, such as '5 km'"
)


def has_decimal_comma(text: str) -> bool:
    """Return whether a number in `text` has a comma that cannot separate thousands."""
    return "," in text and bool(re.search(r"\.\d+,|(?<![\d,])0,|,\d(\d{3,}|\d?(?![\d,]))", text))


def parse_quantities(
    quantity: Quantity, expects_decimal_commas: bool, cells: Sequence[Cell]
) -> list[float]:
    """Return each cell's value in `quantity.unit`."""
    marks = ".," if expects_decimal_commas or any("," in cell.text for cell in cells) else "."
    return _resolve_readings(
        cells,
        [_read_quantity(quantity, cell, marks) for cell in cells],
        lambda values: (
            f"could be {' or '.join(f'{value:.12g} {quantity.unit}' for value in values)}; "
            "remove the thousands separator, or add a trailing 0 if it is a decimal mark"
        ),
    )


def parse_dates(cells: Sequence[Cell]) -> list[tuple[datetime, datetime]]:
    """Return each cell's half-open interval: a whole UTC day, or an instant."""
    timed_columns = {cell.column for cell in cells if _TIME_AFTER_MIDNIGHT.search(cell.text)}
    return _resolve_readings(
        cells,
        [_read_date(cell, cell.column in timed_columns) for cell in cells],
        lambda values: (
            f"could be {' or '.join(str(start.date()) for start, _ in values)}; "
            "write dates as YYYY-MM-DD"
        ),
    )


def is_placeholder(cell: Cell, *, is_expiry: bool) -> bool:
    """Return whether a cell of a date column may stand for "no date".

    Exports write a word, zeros, nines, or the epoch of a database, a spreadsheet or Unix time.
    An expiry in the year 9999 has the same effect as none, so it is no placeholder.
    """
    if _RECENT_YEAR.search(cell.text):
        return False
    try:
        readings = _read_date(cell._replace(unit="utc"), False).values()
    except InputError:
        return not re.search("[1-8]", cell.text)
    return any(
        start.year <= 1900
        or start.date() == date(1970, 1, 1)
        or (start.year == 9999 and not is_expiry)
        for start, _ in readings
    )


def parse_degrees(hemispheres: str, maximum: float, cell: Cell) -> float:
    """Return a coordinate. `hemispheres` holds the positive letter, then the negative one."""
    match = _DEGREES.fullmatch(cell.text.upper().replace("\N{MINUS SIGN}", "-"))
    if match and match[3] in hemispheres and not (match[1] and match[3]):
        degrees = float(match[2].replace(",", "."))
        if degrees <= maximum:
            return -degrees if match[1] == "-" or match[3] == hemispheres[1] else degrees
    raise cell.create_error(f"is not in decimal degrees from -{maximum} to {maximum}")


def parse_designator(cell: Cell) -> float | None:
    """Return the widest bandwidth in Hz among ITU emission designators such as `12K5G7W`."""
    return max(
        (
            float(f"0{match[1]}.{match[3]}e{3 * 'HKMG'.index(match[2])}")
            for match in _match_designators(cell.text)
            if len(match[1] + match[3]) == 3
        ),
        default=None,
    )


def has_malformed_designator(text: str) -> bool:
    """Return whether a designator's bandwidth has not three digits, as in `20MG7W`."""
    return any(
        match[1] and len(match[1] + match[3]) != 3 and match.end() > match.end(3)
        for match in _match_designators(text)
    )


def _match_designators(text: str) -> Iterator[re.Match[str]]:
    return filter(None, map(_DESIGNATOR.fullmatch, re.split(r"[^\w.-]+", text.upper())))


def _resolve_readings(
    cells: Sequence[Cell],
    readings: Sequence[Mapping[str, Value]],
    describe: Callable[[list[Value]], str],
) -> list[Value]:
    """Choose each cell's value, given its value under each convention that can read it."""
    proven = {next(iter(values)) for values in readings if len(values) == 1}
    resolved = []
    for cell, values in zip(cells, readings, strict=True):
        candidates = [values[name] for name in values if name in proven] or list(values.values())
        if candidates[0] != candidates[-1]:
            raise cell.create_error(describe(candidates))
        resolved.append(candidates[0])
    return resolved


def _read_quantity(quantity: Quantity, cell: Cell, marks: str) -> dict[str, float]:
    match = _QUANTITY.fullmatch(cell.text.lower().replace("\N{RIGHT SINGLE QUOTATION MARK}", "'"))
    values = {}
    if match and match[1].strip(".,' "):
        unit = match[3] or cell.unit or ""
        if unit not in quantity.exponents:
            raise cell.create_error(
                "has no unit; write it in the cell or in the header, as in "
                f"'{cell.column} ({quantity.usual_unit})'"
            )
        exponent = int(match[2] or 0) + quantity.exponents[unit]
        for mark in marks:
            if number := _NUMBER_PATTERNS[mark].fullmatch(match[1]):
                whole = "".join(filter(str.isdigit, number[1]))
                if (value := float(f"0{whole}.{number[2] or 0}e{exponent}")) <= quantity.maximum:
                    values[mark] = value
    if not values:
        raise cell.create_error(f"is not {quantity.description}")
    return values


def _read_date(cell: Cell, is_timed_column: bool) -> dict[str, tuple[datetime, datetime]]:
    match = _DATE_AND_TIME.fullmatch(cell.text.lower())
    assert match, "the pattern matches any non-empty line"
    date_text, clock_text, meridiem, zone = match.groups()
    clock = time()
    if clock_text:
        hour_text, rest = clock_text.split(":", 1)
        hour = int(hour_text) % 12 + 12 * (meridiem == "pm") if meridiem else int(hour_text)
        try:
            clock = time.fromisoformat(
                f"{hour:02}:{rest}{(zone or '').replace('utc', 'z')}".upper()
            )
        except ValueError as error:
            raise cell.create_error(f"has an invalid time: {error}") from None
    # Spreadsheets and data frames write a plain date with a zoneless midnight.
    is_whole_day = not (zone or (clock_text and is_timed_column)) and clock == time()
    if not (zone or is_whole_day or cell.unit == "utc"):
        raise cell.create_error("has no time zone; append Z or an offset, or put UTC in the header")

    values = {}
    for order, (year, month, day) in _split_date(date_text).items():
        try:
            start = datetime.combine(datetime(year, month, day), clock, clock.tzinfo or UTC)
            start = start.astimezone(UTC)
        except (ValueError, OverflowError):
            continue
        # 9999-12-31 is the usual "never expires", and has no next day.
        values[order] = (start, start + timedelta(days=is_whole_day and year < 9999))
    if not values:
        raise cell.create_error("is not a date with a four-digit year; write dates as YYYY-MM-DD")
    return values


def _split_date(text: str) -> dict[str, tuple[int, int, int]]:
    """Return (year, month, day) for each field order that `text` may have."""
    if match := re.fullmatch(r"(\d{4})(\d\d)(\d\d)|(\d{4})[-/.](\d\d?)[-/.](\d\d?)", text):
        year, month, day = (int(field) for field in match.groups() if field)
        return {"year first": (year, month, day)}
    if match := re.fullmatch(r"(\d\d?)([-/.]) ?(\d\d?)\2 ?(\d{4})", text):
        first, second, year = int(match[1]), int(match[3]), int(match[4])
        if match[2] == ".":
            return {"dotted": (year, second, first)}
        return {"day first": (year, second, first), "month first": (year, first, second)}
    months = [_MONTHS[word] for word in re.findall(r"[a-z]+", text) if word in _MONTHS]
    numbers = sorted(re.findall(r"\d+", text), key=len)
    if len(months) == 1 and [len(number) for number in numbers] in ([1, 4], [2, 4]):
        return {"named month": (int(numbers[1]), months[0], int(numbers[0]))}
    return {}
