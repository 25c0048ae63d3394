"""Alert queries, answered by replaying the blocks that have alerts."""

from functools import cache

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history import blocks
from spectrum_watch.gateway.history.blocks import Key, format_key
from spectrum_watch.gateway.history.database import open_snapshot
from spectrum_watch.gateway.history.detector import Detector, Violation
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader

STREAM_BATCH_SIZE = 5000


def read_alerts(reader: LogReader, frames: range, cursor: Key | None, limit: int) -> bytes:
    cursor = max((frames.start, 0), cursor or (0, 0))
    band = reader.configuration.band
    violations, next_key = _find_violations(reader, cursor, frames.stop, limit)
    interval, alerts = api.describe_interval(band, frames), _describe_alerts(band, violations)
    next_cursor = format_key(next_key) if next_key[0] < frames.stop else None
    return encode_json(api.AlertPage(interval, alerts, next_cursor))


def read_alert_events(reader: LogReader, cursor: Key, end_frame: int) -> tuple[bytes, Key]:
    """Return the next server-sent events from `cursor`, and the cursor after them."""
    violations, next_key = _find_violations(reader, cursor, end_frame, STREAM_BATCH_SIZE)
    alerts = _describe_alerts(reader.configuration.band, violations)
    events = [b"id: %b\ndata: %b\n\n" % (item.id.encode(), encode_json(item)) for item in alerts]
    return b"".join(events), next_key


def _find_violations(
    reader: LogReader, cursor: Key, end_frame: int, limit: int
) -> tuple[list[Violation], Key]:
    band = reader.configuration.band
    found: list[Violation] = []
    with open_snapshot(reader, end_frame) as database:
        query = "SELECT frame FROM blocks WHERE frame >= ? AND frame < ? AND has_alerts ORDER BY 1"
        rows = database.execute(query, (blocks.find_block(database, cursor[0]), end_frame))
        runs, next_frame = blocks.select_runs(frame for (frame,) in rows)
        for run in runs:
            checkpoint = blocks.read_checkpoint(database, run.start)
            detector = Detector(database, band, run.start, checkpoint)
            for record in reader.iterate_records(run.start, min(run.stop, end_frame)):
                violations = detector.add_record(record)[2]
                if record.frame <= cursor[0]:
                    violations = [item for item in violations if item[:2] >= cursor]
                found += violations
                if len(found) > limit:
                    return found[:limit], found[limit][:2]
    return found, (end_frame if next_frame is None else next_frame, 0)


def _describe_alerts(band: Band, violations: list[Violation]) -> list[api.Alert]:
    format_time, edges_hz = cache(band.format_time), api.compute_edges_hz(band)
    return [
        api.Alert(
            id=format_key((frame, first_channel)),
            frame=frame,
            time=format_time(frame),
            emission_id=format_key((start_frame, first_channel)),
            first_channel=first_channel,
            last_channel=last_channel,
            low_hz=edges_hz[first_channel],
            high_hz=edges_hz[last_channel + 1],
            unlicensed_channels=unlicensed,
            score=score_tenths / 10,
        )
        for frame, first_channel, last_channel, start_frame, score_tenths, unlicensed in violations
    ]
