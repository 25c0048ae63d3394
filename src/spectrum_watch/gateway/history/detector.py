"""Alerts as a deterministic function of the log, resumable from a checkpoint.

A channel's run raises one alert: in the first frame that lists it without a licence. That is
usually its first frame, but a carrier also alerts when its licence expires or when the first table
is loaded. Before that table, nothing alerts. Adjacent runs that started together share an alert.
Once a licence covers the run, it is no longer in violation, and can alert again.
A licensed run alerts in the record whose level report puts it outside every licence's area.
"""

import sqlite3
from typing import NamedTuple

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.emissions import EmissionTracker, TrackerState, merge_runs
from spectrum_watch.gateway.history.licences import load_licensing
from spectrum_watch.protocol.records import MapRecord


class Listings(NamedTuple):
    """The part of a transmission that precedes its alert."""

    first_frame: int
    end_frame: int
    listing_count: int


class Violation(NamedTuple):
    frame: int
    first_channel: int
    last_channel: int
    start_frame: int
    score_tenths: int
    unlicensed_channels: list[int]
    outside_area: Listings | None = None
    """Set if a licence covers the channels, but not the emitter's position."""


class _Checkpoint(msgspec.Struct, array_like=True):
    end_frame: int
    tracker: TrackerState
    alerted_channels: list[int]
    outside_area_channels: list[int]


def create_checkpoint(frame: int) -> bytes:
    """Return the checkpoint of a detector that knows no map before `frame`."""
    return msgspec.msgpack.encode(_Checkpoint(frame, TrackerState(), [], []))


class Detector:
    """`database` must hold the attachments of each record before that record is added."""

    def __init__(
        self, database: sqlite3.Connection, band: Band, regions: Regions, checkpoint: bytes
    ) -> None:
        state = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
        self.end_frame = state.end_frame
        self.alerted_channels = set(state.alerted_channels)
        """The channels whose open run has alerted, and has not become licensed since."""
        self._outside_area_channels = set(state.outside_area_channels)
        self._tracker = EmissionTracker(regions, state.tracker)
        self._database = database
        self._band = band
        self.load_licences(state.end_frame)

    def encode_checkpoint(self) -> bytes:
        channels = sorted(self.alerted_channels), sorted(self._outside_area_channels)
        return msgspec.msgpack.encode(
            _Checkpoint(self.end_frame, self._tracker.get_state(), *channels)
        )

    def load_licences(self, frame: int) -> None:
        self._licensing = load_licensing(self._database, self._band, frame)
        self._period: int | None = None
        self._must_recheck = True

    def add_record(self, record: MapRecord) -> list[Violation]:
        candidates, ended = self._tracker.add_record(record)
        frame, self.end_frame, alerted = record.frame, record.end_frame, self.alerted_channels
        if record.attachments:
            self.load_licences(frame)
        if self._licensing is None:
            return []
        for run in ended:
            alerted.discard(run.first_channel)
        self._outside_area_channels &= alerted
        if (period := self._licensing.get_period(frame)) != self._period:
            self._period, self._must_recheck = period, True
            alerted &= self._outside_area_channels.union(
                self._licensing.list_unlicensed(alerted, frame, period)
            )
        if self._must_recheck:
            candidates = [self._tracker.runs[channel] for channel in record.channels]
            self._must_recheck = len(candidates) < len(self._tracker.runs)
        violations = []
        for item in merge_runs(candidates):
            first, last = item.first_channel, item.last_channel
            channels = self._licensing.list_unlicensed(range(first, last + 1), frame, period)
            if not alerted.issuperset(channels):
                alerted.update(channels)
                start_frame, score = item.start_frame, item.peak_score_tenths
                violations.append(Violation(frame, first, last, start_frame, score, channels))
        if record.levels:
            violations += self._list_area_violations(frame, violations)
        return sorted(violations)

    def _list_area_violations(self, frame: int, others: list[Violation]) -> list[Violation]:
        """An alert's id is its frame and first channel, so no channel of `others` is repeated."""
        violations: list[Violation] = []
        seen = {item.first_channel for item in others}
        rows = self._database.execute(
            "SELECT channel, start_frame, peak_score_tenths, first_frame, end_frame, listing_count "
            "FROM area_violations WHERE log_frame = ? ORDER BY channel, start_frame",
            (frame,),
        )
        for channel, start_frame, score, *fields in rows:
            if channel in seen or channel in self.alerted_channels:
                continue
            seen.add(channel)
            listings, last = Listings(*fields), violations[-1] if violations else None
            if (run := self._tracker.runs.get(channel)) and run.start_frame <= start_frame:
                self.alerted_channels.add(channel)
                self._outside_area_channels.add(channel)
            channels = [channel]
            if last and (last.last_channel + 1, last.start_frame) == (channel, start_frame):
                channels = [*violations.pop().unlicensed_channels, channel]
                score = max(score, last.score_tenths)
                listings = Listings(*map(max, listings, last.outside_area or listings))
            violations.append(
                Violation(frame, channels[0], channel, start_frame, score, channels, listings)
            )
        return violations
