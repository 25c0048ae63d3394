"""Indexes level reports, and notes the transmissions that are outside their licences' areas."""

import sqlite3
from itertools import count, takewhile
from typing import NamedTuple

import numpy as np

from spectrum_watch.configuration import Band
from spectrum_watch.formats.origins import Measured, locate_segment
from spectrum_watch.formats.sites import Site
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.detector import Listings
from spectrum_watch.gateway.history.licences import find_covered_end_frame, load_licensing
from spectrum_watch.gateway.history.sites import read_site_history
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.location.geodesy import Area, compute_gaps_km
from spectrum_watch.migrations.issued_ids.detector import Violation
from spectrum_watch.migrations.issued_ids.level_drops import (
    has_common_drop,
    has_emitter_left,
    is_heard_near_areas,
)
from spectrum_watch.migrations.issued_ids.rules import read_rule_version
from spectrum_watch.protocol.levels import MAX_GAP_FRAME_COUNT, LevelReport, Segment, decode_report
from spectrum_watch.protocol.records import MapRecord

MAX_LOOKBACK_FRAMES = 6000
"""How far before the end of its measurement a violation can start."""
_MIN_SPREAD_RATIO = 8
"""To overrule a position. A near licensee changes levels little, so three can agree by chance."""


class _Transmission(NamedTuple):
    """A channel's latest transmission that was located, or that replaced a violator."""

    start_frame: int
    end_frame: int
    is_violation: bool
    area: Area | None


def index_levels(
    reader: LogReader, database: sqlite3.Connection, record: MapRecord, alerted_channels: set[int]
) -> list[Violation]:
    """Store the new violations for the `Detector`. Return the further listings of known ones."""
    band, report = reader.configuration.band, decode_report(record.levels)
    history = read_site_history(database)
    site_frame = history.find_change_frame(report.first_frame)
    sites = history.list_sites(site_frame)
    rule_version = read_rule_version(database, record.frame)
    is_legacy = rule_version == 1
    found: list[tuple[int, int, range, Area | None]] = []
    covered: list[tuple[int, _Transmission, Measured]] = []
    proven = _list_proven_segments(database, band, sites, record, report) if is_legacy else []
    for number, segment in enumerate(report.segments):
        if not segment.strongest:
            continue
        channel, start_frame = segment.channel, report.first_frame + segment.start_offset
        end_frame = report.first_frame + segment.end_offset
        licensing = load_licensing(database, band, end_frame - 1)
        position, area = _locate_emitter(database, band, sites, report, segment, is_legacy)
        is_outside_area = bool(area) or segment in proven
        is_licensed = licensing is not None and licensing.covers_channel(channel, end_frame - 1)
        database.execute(
            "INSERT OR IGNORE INTO level_segments VALUES (?, ?, ?, ?, ?, ?)",
            (
                channel,
                end_frame,
                start_frame,
                record.frame,
                number,
                is_licensed and not is_outside_area,
            ),
        )
        if licensing and is_outside_area:
            first_frame = max(start_frame, licensing.frame, end_frame - MAX_LOOKBACK_FRAMES)
            found.append((channel, start_frame, range(first_frame, end_frame), area))
        elif (position and rule_version >= 3) or (is_licensed and rule_version >= 4):
            licensee = _Transmission(start_frame, end_frame, False, position)
            covered.append((channel, licensee, Measured(segment, report.responders)))
    from_frame = min((item[2].start for item in found), default=record.frame)
    maps = list(reader.iterate_records(from_frame, record.frame))
    added, continuations = [], []
    for channel, start_frame, frames, area in sorted(found, key=lambda item: item[:2]):
        known = _read_transmission(database, channel)
        known = known if known and known.start_frame == start_frame else None
        if known and not known.is_violation:
            frames, known = range(max(frames.start, known.end_frame), frames.stop), None
        if area and rule_version >= 3:  # A licence that covered it meanwhile ended the violation.
            unchecked = range(known.end_frame if known else frames.start, frames.stop)
            if frame := find_covered_end_frame(database, band, channel, area, unchecked):
                known, frames = None, range(max(frames.start, frame), frames.stop)
        if known:
            frames = range(max(frames.start, known.end_frame), max(frames.stop, known.end_frame))
        score, *fields = _summarize_listings(maps, channel, frames)
        listings = Listings(*fields)
        _write_transmission(
            database, channel, _Transmission(start_frame, listings.end_frame, True, area)
        )
        item = Violation(record.frame, channel, channel, start_frame, score, [channel], listings)
        if not known:
            added.append((item, area))
        elif listings.listing_count and not is_legacy:
            continuations.append(item)
    for channel, licensee, measured in sorted(covered, key=lambda item: (item[0], *item[1][:2])):
        has_left = is_present = False
        if rule_version >= 4 and (
            violator := _read_violator_levels(reader, database, channel, licensee.end_frame)
        ):
            has_left = has_emitter_left(violator, measured)
            if rule_version >= 5 and has_common_drop(violator, measured):
                has_left, is_present = False, has_common_drop(violator, measured, _MIN_SPREAD_RATIO)
        is_masked = is_present and channel not in alerted_channels
        if is_masked and (part := _continue_masked(reader, database, record, channel, licensee)):
            continuations.append(part)
        elif licensee.area or has_left:
            _note_licensee(database, record.frame, channel, licensee, has_left, is_present)
    if added:
        statement = "INSERT INTO area_violations VALUES (?, ?)"
        database.execute(statement, (record.frame, encode_blob(added)))
    return continuations


def get_area_end_frame(database: sqlite3.Connection, channel: int) -> int:
    """Return the frame before which an incident has the channel's latest violation, or 0."""
    known = _read_transmission(database, channel)
    return known.end_frame if known and known.is_violation else 0


def set_area_end_frame(database: sqlite3.Connection, channel: int, end_frame: int) -> bool:
    """Return False if the channel's violation has ended."""
    statement = "UPDATE area_transmissions SET end_frame = ? WHERE channel = ? AND is_violation"
    return bool(database.execute(statement, (end_frame, channel)).rowcount)


def _read_transmission(database: sqlite3.Connection, channel: int) -> _Transmission | None:
    query = "SELECT * FROM area_transmissions WHERE channel = ?"
    if not (row := database.execute(query, (channel,)).fetchone()):
        return None
    return _Transmission(row[1], row[2], row[3], row[4] and decode_blob(row[4], Area))


def _write_transmission(database: sqlite3.Connection, channel: int, item: _Transmission) -> None:
    row = channel, *item[:3], item.area and encode_blob(item.area)
    database.execute("REPLACE INTO area_transmissions VALUES (?, ?, ?, ?, ?)", row)


def _read_violator_levels(
    reader: LogReader, database: sqlite3.Connection, channel: int, end_frame: int
) -> Measured | None:
    """Return the latest levels of the channel's violation that end before `end_frame`."""
    if not ((known := _read_transmission(database, channel)) and known.is_violation):
        return None
    row = database.execute(
        "SELECT log_frame, number FROM level_segments WHERE channel = ? AND end_frame >= ? "
        "AND end_frame < ? AND start_frame = ? AND NOT is_licensed ORDER BY end_frame DESC LIMIT 1",
        (channel, end_frame - MAX_LOOKBACK_FRAMES, end_frame, known.start_frame),
    ).fetchone()
    if not row:
        return None
    (record,) = reader.iterate_records(row[0], row[0] + 1)
    report = decode_report(record.levels)
    return Measured(report.segments[row[1]], report.responders)


def _continue_masked(
    reader: LogReader,
    database: sqlite3.Connection,
    record: MapRecord,
    channel: int,
    carrier: _Transmission,
) -> Violation | None:
    """Extend the violation whose gaps `carrier` has filled, and return its further listings.

    The maps no longer show its slots, so each report must have its levels.
    """
    known = _read_transmission(database, channel)
    if not (known and known.area) or carrier.start_frame > known.end_frame + MAX_GAP_FRAME_COUNT:
        return None
    band, frames = reader.configuration.band, range(known.end_frame, carrier.end_frame)
    if not frames or find_covered_end_frame(database, band, channel, known.area, frames):
        return None
    maps = list(reader.iterate_records(frames.start, record.frame))
    score, *fields = _summarize_listings(maps, channel, frames)
    listings = Listings(*fields)
    set_area_end_frame(database, channel, listings.end_frame)
    return Violation(record.frame, channel, channel, known.start_frame, score, [channel], listings)


def _note_licensee(
    database: sqlite3.Connection,
    log_frame: int,
    channel: int,
    licensee: _Transmission,
    has_violator_left: bool,
    is_violator_present: bool,
) -> None:
    """Note a transmission that is not outside the areas. It can end the channel's violation.

    The flags are what the levels show. The positions decide only if neither is set.
    """
    known = _read_transmission(database, channel)
    if known and known.start_frame > licensee.start_frame:
        return
    if known and known.is_violation and known.area:
        is_elsewhere = licensee.area and _are_distinct(known.area, licensee.area)
        if has_violator_left or (is_elsewhere and not is_violator_present):
            statement = "INSERT OR IGNORE INTO ended_violations VALUES (?, ?)"
            database.execute(statement, (log_frame, channel))
        elif known.start_frame == licensee.start_frame:
            return
    _write_transmission(database, channel, licensee)


def _are_distinct(first: Area, second: Area) -> bool:
    """Return whether neither disc holds the other's centre.

    Two positions of one emitter share its shadowing, so they are much closer than that.
    """
    gap_km = compute_gaps_km(np.array([first]), *second[:2])[0]
    return bool(gap_km > max(second.radius_km - first.radius_km, 0))


def forget_area_violations(database: sqlite3.Connection, channels: list[int]) -> None:
    """Let the transmissions on `channels`, which a licence now covers, alert again."""
    for channel in channels:
        database.execute(
            "DELETE FROM area_transmissions WHERE channel = ? AND is_violation", (channel,)
        )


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
        if any(_locate_emitter(database, band, sites, report, item, True)[1] for item in segments):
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


def _locate_emitter(
    database: sqlite3.Connection,
    band: Band,
    sites: list[Site],
    report: LevelReport,
    segment: Segment,
    is_legacy: bool,
) -> tuple[Area | None, Area | None]:
    """Return the position on a channel with only area licences, and again if none covers it."""
    channel, frame = segment.channel, report.first_frame + segment.end_offset - 1
    licensing = load_licensing(database, band, frame)
    if not (licensing and licensing.has_only_areas(channel, frame)):
        return None, None
    table, measured = licensing.table, Measured(segment, report.responders)
    if is_legacy and is_heard_near_areas(sites, measured, table.list_areas(channel, frame)):
        return None, None
    area = locate_segment(sites, measured)
    return area, area if area and not table.covers_area(channel, frame, area) else None
