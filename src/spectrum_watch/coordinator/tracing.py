"""Records the stages of each live frame, and serves them to the gateways. No I/O.

Nothing here feeds back into scheduling.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable

import msgspec

from spectrum_watch.configuration import Band, NodeId
from spectrum_watch.protocol.traces import (
    MAX_BATCH_COUNT,
    Batch,
    Histograms,
    Span,
    Stage,
    Timeline,
    Trace,
    TraceQuery,
    Traces,
)

MAX_TRACE_COUNT = 256
"""In one batch."""
RETAINED_BATCH_COUNT = 40

_encode = msgspec.msgpack.Encoder().encode


class Tracer:
    def __init__(self, band: Band, read_clock: Callable[[], float] | None = None) -> None:
        """`read_clock` reads the clock of `now`. Without it, a step takes no time."""
        self._band = band
        self._read_clock = read_clock
        self._elected_at = 0.0
        self._next_frame = self._blocking_frame = 0
        self._proposed_at = -math.inf
        self._unsaved: deque[tuple[int, int, float, float, list[Span], int]] = deque()
        self._saved: list[Trace] = []
        self._batches: deque[Batch] = deque(maxlen=RETAINED_BATCH_COUNT)
        self._queries: dict[NodeId, tuple[TraceQuery, float]] = {}

    @property
    def has_traces(self) -> bool:
        return bool(self._batches)

    def read_time(self, now: float) -> float:
        """Return the time within the step that began at `now`."""
        return self._read_clock() if self._read_clock else now

    def start_term(self, now: float) -> None:
        """Drop the unsaved traces, since another coordinator may save other maps."""
        self._close_batch()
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
            self._saved.append(Trace(*unsaved.popleft(), now))
            if len(self._saved) == MAX_TRACE_COUNT:
                self._close_batch()

    def add_query(self, gateway: NodeId, query: TraceQuery, now: float) -> None:
        self._queries[gateway] = query, self.read_time(now)

    def remove_gateway(self, gateway: NodeId) -> None:
        self._queries.pop(gateway, None)

    def answer_queries(self, now: float) -> dict[NodeId, Traces]:
        self._close_batch()
        replies = {}
        for gateway, (query, received_at) in self._queries.items():
            batches = [batch for batch in self._batches if batch.frame >= query.from_frame]
            times = query.sent_at, received_at, self.read_time(now)
            replies[gateway] = Traces(*times, batches[:MAX_BATCH_COUNT])
        self._queries.clear()
        return replies

    def _close_batch(self) -> None:
        traces, self._saved = self._saved, []
        if not traces:
            return
        samples_s: defaultdict[Stage, list[float]] = defaultdict(list)
        for trace in traces:
            totals_s: dict[Stage, float] = {}
            for span, duration_s in trace.measure_spans(trace.ended_at):
                totals_s[span.stage] = totals_s.get(span.stage, 0.0) + duration_s
            for stage, total_s in totals_s.items():
                samples_s[stage].append(total_s)
        histograms = Histograms()
        for stage, durations_s in samples_s.items():
            histograms.add_samples(stage, durations_s)
        if self._batches and traces[0].frame < self._batches[-1].end_frame:
            self._batches.clear()  # The holders were restored from a backup.
        saves = [(trace.end_frame, trace.saved_at) for trace in traces]
        self._batches.append(Batch(traces[0].frame, saves, histograms, _encode(traces)))
