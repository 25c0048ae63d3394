"""The licence register."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

TermKind = Literal["column", "status", "placeholder"]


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
    """A recognized status such as `active` or `cancelled`."""
    placeholders: dict[str, Literal["empty", "date"]] = {}


class SavedChoice(Struct, frozen=True):
    """`author` is the name of the admin token that stated `meaning`."""

    kind: TermKind
    text: str
    meaning: str
    author: str


class RegisterLayout(Struct):
    """The choices that a table was read with. They are reused for a file with an equal `header`."""

    header: list[str]
    choices: list[SavedChoice]


class LicenceList(Struct):
    """The licences loaded at `frame`, which is null if none have ever been loaded.

    `total_count` counts the licences that match the query, before `offset` and `limit`.
    """

    frame: int | None
    licences: list[Licence]
    total_count: int = 0


class LicenceLoad(Struct):
    """How a licence file was read. It applies from `frame`, which is null after a dry run."""

    frame: int | None
    time: str | None
    licence_count: int
    ignored_columns: list[str]
    warnings: list[str]
