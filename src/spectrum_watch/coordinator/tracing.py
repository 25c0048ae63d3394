"""Records the stages of each live frame, and serves them to the gateways. No I/O.

Nothing here feeds back into scheduling. The code that solves a frame needs only a `Timeline`.
"""

import math
from bisect import bisect_right
from collections import deque
from collections.abc import Callable
from operator import itemgetter

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.protocol.bitmaps import encode_bitmap
from spectrum_watch.protocol.traces import MAX_TRACE_COUNT, Span, Stage, Trace, TraceQuery, Traces

MAX_SPAN_COUNT = 64
"""From then on, the stages of all further iterations are one `FURTHER_ITERATIONS` span."""
RETAINED_COUNT = 1024
"""Gateways fetch the traces within a second, and keep them for longer."""

_encode = msgspec.msgpack.Encoder().encode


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


class Tracer:
    def __init__(self, band: Band, read_clock: Callable[[], float] | None = None) -> None:
        """`read_clock` reads the clock of `now`. Without it, a step takes no time."""
        self._band = band
        self._read_clock = read_clock
        self._elected_at = 0.0
        self._next_frame = self._blocking_frame = 0
        self._proposed_at = -math.inf
        self._unsaved: deque[tuple[int, int, float, float, list[Span], int]] = deque()
        self._saved: list[tuple[int, bytes]] = []
        self.end_frame = 0
        """That of the last saved trace."""

    def read_time(self, now: float) -> float:
        """Return the time within the step that began at `now`."""
        return self._read_clock() if self._read_clock else now

    def start_term(self, now: float) -> None:
        """Drop the unsaved traces, since another coordinator may save other maps."""
        self._unsaved.clear()
        self._elected_at, self._next_frame = now, 0

    def propose_frames(
        self, frame: int, end_frame: int, timeline: Timeline, cluster_time: float, now: float
    ) -> None:
        """Start the `SAVE` stage of those frames of the range that are not in it yet."""
        spans, frame = timeline.spans, max(frame, self._next_frame)
        blocking_frame = self._blocking_frame
        if now != self._proposed_at:  # The first frame of a step is what the others awaited.
            self._blocking_frame = frame
            if spans[-1].stage is Stage.EARLIER_FRAME:
                spans[-1].stage = Stage.SAVE
        timeline.enter_stage(Stage.SAVE, self.read_time(now))
        ended_at = now + (self._band.get_start_time(frame + 1) - cluster_time)
        self._unsaved.append((frame, end_frame, ended_at, self._elected_at, spans, blocking_frame))
        self._next_frame, self._proposed_at = end_frame, now

    def complete_traces(self, saved_end_frame: int, now: float) -> None:
        unsaved = self._unsaved
        while unsaved and unsaved[0][1] <= saved_end_frame:
            trace = Trace(*unsaved.popleft(), now)
            if trace.frame < self.end_frame:  # The holders were restored from a backup.
                self._saved.clear()
            self._saved.append((trace.end_frame, _encode(trace)))
            self.end_frame = trace.end_frame
            if len(self._saved) > RETAINED_COUNT:
                del self._saved[0]

    def answer_query(self, query: TraceQuery, now: float) -> Traces:
        start = bisect_right(self._saved, query.from_frame, key=itemgetter(0))
        entries = self._saved[start : start + MAX_TRACE_COUNT]
        traces = [data for end_frame, data in entries if end_frame <= query.end_frame]
        return Traces(query.sent_at, self.read_time(now), traces)
