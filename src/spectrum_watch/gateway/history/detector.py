"""Alerts as a deterministic function of the log, resumable from a checkpoint.

A channel's run raises one alert: in the first frame that lists it without a licence. That is
usually its first frame, but a carrier also alerts when its licence expires or when the first table
is loaded. Before that table, nothing alerts. Adjacent runs that started together share an alert.
Once a licence covers the run, it is no longer in violation, and can alert again.
`repeats.py` has the exception, for weak runs in covariance maps.
"""

import sqlite3
from collections.abc import Container
from typing import NamedTuple

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.emissions import Emission, EmissionTracker, TrackerState, merge_runs
from spectrum_watch.gateway.history.licences import load_licensing
from spectrum_watch.gateway.history.repeats import MAX_WEAK_SCORE_TENTHS, RepeatFilter, RepeatState
from spectrum_watch.protocol.records import MapRecord, Method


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
    peak_supporter_count: int = 0
    """0 if it is unknown."""
    has_unproven_time: bool = False
    """Its map rests on measurements whose time labels are unproven."""

    def remove_channels(self, channels: Container[int]) -> "Violation":
        remaining = [channel for channel in self.unlicensed_channels if channel not in channels]
        return self._replace(unlicensed_channels=remaining)


class _Checkpoint(msgspec.Struct, array_like=True):
    end_frame: int
    tracker: TrackerState
    alerted_channels: list[int]
    covered_end_frame: int = 0
    repeats: RepeatState = {}

    def encode(self) -> bytes:
        """Checkpoints are compared as bytes, also with those stored before `repeats` existed."""
        return msgspec.msgpack.encode(msgspec.structs.astuple(self)[: None if self.repeats else -1])


def create_checkpoint(frame: int) -> bytes:
    """Return the checkpoint of a detector that knows no map before `frame`."""
    return _Checkpoint(frame, TrackerState(), []).encode()


class Detector:
    """`database` must hold the attachments of each record before that record is added."""

    def __init__(
        self, database: sqlite3.Connection, band: Band, regions: Regions, checkpoint: bytes
    ) -> None:
        state = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
        self.end_frame = state.end_frame
        self.alerted_channels = set(state.alerted_channels)
        """The channels whose open run has alerted, and has not become licensed since."""
        self.covered_end_frame = state.covered_end_frame
        """One past the latest resolved map that covers every region: it ends every unlisted run."""
        self.repeats: list[Violation] = []
        """The violations of the latest record that raise no alert."""
        self._repeat_filter = RepeatFilter(band, state.repeats)
        self._tracker = EmissionTracker(regions, state.tracker)
        self._database = database
        self._band = band
        self.load_licences(state.end_frame)

    @property
    def ok_end_frame(self) -> int:
        return self._tracker.ok_end_frame

    def encode_checkpoint(self) -> bytes:
        state = self._tracker.get_state(), sorted(self.alerted_channels)
        repeats = self._repeat_filter.get_state(self.end_frame)
        checkpoint = _Checkpoint(self.end_frame, *state, self.covered_end_frame, repeats)
        return checkpoint.encode()

    def encode_open_runs(self) -> bytes:
        """Return a checkpoint with only what decides later violations' channels, in canonical form.

        Of a run's start, that is whether its lower neighbour started with it.
        """
        state, runs = self._tracker.get_state(), self._tracker.runs
        start_frame, canonical = 0, []
        for run in state.runs:
            channel = run.first_channel
            if channel - 1 not in runs or runs[channel - 1].start_frame != run.start_frame:
                start_frame = -1 - channel
            canonical.append(Emission(start_frame, run.end_frame, channel, channel, False))
        state.runs, state.suspended = canonical, dict(sorted(state.suspended.items()))
        checkpoint = _Checkpoint(self.end_frame, state, sorted(self.alerted_channels))
        checkpoint.repeats = self._repeat_filter.get_state(self.end_frame)
        return checkpoint.encode()

    def get_run_start(self, channel: int) -> int | None:
        run = self._tracker.runs.get(channel)
        return run.start_frame if run else None

    def has_open_run(self, channel: int) -> bool:
        return channel in self._tracker.runs

    def update_licences(self, frame: int) -> None:
        """Load the table of `frame` if it is another, for maps that lack the log's attachments."""
        if load_licensing(self._database, self._band, frame) is not self._licensing:
            self.load_licences(frame)

    def load_licences(self, frame: int) -> None:
        self._licensing = load_licensing(self._database, self._band, frame)
        self._period: int | None = None
        self._must_recheck = True

    def add_record(self, record: MapRecord) -> list[Violation]:
        candidates, ended = self._tracker.add_record(record)
        frame, self.end_frame, alerted = record.frame, record.end_frame, self.alerted_channels
        if self._tracker.is_covered(record.end_frame):
            self.covered_end_frame = self.end_frame
        self.repeats = []
        if ended:
            self._repeat_filter.end_runs(ended)
        if record.attachments:
            self.load_licences(frame)
        if self._licensing is None:
            return []
        for run in ended:
            alerted.discard(run.first_channel)
        if (period := self._licensing.get_period(frame)) != self._period:
            self._period, self._must_recheck = period, True
            alerted.intersection_update(self._licensing.list_unlicensed(alerted, frame, period))
        if self._must_recheck:
            candidates = [self._tracker.runs[channel] for channel in record.channels]
            self._must_recheck = len(candidates) < len(self._tracker.runs)
        if not candidates:
            return []
        violations: list[Violation] = []
        for item in merge_runs(candidates):
            first, last = item.first_channel, item.last_channel
            channels = self._licensing.list_unlicensed(range(first, last + 1), frame, period)
            if channels := [channel for channel in channels if channel not in alerted]:
                alerted.update(channels)
                fields = frame, first, last, item.start_frame, item.peak_score_tenths, channels
                evidence = item.peak_supporter_count, bool(record.unproven_contributors)
                is_repeat = (
                    record.method is Method.COVARIANCE
                    and item.start_frame == frame
                    and item.peak_score_tenths < MAX_WEAK_SCORE_TENTHS
                    and self._repeat_filter.start_weak_run(channels, frame)
                )
                target = self.repeats if is_repeat else violations
                target.append(Violation(*fields, None, *evidence))
        return sorted(violations, key=lambda item: item.first_channel)
