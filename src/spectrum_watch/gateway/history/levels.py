"""Finds an emission's level reports in the log, and derives its origin from them.

The index has one small row per segment. The levels themselves are read from the log.
"""

import sqlite3
from bisect import bisect_left
from collections.abc import Sequence
from functools import cache, lru_cache
from typing import NamedTuple

from spectrum_watch import api
from spectrum_watch.errors import InputError
from spectrum_watch.formats.origins import Measured, describe_origin
from spectrum_watch.gateway.history.database import (
    open_snapshot,
    read_position,
    require_current,
    require_rows,
)
from spectrum_watch.gateway.history.sites import read_regions, read_site_history
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.levels import (
    REFRESH_WINDOW_COUNT,
    LevelReport,
    decode_report,
    get_window_size,
)
from spectrum_watch.protocol.records import FRAME_LIMIT

MAX_REPORT_COUNT = 3
MAX_LOCATED_COUNT = 50
"""The most items in a page with origins. One takes about 15 ms."""


class OriginQuery(NamedTuple):
    """What a list query asks about origins."""

    region: str | None = None
    locate: bool = False

    def limit_page(self, limit: int) -> int:
        return min(limit, MAX_LOCATED_COUNT) if self.locate else limit


ANY_ORIGIN = OriginQuery()


class LevelExtent(NamedTuple):
    """Selects the transmissions in `channels` and `frames`."""

    channels: Sequence[int]
    frames: range
    length_limit: int = FRAME_LIMIT
    """Those of this many frames or more are ignored."""
    omits_licensed: bool = False
    """Ignore those on a licensed channel, unless they were located outside its areas."""


class _Row(NamedTuple):
    log_frame: int
    number: int
    sample_count: int
    strongest_id: int
    site_frame: int
    """That of the last change of sites before the measurement."""


def read_origin(reader: LogReader, frames: range, channels: range) -> bytes:
    with open_snapshot(reader, frames.stop) as database:
        require_rows(database, frames.start)
        return encode_json(
            OriginSearch(reader, database).find_origin(LevelExtent(channels, frames))
        )


class OriginSearch:
    """Uses the latest MAX_REPORT_COUNT reports on the transmissions of a `LevelExtent`."""

    def __init__(
        self, reader: LogReader, database: sqlite3.Connection, *, uses_archive: bool = False
    ) -> None:
        """With `uses_archive`, `database` must have the rows of archived reports too."""
        self._reader, self._database = reader, database
        history = read_site_history(database)
        self._get_sites = lru_cache(maxsize=4)(history.list_sites)
        self._site_frames = sorted(item.frame for item in history.changes if item.entries)
        position = read_position(database)
        self._end_frame = position.end_frame if position else 0
        self._stored_frame = 0
        """Earlier reports are removed from the log, whether or not their rows are deleted yet."""
        if position and not uses_archive:
            retention = position.retention
            self._stored_frame = max(retention.cut.start_frame, retention.pruned_frame)
        self._get_report = cache(self._read_report)
        self.has_unknown_regions = False
        """Whether `find_listed_origin` has described an item whose region is unknown."""

    def check_region(self, region: str | None) -> None:
        if region is not None and region not in (names := read_regions(self._database).names):
            raise InputError(f"no receiver has region {region!r}; choose from {sorted(names)[:20]}")

    def find_origin(self, extent: LevelExtent) -> api.Origin:
        rows, measured = self._find_rows(extent), []
        if not rows and extent.frames.start < self._stored_frame:
            return api.Origin([], None, 0, None, None, is_archived=True)
        sites = self._get_sites(rows[0].site_frame) if rows else []
        for row in rows:
            report = self._get_report(row.log_frame)
            measured.append(Measured(report.segments[row.number], report.responders))
        return describe_origin(sites, measured)

    def find_region(self, extent: LevelExtent) -> str | None:
        """Return `find_origin(extent).region` without reading the log."""
        rows = self._find_rows(extent)
        sites = self._get_sites(rows[0].site_frame) if rows else []
        if rows and rows[0].strongest_id < len(sites):
            return sites[rows[0].strongest_id].region
        return None

    def matches_region(self, query: OriginQuery, extent: LevelExtent) -> bool:
        """An item without levels can be in any region, so it matches every one."""
        return query.region is None or self.find_region(extent) in (query.region, None)

    def find_listed_origin(self, query: OriginQuery, extent: LevelExtent) -> api.Origin | None:
        """Return a list item's origin if `query` asks for it, or filters by an unknown region."""
        is_unknown = query.region is not None and self.find_region(extent) is None
        self.has_unknown_regions |= is_unknown
        return self.find_origin(extent) if query.locate or is_unknown else None

    def list_report_frames(self, extent: LevelExtent) -> list[int]:
        """Return the ascending frames of the records that `find_origin` uses."""
        return sorted({row.log_frame for row in self._find_rows(extent)})

    def _find_rows(self, extent: LevelExtent) -> Sequence[_Row]:
        """Return the segments, from the most samples to the fewest.

        A report can follow the extent, but not a change of sites that follows it.
        """
        channels, frames, length_limit, omits_licensed = extent
        margin = (REFRESH_WINDOW_COUNT + 1) * get_window_size(self._reader.configuration.band)
        self._check_complete(frames.stop + 3 * margin)
        bounds = max(frames.start, self._stored_frame - 1), frames.stop + margin, frames.stop
        rows = [
            _Row(*row)
            for channel in channels
            for row in self._database.execute(
                "SELECT log_frame, number, sample_count, strongest_id, site_frame "
                "FROM level_segments WHERE channel = ?1 AND end_frame > ?2 AND end_frame <= ?3 "
                "AND start_frame < ?4 AND site_frame < ?4 AND end_frame - start_frame < ?5 "
                "AND NOT (?6 AND is_licensed) ORDER BY end_frame DESC LIMIT ?7",
                (channel, *bounds, length_limit, omits_licensed, MAX_REPORT_COUNT),
            )
        ]
        later_frames = self._site_frames[bisect_left(self._site_frames, frames.stop) :][:1]
        if not rows and later_frames and later_frames[0] < frames.stop + margin:
            rows = self._find_earlier_rows(extent, margin)
        latest = sorted({row.log_frame for row in rows})[-MAX_REPORT_COUNT:]
        site_frame = max((row.site_frame for row in rows), default=0)
        rows = [row for row in rows if row.log_frame in latest and row.site_frame == site_frame]
        return sorted(rows, key=lambda row: (-row.sample_count, -row.log_frame))

    def _find_earlier_rows(self, extent: LevelExtent, margin: int) -> list[_Row]:
        """Return the preceding reports on the transmissions whose next report has later sites."""
        channels, frames, length_limit, omits_licensed = extent
        query = (
            "SELECT log_frame, number, sample_count, strongest_id, site_frame FROM level_segments "
            "WHERE channel = ?1 AND end_frame BETWEEN ?2 AND ?3 AND NOT (?6 AND is_licensed) "
            "AND start_frame IN (SELECT start_frame FROM level_segments WHERE channel = ?1 "
            "AND end_frame > ?3 AND end_frame <= ?4 AND end_frame - start_frame < ?5)"
        )
        bounds = max(frames.start - margin, self._stored_frame), frames.start, frames.stop + margin
        return [
            _Row(*row)
            for channel in channels
            for row in self._database.execute(
                query, (channel, *bounds, length_limit, omits_licensed)
            )
        ]

    def _check_complete(self, end_frame: int) -> None:
        """Fail if records before `end_frame` can hold reports that a lagging index lacks."""
        if end_frame > self._end_frame:
            require_current(self._reader, self._database)
            self._end_frame = FRAME_LIMIT

    def _read_report(self, log_frame: int) -> LevelReport:
        (record,) = self._reader.iterate_records(log_frame, log_frame + 1)
        return decode_report(record.levels)
