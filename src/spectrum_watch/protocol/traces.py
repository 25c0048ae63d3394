"""Where each frame's latency went: messages from coordinators to gateways. See docs/tracing.md.

Every time in a `Trace` is read from the monotonic clock of the coordinator that saved the frame.
"""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from spectrum_watch.protocol.framing import Message

MAX_TRACE_COUNT = 256
"""In one message."""

Time = Annotated[float, Meta(gt=-1e15, lt=1e15)]


class Stage(IntEnum):
    ELECTION = 0
    OPENING = 1
    MEASUREMENT = 2
    QUORUM = 3
    STRAGGLERS = 4
    VERIFICATION = 5
    TICK = 6
    FURTHER_ITERATIONS = 7
    EARLIER_FRAME = 8
    STATUS = 9
    SAVE = 10
    DELIVERY = 11


class Span(Struct, array_like=True, gc=False):
    """It lasts until the next one starts. One that starts before its predecessor starts with it."""

    stage: Stage
    started_at: Time
    iteration: int = 0
    awaited: bytes = b""
    """The bitmap of the receivers that were awaited last."""


class Trace(Struct, array_like=True, frozen=True, gc=False):
    frame: int
    end_frame: int
    ended_at: Time
    """When `frame` ended by the cluster's clock. Spans may start earlier."""
    elected_at: Time
    spans: Annotated[list[Span], Meta(min_length=1)]
    blocking_frame: int
    """The frame that an `EARLIER_FRAME` span awaited."""
    saved_at: Time


class TraceQuery(Message, frozen=True, tag=54):
    """Ask for the oldest traces that end after `from_frame`, and no later than `end_frame`."""

    sent_at: float
    from_frame: int
    end_frame: int


class Traces(Message, frozen=True, tag=55):
    sent_at: Time
    """Copied from the query. With `answered_at`, it relates the two monotonic clocks."""
    answered_at: Time
    traces: Annotated[list[bytes], Meta(max_length=MAX_TRACE_COUNT)]
    """Each is an encoded `Trace`."""
