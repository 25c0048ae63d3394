"""Where each frame's latency went: messages from coordinators to gateways. See docs/tracing.md.

Every time in a `Trace` is by the monotonic clock of the coordinator that saved the frame.
"""

from bisect import bisect_left
from collections.abc import Iterator
from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct, field

from spectrum_watch.protocol.bitmaps import encode_bitmap
from spectrum_watch.protocol.framing import Message

MAX_BATCH_COUNT = 8
"""In one message."""
MAX_SPAN_COUNT = 64
"""From then on, the stages of all further iterations are one `FURTHER_ITERATIONS` span."""
BUCKET_BOUNDS_S = (0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0)
BUCKET_COUNT = len(BUCKET_BOUNDS_S) + 1

Time = Annotated[float, Meta(gt=-1e15, lt=1e15)]


class Stage(IntEnum):
    ELECTION = 0
    OPENING = 1
    MEASUREMENT = 2
    QUORUM = 3
    STRAGGLERS = 4
    VERIFICATION = 5
    FURTHER_ITERATIONS = 6
    EARLIER_FRAME = 7
    STATUS = 8
    SAVE = 9
    DELIVERY = 10


class Span(Struct, array_like=True, gc=False):
    """It lasts until the next one starts. One that starts before its predecessor starts with it."""

    stage: Stage
    started_at: Time
    iteration: int = 0
    awaited: bytes = b""
    """The bitmap of the receivers that were awaited last."""


class Timeline:
    __slots__ = ("awaited", "spans")

    def __init__(self) -> None:
        self.spans: list[Span] = []
        self.awaited = 0
        """The receivers that the last span awaits. The caller sets it."""

    def enter_stage(self, stage: Stage, time: float, iteration: int = 0) -> None:
        spans = self.spans
        if spans:
            last = spans[-1]
            if len(spans) >= MAX_SPAN_COUNT and iteration:
                stage, iteration = Stage.FURTHER_ITERATIONS, 0
            if last.stage is stage and last.iteration == iteration:
                return
            if self.awaited:
                last.awaited, self.awaited = encode_bitmap(self.awaited), 0
        spans.append(Span(stage, time, iteration))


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

    def measure_spans(self, ended_at: float) -> Iterator[tuple[Span, float]]:
        """Yield each span that lasted beyond `ended_at`, with its duration from then."""
        span, time = _ELECTION, ended_at
        opening, end = Span(_OPENING, self.elected_at), Span(_OPENING, self.saved_at)
        for following in opening, *self.spans, end:
            if following.started_at > time:
                yield span, following.started_at - time
                time = following.started_at
            span = following


_ELECTION, _OPENING = Span(Stage.ELECTION, 0.0), Stage.OPENING


class Histograms(Struct, array_like=True):
    """Of each trace's total time in a stage, if it had any."""

    counts: dict[Annotated[int, Meta(ge=0, lt=len(Stage) * BUCKET_COUNT)], int] = field(
        default_factory=dict
    )
    """By `stage * BUCKET_COUNT + bucket`. They are not cumulative."""
    sums_s: dict[Stage, float] = field(default_factory=dict)

    def add_samples(self, stage: Stage, durations_s: list[float]) -> None:
        counts, first_key = self.counts, stage * BUCKET_COUNT
        for duration_s in durations_s:
            key = first_key + bisect_left(BUCKET_BOUNDS_S, duration_s)
            counts[key] = counts.get(key, 0) + 1
        self.sums_s[stage] = self.sums_s.get(stage, 0.0) + sum(durations_s)

    def add_histograms(self, other: "Histograms") -> None:
        for key, count in other.counts.items():
            self.counts[key] = self.counts.get(key, 0) + count
        for stage, sum_s in other.sums_s.items():
            self.sums_s[stage] = self.sums_s.get(stage, 0.0) + sum_s

    def list_counts(self, stage: Stage) -> list[int]:
        return [self.counts.get(stage * BUCKET_COUNT + key, 0) for key in range(BUCKET_COUNT)]


class Batch(Struct, array_like=True, frozen=True):
    """The traces of consecutive frames. A gateway decodes `data` only for a request."""

    frame: int
    saves: Annotated[list[tuple[int, Time]], Meta(min_length=1)]
    """Each trace's `end_frame` and `saved_at`."""
    histograms: Histograms
    data: bytes
    """The encoded `list[Trace]`."""

    @property
    def end_frame(self) -> int:
        return self.saves[-1][0]


class TraceQuery(Message, frozen=True, tag=54):
    """Ask for the oldest batches from `from_frame` on. The reply comes with the next status."""

    sent_at: float
    from_frame: int


class Traces(Message, frozen=True, tag=55):
    sent_at: Time
    """Copied from the query. With the next two times, it relates the two monotonic clocks."""
    received_at: Time
    answered_at: Time
    batches: Annotated[list[Batch], Meta(max_length=MAX_BATCH_COUNT)]
