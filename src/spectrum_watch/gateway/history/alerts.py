"""Alert queries, answered by replaying the blocks that have alerts."""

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
    alerts, next_key = _find_alerts(reader, cursor, frames.stop, limit)
    interval = api.describe_interval(reader.configuration.band, frames)
    next_cursor = format_key(next_key) if next_key[0] < frames.stop else None
    return encode_json(api.AlertPage(interval, alerts, next_cursor))


def read_alert_events(reader: LogReader, cursor: Key, end_frame: int) -> tuple[bytes, Key]:
    """Return the next server-sent events from `cursor`, and the cursor after them."""
    alerts, next_key = _find_alerts(reader, cursor, end_frame, STREAM_BATCH_SIZE)
    events = [b"id: %b\ndata: %b\n\n" % (item.id.encode(), encode_json(item)) for item in alerts]
    return b"".join(events), next_key


def _find_alerts(
    reader: LogReader, cursor: Key, end_frame: int, limit: int
) -> tuple[list[api.Alert], Key]:
    band = reader.configuration.band
    alerts: list[api.Alert] = []
    with open_snapshot(reader, end_frame) as database:
        query = "SELECT frame FROM blocks WHERE frame >= ? AND frame < ? AND has_alerts ORDER BY 1"
        rows = database.execute(query, (blocks.find_block(database, cursor[0]), end_frame))
        for index, (frame,) in enumerate(rows):
            if index == blocks.MAX_REPLAYED_BLOCKS:
                return alerts, (frame, 0)
            detector = Detector(database, band, frame, blocks.read_checkpoint(database, frame))
            block_end = min(blocks.get_block_end(frame), end_frame)
            for record in reader.iterate_records(frame, block_end):
                for violation in detector.add_record(record)[2]:
                    if (key := violation[:2]) >= cursor:
                        if len(alerts) == limit:
                            return alerts, key
                        alerts.append(_describe_alert(band, violation))
    return alerts, (end_frame, 0)


def _describe_alert(band: Band, violation: Violation) -> api.Alert:
    extent = api.describe_channels(band, range(violation.first_channel, violation.last_channel + 1))
    return api.Alert(
        id=format_key(violation[:2]),
        frame=violation.frame,
        time=band.format_time(violation.frame),
        emission_id=format_key((violation.start_frame, violation.first_channel)),
        first_channel=extent.first_channel,
        last_channel=extent.last_channel,
        low_hz=extent.low_hz,
        high_hz=extent.high_hz,
        unlicensed_channels=violation.unlicensed_channels,
        score=violation.score_tenths / 10,
    )
