"""The state of the cluster and its receivers, and changes to the roster."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field

from spectrum_watch.api.access import SettingChange
from spectrum_watch.api.maps import ExclusionReason, MapMethod, MapStatus
from spectrum_watch.api.selection import Interval
from spectrum_watch.api.sites import SiteChangeSummary
from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Band
from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.control import LevelDb
from spectrum_watch.protocol.records import FRAME_LIMIT, FrameRanges

ReceiverState = Literal["contributing", "unknown", "retired"] | ExclusionReason
MeasurementFate = Literal["used", "frame_insufficient", "not_on_roster"] | ExclusionReason
RosterActionName = Literal["add", "retire", "quarantine", "release", "discard"]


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
    `first_frame` never changes. `oldest_frame` is later once the log has been truncated.
    `awaiting_recovery` has the `insufficient` frames that may still get a recovered map.
    `often_late_receivers` missed at least a tenth of the recent maps, and `slow_aggregators` have
    lost their receivers to their backups. The active coordinator assigns frames to
    `usable_solvers`, and avoids `slow_solvers`.
    `detection_limit_db` is the latest map's. `quiet_level_db` is the active coordinator's, or null
    until it is learned; `is_quiet_level_fixed` if an operator has set it.
    `versions` has the ids of the connected nodes, by package version and role.
    """

    cluster_id: str
    gateway: int
    serving: bool
    band: Band
    first_frame: int
    oldest_frame: int = 0
    last_saved_frame: int | None
    last_saved_time: str | None
    last_map_status: MapStatus | None
    last_map_method: MapMethod | None = None
    detection_limit_db: float | None = None
    quiet_level_db: float | None = None
    is_quiet_level_fixed: bool = False
    last_indexed_frame: int | None
    awaiting_recovery: FrameRanges
    awaiting_recovery_count: int
    uncovered_regions: list[str]
    active_coordinator: int | None
    connected_aggregator_count: int
    connected_aggregators: list[int] = field(default_factory=list)
    slow_aggregators: list[int]
    usable_solvers: list[int] = field(default_factory=list)
    slow_solvers: list[int] = field(default_factory=list)
    connected_receiver_count: int
    often_late_receivers: Ranges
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


class ReceiverReport(Struct, gc=False):
    """`state` comes from the latest map; the fields after it come from the active coordinator.

    `late_share` is the share of the recent maps that excluded the receiver as `late`.
    """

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
    round_trip_ms: int | None = None
    late_share: float = 0.0


class RegionCoverage(Struct):
    """`coverage` is the share of the region's roster that contributed to the latest map.

    `round_trip_ms` is the median over its receivers, and `late_share` the mean.
    """

    region: str
    roster_size: int
    contributor_count: int
    coverage: float | None
    round_trip_ms: int | None = None
    late_share: float = 0.0


class Fleet(Struct):
    """Every configured receiver, as of the map of `frame`, which can be old unless `serving`.

    Unless `sites_from_log`, the index is catching up, and the sites are those in `cluster.toml`.
    """

    frame: int | None
    roster_size: int
    quorum: int
    contributor_count: int
    quorum_margin: int
    regions: list[RegionCoverage]
    receivers: list[ReceiverReport]
    serving: bool
    sites_from_log: bool = False


class MeasurementSpan(Interval):
    fate: MeasurementFate


class ReceiverHistory(Struct):
    """What became of one receiver's measurements. `frame_counts` covers the whole `interval`.

    `frame_insufficient` means that it answered but too few others did. If `spans` is cut short,
    repeat the query from `next_frame`, or up to it with `order=desc`.
    `recovered_frame_counts` has its fates in recovered maps.
    """

    receiver_id: int
    interval: Interval
    frame_counts: dict[MeasurementFate, int]
    spans: list[MeasurementSpan]
    next_frame: int | None
    recovered_frame_counts: dict[MeasurementFate, int]


class RosterChange(Struct, forbid_unknown_fields=True):
    """`max_frame_count` is for `discard`, which is refused without it or if it could close more."""

    action: RosterActionName
    receiver_ids: Annotated[
        list[Annotated[int, Meta(ge=0)]], Meta(min_length=1, max_length=MAX_RECEIVER_COUNT)
    ]
    reason: Annotated[str, Meta(max_length=1000)] = ""
    max_frame_count: Annotated[int, Meta(ge=0, le=FRAME_LIMIT)] | UnsetType = UNSET


class DiscardRefusal(Struct):
    """The body of status 409 for a `discard` whose `max_frame_count` is absent or too low.

    `frame_count` frames await recovery and have any of the receivers in their rosters. The change
    would close those of them that have no quorum of other receivers.
    """

    detail: str
    frame_count: int


class QuietLevelChange(Struct, forbid_unknown_fields=True):
    """`level_db` has the unit of `detection_limit_db`. Null has the level learned again."""

    level_db: LevelDb | None
    reason: Annotated[str, Meta(max_length=1000)] = ""


class SavedChange(Struct):
    """An administrative change that the log carries at `frame`.

    Either `licence_count` or one `_change` field is set. `author` is the name of the admin token.
    """

    frame: int
    time: str
    roster_change: RosterChange | None = None
    licence_count: int | None = None
    author: str = ""
    site_change: SiteChangeSummary | None = None
    quiet_level_change: QuietLevelChange | None = None
    setting_change: SettingChange | None = None
    retention_change: str | None = None


class RegionAssignment(Struct):
    """`regions` is by receiver id. Other receivers keep theirs."""

    from_frame: int
    regions: dict[int, str]


class RegionHistory(Struct):
    """The receivers' regions over time, oldest first. The first item has `from_frame` 0."""

    assignments: list[RegionAssignment]


class ChangeList(Struct):
    """The latest changes, oldest first."""

    changes: list[SavedChange]
