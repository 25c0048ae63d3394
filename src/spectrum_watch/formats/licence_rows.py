"""Finds the header and the licence rows of a register, and holds their cells by column."""

import csv
import io
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import islice, repeat
from typing import TypeVar

from spectrum_watch.errors import InputError
from spectrum_watch.formats.cells import Cell
from spectrum_watch.formats.licence_columns import (
    WIDTH_FIELDS,
    Column,
    classify_column,
    map_columns,
)
from spectrum_watch.formats.licence_conflicts import NOT_IN_FORCE_STATUSES, infer_meaning
from spectrum_watch.formats.licence_dates import UnknownDateColumns

MAX_ROW_COUNT = 500_000
MAX_CELL_LENGTH = 256
MAX_TITLE_ROW_COUNT = 50

_NO_VALUE = re.compile(
    r"|[-\u2013\u2014]+|n/?a|none|null|never|indefinite|perpetual|unlimited", re.IGNORECASE
)
_TOTAL = re.compile(r"(grand |sub-?)?totals?:?|sum:?|average:?", re.IGNORECASE)
_FREQUENCY = re.compile(r"(?!\d\d?\.\d\d?\.\d{4})\d[\d., ]*(-[\d., ]+)?([kmg]?hz)?", re.IGNORECASE)
# Not a name, as in "#1 Taxi".
_COMMENT_MARK = re.compile(r"#(?!\d+ [^\W\d](?!hz))|//|-- ?\w", re.IGNORECASE)
_SERIAL_NUMBER = re.compile(r"#\d+")
_CONTROL_CODES = re.compile(r"\x1b\[[\d;]*m|[\x00-\x1f\x7f-\x9f\ufeff\u200b]")

Value = TypeVar("Value")


class RegisterTable:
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
        self.frequency_columns = [
            column
            for group in self.columns.ranges
            for field, column in group.items()
            if field not in WIDTH_FIELDS
        ]
        self.ignored_cells: dict[int, list[tuple[str, str]]] = {}
        """By row index: the column name and text of ignored cells that may limit the licence."""
        read_positions = {column.position for column in self.texts}
        ignored = [
            (position, name, infer_meaning(name))
            for position, name in enumerate(header)
            if position not in read_positions
        ]
        self.date_columns = UnknownDateColumns(
            {
                position: name
                for position, name, meaning in ignored
                if not ("valid_until" in self.columns.fields or meaning or classify_column(name))
            }
        )
        for line, row in self._iterate_licence_rows(text, header_line, header):
            if any(map(_normalize_text, row[len(header) :])):
                raise InputError(
                    f"line {line} has more than the header's {len(header)} cells; "
                    f"put quotation marks around a value that contains {self.delimiter!r}"
                )
            if len(self.lines) == MAX_ROW_COUNT:
                raise InputError(f"the licence file exceeds the limit of {MAX_ROW_COUNT} rows")
            if found := [
                (name, value)
                for position, name, meaning in ignored
                if meaning or row[position].strip().lower() in NOT_IN_FORCE_STATUSES
                if (value := _normalize_text(row[position][:MAX_CELL_LENGTH]))
            ]:
                self.ignored_cells[len(self.lines)] = found
            self.date_columns.add_row(line, row)
            self.lines.append(line)
            for column, texts in self.texts.items():
                texts.append(row[column.position])
        for column, texts in self.texts.items():
            normalized = {item: _normalize_text(item) for item in set(texts)}
            texts[:] = map(normalized.__getitem__, texts)
            if len(longest := max(texts, key=len, default="")) > MAX_CELL_LENGTH:
                problem = f"is longer than {MAX_CELL_LENGTH} characters"
                raise self.create_error(column, texts.index(longest), problem)

    def _iterate_licence_rows(
        self, text: str, header_line: int, header: list[str]
    ) -> Iterator[tuple[int, list[str]]]:
        """Yield each licence's line number, and at least as many cells as `header` has."""
        comment_line = 0
        # A comment mark is no comment only if it starts a serial number in every row.
        is_numbered = not (_COMMENT_MARK.match(header[0]) and classify_column(header[0]))
        line, is_incomplete = 0, False
        limits = map(self.columns.fields.get, ("valid_from", "valid_until", "cancelled", "status"))
        ends_with_limit = any(item and item.position == len(header) - 1 for item in limits)
        is_last_cell_optional = None if ends_with_limit else True  # None until the first row.
        for line, row in _split_rows(text, self.delimiter, strict=True):
            missing_count, is_incomplete = len(header) - len(row), False
            row += [""] * missing_count
            if line < header_line and not self._is_title(row):
                raise InputError(
                    f"line {line} is a licence or a header, but is above the header in line "
                    f"{header_line}; put every licence under one header"
                )
            if line > header_line and self._is_licence(row, header):
                is_last_cell_empty = not row[len(header) - 1]
                is_incomplete = missing_count > 0 or (
                    is_last_cell_empty and is_last_cell_optional is False
                )
                is_last_cell_optional = is_last_cell_optional or is_last_cell_empty
                first = _normalize_text(row[0])
                is_numbered = is_numbered and bool(_SERIAL_NUMBER.fullmatch(first))
                comment_line = comment_line or (line if _COMMENT_MARK.match(first) else 0)
                yield line, row
        if is_incomplete and not text.endswith(("\n", "\r")):
            raise InputError(
                f"line {line} lacks its last cell and its line end, so the file seems to be cut; "
                "if it is complete, add the line end"
            )
        if comment_line and not is_numbered:
            raise InputError(
                f"line {comment_line} could be a comment or a licence; delete it, or its first mark"
            )

    def _is_title(self, row: list[str]) -> bool:
        texts = list(map(_normalize_text, row))
        fields = {found.field for found in map(classify_column, texts) if found}
        if "id" in fields and fields & {"low", "range", "centre"}:
            return False
        has_frequency = any(
            all(
                _FREQUENCY.fullmatch(texts[column.position])
                for column in group.values()
                if column in self.frequency_columns
            )
            for group in self.columns.ranges
        )
        has_id = bool(texts[self.columns.fields["id"].position])
        return not (has_id and has_frequency and sum(map(bool, texts)) >= min(len(texts), 3))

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


def _normalize_text(text: str) -> str:
    return " ".join((text if text.isprintable() else _CONTROL_CODES.sub(" ", text)).split())


def _split_rows(text: str, delimiter: str, strict: bool) -> Iterator[tuple[int, list[str]]]:
    """Yield each row's first line number and its cells."""
    stream = io.StringIO(text, newline="")
    reader = csv.reader(stream, delimiter=delimiter, skipinitialspace=True, strict=strict)
    line = 1
    try:
        for row in reader:
            is_multiline = reader.line_num > line
            if strict and (delimiter in row or (is_multiline and _holds_row(row, delimiter))):
                raise csv.Error("two ditto marks seem to enclose other cells")
            yield line, row
            line = reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"line {line}: {error}; check the row's quotation marks") from None


def _holds_row(row: list[str], delimiter: str) -> bool:
    """Return whether a cell starts at a cell boundary, and has the delimiters of a whole row."""
    return any(
        cell.count(delimiter) >= len(row) - 1 > 0 and cell[0] in f"{delimiter}\r\n" for cell in row
    )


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
