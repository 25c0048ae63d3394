"""The meaning of the site lists that releases 0.3.0 to 0.6.0 saved.

A list changes the entries that it adds, and those that differ from its own gateway's previous list.
If two gateways edit one entry, the later edit wins, in whichever order they are saved.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from itertools import groupby

from spectrum_watch.formats.sites import Site
from spectrum_watch.gateway.history.changes import Attachment, SiteList
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.site_history import SiteChange, SiteHistory
from spectrum_watch.protocol.records import FRAME_LIMIT


def convert_site_list(
    database: sqlite3.Connection, history: SiteHistory, frame: int, attachment: Attachment
) -> list[SiteChange]:
    """Return the changes that the attachment's list appends to `history`."""
    item, version, known_count = attachment.site_list, attachment.version, len(history.changes)
    assert item is not None
    query = "SELECT change_count, data FROM site_lists WHERE gateway_number = ?"
    change_count, data = database.execute(query, (item.gateway_number,)).fetchone() or (0, None)
    previous = decode_blob(data, list[Site]) if data else []
    current = history.list_sites(FRAME_LIMIT)
    edited = {
        number: site
        for number, site in enumerate(item.sites)
        if number >= len(current) or (number < len(previous) and site != previous[number])
    }
    for part, entries in _split_by_edit_frame(item, edited):
        unchanged = [number for number, site in enumerate(current) if entries.get(number) == site]
        entries = _omit_entries(entries, unchanged)
        if version >= 3:
            entries = _omit_entries(entries, _find_superseded(history, change_count, part, entries))
        confirmed_ids = tuple(unchanged) if version >= 5 and not part.is_from_start else ()
        if entries or confirmed_ids:
            edit_frame = min(part.edit_frame, frame)
            change = SiteChange(frame, entries, edit_frame, item.gateway_number, confirmed_ids)
            history = SiteHistory(history.initial_sites, [*history.changes, change])
    data = encode_blob(item.sites + previous[len(item.sites) :])
    row = item.gateway_number, len(history.changes), data
    database.execute("REPLACE INTO site_lists VALUES (?, ?, ?)", row)
    return history.changes[known_count:]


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
