"""The traces of recent frames, fetched from the coordinators that saved them. No I/O."""

from array import array
from bisect import bisect_left, bisect_right, insort
from collections import deque
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

import msgspec

from spectrum_watch.api import STAGE_NAMES, FrameTrace, TraceSpan
from spectrum_watch.configuration import Configuration
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import convert_to_ranges, decode_bitmap
from spectrum_watch.protocol.traces import Batch, Histograms, Stage, Trace, TraceQuery, Traces
from spectrum_watch.replication.cluster_clock import MAX_DRIFT

MAX_RETAINED_BYTES = 16 << 20
ENTRY_OVERHEAD_BYTES = 400
MAX_ARRIVAL_COUNT = 2048
CLOCK_SAMPLE_COUNT = 8

_decode = msgspec.msgpack.Decoder(list[Trace]).decode


class _ClockSample(NamedTuple):
    error_s: float
    offset_s: float
    """The coordinator's clock minus the gateway's."""
    sampled_at: float
    """By the coordinator's clock."""

    def compute_error_s(self, time: float) -> float:
        return self.error_s + MAX_DRIFT * abs(time - self.sampled_at)


class _Entry(NamedTuple):
    frame: int
    end_frame: int
    data: bytes
    coordinator: int
    deliveries_s: "array[float]"
    """Those of the batch's last traces. The others are unknown."""
    clock: _ClockSample

    @property
    def size_bytes(self) -> int:
        return len(self.data) + 4 * len(self.deliveries_s) + ENTRY_OVERHEAD_BYTES


@dataclass(slots=True)
class _Connection:
    """The next one may be to a machine that has rebooted, so it starts without samples."""

    is_queried: bool = False
    samples: deque[_ClockSample] = field(default_factory=lambda: deque(maxlen=CLOCK_SAMPLE_COUNT))


class TraceStore:
    def __init__(self, configuration: Configuration) -> None:
        self._frame_period_s = configuration.band.frame_period_ms / 1000
        self._budget_ms = configuration.timing.latency_budget_ms
        self._connections: dict[int, _Connection] = {}
        self._cursors: dict[int, int] = {}
        """By coordinator: the end of the last batch taken from it."""
        self._entries: list[_Entry] = []
        self._retained_bytes = 0
        self._arrival_frames: list[int] = []
        self._arrival_times: list[float] = []
        """When the tail's end reached each of those. No delivery is known up to the first."""
        self.histograms = Histograms()
        self.end_frame = self.expired_end_frame = 0

    def note_arrival(self, end_frame: int, saved_end_frame: int, now: float) -> None:
        """Frames that were saved before the first call have no known delivery."""
        frames = self._arrival_frames
        if not frames or end_frame > frames[-1]:
            frames.append(end_frame if frames else saved_end_frame)
            self._arrival_times.append(now)
            if len(frames) > 2 * MAX_ARRIVAL_COUNT:
                del frames[:MAX_ARRIVAL_COUNT], self._arrival_times[:MAX_ARRIVAL_COUNT]

    def remove_coordinator(self, coordinator: int) -> None:
        self._connections.pop(coordinator, None)

    def create_query(self, coordinator: int, now: float) -> TraceQuery | None:
        """Only one is unanswered at a time, so nothing queues for a gateway that is stuck."""
        if (connection := self._connections.get(coordinator)) is None:
            connection = self._connections[coordinator] = _Connection()
        if connection.is_queried or not self._arrival_frames:
            return None
        connection.is_queried = True
        return TraceQuery(now, self._cursors.get(coordinator, 0))

    def add_traces(self, coordinator: int, message: Traces, now: float) -> None:
        connection = self._connections.get(coordinator)
        if connection is None or not connection.is_queried:
            raise ProtocolError(f"coordinator-{coordinator} sent traces without a query")
        connection.is_queried = False
        hold_s, samples = message.answered_at - message.received_at, connection.samples
        half_round_trip_s = (now - message.sent_at - hold_s) / 2
        offset_s = message.answered_at + half_round_trip_s - now
        error_s = abs(half_round_trip_s) + MAX_DRIFT * hold_s
        samples.append(_ClockSample(error_s, offset_s, message.answered_at))
        for batch in message.batches:
            if batch.end_frame > self._arrival_frames[-1]:
                break  # It is sent again, and its deliveries are known by then.
            clock = min(samples, key=lambda sample: sample.compute_error_s(message.answered_at))
            self._add_batch(coordinator, batch, clock)

    def get_trace(self, frame: int) -> FrameTrace | None:
        index = bisect_right(self._entries, frame, key=attrgetter("frame")) - 1
        if index < 0 or frame >= (entry := self._entries[index]).end_frame:
            return None
        traces = _decode(entry.data)
        index = bisect_right(traces, frame, key=attrgetter("end_frame"))
        trace = traces[index]
        ended_at = trace.ended_at + (frame - trace.frame) * self._frame_period_s
        spans = [
            TraceSpan(
                STAGE_NAMES[span.stage],
                round(1000 * duration_s, 3),
                span.iteration or None,
                convert_to_ranges(decode_bitmap(span.awaited)),
                trace.blocking_frame if span.stage is Stage.EARLIER_FRAME else None,
            )
            for span, duration_s in trace.measure_spans(ended_at)
        ]
        error_ms = None
        if (index := index - len(traces) + len(entry.deliveries_s)) >= 0:
            spans.append(TraceSpan("delivery", round(1000 * entry.deliveries_s[index], 3)))
            error_ms = round(1000 * entry.clock.compute_error_s(trace.saved_at), 3)
        latency_ms = round(sum(span.duration_ms for span in spans), 3)
        return FrameTrace(frame, entry.coordinator, latency_ms, self._budget_ms, spans, error_ms)

    def _add_batch(self, coordinator: int, batch: Batch, clock: _ClockSample) -> None:
        frames, times, offset_s = self._arrival_frames, self._arrival_times, clock.offset_s
        deliveries_s = [
            max(times[index] + offset_s - saved_at, 0.0)
            for end_frame, saved_at in batch.saves
            if (index := bisect_left(frames, end_frame))
        ]
        self.histograms.add_histograms(batch.histograms)
        self.histograms.add_samples(Stage.DELIVERY, deliveries_s)
        self._cursors[coordinator] = end_frame = batch.end_frame
        self.end_frame = max(self.end_frame, end_frame)
        packed_s = array("f", deliveries_s)
        entry = _Entry(batch.frame, end_frame, batch.data, coordinator, packed_s, clock)
        insort(self._entries, entry, key=attrgetter("frame"))
        self._retained_bytes += entry.size_bytes
        while self._retained_bytes > MAX_RETAINED_BYTES:
            oldest = self._entries.pop(0)
            self._retained_bytes -= oldest.size_bytes
            self.expired_end_frame = max(self.expired_end_frame, oldest.end_frame)
