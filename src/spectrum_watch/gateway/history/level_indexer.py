"""Indexes level reports, and notes the transmissions that are outside their licences' areas."""

import sqlite3
from collections.abc import Sequence

from spectrum_watch.configuration import ReceiverSite
from spectrum_watch.formats.origins import Area, Measured, is_outside_areas
from spectrum_watch.gateway.history.licences import Licensing, load_licensing
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.levels import decode_report
from spectrum_watch.protocol.records import MapRecord

MAX_LOOKBACK_FRAMES = 6000
"""How far before the end of its measurement a violation can start."""


def index_levels(
    reader: LogReader,
    database: sqlite3.Connection,
    sites: Sequence[ReceiverSite],
    record: MapRecord,
) -> None:
    band, report = reader.configuration.band, decode_report(record.levels)
    violations: list[tuple[int, int, range]] = []
    for number, segment in enumerate(report.segments):
        if not segment.strongest:
            continue
        channel, start_frame = segment.channel, report.first_frame + segment.start_offset
        end_frame = report.first_frame + segment.end_offset
        details = record.frame, number, segment.sample_count, segment.strongest[0][1]
        database.execute(
            "INSERT OR IGNORE INTO level_segments VALUES (?, ?, ?, ?, ?, ?, ?)",
            (channel, end_frame, start_frame, *details),
        )
        query = "SELECT 1 FROM area_violations WHERE channel = ? AND start_frame = ?"
        if database.execute(query, (channel, start_frame)).fetchone():
            continue
        licensing = load_licensing(database, band, end_frame - 1)
        if (
            licensing
            and (areas := _list_areas(licensing, channel, end_frame - 1))
            and is_outside_areas(sites, Measured(segment, report.responders), areas)
        ):
            first_frame = max(start_frame, licensing.frame, end_frame - MAX_LOOKBACK_FRAMES)
            violations.append((channel, start_frame, range(first_frame, end_frame)))
    from_frame = min((frames.start for *_, frames in violations), default=record.frame)
    maps = list(reader.iterate_records(from_frame, record.frame))
    for channel, start_frame, frames in violations:
        row = record.frame, channel, start_frame, *_summarize_listings(maps, channel, frames)
        database.execute("INSERT OR IGNORE INTO area_violations VALUES (?, ?, ?, ?, ?, ?, ?)", row)


def _summarize_listings(
    maps: list[MapRecord], channel: int, measured_frames: range
) -> tuple[int, int, int, int]:
    """Return the peak score, first frame, end frame and listing count of a transmission.

    It continues after `measured_frames` for as long as `maps` list its channel.
    """
    end_frame, scores = measured_frames.stop, []
    for item in maps:
        if measured_frames.start <= item.frame <= end_frame and channel in item.channels:
            scores.append(item.score_tenths[item.channels.index(channel)])
            end_frame = max(end_frame, item.end_frame)
    return max(scores, default=0), measured_frames.start, end_frame, len(scores)


def _list_areas(licensing: Licensing, channel: int, frame: int) -> list[Area]:
    """Return where `channel` is licensed, or nothing if that is everywhere or nowhere."""
    areas = []
    for item in licensing.table.find_licences(channel, frame):
        if item.latitude is None or item.longitude is None or item.radius_km is None:
            return []
        areas.append(Area(item.latitude, item.longitude, item.radius_km))
    return areas
