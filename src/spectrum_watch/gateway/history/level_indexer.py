"""Indexes level reports, and notes the transmissions that are outside their licences' areas."""

import sqlite3
from itertools import count, takewhile

from spectrum_watch.configuration import Band
from spectrum_watch.formats.origins import Measured, is_heard_near_areas, locate_segment
from spectrum_watch.formats.sites import Site
from spectrum_watch.gateway.history.changes import read_rule_version
from spectrum_watch.gateway.history.database import encode_blob
from spectrum_watch.gateway.history.detector import Listings, Violation
from spectrum_watch.gateway.history.licences import find_covered_end_frame, load_licensing
from spectrum_watch.gateway.history.sites import read_site_history
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.location.geodesy import Area
from spectrum_watch.protocol.levels import LevelReport, Segment, decode_report
from spectrum_watch.protocol.records import MapRecord

MAX_LOOKBACK_FRAMES = 6000
"""How far before the end of its measurement a violation can start."""


def index_levels(
    reader: LogReader, database: sqlite3.Connection, record: MapRecord
) -> list[Violation]:
    """Store the new violations for the `Detector`. Return the further listings of known ones."""
    band, report = reader.configuration.band, decode_report(record.levels)
    history = read_site_history(database)
    site_frame = history.find_change_frame(report.first_frame)
    sites = history.list_sites(site_frame)
    rule_version = read_rule_version(database, record.frame)
    is_legacy = rule_version == 1
    found: list[tuple[int, int, range, Area | None]] = []
    proven = _list_proven_segments(database, band, sites, record, report) if is_legacy else []
    for number, segment in enumerate(report.segments):
        if not segment.strongest:
            continue
        channel, start_frame = segment.channel, report.first_frame + segment.start_offset
        end_frame = report.first_frame + segment.end_offset
        licensing = load_licensing(database, band, end_frame - 1)
        area = _locate_violator(database, band, sites, report, segment, is_legacy)
        is_outside_area = bool(area) or segment in proven
        is_licensed = licensing is not None and licensing.covers_channel(channel, end_frame - 1)
        details = record.frame, number, segment.sample_count, segment.strongest[0][1], site_frame
        database.execute(
            "INSERT OR IGNORE INTO level_segments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
            (channel, end_frame, start_frame, *details, is_licensed and not is_outside_area),
        )
        if licensing and is_outside_area:
            first_frame = max(start_frame, licensing.frame, end_frame - MAX_LOOKBACK_FRAMES)
            found.append((channel, start_frame, range(first_frame, end_frame), area))
    from_frame = min((item[2].start for item in found), default=record.frame)
    maps = list(reader.iterate_records(from_frame, record.frame))
    added, continuations = [], []
    for channel, start_frame, frames, area in sorted(found, key=lambda item: item[:2]):
        query = "SELECT end_frame FROM area_transmissions WHERE channel = ? AND start_frame = ?"
        known = database.execute(query, (channel, start_frame)).fetchone()
        if area and rule_version >= 3:  # A licence that covered it meanwhile ended the violation.
            unchecked = range(known[0] if known else frames.start, frames.stop)
            if frame := find_covered_end_frame(database, band, channel, area, unchecked):
                known, frames = None, range(max(frames.start, frame), frames.stop)
        if known:
            frames = range(max(frames.start, known[0]), max(frames.stop, known[0]))
        score, *fields = _summarize_listings(maps, channel, frames)
        listings = Listings(*fields)
        row = channel, start_frame, listings.end_frame
        database.execute("REPLACE INTO area_transmissions VALUES (?, ?, ?)", row)
        item = Violation(record.frame, channel, channel, start_frame, score, [channel], listings)
        if not known:
            added.append((item, area))
        elif listings.listing_count and not is_legacy:
            continuations.append(item)
    if added:
        statement = "INSERT INTO area_violations VALUES (?, ?)"
        database.execute(statement, (record.frame, encode_blob(added)))
    return continuations


def get_area_end_frame(database: sqlite3.Connection, channel: int) -> int:
    """Return the frame before which an incident has the channel's latest violation, or 0."""
    query = "SELECT coalesce(max(end_frame), 0) FROM area_transmissions WHERE channel = ?"
    return int(database.execute(query, (channel,)).fetchone()[0])


def set_area_end_frame(database: sqlite3.Connection, channel: int, end_frame: int) -> None:
    statement = "UPDATE area_transmissions SET end_frame = ? WHERE channel = ?"
    database.execute(statement, (end_frame, channel))


def forget_area_violations(database: sqlite3.Connection, channels: list[int]) -> None:
    """Let the transmissions on `channels`, which a licence now covers, alert again."""
    for channel in channels:
        database.execute("DELETE FROM area_transmissions WHERE channel = ?", (channel,))


def _list_proven_segments(
    database: sqlite3.Connection,
    band: Band,
    sites: list[Site],
    record: MapRecord,
    report: LevelReport,
) -> list[Segment]:
    """Return the segments of the alerts that `issued_ids` proves, and `sites` would not raise."""
    proven: list[Segment] = []
    query = "SELECT number FROM issued_ids WHERE log_frame = ?"
    for (channel,) in database.execute(query, (record.frame,)).fetchall():
        segments = [item for item in report.segments if item.channel == channel and item.strongest]
        licensing = load_licensing(database, band, record.frame)
        if not (segments and licensing):
            continue
        listed = takewhile(record.channels.__contains__, count(channel))
        if licensing.list_unlicensed(listed, record.frame, licensing.get_period(record.frame)):
            continue  # The id can be that of an alert that needs no position.
        if any(_locate_violator(database, band, sites, report, item, True) for item in segments):
            continue
        start_offset = max(item.start_offset for item in segments)
        simultaneous = {
            item.channel: item
            for item in report.segments
            if item.start_offset == start_offset
            and (item.channel == channel or licensing.has_only_areas(item.channel, record.frame))
        }
        proven += [simultaneous[item] for item in takewhile(simultaneous.get, count(channel))]
    return proven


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


def _locate_violator(
    database: sqlite3.Connection,
    band: Band,
    sites: list[Site],
    report: LevelReport,
    segment: Segment,
    is_legacy: bool,
) -> Area | None:
    """Return where the emitter is, if its channel is licensed only elsewhere."""
    channel, frame = segment.channel, report.first_frame + segment.end_offset - 1
    licensing = load_licensing(database, band, frame)
    if not (licensing and licensing.has_only_areas(channel, frame)):
        return None
    table, measured = licensing.table, Measured(segment, report.responders)
    if is_legacy and is_heard_near_areas(sites, measured, table.list_areas(channel, frame)):
        return None
    area = locate_segment(sites, measured)
    return area if area and not table.covers_area(channel, frame, area) else None
