"""The traces of recent frames, fetched from the coordinators that saved them. No I/O."""

import math
from bisect import bisect_left, bisect_right, insort
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from operator import attrgetter, itemgetter
from typing import NamedTuple

import msgspec

from spectrum_watch.api import STAGE_NAMES, FrameTrace, TraceSpan
from spectrum_watch.configuration import Configuration
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import convert_to_ranges, decode_bitmap
from spectrum_watch.protocol.traces import Span, Stage, Trace, TraceQuery, Traces
from spectrum_watch.replication.cluster_clock import MAX_DRIFT

MAX_RETAINED_BYTES = 16 << 20
ENTRY_OVERHEAD_BYTES = 200
MAX_ARRIVAL_COUNT = 2048
CLOCK_SAMPLE_COUNT = 8
BUCKET_BOUNDS_S = (0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0)

_decode = msgspec.msgpack.Decoder(Trace).decode


class _Entry(NamedTuple):
    frame: int
    data: bytes
    coordinator: int
    delivery_s: float
    delivery_error_s: float | None


@dataclass(slots=True)
class Histogram:
    counts: list[int] = field(default_factory=lambda: [0] * (len(BUCKET_BOUNDS_S) + 1))
    """By bucket, not cumulative. The last one has no bound."""
    sum_s: float = 0.0


@dataclass(slots=True)
class _Source:
    """One connection to a coordinator. The next may be to a machine that has rebooted."""

    end_frame: int = 0
    is_queried: bool = False
    samples: deque[tuple[float, float, float]] = field(
        default_factory=lambda: deque(maxlen=CLOCK_SAMPLE_COUNT)
    )
    """(half the round trip, the coordinator's clock minus this one, the time of the reply)."""


class TraceStore:
    def __init__(self, configuration: Configuration) -> None:
        self._frame_period_s = configuration.band.frame_period_ms / 1000
        self._budget_ms = configuration.timing.latency_budget_ms
        self._sources: dict[int, _Source] = {}
        self._entries: list[_Entry] = []
        self._retained_bytes = 0
        self._arrivals: list[tuple[int, float]] = []
        """(the tail's end frame, when it got there). No delivery is known up to the first."""
        self.histograms = {stage: Histogram() for stage in Stage}
        """Of each trace's total time in a stage, if it had any."""
        self.end_frame = self.expired_end_frame = 0

    def note_arrival(self, end_frame: int, saved_end_frame: int, now: float) -> None:
        """Frames that were saved before the first call have no known delivery."""
        arrivals = self._arrivals
        if not arrivals:
            arrivals.append((saved_end_frame, now))
        elif end_frame > arrivals[-1][0]:
            arrivals.append((end_frame, now))
            if len(arrivals) > MAX_ARRIVAL_COUNT:
                del arrivals[0]

    def remove_coordinator(self, coordinator: int) -> None:
        self._sources.pop(coordinator, None)

    def create_query(
        self, coordinator: int, traced_end_frame: int, now: float
    ) -> TraceQuery | None:
        source = self._sources.get(coordinator) or self._sources.setdefault(coordinator, _Source())
        if source.is_queried or traced_end_frame <= source.end_frame or not self._arrivals:
            return None
        source.is_queried = True
        return TraceQuery(now, source.end_frame, self._arrivals[-1][0])

    def add_traces(self, coordinator: int, message: Traces, now: float) -> None:
        source = self._sources.get(coordinator)
        if source is None or not source.is_queried:
            raise ProtocolError(f"coordinator-{coordinator} sent traces without a query")
        source.is_queried = False
        if now >= message.sent_at:
            offset_s = message.answered_at - (message.sent_at + now) / 2
            source.samples.append(((now - message.sent_at) / 2, offset_s, now))
        error_s, offset_s, sampled_at = min(
            source.samples,
            key=lambda sample: sample[0] + MAX_DRIFT * (now - sample[2]),
            default=(math.inf, 0.0, now),
        )
        for data in message.traces:
            try:
                trace = _decode(data)
            except msgspec.DecodeError as error:
                raise ProtocolError(f"malformed trace: {error}") from None
            source.end_frame = trace.end_frame
            if trace.frame < self.end_frame and (
                trace.frame < self.expired_end_frame or self._find_entry(trace.frame)
            ):
                continue
            index = bisect_left(self._arrivals, trace.end_frame, key=itemgetter(0))
            delivery_s, delivery_error_s = 0.0, None
            if 0 < index < len(self._arrivals) and source.samples:
                saved_at = trace.saved_at - offset_s
                delivery_s = max(self._arrivals[index][1] - saved_at, 0.0)
                delivery_error_s = error_s + MAX_DRIFT * abs(saved_at - sampled_at)
            self._add_entry(
                trace, _Entry(trace.frame, data, coordinator, delivery_s, delivery_error_s)
            )
        self._drop_oldest_entries()

    def get_trace(self, frame: int) -> FrameTrace | None:
        if (entry := self._find_entry(frame)) is None:
            return None
        trace = _decode(entry.data)
        ended_at = trace.ended_at + (frame - trace.frame) * self._frame_period_s
        spans = [
            TraceSpan(
                STAGE_NAMES[span.stage],
                round(1000 * duration_s, 3),
                span.iteration or None,
                convert_to_ranges(decode_bitmap(span.awaited)),
                trace.blocking_frame if span.stage is Stage.EARLIER_FRAME else None,
            )
            for span, duration_s in _measure_spans(trace, ended_at)
        ]
        error_ms = None
        if entry.delivery_error_s is not None:
            spans.append(TraceSpan("delivery", round(1000 * entry.delivery_s, 3)))
            error_ms = round(1000 * entry.delivery_error_s, 3)
        latency_ms = round(sum(span.duration_ms for span in spans), 3)
        return FrameTrace(frame, entry.coordinator, latency_ms, self._budget_ms, spans, error_ms)

    def _find_entry(self, frame: int) -> _Entry | None:
        index = bisect_right(self._entries, frame, key=attrgetter("frame")) - 1
        if index >= 0 and frame < _decode(self._entries[index].data).end_frame:
            return self._entries[index]
        return None

    def _add_entry(self, trace: Trace, entry: _Entry) -> None:
        if trace.frame >= self.end_frame:
            self._entries.append(entry)
            self.end_frame = trace.end_frame
        else:  # From the previous leader.
            insort(self._entries, entry, key=attrgetter("frame"))
        self._retained_bytes += len(entry.data) + ENTRY_OVERHEAD_BYTES
        totals_s = {} if entry.delivery_error_s is None else {Stage.DELIVERY: entry.delivery_s}
        for span, duration_s in _measure_spans(trace, trace.ended_at):
            totals_s[span.stage] = totals_s.get(span.stage, 0.0) + duration_s
        for stage, total_s in totals_s.items():
            histogram = self.histograms[stage]
            histogram.counts[bisect_left(BUCKET_BOUNDS_S, total_s)] += 1
            histogram.sum_s += total_s

    def _drop_oldest_entries(self) -> None:
        count = 0
        while self._retained_bytes > MAX_RETAINED_BYTES:
            self._retained_bytes -= len(self._entries[count].data) + ENTRY_OVERHEAD_BYTES
            count += 1
        if count:
            self.expired_end_frame = _decode(self._entries[count - 1].data).end_frame
            del self._entries[:count]


def _measure_spans(trace: Trace, ended_at: float) -> Iterator[tuple[Span, float]]:
    """Yield each span that lasted beyond `ended_at`, with its duration from then."""
    span, time = Span(Stage.ELECTION, ended_at), ended_at
    opening, delivery = Span(Stage.OPENING, trace.elected_at), Span(Stage.DELIVERY, trace.saved_at)
    for following in opening, *trace.spans, delivery:
        if following.started_at > time:
            yield span, following.started_at - time
            time = following.started_at
        span = following
