"""Emissions and alerts as a deterministic function of the log, resumable from a checkpoint.

An emission raises one alert: in the first frame that lists it while one of its channels has no
licence. That is usually its first frame, but a carrier also alerts when its licence expires or
when the first table is loaded. Before that table, nothing alerts.
"""

import sqlite3
from typing import NamedTuple

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.formats.emissions import Emission, EmissionTracker
from spectrum_watch.gateway.history.changes import load_licensing
from spectrum_watch.protocol.records import MapRecord, Status


class Violation(NamedTuple):
    frame: int
    first_channel: int
    last_channel: int
    start_frame: int
    score_tenths: int
    unlicensed_channels: list[int]


class _Checkpoint(msgspec.Struct, array_like=True):
    open_emissions: list[Emission] = []
    previous_frame_ok: bool = False
    alerted_channels: list[int] = []


INITIAL_CHECKPOINT = msgspec.msgpack.encode(_Checkpoint())


def restore_tracker(checkpoint: bytes) -> EmissionTracker:
    state = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
    return EmissionTracker(state.open_emissions, state.previous_frame_ok)


class Detector:
    """`database` must hold the attachments of each record before that record is added."""

    def __init__(
        self, database: sqlite3.Connection, band: Band, frame: int, checkpoint: bytes
    ) -> None:
        state = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
        self.tracker = restore_tracker(checkpoint)
        self._database = database
        self._band = band
        self._alerted_channels = set(state.alerted_channels)
        """The first channel of each open emission that has alerted."""
        self._licensing = load_licensing(database, band, frame)
        self._period: int | None = None
        self._must_recheck = True

    def encode_checkpoint(self) -> bytes:
        tracker, alerted = self.tracker, sorted(self._alerted_channels)
        state = _Checkpoint(tracker.get_open_emissions(), tracker.previous_frame_ok, alerted)
        return msgspec.msgpack.encode(state)

    def add_record(
        self, record: MapRecord
    ) -> tuple[list[Emission], list[Emission], list[Violation]]:
        """Return the emissions that `record` starts, those that it ends, and its alerts."""
        started, ended = self.tracker.add_record(record)
        frame = record.frame
        if record.attachments:
            self._licensing, self._period = load_licensing(self._database, self._band, frame), None
        if self._licensing is None:
            return started, ended, []
        for emission in ended:
            self._alerted_channels.discard(emission.first_channel)
        if (period := self._licensing.get_period(frame)) != self._period:
            self._period, self._must_recheck = period, True
        candidates = started
        if self._must_recheck:
            # Only an `ok` frame is sure to list every emission that stays open.
            self._must_recheck = record.status is not Status.OK
            listed = (item for item in self.tracker.get_open_emissions() if item.end_frame > frame)
            candidates = sorted(listed, key=lambda emission: emission.first_channel)
        violations = []
        for item in candidates:
            first, last = item.first_channel, item.last_channel
            if first not in self._alerted_channels and (
                channels := self._licensing.list_unlicensed(range(first, last + 1), frame, period)
            ):
                self._alerted_channels.add(first)
                start_frame, score = item.start_frame, item.peak_score_tenths
                violations.append(Violation(frame, first, last, start_frame, score, channels))
        return started, ended, violations
