"""Keeps the incidents in step with the log.

The pass over the newest block runs in memory. A change that issues an id, sets a state or alters an
ended incident is written at its log position. The rest is written lazily, at the latest with the
batch. So the ends of batches have no effect on the result.
"""

import sqlite3
from collections.abc import Iterable

import msgspec

from spectrum_watch import api
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.history.blocks import Key, get_block_start, get_record_block, parse_key
from spectrum_watch.gateway.history.changes import Attachment
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.imported import ImportedId
from spectrum_watch.gateway.history.incidents import ids
from spectrum_watch.gateway.history.incidents.actions import Target, restore_durations, store_action
from spectrum_watch.gateway.history.incidents.blocks import (
    BlockScheduler,
    Rerun,
    RerunState,
    write_block_state,
)
from spectrum_watch.gateway.history.incidents.grouping import (
    Context,
    GroupingPass,
    PassState,
    create_state,
    start_block,
)
from spectrum_watch.gateway.history.incidents.inputs import Inputs, read_inputs, store_claim
from spectrum_watch.gateway.history.incidents.parts import Parts, read_parts
from spectrum_watch.gateway.history.incidents.settings import (
    count_frames,
    read_settings,
    write_settings,
)
from spectrum_watch.gateway.history.incidents.table import IncidentTable, read_incident
from spectrum_watch.gateway.history.incidents.totals import HOP_CHANNEL, Part, create_label
from spectrum_watch.gateway.history.level_indexer import AreaClaim
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord


class Head(msgspec.Struct, array_like=True):
    block: PassState
    rerun: RerunState = msgspec.field(default_factory=RerunState)
    has_held_parts: bool = False
    """Whether a transmission with an id is stored as an incident until it is decided."""
    is_importing: bool = False
    has_durations: bool = False
    """Whether the stored actions have `duration_s`. Those of release 1.0.0 do not."""
    has_hopping_keys: bool = False
    """Whether its writer knew `grouping_version` 3. An earlier release drops this field."""


def read_head(database: sqlite3.Connection) -> Head | None:
    row = database.execute("SELECT data FROM incident_head").fetchone()
    return decode_blob(row[0], Head) if row else None


class IncidentTracker:
    """For each record, call `start_record`, `add_attachment`, and then `add_record`."""

    def __init__(self, reader: LogReader, database: sqlite3.Connection, regions: Regions) -> None:
        self._database, self._band = database, reader.configuration.band
        self._settings = read_settings(database, self._band)
        self._context = Context(database, self._band, regions, self._settings)
        if not (head := read_head(database)):
            frame = reader.configuration.first_frame
            head = Head(start_block(get_block_start(frame), create_state(frame), []))
            write_block_state(database, head.block)
        self._scheduler = BlockScheduler(reader, self._context, head.rerun)
        mark_dirty = self._scheduler.mark_dirty
        self._table = IncidentTable(database, self._band, self._settings, mark_dirty)
        self._head, self._table.is_importing = head, head.is_importing
        self._resume_pass(head.block)

    def save(self) -> None:
        self._flush_parts()
        self._head.block, self._head.has_hopping_keys = self._pass.get_state(), True
        self._database.execute(
            "REPLACE INTO incident_head VALUES (0, ?)", (encode_blob(self._head),)
        )

    def start_record(self, record: MapRecord, *, is_imported: bool) -> None:
        self._table.start_record(record.frame)
        was_importing = self._head.is_importing
        self._head.is_importing = self._table.is_importing = is_imported
        if not self._head.has_durations:
            self._head.has_durations = True
            restore_durations(self._database)
            self._table.refresh_matching(
                "label IN (SELECT label FROM incident_actions AS a CROSS JOIN incident_ids "
                "USING (id_frame, id_number) WHERE a.end_frame IS NOT NULL)"
            )
        if was_importing and not is_imported:  # Queue what the earlier release did not have.
            self._flush_parts()
            self._table.refresh_matching(
                "(delivery_frame, delivery_number) = (?, ?)", *ids.UNQUEUED
            )
        if (block_frame := get_record_block(record)) != self._pass.block_frame:
            self._flush_parts()
            old = self._read_head_parts(first_slot=len(self._pass.parts))
            block = start_block(block_frame, *self._pass.finish_block())
            write_block_state(self._database, block)
            self._resume_pass(block)
            self._replace_head_parts(old)

    def add_attachment(self, frame: int, attachment: Attachment) -> None:
        settings = self._settings
        if attachment.truncation:
            settings.final_frame = max(settings.final_frame, attachment.truncation.before_frame)
        if attachment.incident_action:
            self._apply_action(frame, attachment.author, *attachment.incident_action)
        if attachment.incident_settings:
            self._flush_parts()
            settings.hold_s = attachment.incident_settings.hold_s
            settings.hold_changes.append((frame, count_frames(self._band, settings.hold_s)))
            self._table.refresh_matching("hold_end_frame > ?", frame)
        if attachment.delivered_incident_id:
            key = parse_key(attachment.delivered_incident_id)
            settings.delivered_key = max(settings.delivered_key, key)
        write_settings(self._database, settings)

    def add_record(self, record: MapRecord, claims: list[AreaClaim]) -> None:
        """The index must have the recovered maps of `record`."""
        for item in record.recovered:
            self._scheduler.mark_dirty(range(item.frame, item.end_frame))
        for claim in claims:
            store_claim(self._database, claim)
            if claim.start_frame < record.frame:
                self._scheduler.mark_dirty(
                    range(claim.start_frame, min(claim.end_frame, record.end_frame))
                )
        if claims or record.attachments:
            self._pass.inputs = self._read_inputs(self._pass.get_state())
        self._advance_pass(record)
        self._scheduler.add_credit(record, has_claims=bool(claims))
        self._publish_reruns(self._scheduler.run_due(record))

    def import_ids(self, imported: list[ImportedId]) -> None:
        """Add or requeue the ids of an earlier release."""
        database, labels = self._database, set()
        self._flush_parts()
        for key, channel, frame, is_hopping, end_frame, is_merged, delivery_key in imported:
            anchor = ids.Anchor(channel, frame, is_hopping, end_frame)
            labels.add(ids.read_label(database, key))
            label = ids.locate_anchor(database, self._settings, anchor)
            ids.store_id(database, ids.IssuedId(key, int(is_merged), delivery_key), anchor, label)
            labels.add(label)
        self._table.refresh_rows(label for label in labels if label is not None)
        if self._list_held_parts():
            self._replace_head_parts(self._read_head_parts())

    def _advance_pass(self, record: MapRecord) -> None:
        grouping = self._pass
        # A held hop can revive a hopping incident that lists have shown as ended.
        must_replace = self._head.has_held_parts or (
            bool(grouping.state.hops.held)
            and HOP_CHANNEL in grouping.state.slots
            and grouping.find_slot(HOP_CHANNEL, record.frame) is None
        )
        if must_replace:
            self._flush_parts()
        grouping.add_record(record)
        if must_replace:
            self._replace_head_parts(self._read_head_parts())
            return
        slots = grouping.regrouped_slots
        if expiry_frames := self._table.expiry_frames:
            slots = slots.union(
                slot
                for slot, part in enumerate(grouping.parts)
                if part.totals.end_frame > expiry_frames.get(part.label, FRAME_LIMIT)
            )
        for slot in sorted(slots):
            old = read_parts(
                self._database, "block_frame = ? AND slot = ?", grouping.block_frame, slot
            )
            self._table.extend_parts(old, {(grouping.block_frame, slot): grouping.parts[slot]})

    def _publish_reruns(self, reruns: Iterable[Rerun]) -> None:
        for block_frames, held_frame, parts, labels, head in reruns:
            self._flush_parts()
            clause = "block_frame >= ? AND block_frame < ?"
            old = read_parts(self._database, clause, block_frames.start, block_frames.stop)
            if head:
                self._resume_pass(head)
                parts |= self._list_head_parts()
            else:
                for part in self._pass.parts:
                    part.label = labels.get(part.label, part.label)
            self._table.replace_parts(old, parts, range(held_frame, block_frames.stop), labels)
            self._table.watch_expiries(part.label for part in self._pass.parts)

    def _resume_pass(self, block: PassState) -> None:
        self._pass = GroupingPass(self._context, block, self._read_inputs(block))
        self._table.watch_expiries(part.label for part in block.parts)

    def _read_inputs(self, block: PassState) -> Inputs:
        frames = range(block.state.end_frame, FRAME_LIMIT)
        return read_inputs(self._database, frames, block.state.get_held_frame())

    def _flush_parts(self) -> None:
        block_frame = self._pass.block_frame
        new = {(block_frame, slot): part for slot, part in enumerate(self._pass.parts)}
        self._table.extend_parts(self._read_head_parts(), new)

    def _replace_head_parts(self, old: Parts) -> None:
        start_frames = [part.totals.start_frame for part in old.values()]
        frames = range(min([self._pass.state.get_held_frame(), *start_frames]), FRAME_LIMIT)
        self._table.replace_parts(old, self._list_head_parts(), frames)

    def _read_head_parts(self, first_slot: int = 0) -> Parts:
        clause = "block_frame = ? AND slot >= ?"
        return read_parts(self._database, clause, self._pass.block_frame, first_slot)

    def _list_head_parts(self) -> Parts:
        held_parts = self._list_held_parts()
        self._head.has_held_parts = bool(held_parts)
        parts = enumerate(self._pass.parts + held_parts)
        return {(self._pass.block_frame, slot): part for slot, part in parts}

    def _list_held_parts(self) -> list[Part]:
        """A rerun can hold a transmission that had an incident, whose id must keep resolving."""
        state = self._pass.state
        anchors = ids.list_anchors(self._database, range(state.get_held_frame(), state.end_frame))
        return [
            Part(create_label(frame, channel), item.totals, False, assignments)
            for item in state.hops.held
            if any(item.holds_anchor(*anchor) for anchor in anchors)
            for assignments in [list(item.channel_frames.items())]
            for channel, frame in assignments[:1]
        ]

    def _apply_action(
        self, frame: int, author: str, incident_id: str, action: api.IncidentAction
    ) -> None:
        if self._head.is_importing:  # The earlier release can have had the incident sooner.
            self._publish_reruns(self._scheduler.run_all(frame))
        self._flush_parts()
        key = parse_key(incident_id)
        was_issued = ids.read_anchor(self._database, key) is not None
        if not (incident := read_incident(self._database, self._find_label(key, frame))):
            return
        channels = (
            channel
            for channel in sorted(incident.totals.channels)
            if (slot := self._pass.find_slot(channel, frame)) is not None
            and self._pass.parts[slot].label == incident.label
        )
        anchor = ids.read_anchor(self._database, key)
        assert anchor
        # An earlier release showed the kind that it gave the id, whatever today's grouping is.
        is_shown = key == incident.key and not self._head.is_importing
        is_hopping = incident.is_hopping if is_shown else bool(anchor.is_hopping)
        is_hop = incident.is_hopping and not is_hopping
        is_final = anchor.frame < self._settings.final_frame
        if is_hop and not is_final and (was_issued or not self._head.is_importing):
            # The officer saw the hop's own incident, which is now pinned.
            self._scheduler.mark_dirty(range(anchor.frame, anchor.frame + 1))
            self._settings.regroupings.append((frame, anchor.frame))
        open_channel = None if is_hopping else next(channels, None)
        target = Target(is_hopping, incident.totals.get_channel_range(), open_channel)
        time = self._band.format_time(frame)
        fields = action.action, action.note, action.duration_s
        saved = api.SavedIncidentAction(frame, time, author, *fields)
        store_action(self._database, self._band, key, saved, target)
        self._table.refresh_rows([incident.label])

    def _find_label(self, key: Key, log_frame: int) -> int | None:
        """An id that was not issued is taken as its own anchor.

        A gateway issues other ids while its `cluster.toml` substitutes for the log's sites.
        """
        database = self._database
        if ids.read_anchor(database, key):
            return ids.read_label(database, key)
        anchor = ids.infer_anchor(key)
        if (label := ids.locate_anchor(database, self._settings, anchor)) is not None:
            ids.store_id(database, ids.IssuedId(key, log_frame, ids.UNQUEUED), anchor, label)
        return label
