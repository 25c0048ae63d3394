"""Alerts as a deterministic function of the log, resumable from a checkpoint.

A channel's run raises one alert: in the first frame that lists it without a licence. That is
usually its first frame, but a carrier also alerts when its licence expires or when the first table
is loaded. Before that table, nothing alerts. Adjacent runs that started together share an alert.
Once a licence covers the run, it is no longer in violation, and can alert again.
A licensed run alerts in the record whose level report puts it outside every licence's area.
"""

import sqlite3
from collections.abc import Container, Iterable
from typing import NamedTuple

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.emissions import EmissionTracker, TrackerState, merge_runs
from spectrum_watch.gateway.history.database import decode_blob
from spectrum_watch.gateway.history.detector import Listings
from spectrum_watch.gateway.history.licences import load_licensing
from spectrum_watch.location.geodesy import Area
from spectrum_watch.migrations.issued_ids.rules import is_legacy_frame
from spectrum_watch.protocol.records import MapRecord, Status


class Violation(NamedTuple):
    frame: int
    first_channel: int
    last_channel: int
    start_frame: int
    score_tenths: int
    unlicensed_channels: list[int]
    outside_area: Listings | None = None
    """Set if a licence covers the channels, but not the emitter's position."""
    ordinal: int = 0
    """Tells apart the alerts of one record that share a channel."""
    peak_supporter_count: int = 0

    def remove_channels(self, channels: Container[int]) -> "Violation":
        remaining = [channel for channel in self.unlicensed_channels if channel not in channels]
        return self._replace(unlicensed_channels=remaining)


class _Checkpoint(msgspec.Struct, array_like=True):
    end_frame: int
    tracker: TrackerState
    alerted_channels: list[int]
    emitter_areas: dict[int, Area | None]
    covered_end_frame: int = 0


def create_checkpoint(frame: int) -> bytes:
    """Return the checkpoint of a detector that knows no map before `frame`."""
    return msgspec.msgpack.encode(_Checkpoint(frame, TrackerState(), [], {}))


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
        """One past the latest `ok` map that covers every region, and so ends every unlisted run."""
        self.relicensed_channels: list[int] = []
        """The channels whose emitter came inside a licence's area with the latest record."""
        self._emitter_areas = state.emitter_areas
        """For each channel that alerted for its position, where the emitter is, if known."""
        self._regions = regions
        self._tracker = EmissionTracker(regions, state.tracker)
        self._database = database
        self._band = band
        self.load_licences(state.end_frame)

    @property
    def ok_end_frame(self) -> int:
        return self._tracker.ok_end_frame

    @property
    def area_channels(self) -> Iterable[int]:
        """The channels whose open run has alerted for its position."""
        return self._emitter_areas.keys()

    def encode_checkpoint(self) -> bytes:
        state = self._tracker.get_state(), sorted(self.alerted_channels), self._emitter_areas
        return msgspec.msgpack.encode(_Checkpoint(self.end_frame, *state, self.covered_end_frame))

    def needs_position(self, channel: int, frame: int) -> bool:
        """Return whether `channel` has an open run that is licensed only in some areas."""
        is_open = channel in self._tracker.runs
        return bool(is_open and self._licensing and self._licensing.has_only_areas(channel, frame))

    def list_area_licensed(self, frame: int) -> list[int]:
        """Return the channels for which `needs_position` holds."""
        return [item for item in sorted(self._tracker.runs) if self.needs_position(item, frame)]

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
        self.relicensed_channels = []
        if record.status is Status.OK and not self._regions.get_coverage(record).missing_receivers:
            self.covered_end_frame = self.end_frame
        if record.attachments:
            self.load_licences(frame)
        if self._licensing is None:
            return []
        for run in ended:
            alerted.discard(run.first_channel)
            self._emitter_areas.pop(run.first_channel, None)
        if (period := self._licensing.get_period(frame)) != self._period:
            self._period, self._must_recheck = period, True
            self._clear_relicensed(frame)
            alerted &= {
                *self._emitter_areas,
                *self._licensing.list_unlicensed(alerted, frame, period),
            }
        if self._must_recheck:
            candidates = [self._tracker.runs[channel] for channel in record.channels]
            self._must_recheck = len(candidates) < len(self._tracker.runs)
        violations = []
        for item in merge_runs(candidates):
            first, last = item.first_channel, item.last_channel
            channels = self._licensing.list_unlicensed(range(first, last + 1), frame, period)
            if not alerted.issuperset(channels):
                if not (alerted.isdisjoint(channels) or is_legacy_frame(self._database, frame)):
                    channels = [channel for channel in channels if channel not in alerted]
                alerted.update(channels)
                start_frame, score = item.start_frame, item.peak_score_tenths
                violations.append(
                    Violation(
                        frame,
                        first,
                        last,
                        start_frame,
                        score,
                        channels,
                        None,
                        0,
                        item.peak_supporter_count,
                    )
                )
        if record.levels:
            query = "SELECT channel FROM ended_violations WHERE log_frame = ?"
            for (channel,) in self._database.execute(query, (frame,)):
                if channel in self._emitter_areas:  # Only the licensee is left on the channel.
                    del self._emitter_areas[channel]
                    alerted.remove(channel)
            violations += self._list_area_violations(frame, violations)
            self._clear_relicensed(frame)
        return sorted(violations, key=lambda item: (item.ordinal, item.first_channel))

    def _clear_relicensed(self, frame: int) -> None:
        """End the violations of the emitters that a licence covers in `frame`."""
        if self._emitter_areas and self._licensing and not is_legacy_frame(self._database, frame):
            for channel, area in list(self._emitter_areas.items()):
                if area is None or self._licensing.covers_area(channel, frame, area):
                    del self._emitter_areas[channel]
                    self.alerted_channels.remove(channel)
                    self.relicensed_channels.append(channel)

    def _list_area_violations(self, frame: int, others: list[Violation]) -> list[Violation]:
        """A legacy record has at most one alert per channel, `others` included."""
        query = "SELECT data FROM area_violations WHERE log_frame = ?"
        if not (row := self._database.execute(query, (frame,)).fetchone()):
            return []
        found = decode_blob(row[0], list[tuple[Violation, Area | None]])
        if not (is_legacy := is_legacy_frame(self._database, frame)):
            found.sort(key=lambda pair: pair[0].start_frame)
        violations: list[Violation] = []
        seen = {item.first_channel for item in others}
        for item, area in found:
            channel, run = item.first_channel, self._tracker.runs.get(item.first_channel)
            is_on_air = run is not None and run.start_frame <= item.start_frame
            if (is_legacy and channel in seen) or (
                channel in self.alerted_channels and (is_legacy or is_on_air)
            ):
                continue
            seen.add(channel)
            if is_on_air:
                self.alerted_channels.add(channel)
                self._emitter_areas[channel] = area
            last = violations[-1] if violations else None
            if last and (last.last_channel + 1, last.start_frame) == (channel, item.start_frame):
                item = _merge_area_violations(violations.pop(), item)
            violations.append(item)
        for index, item in enumerate(() if is_legacy else violations):
            ordinals = [
                other.ordinal + 1
                for other in others + violations[:index]
                if other.first_channel <= item.last_channel
                and item.first_channel <= other.last_channel
            ]
            violations[index] = item._replace(ordinal=max(ordinals, default=0))
        return violations


def _merge_area_violations(lower: Violation, upper: Violation) -> Violation:
    assert lower.outside_area and upper.outside_area
    return lower._replace(
        last_channel=upper.last_channel,
        score_tenths=max(lower.score_tenths, upper.score_tenths),
        unlicensed_channels=lower.unlicensed_channels + upper.unlicensed_channels,
        outside_area=Listings(*map(max, lower.outside_area, upper.outside_area)),
    )
