"""Derives alerts and incidents in log order, each record by the rules of its own release.

One detector follows the live maps. Replays of outages add the alerts that recovered maps imply.
Legacy records take recovered maps in log order.
"""

import sqlite3

import msgspec

from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.changes import index_attachments, iterate_attachments
from spectrum_watch.gateway.history.database import compress, decompress
from spectrum_watch.gateway.history.imported import RecordFacts
from spectrum_watch.gateway.history.recovered import store_map
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.migrations.issued_ids.detector import Detector, Violation, create_checkpoint
from spectrum_watch.migrations.issued_ids.facts import FactCollector
from spectrum_watch.migrations.issued_ids.hopping import load_hop_filter, save_hop_filter
from spectrum_watch.migrations.issued_ids.incident_tracker import IncidentTracker
from spectrum_watch.migrations.issued_ids.level_indexer import forget_area_violations, index_levels
from spectrum_watch.migrations.issued_ids.outage_replay import (
    ReplayContext,
    ReplayState,
    store_uncertain_alert,
)
from spectrum_watch.migrations.issued_ids.replay_scheduler import ReplayScheduler
from spectrum_watch.migrations.issued_ids.rules import KEY_STEP, KeyAllocator, read_rule_version
from spectrum_watch.migrations.issued_ids.slot_follower import SlotFollower, SlotTrack
from spectrum_watch.protocol.records import MapRecord, Status, decode_record, encode_record


class _Checkpoint(msgspec.Struct, array_like=True):
    live: bytes
    recovered: bytes
    previous_record: MapRecord | None
    listed_end_frames: dict[int, int] = {}
    """For each channel, one past its last live listing since `Detector.covered_end_frame`."""
    slot_tracks: dict[int, SlotTrack] = {}


def create_initial_checkpoint(first_frame: int) -> bytes:
    detectors = create_checkpoint(first_frame), create_checkpoint(0)
    return msgspec.msgpack.encode(_Checkpoint(*detectors, None))


class AlertIndexer:
    def __init__(
        self, reader: LogReader, database: sqlite3.Connection, regions: Regions, checkpoint: bytes
    ) -> None:
        state = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
        self._reader, band = reader, reader.configuration.band
        self._database, self._band, self._regions = database, band, regions
        self._live = Detector(database, band, regions, state.live)
        self._live_hops = load_hop_filter(database, band, is_recovered=False)
        self._recovered = Detector(database, band, regions, state.recovered)
        self._recovered_hops = load_hop_filter(database, band, is_recovered=True)
        self._previous_record = state.previous_record
        self._listed_end_frames = state.listed_end_frames
        self._slots = SlotFollower(reader, database, state.slot_tracks)
        self._keys = KeyAllocator(read_rule_version(database, self._live.end_frame))
        self._facts = FactCollector()
        self._incidents = IncidentTracker(reader, database, self._keys, self._facts)
        context = ReplayContext(database, band, regions, self._incidents, self._keys)
        self._replays = ReplayScheduler(reader, context)

    def finish_batch(self) -> bytes:
        """Write the incidents, and return the checkpoint."""
        self._incidents.save()
        save_hop_filter(self._database, self._live_hops)
        save_hop_filter(self._database, self._recovered_hops)
        detectors = self._live.encode_checkpoint(), self._recovered.encode_checkpoint()
        previous_record = self._previous_record and _remove_payloads(self._previous_record)
        state = _Checkpoint(
            *detectors, previous_record, self._listed_end_frames, self._slots.tracks
        )
        return msgspec.msgpack.encode(state)

    def add_record(self, record: MapRecord) -> RecordFacts:
        database = self._database
        self._keys.start_record(record.frame)
        if record.attachments:
            rows = [(item.version, record.frame) for _, item in iterate_attachments(record)]
            database.executemany("INSERT OR IGNORE INTO attachment_versions VALUES (?, ?)", rows)
            self._keys.rule_version = read_rule_version(database, record.frame)
            for attachment in index_attachments(database, record):
                self._incidents.add_attachment(record.frame, attachment, self._live_hops)
        self._index_outage(record)
        self._add_live(record)
        for number, recovered_map in enumerate(record.recovered):
            if self._keys.is_legacy:
                self._add_recovered((record.frame, number), recovered_map)
            store_map(database, (record.frame, number), recovered_map, b"")
        if not self._keys.is_legacy:
            self._replays.add_record(record)
            self._release_withheld(record)
        return self._facts.take_facts()

    def _release_withheld(self, head: MapRecord) -> None:
        withheld = self._live_hops.state.withheld
        for frame in [item for item in withheld if self._replays.is_outage_replayed(item, head)]:
            for item in withheld.pop(frame):
                self._incidents.add_withheld(item, self._recovered_hops)

    def _index_outage(self, record: MapRecord) -> None:
        previous, self._previous_record = self._previous_record, record
        if previous and previous.status is Status.INSUFFICIENT:
            if record.status is not Status.INSUFFICIENT:
                self._replays.end_outage(record.frame)
        elif record.status is Status.INSUFFICIENT:
            hops = self._incidents.copy_hop_state(self._live_hops)
            state = ReplayState(self._live.encode_checkpoint(), hops)
            self._replays.start_outage(record.frame, state)
            if self._keys.rule_version >= 5 and self._live_hops.move_undecided(record.frame, hops):
                self._replays.add_waiting_replay(record.frame, state)
            if previous and self._keys.is_legacy:
                row = previous.frame, compress(encode_record(_remove_payloads(previous)))
                self._database.execute("INSERT INTO maps_before_outages VALUES (?, ?)", row)

    def _add_live(self, record: MapRecord) -> None:
        live, hops, incidents = self._live, self._live_hops, self._incidents
        continuations = []
        if record.levels:
            continuations = index_levels(
                self._reader, self._database, record, live.alerted_channels
            )
        earliest_frame, ok_end_frame = live.covered_end_frame, live.ok_end_frame
        violations = live.add_record(record)
        forget_area_violations(self._database, live.relicensed_channels)
        incidents.advance_hops(record, hops)
        if self._recovered_hops.state.held:
            overdue = self._recovered_hops.release_overdue(record.frame)
            incidents.add_transmissions(overdue, self._recovered_hops)
        if violations and earliest_frame != record.frame:
            from_frame = min(ok_end_frame, record.frame - 1)
            channels = self._replays.find_alerted_channels(from_frame, record.frame)
            if self._keys.rule_version >= 3:
                channels |= self._find_suspended(violations, earliest_frame, record.frame)
            violations = self._omit_repeated(violations, channels)
        if live.covered_end_frame == record.end_frame:
            self._listed_end_frames.clear()
        else:
            self._listed_end_frames |= dict.fromkeys(record.channels, record.end_frame)
        for violation in violations:
            is_uncertain = earliest_frame != record.frame and not violation.outside_area
            if is_uncertain:
                store_uncertain_alert(self._database, violation, earliest_frame)
            key = record.frame, violation.ordinal * KEY_STEP + violation.first_channel
            self._facts.add_alert(key, violation, earliest_frame if is_uncertain else None)
            incidents.add_alert(key, violation, hops)
        if record.levels and self._keys.rule_version >= 3:
            reported = (item for item in violations + continuations if item.outside_area)
            channels = {channel for item in reported for channel in item.unlicensed_channels}
            continuations += self._slots.start_tracks(
                channels - live.alerted_channels, record.frame
            )
        for violation in continuations:
            end_frame = incidents.get_listed_end_frame(violation.first_channel)
            if violation.outside_area and violation.outside_area.end_frame > end_frame:
                incidents.add_without_alert(violation, hops)
        if earliest_frame != record.frame and not self._keys.is_legacy:
            incidents.resume_runs(record, live.alerted_channels, hops)
        slot_channels = self._slots.add_record(record)
        self._facts.add_area_channels(record, slot_channels.union(live.area_channels))
        if channels := live.alerted_channels | slot_channels:
            incidents.add_record(record, channels, hops)

    def _find_suspended(
        self, violations: list[Violation], covered_end_frame: int, frame: int
    ) -> set[int]:
        """Return the channels whose alerted run in a replay no live map has certainly ended."""
        from_frames = {
            channel: self._listed_end_frames.get(channel, covered_end_frame)
            for item in violations
            if not item.outside_area
            for channel in item.unlicensed_channels
        }
        return self._replays.find_open_runs(from_frames, frame)

    def _omit_repeated(self, violations: list[Violation], channels: set[int]) -> list[Violation]:
        """Remove the runs on `channels`, which a replay has alerted for and still has open."""
        remaining = []
        for violation in violations:
            item = violation.remove_channels(() if violation.outside_area else channels)
            if item.unlicensed_channels:
                remaining.append(item)
            repeated = violation.remove_channels(item.unlicensed_channels)
            if repeated.unlicensed_channels:
                self._incidents.add_without_alert(repeated, self._live_hops)
        return remaining

    def _add_recovered(self, key: Key, record: MapRecord) -> None:
        """Add a recovered map of a legacy record."""
        incidents, hops = self._incidents, self._recovered_hops
        self._seek_recovered(record.frame)
        earliest_frame = self._recovered.covered_end_frame
        incidents.advance_hops(record, hops)
        for violation in self._recovered.add_record(record):
            alert_key = key[0], (key[1] + 1) * KEY_STEP + violation.first_channel
            self._facts.add_alert(alert_key, violation, earliest_frame)
            store_uncertain_alert(self._database, violation, earliest_frame)
            incidents.add_alert(alert_key, violation, hops)
        incidents.add_record(record, self._recovered.alerted_channels, hops)

    def _seek_recovered(self, frame: int) -> None:
        """Continue from the nearest earlier map, whose unlicensed channels have alerted."""
        database = self._database
        if frame != self._recovered.end_frame:
            row = database.execute(
                "SELECT frame, data FROM recovered_maps WHERE frame < :frame UNION ALL "
                "SELECT frame, data FROM maps_before_outages WHERE frame < :frame "
                "ORDER BY frame DESC LIMIT 1",
                {"frame": frame},
            ).fetchone()
            if row is None or row[0] + 1 != self._recovered.end_frame:
                checkpoint = create_checkpoint(row[0] if row else frame)
                self._recovered = Detector(database, self._band, self._regions, checkpoint)
                if row:
                    self._recovered.add_record(decode_record(decompress(row[1])))
        query = "SELECT 1 FROM changes WHERE licence_count IS NOT NULL AND frame BETWEEN ? AND ?"
        if database.execute(query, (self._recovered.end_frame, frame)).fetchone():
            self._recovered.load_licences(frame)


def _remove_payloads(record: MapRecord) -> MapRecord:
    return msgspec.structs.replace(record, attachments=(), recovered=(), levels=b"")
