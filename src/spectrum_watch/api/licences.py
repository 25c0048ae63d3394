"""The licence register."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

TermKind = Literal["column", "status", "placeholder"]
IGNORE = "ignore"
"""The meaning of a column that is not read."""
UNRECOGNIZED_PROBLEM = "is not recognized"


class Licence(Struct, frozen=True, gc=False):
    """Permission to transmit in `[low_hz, high_hz)` during `[valid_from, valid_until)`.

    It holds within `radius_km` of `latitude` and `longitude`, or everywhere if all three are null.
    """

    id: str
    holder: str
    low_hz: float
    high_hz: float
    valid_from: datetime | None = None
    valid_until: datetime | None = None
    latitude: float | None = None
    longitude: float | None = None
    radius_km: float | None = None


class RegisterChoices(Struct, forbid_unknown_fields=True):
    """The meanings that a request states for a register's terms, each by the term's text."""

    columns: dict[str, str] = {}
    """A recognized column name such as `valid until` or `low (MHz)`, or `ignore`."""
    statuses: dict[str, str] = {}
    """A recognized status such as `active`. The text `COLUMN: TEXT` is a value in one column."""
    placeholders: dict[str, Literal["empty", "date"]] = {}


class SavedChoice(Struct, frozen=True, omit_defaults=True):
    """`author` is the name of the admin token that stated `meaning`."""

    kind: TermKind
    text: str
    meaning: str
    author: str
    columns: tuple[str, ...] = ()
    """The lower-case names of the columns in which a status or placeholder has had `meaning`."""


class RegisterLayout(Struct):
    """The choices that a table was read with. They are reused for a file with an equal `header`."""

    header: list[str]
    choices: list[SavedChoice]


class RegisterTerm(Struct):
    """A non-empty column, a status value or a placeholder date of a register, and its meaning.

    `meaning` is null if it needs a choice, and `problem` then says why. `author` is set if the
    meaning is a choice, and `is_reused` if an earlier load saved that choice.
    """

    kind: TermKind
    text: str
    line: int
    """The line of its first non-empty cell."""
    samples: list[str] = []
    """The first distinct cells of a column, or the names of the columns that hold a value."""
    meaning: str | None = None
    problem: str | None = None
    author: str | None = None
    is_reused: bool = False

    def describe_problem(self) -> str:
        samples = ", ".join(map(repr, self.samples))
        context = f"with {samples}" if self.kind == "column" else f"in {samples}"
        return f"line {self.line}: {self.kind} {self.text!r}, {context}, {self.problem}"


class LicenceRefusal(Struct):
    """The body of status 400 for a refused register. `detail` is `problem` with HTTP's remedy.

    `meanings` lists the usual meanings of each kind of term. `is_empty` is true if the file was
    refused only because it has no licence.
    """

    detail: str
    problem: str
    terms: list[RegisterTerm]
    meanings: dict[TermKind, list[str]]
    is_empty: bool = False


class LicenceList(Struct):
    """The licences loaded at `frame`, which is null if none have ever been loaded.

    `total_count` counts the licences that match the query, before `offset` and `limit`.
    `choices` are those that the file was read with.
    """

    frame: int | None
    licences: list[Licence]
    total_count: int = 0
    choices: list[SavedChoice] = []


class LicenceLoad(Struct):
    """How a licence file was read. It applies from `frame`, which is null after a dry run."""

    frame: int | None
    time: str | None
    licence_count: int
    ignored_columns: list[str]
    warnings: list[str]
    terms: list[RegisterTerm] = []
    meanings: dict[TermKind, list[str]] = {}
