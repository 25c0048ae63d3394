"""Where the latency of a benchmark's frames went, from the gateway's traces."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

import numpy as np
from msgspec import Struct

from spectrum_watch.api import STAGE_NAMES, FrameTrace, TraceSpan
from spectrum_watch.client.subscriber import RequestRefusedError, Subscriber

MAX_SAMPLE_COUNT = 200
LAST_NUMBERED_ITERATION = 4


class StageMeans(Struct):
    """Means over `frame_count` traced frames. `stages_ms` adds up to `latency_ms`."""

    frame_count: int
    latency_ms: float
    stages_ms: dict[str, float]


def summarize_stages(
    subscriber: Subscriber, frames: range, latencies_ms: Sequence[float]
) -> dict[str, StageMeans]:
    """Return the means of the middle tenth of the frames by latency, and of the slowest 1%."""
    order, count = np.argsort(latencies_ms).tolist(), len(latencies_ms)
    groups = {
        "median": order[count * 45 // 100 : count * 55 // 100 + 1],
        "slowest": order[count * 99 // 100 :],
    }
    summaries = {}
    for name, indexes in groups.items():
        samples = []
        for index in indexes[:: len(indexes) // MAX_SAMPLE_COUNT + 1]:
            with suppress(RequestRefusedError):  # The gateway has no trace of it.
                samples.append((subscriber.get_trace(frames[index]), latencies_ms[index]))
        summaries[name] = compute_means(samples)
    return summaries


def compute_means(samples: Sequence[tuple[FrameTrace, float]]) -> StageMeans:
    """`subscriber` is what remains of each measured latency after the gateway has the record."""
    totals_ms: defaultdict[str, float] = defaultdict(float)
    for trace, latency_ms in samples:
        for span in trace.spans:
            totals_ms[_name_span(span)] += span.duration_ms
        totals_ms["subscriber"] += latency_ms - trace.latency_ms
    count = max(len(samples), 1)
    return StageMeans(
        len(samples),
        round(sum(totals_ms.values()) / count, 2),
        {name: round(totals_ms[name] / count, 2) for name in STAGE_ORDER if name in totals_ms},
    )


def _name_span(span: TraceSpan) -> str:
    if span.iteration is None or span.stage == "measurement":
        return span.stage
    if span.iteration > LAST_NUMBERED_ITERATION:
        return "further_iterations"
    return f"{span.stage}_{span.iteration}"


_ITERATION_STAGES = "quorum", "stragglers", "verification"
_NAMES = [name for name in STAGE_NAMES.values() if name not in _ITERATION_STAGES]
_FURTHER_INDEX = _NAMES.index("further_iterations")
STAGE_ORDER = [
    *_NAMES[:_FURTHER_INDEX],
    *(f"{name}_{n + 1}" for n in range(LAST_NUMBERED_ITERATION) for name in _ITERATION_STAGES),
    *_NAMES[_FURTHER_INDEX:],
    "subscriber",
]
