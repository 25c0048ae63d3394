"""Finds a register's end column by its cells, in whichever language it is named.

The dates of past events, such as an issue or an amendment, are never in the future.
"""

import re
from collections import Counter
from datetime import datetime, timedelta

from spectrum_watch.formats.cells import Cell, list_possible_dates

_DATE = (
    r"\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.] ?\d\d?[-/.] ?\d{4}|\d\d?/\d\d?/\d\d|\d\d\.\d\d\.\d\d"
    r"|(?:19|20|99|00)\d{6}|\d\d?[- ][a-z]{3,9}[- ]\d{2,4}|[a-z]{3,9} \d\d?, \d{4}"
)
# A date, or the end of a period. An abbreviation for "year" or a time of day can follow it.
_DATE_CELL = re.compile(
    rf"(?:(?:{_DATE})(?: ?[-\u2013] ?| \w{{1,5}} ))?({_DATE})"
    r"(?: ?[^\W\d]\.|\.?)(?:,?[t ]\d\d?[:.]\d\d.*)?",
    re.IGNORECASE,
)
_YEAR_FIRST = re.compile(r"(\d{4})(?:\. |[年년] ?)(\d\d?)(?:\. |[月월] ?)(\d\d?)[日일]?")
_DIGIT = re.compile(r"\d")
# Names of scheduled events that end no licence, and of numbers that can resemble a date.
_OTHER_MEANING = re.compile(
    "next|due|deadline|review|inspect|audit|calibrat|maint|fee|pay|paid|invoice|bill|renew"
    "|anniversary|remind|report|build|construct|plan|roll.?out|launch|birth|phone|number|serial"
    r"|(?<![^\W_])(id|no|nr|code|ref|reference|version)\.?$",
    re.IGNORECASE,
)
_PLACEHOLDER = re.compile("[09]+")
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

    def check_end_dates(self, now: datetime) -> None:
        """Refuse a column that has a date after `now`, unless its only dates mean "never".

        A column in which most values are numbers that are no dates holds identifiers.
        """
        min_short_year = now.year + _MAX_SHORT_YEAR_LEAD - 99
        for position, first_lines in self._first_lines.items():
            if self._date_surpluses[position] <= 0:
                continue
            starts = {
                text: min(dates)[0]
                for text in first_lines
                if (dates := list_possible_dates(text, min_short_year, reads_numbers=False))
            }
            numbers = [text for text in first_lines if text.isdigit() and text not in starts]
            if sum(not _PLACEHOLDER.fullmatch(text) for text in numbers) > len(starts):
                continue
            has_future_date = any(start > now + _MAX_CLOCK_ERROR for start in starts.values())
            for text, start in starts.items() if has_future_date else ():
                if start.year < _MIN_PERPETUAL_YEAR:
                    cell = Cell(first_lines[text], self._names[position][:80], text, None)
                    raise cell.create_error(
                        "may limit the licence: its column is not recognized, and has dates in the "
                        "future; rename the column to 'valid until' if they end licences, and "
                        "otherwise delete it"
                    )
