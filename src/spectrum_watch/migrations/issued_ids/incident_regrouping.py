"""Corrects the incidents around an outage, once recovered maps show what was on the air.

Live maps continue an incident across an outage if it was on the air at the start, and otherwise
open another. Recovered maps can refute either, so incidents are split and merged. No key is lost.
"""

from collections.abc import Iterable

from spectrum_watch import api
from spectrum_watch.gateway.history.recovered import iterate_maps
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.migrations.issued_ids.hold_times import HoldTimes
from spectrum_watch.migrations.issued_ids.hopping import Transmission
from spectrum_watch.migrations.issued_ids.incident_states import IncidentStates
from spectrum_watch.migrations.issued_ids.incident_table import (
    Incident,
    IncidentTable,
    Span,
    insert_span,
)
from spectrum_watch.migrations.issued_ids.rules import KeyAllocator


class IncidentRegrouper:
    def __init__(
        self, reader: LogReader, table: IncidentTable, states: IncidentStates, keys: KeyAllocator
    ) -> None:
        self._reader, self._table, self._states, self._keys = reader, table, states, keys

    def merge_following(
        self, incident: Incident, channels: Iterable[int], frames: range, hold: HoldTimes
    ) -> None:
        """Merge `incident` with those that were opened on `channels` in `frames`."""
        for channel in sorted(channels):
            for _, assigned in self._table.list_assignments(channel, frames):
                other = self._table.load_incident(assigned.key)
                if other and other is not incident and other.start_frame >= frames.start:
                    incident = self._merge_incidents(incident, other, hold)

    def _merge_incidents(self, earlier: Incident, later: Incident, hold: HoldTimes) -> Incident:
        """Keep the older key and the latest action's state. A suppression gains no channels."""
        source = max(earlier, later, key=_get_state_priority)
        if source.state == "suppressed" and not source.is_hopping:
            channels = earlier.sum_spans().channels | later.sum_spans().channels
            if not channels.issubset(source.get_channel_range()):
                return earlier
        kept, removed = sorted((earlier, later), key=lambda item: item.key)
        for span in removed.spans:
            insert_span(kept.spans, span, hold)
        (kept if source is removed else removed).end_suppressions(_get_state_priority(source)[0])
        kept.suppressions += removed.suppressions
        if source is removed:
            self._states.set_state(kept, source.state)
            kept.suppressed_by = source.suppressed_by
            kept.suppressed_until_frame = source.suppressed_until_frame
        self.replace_incident(removed, kept)
        self._table.write_incident(kept)
        self._states.expire_suppression(kept)
        return kept

    def extend_area_incident(self, channel: int, frames: range, hold: HoldTimes) -> bool:
        """Hold the channel's incident through `frames`, if it is ongoing and outside an area.

        Return whether its hold was shorter.
        """
        if not (incident := self._table.find_previous(channel, frames.start)):
            return False
        span = incident.spans[incident.find_span_index(frames.start)]
        if not span.is_outside_area or span.hold_end_frame <= frames.start:
            return False
        was_shorter = span.hold_end_frame < frames.stop
        span.hold_end_frame = max(span.hold_end_frame, frames.stop)
        self.merge_following(incident, [channel], frames, hold)
        return was_shorter

    def list_opened_by(self, hop: Transmission) -> list[Incident]:
        """Return the incidents whose first span is a part of `hop`.

        One whose state an officer has set stays apart, so that the state remains its own.
        """
        frames = range(hop.span.start_frame, hop.alerted_end_frame)
        found = {
            incident.key: incident
            for channel in hop.channels
            for _, incident in self._table.list_assignments(channel, frames)
            if frames.start <= incident.start_frame
            and incident.spans[0].end_frame <= frames.stop < incident.hop_end_frame
            and not any(item.action in api.ACTION_STATES for item in incident.actions)
        }
        return list(found.values())

    def replace_incident(self, removed: Incident, kept: Incident) -> None:
        """Give `kept` the id and the actions of `removed`."""
        kept.actions = tuple(sorted(kept.actions + removed.actions, key=lambda item: item.frame))
        self._states.facts.add_id(removed, kept)
        self._table.replace_with_alias(removed.key, kept.key)

    def remove_first_span(self, incident: Incident) -> Span:
        """The caller adds the span to another incident, and removes `incident` if it is empty."""
        span = incident.spans.pop(0)
        for channel in sorted(span.channels):
            self._table.unassign_channel(channel, range(span.start_frame, span.end_frame))
            for later in [item for item in incident.spans if channel in item.channels][:1]:
                self._table.assign_channel(channel, later.start_frame, incident.key)
        if incident.spans:
            incident.opening_frame = incident.start_frame
        return span

    def find_bridged(self, channel: int, idle_frames: range) -> tuple[Incident, int] | None:
        """Return the incident and span index that an outage extended beyond `idle_frames`."""
        if incident := self._table.find_previous(channel, idle_frames.start - 1):
            span = incident.spans[index := incident.find_span_index(idle_frames.start - 1)]
            if span.end_frame <= idle_frames.start and span.hold_end_frame > idle_frames.stop:
                return incident, index
        return None

    def end_span(self, incident: Incident, index: int, hold_end_frame: int) -> None:
        """Shorten the hold of span `index`, and split `incident` wherever its hold now lapses."""
        frames = range(incident.start_frame, incident.hold_end_frame)
        for span in incident.spans[: index + 1]:
            span.hold_end_frame = min(span.hold_end_frame, hold_end_frame)
        for span in incident.spans[index + 1 :]:
            if span.start_frame >= hold_end_frame:
                incident = self._split_incident(incident, span.start_frame, frames)
            hold_end_frame = max(hold_end_frame, span.hold_end_frame)

    def find_anchor(self, span: Span) -> tuple[int, int]:
        """Return a channel that `span` has from its start, and that frame."""
        frame = span.start_frame
        if len(span.channels) == 1:
            return min(span.channels), frame
        maps = iterate_maps(self._reader, self._table.database, range(frame, frame + 1))
        listed = span.channels.intersection(channel for item in maps for channel in item.channels)
        return min(listed or span.channels), frame

    def _split_incident(self, incident: Incident, split_frame: int, frames: range) -> Incident:
        """Return the part from `split_frame` on. `frames` spans the channels' assignments."""
        index = incident.find_span_index(split_frame)
        head, tail = incident.spans[:index], incident.spans[index:]
        channels = sorted(incident.sum_spans().channels)
        keeps_head = incident.opening_frame < split_frame
        incident.spans, spans = (head, tail) if keeps_head else (tail, head)
        key = self._keys.allocate_key()
        added = Incident(key, spans, spans[0].start_frame, key, self.find_anchor(spans[0]))
        self._states.facts.add_id(added)
        self._table.write_incident(added)
        self._states.apply_suppression(added, added.start_frame)
        self._states.expire_suppression(added)
        self._states.restore_suppression(incident)
        earlier, later = (incident, added) if keeps_head else (added, incident)
        later_channels = later.sum_spans().channels
        for channel in channels:
            if channel in later_channels and (
                self._table.find_previous(channel, split_frame) is incident
            ):
                self._table.assign_channel(channel, split_frame, later.key)
            for frame, owner in self._table.list_assignments(channel, frames):
                if owner is incident:
                    key = earlier.key if frame < split_frame else later.key
                    self._table.assign_channel(channel, frame, key)
        return later


def _get_state_priority(incident: Incident) -> tuple[int, bool]:
    frames = (item.frame for item in incident.actions if item.action in api.ACTION_STATES)
    return max(frames, default=0), incident.state != "suppressed"
