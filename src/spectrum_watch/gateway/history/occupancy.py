"""Occupancy reports, and whether a frequency was active. Counts are summed, never ratios."""

import sqlite3

import numpy as np

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history import counts
from spectrum_watch.gateway.history.changes import load_licensing
from spectrum_watch.gateway.history.counts import MINUTE_MS, Vector
from spectrum_watch.gateway.history.database import open_snapshot
from spectrum_watch.gateway.history.emissions import find_emissions
from spectrum_watch.gateway.history.strips import total_minutes
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader

ACTIVITY_EMISSION_COUNT = 20
DETECTION_RULE = (
    "A channel is occupied in a frame if the frame's map lists it. Insufficient frames, and the "
    "unlisted channels of saturated frames, are unobserved and leave the denominator."
)


def read_occupancy(reader: LogReader, frames: range, channels: range, period_minutes: int) -> bytes:
    band = reader.configuration.band
    with open_snapshot(reader, frames.stop) as database:
        vector = counts.sum_channels(reader, database, frames)
        minutes = _Minutes(reader, database, frames, channels)
    ok, saturated = (item.tolist() for item in counts.split_listings(band, vector, channels))
    ok_frame_count = int(vector[0])
    report = api.OccupancyReport(
        api.describe_interval(band, frames),
        api.describe_channels(band, channels),
        _count_statuses(vector, frames),
        DETECTION_RULE,
        _describe_total(band, vector, frames, channels),
        minutes.find_busy_hour(),
        period_minutes,
        minutes.list_periods(period_minutes),
        [
            api.ChannelOccupancy(
                *_compute_shares(in_ok + in_saturated, ok_frame_count + in_saturated, len(frames)),
                channel,
                band.start_hz + (channel + 0.5) * band.channel_width_hz,
            )
            for channel, in_ok, in_saturated in zip(channels, ok, saturated, strict=True)
        ],
    )
    return encode_json(report)


def read_activity(
    reader: LogReader, requested: range, frames: range, channels: range, frame: int
) -> bytes:
    """`frames` is the saved part of `requested`. The licences are those in force at `frame`."""
    band = reader.configuration.band
    with open_snapshot(reader, frames.stop) as database:
        vector = counts.sum_channels(reader, database, frames)
        page = find_emissions(reader, database, frames, channels, 1, None, ACTIVITY_EMISSION_COUNT)
        licensing = load_licensing(database, band, frame)
    samples = _describe_total(band, vector, frames, channels)
    licences = dict.fromkeys(
        licence
        for channel in channels
        for licence in (licensing.table.find_licences(channel, frame) if licensing else ())
    )
    is_observed = vector[0] == len(requested)
    activity = api.Activity(
        "active" if samples.occupied_count else "idle" if is_observed else "unknown",
        api.describe_interval(band, frames),
        api.describe_channels(band, channels),
        _count_statuses(vector, frames),
        samples,
        page.emissions,
        list(licences),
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
        totals = np.zeros((self._end - self._first + 1, 4), np.int64)
        whole_totals = total_minutes(database, band, self._whole, channels)
        totals[self._whole.start - self._first + 1 :][: len(self._whole)] = whole_totals
        for minute in {self._first, self._end - 1}:
            if minute not in self._whole:
                vector = counts.sum_channels(reader, database, self._get_frames(minute, minute + 1))
                totals[minute - self._first + 1] = counts.total_channels(band, vector, channels)
        ok_frames, _, in_ok, in_saturated = totals.cumsum(axis=0).T
        self._occupied = in_ok + in_saturated
        self._observed = ok_frames * len(channels) + in_saturated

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
        shares = _compute_shares(
            int(self._occupied[end] - self._occupied[first]),
            int(self._observed[end] - self._observed[first]),
            len(frames) * self._channel_count,
        )
        start_time = self._band.format_time(frames.start)
        return api.PeriodOccupancy(*shares, frames.start, frames.stop, start_time)


def _compute_shares(
    occupied_count: int, observed_count: int, sample_count: int
) -> tuple[int, int, float | None, float]:
    occupancy = occupied_count / observed_count if observed_count else None
    return occupied_count, observed_count, occupancy, observed_count / sample_count


def _describe_total(band: Band, vector: Vector, frames: range, channels: range) -> api.Occupancy:
    ok_frames, _, in_ok, in_saturated = counts.total_channels(band, vector, channels)
    observed_count = ok_frames * len(channels) + in_saturated
    sample_count = len(frames) * len(channels)
    return api.Occupancy(*_compute_shares(in_ok + in_saturated, observed_count, sample_count))


def _count_statuses(vector: Vector, frames: range) -> dict[api.MapStatus, int]:
    ok, saturated = vector[:2].tolist()
    return {"ok": ok, "saturated": saturated, "insufficient": len(frames) - ok - saturated}
