"""Reads when each row of a licence register is in force, from its statuses and dates."""

import re
from collections.abc import Iterator
from datetime import UTC, datetime

from spectrum_watch.errors import InputError
from spectrum_watch.formats import cells
from spectrum_watch.formats.licence_columns import DATE_FIELDS, Column
from spectrum_watch.formats.licence_rows import RegisterTable
from spectrum_watch.formats.licence_terms import Glossary

MAX_UNKNOWN_VALUE_COUNT = 50
"""A column with more unknown values than this is more likely to have another field."""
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

Validity = tuple[datetime | None, datetime | None]


def resolve_values(table: RegisterTable, glossary: Glossary) -> None:
    """Add a term for each status and placeholder, and replace its cells by its meaning."""
    for text, meaning in glossary.get_meanings("status").items():
        if not _is_status(meaning):
            raise InputError(
                f"{meaning!r}, chosen for status {text!r}, is not a status; choose one of "
                + ", ".join(map(repr, USUAL_STATUSES))
            )
    for column in table.columns.limits["status"]:
        _resolve_statuses(table, column, glossary)
    for field in DATE_FIELDS:
        for column in table.columns.limits[field]:
            _resolve_placeholders(table, column, glossary)


def _resolve_statuses(table: RegisterTable, column: Column, glossary: Glossary) -> None:
    texts = table.texts[column] = list(map(str.lower, table.texts[column]))
    first_lines = dict(zip(reversed(texts), reversed(table.lines), strict=True))
    statuses = [text for text in dict.fromkeys(texts) if text]
    _check_value_count(column, [text for text in statuses if not _is_status(text)])
    meanings = {}
    for text in statuses:
        recognized = text if _is_status(text) else None
        problem = "does not show whether a licence is in force"
        term = glossary.add_term("status", text, first_lines[text], recognized, problem)
        term.samples.append(column.name)
        meanings[text] = term.meaning or ""
    texts[:] = map(meanings.get, texts, texts)


def _resolve_placeholders(table: RegisterTable, column: Column, glossary: Glossary) -> None:
    chosen, no_date = glossary.get_meanings("placeholder"), _NO_DATE.get(column.field)
    meanings, placeholders = {}, []
    for cell in table.list_cells(column):
        if no_date and no_date.fullmatch(cell.text):
            meanings[cell.text] = ""
        elif cell.text.lower() in chosen or cells.is_placeholder(
            cell, is_expiry=column.field == "valid_until"
        ):
            placeholders.append(cell)
    _check_value_count(column, [cell.text for cell in placeholders])
    for cell in placeholders:
        problem = "may stand for an empty cell"
        term = glossary.add_term("placeholder", cell.text, cell.line, None, problem)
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


def read_validity(table: RegisterTable) -> Iterator[Validity | None]:
    """Yield each row's start and end, or None if its status does not say when it was in force."""
    limits, now = table.columns.limits, datetime.now(UTC)
    columns = [column for field in DATE_FIELDS for column in limits[field]]
    dates = dict(zip(columns, table.parse_columns(columns, cells.parse_dates), strict=True))
    status_texts = [table.texts[column] for column in limits["status"]]
    not_in_force = set(filter(_NOT_IN_FORCE.fullmatch, set().union(*status_texts)))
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
        validity: Validity | None = start, end
        for texts in () if end and end <= now else status_texts:
            if (status := texts[index]) in not_in_force and not any(
                dates[column][index] and _is_date_of(status, column)
                for column in limits["cancelled"]
            ):
                table.warn(index, f"skipped for the status {status!r}")
                validity = None
                break
        yield validity


def _is_date_of(status: str, column: Column) -> bool:
    """Return whether `column` says when `status` applies. A termination date can be an expiry."""
    return status != "terminated" and status[:4] in (column.choice or column.name).lower()
