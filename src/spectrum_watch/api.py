"""The JSON objects of the HTTP API, shared by the gateway and its clients.

Frame ranges are half-open, receiver id ranges are inclusive, and times are RFC 3339 in UTC. Later
versions may add fields, so decoders ignore unknown ones.
"""

from collections.abc import Iterator
from typing import Literal, cast

from msgspec import Struct

from spectrum_watch.configuration import Band
from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status

FROM_FRAME_HEADER = "spectrum-from-frame"
"""The response header that names a map stream's first frame."""

MapStatus = Literal["ok", "saturated", "insufficient"]
ExclusionReason = Literal["offline", "late", "no_measurement", "invalid", "quarantined"]
ReceiverState = Literal["contributing", "unknown", "retired"] | ExclusionReason

STATUS_NAMES = {status: cast(MapStatus, status.name.lower()) for status in Status}
REASON_NAMES = {reason: cast(ExclusionReason, reason.name.lower()) for reason in Exclusion}


class OccupancyMap(Struct, frozen=True, gc=False):
    """One frame's saved map. The per-channel lists are null if `status` is `insufficient`.

    `time` is the frame's start. `scores` are in standard deviations above an idle channel.
    `contributors` and `excluded` partition the roster. `hash` is that of the log record.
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

    @property
    def contributor_count(self) -> int:
        return sum(last - first + 1 for first, last in self.contributors)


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
        )


class MapPage(Struct):
    """Consecutive maps. `next_frame` is the first frame not returned."""

    maps: list[OccupancyMap]
    next_frame: int


class ErrorBody(Struct):
    """The body of every 4xx and 5xx response."""

    detail: str


class HolderReport(Struct):
    """A record holder. `days_until_full` extrapolates its growth over the last hour."""

    id: int
    state: Literal["serving", "recovering", "unreachable"]
    last_saved_frame: int | None = None
    used_bytes: int | None = None
    free_bytes: int | None = None
    growth_bytes_per_day: float | None = None
    days_until_full: float | None = None
    problem: str | None = None


class CoordinatorReport(Struct):
    id: int
    state: Literal["active", "standby", "unreachable"]


class LatencyReport(Struct):
    """Time from frame end until this gateway had the saved map, over its latest records."""

    sample_count: int
    p50_ms: float
    p99_ms: float
    max_ms: float


class ClusterStatus(Struct, kw_only=True):
    """The cluster as one gateway sees it.

    `last_saved_frame` is null until the gateway knows of a saved map, and can be out of date while
    `serving` is false. `contributor_count` is that of the latest map, and `quorum_margin` is how
    far it exceeds `quorum`. History queries cover the frames up to `last_indexed_frame`.
    """

    cluster_id: str
    gateway: int
    serving: bool
    band: Band
    first_frame: int
    last_saved_frame: int | None
    last_saved_time: str | None
    last_map_status: MapStatus | None
    last_indexed_frame: int | None
    active_coordinator: int | None
    connected_aggregator_count: int
    connected_receiver_count: int
    roster_size: int
    quorum: int
    contributor_count: int | None
    quorum_margin: int | None
    subscriber_count: int
    latency: LatencyReport | None
    coordinators: list[CoordinatorReport]
    holders: list[HolderReport]
    problems: list[str]


class ReceiverReport(Struct):
    """`state` comes from the latest map; the fields after it come from the active coordinator."""

    id: int
    latitude: float
    longitude: float
    region: str
    state: ReceiverState
    connected: bool
    lagging: bool
    problem: str | None


class RegionCoverage(Struct):
    """`coverage` is the share of the region's roster that contributed to the latest map."""

    region: str
    roster_size: int
    contributor_count: int
    coverage: float | None


class Fleet(Struct):
    """Every configured receiver, as of the map of `frame`."""

    frame: int | None
    roster_size: int
    quorum: int
    contributor_count: int
    quorum_margin: int
    regions: list[RegionCoverage]
    receivers: list[ReceiverReport]
