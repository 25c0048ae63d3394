"""The pass that groups unlicensed listings into incidents, over maps in frame order.

A violation joins the incident that has the lowest of its channels, if that was on the air within
the hold time. Otherwise it opens one. A suppressed incident takes no further channels.

The pass works in blocks. Its output for a block is one `Part` per incident, and its input is a
`BlockState`, which has no totals and no labels. So it forgets a change once its effects end.
"""

import sqlite3
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.history.detector import Detector, create_checkpoint
from spectrum_watch.gateway.history.incidents.actions import find_suppression
from spectrum_watch.gateway.history.incidents.hopping import HopFilter, HopState, Transmission
from spectrum_watch.gateway.history.incidents.inputs import Inputs
from spectrum_watch.gateway.history.incidents.settings import Settings
from spectrum_watch.gateway.history.incidents.totals import HOP_CHANNEL, Part, Totals, create_label
from spectrum_watch.protocol.bitmaps import convert_to_ranges
from spectrum_watch.protocol.levels import MAX_GAP_FRAME_COUNT
from spectrum_watch.protocol.records import MapRecord, Status


class Context(NamedTuple):
    database: sqlite3.Connection
    band: Band
    regions: Regions
    settings: Settings


class OpenIncident(msgspec.Struct, array_like=True, gc=False):
    idle_frame: int
    """As of the block's start."""
    first_channel: int
    last_channel: int
    is_suppressed: bool = False
    """Without a duration."""


class BlockState(msgspec.Struct, array_like=True):
    end_frame: int
    detector: bytes
    hops: HopState = msgspec.field(default_factory=HopState)
    incidents: list[OpenIncident] = []
    """By slot, which is also the index of the incident's part in the block."""
    slots: dict[int, int] = {}
    """The slot that each channel was last assigned to."""
    area_channels: set[int] = set()
    """The channels whose open run was last listed inside an area claim."""
    claimed_end_frames: dict[int, int] = {}
    """By channel, one past its last listing, if that was claimed and is within a slot gap."""

    def get_held_frame(self) -> int:
        """Return the first frame whose listings can still be added to a part."""
        return self.hops.held[0].totals.start_frame if self.hops.held else self.end_frame


class PassState(msgspec.Struct, array_like=True):
    """A block in progress."""

    block_frame: int
    state: BlockState
    parts: list[Part]


def create_state(first_frame: int) -> BlockState:
    return BlockState(first_frame, create_checkpoint(first_frame))


def start_block(block_frame: int, state: BlockState, labels: list[int]) -> PassState:
    """`labels` has the label of each of `state.incidents`."""
    hop_slot = state.slots.get(HOP_CHANNEL)
    parts = [
        Part(label, Totals(idle_frame=item.idle_frame), slot == hop_slot)
        for slot, (item, label) in enumerate(zip(state.incidents, labels, strict=True))
    ]
    return PassState(block_frame, state, parts)


class GroupingPass:
    """Continues `saved`, which it updates in place."""

    def __init__(self, context: Context, saved: PassState, inputs: Inputs) -> None:
        self.block_frame, self.state, self.parts = saved.block_frame, saved.state, saved.parts
        self.inputs = inputs
        self.regrouped_slots: set[int] = set()
        """The incidents that the latest record opened, widened, or moved to an earlier start."""
        self._context, self._compute_hold_end = context, context.settings.compute_hold_end
        self._detector = Detector(*context[:3], self.state.detector)
        self._hops = HopFilter(context.band, self.state.hops)

    def get_state(self) -> PassState:
        self.state.detector = self._detector.encode_open_runs()
        return PassState(self.block_frame, self.state, self.parts)

    def finish_block(self) -> tuple[BlockState, list[int]]:
        """Return the next block's state in canonical form, and the labels of its incidents."""
        state, slots = self.get_state().state, {}
        new_slots: dict[int, int] = {}
        for channel in sorted(state.slots):
            if (slot := self.find_slot(channel, state.get_held_frame())) is not None:
                slots[channel] = new_slots.setdefault(slot, len(new_slots))
        incidents = [
            replace(state.incidents[slot], idle_frame=self.parts[slot].totals.idle_frame)
            for slot in new_slots
        ]
        self._hops.forget_alerts(state.end_frame)
        labels = [self.parts[slot].label for slot in new_slots]
        return replace(state, incidents=incidents, slots=slots), labels

    def find_slot(self, channel: int, frame: int) -> int | None:
        """Return the slot of the incident that has `channel`, unless it has ended by `frame`."""
        slot = self.state.slots.get(channel)
        if slot is None or frame >= self._compute_hold_end(self.parts[slot].totals.idle_frame):
            return None
        return slot

    def add_record(self, record: MapRecord, *, is_recovered: bool = False) -> None:
        frame, state, detector = record.frame, self.state, self._detector
        self.regrouped_slots.clear()
        for channel, is_suppressed in self.inputs.suppressions.get(frame, ()):
            if (slot := self.find_slot(channel, frame)) is not None:
                state.incidents[slot].is_suppressed = is_suppressed
        for item, is_hop in self._hops.release_decided(frame):
            self._add_released(item, is_hop)
        if record.status is Status.INSUFFICIENT:
            self._hops.extend_window(record.frame_count)
        if is_recovered:
            detector.update_licences(frame)
        for violation in detector.add_record(record):
            self._add_violation(violation.unlicensed_channels, frame, 1, is_outside_area=False)
        for violation in detector.repeats:
            self._add_violation(violation.unlicensed_channels, frame, 0, is_outside_area=False)
        channels = detector.alerted_channels
        if state.area_channels or state.claimed_end_frames or self.inputs.claims:
            self._follow_claims(record)
            channels = channels | state.area_channels
        if channels:
            self._count_listings(record, channels, is_recovered)
        state.end_frame = record.end_frame

    def _follow_claims(self, record: MapRecord) -> None:
        """Update `area_channels`. A run stays in it through frames that cannot show its end."""
        frame, previous, listed = record.frame, self.state.area_channels, set(record.channels)
        claimed, lasting, alert_counts = set(), set(), Counter[int]()
        for channel, start_frame, end_frame, alert_count, is_lasting in self.inputs.claims:
            if start_frame < record.end_frame and frame < end_frame:
                claimed.add(channel)
                if is_lasting:
                    lasting.add(channel)
                if alert_count and start_frame >= frame:
                    alert_counts[channel] += alert_count
        claimed &= listed
        self._note_masked(record, claimed)
        started = claimed.difference(previous).union(alert_counts)
        for first, last in convert_to_ranges(sum(1 << channel for channel in started)):
            channels = range(first, last + 1)
            alert_count = sum(alert_counts[channel] for channel in channels)
            can_hop = lasting.isdisjoint(channels)
            self._add_violation(channels, frame, alert_count, is_outside_area=True, can_hop=can_hop)
        for channel in started - listed:
            totals = self._find_totals(channel, frame)
            totals.end_frame = totals.idle_frame = frame + 1
        unobserved = filter(self._detector.has_open_run, previous - listed)
        self.state.area_channels = claimed.union(unobserved)

    def _note_masked(self, record: MapRecord, claimed: set[int]) -> None:
        """An unclaimed listing can be the violator's next slot, so it makes the end uncertain."""
        frame, end_frames = record.frame, self.state.claimed_end_frames
        for channel, end_frame in list(end_frames.items()):
            is_expired = frame > end_frame + MAX_GAP_FRAME_COUNT
            if is_expired or channel in record.channels:
                del end_frames[channel]
            if is_expired or channel in claimed or channel not in record.channels:
                continue
            if held := self._hops.find_held(channel, frame):
                held.totals.masked_frame = max(held.totals.masked_frame, end_frame)
            elif (slot := self.find_slot(channel, frame)) is not None:
                totals = self.parts[slot].totals
                totals.masked_frame = max(totals.masked_frame, end_frame)
        end_frames |= dict.fromkeys(claimed, record.end_frame)

    def _count_listings(self, record: MapRecord, channels: set[int], is_recovered: bool) -> None:
        """`channels` includes unobservable ones, so an outage ends no incident."""
        frame, end_frame = record.frame, record.end_frame
        indexes = {channel: index for index, channel in enumerate(record.channels)}
        for channel in channels:
            totals = self._find_totals(channel, frame)
            totals.idle_frame = end_frame
            if (index := indexes.get(channel)) is None:
                continue
            totals.channels.add(channel)
            if (score := record.score_tenths[index]) > totals.peak_score_tenths:
                totals.peak_score_tenths = score
            if (supporter_count := record.supporter_counts[index]) > totals.peak_supporter_count:
                totals.peak_supporter_count = supporter_count
            if totals.end_frame < end_frame:
                totals.end_frame = end_frame
                totals.active_frame_count += 1
                totals.recovered_frame_count += is_recovered

    def _find_totals(self, channel: int, frame: int) -> Totals:
        """`channel` must have an open run in violation."""
        held = self._hops.find_held(channel, frame)
        return (held or self.parts[self.state.slots[channel]]).totals

    def _add_violation(
        self,
        channels: Collection[int],
        frame: int,
        alert_count: int,
        *,
        is_outside_area: bool,
        can_hop: bool = True,
    ) -> None:
        def create_totals(selected: Collection[int]) -> Totals:
            return Totals(frame, frame, frame, set(selected), alert_count, is_outside_area)

        new = [channel for channel in channels if self.find_slot(channel, frame) is None]
        for channel in channels:
            if held := self._hops.find_held(channel, frame):
                held.totals.add_totals(create_totals(new))
                held.slot_count += 1
                self._hops.add_channels(held, new, frame)
                return
        # A hop beside an incident must not widen it: in time it would absorb its neighbours.
        if not (new and can_hop and self._hops.hold_if_hopping(create_totals(new))):
            self._add_totals(create_totals(channels), dict.fromkeys(channels, frame))

    def _add_released(self, item: Transmission, is_hop: bool) -> None:
        frame = item.totals.start_frame
        if (
            not is_hop
            or any(item.holds_anchor(*anchor) for anchor in self.inputs.pinned_anchors)
            or any(self.find_slot(channel, frame) is not None for channel in item.channel_frames)
        ):
            self._add_totals(item.totals, item.channel_frames)
        elif (slot := self.find_slot(HOP_CHANNEL, frame)) is not None:
            self.parts[slot].totals.add_totals(item.totals)
        else:
            self._open_incident(item.totals, item.channel_frames, {HOP_CHANNEL: frame})

    def _add_totals(self, totals: Totals, channel_frames: dict[int, int]) -> None:
        """Add a transmission that is no hop. `channel_frames` has each channel's first frame."""
        frame = min(channel_frames.values())
        slots = (self.find_slot(channel, frame) for channel in sorted(channel_frames))
        if (slot := next((item for item in slots if item is not None), None)) is None:
            self._open_incident(totals, channel_frames, channel_frames)
            return
        incident = self.state.incidents[slot]
        own = range(incident.first_channel, incident.last_channel + 1)
        added = {key: value for key, value in channel_frames.items() if key not in own}
        if added and (
            incident.is_suppressed or find_suppression(self._context.database, frame, own, False)
        ):
            kept = {key: value for key, value in channel_frames.items() if key in own}
            self._add_totals(replace(totals, channels=set(kept), alert_count=0), kept)
            self._add_totals(replace(totals, channels=set(added)), added)
            return
        if added or frame < self.state.end_frame:
            incident.first_channel = min(own[0], *channel_frames)
            incident.last_channel = max(own[-1], *channel_frames)
            self.regrouped_slots.add(slot)
        self.parts[slot].totals.add_totals(totals)
        self._assign_channels(slot, channel_frames)

    def _open_incident(
        self, totals: Totals, channel_frames: dict[int, int], assignments: dict[int, int]
    ) -> None:
        channel, frame = next(iter(channel_frames.items()))
        slot = len(self.parts)
        self.parts.append(Part(create_label(frame, channel), totals, HOP_CHANNEL in assignments))
        self.state.incidents.append(OpenIncident(0, min(assignments), max(assignments)))
        self.regrouped_slots.add(slot)
        self._assign_channels(slot, assignments)

    def _assign_channels(self, slot: int, channel_frames: dict[int, int]) -> None:
        """A held transmission can precede the frame from which its incident has had a channel."""
        for channel, frame in channel_frames.items():
            if self.state.slots.get(channel) != slot or frame < self.state.end_frame:
                self.state.slots[channel] = slot
                self.parts[slot].assignments.append((channel, frame))
