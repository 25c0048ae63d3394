"""Truncation of the map log, and the setting that repeats it."""

from typing import Annotated

from msgspec import Meta, Struct

from spectrum_watch.configuration import Band
from spectrum_watch.protocol.records import Frame

MIN_RETENTION_S, MAX_RETENTION_S = 60, 100 * 366 * 86_400


def format_retention(duration_s: float | None) -> str:
    if duration_s is None:
        return "forever"
    return f"for {duration_s / 86_400:g} days" if duration_s >= 86_400 else f"for {duration_s:g} s"


class RetentionSetting(Struct, forbid_unknown_fields=True):
    """Maps older than `duration_s` are archived and then removed. Null keeps everything."""

    duration_s: Annotated[float, Meta(ge=MIN_RETENTION_S, le=MAX_RETENTION_S)] | None

    def describe_change(self, band: Band) -> str:
        return f"keep maps {format_retention(self.duration_s)}"


class TruncationOrder(Struct, forbid_unknown_fields=True):
    """Remove the maps before `before_frame`.

    The sender has verified an archive from `archive_from_frame` to `archive_to_frame`, at which its
    hash chain has the hexadecimal `archive_hash`. Nothing is removed until it has verified the
    archive again and repeated the order, once `Retention.awaits_verification` is true.
    """

    before_frame: Frame
    archive_from_frame: Frame
    archive_to_frame: Frame
    archive_hash: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]

    def describe_change(self, band: Band) -> str:
        return f"archive and remove the maps before {band.format_time(self.before_frame)}"


class Retention(Struct):
    """What the log keeps.

    Maps before `oldest_frame` come only from an archive. It reaches `ordered_frame` once a gateway
    has saved a snapshot, and the archive has been verified again. Holders keep their records from
    `stored_frame`, which is somewhat earlier. The last three fields are the answering gateway's.
    """

    duration_s: float | None
    ordered_frame: int
    oldest_frame: int
    stored_frame: int
    has_archive: bool
    problem: str | None
    awaits_verification: bool = False


class TruncatedErrorBody(Struct):
    """The body of status 410."""

    detail: str
    oldest_frame: int
