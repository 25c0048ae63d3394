"""Messages between gateways and coordinators: fleet status and administrative changes."""

from enum import IntEnum
from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Band
from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.traces import TraceQuery, Traces
from spectrum_watch.protocol.versions import VersionGroups

MAX_ATTACHMENT_BYTES = 1 << 20
MAX_CHANGES_PER_FRAME = 8
PAGE_SIZE = 1024
PAGED_FIELDS = "round_trips_ms", "late_shares", "clock_offsets_ms", "fleet_counters"
"""In a `CoordinatorStatus`, these have only one page of PAGE_SIZE receiver ids. The pages take
turns, since encoding or decoding the entries of 10,000 receivers would delay a map."""

ReceiverId = Annotated[int, Meta(ge=0, lt=MAX_RECEIVER_COUNT)]
LevelDb = Annotated[float, Meta(ge=-2000, le=2000)]
QuietLevelSetting = LevelDb | Literal["learn"]


def count_changes_per_frame(band: Band) -> int:
    """Return how many changes one record may carry: one per second of the frame period."""
    return min(max(band.frame_period_ms // 1000, 1), MAX_CHANGES_PER_FRAME)


class RosterAction(IntEnum):
    ADD = 0
    RETIRE = 1
    QUARANTINE = 2
    RELEASE = 3
    DISCARD = 4


class Change(Message, frozen=True, tag=50):
    """Save `attachment` in the map log, and apply `action` from the same frame.

    Only the active coordinator answers. A gateway repeats a change that got no answer, and the
    change is saved at most once.
    """

    request_id: int
    attachment: Annotated[bytes, Meta(max_length=MAX_ATTACHMENT_BYTES)]
    checked_end_frame: int
    """No record before this frame carries the change."""
    action: RosterAction | None = None
    receiver_ids: tuple[ReceiverId, ...] = ()
    id: bytes = b""
    """Equal in every gateway's copy of a client's request. Empty if no other gateway has one."""
    ticket: tuple[int, ...] | None = None
    """From the latest `ChangeTicket`, or empty to ask for one. None if order is irrelevant."""
    quiet_level: QuietLevelSetting | None = None
    max_frame_count: int | None = None
    """A `DISCARD` is refused without it, or if it could close more frames."""
    is_setting: bool = False
    """Whether `attachment` is a signed setting."""
    settings_end_frame: int | None = None
    """The gateway has checked the change, and its token, against the settings before this frame.
    None from release 1.0.0."""


class ChangeTicket(Message, frozen=True, tag=53):
    """The reply to a `Change` without a valid ticket."""

    request_id: int
    ticket: tuple[int, ...]


class ChangeResult(Message, frozen=True, tag=51):
    """Either the saved `frame` at which the change took effect, or why it was refused."""

    request_id: int
    frame: int | None
    error: str | None = None
    affected_frame_count: int | None = None
    """Set if a `DISCARD` was refused only for its `max_frame_count`."""


class ProcessCounters(Struct, array_like=True, frozen=True, gc=False):
    instance: int
    """Identifies the process, as in its `Hello`."""
    counts: dict[str, int]
    """Its events since it started."""


class CoordinatorStatus(Message, frozen=True, tag=52):
    """Sent by every coordinator to every connected gateway each 250 ms."""

    active: bool
    aggregators: list[int]
    """The aggregators that answer this coordinator."""
    connected: Ranges
    """The receivers with a link to any connected aggregator, whether that answers or not."""
    lagging: Ranges
    """Connected receivers that are too slow, or silent, to be waited for."""
    problems: dict[int, str]
    """What is wrong, by receiver id: a full disk, a skewed clock, a duplicate matrix."""
    counters: dict[str, int]
    """This coordinator's events since it started, prefixed with `coordinator_`."""
    slow_aggregators: list[int] = field(default_factory=list)
    """Those whose receivers have moved to their backups."""
    round_trips_ms: dict[int, int] = field(default_factory=dict)
    late_shares: dict[int, float] = field(default_factory=dict)
    """The share of recent maps that exclude the receiver as `late`, unless it is zero."""
    radio_faults: dict[int, str] = field(default_factory=dict)
    """The kind of each faulty radio's fault, by receiver id."""
    clock_offsets_ms: dict[int, int] = field(default_factory=dict)
    """Each radio's clock minus the cluster's."""
    versions: VersionGroups = field(default_factory=dict)
    """Of the connected receivers and of this coordinator's peers."""
    refusals: list[str] = field(default_factory=list)
    """Why this coordinator or its aggregators have no link to a node, or other node lists."""
    fleet_counters: dict[str, ProcessCounters] = field(default_factory=dict)
    """Of the connected aggregators and receivers, by node name, unless a receiver never had any."""
    quiet_level_db: float | None = None
    is_quiet_level_fixed: bool = False
    has_traces: bool = False
    solvers: list[int] = field(default_factory=list)
    """The solvers to which this coordinator can assign frames."""
    slow_solvers: list[int] = field(default_factory=list)
    """The connected solvers that it avoids."""
    page_index: int = 0
    """Of PAGED_FIELDS."""


GatewayToCoordinator = Change | TraceQuery
CoordinatorToGateway = ChangeResult | ChangeTicket | CoordinatorStatus | Traces
