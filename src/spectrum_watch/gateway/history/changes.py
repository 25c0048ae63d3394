"""Administrative changes as attachments of log records (version 1), and the licences in force.

An attachment holds parsed licences, not the CSV, so that every gateway version reads it alike.
A retried change can be saved twice; its random id makes the second copy a no-op.
"""

import logging
import secrets
import sqlite3
from bisect import bisect_right
from functools import lru_cache
from typing import Literal

import msgspec
import zstandard

from spectrum_watch import api
from spectrum_watch.api import Licence
from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.formats.licences import LicenceTable, parse_licences
from spectrum_watch.gateway.history.database import compress, decompress, open_snapshot
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.control import MAX_ATTACHMENT_BYTES
from spectrum_watch.protocol.records import MapRecord

MAX_LISTED_CHANGE_COUNT = 1000

logger = logging.getLogger(__name__)


class Attachment(msgspec.Struct, omit_defaults=True):
    """Stored as a zstd frame around its MessagePack map."""

    version: Literal[1]
    id: bytes
    roster_change: api.RosterChange | None = None
    licences: list[Licence] | None = None


def encode_attachment(
    *, roster_change: api.RosterChange | None = None, licences: list[Licence] | None = None
) -> bytes:
    attachment = Attachment(1, secrets.token_bytes(16), roster_change, licences)
    data = compress(msgspec.msgpack.encode(attachment))
    if len(data) > MAX_ATTACHMENT_BYTES:
        raise InputError(f"the change compresses to {len(data)} bytes, over {MAX_ATTACHMENT_BYTES}")
    return data


def decode_attachment(data: bytes) -> Attachment:
    return msgspec.msgpack.decode(decompress(data), type=Attachment)


def index_attachments(database: sqlite3.Connection, record: MapRecord) -> None:
    for data in record.attachments:
        try:
            attachment = decode_attachment(data)
        except (zstandard.ZstdError, msgspec.DecodeError) as error:
            logger.warning("ignored an unknown attachment at frame %d: %s", record.frame, error)
            continue
        count = None if attachment.licences is None else len(attachment.licences)
        row = attachment.id, record.frame, count, data
        database.execute("INSERT OR IGNORE INTO changes VALUES (?, ?, ?, ?)", row)


class Licensing:
    """One loaded licence table, with its coverage cached between validity dates."""

    def __init__(self, band: Band, frame: int, licences: list[Licence]) -> None:
        self.frame = frame
        self.licences = licences
        self.table = LicenceTable(licences, band)
        self._band = band
        dates = (date for item in licences for date in (item.valid_from, item.valid_until))
        self._change_times = sorted({date.timestamp() for date in dates if date})
        self._period = -1
        self._coverage: dict[int, bool] = {}

    def get_period(self, frame: int) -> int:
        """Return a number that changes whenever a licence starts or expires."""
        return bisect_right(self._change_times, self._band.get_start_time(frame))

    def list_unlicensed(self, channels: range, frame: int, period: int) -> list[int]:
        if period != self._period:
            self._period, self._coverage = period, {}
        unlicensed = []
        for channel in channels:
            if channel not in self._coverage:
                self._coverage[channel] = bool(self.table.find_licences(channel, frame))
            if not self._coverage[channel]:
                unlicensed.append(channel)
        return unlicensed


def load_licensing(database: sqlite3.Connection, band: Band, frame: int) -> Licensing | None:
    """Return the table in force at `frame`, or None before the first was loaded."""
    row = database.execute(
        "SELECT frame, attachment FROM changes WHERE licence_count IS NOT NULL AND frame <= ? "
        "ORDER BY frame DESC, rowid DESC LIMIT 1",
        (frame,),
    ).fetchone()
    return _decode_licensing(band, *row) if row else None


@lru_cache(maxsize=2)
def _decode_licensing(band: Band, frame: int, data: bytes) -> Licensing:
    return Licensing(band, frame, decode_attachment(data).licences or [])


def prepare_licences(reader: LogReader, csv_data: bytes) -> tuple[bytes, int]:
    """Return the attachment for a licence file, and its licence count."""
    licences = parse_licences(csv_data)
    return encode_attachment(licences=licences), len(licences)


def read_licences(reader: LogReader, end_frame: int) -> bytes:
    with open_snapshot(reader, end_frame) as database:
        licensing = load_licensing(database, reader.configuration.band, end_frame - 1)
    if licensing is None:
        return encode_json(api.LicenceList(None, []))
    return encode_json(api.LicenceList(licensing.frame, licensing.licences))


def read_changes(reader: LogReader, end_frame: int) -> bytes:
    format_time = reader.configuration.band.format_time
    with open_snapshot(reader, end_frame) as database:
        rows = database.execute(
            "SELECT frame, licence_count, CASE WHEN licence_count IS NULL THEN attachment END "
            "FROM changes ORDER BY rowid DESC LIMIT ?",
            (MAX_LISTED_CHANGE_COUNT,),
        )
        changes = [
            api.SavedChange(
                frame, format_time(frame), data and decode_attachment(data).roster_change, count
            )
            for frame, count, data in rows
        ]
    return encode_json(api.ChangeList(changes[::-1]))
