"""Licence tables: their attachments, the table in force at a frame, and searches in it.

A table is saved parsed, not as CSV, so that every gateway version reads it alike. A large table's
attachment is saved in parts, and takes effect with a last attachment that lists them. An
interrupted load therefore changes nothing.
"""

import sqlite3
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
from cachetools import LRUCache, cached

from spectrum_watch import api
from spectrum_watch.api import Licence
from spectrum_watch.api.licences import IGNORE
from spectrum_watch.api.selection import compute_edge_hz, compute_fractional_channel
from spectrum_watch.configuration import Band
from spectrum_watch.formats.licence_table import LicenceTable
from spectrum_watch.formats.licences import MEANINGS, parse_register
from spectrum_watch.gateway.history.changes import (
    decode_attachment,
    encode_attachment,
    iterate_attachments,
)
from spectrum_watch.gateway.history.database import decompress, open_snapshot
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.location.geodesy import Area
from spectrum_watch.protocol.records import FRAME_LIMIT

GROUPING_VERSION = 3
PART_BYTES = 1 << 17
"""Well below the limit of an attachment, since a live map waits until its part is saved."""


class LicenceQuery(NamedTuple):
    search: str = ""
    frequency_hz: float | None = None
    offset: int = 0
    limit: int | None = None


class _LayoutAttachment(msgspec.Struct):
    """The fields of an `Attachment` that are decoded without its licences."""

    id: bytes
    register_layout: api.RegisterLayout | None = None
    grouping_version: int = 1


class Licensing:
    """One loaded licence table, with its coverage cached between validity dates."""

    def __init__(
        self, band: Band, frame: int, licences: list[Licence], grouping_version: int
    ) -> None:
        self.frame, self.grouping_version = frame, grouping_version
        self.licences = licences
        self.table = LicenceTable(licences, band)
        self._band = band
        self._coverage: LRUCache[int, list[bool]] = LRUCache(16)
        self._global_coverage: LRUCache[int, list[bool]] = LRUCache(16)
        self._area_coverage: LRUCache[tuple[int, int, Area], bool] = LRUCache(256)

    def get_period(self, frame: int) -> int:
        """Return a number that changes whenever a licence starts or expires."""
        return bisect_right(self.table.change_times, self._band.get_start_time(frame))

    def list_unlicensed(self, channels: Iterable[int], frame: int, period: int) -> list[int]:
        if (coverage := self._coverage.get(period)) is None:
            coverage = self._coverage[period] = self.table.compute_coverage(frame)
        return [channel for channel in channels if not coverage[channel]]

    def covers_channel(self, channel: int, frame: int) -> bool:
        """Return whether `channel` is licensed anywhere."""
        return not self.list_unlicensed([channel], frame, self.get_period(frame))

    def covers_area(self, channel: int, frame: int, area: Area) -> bool:
        if (key := (self.get_period(frame), channel, area)) not in self._area_coverage:
            self._area_coverage[key] = self.table.covers_area(channel, frame, area)
        return self._area_coverage[key]

    def has_only_areas(self, channel: int, frame: int) -> bool:
        """Return whether `channel` is licensed, and each of its licences has an area."""
        period = self.get_period(frame)
        if period not in self._global_coverage:
            self._global_coverage[period] = self.table.compute_coverage(frame, everywhere=True)
        is_global = self._global_coverage[period][channel]
        return not is_global and self.covers_channel(channel, frame)


def load_licensing(database: sqlite3.Connection, band: Band, frame: int) -> Licensing | None:
    """Return the table in force at `frame`, or None before the first was loaded."""
    row = database.execute(
        "SELECT frame, id FROM changes WHERE licence_count IS NOT NULL AND frame <= ? "
        "ORDER BY frame DESC, rowid DESC LIMIT 1",
        (frame,),
    ).fetchone()
    return _decode_licensing(database, band, *row) if row else None


def find_covered_end_frame(
    database: sqlite3.Connection, band: Band, channel: int, area: Area, frames: range
) -> int | None:
    """Return one past the last of `frames` in which a licence covered an emitter in `area`."""
    while frames and (licensing := load_licensing(database, band, frames[-1])):
        if licensing.covers_area(channel, frames[-1], area):
            return frames.stop
        loaded = range(max(frames.start, licensing.frame), frames.stop)
        index = bisect_left(loaded, licensing.get_period(frames[-1]), key=licensing.get_period)
        frames = range(frames.start, loaded[index])
    return None


@cached(LRUCache(3), key=lambda database, *arguments: arguments)
def _decode_licensing(
    database: sqlite3.Connection, band: Band, frame: int, change_id: bytes
) -> Licensing:
    query = "SELECT attachment FROM changes WHERE id = ?"
    attachment = decode_attachment(*database.execute(query, (change_id,)).fetchone())
    if attachment.part_ids:
        rows = (database.execute(query, (part_id,)).fetchone() for part_id in attachment.part_ids)
        attachment = decode_attachment(b"".join(decode_attachment(*row).part for row in rows))
    return Licensing(band, frame, attachment.licences or [], attachment.grouping_version)


def _iterate_loads(database: sqlite3.Connection, end_frame: int) -> Iterator[_LayoutAttachment]:
    """Yield the last attachment of each table before `end_frame`, newest first."""
    for (data,) in database.execute(
        "SELECT attachment FROM changes WHERE licence_count IS NOT NULL AND frame < ? "
        "ORDER BY frame DESC, rowid DESC",
        (end_frame,),
    ):
        yield msgspec.msgpack.decode(decompress(data), type=_LayoutAttachment)


def has_grouping_version(database: sqlite3.Connection, min_version: int) -> bool:
    """Return whether any indexed table has `min_version` or a later one."""
    return any(
        item.grouping_version >= min_version for item in _iterate_loads(database, FRAME_LIMIT)
    )


def has_regrouped_claims(database: sqlite3.Connection) -> bool:
    """Return whether an area claim has a table whose `grouping_version` release 1.0.0 ignores."""
    (end_frame,) = database.execute("SELECT max(end_frame) FROM area_claims").fetchone()
    return any(load.grouping_version > 1 for load in _iterate_loads(database, end_frame or 0))


def read_layouts(reader: LogReader, unindexed: range) -> list[api.RegisterLayout]:
    """Return the newest layout of each header that was loaded before `unindexed.stop`.

    The frames before `unindexed` are read from the index, and its own from the log.
    """
    by_change_id: dict[bytes, api.RegisterLayout | None] = {}
    if unindexed.start > reader.configuration.first_frame:
        with open_snapshot(reader, unindexed.start) as database:
            for load in reversed(list(_iterate_loads(database, unindexed.start))):
                by_change_id[load.id] = load.register_layout
    for record in reader.iterate_records(unindexed.start, unindexed.stop):
        for _, attachment in iterate_attachments(record):
            by_change_id.setdefault(attachment.id, attachment.register_layout)
    layouts: dict[tuple[str, ...], api.RegisterLayout] = {}
    for layout in filter(None, reversed(by_change_id.values())):
        layouts.setdefault(tuple(layout.header), layout)
    return list(layouts.values())


def prepare_licences(
    reader: LogReader,
    csv_data: bytes,
    choices: api.RegisterChoices,
    layouts: list[api.RegisterLayout],
    author: str,
    change_id: bytes,
    grouping_version: int = GROUPING_VERSION,
) -> tuple[list[bytes], api.LicenceLoad]:
    """Return the attachments to save, in order, and the report of a dry run."""
    licences, warnings, terms, layout = parse_register(csv_data, choices, author, layouts)
    ignored_columns = [term.text for term in terms if term.meaning == IGNORE]
    band, count = reader.configuration.band, len(licences)
    low_hz, high_hz = band.start_hz, band.start_hz + band.width_hz
    if outside_count := sum(item.high_hz <= low_hz or item.low_hz >= high_hz for item in licences):
        warnings.append(f"{outside_count:,} of {count:,} licences lie outside the monitored band")
    report = api.LicenceLoad(None, None, count, ignored_columns, warnings, terms, MEANINGS)
    fields = {"author": author, "register_layout": layout, "grouping_version": grouping_version}
    data = encode_attachment(change_id, licences=licences, **fields)
    if len(data) <= PART_BYTES:
        return [data], report
    offsets = range(0, len(data), PART_BYTES)
    parts = [encode_attachment(part=data[offset : offset + PART_BYTES]) for offset in offsets]
    part_ids = [decode_attachment(part).id for part in parts]
    last_attachment = encode_attachment(change_id, part_ids=part_ids, licence_count=count, **fields)
    return [*parts, last_attachment], report


def read_licences(reader: LogReader, end_frame: int, query: LicenceQuery) -> bytes:
    band = reader.configuration.band
    with open_snapshot(reader, end_frame) as database:
        licensing = load_licensing(database, band, end_frame - 1)
        load = next(_iterate_loads(database, end_frame), None)
    if licensing is None:
        return encode_json(api.LicenceList(None, [], 0))
    licences = licensing.licences
    if query.frequency_hz is not None:
        channel = compute_fractional_channel(band, query.frequency_hz) // 1
        low_hz, high_hz = compute_edge_hz(band, channel), compute_edge_hz(band, channel + 1)
        licences = [item for item in licences if item.low_hz < high_hz and item.high_hz > low_hz]
    for word in query.search.casefold().split():
        licences = [item for item in licences if word in f"{item.id} {item.holder}".casefold()]
    page = licences[query.offset :][: query.limit]
    choices = load.register_layout.choices if load and load.register_layout else []
    return encode_json(api.LicenceList(licensing.frame, page, len(licences), choices))
