"""The receivers' locations and regions at each frame, from the site lists that gateways save.

The log's first list also describes all earlier frames. A later one changes, from its frame on, the
entries that it adds, and those that differ from its own gateway's previous list. So an outdated
`cluster.toml` reverts nothing. If two gateways edit one entry, the later edit wins, in whichever
order they are saved.

The first list can differ from the sites with which earlier releases raised alerts. The incident ids
in the attachments before it (`issued_ids`) prove those alerts, whatever the sites.
"""

import logging
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import groupby
from typing import NamedTuple

import msgspec

from spectrum_watch import api
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.sites import Site, describe_sites
from spectrum_watch.gateway.errors import CorruptIndexError, UnavailableError
from spectrum_watch.gateway.history.blocks import parse_key
from spectrum_watch.gateway.history.changes import SiteList, iterate_attachments
from spectrum_watch.gateway.history.database import (
    decode_blob,
    encode_blob,
    fetch_blob,
    open_snapshot,
)
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord

logger = logging.getLogger(__name__)


class SiteChange(NamedTuple):
    frame: int
    entries: dict[int, Site]
    """The changed and added entries, by receiver id."""
    edit_frame: int
    gateway_number: int = -1
    confirmed_ids: tuple[int, ...] = ()
    """The entries that were edited to their current site. They still supersede earlier edits."""


class SiteHistory(msgspec.Struct, array_like=True):
    initial_sites: list[Site]
    changes: list[SiteChange] = []
    """In log order."""

    def find_change_frame(self, frame: int) -> int:
        """Return the frame of the last change up to `frame`, or 0."""
        frames = (item.frame for item in self.changes if item.entries and item.frame <= frame)
        return max(frames, default=0)

    def list_sites(self, frame: int) -> list[Site]:
        sites = dict(enumerate(self.initial_sites))
        for change_frame, entries, *_ in self.changes:
            if change_frame <= frame:
                sites |= entries
        return list(sites.values())


def read_site_history(database: sqlite3.Connection) -> SiteHistory:
    return _decode_history(fetch_blob(database, "SELECT data FROM sites"))[0]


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
    for frame, version, item in _iterate_site_lists(records):
        history = read_site_history(database)
        lists = {row[0]: row[1:] for row in database.execute("SELECT * FROM site_lists")}
        if not lists and item.sites != history.initial_sites:
            raise CorruptIndexError("the log's first site list differs from cluster.toml")
        change_count, data = lists.get(item.gateway_number, (0, None))
        previous = decode_blob(data, list[Site]) if data else []
        current = history.list_sites(FRAME_LIMIT)
        edited = {
            number: site
            for number, site in enumerate(item.sites)
            if number >= len(current) or (number < len(previous) and site != previous[number])
        }
        for part, entries in _split_by_edit_frame(item, edited):
            unchanged = [
                number for number, site in enumerate(current) if entries.get(number) == site
            ]
            entries = _omit_entries(entries, unchanged)
            if version >= 3 and (numbers := _find_superseded(history, change_count, part, entries)):
                entries = _omit_entries(entries, numbers)
                message = "frame %d: ignored gateway-%d's superseded sites of receivers %s"
                logger.warning(message, frame, item.gateway_number, sorted(numbers))
            confirmed_ids = tuple(unchanged) if version >= 5 and not part.is_from_start else ()
            if entries or confirmed_ids:
                edit_frame = min(part.edit_frame, frame)
                change = SiteChange(frame, entries, edit_frame, item.gateway_number, confirmed_ids)
                history = SiteHistory(history.initial_sites, [*history.changes, change])
                _write_history(database, history)
        data = encode_blob(item.sites + previous[len(item.sites) :])
        row = item.gateway_number, len(history.changes), data
        database.execute("REPLACE INTO site_lists VALUES (?, ?, ?)", row)


def _split_by_edit_frame(
    item: SiteList, entries: dict[int, Site]
) -> Iterator[tuple[SiteList, dict[int, Site]]]:
    """Yield each run of `entries` that shares an edit, with that edit's time and kind.

    The runs are in id order, because added receivers must extend the list without a gap.
    """
    for edit_frame, numbers in groupby(entries, item.entry_edit_frames.get):
        part = item if edit_frame is None else SiteList(item.gateway_number, [], edit_frame, False)
        yield part, {number: entries[number] for number in numbers}


def _omit_entries(entries: dict[int, Site], numbers: Iterable[int]) -> dict[int, Site]:
    return {number: entries[number] for number in sorted(entries.keys() - numbers)}


def _find_superseded(
    history: SiteHistory, change_count: int, item: SiteList, entries: dict[int, Site]
) -> set[int]:
    """Return the ids in `entries` whose edit precedes another gateway's change.

    A list from a gateway's start follows its previous list, and so the first `change_count`.
    Its file's modification time also advances with a copy or an unrelated edit, so a site that a
    later change replaced is superseded whatever that time.
    """
    sites, numbers = dict(enumerate(history.initial_sites)), set()
    for index, change in enumerate(history.changes):
        is_other = change.gateway_number != item.gateway_number
        can_be_later = index >= change_count if item.is_from_start else is_other
        edited_ids = {*change.entries, *change.confirmed_ids}
        for number in edited_ids.intersection(entries) if can_be_later else ():
            was_replaced = item.is_from_start and sites.get(number) == entries[number]
            if was_replaced or change.edit_frame > item.edit_frame:
                numbers.add(number)
        sites |= change.entries
    return numbers


def _write_history(database: sqlite3.Connection, history: SiteHistory) -> None:
    database.execute("REPLACE INTO sites VALUES (0, ?)", (encode_blob(history),))


def _iterate_site_lists(records: Iterable[MapRecord]) -> Iterator[tuple[int, int, SiteList]]:
    """Yield each list with its frame and its attachment's version."""
    for record in records:
        for _, attachment in iterate_attachments(record) if record.attachments else ():
            if attachment.site_list:
                yield record.frame, attachment.version, attachment.site_list
