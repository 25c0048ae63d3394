"""Which frames an index still needs, and the deletion of its rows about earlier ones.

Only the tables that are named here lose rows. All others, such as changes, sites, incidents and
their actions, are kept whole.
"""

import sqlite3

from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history import counts
from spectrum_watch.gateway.history.blocks import get_block_start
from spectrum_watch.gateway.history.database import read_position
from spectrum_watch.gateway.history.incidents.blocks import find_block
from spectrum_watch.gateway.history.incidents.parts import merge_parts
from spectrum_watch.gateway.history.incidents.settings import read_settings
from spectrum_watch.gateway.history.replay_scheduler import skip_maps
from spectrum_watch.gateway.history.sightings import REPEAT_WINDOW_COUNT, find_open_sighting
from spectrum_watch.gateway.history.strips import HOUR_MINUTES, STRIP_CHANNELS
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.levels import get_window_size

_NUMBERS = (
    "(WITH RECURSIVE numbers(value) AS (SELECT 0 UNION ALL SELECT value + 1 FROM numbers "
    "WHERE value < :{}) SELECT value FROM numbers)"
)
"""Lets a deletion use a key whose first column is a channel or strip number."""
_CHANNELS, _STRIPS = _NUMBERS.format("channel_count"), _NUMBERS.format("strip_count")
_CONDITIONS = {
    "strips": f"number IN {_STRIPS} AND hour < :hour",
    "checkpoints": "frame < (SELECT max(frame) FROM checkpoints WHERE frame < :block)",
    "blocks": "frame < :block",
    "long_emissions": "end_block < :block",
    "recovered_maps": "log_frame < :frame",
    "alert_checkpoints": "frame < :block",
    "alert_blocks": "frame < :block",
    "stored_alerts": "log_frame < :frame",
    "uncertain_alerts": f"channel IN {_CHANNELS} AND frame < :frame",
    "omitted_alerts": "frame < :block",
    "outages": "frame < :frame AND end_frame <= :frame",
    "unrecoverable": "frame < :frame AND end_frame <= :frame",
    "level_segments": f"channel IN {_CHANNELS} AND end_frame < :frame",
    "area_claims": "block_frame < :incident_block",
    "incident_blocks": "frame < :incident_block",
    "incident_revisions": "change_frame < :frame",
}


def delete_rows(database: sqlite3.Connection, band: Band, frame: int) -> None:
    """Delete what neither the indexer nor a query from `frame` on can read."""
    hour = counts.get_cell(band, frame, HOUR_MINUTES * counts.MINUTE_MS)
    incident_block, _ = find_block(database, frame)
    (merged_block,) = database.execute("SELECT min(frame) FROM incident_blocks").fetchone()
    merge_parts(database, range(merged_block, incident_block))
    values = {
        "frame": frame,
        "block": get_block_start(frame),
        "incident_block": incident_block,
        "hour": hour,
        "channel_count": band.channel_count,
        "strip_count": band.channel_count // STRIP_CHANNELS,
    }
    for table, condition in _CONDITIONS.items():
        database.execute(f"DELETE FROM {table} WHERE {condition}", values)
    for series in counts.ALL_SERIES:
        for duration_ms in series.durations_ms:
            end_cell = counts.get_cell(band, frame, duration_ms)
            if duration_ms == counts.MINUTE_MS:  # A strip is written from its whole hour.
                end_cell = hour * HOUR_MINUTES
            series.delete_cells(database, duration_ms, end_cell)


def find_needed_frame(reader: LogReader, database: sqlite3.Connection, frame: int) -> int:
    """Return the first frame that later records, or queries from `frame`, can make an index read.

    The exception is an action on a hop, which `find_regrouped_frame` covers.
    """
    band, position = reader.configuration.band, read_position(database)
    assert position is not None
    min_frame = max(reader.configuration.first_frame, position.retention.pruned_frame)
    pending = database.execute(
        "SELECT min(frame) FROM replays UNION ALL SELECT min(frame) FROM queued_maps UNION ALL "
        "SELECT min(start_frame) FROM dirty_frames UNION ALL "
        "SELECT min(start_frame) FROM staged_blocks"
    )
    frames = [frame, *(start for start, _ in position.unrecovered)]
    frame = min(frames + [item for (item,) in pending if item is not None])
    # A level report is about the last few windows of maps.
    frame = skip_maps(database, frame, REPEAT_WINDOW_COUNT * get_window_size(band))
    if frame > min_frame:
        frame = find_open_sighting(reader, database, range(min_frame, frame))
    _, start_frame = find_block(database, max(get_block_start(frame), min_frame))
    return max(min(start_frame, get_block_start(frame)), min_frame)


def find_regrouped_frame(database: sqlite3.Connection, band: Band, frame: int) -> int:
    """Return the first frame that an action from `frame` on has had grouped again, or `frame`."""
    pairs = read_settings(database, band).regroupings
    return min([frame, *(anchor for action_frame, anchor in pairs if action_frame >= frame)])
