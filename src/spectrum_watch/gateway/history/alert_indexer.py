"""Derives alerts in log order, so that an alert never changes or moves, and feeds the incidents.

One detector follows the live maps. Its alerts are replayed from a checkpoint per block. The others
are stored: those of level reports, those that replays of outages add, and imported ones.
"""

import logging
import sqlite3

import msgspec

from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.history.alerts import KEY_STEP, get_live_key, store_alert
from spectrum_watch.gateway.history.blocks import KeyAllocator
from spectrum_watch.gateway.history.changes import index_attachments
from spectrum_watch.gateway.history.database import compress
from spectrum_watch.gateway.history.detector import Detector, Violation, create_checkpoint
from spectrum_watch.gateway.history.imported import ImportedAlert, RecordFacts
from spectrum_watch.gateway.history.incidents.tracker import IncidentTracker
from spectrum_watch.gateway.history.level_indexer import index_levels
from spectrum_watch.gateway.history.licences import load_licensing
from spectrum_watch.gateway.history.outage_replay import (
    ReplayContext,
    ReplayState,
    store_uncertain_alert,
)
from spectrum_watch.gateway.history.recovered import store_map
from spectrum_watch.gateway.history.replay_scheduler import ReplayScheduler
from spectrum_watch.gateway.history.sightings import advance_states, expire_sightings
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import MapRecord, Status

logger = logging.getLogger(__name__)


class _Checkpoint(msgspec.Struct, array_like=True):
    live: bytes
    is_outage: bool = False
    """Whether the previous record was `insufficient`."""
    listed_end_frames: dict[int, int] = {}
    """For each channel, one past its last live listing since `Detector.covered_end_frame`."""


def create_initial_checkpoint(first_frame: int) -> bytes:
    return msgspec.msgpack.encode(_Checkpoint(create_checkpoint(first_frame)))


class AlertIndexer:
    def __init__(
        self, reader: LogReader, database: sqlite3.Connection, regions: Regions, checkpoint: bytes
    ) -> None:
        self._state = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
        self._reader, self._database, band = reader, database, reader.configuration.band
        self._live = Detector(database, band, regions, self._state.live)
        self.recovered_maps: list[MapRecord] = []
        """Those that it has stored. The caller clears it."""
        self._keys = KeyAllocator()
        self._incidents = IncidentTracker(reader, database, regions)
        self._replays = ReplayScheduler(reader, ReplayContext(database, band, regions, self._keys))

    def finish_batch(self) -> bytes:
        """Write the incidents, and return the checkpoint."""
        self._incidents.save()
        self._state.live = self._live.encode_checkpoint()
        return msgspec.msgpack.encode(self._state)

    def add_block(
        self,
        block_frame: int,
        records: list[MapRecord],
        hashes: dict[int, bytes],
        imported: dict[int, RecordFacts],
    ) -> list[Violation]:
        """Add records that start in one block, and return the live detector's violations.

        `hashes` and `imported` are by the records' frames.
        """
        database, violations = self._database, []
        query = "SELECT 1 FROM alert_checkpoints WHERE frame = ?"
        if not database.execute(query, (block_frame,)).fetchone():
            row = block_frame, compress(self._live.encode_checkpoint())
            database.execute("INSERT INTO alert_checkpoints VALUES (?, ?)", row)
            advance_states(self._reader, database, records[0].frame)
        for record in records:
            violations += self._add_record(record, hashes[record.frame], imported.get(record.frame))
        if violations:
            database.execute("INSERT OR IGNORE INTO alert_blocks VALUES (?)", (block_frame,))
        return violations

    def _add_record(
        self, record: MapRecord, record_hash: bytes, facts: RecordFacts | None
    ) -> list[Violation]:
        database, live, incidents = self._database, self._live, self._incidents
        if record.recovered:
            record = self._select_recovered_maps(record)
        self._keys.start_record(record.frame)
        incidents.start_record(record, is_imported=facts is not None)
        for attachment in index_attachments(database, record) if record.attachments else ():
            incidents.add_attachment(record.frame, attachment)
            if attachment.truncation:
                expire_sightings(self._reader, database, record.frame, attachment)
        self._index_outage(record)
        area_violations, claims = (
            index_levels(self._reader, database, record) if record.levels else ([], [])
        )
        earliest_frame, ok_end_frame = live.covered_end_frame, live.ok_end_frame
        violations = live.add_record(record)
        if facts:
            self._import_alerts(violations, facts.alerts)
        else:
            if violations and earliest_frame != record.frame:
                self._add_uncertain(violations, earliest_frame, ok_end_frame)
            if area_violations:
                self._store_area_alerts(area_violations, violations)
        if live.covered_end_frame == record.end_frame:
            self._state.listed_end_frames.clear()
        else:
            self._state.listed_end_frames |= dict.fromkeys(record.channels, record.end_frame)
        for number, recovered_map in enumerate(record.recovered):
            store_map(database, (record.frame, number), recovered_map, record_hash)
            self._replays.queue_map(recovered_map.frame, record.frame)
        incidents.add_record(record, facts.claims if facts else claims)
        if not facts:  # So the first record after the imported ones adds the alerts they lack.
            self._replays.run_due(record)
        elif facts.ids:
            incidents.import_ids(facts.ids)
        return violations

    def _select_recovered_maps(self, record: MapRecord) -> MapRecord:
        """Return `record` without the recovered maps of frames that have a map already."""
        maps: dict[int, MapRecord] = {}
        for item in record.recovered:
            if self._replays.lacks_map(item.frame):
                maps.setdefault(item.frame, item)
        if len(maps) < len(record.recovered):
            logger.warning("ignored a second map of a frame, saved at frame %d", record.frame)
        self.recovered_maps += maps.values()
        return msgspec.structs.replace(record, recovered=tuple(maps.values()))

    def _index_outage(self, record: MapRecord) -> None:
        was_outage = self._state.is_outage
        self._state.is_outage = record.status is Status.INSUFFICIENT
        if was_outage and not self._state.is_outage:
            self._replays.end_outage(record.frame)
        elif self._state.is_outage and not was_outage:
            self._replays.start_outage(record.frame, ReplayState(self._live.encode_checkpoint()))

    def _add_uncertain(
        self, violations: list[Violation], covered_end_frame: int, ok_end_frame: int
    ) -> None:
        """Note runs that follow unobserved frames. Omit those that a replay has alerted for."""
        frame = violations[0].frame
        repeated = self._replays.find_alerted_channels(min(ok_end_frame, frame - 1), frame)
        from_frames = {
            channel: self._state.listed_end_frames.get(channel, covered_end_frame)
            for item in violations
            for channel in item.unlicensed_channels
        }
        repeated |= self._replays.find_open_runs(from_frames, frame)
        self._omit_channels(frame, sorted(repeated.intersection(from_frames)))
        for violation in violations:
            remaining = violation.remove_channels(repeated)
            store_uncertain_alert(self._database, remaining, covered_end_frame)

    def _omit_channels(self, frame: int, channels: list[int]) -> None:
        rows = [(frame, channel) for channel in channels]
        self._database.executemany("INSERT INTO omitted_alerts VALUES (?, ?)", rows)

    def _store_area_alerts(self, violations: list[Violation], others: list[Violation]) -> None:
        keys = set(map(get_live_key, others))
        for violation in map(self._extend_to_emission, violations):
            key = get_live_key(violation)
            while key in keys:
                key = key[0], key[1] + KEY_STEP
            keys.add(key)
            store_alert(self._database, key, violation)

    def _extend_to_emission(self, violation: Violation) -> Violation:
        """A coordinator that takes over, or follows an outage, does not know the start."""
        licensing = load_licensing(self._database, self._reader.configuration.band, violation.frame)
        start_frame = self._live.get_run_start(violation.first_channel)
        if start_frame is None or not licensing or licensing.grouping_version < 2:
            return violation
        return violation._replace(start_frame=min(start_frame, violation.start_frame))

    def _import_alerts(self, violations: list[Violation], alerts: list[ImportedAlert]) -> None:
        """Store how `alerts` differ from the live detector's `violations`."""
        remaining = {get_live_key(item): item for item in violations}
        for key, violation, earliest_frame in alerts:
            if remaining.get(key) == violation:
                del remaining[key]
            else:
                store_alert(self._database, key, violation)
            if earliest_frame is not None:
                store_uncertain_alert(self._database, violation, earliest_frame)
        for item in remaining.values():
            self._omit_channels(item.frame, item.unlicensed_channels)
