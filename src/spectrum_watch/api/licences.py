"""The licence register."""

from datetime import datetime

from msgspec import Struct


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
