"""The `explain` command."""

from collections import defaultdict
from typing import Annotated

import typer
from rich.table import Table

from spectrum_watch.api import FrameTrace, StageName, TraceSpan, count_ids
from spectrum_watch.cli.options import JsonOption, console, print_json
from spectrum_watch.cli.queries import inject_subscriber
from spectrum_watch.cli.tables import format_ranges
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.protocol.records import FRAME_LIMIT

MAX_LISTED_RANGE_COUNT = 8
MIN_REPORTED_ERROR_MS = 1.0

_ACTIVITIES: dict[StageName, str] = {
    "election": "waiting for this coordinator to take over; earlier attempts are unknown",
    "opening": "waiting for the coordinator to assign the frame to a solver",
    "measurement": "waiting for 60% of the receivers to get their measurements and answer",
    "quorum": "waiting for 60% of the receivers to answer a further query",
    "stragglers": "waiting for more receivers after 60% had answered",
    "verification": "verifying the answers and planning the next query",
    "further_iterations": "in further iterations, too many to trace one by one",
    "earlier_frame": "waiting for an earlier frame, since maps are saved in order",
    "status": "waiting for later frames to decide whether the band was saturated",
    "save": "waiting for a majority of the holders to write the map to disk",
    "delivery": "delivering the saved map to this gateway",
}


@inject_subscriber()
def explain_frame(
    subscriber: Subscriber,
    frame: Annotated[
        int, typer.Argument(min=0, max=FRAME_LIMIT - 1, help="As `watch` or `status` prints it.")
    ],
    as_json: JsonOption = False,
) -> None:
    """Show why a recent frame's map took as long as it did."""
    trace = subscriber.get_trace(frame)
    if as_json:
        print_json(trace)
        return
    console.print(summarize_trace(trace), end="\n\n")
    table = Table(box=None, pad_edge=False)
    for title in ("From ms", "For ms", "Iteration"):
        table.add_column(title, justify="right")
    table.add_column("Stage")
    table.add_column("Last awaited")
    start_ms = 0.0
    for span in trace.spans:
        times = f"{start_ms:.1f}", f"{span.duration_ms:.1f}"
        stage = span.stage.replace("_", " ")
        table.add_row(*times, str(span.iteration or ""), stage, _describe_awaited(span))
        start_ms += span.duration_ms
    console.print(table)


def summarize_trace(trace: FrameTrace) -> str:
    """Return a paragraph with the latency and its largest cause."""
    error_ms = trace.delivery_error_ms
    event = "was saved" if error_ms is None else "reached this gateway"
    relation = "over" if trace.latency_ms > trace.latency_budget_ms else "within"
    sentences = [
        f"The map of frame {trace.frame} {event} {trace.latency_ms:,.0f} ms after the frame ended, "
        f"{relation} the budget of {trace.latency_budget_ms:,.0f} ms."
    ]
    if error_ms is None:
        sentences.append("When it reached this gateway is unknown.")
    elif error_ms >= MIN_REPORTED_ERROR_MS:
        sentences.append(f"Its delivery time is uncertain by {error_ms:,.0f} ms.")
    by_stage: defaultdict[StageName, list[TraceSpan]] = defaultdict(list)
    for span in trace.spans:
        by_stage[span.stage].append(span)
    if by_stage:
        spans = max(by_stage.values(), key=_sum_durations_ms)
        longest = max(spans, key=lambda span: span.duration_ms)
        sentences.append(
            f"The largest part, {_sum_durations_ms(spans):,.0f} ms, was spent "
            f"{_ACTIVITIES[longest.stage]}."
        )
        if longest.awaited_frame is not None:
            sentences.append(f"For the cause, explain frame {longest.awaited_frame}.")
        elif longest.awaited_receivers:
            sentences.append(f"The longest such wait was for {_describe_awaited(longest)}.")
    if (attempt_count := len(by_stage["measurement"])) > 1:
        sentences.append(f"It was started {attempt_count} times, because answers became unusable.")
    return " ".join(sentences)


def _sum_durations_ms(spans: list[TraceSpan]) -> float:
    return sum(span.duration_ms for span in spans)


def _describe_awaited(span: TraceSpan) -> str:
    if span.awaited_frame is not None:
        return f"frame {span.awaited_frame}"
    if not span.awaited_receivers:
        return ""
    text = f"receiver {format_ranges(span.awaited_receivers[:MAX_LISTED_RANGE_COUNT])}"
    unlisted_count = count_ids(span.awaited_receivers[MAX_LISTED_RANGE_COUNT:])
    return f"{text} and {unlisted_count} more" if unlisted_count else text
