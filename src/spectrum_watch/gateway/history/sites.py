"""The receivers' locations and regions at each frame, from the site lists that gateways save.

The log's first list also describes all earlier frames. A later one changes, from its frame on, the
entries that it adds, and those that differ from its own gateway's previous list. So an outdated
`cluster.toml` reverts nothing.

The first list can differ from the sites with which earlier releases raised alerts. The incident ids
in the attachments before it (`issued_ids`) prove those alerts, whatever the sites.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache

import msgspec

from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.sites import Site, describe_sites
from spectrum_watch.gateway.errors import CorruptIndexError, UnavailableError
from spectrum_watch.gateway.history.blocks import parse_key
from spectrum_watch.gateway.history.changes import SiteList, iterate_attachments
from spectrum_watch.gateway.history.database import decode_blob, encode_blob, fetch_blob
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord


class SiteHistory(msgspec.Struct, array_like=True):
    initial_sites: list[Site]
    changes: list[tuple[int, dict[int, Site]]] = []
    """Ascending frames, each with the changed and added entries by receiver id."""

    def find_change_frame(self, frame: int) -> int:
        """Return the frame of the last change up to `frame`, or 0."""
        return max((item[0] for item in self.changes if item[0] <= frame), default=0)

    def list_sites(self, frame: int) -> list[Site]:
        sites = dict(enumerate(self.initial_sites))
        for change_frame, entries in self.changes:
            if change_frame <= frame:
                sites |= entries
        return list(sites.values())


def read_site_history(database: sqlite3.Connection) -> SiteHistory:
    return _decode_history(fetch_blob(database, "SELECT data FROM sites"))[0]


def read_regions(database: sqlite3.Connection) -> Regions:
    return _decode_history(fetch_blob(database, "SELECT data FROM sites"))[1]


@lru_cache(maxsize=1)
def _decode_history(data: bytes) -> tuple[SiteHistory, Regions]:
    history = decode_blob(data, SiteHistory)
    regions = Regions([site.region for site in history.initial_sites])
    for frame, entries in history.changes:
        regions.assign_receivers(frame, {number: site.region for number, site in entries.items()})
    return history, regions


def initialize_sites(reader: LogReader, database: sqlite3.Connection, end_frame: int) -> None:
    """Search the log for its first site list. `cluster.toml` substitutes until it has one."""
    sites = _find_first_sites(reader, database, end_frame)
    _write_history(database, SiteHistory(sites or describe_sites(reader.list_receivers())))


def _find_first_sites(
    reader: LogReader, database: sqlite3.Connection, end_frame: int
) -> list[Site] | None:
    """Also fills `issued_ids`. The search is long after an upgrade, so a failed read resumes it."""
    frame = reader.configuration.first_frame
    while frame < end_frame:
        with suppress(UnavailableError):
            for record in reader.iterate_records(frame, end_frame):
                for _, attachment in iterate_attachments(record):
                    if attachment.site_list:
                        return attachment.site_list.sites
                    action = attachment.incident_action
                    if incident_id := action[0] if action else attachment.delivered_incident_id:
                        statement = "INSERT OR IGNORE INTO issued_ids VALUES (?, ?)"
                        database.execute(statement, parse_key(incident_id))
                frame = record.end_frame
    return None


def index_sites(database: sqlite3.Connection, records: Iterable[MapRecord]) -> None:
    for frame, item in _iterate_site_lists(records):
        history = read_site_history(database)
        lists = dict(database.execute("SELECT gateway_number, data FROM site_lists"))
        if not lists and item.sites != history.initial_sites:
            raise CorruptIndexError("the log's first site list differs from cluster.toml")
        data = lists.get(item.gateway_number)
        previous = decode_blob(data, list[Site]) if data else []
        current = history.list_sites(FRAME_LIMIT)
        entries = {
            number: site
            for number, site in enumerate(item.sites)
            if number >= len(current)
            or (number < len(previous) and site not in (previous[number], current[number]))
        }
        row = item.gateway_number, encode_blob(item.sites + previous[len(item.sites) :])
        database.execute("REPLACE INTO site_lists VALUES (?, ?)", row)
        if entries:
            changes = [*history.changes, (frame, entries)]
            _write_history(database, SiteHistory(history.initial_sites, changes))


def _write_history(database: sqlite3.Connection, history: SiteHistory) -> None:
    database.execute("REPLACE INTO sites VALUES (0, ?)", (encode_blob(history),))


def _iterate_site_lists(records: Iterable[MapRecord]) -> Iterator[tuple[int, SiteList]]:
    for record in records:
        for _, attachment in iterate_attachments(record) if record.attachments else ():
            if attachment.site_list:
                yield record.frame, attachment.site_list
