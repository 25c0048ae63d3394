"""Administrative changes as attachments of log records (version 6).

Version 2 adds `site_list`, and version 6 replaces it by `site_seed` and `site_change`.
A change that is saved twice has the same id, which makes the second copy a no-op.
"""

import logging
import secrets
import sqlite3
from collections.abc import Iterator
from itertools import islice
from typing import Any, Literal

import msgspec
import zstandard

from spectrum_watch import api
from spectrum_watch.api import Licence
from spectrum_watch.configuration import Band
from spectrum_watch.formats.sites import Site
from spectrum_watch.gateway.history.database import compress, decompress, open_snapshot
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol import cuts
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord
from spectrum_watch.protocol.settings import SignedSetting

MAX_LISTED_CHANGE_COUNT = 1000

logger = logging.getLogger(__name__)


class SiteList(msgspec.Struct, array_like=True):
    """The receivers in one gateway's `cluster.toml`, as releases 0.3.0 to 0.6.0 saved them."""

    gateway_number: int
    sites: list[Site]
    edit_frame: int = FRAME_LIMIT
    """The frame in which the file last changed, by the holders' clocks."""
    is_from_start: bool = True
    """Whether the gateway found it at its start, so that any entry can be older than that."""
    entry_edit_frames: dict[int, int] = {}
    """By receiver id, the frame of each edit that the gateway saw before it restarted."""


class Attachment(msgspec.Struct, omit_defaults=True):
    """Stored as a zstd frame around its MessagePack map."""

    version: Literal[1, 2, 3, 4, 5, 6]
    id: bytes
    roster_change: api.RosterChange | None = None
    licences: list[Licence] | None = None
    author: str = ""
    """The name of the token that made the change."""
    part: bytes = b""
    part_ids: list[bytes] = []
    """The attachments whose `part`s, joined, are an attachment with `licence_count` licences."""
    licence_count: int | None = None
    register_layout: api.RegisterLayout | None = None
    """Set beside `licences` or `part_ids` if their file was read with choices."""
    incident_action: tuple[str, api.IncidentAction] | None = None
    """An incident's id, and the action on it."""
    incident_settings: api.IncidentSettings | None = None
    delivered_incident_id: str | None = None
    """The `delivery_key` of the last incident that the webhook accepted."""
    site_list: SiteList | None = None
    site_seed: list[Site] | None = None
    """The sites in a gateway's `cluster.toml`. They apply only to receivers that the log lacks."""
    site_change: api.SiteChange | None = None
    quiet_level_change: api.QuietLevelChange | None = None
    setting: SignedSetting | None = None
    retention: api.RetentionSetting | None = None
    truncation: api.TruncationOrder | None = None
    grouping_version: int = 1
    """Beside `licences`. From 2, a located part of a longer transmission is no hop, and an area
    alert has its emission's start. From 3, a hopping incident has an id that no alert has. A table
    keeps its version, so that a rebuild issues the same alerts and ids as its release did."""
    keeps_sightings: bool = False
    """Beside `truncation`. After an order of release 1.1.0 or earlier, a carrier without recent
    levels alerts again, also in a rebuilt index."""


def encode_attachment(change_id: bytes = b"", **fields: Any) -> bytes:
    attachment = Attachment(6, change_id or secrets.token_bytes(16), **fields)
    attachment.keeps_sightings = attachment.truncation is not None
    return compress(msgspec.msgpack.encode(attachment))


def decode_attachment(data: bytes) -> Attachment:
    return msgspec.msgpack.decode(decompress(data), type=Attachment)


def is_public(data: bytes) -> bool:
    """Return whether an attachment has only the webhook's position, or the receivers' sites."""
    try:
        fields = msgspec.msgpack.decode(decompress(data), type=dict[str, msgspec.Raw])
    except (zstandard.ZstdError, msgspec.DecodeError):
        return False
    return fields.keys() <= {"version", "id", "delivered_incident_id", "site_seed"}


def iterate_attachments(record: MapRecord) -> Iterator[tuple[bytes, Attachment]]:
    for data in record.attachments:
        if data.startswith(cuts.PREFIX):
            continue
        try:
            yield data, decode_attachment(data)
        except (zstandard.ZstdError, msgspec.DecodeError) as error:
            logger.warning("ignored an unknown attachment at frame %d: %s", record.frame, error)


def index_attachments(database: sqlite3.Connection, record: MapRecord) -> list[Attachment]:
    """Return the attachments that were not saved before, except site lists and seeds."""
    added = []
    for data, attachment in iterate_attachments(record):
        if attachment.site_list or attachment.site_seed:
            continue
        licences = attachment.licences
        count = attachment.licence_count if licences is None else len(licences)
        row = attachment.id, record.frame, count, data
        if attachment.delivered_incident_id or (  # Frequent, and harmless to repeat.
            database.execute("INSERT OR IGNORE INTO changes VALUES (?, ?, ?, ?)", row).rowcount
        ):
            added.append(attachment)
    return added


def list_change_frames(database: sqlite3.Connection, frames: range) -> list[int]:
    query = "SELECT DISTINCT frame FROM changes WHERE frame >= ? AND frame < ?"
    return [frame for (frame,) in database.execute(query, (frames.start, frames.stop))]


def read_changes(reader: LogReader, end_frame: int, all_kinds: bool = False) -> bytes:
    with open_snapshot(reader, end_frame) as database:
        newest_first = _iterate_changes(database, reader.configuration.band)
        if not all_kinds:
            newest_first = filter(_is_listed_by_default, newest_first)
        changes = list(islice(newest_first, MAX_LISTED_CHANGE_COUNT))
    return encode_json(api.ChangeList(changes[::-1]))


def iterate_signed_settings(reader: LogReader, end_frame: int) -> Iterator[SignedSetting]:
    """Yield every saved version of the settings, in the log's order."""
    query = "SELECT attachment FROM changes WHERE licence_count IS NULL ORDER BY rowid"
    with open_snapshot(reader, end_frame) as database:
        settings = (decode_attachment(data).setting for (data,) in database.execute(query))
        yield from filter(None, settings)


def _is_listed_by_default(change: api.SavedChange) -> bool:
    """Return whether `change` loads licences, or changes the roster's members or their states."""
    if change.roster_change:
        return change.roster_change.action != "discard"
    return change.licence_count is not None


def _iterate_changes(database: sqlite3.Connection, band: Band) -> Iterator[api.SavedChange]:
    query = "SELECT frame, licence_count, attachment FROM changes ORDER BY rowid DESC"
    for frame, count, data in database.execute(query):
        if change := summarize_change(band, frame, count, decode_attachment(data)):
            yield change


def summarize_change(
    band: Band, frame: int, licence_count: int | None, attachment: Attachment
) -> api.SavedChange | None:
    """Return None for an attachment about incidents, and for a part of a licence table."""
    if setting := attachment.setting:
        summary = api.SettingChange(setting.name, setting.version, setting.description)
        time = band.format_time(frame)
        return api.SavedChange(frame, time, author=attachment.author, setting_change=summary)
    if retention_change := attachment.retention or attachment.truncation:
        change = api.SavedChange(frame, band.format_time(frame), author=attachment.author)
        change.retention_change = retention_change.describe_change(band)
        return change
    roster_change, quiet_level = attachment.roster_change, attachment.quiet_level_change
    sites = attachment.site_change.summarize_entries() if attachment.site_change else None
    if licence_count is None and not (roster_change or sites or quiet_level):
        return None
    time, author = band.format_time(frame), attachment.author
    return api.SavedChange(frame, time, roster_change, licence_count, author, sites, quiet_level)
