"""Adds a span to an incident whose other spans can have counted the same live maps.

A span keeps only the count of its live maps, so the log is read where two spans overlap.
"""

from spectrum_watch.gateway.history.hold_times import HoldTimes
from spectrum_watch.gateway.history.incident_table import Incident, Span, insert_span
from spectrum_watch.gateway.worker import LogReader


def add_distinct_span(reader: LogReader, incident: Incident, part: Span, hold: HoldTimes) -> None:
    """A hopping incident's count is the sum over its hops, so nothing is subtracted from it."""
    for span in incident.spans if not incident.is_hopping else ():
        part.live_frame_count -= count_shared_maps(reader, span, part)
    insert_span(incident.spans, part, hold)


def count_shared_maps(reader: LogReader, first: Span, second: Span) -> int:
    if not (first.live_frame_count and second.live_frame_count):
        return 0
    from_frame = max(first.start_frame, second.start_frame)
    to_frame = min(first.live_end_frame, second.live_end_frame)
    count = sum(
        not (first.channels.isdisjoint(item.channels) or second.channels.isdisjoint(item.channels))
        for item in reader.iterate_records(from_frame, to_frame)
    )
    return min(count, first.live_frame_count, second.live_frame_count)
