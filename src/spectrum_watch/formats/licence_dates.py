"""Finds a register's end column by its cells, in whichever language it is named.

The dates of past events, such as an issue or an amendment, are never in the future.
"""

import re
from collections import Counter
from collections.abc import Iterable
from datetime import datetime, timedelta

from spectrum_watch.formats.cells import Cell, list_possible_dates

_DATE = (
    r"\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.] ?\d\d?[-/.] ?\d{4}|\d\d?/\d\d?/\d\d|\d\d\.\d\d\.\d\d"
    r"|\d\d-\d\d-\d\d|(?:19|20|99|00)\d{6}|\d\d?[- ][a-z]{3,9}[- ]\d{2,4}|[a-z]{3,9} \d\d?, \d{4}"
)
# A date, or the end of a period. An abbreviation for "year" or a time of day can follow it.
_DATE_CELL = re.compile(
    rf"(?:(?:{_DATE})(?: ?[-\u2013] ?| \w{{1,5}} ))?({_DATE})"
    r"(?: ?[^\W\d]\.|\.?)(?:,?[t ]\d\d?[:.]\d\d.*)?",
    re.IGNORECASE,
)
_YEAR_FIRST = re.compile(r"(\d{4})(?:\. |[年년] ?)(\d\d?)(?:\. |[月월] ?)(\d\d?)[日일]?")
_TWO_DIGIT_FIELDS = re.compile(r"(\d\d)-(\d\d)-(\d\d)")  # The year can be first or last.
_DIGIT = re.compile(r"\d")
# Names of scheduled events that end no licence, and of numbers that can resemble a date.
_OTHER_MEANING = re.compile(
    "next|due|deadline|review|inspect|audit|calibrat|maint|fee|pay|paid|invoice|bill|renew"
    "|anniversary|remind|report|build|construct|plan|roll.?out|launch|birth|phone|number|serial"
    r"|(?<![^\W_])(id|no|nr|code|ref|reference|version)\.?$",
    re.IGNORECASE,
)
_PLACEHOLDER = re.compile("[09]+")
_IDENTIFIER = re.compile(r"(?![09]+$)\d+")
_MAX_CLOCK_ERROR = timedelta(days=1)  # A date has no zone.
_MAX_SHORT_YEAR_LEAD = 30
_MIN_PERPETUAL_YEAR = 2999


class UnknownDateColumns:
    """Collects the ignored columns in which most cells that have a digit look like a date."""

    def __init__(self, names: dict[int, str]) -> None:
        """`names` are by position."""
        self._names = names
        self._first_lines: dict[int, dict[str, int]] = {
            position: {} for position, name in names.items() if not _OTHER_MEANING.search(name)
        }
        self._date_surpluses: Counter[int] = Counter()
        """By position, the number of dates less that of other cells with a digit."""

    def add_row(self, line: int, row: list[str]) -> None:
        for position in [item for item in self._first_lines if _DIGIT.search(row[item])]:
            text = _YEAR_FIRST.sub(r"\1-\2-\3", row[position].strip())
            if match := _DATE_CELL.fullmatch(text):
                self._first_lines[position].setdefault(match[1], line)
                self._date_surpluses[position] += 1
            elif not _PLACEHOLDER.fullmatch(text):
                self._date_surpluses[position] -= 1

    def check_end_dates(self, now: datetime) -> list[str]:
        """Refuse a column that has a date after `now`, unless its only dates mean "never".

        Return a warning for each column in which that depends on the position of the year.
        A column in which most values are numbers that are no dates holds identifiers.
        """
        warnings = []
        for position, first_lines in self._first_lines.items():
            if self._date_surpluses[position] <= 0:
                continue
            readings = [_read_starts(first_lines, now, is_year_first=False)]
            if any(map(_TWO_DIGIT_FIELDS.fullmatch, first_lines)):
                readings.append(_read_starts(first_lines, now, is_year_first=True))
            date_count = max(map(len, readings))
            readings = [starts for starts in readings if len(starts) == date_count]
            numbers = [text.replace("-", "") for text in first_lines if text not in readings[0]]
            if sum(bool(_IDENTIFIER.fullmatch(text)) for text in numbers) > date_count:
                continue
            texts = [_find_end_date(starts, now) for starts in readings]
            if not (text := next(filter(None, texts), None)):
                continue
            cell = Cell(first_lines[text], self._names[position][:80], text, None)
            if all(texts):
                raise cell.create_error(
                    "may limit the licence: its column is not recognized, and has dates in the "
                    "future; rename the column to 'valid until' if they end licences, and "
                    "otherwise delete it"
                )
            warnings.append(
                f"column {cell.column!r} is ignored, but is ambiguous: it has future dates if the "
                f"year is {'last' if texts[0] else 'first'}, and otherwise none; if they end "
                "licences, rename it to 'valid until' and write them as YYYY-MM-DD"
            )
        return warnings


def _read_starts(
    texts: Iterable[str], now: datetime, *, is_year_first: bool
) -> dict[str, datetime]:
    """Return the earliest reading of each text that is a date."""
    min_year, starts = now.year + _MAX_SHORT_YEAR_LEAD - 99, {}
    for text in texts:
        date = text
        if is_year_first and (match := _TWO_DIGIT_FIELDS.fullmatch(text)):
            date = f"{min_year + (int(match[1]) - min_year) % 100}-{match[2]}-{match[3]}"
        if dates := list_possible_dates(date, min_year, reads_numbers=False):
            starts[text] = min(dates)[0]
    return starts


def _find_end_date(starts: dict[str, datetime], now: datetime) -> str | None:
    """Return the first text that does not mean "never", if any of `starts` is in the future."""
    if not any(start > now + _MAX_CLOCK_ERROR for start in starts.values()):
        return None
    return next((text for text, start in starts.items() if start.year < _MIN_PERPETUAL_YEAR), None)
