"""Indexes level reports, and finds the frames in which they locate an emitter outside its licences.

Each report is judged alone. An outside position claims the frames that it measured, and those since
the channel's previous report if that was outside too and the transmission has continued. Any other
report claims nothing: it shows neither that the violator has stopped, nor that it has not.
"""

import sqlite3
from typing import NamedTuple

import numpy as np

from spectrum_watch.formats.origins import Measured, locate_segment
from spectrum_watch.gateway.history.detector import Listings, Violation
from spectrum_watch.gateway.history.hop_length import count_hop_frames
from spectrum_watch.gateway.history.licences import find_covered_end_frame, load_licensing
from spectrum_watch.gateway.history.sightings import (
    REPEAT_WINDOW_COUNT,
    ChannelState,
    Sighting,
    is_continuous,
    read_state,
    write_state,
)
from spectrum_watch.gateway.history.sites import read_site_history
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.location.geodesy import Area, compute_gaps_km
from spectrum_watch.protocol.levels import (
    MAX_GAP_FRAME_COUNT,
    decode_report,
    get_window_size,
)
from spectrum_watch.protocol.records import MapRecord


class AreaClaim(NamedTuple):
    """The channel's listings in `[start_frame, end_frame)` are outside its licences' areas."""

    channel: int
    start_frame: int
    end_frame: int
    alert_count: int
    is_lasting: bool = False
    """It is as brief as a hop, but only a part of a longer transmission."""


class _Finding(NamedTuple):
    channel: int
    transmission_start_frame: int
    frames: range
    """Those that the report measured."""
    area: Area | None
    """The position, if no licence covers it."""


def index_levels(
    reader: LogReader, database: sqlite3.Connection, record: MapRecord
) -> tuple[list[Violation], list[AreaClaim]]:
    """Return the area alerts that the record's report raises, and the frames that it claims."""
    findings = index_segments(reader, database, record)
    findings.sort(key=lambda item: (item.transmission_start_frame, item.channel))
    judged = [(item, *_judge_finding(reader, database, item)) for item in findings]
    alerted = [item.frames for item, _, has_alert in judged if has_alert]
    from_frame = min((frames.start for frames in alerted), default=0)
    maps = list(reader.iterate_records(from_frame, max((item.stop for item in alerted), default=0)))
    violations: list[Violation] = []
    claims = []
    lasting = _find_lasting(reader, database, record.frame, [item[:2] for item in judged])
    for finding, frames, has_alert in judged:
        violation_count = len(violations)
        if has_alert:
            violation = _create_violation(record.frame, finding, frames, maps)
            if violations and _are_adjacent(violations[-1], violation):
                violation = _merge_violations(violations.pop(), violation)
            violations.append(violation)
        if frames:
            alert_count = len(violations) - violation_count
            extent = finding.channel, frames.start, frames.stop
            claims.append(AreaClaim(*extent, alert_count, finding in lasting))
    return violations, claims


def _find_lasting(
    reader: LogReader,
    database: sqlite3.Connection,
    log_frame: int,
    claims: list[tuple[_Finding, range]],
) -> set[_Finding]:
    """Return the findings that claim only a brief part of a transmission that is no hop.

    A report ends with its window, and the next one can lack a position.
    """
    band = reader.configuration.band
    hop_frames = count_hop_frames(band)
    brief = [item for item, frames in claims if 0 < len(frames) < hop_frames]
    licensing = load_licensing(database, band, log_frame) if brief else None
    if not licensing or licensing.grouping_version < 2:
        return set()
    end_frames = [item.frames.stop for item in brief]
    to_frame = min(max(end_frames) + hop_frames + MAX_GAP_FRAME_COUNT, log_frame)
    maps, lasting = list(reader.iterate_records(min(end_frames), to_frame)), set()
    for item in brief:
        end_frame = item.frames.stop
        for record in maps:
            if 0 <= record.frame - end_frame <= MAX_GAP_FRAME_COUNT:
                end_frame = record.end_frame if item.channel in record.channels else end_frame
        is_on_air = end_frame > item.frames.stop and end_frame + MAX_GAP_FRAME_COUNT >= log_frame
        if is_on_air or end_frame - item.transmission_start_frame >= hop_frames:
            lasting.add(item)
    return lasting


def index_segments(
    reader: LogReader, database: sqlite3.Connection, record: MapRecord
) -> list[_Finding]:
    """Store a row for each segment with levels, and return a finding for each segment."""
    band, report = reader.configuration.band, decode_report(record.levels)
    history = read_site_history(database)
    site_frame = history.find_change_frame(report.first_frame)
    sites, findings = history.list_sites(site_frame), []
    for number, segment in enumerate(report.segments):
        channel, start_frame = segment.channel, report.first_frame + segment.start_offset
        frames = range(
            max(start_frame, report.first_frame), report.first_frame + segment.end_offset
        )
        last_frame, area = frames.stop - 1, None
        licensing = load_licensing(database, band, last_frame)
        if licensing and segment.strongest and licensing.has_only_areas(channel, last_frame):
            area = locate_segment(sites, Measured(segment, report.responders))
            if area and licensing.covers_area(channel, last_frame, area):
                area = None
            if not load_licensing(database, band, frames.start):  # Nothing alerts before a table.
                frames = range(licensing.frame, frames.stop)
        findings.append(_Finding(channel, start_frame, frames, area))
        if segment.strongest:
            is_licensed = bool(licensing and licensing.covers_channel(channel, last_frame))
            details = record.frame, number, segment.sample_count, segment.strongest[0][1]
            database.execute(
                "INSERT OR IGNORE INTO level_segments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
                (channel, frames.stop, start_frame, *details, site_frame, is_licensed and not area),
            )
    return findings


def _judge_finding(
    reader: LogReader, database: sqlite3.Connection, finding: _Finding
) -> tuple[range, bool]:
    """Update the channel's state. Return the claimed frames, and whether `finding` alerts."""
    channel, _, frames, area = finding
    state = read_state(database, channel)
    if state and frames.stop <= state.sightings[-1].end_frame:
        return range(0), False
    if area is None:
        if state and state.is_unfollowed:
            write_state(database, channel, ChannelState(state.sightings, is_latest=False))
        return range(0), False
    sightings = _list_continued_sightings(reader, database, finding, state) if state else []
    if state:
        end_frame = state.sightings[-1].end_frame
        is_bridged = sightings and state.is_latest
        frames = range(end_frame if is_bridged else max(frames.start, end_frame), frames.stop)
    band = reader.configuration.band
    if frame := find_covered_end_frame(database, band, channel, area, frames):
        frames = range(frame, frames.stop)
    write_state(database, channel, ChannelState([*sightings, Sighting(frames.stop, area)]))
    return frames, all(_are_distinct(item.area, area) for item in sightings)


def _list_continued_sightings(
    reader: LogReader, database: sqlite3.Connection, finding: _Finding, state: ChannelState
) -> list[Sighting]:
    """Return the recent sightings of this transmission, unless a licence has since covered it.

    A sighting that no report has followed stays recent, as across an outage.
    """
    band, channel, end_frame = reader.configuration.band, finding.channel, finding.frames.stop
    last = state.sightings[-1]
    first_frame = end_frame - REPEAT_WINDOW_COUNT * get_window_size(band)
    recent = [item for item in state.sightings if item.end_frame >= first_frame]
    recent = recent or [last] * state.is_unfollowed
    # A cut may have removed the maps from an expired sighting up to the transmission's start.
    gap_end_frame = finding.frames.start if state.is_expired else finding.transmission_start_frame
    if not recent or not is_continuous(reader, database, channel, state, gap_end_frame):
        return []
    if find_covered_end_frame(database, band, channel, last.area, range(last.end_frame, end_frame)):
        return []
    return recent


def _are_distinct(first: Area, second: Area) -> bool:
    """Return whether neither disc holds the other's centre.

    Two positions of one emitter share its shadowing, so they are much closer than that.
    """
    gap_km = compute_gaps_km(np.array([first]), *second[:2])[0]
    return bool(gap_km > max(second.radius_km - first.radius_km, 0))


def _create_violation(
    log_frame: int, finding: _Finding, frames: range, maps: list[MapRecord]
) -> Violation:
    """Return the alert for the listings that `finding` measured within the claimed `frames`."""
    channel, frames = finding.channel, range(max(frames.start, finding.frames.start), frames.stop)
    listed = [item for item in maps if item.frame in frames and channel in item.channels]
    pairs = [(item, item.channels.index(channel)) for item in listed]
    return Violation(
        log_frame,
        channel,
        channel,
        finding.transmission_start_frame,
        max((item.score_tenths[index] for item, index in pairs), default=0),
        [channel],
        Listings(listed[0].frame if listed else frames.start, frames.stop, len(listed)),
        max((item.supporter_counts[index] for item, index in pairs), default=0),
    )


def _are_adjacent(lower: Violation, upper: Violation) -> bool:
    return (lower.last_channel + 1, lower.start_frame) == (upper.first_channel, upper.start_frame)


def _merge_violations(lower: Violation, upper: Violation) -> Violation:
    assert lower.outside_area and upper.outside_area
    return lower._replace(
        last_channel=upper.last_channel,
        score_tenths=max(lower.score_tenths, upper.score_tenths),
        unlicensed_channels=lower.unlicensed_channels + upper.unlicensed_channels,
        outside_area=Listings(*map(max, lower.outside_area, upper.outside_area)),
        peak_supporter_count=max(lower.peak_supporter_count, upper.peak_supporter_count),
    )
