"""Indexes level reports, and notes the transmissions that are outside their licences' areas."""

import sqlite3
from collections.abc import Sequence

from spectrum_watch.configuration import Band, ReceiverSite
from spectrum_watch.formats.origins import Area, Measured, is_outside_areas
from spectrum_watch.gateway.history.licences import load_licensing
from spectrum_watch.protocol.levels import decode_report
from spectrum_watch.protocol.records import MapRecord


def index_levels(
    database: sqlite3.Connection, band: Band, sites: Sequence[ReceiverSite], record: MapRecord
) -> None:
    report = decode_report(record.levels)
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
        areas = _list_areas(database, band, channel, end_frame - 1)
        if areas and is_outside_areas(sites, Measured(segment, report.responders), areas):
            row = record.frame, channel, start_frame
            database.execute("INSERT INTO area_violations VALUES (?, ?, ?)", row)


def _list_areas(database: sqlite3.Connection, band: Band, channel: int, frame: int) -> list[Area]:
    """Return where `channel` is licensed, or nothing if that is everywhere or nowhere."""
    licensing, areas = load_licensing(database, band, frame), []
    for item in licensing.table.find_licences(channel, frame) if licensing else ():
        if item.latitude is None or item.longitude is None or item.radius_km is None:
            return []
        areas.append(Area(item.latitude, item.longitude, item.radius_km))
    return areas
