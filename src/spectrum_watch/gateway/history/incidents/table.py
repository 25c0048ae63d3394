"""One row per incident, which is derived from its parts, ids and actions."""

import sqlite3
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.blocks import Key, KeyAllocator
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.incidents import actions, ids
from spectrum_watch.gateway.history.incidents.parts import (
    Parts,
    list_assignment_frames,
    relabel_parts,
    replace_parts,
    sum_by_label,
    sum_parts,
)
from spectrum_watch.gateway.history.incidents.settings import Settings
from spectrum_watch.gateway.history.incidents.totals import Part, Totals, split_label


class Revision(NamedTuple):
    """The values of an incident that decide its position in a list."""

    start_frame: int
    end_frame: int
    hold_end_frame: int
    first_channel: int
    peak_score_tenths: int
    alert_count: int


class Incident(msgspec.Struct, array_like=True, gc=False):
    key: Key
    label: int
    totals: Totals
    is_hopping: bool
    hold_end_frame: int
    """The first frame in which an alert no longer joins it."""
    state: actions.State
    delivery_key: Key
    """Its position in the webhook's queue."""
    creation_frame: int
    """The log frame from which lists have it."""

    def get_revision(self) -> Revision:
        totals = self.totals
        extent = totals.start_frame, totals.end_frame, self.hold_end_frame, min(totals.channels)
        return Revision(*extent, totals.peak_score_tenths, totals.alert_count)


def decode_incident(data: bytes) -> Incident:
    return decode_blob(data, Incident)


def select_incidents(database: sqlite3.Connection, clause: str, *values: object) -> list[Incident]:
    rows = database.execute(f"SELECT data FROM incidents WHERE {clause}", values)
    return [decode_incident(data) for (data,) in rows]


def read_incident(database: sqlite3.Connection, label: int | None) -> Incident | None:
    return next(iter(select_incidents(database, "label = ?", label)), None)


class IncidentTable:
    """The indexer's writer of parts and rows."""

    def __init__(
        self,
        database: sqlite3.Connection,
        band: Band,
        settings: Settings,
        mark_dirty: Callable[[range], None],
    ) -> None:
        """`mark_dirty` schedules frames to be grouped again."""
        self._database, self._band, self._settings = database, band, settings
        self._mark_dirty = mark_dirty
        self._keys, self._log_frame = KeyAllocator(), 0
        self.is_importing = False
        """The webhook's queue is imported with the ids, so what it lacks waits as `UNQUEUED`."""
        self.expiry_frames: dict[int, int] = {}
        """By label, the `suppressed_until_frame` of the rows that were written or watched."""

    def start_record(self, log_frame: int) -> None:
        self._log_frame = log_frame
        self._keys.start_record(log_frame)

    def watch_expiries(self, labels: Iterable[int]) -> None:
        query = "SELECT label, suppressed_until_frame FROM incidents WHERE label = ? AND "
        query += "suppressed_until_frame IS NOT NULL"
        rows = (row for label in labels for row in self._database.execute(query, (label,)))
        self.expiry_frames = dict(rows)

    def extend_parts(self, old: Parts, new: Parts) -> None:
        """Store what the newest block has added to `old`. That moves no id, and ends nothing."""
        new = {key: part for key, part in new.items() if part != old.get(key)}
        old = {key: old[key] for key in old.keys() & new.keys()}
        replace_parts(self._database, old, new)
        self._write_rows(self._update_sums(old, new, ()), must_revise=False)

    def replace_parts(
        self, old: Parts, new: Parts, frames: range, labels: dict[int, int] | None = None
    ) -> None:
        """Replace the parts with the listings of `frames`. `labels` relabels the later blocks."""
        database, labels = self._database, labels or {}
        same_keys = {key for key, part in new.items() if part == old.get(key)}
        old, new = ({key: item[key] for key in item.keys() - same_keys} for item in (old, new))
        ids.store_served_ends(database, {part.label for part in old.values() if part.is_hopping})
        relabel_parts(database, frames.stop, labels)
        replace_parts(database, old, new)
        sums = self._update_sums(old, new, {*labels, *labels.values()})
        clause = "anchor_frame >= ? AND anchor_frame < ?"
        moved = ids.resolve_ids(database, self._settings, clause, frames.start, frames.stop)
        moved |= ids.resolve_ids(database, self._settings, "label IS NULL")
        for label in sorted(sums):
            is_removed = sums[label] is None
            if is_removed or label in labels:
                moved |= ids.resolve_ids(database, self._settings, "label = ?", label)
        self._write_rows(self._read_sums(moved - sums.keys()) | sums, must_revise=True)

    def refresh_rows(self, labels: Iterable[int]) -> None:
        """Apply changed ids, actions or settings."""
        self._write_rows(self._read_sums(labels), must_revise=True)

    def refresh_matching(self, clause: str, *values: int) -> None:
        rows = self._database.execute(f"SELECT label FROM incidents WHERE {clause}", values)
        self.refresh_rows([label for (label,) in rows])

    def _read_sums(self, labels: Iterable[int]) -> dict[int, Part | None]:
        rows = {label: read_incident(self._database, label) for label in labels}
        return {
            label: Part(label, row.totals, row.is_hopping)
            if row
            else sum_parts(self._database, label)
            for label, row in rows.items()
        }

    def _update_sums(
        self, old: Parts, new: Parts, relabelled: Collection[int]
    ) -> dict[int, Part | None]:
        """Return the sum of each changed incident's parts, or None if it has none left."""
        old_sums, new_sums = sum_by_label(old.values()), sum_by_label(new.values())
        kinds = {part.label: part.is_hopping for part in new.values()}
        sums: dict[int, Part | None] = {}
        for label in {*old_sums, *new_sums, *relabelled}:
            is_continued = label in kinds and label not in relabelled
            row = read_incident(self._database, label) if is_continued else None
            totals = row and row.totals.replace_term(old_sums[label], new_sums[label])
            sums[label] = (
                Part(label, totals, kinds[label]) if totals else sum_parts(self._database, label)
            )
        return sums

    def _write_rows(self, sums: dict[int, Part | None], *, must_revise: bool) -> None:
        database, previous_rows = self._database, {}
        for label in sums:
            self.expiry_frames.pop(label, None)
            query = "DELETE FROM incidents WHERE label = ? RETURNING data"
            for (data,) in database.execute(query, (label,)).fetchall():
                row = decode_incident(data)
                previous_rows[row.key] = row
        totals = [total for _, total in sorted(sums.items()) if total]
        changed_ends = [
            change
            for total in totals
            for change in actions.update_suppression_ends(
                database, self._band, total.label, total.is_hopping
            )
        ]
        for total in totals:
            found = actions.list_state_actions(database, total.label, total.is_hopping)
            row = self._derive_row(total, found, previous_rows)
            self._insert_row(row)
            if must_revise and row.key in previous_rows:
                self._write_revision(previous_rows[row.key], row)
        for action, end_frame in changed_ends:
            self._apply_suppression_end(action, end_frame)

    def _apply_suppression_end(self, action: actions.StateAction, end_frame: int) -> None:
        """Update the other incidents that the suppression covers now, or did until its end moved.

        A suppressed incident gains no channels, so the grouping at its edges can change too.
        """
        assert action.end_frame
        first_frame, last_frame = sorted((action.end_frame, end_frame))
        self.refresh_matching("suppressed_until_frame >= ?", first_frame)
        if end_frame > action.end_frame:
            clause = "hold_end_frame > ? AND first_channel <= ? AND last_channel >= ?"
            self.refresh_matching(clause, first_frame, action.last_channel, action.first_channel)
        if not action.was_hopping:
            channels = range(max(action.first_channel - 1, 0), action.last_channel + 2)
            frames = range(max(first_frame, self._settings.final_frame), last_frame)
            for frame in list_assignment_frames(self._database, channels, frames):
                self._mark_dirty(range(frame, frame + 1))

    def _derive_row(
        self, total: Part, found: list[actions.StateAction], previous_rows: dict[Key, Incident]
    ) -> Incident:
        database, (label, totals, is_hopping) = (
            self._database,
            (total.label, total.totals, total.is_hopping),
        )
        frame, channel = split_label(label)
        if not (issued := ids.find_oldest_id(database, label)):
            anchor = ids.Anchor(channel, frame, is_hopping)
            key = ids.create_key(database, self._band, anchor)
            issued = ids.IssuedId(key, self._log_frame, ids.UNQUEUED)
            ids.store_id(database, issued, anchor, label)
        frames = range(totals.start_frame, totals.end_frame)
        channels = range(channel, channel + 1) if is_hopping else totals.get_channel_range()
        state = actions.compute_state(database, found, frames, channels, is_hopping)
        previous, delivery_key = previous_rows.get(issued.key), issued.delivery_key
        # The webhook skips a merged or suppressed incident, so one that returns is queued again.
        is_released = previous is not None and previous.state.name == "suppressed" != state.name
        if not self.is_importing and (is_released or not previous or delivery_key == ids.UNQUEUED):
            delivery_key = self._keys.allocate_key()
        elif is_released:
            delivery_key = ids.UNQUEUED
        if delivery_key != issued.delivery_key:
            ids.write_delivery_key(database, issued.key, delivery_key)
        hold_end_frame = self._settings.compute_hold_end(totals.idle_frame)
        creation_frame = previous.creation_frame if previous else self._log_frame
        fields = is_hopping, hold_end_frame, state, delivery_key, creation_frame
        return Incident(issued.key, label, totals, *fields)

    def _insert_row(self, incident: Incident) -> None:
        if expiry_frame := incident.state.suppressed_until_frame:
            self.expiry_frames[incident.label] = expiry_frame
        row = (
            *(incident.label, *incident.key, incident.creation_frame, *incident.get_revision()),
            *(max(incident.totals.channels), incident.state.name, expiry_frame),
            *(*incident.delivery_key, encode_blob(incident)),
        )
        self._database.execute(f"INSERT INTO incidents VALUES ({', '.join('?' * len(row))})", row)

    def _write_revision(self, previous: Incident, current: Incident) -> None:
        """Keep the previous values of a changed incident that had ended, or now has."""
        has_ended = min(previous.hold_end_frame, current.hold_end_frame) < self._log_frame
        if has_ended and previous.get_revision() != current.get_revision():
            statement = (
                "INSERT OR IGNORE INTO incident_revisions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)"
            )
            row = self._log_frame, *previous.key, *previous.get_revision()
            self._database.execute(statement, row)
