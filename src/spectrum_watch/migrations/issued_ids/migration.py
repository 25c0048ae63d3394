"""Runs the frozen rules beside the indexer, on tables of their own in a temporary file.

That file commits before the index does. It keeps the facts of the latest batch, so an indexer that
repeats the batch reads them again. One that needs earlier facts starts the file anew.
"""

import sqlite3
from collections.abc import Iterable
from contextlib import closing, suppress
from itertools import takewhile

from spectrum_watch.gateway.history.batch import BATCH_FRAMES
from spectrum_watch.gateway.history.blocks import parse_key
from spectrum_watch.gateway.history.changes import iterate_attachments
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.imported import RecordFacts
from spectrum_watch.gateway.history.sites import read_regions, read_site_data
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.migrations.issued_ids.alert_indexer import (
    AlertIndexer,
    create_initial_checkpoint,
)
from spectrum_watch.protocol.records import MapRecord

FILE_NAME = "migration.sqlite3"
LAST_ATTACHMENT_VERSION = 5

_SCHEMA = """
PRAGMA journal_mode = WAL;
BEGIN;
CREATE TABLE position (first_frame INTEGER, end_frame INTEGER, checkpoint BLOB);
CREATE TABLE facts (frame INTEGER PRIMARY KEY, data BLOB);
CREATE TABLE sites (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE issued_ids (log_frame INTEGER, number INTEGER, PRIMARY KEY (log_frame, number));
CREATE TABLE attachment_versions (version INTEGER PRIMARY KEY, first_frame INTEGER);
CREATE TABLE changes (id BLOB UNIQUE, frame INTEGER, licence_count INTEGER, attachment BLOB);
CREATE INDEX licence_changes ON changes (frame) WHERE licence_count IS NOT NULL;
CREATE TABLE recovered_maps (
    frame INTEGER PRIMARY KEY, log_frame INTEGER, number INTEGER, hash BLOB, data BLOB
);
CREATE TABLE maps_before_outages (frame INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE uncertain_alerts (
    channel INTEGER, frame INTEGER, earliest_frame INTEGER, PRIMARY KEY (channel, frame)
) WITHOUT ROWID;
CREATE TABLE outages (frame INTEGER PRIMARY KEY, end_frame INTEGER, task BLOB);
CREATE TABLE queued_maps (frame INTEGER PRIMARY KEY, log_frame INTEGER);
CREATE TABLE replays (frame INTEGER PRIMARY KEY, due_frame INTEGER, is_blocked INTEGER, task BLOB);
CREATE INDEX replays_by_due_frame ON replays (due_frame);
CREATE TABLE level_segments (
    channel INTEGER, end_frame INTEGER, start_frame INTEGER, log_frame INTEGER, number INTEGER,
    is_licensed INTEGER, PRIMARY KEY (channel, end_frame)
) WITHOUT ROWID;
CREATE TABLE area_violations (log_frame INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE area_transmissions (
    channel INTEGER PRIMARY KEY, start_frame INTEGER, end_frame INTEGER, is_violation INTEGER,
    area BLOB
);
CREATE TABLE ended_violations (
    log_frame INTEGER, channel INTEGER, PRIMARY KEY (log_frame, channel)
) WITHOUT ROWID;
CREATE TABLE incident_settings (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE hops (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE incidents (
    log_frame INTEGER, number INTEGER, hold_end_frame INTEGER, state TEXT,
    suppressed_until_frame INTEGER, data BLOB, PRIMARY KEY (log_frame, number)
) WITHOUT ROWID;
CREATE INDEX incidents_by_end ON incidents (hold_end_frame);
CREATE INDEX suppressions ON incidents (suppressed_until_frame)
    WHERE suppressed_until_frame IS NOT NULL;
CREATE TABLE incident_aliases (
    frame INTEGER, number INTEGER, target_frame INTEGER, target_number INTEGER,
    PRIMARY KEY (frame, number)
) WITHOUT ROWID;
CREATE TABLE incident_channels (
    channel INTEGER, frame INTEGER, log_frame INTEGER, number INTEGER, PRIMARY KEY (channel, frame)
) WITHOUT ROWID;
COMMIT;
"""


def read_facts(
    reader: LogReader, index: sqlite3.Connection, records: list[MapRecord]
) -> list[RecordFacts]:
    """See `Migration.read_facts`."""
    old_records = list(takewhile(_is_old_record, records))
    facts = _derive_facts(reader, index, old_records) if old_records else []
    if len(old_records) < len(records):
        _delete_file(reader)
    return facts


def _is_old_record(record: MapRecord) -> bool:
    return not record.attachments or all(
        item.version <= LAST_ATTACHMENT_VERSION for _, item in iterate_attachments(record)
    )


def _derive_facts(
    reader: LogReader, index: sqlite3.Connection, records: list[MapRecord]
) -> list[RecordFacts]:
    start_frame, end_frame = records[0].frame, records[-1].end_frame
    with closing(_open_file(reader, start_frame)) as database:
        database.execute("PRAGMA synchronous = NORMAL")
        with database:
            database.execute("REPLACE INTO sites VALUES (0, ?)", (read_site_data(index),))
        while (frame := _read_end_frame(database)) < start_frame:
            batch = reader.iterate_records(frame, min(frame + BATCH_FRAMES, start_frame))
            _add_records(reader, database, batch, start_frame)
        _add_records(
            reader, database, (item for item in records if item.frame >= frame), start_frame
        )
        query = "SELECT frame, data FROM facts WHERE frame >= ? AND frame < ?"
        rows = dict(database.execute(query, (start_frame, end_frame)).fetchall())
    return [
        decode_blob(rows[item.frame], RecordFacts) if item.frame in rows else RecordFacts()
        for item in records
    ]


def _open_file(reader: LogReader, start_frame: int) -> sqlite3.Connection:
    """Return a file that has the facts from `start_frame` on, or has not reached that frame."""
    path, first_frame = reader.data_directory / FILE_NAME, reader.configuration.first_frame
    if start_frame > first_frame:
        database = sqlite3.connect(path)
        with suppress(sqlite3.DatabaseError):
            query = "SELECT 1 FROM position WHERE first_frame <= ?"
            if database.execute(query, (start_frame,)).fetchone():
                return database
        database.close()
    _delete_file(reader)
    database = sqlite3.connect(path)
    with database:
        database.executescript(_SCHEMA)
        _index_named_ids(reader, database)
        row = first_frame, first_frame, create_initial_checkpoint(first_frame)
        database.execute("INSERT INTO position VALUES (?, ?, ?)", row)
    return database


def _index_named_ids(reader: LogReader, database: sqlite3.Connection) -> None:
    """The ids that precede the first site list prove their area alerts, whatever its sites are."""
    for record in reader.search_records(reader.configuration.first_frame, reader.get_end_frame()):
        for _, attachment in iterate_attachments(record):
            if attachment.site_list or attachment.site_seed:
                return
            action = attachment.incident_action
            if incident_id := action[0] if action else attachment.delivered_incident_id:
                statement = "INSERT OR IGNORE INTO issued_ids VALUES (?, ?)"
                database.execute(statement, parse_key(incident_id))


def _read_end_frame(database: sqlite3.Connection) -> int:
    return int(database.execute("SELECT end_frame FROM position").fetchone()[0])


def _add_records(
    reader: LogReader, database: sqlite3.Connection, records: Iterable[MapRecord], start_frame: int
) -> None:
    """Commit the next records, and keep only the facts from `start_frame` on."""
    with database:
        query = "SELECT end_frame, checkpoint FROM position"
        end_frame, checkpoint = database.execute(query).fetchone()
        indexer = AlertIndexer(reader, database, read_regions(database), checkpoint)
        for record in records:
            facts, end_frame = indexer.add_record(record), record.end_frame
            if record.frame >= start_frame and facts != RecordFacts():
                database.execute(
                    "INSERT INTO facts VALUES (?, ?)", (record.frame, encode_blob(facts))
                )
        database.execute("DELETE FROM facts WHERE frame < ?", (start_frame,))
        row = start_frame, end_frame, indexer.finish_batch()
        database.execute("UPDATE position SET first_frame = ?, end_frame = ?, checkpoint = ?", row)


def _delete_file(reader: LogReader) -> None:
    for suffix in ("-wal", "-shm", ""):
        (reader.data_directory / f"{FILE_NAME}{suffix}").unlink(missing_ok=True)
