"""Messages of the fusion tree: coordinator, aggregators, receivers.

A tick carries one iteration of every frame in flight. (epoch, tick number, span index) therefore
names one (epoch, frame, iteration), and a reissued query always has a new name.
"""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from spectrum_watch.protocol.control import ReceiverId
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.records import Frame

MAX_SPAN_COUNT = 60

Epoch = tuple[int, int]
SpanMask = Annotated[int, Meta(ge=0, lt=1 << MAX_SPAN_COUNT)]
"""Bit i refers to span i of a tick."""


class Outcome(IntEnum):
    """Why a receiver has no score terms for a span."""

    INVALID = 0
    """The measurement is non-finite or all zero."""
    SKIPPED = 1
    """The radio has moved past the span without a measurement."""
    WAITING = 2
    """No measurement yet. The receiver answers again if one arrives."""
    STORED = 3
    """Every frame of a multi-frame span has a valid measurement."""
    MIXED = 4
    """The frames of a multi-frame span differ."""
    DELAYED = 5
    """Accompanies `WAITING` while the radio is sending, so the measurement may be on its way."""


class Work(Struct, array_like=True, frozen=True, gc=False):
    """The part of a tick that receivers see."""

    clock_frame: Frame
    """The frame in progress by the cluster's clock."""
    saved_end_frame: Frame
    """Every earlier frame has a saved map."""
    frames: Annotated[list[Frame], Meta(max_length=MAX_SPAN_COUNT)]
    """The first spans: single frames, each with a query."""
    queries: bytes
    probes: Annotated[list[tuple[Frame, Frame]], Meta(max_length=MAX_SPAN_COUNT)]
    """The remaining spans: half-open frame ranges that only need an `Outcome`."""

    @property
    def spans(self) -> list[tuple[int, int]]:
        return [(frame, frame + 1) for frame in self.frames] + self.probes


class Tick(Message, frozen=True, tag=20):
    epoch: Epoch
    number: int
    assigned: bytes
    """The receivers to ask. Assignments of different aggregators are disjoint."""
    work: Work
    lagging: bytes = b""
    """The receivers that the coordinator does not wait for."""


class Request(Message, frozen=True, tag=21):
    sequence: int
    """Names the tick on this link, in fewer bytes than (epoch, number)."""
    work: Work


class Answer(Message, frozen=True, omit_defaults=True, tag=22):
    sequence: int
    answered: SpanMask
    payload: bytes
    outcomes: dict[Outcome, SpanMask] | None = None


class Sums(Message, frozen=True, tag=23):
    """The answers that an aggregator received for a tick since its previous `Sums`."""

    epoch: Epoch
    number: int
    sums: list[tuple[int, bytes, bytes]]
    """(span index, contributor bitmap, score sum)."""
    outcomes: list[tuple[int, Outcome, bytes]]
    """(span index, outcome, receiver bitmap)."""
    held_s: Annotated[float, Meta(ge=0)] = 0
    """How long the aggregator held the first of these answers."""


Counters = Annotated[
    dict[Annotated[str, Meta(pattern="^[a-z_]{1,48}$")], Annotated[int, Meta(ge=0, lt=2**48)]],
    Meta(max_length=32),
]


class Health(Message, frozen=True, tag=24):
    """A receiver's state, sent on connection and on change."""

    fingerprint: Annotated[bytes, Meta(max_length=32)] | None
    """None until the radio has supplied a matrix."""
    problem: Annotated[str, Meta(max_length=256)] | None
    counters: Counters


class Poll(Message, frozen=True, tag=25):
    """A coordinator's liveness check. The aggregator answers with `Membership`."""


class Membership(Message, frozen=True, tag=26):
    """Changes since the previous `Membership` on this link. None marks a disconnected receiver."""

    changes: dict[ReceiverId, Health | None]
    counters: Counters


CoordinatorToAggregator = Tick | Poll
AggregatorToCoordinator = Sums | Membership
AggregatorToReceiver = Request
ReceiverToAggregator = Answer | Health
