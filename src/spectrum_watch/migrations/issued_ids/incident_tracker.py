"""Incidents as a function of the log: alerts grouped by channel and hold time.

An alert joins the oldest incident that has one of its unlicensed channels and was on the air within
the hold time of it. Otherwise it opens an incident, whose key is the alert's. Hops are grouped by
the same rule, as if they all had one channel. A suppressed incident takes no further channels.
"""

import sqlite3
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.gateway.history.blocks import Key, parse_key
from spectrum_watch.gateway.history.changes import Attachment
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.migrations.issued_ids.detector import Violation
from spectrum_watch.migrations.issued_ids.facts import FactCollector
from spectrum_watch.migrations.issued_ids.hold_times import HoldTimes
from spectrum_watch.migrations.issued_ids.hopping import (
    HopFilter,
    HopState,
    Transmission,
    count_hop_frames,
)
from spectrum_watch.migrations.issued_ids.incident_regrouping import IncidentRegrouper
from spectrum_watch.migrations.issued_ids.incident_states import IncidentStates
from spectrum_watch.migrations.issued_ids.incident_table import (
    Incident,
    IncidentTable,
    Span,
    insert_span,
    read_settings,
    write_settings,
)
from spectrum_watch.migrations.issued_ids.rules import KeyAllocator
from spectrum_watch.protocol.bitmaps import convert_to_ranges
from spectrum_watch.protocol.records import MapRecord, Status

_HOP_CHANNEL = -1


class IncidentTracker:
    """Updates the incidents in log order. `save` writes them.

    Each pass over maps in frame order has its own `HopFilter`, which it gives to every call.
    """

    def __init__(
        self,
        reader: LogReader,
        database: sqlite3.Connection,
        keys: KeyAllocator,
        facts: FactCollector,
    ) -> None:
        self._band, self.facts = reader.configuration.band, facts
        self._database, self._keys = database, keys
        self._settings = read_settings(database)
        if not self._settings.hold_changes:
            self._settings.hold_changes.append((0, self._count_frames(self._settings.hold_s)))
        self.hold = HoldTimes(self._settings.hold_changes, keys)
        self._table = IncidentTable(database)
        self._states = IncidentStates(self._table, keys, facts)
        self.regrouper = IncidentRegrouper(reader, self._table, self._states, keys)

    def save(self) -> None:
        self._table.write_loaded()

    def add_attachment(self, frame: int, attachment: Attachment, hops: HopFilter) -> None:
        settings = self._settings
        if attachment.incident_action:
            self._apply_action(frame, attachment.author, *attachment.incident_action)
        if attachment.incident_settings:
            settings.hold_s = attachment.incident_settings.hold_s
            self._change_hold(frame, self._count_frames(settings.hold_s), hops)
        write_settings(self._database, settings)

    def create_span(self, violation: Violation, alert_count: int = 1) -> Span:
        frame, channels = violation.frame, set(violation.unlicensed_channels)
        start_frame, end_frame, _ = violation.outside_area or (frame, frame + 1, 0)
        extent = start_frame, end_frame, self.hold.compute_end_frame(frame + 1), channels
        return Span(*extent, alert_count, is_outside_area=violation.outside_area is not None)

    def add_alert(self, key: Key, violation: Violation, hops: HopFilter) -> None:
        self.facts.add_area_listings(violation, 1)
        part = self.create_span(violation)
        is_brief = part.end_frame - part.start_frame < count_hop_frames(self._band)
        may_be_hop = is_brief and (self._keys.rule_version >= 3 or not violation.outside_area)
        self.add_span(key, part, violation.frame, hops, may_be_hop=may_be_hop)

    def add_span(
        self, key: Key, part: Span, frame: int, hops: HopFilter, *, may_be_hop: bool
    ) -> None:
        """Add a transmission that was noticed in `frame`. `key` names an incident that it opens."""
        channels = sorted(part.channels)
        for channel in channels:
            if held := hops.find_held(channel, frame):
                held.span.add_part(part)
                hops.add_channels(held, channels, frame)
                held.alerted_end_frame = max(held.alerted_end_frame, part.end_frame)
                return
        owners = self._find_owners(part, channels, frame, hops)
        owned = [channel for channel, item in owners.items() if self._is_certain(item, frame)]
        if may_be_hop and (new := [channel for channel in channels if channel not in owned]):
            # A hop beside an incident must not widen it: in time it would absorb its neighbours.
            item = Transmission(*_select_channels(key, part, new), new, part.end_frame)
            if hops.hold_if_hopping(item):
                if not (channels := owned):
                    return
                key, part = _select_channels(key, replace(part, alert_count=0), channels)
        self._add_part(key, part, channels, frame, hops)

    def advance_hops(self, record: MapRecord, hops: HopFilter) -> None:
        self.add_transmissions(hops.advance(record.frame, record.end_frame), hops)
        if record.status is Status.INSUFFICIENT and not self._keys.is_legacy:
            hops.extend_window(record.frame_count)

    def add_transmissions(
        self, items: Iterable[tuple[Transmission, bool]], hops: HopFilter
    ) -> None:
        """Add what `hops` has released."""
        for item, is_hop in items:
            if is_hop and hops.is_recovered:
                self._convert_to_hop(item, hops)
            elif is_hop and self._withhold_hop(item, hops):
                continue
            if item.is_copy:
                self._add_copy(item, is_hop, hops)
                continue
            # Without an alert, it is the start of a run that a later pass gave no incident.
            if self._must_regroup(hops) and not item.span.alert_count:
                frame_count = item.span.end_frame - item.span.start_frame
                is_hop |= self._keys.rule_version < 3 or frame_count < count_hop_frames(self._band)
            channels = [_HOP_CHANNEL] if is_hop else item.channels
            may_be_hop = item.is_unobserved and not is_hop and self._keys.rule_version >= 3
            frame = item.span.start_frame
            self._add_part(item.key, item.span, channels, frame, hops, may_be_hop=may_be_hop)

    def _withhold_hop(self, item: Transmission, hops: HopFilter) -> bool:
        """The hop that opens the first hopping incident since the outage began is not delayed."""
        if self._keys.rule_version < 5:
            return False
        outage_frame = hops.find_preceding_outage(item, self._database)
        if outage_frame is None:
            return False
        group = self._table.find_latest(_HOP_CHANNEL)
        if not group or group.hold_end_frame <= outage_frame:
            return False
        hops.state.withheld.setdefault(outage_frame, []).append(item)
        return True

    def add_withheld(self, item: Transmission, hops: HopFilter) -> None:
        """Add a hop whose outage is replayed. An incident that then has its channels takes it."""
        span, frame = item.span, item.span.start_frame
        span.hold_end_frame = self.hold.compute_end_frame(span.end_frame)
        is_owned = all(
            owner and owner.start_frame <= frame and self._is_certain(owner, frame)
            for owner in self._find_owners(span, item.channels, frame, hops).values()
        )
        channels = item.channels if is_owned else [_HOP_CHANNEL]
        self._add_part(self._keys.allocate_key(), span, channels, frame, hops)

    def copy_hop_state(self, hops: HopFilter) -> HopState:
        state = hops.copy_state()
        return state if self._keys.rule_version >= 3 else replace(state, held=[])

    def _add_copy(self, item: Transmission, is_hop: bool, hops: HopFilter) -> None:
        """Add a transmission's recovered part to the incident of the part before the outage."""
        span = item.span
        if not (span.recovered or span.alert_count or (item.is_unobserved and not is_hop)):
            return
        owners = self._find_owners(span, item.channels, span.start_frame, hops)
        channels = [_HOP_CHANNEL] if is_hop and not any(owners.values()) else item.channels
        key = self._keys.allocate_key(max(span.channels) - min(span.channels) + 1)
        self._add_part(key, span, channels, span.start_frame, hops)

    def _convert_to_hop(self, item: Transmission, hops: HopFilter) -> None:
        """Move to the hopping incident what an earlier pass, lacking maps, made of a hop."""
        for incident in self.regrouper.list_opened_by(item):
            span = self.regrouper.remove_first_span(incident)
            span.hold_end_frame = self.hold.compute_end_frame(span.end_frame)
            frame, key = span.start_frame, self._keys.allocate_key()
            self._add_part(key, span, [_HOP_CHANNEL], frame, hops)
            if incident.spans:
                incident.hop_end_frame = incident.start_frame + count_hop_frames(self._band)
            elif group := self._find_incident(_HOP_CHANNEL, frame, span.hold_end_frame, hops):
                self.regrouper.replace_incident(incident, group)

    def add_record(
        self,
        record: MapRecord,
        alerted_channels: Iterable[int],
        hops: HopFilter,
        *,
        listing_count: int = 1,
        is_final: bool = True,
    ) -> None:
        """`alerted_channels` includes unobservable ones, so an outage ends no incident.

        `listing_count` is 0 for a map that was added before. Frames that may still get a map are
        not `is_final`, and merge no incidents.
        """
        frame, end_frame = record.frame, record.end_frame
        hold_end_frame = self.hold.compute_end_frame(end_frame)
        scores = dict(zip(record.channels, record.score_tenths, strict=True))
        keys, counted_keys = set(), set()
        for channel in sorted(alerted_channels):
            held, score = hops.find_held(channel, frame), scores.get(channel)
            if held:
                key, span, incident = held.key, held.span, None
                held.alerted_end_frame = end_frame
            elif incident := self._find_incident(channel, frame, hold_end_frame, hops):
                if incident.may_be_hop and score is not None and not listing_count:
                    continue  # An earlier pass has given the listing to the hopping incident.
                key, span = incident.key, incident.spans[-1]
                if frame < span.start_frame:
                    span = incident.spans[incident.find_span_index(frame)]
            else:
                continue
            if not (held and held.is_copy):  # A copy's key can name the hopping incident.
                keys.add(key)
            if score is None:
                # A replay can have ended the live run's incident while the outage goes on.
                is_continuous = span.hold_end_frame >= self.hold.compute_end_frame(frame)
                if is_continuous or held or hops.is_recovered or self._keys.is_legacy:
                    span.hold_end_frame = max(span.hold_end_frame, hold_end_frame)
                continue
            if incident and (
                span is not incident.spans[-1]
                or frame >= self.hold.compute_end_frame(span.end_frame)
            ):
                part = Span(max(frame, incident.start_frame), end_frame, hold_end_frame, set())
                insert_span(incident.spans, part, self.hold)
                span = incident.spans[incident.find_span_index(frame)]
            span.channels.add(channel)
            if key not in counted_keys:
                counted_keys.add(key)
                if end_frame > span.end_frame:
                    span.end_frame = end_frame
                if hold_end_frame > span.hold_end_frame:
                    span.hold_end_frame = hold_end_frame
                span.recovered |= hops.is_recovered and listing_count > 0
                if incident and incident.suppressed_until_frame:
                    self._states.expire_suppression(incident)
        for key in sorted(keys) if is_final and self._must_regroup(hops) else ():
            if incident := self._table.load_incident(key):
                channels = incident.spans[incident.find_span_index(frame)].channels
                frames = range(frame, hold_end_frame)
                self.regrouper.merge_following(incident, channels, frames, self.hold)

    def get_listed_end_frame(self, channel: int) -> int:
        """Return the end of the channel's latest incident, or 0."""
        incident = self._table.find_latest(channel)
        return incident.end_frame if incident else 0

    def resume_runs(self, record: MapRecord, alerted_channels: set[int], hops: HopFilter) -> None:
        """Give an incident to each listed run whose own has ended, as recovered maps showed."""
        frame, bitmap = record.frame, 0
        for channel in alerted_channels.intersection(record.channels):
            if not hops.find_held(channel, frame):
                incident = self._find_incident(channel, frame, 0, hops)
                bitmap |= (incident is None or incident.may_be_hop) << channel
        for first, last in convert_to_ranges(bitmap):
            channels = list(range(first, last + 1))
            self.add_without_alert(Violation(frame, first, last, frame, 0, channels), hops)

    def add_without_alert(self, violation: Violation, hops: HopFilter) -> None:
        self.facts.add_area_listings(violation, 0)
        part = self.create_span(violation, alert_count=0)
        key = self._keys.allocate_key(violation.last_channel - violation.first_channel + 1)
        self.add_span(key, part, part.start_frame, hops, may_be_hop=not violation.outside_area)

    def _add_part(
        self,
        key: Key,
        part: Span,
        channels: list[int],
        frame: int,
        hops: HopFilter,
        *,
        may_be_hop: bool = False,
    ) -> None:
        """Add `part` to the oldest incident that its `channels` have, or open it as a new one.

        It `may_be_hop` if unobserved frames hide its end.
        """
        hold_end_frame = part.hold_end_frame
        owners = self._find_owners(part, channels, frame, hops)
        if may_be_hop and not any(self._is_certain(item, frame) for item in owners.values()):
            owners = {}
        incident = min(filter(None, owners.values()), key=lambda item: item.key, default=None)
        if incident is None:
            # The webhook waits only for the transmissions that the live pass holds.
            delivery_key = self._keys.allocate_key() if self._must_regroup(hops) else key
            anchor, is_hopping = self.regrouper.find_anchor(part), channels == [_HOP_CHANNEL]
            incident = Incident(key, [part], frame, delivery_key, anchor, is_hopping)
            self.facts.add_id(incident)
            incident.hop_end_frame = frame + count_hop_frames(self._band) if may_be_hop else 0
            self._states.apply_suppression(incident, frame)
            self._table.write_incident(incident)
            must_assign = True
        else:
            added = set()
            if not incident.is_hopping:
                added = part.channels.difference(incident.get_channel_range())
            if added and incident.state == "suppressed" and not self._keys.is_legacy:
                added_key, added_part = _select_channels(key, part, added)
                channels = sorted(part.channels - added)
                key, part = _select_channels(key, replace(part, alert_count=0), channels)
                self._add_part(key, part, channels, frame, hops)
                self._add_part(added_key, added_part, sorted(added), frame, hops)
                return
            is_earlier = part.start_frame < incident.start_frame
            must_assign = bool(added) or is_earlier or not all(owners.values())
            insert_span(incident.spans, part, self.hold)
        for channel in channels if must_assign else ():
            self._table.assign_channel(channel, frame, incident.key)
        self._states.expire_suppression(incident)
        if self._must_regroup(hops):
            frames = range(frame, hold_end_frame)
            self.regrouper.merge_following(incident, channels, frames, self.hold)

    def _is_certain(self, owner: Incident | None, frame: int) -> bool:
        """Return whether no recovered map can remove `owner` from `frame`.

        Another one takes no hop, which would be left behind as an incident.
        """
        if owner is None or self._keys.rule_version < 3:
            return owner is not None
        end_frame = owner.spans[owner.find_span_index(frame)].end_frame
        return not owner.may_be_hop and frame < self.hold.compute_end_frame(end_frame)

    def _must_regroup(self, hops: HopFilter) -> bool:
        return hops.is_recovered and not self._keys.is_legacy

    def _find_owners(
        self, part: Span, channels: list[int], frame: int, hops: HopFilter
    ) -> dict[int, Incident | None]:
        end_frame = (
            part.hold_end_frame
            if self._must_regroup(hops)
            else self.hold.compute_end_frame(frame + 1)
        )
        return {item: self._find_incident(item, frame, end_frame, hops) for item in channels}

    def _find_incident(
        self, channel: int, frame: int, hold_end_frame: int, hops: HopFilter
    ) -> Incident | None:
        """Return the channel's last incident before `frame`, else its next, if within the hold."""
        if not hops.is_recovered:
            incident = self._table.find_latest(channel)
            return incident if incident and frame < incident.hold_end_frame else None
        incident = self._table.find_previous(channel, frame)
        if incident and frame < incident.hold_end_frame:
            return incident
        following = self._table.list_assignments(channel, range(frame + 1, hold_end_frame))
        return following[0][1] if following else None

    def _apply_action(
        self, frame: int, author: str, incident_id: str, action: api.IncidentAction
    ) -> None:
        """An action saved before hops were grouped can name one. Its group keeps only the entry."""
        key, time = parse_key(incident_id), self._band.format_time(frame)
        saved = api.SavedIncidentAction(frame, time, author, action.action, action.note)
        if incident := self._table.load_incident(key) or self._adopt_key(key):
            end_frame = frame + self._count_frames(action.duration_s) if action.duration_s else None
            self._states.apply_action(incident, saved, end_frame)
        elif group := self._table.find_previous(_HOP_CHANNEL, key[0]):
            group.actions += (saved,)

    def _adopt_key(self, key: Key) -> Incident | None:
        """Return the incident that has the alert `key`, which opened one under other sites."""
        frame, channel = key
        incident = self._table.find_previous(channel, frame)
        if not incident or incident.hold_end_frame <= frame:
            return None
        self._table.add_alias(key, incident.key)
        return incident

    def _change_hold(self, frame: int, hold_frames: int, hops: HopFilter) -> None:
        """Apply a new hold time, also to the incidents that are ongoing in `frame`."""
        change = hold_frames - self.hold.changes[-1][1]
        self.hold.changes.append((frame, hold_frames))
        if self._keys.is_legacy:
            return
        self._table.write_loaded()
        ongoing = self._table.load_incidents("hold_end_frame > ?", frame)
        spans = [span for incident in ongoing for span in incident.spans]
        for span in spans + [item.span for item in hops.state.held]:
            if span.hold_end_frame > frame:
                remaining_count = min(span.hold_end_frame + change - frame, hold_frames)
                span.hold_end_frame = frame + max(remaining_count, 0)

    def _count_frames(self, duration_s: float) -> int:
        return max(1, round(duration_s * 1000 / self._band.frame_period_ms))


def _select_channels(key: Key, part: Span, channels: Collection[int]) -> tuple[Key, Span]:
    """Return an alert's part on `channels`, with a key that no other alert can have."""
    number = key[1] + min(channels) - min(part.channels)
    return (key[0], number), replace(part, channels=set(channels))
