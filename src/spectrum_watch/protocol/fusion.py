"""Messages on the aggregators' links. See docs/scheduling.md.

A task is one iteration of one frame, or one range query. Its id is never reused on a link, so an
answer to an abandoned attempt cannot enter another attempt's sum.
"""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from spectrum_watch.protocol.control import ReceiverId
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.levels import LevelAnswer, LevelQuery, LevelRequest, LevelSummary
from spectrum_watch.protocol.records import FRAME_LIMIT, Frame, FrameRanges
from spectrum_watch.protocol.replication import Epoch, Seconds

MAX_TASK_COUNT = 64
MAX_OPEN_RANGE_COUNT = 256
"""In one message."""
EARLY_REPORT_FRACTION = 0.85
"""Of the awaited receivers, whose answers are enough to plan the next query."""
ACKNOWLEDGEMENT_BUDGET_FRACTION = 0.25
"""A solver gets `Sums` within this share of the latency budget after `Orders`, even empty ones."""

NUMBER_LIMIT = 2**62
Number = Annotated[int, Meta(ge=0, lt=NUMBER_LIMIT)]
FrameCount = Annotated[int, Meta(ge=1, lt=FRAME_LIMIT)]
Duration = Annotated[float, Meta(ge=0, le=1e9)]

DELAY_FIELDS = [("id", "<u2"), ("sample_ms", "<u2"), ("delay_ms", "<u2")]
"""A link's latest time from a task to its answer, and the greater of that and the age of its oldest
unanswered task."""


class Outcome(IntEnum):
    """Why a receiver has no score terms for a task."""

    INVALID = 0
    """The measurement is non-finite, all zero or a repetition, or arrived before its frame."""
    SKIPPED = 1
    """The receiver will never have a measurement."""
    WAITING = 2
    """No measurement yet, and the radio is silent."""
    STORED = 3
    """Every frame of a range has a valid, proven measurement."""
    MIXED = 4
    """The frames of a range differ."""
    DELAYED = 5
    """No measurement yet, and the radio is reconnecting or far behind."""
    IMMINENT = 6
    """No measurement yet, but the radio is near enough to this frame to be waited for."""
    UNPROVEN = 7
    """Every frame has a valid measurement, which may have arrived before the frame began."""


PROVISIONAL_OUTCOMES = frozenset({Outcome.WAITING, Outcome.DELAYED, Outcome.IMMINENT})
"""After one of these, a receiver answers a live frame's task again when its radio gets there."""


class Task(Struct, array_like=True, frozen=True, gc=False, omit_defaults=True):
    id: Number
    frame_offset: Annotated[int, Meta(gt=-FRAME_LIMIT, lt=FRAME_LIMIT)]
    """The first frame minus `Progress.saved_end_frame`. It is negative for a frame in recovery."""
    query: bytes
    """Empty for a range query, which only asks for an `Outcome`."""
    frame_count: FrameCount = 1
    accepts_unproven: bool = False
    """Whether `query` is to be answered where the outcome would be `UNPROVEN`."""

    @property
    def is_live(self) -> bool:
        """Whether a receiver holds the task until it has the measurement or the frame is saved."""
        return self.frame_offset >= 0 and self.frame_count == 1


class Progress(Struct, array_like=True, frozen=True, gc=False):
    clock_time_ms: Number
    """Unix time by the cluster's clock."""
    saved_end_frame: Frame
    """Every earlier frame has a saved record."""
    unclosed_frame_count: Frame
    """How far before `saved_end_frame` the first frame lies that may still be recovered."""


class Order(Struct, array_like=True, frozen=True, gc=False):
    """Asks an aggregator for one task's sum. A task may be ordered again, for other receivers."""

    task_id: Number
    first_task_id: Number
    """That of the attempt's first iteration. Later iterations have higher ids."""
    frame: Frame
    frame_count: FrameCount
    query: bytes
    receivers: bytes
    report_delay_s: Duration
    """How long the aggregator may hold answers."""
    is_recovery: bool = False
    accepts_unproven: bool = False
    is_hurried: bool = False
    """Whether a first task is reported early, and a later one is sent before the next tick."""
    preview_fraction: Annotated[float, Meta(gt=0, le=1)] = 1.0
    """A hurried later task is reported as soon as this fraction of its receivers have answered."""
    is_urgent: bool = False
    """Whether all but the fastest links get it before the next tick, so that another can follow."""


class Orders(Message, frozen=True, tag=20):
    """From a solver. The aggregator applies the fields in this order, and soon sends `Sums`."""

    epoch: Epoch
    withdrawn: bytes
    """The receivers that have moved. `Sums` returns those that earlier orders still await."""
    orders: list[Order]
    closed: list[Number]
    """The `first_task_id` of each attempt that needs no further answer."""
    generation: Number = 0
    """A new value closes all of this solver's earlier orders."""
    sent_at: float | None = None
    """By the solver's monotonic clock."""


class Request(Message, frozen=True, tag=21):
    sequence: Number
    progress: Progress
    tasks: Annotated[list[Task], Meta(max_length=MAX_TASK_COUNT)]


class Answer(Message, frozen=True, omit_defaults=True, tag=22):
    sequence: Number
    """The latest request read from this link. It returns the credits of all up to it."""
    payloads: dict[Number, bytes]
    """By task id, as are the outcomes."""
    outcomes: dict[Number, Outcome] | None = None


class Sums(Message, frozen=True, tag=23):
    """Answers that an aggregator has not reported before."""

    sums: list[tuple[Number, bytes, bytes]]
    """(task id, contributor bitmap, score sum)."""
    outcomes: list[tuple[Number, Outcome, bytes]]
    """(task id, outcome, receiver bitmap)."""
    returned: list[tuple[Number, bytes]]
    """(task id, bitmap of the receivers that this aggregator can no longer ask)."""
    generation: Number = 0
    orders_sent_at: float | None = None
    """These two are those of the latest `Orders`. Release 1.0.0 does not send the second."""


Counters = Annotated[
    dict[Annotated[str, Meta(pattern="^[a-z_]{1,48}$")], Annotated[int, Meta(ge=0, lt=2**48)]],
    Meta(max_length=32),
]
Fingerprint = Annotated[bytes, Meta(max_length=128)]
FingerprintRanges = Annotated[tuple[tuple[Frame, Frame, Fingerprint], ...], Meta(max_length=64)]


class ClockReading(Struct, array_like=True, frozen=True, gc=False):
    unix_time: Annotated[float, Meta(ge=0, le=1e12)]
    """When the message was sent. The upper bound exceeds that of `Health.unix_time`."""
    clock_count: Annotated[int, Meta(ge=1, lt=2**31)] = 1
    """Of how many nodes' clocks `unix_time` is the median."""


class Health(Message, frozen=True, tag=24):
    """A receiver's state, sent on connection, on change, and to refresh `unix_time`."""

    fingerprint: Fingerprint | None
    """None until the radio has supplied a matrix."""
    problem: Annotated[str, Meta(max_length=256)] | None
    counters: Counters
    is_radio_sending: bool = False
    clock_offset_ms: Annotated[int, Meta(gt=-(2**62), lt=2**62)] | None = None
    radio_condition: Annotated[str, Meta(max_length=32)] | None = None
    package_version: Annotated[str, Meta(max_length=64)] = ""
    """Set by the aggregator, from the receiver's `Hello`."""
    previous_fingerprints: FingerprintRanges = ()
    """(first frame, end frame, fingerprint) of the open frames measured with an earlier matrix."""
    unix_time: Seconds | None = None
    """The later of the wall clock and the newest measurement's end. Aggregators remove it."""
    is_radio_connected: bool = False
    is_radio_invalid: bool = False
    """None of the measurements in the latest group commit that had any was valid."""
    idle_radio_end_frame: int = 0
    """The first frame that the radio has neither sent nor skipped, or 0 while it is sending."""
    instance: int = 0
    """Identifies the process that `counters` belong to. Set like `package_version`."""


class Assignment(Struct, array_like=True, frozen=True, gc=False):
    """What an aggregator needs from the leader to send requests."""

    epoch: Epoch
    clock_time: Seconds
    saved_end_frame: Frame
    closed_end_frame: Frame
    """No earlier frame can still get a map."""
    assigned: bytes
    """This aggregator's receivers. Those of different aggregators are disjoint."""
    probed: bytes
    """The receivers that return to this aggregator once their links are fast."""
    suspects: bytes
    """The receivers that no live frame waits for."""
    phase: Annotated[float, Meta(ge=0, le=1)] = 0.0
    """Differs between the aggregators, so that their receivers do not wake together."""


class Poll(Message, frozen=True, tag=25):
    """A coordinator's liveness check. The aggregator answers with `Membership`."""

    sent_at: Duration
    membership_count: Number = 0
    """How many `Membership` messages the coordinator has applied from this link."""
    assignment: Assignment | None = None
    """None unless the coordinator leads."""


class Membership(Message, frozen=True, tag=26):
    """Changes since the previous `Membership` on this link."""

    changes: dict[ReceiverId, Health | None]
    """None marks a disconnected receiver."""
    counters: Counters
    poll_sent_at: Duration | None
    """That of the `Poll` which this message answers, if any."""
    delays: bytes = b""
    """An array of `DELAY_FIELDS` for the assigned and probed links. Only the leader gets it."""
    is_congested: bool = False
    """Whether answers have recently queued although the links skip ticks."""
    refusal: Annotated[str, Meta(max_length=512)] | None = None
    """Why the aggregator currently refuses one of its peers, or which have other node lists."""
    path_delay_s: Duration = 0.0
    """The median of the receiver links' shortest recent round trips."""
    clock: ClockReading | None = None
    """Of the aggregator and its receivers."""
    pacing_wait_s: Duration = 0.0
    """The median of the waits for a tick that `delays` include."""


class OpenFrames(Message, frozen=True, tag=27):
    """From `start_frame` up to `end_frame`, only the frames of `ranges` may still get a map.

    It follows from saved records, so it stays true in whatever order it arrives.
    """

    start_frame: Frame
    end_frame: Frame
    ranges: Annotated[FrameRanges, Meta(max_length=MAX_OPEN_RANGE_COUNT)]


class ClockProbe(Message, frozen=True, tag=28):
    """A receiver's query for the cluster's time. Its aggregator forwards it to the leader."""

    receiver_id: ReceiverId
    sent_at: float


class ClockReply(Message, frozen=True, tag=29):
    """`clock_time_ms` was read after `probe` was sent, which bounds the time from above."""

    probe: ClockProbe
    clock_time_ms: Number
    is_disputed: bool = False
    """Half of the other nodes' clocks are ahead of it, so it shows no stored frame to be early."""


CoordinatorToAggregator = ClockReply | Poll | LevelQuery | OpenFrames
AggregatorToCoordinator = ClockProbe | Membership | LevelSummary
SolverToAggregator = Orders
AggregatorToSolver = Sums
AggregatorToReceiver = Request | ClockReply | LevelRequest | OpenFrames
ReceiverToAggregator = Answer | ClockProbe | Health | LevelAnswer
