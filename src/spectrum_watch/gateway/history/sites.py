"""The receivers' locations and regions at each frame, from the log's seeds and site changes.

The log's first seed also describes all earlier frames. A later one only adds receivers, so an
outdated `cluster.toml` reverts nothing. Changes apply in log order, each from its own frame.
"""

import sqlite3
from collections.abc import Callable, Iterable
from functools import lru_cache

from spectrum_watch import api
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.sites import Site, apply_entries, describe_entries, describe_sites
from spectrum_watch.gateway.errors import CorruptIndexError
from spectrum_watch.gateway.history.changes import Attachment, iterate_attachments
from spectrum_watch.gateway.history.database import (
    decode_blob,
    encode_blob,
    fetch_blob,
    open_snapshot,
)
from spectrum_watch.gateway.history.site_history import SiteChange, SiteHistory
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord

SiteListConverter = Callable[[sqlite3.Connection, SiteHistory, int, Attachment], list[SiteChange]]
"""A migration's. Returns the changes that an attachment's `site_list` makes at a frame."""


def read_site_history(database: sqlite3.Connection) -> SiteHistory:
    return _decode_history(fetch_blob(database, "SELECT data FROM sites"))[0]


def read_site_data(database: sqlite3.Connection) -> bytes:
    """Return the argument of `decode_current_sites`, which is empty until a record is indexed."""
    return b"".join(row[0] for row in database.execute("SELECT data FROM sites"))


@lru_cache(maxsize=1)
def decode_current_sites(data: bytes) -> list[Site]:
    return decode_blob(data, SiteHistory).list_sites(FRAME_LIMIT)


def read_sites(reader: LogReader, frame: int) -> bytes:
    with open_snapshot(reader, frame + 1) as database:
        sites = read_site_history(database).list_sites(frame)
    return encode_json(api.SiteList(frame, describe_entries(sites)))


def read_regions(database: sqlite3.Connection) -> Regions:
    return _decode_history(fetch_blob(database, "SELECT data FROM sites"))[1]


def read_region_history(reader: LogReader, end_frame: int) -> bytes:
    with open_snapshot(reader, end_frame) as database:
        history = read_site_history(database)
    initial = SiteChange(0, dict(enumerate(history.initial_sites)), 0)
    assignments = [
        api.RegionAssignment(frame, {number: site.region for number, site in entries.items()})
        for frame, entries, *_ in [initial, *history.changes]
        if entries
    ]
    return encode_json(api.RegionHistory(assignments))


@lru_cache(maxsize=1)
def _decode_history(data: bytes) -> tuple[SiteHistory, Regions]:
    history = decode_blob(data, SiteHistory)
    regions = Regions([site.region for site in history.initial_sites])
    for frame, entries, *_ in history.changes:
        if assigned := {number: site.region for number, site in entries.items()}:
            regions.assign_receivers(frame, assigned)
    return history, regions


def initialize_sites(reader: LogReader, database: sqlite3.Connection, end_frame: int) -> None:
    """Search the log for its first seed. `cluster.toml` substitutes until it has one."""
    sites = _find_first_sites(reader, end_frame)
    _write_history(database, SiteHistory(sites or describe_sites(reader.list_receivers())))


def _find_first_sites(reader: LogReader, end_frame: int) -> list[Site] | None:
    for record in reader.search_records(reader.configuration.first_frame, end_frame):
        for _, attachment in iterate_attachments(record):
            if sites := _get_seed(attachment):
                return sites
    return None


def _get_seed(attachment: Attachment) -> list[Site] | None:
    return attachment.site_list.sites if attachment.site_list else attachment.site_seed


def index_sites(
    database: sqlite3.Connection,
    records: Iterable[MapRecord],
    convert_site_list: SiteListConverter | None,
) -> None:
    for record in records:
        for _, attachment in iterate_attachments(record) if record.attachments else ():
            if _get_seed(attachment) or attachment.site_change:
                _index_attachment(database, record.frame, attachment, convert_site_list)


def _index_attachment(
    database: sqlite3.Connection,
    frame: int,
    attachment: Attachment,
    convert_site_list: SiteListConverter | None,
) -> None:
    history, seed = read_site_history(database), _get_seed(attachment)
    if seed and not history.is_seeded and seed != history.initial_sites:
        raise CorruptIndexError("the log's first site list differs from cluster.toml")
    sites, changes = history.list_sites(FRAME_LIMIT), []
    if attachment.site_list and convert_site_list:
        changes = convert_site_list(database, history, frame, attachment)
    elif seed and (added := dict(enumerate(seed[len(sites) :], len(sites)))):
        changes = [SiteChange(frame, added, frame)]
    elif (command := attachment.site_change) and not history.has_command(attachment.id):
        entries = apply_entries(sites, command.sites)
        unchanged_ids = tuple(item.id for item in command.sites if item.id not in entries)
        changes = [SiteChange(frame, entries, frame, -1, unchanged_ids, attachment.id)]
    is_seeded = history.is_seeded or bool(seed)
    _write_history(
        database, SiteHistory(history.initial_sites, history.changes + changes, is_seeded)
    )


def _write_history(database: sqlite3.Connection, history: SiteHistory) -> None:
    database.execute("REPLACE INTO sites VALUES (0, ?)", (encode_blob(history),))
