"""One pass over an outage's maps in frame order, which raises the alerts that are still missing.

A recovered map can add, lengthen or split an unlicensed run, but never joins two. So a run needs an
alert exactly if none lies inside it. A violation stays pending while its run may still reach an
alert that an earlier pass raised, which the table `uncertain_alerts` tells.
"""

import sqlite3
from collections.abc import Collection
from itertools import chain
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.history.recovered import read_maps
from spectrum_watch.migrations.issued_ids.detector import Detector, Violation
from spectrum_watch.migrations.issued_ids.hopping import (
    HopFilter,
    HopState,
    Transmission,
    count_hop_frames,
)
from spectrum_watch.migrations.issued_ids.incident_table import Span, insert_span
from spectrum_watch.migrations.issued_ids.incident_tracker import IncidentTracker
from spectrum_watch.migrations.issued_ids.rules import KeyAllocator
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord


class ReplayContext(NamedTuple):
    database: sqlite3.Connection
    band: Band
    regions: Regions
    incidents: IncidentTracker
    keys: KeyAllocator


class PendingViolation(msgspec.Struct, array_like=True):
    violation: Violation
    """Its `unlicensed_channels` are those that are undecided."""
    earliest_frame: int
    """The first frame in which its run can have started."""
    decision_frame: int = 0
    """The next frame with an alert on one of its channels."""
    spans: list[Span] = []
    """Its listings so far, which no incident has yet."""


class ReplayState(msgspec.Struct, array_like=True):
    detector: bytes
    hops: HopState
    pending: list[PendingViolation] = []
    idle_frames: dict[int, int] = {}
    """For each idle channel whose incident continues across the outage, its first idle frame."""
    area_hold_end_frame: int = 0
    """The latest frame to which this pass has extended an incident outside a licence's area."""


def store_uncertain_alert(
    database: sqlite3.Connection, violation: Violation, earliest_frame: int
) -> None:
    """Note an alert that a replay can meet, whose run starts at `earliest_frame` or later."""
    rows = [(channel, violation.frame, earliest_frame) for channel in violation.unlicensed_channels]
    database.executemany("INSERT OR IGNORE INTO uncertain_alerts VALUES (?, ?, ?)", rows)


class OutageReplay:
    def __init__(self, context: ReplayContext, state: ReplayState) -> None:
        self._context, self._incidents = context, context.incidents
        self.detector = Detector(context.database, context.band, context.regions, state.detector)
        self._hops = HopFilter(context.band, state.hops, is_recovered=True)
        self._pending, self._idle_frames = state.pending, state.idle_frames
        self._area_hold_end_frame = state.area_hold_end_frame

    @property
    def is_settled(self) -> bool:
        """Whether every pass over the latest map has the same open runs, with nothing undecided."""
        detector = self.detector
        if self._pending or detector.covered_end_frame != detector.end_frame:
            return False
        if self._hops.state.held and self._context.keys.rule_version >= 3:
            return False
        frames = range(detector.end_frame, self._area_hold_end_frame)
        return not (frames and next(read_maps(self._context.database, frames, 1), None))

    def get_state(self) -> ReplayState:
        fields = self._hops.state, self._pending, self._idle_frames, self._area_hold_end_frame
        return ReplayState(self.detector.encode_checkpoint(), *fields)

    def copy_state(self) -> ReplayState:
        """Return the state for a later pass from this frame. This pass keeps what it counted."""
        pending = [replace(item, spans=[]) for item in self._pending]
        hops = self._incidents.copy_hop_state(self._hops)
        fields = hops, pending, dict(self._idle_frames), self._area_hold_end_frame
        return ReplayState(self.detector.encode_checkpoint(), *fields)

    def get_alerted_channels(self) -> set[int]:
        pending = (item.violation.unlicensed_channels for item in self._pending)
        return self.detector.alerted_channels.difference(*pending)

    def absorb_state(self, state: ReplayState) -> None:
        """Take over what a pass that stopped at this frame has counted. It knew fewer maps."""
        if self._context.keys.rule_version >= 3:
            state.hops.held = [item for item in state.hops.held if not self._adopt_held(item)]
        hops = HopFilter(self._context.band, state.hops, is_recovered=True)
        self._incidents.add_transmissions(hops.release_overdue(FRAME_LIMIT), hops)
        for other in state.pending:
            channels = set(other.violation.unlicensed_channels)
            for item in self._pending:
                if channels.intersection(item.violation.unlicensed_channels):
                    for span in other.spans:
                        if span.end_frame > item.violation.frame:
                            self._absorb_span(item, span)
                        else:
                            self._add_listings([span], channels)
                    break
            else:
                self._add_listings(other.spans, channels)

    def adopt_live_hops(self, state: HopState) -> None:
        """This pass has not seen the alerts of the live maps, which `state` has."""
        self._hops.state.recent_frames = state.recent_frames
        for item in state.held:
            self._adopt_held(item)

    def _adopt_held(self, item: Transmission) -> bool:
        """Go on holding `item` if this pass neither holds its channels nor has them pending."""
        pending = (other.violation.unlicensed_channels for other in self._pending)
        if set(item.channels).intersection(chain.from_iterable(pending)):
            return False
        return self._hops.adopt_held(item)

    def _absorb_span(self, item: PendingViolation, span: Span) -> None:
        span.start_frame = max(span.start_frame, item.violation.frame)
        insert_span(item.spans, span, self._incidents.hold)

    def finish_pass(self) -> None:
        self._incidents.add_transmissions(self._hops.release_overdue(FRAME_LIMIT), self._hops)
        self._end_idle_spans(FRAME_LIMIT)

    def add_record(
        self, record: MapRecord, *, is_new: bool, is_live: bool, is_final: bool, is_decided: bool
    ) -> None:
        """Add the next map or `insufficient` record.

        No pass has seen a map that `is_new`. Frames that may still get a map are not `is_final`.
        If `is_decided`, the live detector had the same preceding map, and has raised the alerts.
        """
        detector, hops = self.detector, self._hops
        earliest_frame, previous_channels = detector.covered_end_frame, {*detector.alerted_channels}
        self._incidents.advance_hops(record, hops)
        self._end_idle_spans(record.frame)
        detector.update_licences(record.frame)
        violations = detector.add_record(replace(record, attachments=(), levels=b""))
        undecided = [item for item in self._pending if not self._decide_violation(item, record)]
        for violation in () if is_decided else violations:
            item = PendingViolation(violation.remove_channels(previous_channels), earliest_frame)
            if item.violation.unlicensed_channels and not self._decide_violation(item, record):
                undecided.append(item)
        self._pending = undecided
        for item in undecided:
            self._count_listing(item, record, is_new)
            if self._context.keys.rule_version >= 3:  # It can be the next slot of a held call.
                hops.extend_held(item.violation.unlicensed_channels, record.frame, record.end_frame)
            if self._context.keys.rule_version >= 5:
                listed = set(item.violation.unlicensed_channels).intersection(record.channels)
                hops.extend_listed(listed, record.frame)
            for span in item.spans[-1:] if is_final else ():
                span.hold_end_frame = self._incidents.hold.compute_end_frame(record.end_frame)
        channels = self.get_alerted_channels()
        if is_new and earliest_frame != record.frame and self._context.keys.rule_version >= 3:
            self._incidents.resume_runs(record, channels, hops)
        self._incidents.add_record(
            record, channels, hops, listing_count=int(is_new), is_final=is_final
        )
        if is_final and not is_live and self._context.keys.rule_version >= 3:
            self._extend_area_incidents(record)
        self._note_idle_channels(previous_channels - detector.alerted_channels, record.frame)
        if not is_final:
            self._idle_frames.clear()

    def _extend_area_incidents(self, record: MapRecord) -> None:
        """`record` has no levels, so a run that needs a position can be an incident's emitter."""
        hold = self._incidents.hold
        frames = range(record.frame, hold.compute_end_frame(record.end_frame))
        for channel in self.detector.list_area_licensed(record.frame):
            if self._incidents.regrouper.extend_area_incident(channel, frames, hold):
                self._area_hold_end_frame = frames.stop

    def _count_listing(self, item: PendingViolation, record: MapRecord, is_new: bool) -> None:
        if channels := set(item.violation.unlicensed_channels).intersection(record.channels):
            hold = self._incidents.hold
            hold_end_frame = hold.compute_end_frame(record.end_frame)
            span = Span(record.frame, record.end_frame, hold_end_frame, channels, recovered=is_new)
            insert_span(item.spans, span, hold)

    def _decide_violation(self, item: PendingViolation, record: MapRecord) -> bool:
        """Release the channels that are known to have or to lack an alert. True if none is left."""
        violation, open_channels = item.violation, self.detector.alerted_channels
        if record.frame < item.decision_frame and open_channels.issuperset(
            violation.unlicensed_channels
        ):
            return False
        missing, alerted, later_frames = [], [], []
        for channel in violation.unlicensed_channels:
            alert_frame, earliest_frame = self._context.database.execute(
                "SELECT frame, earliest_frame FROM uncertain_alerts "
                "WHERE channel = ? AND frame >= ? ORDER BY frame LIMIT 1",
                (channel, violation.frame),
            ).fetchone() or (FRAME_LIMIT, FRAME_LIMIT)
            if alert_frame < record.frame + (channel in open_channels):
                alerted.append(channel)
            elif channel in open_channels and earliest_frame <= violation.frame:
                later_frames.append(alert_frame)
            else:
                missing.append(channel)
        if later_frames:  # Adjacent channels that end together share an alert.
            missing = [channel for channel in missing if channel not in open_channels]
            item.decision_frame = min(later_frames)
        for channels, alert_count in (missing, 1), (alerted, 0):
            if channels and (alert_count or any(span.recovered for span in item.spans)):
                self._release_channels(item, channels, alert_count, record.frame)
        item.violation = violation.remove_channels(missing + alerted)
        return not later_frames

    def _release_channels(
        self, item: PendingViolation, channels: list[int], alert_count: int, end_frame: int
    ) -> None:
        """Give the run of `channels` before `end_frame` to an incident, with 0 or 1 alerts."""
        violation, incidents = (
            item.violation._replace(unlicensed_channels=channels),
            self._incidents,
        )
        key = self._context.keys.allocate_key(channels[-1] - channels[0] + 1)
        if alert_count:
            incidents.facts.add_alert(key, violation, item.earliest_frame)
            store_uncertain_alert(self._context.database, violation, item.earliest_frame)
        spans = [incidents.create_span(violation, alert_count)]
        for span in item.spans:
            insert_span(spans, replace(span, channels=set(channels)), incidents.hold)
        is_open = not self.detector.alerted_channels.isdisjoint(channels)
        hold_end_frame = incidents.hold.compute_end_frame(end_frame)
        for span in spans if is_open else spans[:-1]:
            span.hold_end_frame = max(span.hold_end_frame, hold_end_frame)
        may_be_hop = end_frame - violation.frame < count_hop_frames(self._context.band)
        incidents.add_span(key, spans[0], violation.frame, self._hops, may_be_hop=may_be_hop)
        self._add_listings(spans[1:], channels)

    def _add_listings(self, spans: list[Span], channels: Collection[int]) -> None:
        for span in spans:
            key = self._context.keys.allocate_key(max(channels) - min(channels) + 1)
            part = replace(span, channels=set(channels))
            self._incidents.add_span(key, part, span.start_frame, self._hops, may_be_hop=False)

    def _note_idle_channels(self, ended_channels: set[int], frame: int) -> None:
        for channel in self._idle_frames.keys() & self.detector.alerted_channels:
            del self._idle_frames[channel]
        frames = range(frame, self._incidents.hold.compute_end_frame(frame))
        for channel in sorted(ended_channels):
            if self._incidents.regrouper.find_bridged(channel, frames):
                self._idle_frames[channel] = frame
        # A replay has no levels, so such a run can be the incident's emitter.
        for channel in list(self._idle_frames):
            if self.detector.needs_position(channel, frame):
                del self._idle_frames[channel]  # The frames must stay in ascending order.
                self._idle_frames[channel] = self.detector.end_frame

    def _end_idle_spans(self, end_frame: int) -> None:
        """End the incidents whose channels have been idle for the hold time by `end_frame`."""
        regrouper, hold = self._incidents.regrouper, self._incidents.hold
        for channel, frame in list(self._idle_frames.items()):
            hold_end_frame = hold.compute_end_frame(frame)
            if hold_end_frame > end_frame or frame == self.detector.end_frame:
                break
            del self._idle_frames[channel]
            if bridged := regrouper.find_bridged(channel, range(frame, hold_end_frame)):
                incident, index = bridged
                later_channels = self.detector.alerted_channels.union(self._idle_frames)
                if incident.spans[index].channels.isdisjoint(later_channels):
                    regrouper.end_span(incident, index, hold_end_frame)
