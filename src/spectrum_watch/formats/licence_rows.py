"""Finds the header and the licence rows of a register, and holds their cells by column."""

import csv
import io
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from itertools import islice, repeat
from typing import TypeVar

from spectrum_watch.api import RegisterLayout
from spectrum_watch.errors import InputError
from spectrum_watch.formats.cells import Cell
from spectrum_watch.formats.licence_columns import (
    LIMIT_FIELDS,
    MAX_COLUMN_COUNT,
    SAMPLE_COUNT,
    WIDTH_FIELDS,
    Column,
    classify_column,
    group_columns,
    list_named_columns,
    map_columns,
)
from spectrum_watch.formats.licence_terms import Glossary

MAX_ROW_COUNT = 500_000
MAX_CELL_LENGTH = 256
MAX_NAME_LENGTH = 80
MAX_TITLE_ROW_COUNT = 50
_BATCH_ROW_COUNT = 1000

_NO_VALUE = re.compile(r"|[-\u2013\u2014]+|n/?a|none|null", re.IGNORECASE)
_TOTAL = re.compile(r"(grand |sub-?)?totals?:?|sum:?|average:?", re.IGNORECASE)
_FREQUENCY = re.compile(r"(?!\d\d?\.\d\d?\.\d{4})\d[\d., ]*(-[\d., ]+)?([kmg]?hz)?", re.IGNORECASE)
# Not a name, as in "#1 Taxi".
_COMMENT_MARK = re.compile(r"#(?!\d+ [^\W\d](?!hz))|//|-- ?\w", re.IGNORECASE)
_SERIAL_NUMBER = re.compile(r"#\d+")
_CONTROL_CODES = re.compile(r"\x1b\[[\d;]*m|[\x00-\x1f\x7f-\x9f\ufeff\u200b]")

Value = TypeVar("Value")


class RegisterTable:
    """The columns of a file that are read, without its title, comment, total and empty rows."""

    def __init__(self, text: str, glossary: Glossary, layouts: Sequence[RegisterLayout]) -> None:
        """`layouts` are those of earlier loads, newest first."""
        saved = {_fold_case(item.header): item.choices for item in reversed(layouts)}
        stated = glossary.get_meanings("column")
        self.delimiter, self.header_line, header = _find_header(text, stated, saved)
        if len(header) > MAX_COLUMN_COUNT:
            raise InputError(
                f"line {self.header_line} exceeds the limit of {MAX_COLUMN_COUNT} columns"
            )
        self.names = _name_columns(header)
        glossary.reuse_choices(saved.get(_fold_case(self.names), ()))
        if absent := [name for name in stated if name not in _fold_case(self.names)]:
            raise InputError(
                f"the header in line {self.header_line} has no column {absent[0]!r}; "
                f"found {str(self.names)[:1000]}"
            )
        # Until the cells are known, these columns only tell licences from other rows.
        self._named_columns = list_named_columns(self.names, glossary.get_meanings("column"))
        self.columns = group_columns(self._named_columns)
        self.lines: list[int] = []
        texts, first_lines = self._read_texts(text, header)
        self.columns = map_columns(self.names, texts, first_lines, glossary)
        self.texts = {column: texts[column.position] for column in self.columns.list_columns()}
        self._warning_counts: Counter[str] = Counter()
        self._warning_lines: dict[str, int] = {}
        for column, cells in self.texts.items():
            if len(longest := max(cells, key=len, default="")) > MAX_CELL_LENGTH:
                problem = f"is longer than {MAX_CELL_LENGTH} characters"
                raise self.create_error(column, cells.index(longest), problem)

    def _read_texts(self, text: str, header: list[str]) -> tuple[list[list[str]], dict[int, int]]:
        """Set `lines`, and return each column's cells and the line of its first non-empty one.

        A column without a field keeps only samples.
        """
        first_lines: dict[int, int] = {}
        positions = {item.position for item in self._named_columns}
        texts: list[list[str]] = [[] for _ in header]
        rows = self._iterate_licence_rows(text, self.header_line, header)
        while batch := list(islice(rows, _BATCH_ROW_COUNT)):
            self.lines += [line for line, _ in batch]
            if len(self.lines) > MAX_ROW_COUNT:
                raise InputError(f"the licence file exceeds the limit of {MAX_ROW_COUNT} rows")
            columns = zip(*(row for _, row in batch), strict=False)
            for position, (kept, cells) in enumerate(zip(texts, columns, strict=False)):
                if position in positions:
                    normalized = {item: _normalize_text(item) for item in set(cells)}
                    kept += map(normalized.__getitem__, cells)
                elif len(kept) < SAMPLE_COUNT:
                    distinct = map(_normalize_text, dict.fromkeys(cells))
                    kept[:] = dict.fromkeys(filter(None, (*kept, *distinct)))
                if position not in first_lines and any(kept[-_BATCH_ROW_COUNT:]):
                    first_lines[position] = next(
                        line for line, row in batch if _normalize_text(row[position])
                    )
        return texts, first_lines

    def _iterate_licence_rows(
        self, text: str, header_line: int, header: list[str]
    ) -> Iterator[tuple[int, list[str]]]:
        """Yield each licence's line number, and at least as many cells as `header` has."""
        comment_line = heading_line = licence_line = 0
        # A comment mark is no comment only if it starts a serial number in every row.
        is_numbered = not (_COMMENT_MARK.match(header[0]) and classify_column(header[0]))
        line, is_incomplete = 0, False
        ends_with_limit = any(
            item.field in LIMIT_FIELDS and item.position == len(header) - 1
            for item in self._named_columns
        )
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
                if missing_count < 0 and any(map(_normalize_text, row[len(header) :])):
                    raise InputError(
                        f"line {line} has more than the header's {len(header)} cells; "
                        f"put quotation marks around a value that contains {self.delimiter!r}"
                    )
                is_last_cell_empty = not row[len(header) - 1]
                is_incomplete = missing_count > 0 or (
                    is_last_cell_empty and is_last_cell_optional is False
                )
                is_last_cell_optional = is_last_cell_optional or is_last_cell_empty
                first = _normalize_text(row[0])
                is_numbered = is_numbered and bool(_SERIAL_NUMBER.fullmatch(first))
                comment_line = comment_line or (line if _COMMENT_MARK.match(first) else 0)
                if heading_line:
                    raise InputError(
                        f"line {heading_line} could be a heading that says whether the licences "
                        "below it are in force; delete it, and state that in a status column"
                    )
                licence_line = line
                yield line, row
            elif licence_line and _normalize_text(row[0]).startswith("#") and row != header:
                heading_line = heading_line or line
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
        if _has_required_fields(_list_fields(texts)):
            return False
        has_frequency = any(
            all(
                _FREQUENCY.fullmatch(texts[column.position])
                for column in group.values()
                if column.field not in WIDTH_FIELDS
            )
            for group in self.columns.ranges
        )
        has_id = bool(self._get_id(texts))
        return not (has_id and has_frequency and sum(map(bool, texts)) >= min(len(texts), 3))

    def _is_licence(self, row: list[str], header: list[str]) -> bool:
        first = _normalize_text(row[0])
        if first in ("", header[0]) or first.startswith("#"):
            texts = list(map(_normalize_text, row))
            return any(texts[1:]) and texts != header
        # A row with an id of its own is a licence, even if its holder is called "Total".
        if not (_TOTAL.fullmatch(first) and self._get_id(row) in ("", first)):
            return True
        # So is one with the id "Total", a named holder and a frequency.
        holder = self.columns.fields.get("holder")
        has_name = holder and holder.position and any(map(str.isalpha, row[holder.position]))
        return bool(has_name) and not self._is_title(row)

    def _get_id(self, row: list[str]) -> str:
        column = self.columns.fields.get("id")
        return _normalize_text(row[column.position]) if column else ""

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
            if (
                strict
                and is_multiline
                and any(_spans_rows(cell, delimiter, len(row)) for cell in row)
            ):
                raise csv.Error("an unclosed quotation mark seems to enclose the following rows")
            yield line, row
            line = reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"line {line}: {error}; check the row's quotation marks") from None


def _spans_rows(cell: str, delimiter: str, cell_count: int) -> bool:
    """Return whether `cell` has a whole row's delimiters for each of its line breaks."""
    return cell.count(delimiter) == (len(cell.splitlines()) - 1) * (cell_count - 1) > 0


def _holds_row(row: list[str], delimiter: str) -> bool:
    """Return whether a cell starts at a cell boundary, and has the delimiters of a whole row."""
    return any(
        cell.count(delimiter) >= len(row) - 1 > 0 and cell[0] in f"{delimiter}\r\n" for cell in row
    )


def _fold_case(names: Iterable[str]) -> tuple[str, ...]:
    return tuple(map(str.lower, names))


def _list_fields(names: Iterable[str]) -> set[str]:
    return {found.field for found in map(classify_column, names) if found}


def _has_required_fields(fields: set[str]) -> bool:
    return "id" in fields and not fields.isdisjoint(("low", "range", "centre"))


def _find_header(
    text: str, choices: Mapping[str, str], saved_headers: Collection[tuple[str, ...]]
) -> tuple[str, int, list[str]]:
    """Return the delimiter, line number and cells of the row that names the most known columns.

    If none names an id and a frequency, as in another language, it is the first row with the most
    words and the fewest numbers. The user then confirms it by choosing its columns' fields.
    """

    def score_row(row: list[str]) -> tuple[bool, int, int]:
        names = _fold_case(_name_columns(row))
        fields = _list_fields(choices.get(name, name) for name in names)
        number_count = sum(cell[:1].isdigit() for cell in row)
        if _has_required_fields(fields) and len(fields) > number_count:
            return names in saved_headers, len(fields), 0
        return names in saved_headers, 0, sum(map(bool, row)) - 2 * number_count

    head = text[: csv.field_size_limit() // 2]
    return max(
        (
            (delimiter, line, list(map(_normalize_text, row)))
            for delimiter in ",;\t|"
            for line, row in islice(_split_rows(head, delimiter, False), MAX_TITLE_ROW_COUNT)
            if row
        ),
        key=lambda item: score_row(item[2]),
        default=(",", 1, [""]),
    )


def _name_columns(header: list[str]) -> list[str]:
    """Return a distinct, non-empty name for each column, by which a choice refers to it."""
    names: dict[str, str] = {}
    for number, cell in enumerate(header, 1):
        name = cell[:MAX_NAME_LENGTH].strip() or f"column {number}"
        while name.lower() in names:
            name = f"{name} (column {number})"
        names[name.lower()] = name
    return list(names.values())
