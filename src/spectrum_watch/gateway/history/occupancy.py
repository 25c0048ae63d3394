"""Occupancy reports, and whether a frequency was active. Counts are summed, never ratios."""

import sqlite3
from typing import Any

import numpy as np

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history import counts
from spectrum_watch.gateway.history.counts import MINUTE_MS, Vector
from spectrum_watch.gateway.history.database import open_snapshot
from spectrum_watch.gateway.history.emissions import EmissionSearch, find_emissions
from spectrum_watch.gateway.history.levels import OriginSearch
from spectrum_watch.gateway.history.licences import load_licensing
from spectrum_watch.gateway.history.observation import describe_observation
from spectrum_watch.gateway.history.strips import total_minutes
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader

ACTIVITY_EMISSION_COUNT = 20
DETECTION_RULE = (
    "A channel is occupied in a frame if the frame's live or recovered map lists it. Frames "
    "without a map, maps with an uncovered region, and saturated maps that the covariance "
    "method did not resolve are unobserved and leave the ratio; their listings are counted apart. "
    "An emitter below the detection limit can be unlisted."
)


def read_occupancy(
    reader: LogReader,
    frames: range,
    channels: range,
    period_minutes: int,
    stale_s: float | None = None,
) -> bytes:
    band = reader.configuration.band
    with open_snapshot(reader, frames.stop) as database:
        vector, _ = sums = counts.sum_channels(reader, database, frames)
        observation = describe_observation(reader, database, frames, stale_s, sums)
        minutes = _Minutes(reader, database, frames, channels)
    listings = counts.split_listings(band, vector, channels).T.tolist()
    frame_counts = vector[: counts.GROUP_COUNT].tolist()
    report = api.OccupancyReport(
        api.describe_interval(band, frames),
        api.describe_channels(band, channels),
        observation.frame_counts,
        DETECTION_RULE,
        _describe_total(band, vector, frames, channels),
        minutes.find_busy_hour(),
        period_minutes,
        minutes.list_periods(period_minutes),
        [
            api.ChannelOccupancy(
                **_compute_shares(frame_counts + channel_listings, len(frames), 1),
                channel=channel,
                centre_hz=band.start_hz + (channel + 0.5) * band.channel_width_hz,
            )
            for channel, channel_listings in zip(channels, listings, strict=True)
        ],
        observation,
    )
    return encode_json(report)


def read_activity(
    reader: LogReader,
    requested: range | None,
    frames: range,
    channels: range,
    frame: int,
    stale_s: float | None = None,
) -> bytes:
    """`frames` is the saved part of `requested`, or the latest frames if that is None.

    The licences are those in force at `frame`.
    """
    band = reader.configuration.band
    with open_snapshot(reader, frames.stop) as database:
        vector, _ = sums = counts.sum_channels(reader, database, frames)
        observation = describe_observation(reader, database, frames, stale_s, sums)
        arguments = frames, channels, 1, None, ACTIVITY_EMISSION_COUNT
        origins, search = OriginSearch(reader, database), EmissionSearch(reader, database)
        observation.depends_on_recovery = search.check_selection(frames, channels).awaits_recovery
        emissions, next_cursor = find_emissions(search, origins, *arguments)
        licensing = load_licensing(database, band, frame)
    samples = _describe_total(band, vector, frames, channels)
    licences = dict.fromkeys(
        licence
        for channel in channels
        for licence in (licensing.table.find_licences(channel, frame) if licensing else ())
    )
    verdict: api.Verdict = "unknown"
    if requested is not None or stale_s is None:  # A stale log does not describe the present.
        if samples.count_listings():
            verdict = "active"
        elif vector[counts.COVERED] == len(requested or frames):
            verdict = "idle"
    activity = api.Activity(
        verdict,
        api.describe_interval(band, frames),
        api.describe_channels(band, channels),
        observation.frame_counts,
        samples,
        emissions,
        list(licences),
        next_cursor,
        observation,
    )
    return encode_json(activity)


class _Minutes:
    """Running sample counts at each UTC minute boundary, with the two ends clipped to `frames`."""

    def __init__(
        self, reader: LogReader, database: sqlite3.Connection, frames: range, channels: range
    ) -> None:
        self._band = band = reader.configuration.band
        self._frames, self._channel_count = frames, len(channels)
        self._first = counts.get_cell(band, frames.start, MINUTE_MS)
        self._end = counts.get_cell(band, frames.stop - 1, MINUTE_MS) + 1
        self._whole, _ = counts.get_inner_cells(band, frames, MINUTE_MS)
        totals = np.zeros((self._end - self._first + 1, 2 * counts.GROUP_COUNT), np.int64)
        whole_totals = total_minutes(database, band, self._whole, channels)
        totals[self._whole.start - self._first + 1 :][: len(self._whole)] = whole_totals
        for minute in {self._first, self._end - 1}:
            if minute not in self._whole:
                edge = self._get_frames(minute, minute + 1)
                vector, _ = counts.sum_channels(reader, database, edge)
                totals[minute - self._first + 1] = counts.total_channels(band, vector, channels)
        self._totals = totals.cumsum(axis=0)
        self._occupied = self._totals[:, counts.GROUP_COUNT + counts.COVERED]

    def list_periods(self, period_minutes: int) -> list[api.PeriodOccupancy]:
        starts = range(self._first - self._first % period_minutes, self._end, period_minutes)
        return [
            self._describe_period(max(start, self._first), min(start + period_minutes, self._end))
            for start in starts
        ]

    def find_busy_hour(self) -> api.PeriodOccupancy | None:
        if len(self._whole) < 60:
            return None
        offset = self._whole.start - self._first
        running = self._occupied[offset : offset + len(self._whole) + 1]
        hourly = running[60:] - running[:-60]
        start = self._whole.start + int(hourly.argmax())
        return self._describe_period(start, start + 60) if hourly.any() else None

    def _get_frames(self, first_minute: int, end_minute: int) -> range:
        return range(
            max(counts.get_cell_frame(self._band, first_minute, MINUTE_MS), self._frames.start),
            min(counts.get_cell_frame(self._band, end_minute, MINUTE_MS), self._frames.stop),
        )

    def _describe_period(self, first_minute: int, end_minute: int) -> api.PeriodOccupancy:
        frames = self._get_frames(first_minute, end_minute)
        first, end = first_minute - self._first, end_minute - self._first
        totals = (self._totals[end] - self._totals[first]).tolist()
        shares = _compute_shares(totals, len(frames), self._channel_count)
        start_time = self._band.format_time(frames.start)
        return api.PeriodOccupancy(
            **shares, from_frame=frames.start, to_frame=frames.stop, from_time=start_time
        )


def _compute_shares(totals: list[int], frame_count: int, channel_count: int) -> dict[str, Any]:
    """Convert `total_channels` to the fields of `api.Occupancy`.

    An unresolved map shows no channel idle, so its listings alone would inflate the occupancy.
    """
    covered, unresolved, partial, in_covered, in_unresolved, in_partial = totals
    return {
        "occupied_count": in_covered,
        "observed_count": covered * channel_count,
        "occupancy": in_covered / (covered * channel_count) if covered else None,
        "coverage": covered / frame_count,
        "partial_occupied_count": in_partial,
        "partial_occupancy": in_partial / (partial * channel_count) if partial else None,
        "unresolved_occupied_count": in_unresolved,
        "unresolved_occupancy": (
            in_unresolved / (unresolved * channel_count) if unresolved else None
        ),
    }


def _describe_total(band: Band, vector: Vector, frames: range, channels: range) -> api.Occupancy:
    totals = counts.total_channels(band, vector, channels)
    return api.Occupancy(**_compute_shares(totals, len(frames), len(channels)))
