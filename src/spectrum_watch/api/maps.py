"""Saved maps, and the checkpoints that vouch for them."""

from collections.abc import Iterator
from typing import Literal, cast

from msgspec import Struct

from spectrum_watch.api.supporters import list_single_receiver_channels
from spectrum_watch.configuration import Band
from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.records import Exclusion, MapRecord, Method, Status

MapStatus = Literal["ok", "saturated", "insufficient"]
MapMethod = Literal["somp", "covariance", "covariance_unresolved"]
ExclusionReason = Literal[
    "offline", "late", "no_measurement", "invalid", "quarantined", "radio_silent", "unproven_time"
]
STATUS_NAMES = {status: cast(MapStatus, status.name.lower()) for status in Status}
_METHOD_NAMES = {method: cast(MapMethod, method.name.lower()) for method in Method}
REASON_NAMES = {reason: cast(ExclusionReason, reason.name.lower()) for reason in Exclusion}


def get_method_name(record: MapRecord) -> MapMethod | None:
    return None if record.status is Status.INSUFFICIENT else _METHOD_NAMES[record.method]


def count_ids(ranges: Ranges) -> int:
    return sum(last - first + 1 for first, last in ranges)


class OccupancyMap(Struct, frozen=True, gc=False):
    """One frame's saved map. The per-channel lists are null if `status` is `insufficient`.

    `time` is the frame's start. `scores` are in standard deviations above an idle channel.
    `contributors` and `excluded` partition the roster. `hash` is that of the log record.
    `detection_limit_db` is the mean received power at which an unlisted channel would have been
    listed in 90% of frames, in dBm if the receivers are calibrated. It is null for an
    `insufficient` frame, and unknown (null) for a map of release 0.6.0 or earlier.
    `single_receiver_channels` rest on one receiver, so each can be a spur of its radio.
    An unlisted channel is idle down to that limit if `status` is `ok` or `method` is `covariance`.
    """

    frame: int
    time: str
    status: MapStatus
    channels: list[int] | None
    scores: list[float] | None
    contributors: Ranges
    excluded: dict[ExclusionReason, Ranges]
    iterations: int
    hash: str
    supporter_counts: list[int] | None
    residual_level_db: float | None
    method: MapMethod | None = None
    detection_limit_db: float | None = None
    single_receiver_channels: list[int] | None = None

    @property
    def contributor_count(self) -> int:
        return count_ids(self.contributors)


def expand_record(
    band: Band, record: MapRecord, record_hash: bytes, from_frame: int, to_frame: int
) -> Iterator[OccupancyMap]:
    """Yield the map of each frame of `record` that lies in `[from_frame, to_frame)`."""
    is_known = record.status is not Status.INSUFFICIENT
    for frame in range(max(record.frame, from_frame), min(record.end_frame, to_frame)):
        yield OccupancyMap(
            frame,
            band.format_time(frame),
            STATUS_NAMES[record.status],
            list(record.channels) if is_known else None,
            [score / 10 for score in record.score_tenths] if is_known else None,
            record.contributors,
            {REASON_NAMES[reason]: ranges for reason, ranges in record.excluded},
            record.iterations,
            record_hash.hex(),
            list(record.supporter_counts) if is_known else None,
            record.residual_level_tenths_db / 10 if is_known else None,
            get_method_name(record),
            record.detection_limit_db,
            list_single_receiver_channels(record) if is_known else None,
        )


class MapPage(Struct):
    """Consecutive maps. `next_frame` is the first frame not returned."""

    maps: list[OccupancyMap]
    next_frame: int


class RecoveredMap(OccupancyMap, frozen=True, gc=False, kw_only=True):
    """The map of an `insufficient` frame. The record at `log_frame` holds it, and has `hash`."""

    log_frame: int
    unproven_contributors: Ranges = ()
    """Those whose radios may have labelled the measurement with a frame that had not begun."""


class RecoveredMapPage(Struct):
    """Recovered maps by frame. `next_frame` is the first frame not searched or not returned."""

    maps: list[RecoveredMap]
    next_frame: int


class CheckpointSignature(Struct):
    statement: str
    signature: bytes
    """ECDSA with SHA-256 of `statement`, in DER."""
    certificate: bytes
    """The holder's, in DER."""


class Checkpoint(Struct):
    """A majority of the holders vouches for the maps from `from_frame` to `frame`, inclusive."""

    frame: int
    time: str
    hash: str
    """The `hash` of the map of `frame`."""
    from_frame: int
    log_frame: int
    """The frame of the record that carries this checkpoint."""
    signatures: list[CheckpointSignature]


class CheckpointPage(Struct):
    checkpoints: list[Checkpoint]
    next_frame: int
