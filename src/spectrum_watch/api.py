"""The JSON objects of the HTTP API, shared by the gateway and its clients.

Frame ranges are half-open, receiver id ranges are inclusive, and times are RFC 3339 in UTC. Later
versions may add fields, so decoders ignore unknown ones.
"""

from collections.abc import Iterator, Sequence
from datetime import datetime
from functools import cache
from typing import Annotated, Literal, cast

from msgspec import Meta, Struct

from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Band
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.records import Exclusion, FrameRanges, MapRecord, Status

FROM_FRAME_HEADER = "spectrum-from-frame"
"""The response header that names a stream's first frame."""
MAX_LIST_SIZE = 10_000
"""The most emissions or alerts in a page."""

MapStatus = Literal["ok", "saturated", "insufficient"]
ExclusionReason = Literal["offline", "late", "no_measurement", "invalid", "quarantined"]
ReceiverState = Literal["contributing", "unknown", "retired"] | ExclusionReason
MeasurementFate = Literal["used", "frame_insufficient", "not_on_roster"] | ExclusionReason
RosterActionName = Literal["add", "retire", "quarantine", "release"]
Verdict = Literal["active", "idle", "unknown"]
ExportFormat = Literal["csv", "jsonl", "sigmf", "evidence"]

STATUS_NAMES = {status: cast(MapStatus, status.name.lower()) for status in Status}
REASON_NAMES = {reason: cast(ExclusionReason, reason.name.lower()) for reason in Exclusion}


def count_ids(ranges: Ranges) -> int:
    return sum(last - first + 1 for first, last in ranges)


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
        )


class MapPage(Struct):
    """Consecutive maps. `next_frame` is the first frame not returned."""

    maps: list[OccupancyMap]
    next_frame: int


class RecoveredMap(OccupancyMap, frozen=True, gc=False):
    """The map of an `insufficient` frame. The record at `log_frame` holds it, and has `hash`."""

    log_frame: int


class RecoveredMapPage(Struct):
    """Recovered maps by frame. `next_frame` is the first frame not searched or not returned."""

    maps: list[RecoveredMap]
    next_frame: int


class ErrorBody(Struct):
    """The body of every 4xx and 5xx response."""

    detail: str


class HolderReport(Struct):
    """A record holder. `days_until_full` extrapolates its median growth over the last hour."""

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
    `awaiting_recovery` has the `insufficient` frames that may still get a recovered map.
    `versions` has the ids of the connected nodes, by package version and role.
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
    awaiting_recovery: FrameRanges
    awaiting_recovery_count: int
    uncovered_regions: list[str]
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
    versions: dict[str, dict[str, Ranges]]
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
    radio_fault: str | None = None
    clock_offset_ms: int | None = None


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


class Interval(Struct):
    """The frames that an answer covers: those requested, clipped to the saved log."""

    from_frame: int
    to_frame: int
    from_time: str
    to_time: str


class Observation(Struct):
    """How much of an interval the maps show. A recovered map counts under its own status.

    A region is uncovered in a map if under half of its roster contributed. `partial_count` `ok`
    maps have such a region; `uncovered_regions` counts maps per region. `stale_s` is the age of
    the latest map, if that is overdue and the query reaches beyond it.
    """

    frame_counts: dict[MapStatus, int]
    recovered_count: int
    awaiting_recovery_count: int
    partial_count: int
    uncovered_regions: dict[str, int]
    stale_s: float | None


def describe_interval(band: Band, frames: range) -> Interval:
    start, stop = frames.start, frames.stop
    return Interval(start, stop, band.format_time(start), band.format_time(stop))


class ChannelRange(Struct):
    """Channels `first_channel` to `last_channel` inclusive, which span `[low_hz, high_hz)`."""

    first_channel: int
    last_channel: int
    low_hz: float
    high_hz: float


@cache
def compute_edges_hz(band: Band) -> Sequence[float]:
    """Return each channel's lower edge, then the band's upper edge."""
    return [band.start_hz + edge * band.channel_width_hz for edge in range(band.channel_count + 1)]


def describe_channels(band: Band, channels: range) -> ChannelRange:
    edges_hz = compute_edges_hz(band)
    return ChannelRange(
        channels.start, channels.stop - 1, edges_hz[channels.start], edges_hz[channels.stop]
    )


class Occupancy(Struct, gc=False):
    """Counts of samples, a sample being one channel in one frame.

    A sample is observed if its map is `ok` with every region covered, or `saturated` and lists it.
    `occupancy` is occupied / observed, or null if none was observed; `coverage` is observed / all.
    `ok` maps with an uncovered region are counted apart, and `partial_occupancy` is a lower bound.
    """

    occupied_count: int
    observed_count: int
    occupancy: float | None
    coverage: float
    partial_occupied_count: int
    partial_occupancy: float | None


class PeriodOccupancy(Occupancy, gc=False):
    from_frame: int
    to_frame: int
    from_time: str


class ChannelOccupancy(Occupancy, gc=False):
    channel: int
    centre_hz: float


class OccupancyReport(Struct):
    """`band` is the band occupancy (FBO) of the selected channels, `channels` each one's (FCO).

    `periods` are aligned to UTC and clipped to `interval`. `busy_hour` is the earliest run of 60
    whole UTC minutes with the most occupied samples, or null if the interval has no occupied one.
    """

    interval: Interval
    channel_range: ChannelRange
    frame_counts: dict[MapStatus, int]
    detection_rule: str
    band: Occupancy
    busy_hour: PeriodOccupancy | None
    period_minutes: int
    periods: list[PeriodOccupancy]
    channels: list[ChannelOccupancy]
    observation: Observation


class ReceiverLevel(Struct, gc=False):
    """The mean of x² per channel in y = A x, in dB, plus the receiver's calibration."""

    id: int
    level_db: float
    calibrated: bool
    latitude: float
    longitude: float
    region: str


class Position(Struct, gc=False):
    """An ellipse that holds the emitter with 90% probability. Bearings are clockwise from north."""

    latitude: float
    longitude: float
    semi_major_km: float
    semi_minor_km: float
    bearing_degrees: float


class Origin(Struct, gc=False):
    """The strongest `receivers` of an emission, the `region` of the strongest, and its position.

    Exactly one of `position` and `unknown_reason` is null.
    """

    receivers: list[ReceiverLevel]
    region: str | None
    sample_count: int
    position: Position | None
    unknown_reason: (
        Literal["not_measured", "too_few_receivers", "geometry", "no_single_source"] | None
    )


class Emission(Struct, gc=False):
    """Adjacent channels with the same first and last listing, and no map that shows one idle.

    `id` is `START_FRAME-FIRST_CHANNEL`. `gap_frame_count` frames inside it were not observable.
    An edge is uncertain if the frame beyond it was not observable, or is not yet saved.
    """

    id: str
    start_frame: int
    end_frame: int
    start_time: str
    end_time: str
    duration_s: float
    first_channel: int
    last_channel: int
    low_hz: float
    high_hz: float
    bandwidth_hz: float
    peak_score: float
    gap_frame_count: int
    start_uncertain: bool
    end_uncertain: bool
    ongoing: bool
    origin: Origin | None = None


class EmissionPage(Struct):
    """Emissions that overlap the query, by start. Only a null `next_cursor` marks the end."""

    interval: Interval
    emissions: list[Emission]
    next_cursor: str | None
    observation: Observation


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


class Activity(Struct):
    """`active`: a map lists one of the channels. `idle`: none does, and all were observed.

    `emissions` are the first few, and `next_cursor` continues them at `/v1/emissions`. `licences`
    cover a channel at the time asked about.
    """

    verdict: Verdict
    interval: Interval
    channel_range: ChannelRange
    frame_counts: dict[MapStatus, int]
    samples: Occupancy
    emissions: list[Emission]
    licences: list[Licence]
    next_cursor: str | None
    observation: Observation


class Alert(Struct, gc=False):
    """The first frame in which an emission was listed while no licence covered all its channels.

    `id` is `LOG_FRAME-NUMBER`, the same on every gateway. `log_frame` is `frame`, unless the map is
    a `recovered` one. `emission_id`, the channels and the peak `score` are as of `frame`.
    """

    id: str
    frame: int
    time: str
    emission_id: str
    first_channel: int
    last_channel: int
    low_hz: float
    high_hz: float
    unlicensed_channels: list[int]
    score: float
    recovered: bool
    log_frame: int
    outside_licence_area: bool = False
    origin: Origin | None = None


class AlertPage(Struct):
    """Alerts in log order. Only a null `next_cursor` marks the end."""

    interval: Interval
    alerts: list[Alert]
    next_cursor: str | None
    observation: Observation


IncidentState = Literal["new", "acknowledged", "suppressed"]
IncidentActionName = Literal["acknowledge", "annotate", "suppress", "reopen"]
IncidentSort = Literal["start", "end", "duration", "frequency", "score", "alerts"]
ACTION_STATES: dict[IncidentActionName, IncidentState] = {
    "acknowledge": "acknowledged",
    "suppress": "suppressed",
    "reopen": "new",
}


class IncidentSettings(Struct, forbid_unknown_fields=True):
    """An incident ends once its channels have been idle for `hold_s`."""

    hold_s: Annotated[float, Meta(gt=0, le=86_400)]


class IncidentAction(Struct, forbid_unknown_fields=True):
    """With `duration_s`, `suppress` also applies to new incidents within the same channels."""

    action: IncidentActionName
    note: Annotated[str, Meta(max_length=4000)] = ""
    duration_s: Annotated[float, Meta(gt=0, le=366 * 86_400)] | None = None

    def __post_init__(self) -> None:
        if self.action == "annotate" and not self.note.strip():
            raise InputError("annotate needs a note")
        if self.action != "suppress" and self.duration_s is not None:
            raise InputError(f"duration_s applies to suppress, not to {self.action}")


class SavedIncidentAction(Struct):
    """`author` is the name of the token that sent the action."""

    frame: int
    time: str
    author: str
    action: IncidentActionName
    note: str


class Incident(Struct):
    """Alerts on the same channels, each within the hold time of an earlier one's emission.

    `id` is that of its first alert. It was listed in `active_frame_count` maps, and is `ongoing`
    until the hold time has passed. `recovered` means that one of those maps is a recovered one.
    """

    id: str
    start_frame: int
    end_frame: int
    start_time: str
    end_time: str
    duration_s: float
    first_channel: int
    last_channel: int
    low_hz: float
    high_hz: float
    peak_score: float
    alert_count: int
    active_frame_count: int
    ongoing: bool
    recovered: bool
    state: IncidentState
    suppressed_until: str | None
    suppressed_by: str | None
    actions: list[SavedIncidentAction]
    origin: Origin | None = None


class IncidentPage(Struct):
    """`total_count` incidents match the query. There are none until `licences_loaded`."""

    interval: Interval
    observation: Observation
    incidents: list[Incident]
    total_count: int
    next_cursor: str | None
    hold_s: float
    licences_loaded: bool


class MeasurementSpan(Interval):
    fate: MeasurementFate


class ReceiverHistory(Struct):
    """What became of one receiver's measurements. `frame_counts` covers the whole `interval`.

    `frame_insufficient` means that it answered but too few others did. If `spans` is cut short,
    repeat the query from `next_frame`. `recovered_frame_counts` has its fates in recovered maps.
    """

    receiver_id: int
    interval: Interval
    frame_counts: dict[MeasurementFate, int]
    spans: list[MeasurementSpan]
    next_frame: int | None
    recovered_frame_counts: dict[MeasurementFate, int]


class Waterfall(Struct):
    """A grid with the oldest row first. Row `r` covers `[row_frames[r], row_frames[r + 1])`.

    `cells` holds one byte per cell, row by row: the highest occupancy among the cell's channels,
    times 255, rounded up. So 0 means that no map lists any of them, which shows them idle only
    in the row's `ok` frames that are not partial. `Observation` defines the counts.
    """

    interval: Interval
    channel_range: ChannelRange
    row_duration_ms: int
    channels_per_column: int
    row_count: int
    column_count: int
    row_frames: list[int]
    ok_counts: list[int]
    saturated_counts: list[int]
    insufficient_counts: list[int]
    cells: bytes
    partial_counts: list[int]
    recovered_counts: list[int]


class RosterChange(Struct, forbid_unknown_fields=True):
    action: RosterActionName
    receiver_ids: Annotated[
        list[Annotated[int, Meta(ge=0)]], Meta(min_length=1, max_length=MAX_RECEIVER_COUNT)
    ]
    reason: Annotated[str, Meta(max_length=1000)] = ""


class SavedChange(Struct):
    """An administrative change that the log carries at `frame`.

    Either `roster_change` or `licence_count` is set. `author` is the name of the admin token.
    """

    frame: int
    time: str
    roster_change: RosterChange | None = None
    licence_count: int | None = None
    author: str = ""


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


class ChangeList(Struct):
    """The latest changes, oldest first."""

    changes: list[SavedChange]
