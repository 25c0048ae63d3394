"""Reads when each row of a licence register is in force, from its statuses and dates."""

import re
from collections import Counter
from collections.abc import Container, Iterator
from datetime import UTC, datetime
from typing import NamedTuple

from spectrum_watch.errors import InputError
from spectrum_watch.formats import cells
from spectrum_watch.formats.licence_columns import DATE_FIELDS, Column
from spectrum_watch.formats.licence_rows import RegisterTable
from spectrum_watch.formats.licence_terms import Glossary, qualify_value

MAX_UNKNOWN_VALUE_COUNT = 50
"""A column with more unknown values than this is more likely to have another field."""
EMPTY_STATUS = "(empty)"
"""The text by which a choice refers to the empty cells of a status column."""
USUAL_STATUSES = ["active", "cancelled", "expired", "suspended", "pending"]

_IN_FORCE = re.compile(
    r"active|valid|granted|issued|licen[cs]ed|approved|renewed|current|live|in force"
)
_NOT_IN_FORCE = re.compile(
    r"expired|lapsed|cancell?ed|revoked|terminated|surrendered|withdrawn|suspended|inactive"
    r"|pending|planned|refused|rejected|declined|not granted"
)
_NO_DATE = {
    "valid_until": re.compile(r"never|indefinite|perpetual|unlimited", re.IGNORECASE),
    "cancelled": re.compile(r"never", re.IGNORECASE),
}

_REVOKED = re.compile(r"cancell?ed|revoked|surrendered|withdrawn")
"""Unlike a suspension or a termination, these end the licence even where they have a date."""
_OTHER_TERM = re.compile(r"expired|lapsed|pending|planned|refused|rejected|declined|not granted")
"""These can describe an earlier or a requested term of a licence that is in force."""


class Validity(NamedTuple):
    start: datetime | None
    end: datetime | None
    is_skipped: bool = False
    """Its status says that it is not in force, but not since when."""
    is_revoked: bool = False
    """Its status, or a cancellation date, ends the licence itself and not only this term."""


def resolve_values(table: RegisterTable, glossary: Glossary) -> None:
    """Add a term for each status and placeholder, and replace its cells by its meaning."""
    for text, meaning in glossary.get_meanings("status").items():
        if not _is_status(meaning):
            raise InputError(
                f"{meaning!r}, chosen for status {text!r}, is not a status; choose one of "
                + ", ".join(map(repr, USUAL_STATUSES))
            )
    _resolve_statuses(table, glossary)
    for field in DATE_FIELDS:
        for column in table.columns.limits[field]:
            _resolve_placeholders(table, column, glossary)


def _resolve_statuses(table: RegisterTable, glossary: Glossary) -> None:
    """An unknown value, such as "yes", can have opposite meanings in two columns."""
    columns = table.columns.limits["status"]
    first_lines = {}
    for column in columns:
        texts = table.texts[column] = [text.lower() or EMPTY_STATUS for text in table.texts[column]]
        lines = dict(zip(reversed(texts), reversed(table.lines), strict=True))
        first_lines[column] = {text: lines[text] for text in dict.fromkeys(texts)}
    column_counts = Counter(text for lines in first_lines.values() for text in lines)

    def resolve_status(column: Column, text: str) -> str:
        recognized = text if _is_status(text) else None
        is_ambiguous = not recognized and column_counts[text] > 1
        term_text = glossary.bind_value("status", text, column.name, is_ambiguous)
        problem = "does not show whether a licence is in force"
        line = first_lines[column][text]
        term = glossary.add_term("status", term_text, line, recognized, problem)
        term.samples.append(column.name)
        return term.meaning or ""

    chosen = glossary.get_meanings("status")
    for column in columns:
        statuses = [text for text in first_lines[column] if text != EMPTY_STATUS]
        unknown = [text for text in statuses if not _is_status(text)]
        _check_value_count(column, unknown)
        meanings = {text: resolve_status(column, text) for text in statuses}
        # Beside a mark such as "x" for a licence in force, an empty cell can be its negation.
        if EMPTY_STATUS in first_lines[column] and (
            any(_IN_FORCE.fullmatch(meanings[text]) for text in unknown)
            or _has_choice(chosen, column, EMPTY_STATUS)
        ):
            meanings[EMPTY_STATUS] = resolve_status(column, EMPTY_STATUS)
        table.texts[column] = [meanings.get(text, "") for text in table.texts[column]]


def _has_choice(chosen: Container[str], column: Column, text: str) -> bool:
    return text.lower() in chosen or qualify_value(column.name, text).lower() in chosen


def _resolve_placeholders(table: RegisterTable, column: Column, glossary: Glossary) -> None:
    chosen, no_date = glossary.get_meanings("placeholder"), _NO_DATE.get(column.field)
    meanings, placeholders = {}, []
    for cell in table.list_cells(column):
        if no_date and no_date.fullmatch(cell.text):
            meanings[cell.text] = ""
        elif _has_choice(chosen, column, cell.text) or cells.is_placeholder(
            cell, is_expiry=column.field == "valid_until"
        ):
            placeholders.append(cell)
    _check_value_count(column, [cell.text for cell in placeholders])
    for cell in placeholders:
        problem = "may stand for an empty cell"
        text = glossary.bind_value("placeholder", cell.text, column.name, is_ambiguous=False)
        term = glossary.add_term("placeholder", text, cell.line, None, problem)
        term.samples.append(column.name)
        meanings[cell.text] = "" if term.meaning == "empty" else cell.text
    table.texts[column] = list(map(meanings.get, table.texts[column], table.texts[column]))


def _is_status(text: str) -> bool:
    return bool(_IN_FORCE.fullmatch(text) or _NOT_IN_FORCE.fullmatch(text))


def _check_value_count(column: Column, texts: list[str]) -> None:
    if len(texts) > MAX_UNKNOWN_VALUE_COUNT:
        raise InputError(
            f"column {column.name!r} has over {MAX_UNKNOWN_VALUE_COUNT} values that are not "
            f"recognized as {column.format_meaning()!r}, such as {texts[0]!r}"
        )


def read_validity(table: RegisterTable) -> Iterator[Validity]:
    limits, now = table.columns.limits, datetime.now(UTC)
    columns = [column for field in DATE_FIELDS for column in limits[field]]
    dates = dict(zip(columns, table.parse_columns(columns, cells.parse_dates), strict=True))
    status_texts = [table.texts[column] for column in limits["status"]]
    not_in_force = set(filter(_NOT_IN_FORCE.fullmatch, set().union(*status_texts)))
    revocation_columns = [
        column
        for column in limits["cancelled"]
        if "termin" not in (column.choice or column.name).lower()
    ]
    for index in range(len(table.lines)):
        start, end, start_column = None, None, None
        for column, values in dates.items():  # The starts come first.
            if not (day := values[index]):
                continue
            if column.field == "valid_from":
                if not start or day[0] > start:
                    start, start_column = day[0], column
                continue
            if column.field == "valid_until" and start_column and start and day[1] <= start:
                problem = f"is before the start {table.texts[start_column][index]!r}"
                raise table.create_error(column, index, problem)
            end = min(end or day[1], day[1])
        is_revoked = any(_REVOKED.fullmatch(texts[index]) for texts in status_texts) or any(
            dates[column][index] for column in revocation_columns
        )
        validity = Validity(start, end, False, is_revoked)
        for texts in () if end and end <= now else status_texts:
            if (status := texts[index]) in not_in_force and not any(
                dates[column][index] and _is_date_of(status, column)
                for column in limits["cancelled"]
            ):
                table.warn(index, f"skipped for the status {status!r}")
                validity = Validity(
                    start, end, True, is_revoked or not _OTHER_TERM.fullmatch(status)
                )
                break
        yield validity


def _is_date_of(status: str, column: Column) -> bool:
    """Return whether `column` says when `status` applies. A termination date can be an expiry."""
    return status != "terminated" and status[:4] in (column.choice or column.name).lower()
