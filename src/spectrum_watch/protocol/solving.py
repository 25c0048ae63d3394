"""Messages between a coordinator and the solvers. See docs/scheduling.md.

An *attempt* solves one frame, or looks up one range of frames, at one solver. Attempts share no
sums, so a frame can have several at once. A coordinator's process never reuses an attempt's id.
"""

from typing import Annotated

from msgspec import Meta, Struct

from spectrum_watch.protocol.deadlines import WAITS
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import Counters, Duration, FrameCount, Number
from spectrum_watch.protocol.records import Frame
from spectrum_watch.protocol.replication import Epoch
from spectrum_watch.protocol.replies import EncodedReplies
from spectrum_watch.protocol.traces import Span, Time


class Pace(Struct, array_like=True, frozen=True):
    """The fleet's progress, and the bitmaps of the receivers that have recently kept pace."""

    round_count: Annotated[float, Meta(ge=0)]
    backlog: bytes
    """Those that a backlog awaits, even if they have no route at present."""
    recovery: bytes
    sending: bytes
    """Those of `recovery` whose radios may still resend a frame."""


class View(Struct, array_like=True, frozen=True):
    """What the leader knows of the fleet. One precedes any `Solve`."""

    epoch: Epoch
    saved_end_frame: Frame
    assignments: dict[Number, bytes]
    """Disjoint receiver bitmaps, by aggregator id."""
    suspects: Annotated[list[bytes], Meta(min_length=len(WAITS), max_length=len(WAITS))]
    """The receivers that each of `WAITS` does not await."""
    pace: Pace
    round_trip_s: Duration
    """The time from a query to nearly all of its answers."""
    path_delay_s: Duration
    """The shortest round trip to the median receiver."""
    is_congested: bool
    """Whether answers queue, so that queries should save CPU time instead of round trips."""
    is_behind: bool
    """Whether the oldest unfinished frame is old, so that no later one gains from early plans."""


class SolverPoll(Message, frozen=True, tag=80):
    """A coordinator's liveness check. The solver answers with `SolverState`."""

    view: View | None
    """None unless the coordinator leads."""


class Solve(Message, frozen=True, tag=81):
    attempt: Number
    frame: Frame
    frame_count: FrameCount
    enabled: bytes
    """The receivers that may contribute."""
    quorum: Annotated[int, Meta(ge=1)]
    end_delay_s: Time | None
    """From now until the frame's end, or None if the frame is old."""
    is_recovery: bool
    accepts_unproven: bool
    hints: list[bytes]
    """Those of `Planned` and `Solved` for the nearest frames, in frame order."""
    profile: Annotated[bytes, Meta(max_length=2048)] | None = None
    """The encoded channels of the first query, if that is to be a covariance query."""


class Cancel(Message, frozen=True, tag=82):
    attempt: Number


class SolverState(Message, frozen=True, tag=83):
    sent_at: Time
    silences_s: dict[Number, Duration]
    """For how long each connected aggregator has owed an answer, by its id."""
    counters: Counters
    solved_frames: list[Frame]
    """The unsaved frames whose results it could give a new leader at once."""
    echo_delay_s: Duration = 0.0
    """How long the slowest aggregator's latest echo of `Orders.sent_at` took to be read."""


class Planned(Message, frozen=True, tag=84):
    """The attempt has planned its second query, or has regained a quorum."""

    attempt: Number
    contributors: bytes
    hint: bytes
    """The encoded `Occupancy` that it expects, if it has a new one."""


class NoQuorum(Message, frozen=True, tag=85):
    """Sent at each change while a quorum is overdue or unexpected. The attempt goes on."""

    attempt: Number
    replies: EncodedReplies
    is_overdue: bool
    is_timed_out: bool = False
    """Whether the pending receivers have had the task for `RECOVERY_ROUND_COUNT` rounds."""


class Solved(Message, frozen=True, tag=86):
    """A second one follows if the missing receivers answer before the frame is saved."""

    attempt: Number
    replies: EncodedReplies
    occupancy: bytes
    hint: bytes
    """`occupancy` without the parts that no planner reads."""
    iteration_count: Annotated[int, Meta(ge=1)]
    spans: list[Span]
    """By the clock of `SolverState.sent_at`."""


CoordinatorToSolver = SolverPoll | Solve | Cancel
SolverToCoordinator = SolverState | Planned | NoQuorum | Solved
