"""Finds cells in a register's ignored columns that contradict how their row was read."""

import re
from collections.abc import Collection
from datetime import datetime
from functools import lru_cache
from typing import NamedTuple

from spectrum_watch.formats.cells import FREQUENCY_HZ, has_non_date_word, list_possible_dates
from spectrum_watch.formats.licence_columns import MAX_COLUMN_COUNT

_ENDED = "expired lapsed canceled cancelled revoked terminated surrendered withdrawn suspended"
_UNGRANTED = "pending,planned,refused,rejected,declined,not granted"
ENDED_STATUSES = frozenset([*_ENDED.split(), "inactive"])
NOT_IN_FORCE_STATUSES = ENDED_STATUSES.union(_UNGRANTED.split(","))

_NAME_PATTERNS = {
    "unit": r"^(freq(uency)? )?units?$",
    "bandwidth unit": r"(width|bw) units?$",
    "end": r"\b(end(s|ed|ing)?\b(?! use)|until|expir|lapse|cease|cancel|revo[ck]|terminat"
    r"|surrender|suspen|withdraw|exp\b|stop|finish|till?\b|thru|through\b|(last|final) day)"
    r"|(^|(date|effective|valid|validity|period|term|force|licen[cs]ed?) )to\b"
    r"|ablauf|\b(ende|enddatum|bis|befristet|fin|jusqu|hasta)\b|[eé]ch[eé]ance|vencim|caduci"
    r"|scadenza|validade|einddatum|verval|geldig tot|^(date )?(closed|deleted)( date| on)?$",
    "period": r"^(licen[cs]e )?(period|term|duration)$",
    "start": r"\b(start|begin|commenc|first day)|(^|(date|period|force) )from\b",
    "active": r"^(licen[cs]e )?(is )?(active|valid|current|in force)$",
    "status": r"^(licen[cs]e |current )?(state|status|standing)$",
}
# The number in a column such as "band end MHz" or "to site" is no year.
_NON_DATE_NAME = re.compile(
    r"(?!.*(date|day|year|licen[cs]e end)).*(hz|freq|band|channel|site|station|point|address"
    r"|height|easting|northing|clause|condition|code|\b(id|no|number)\b)"
)
_WRITTEN_DATE = re.compile(r"\d\d?\.? (de )?[^\W\d]+\.? (de )?\d{4}")  # In any language.
_PERIOD = re.compile(r"(.*(?:19|20)\d\d.*?)(?: to | - |\N{EN DASH}|\.\.|-(?=(?:\d{4})?$))(.*)")
_NEGATED_STATUS = re.compile(r"\b(not|no longer) (active|valid|current|in force)\b")
_MIN_SHORT_YEARS = {"start": 1969, "end": 2000}
"""A start in `98` is 1998, but an end in `99` is the usual "never"."""
MAX_PLACEHOLDER_YEAR = 1900
"""Databases and spreadsheets export an empty date as their epoch, such as 1900-01-01."""


class RowReading(NamedTuple):
    start: datetime
    """From when the row would be in force: not before the load."""
    end: datetime | None
    has_status: bool
    frequency_units: Collection[str | None]
    bandwidth_units: Collection[str | None]
    """Both are those of the header."""


@lru_cache(maxsize=MAX_COLUMN_COUNT)
def infer_meaning(column_name: str) -> str | None:
    """Return the key of `_NAME_PATTERNS` that the words of an ignored column's name suggest."""
    words = _separate_words(column_name)
    return next((key for key, pattern in _NAME_PATTERNS.items() if re.search(pattern, words)), None)


def _separate_words(column_name: str) -> str:
    return re.sub(r"[\W_]+|(?<=[a-z])(?=[A-Z])", " ", column_name).lower().strip()


def _may_be_holder(column_name: str, text: str) -> bool:
    return _separate_words(column_name).endswith("ed to") and has_non_date_word(text)


@lru_cache(maxsize=65_536)
def _list_dates(column_name: str, text: str) -> list[tuple[datetime, datetime]]:
    if (meaning := infer_meaning(column_name)) == "period" and (match := _PERIOD.fullmatch(text)):
        meaning, text = "end", match[2].strip()
    if meaning not in _MIN_SHORT_YEARS or not text:
        return []
    words = _separate_words(column_name)
    is_holder = _may_be_holder(column_name, text) and not _WRITTEN_DATE.fullmatch(text)
    reads_numbers = not (is_holder or _NON_DATE_NAME.match(words))
    dates = list_possible_dates(text, _MIN_SHORT_YEARS[meaning], reads_numbers)
    return [item for item in dates if item[0].year > MAX_PLACEHOLDER_YEAR]


@lru_cache(maxsize=65_536)
def _find_period_start(text: str) -> datetime | None:
    """Return the earliest reading of the start of the period in `text`."""
    if not (match := _PERIOD.fullmatch(text)):
        return None
    dates = list_possible_dates(match[1].strip(), _MIN_SHORT_YEARS["start"], reads_numbers=True)
    return min(dates)[0] if dates else None


def describe_conflict(column_name: str, text: str, reading: RowReading) -> str | None:
    meaning, word = infer_meaning(column_name), text.lower()
    if meaning in ("unit", "bandwidth unit") and word in FREQUENCY_HZ.exponents:
        units = reading.frequency_units if meaning == "unit" else reading.bandwidth_units
        is_consistent = not units or word in units or None in units
        return None if is_consistent else "differs from the header's unit; correct one of them"
    dates = _list_dates(column_name, text)
    if meaning == "period" and any(end == reading.end for _, end in dates):
        dates = []  # The row's end selects the reading of an ambiguous date.
    statuses = ENDED_STATUSES if reading.has_status else NOT_IN_FORCE_STATUSES
    if (
        word in statuses
        or (meaning == "status" and re.search(rf"(?<!not )(?<!un)({'|'.join(statuses)})", word))
        or (meaning == "status" and _NEGATED_STATUS.search(word))
        or (meaning == "active" and word in ("no", "n", "false", "0"))
        or (meaning == "end" and word in ("yes", "y", "true"))
    ):
        field = "status"
    elif meaning != "start" and any(not reading.end or end < reading.end for _, end in dates):
        if _may_be_holder(column_name, text):
            return "could be a date or a name; rename the column to 'valid until' or 'holder'"
        field = "valid until"
    elif (meaning == "start" and any(start > reading.start for start, _ in dates)) or (
        meaning == "period" and (_find_period_start(text) or reading.start) > reading.start
    ):
        field = "valid from"
    else:
        return None
    return (
        f"may limit the licence, but its column is not read; put it under {field!r}, or delete it"
    )
