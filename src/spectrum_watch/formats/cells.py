"""Frequencies and dates as people write them in spreadsheet cells.

`1,805` and `01/02/2027` each have two readings. The other cells of the same file decide between
them, and where they do not, the cell is refused.
"""

import re
from collections.abc import Callable, Mapping, Sequence
from datetime import UTC, datetime, time, timedelta
from decimal import Decimal
from typing import NamedTuple, TypeVar

from spectrum_watch.errors import InputError

UNIT_HZ = {"hz": 1, "khz": 10**3, "mhz": 10**6, "ghz": 10**9}
MAX_FREQUENCY_HZ = 300e9

_QUANTITY = re.compile(r"\+?([\d.,][\d.,' ]*?)(e[+-]?\d{1,2})? ?([kmg]?hz)?", re.ASCII)
_NUMBER_PATTERNS = {
    mark: re.compile(rf"(\d*|[1-9]\d{{0,2}}(?:[{group}' ]\d{{2,3}})*[{group}' ]\d{{3}})"
                     rf"(?:[{mark}](\d*))?")
    for mark, group in (".,", ",.")
}  # fmt: skip
_DATE_AND_TIME = re.compile(
    r"(.+?)(?:,?[t ](\d{1,2}:\d\d(?::\d\d(?:\.\d+)?)?) ?([ap]m)? ?(z|utc|[+-]\d\d(?::?\d\d)?)?)?"
)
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
    """From the header: a key of `UNIT_HZ`, or "utc"."""

    def create_error(self, problem: str) -> InputError:
        return InputError(f"line {self.line}, column {self.column!r}: {self.text[:80]!r} {problem}")


def parse_frequencies(cells: Sequence[Cell], delimiter: str) -> dict[Cell, float]:
    """Return each cell's value in Hz."""
    # A locale with decimal commas either writes one somewhere or avoids the comma delimiter.
    marks = "." if delimiter == "," and not any("," in cell.text for cell in cells) else ".,"
    return _resolve_readings(
        {cell: _read_frequency(cell, marks) for cell in cells},
        lambda values: (
            f"could be {' or '.join(f'{value:.12g} Hz' for value in values)}; remove the "
            "thousands separator, or add a trailing 0 if it is a decimal mark"
        ),
    )


def parse_dates(cells: Sequence[Cell]) -> dict[Cell, tuple[datetime, datetime]]:
    """Return each cell's half-open interval: a whole UTC day, or an instant."""
    return _resolve_readings(
        {cell: _read_date(cell) for cell in cells},
        lambda values: (
            f"could be {' or '.join(str(start.date()) for start, _ in values)}; "
            "write dates as YYYY-MM-DD"
        ),
    )


def _resolve_readings(
    readings: Mapping[Cell, Mapping[str, Value]], describe: Callable[[list[Value]], str]
) -> dict[Cell, Value]:
    """Choose each cell's value, given its value under each convention that can read it."""
    proven = {next(iter(values)) for values in readings.values() if len(values) == 1}
    resolved = {}
    for cell, values in readings.items():
        candidates = [values[name] for name in values if name in proven] or list(values.values())
        if candidates[0] != candidates[-1]:
            raise cell.create_error(describe(candidates))
        resolved[cell] = candidates[0]
    return resolved


def _read_frequency(cell: Cell, marks: str) -> dict[str, float]:
    match = _QUANTITY.fullmatch(cell.text.lower().replace("\N{RIGHT SINGLE QUOTATION MARK}", "'"))
    values = {}
    if match and any(character.isdigit() for character in match[1]):
        unit = match[3] or cell.unit
        if unit not in UNIT_HZ:
            raise cell.create_error(
                f"has no unit; write it in the cell or in the header, as in '{cell.column} (MHz)'"
            )
        for mark in marks:
            if number := _NUMBER_PATTERNS[mark].fullmatch(match[1]):
                whole = re.sub(r"\D", "", number[1])
                value = Decimal(f"0{whole}.{number[2] or 0}{match[2] or ''}") * UNIT_HZ[unit]
                if value <= MAX_FREQUENCY_HZ:
                    values[mark] = float(value)
    if not values:
        raise cell.create_error("is not a frequency from 0 to 300 GHz, such as '433.92 MHz'")
    return values


def _read_date(cell: Cell) -> dict[str, tuple[datetime, datetime]]:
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
    is_whole_day = not zone and clock == time()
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
