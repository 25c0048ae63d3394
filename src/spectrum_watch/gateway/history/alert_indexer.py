"""Runs the detectors over the log in log order, so that an alert never changes or moves.

One detector follows the live maps. Its alerts are replayed from a checkpoint per block. Another
follows the recovered maps, and its alerts are stored.
"""

import sqlite3

import msgspec

from spectrum_watch.configuration import ReceiverSite
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.history.alerts import get_recovered_key
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.changes import index_attachments
from spectrum_watch.gateway.history.database import compress, decompress, encode_blob
from spectrum_watch.gateway.history.detector import Detector, create_checkpoint
from spectrum_watch.gateway.history.incident_tracker import IncidentTracker
from spectrum_watch.gateway.history.level_indexer import index_levels
from spectrum_watch.gateway.history.recovered import store_map
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import MapRecord, Status, decode_record, encode_record


class _Checkpoint(msgspec.Struct, array_like=True):
    live: bytes
    recovered: bytes
    previous_map: MapRecord | None
    """The latest record, unless it is `insufficient`."""


INITIAL_CHECKPOINT = msgspec.msgpack.encode(
    _Checkpoint(create_checkpoint(0), create_checkpoint(0), None)
)


class AlertIndexer:
    def __init__(
        self, reader: LogReader, database: sqlite3.Connection, regions: Regions, checkpoint: bytes
    ) -> None:
        state = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
        self._reader, band = reader, reader.configuration.band
        self._database, self._band, self._regions = database, band, regions
        self._live = Detector(database, band, regions, state.live)
        self._recovered = Detector(database, band, regions, state.recovered)
        self._previous_map = state.previous_map
        self._incidents = IncidentTracker(database, band)

    def finish_batch(self) -> bytes:
        """Write the incidents, and return the checkpoint."""
        self._incidents.save()
        detectors = self._live.encode_checkpoint(), self._recovered.encode_checkpoint()
        previous_map = self._previous_map and _remove_payloads(self._previous_map)
        return msgspec.msgpack.encode(_Checkpoint(*detectors, previous_map))

    def add_block(
        self,
        block_frame: int,
        records: list[MapRecord],
        hashes: dict[int, bytes],
        sites: tuple[ReceiverSite, ...],
    ) -> None:
        """Add records that start in one block. `hashes` has each record's hash, by frame."""
        database, has_alerts = self._database, False
        row = block_frame, compress(self._live.encode_checkpoint())
        database.execute("INSERT OR IGNORE INTO alert_checkpoints VALUES (?, ?)", row)
        for record in records:
            if record.attachments:
                for attachment in index_attachments(database, record):
                    self._incidents.add_attachment(record.frame, attachment)
            if record.levels:
                index_levels(self._reader, database, sites, record)
            alerts = [(item[:2], item) for item in self._live.add_record(record)]
            has_alerts |= bool(alerts)
            alerted = self._live.alerted_channels
            self._incidents.add_record(record, alerts, alerted, is_recovered=False)
            if record.status is not Status.INSUFFICIENT:
                self._previous_map = record
            elif previous_map := self._previous_map:
                row = previous_map.frame, compress(encode_record(_remove_payloads(previous_map)))
                database.execute("INSERT INTO maps_before_outages VALUES (?, ?)", row)
                self._previous_map = None
            for number, recovered_map in enumerate(record.recovered):
                self._add_recovered((record.frame, number), recovered_map, hashes[record.frame])
        if has_alerts:
            database.execute("INSERT OR IGNORE INTO alert_blocks VALUES (?)", (block_frame,))

    def _add_recovered(self, key: Key, record: MapRecord, log_hash: bytes) -> None:
        self._seek_recovered(record.frame)
        if violations := self._recovered.add_record(record):
            row = *key, record.frame, encode_blob(violations)
            self._database.execute("INSERT INTO recovered_alerts VALUES (?, ?, ?, ?)", row)
        alerts = [(get_recovered_key(key, item), item) for item in violations]
        alerted = self._recovered.alerted_channels
        self._incidents.add_record(record, alerts, alerted, is_recovered=True)
        store_map(self._database, key, record, log_hash)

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
