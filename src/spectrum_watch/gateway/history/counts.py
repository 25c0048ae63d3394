"""Additive counts over the log, stored per UTC-aligned cell at several durations.

Cell `k` of duration `d` holds the frames that start in `[k d, (k + 1) d)`. A range is summed from
the longest cells that fit inside it and from the records at its edges, so the sum is exact for any
edges. Cells that count nothing are not stored, and vectors omit their trailing zeros.
"""

import sqlite3
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.history.database import compress, decompress, require_rows
from spectrum_watch.gateway.history.recovered import iterate_maps, read_maps
from spectrum_watch.gateway.history.sites import read_regions
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import LIMIT_BOUND, Exclusion, MapRecord, Method, Status

Vector = NDArray[np.int64]

MINUTE_MS = 60_000
DURATIONS_MS = (1000, 10_000, MINUTE_MS, 10 * MINUTE_MS, 60 * MINUTE_MS, 360 * MINUTE_MS)

COVERED, SATURATED, PARTIAL = range(GROUP_COUNT := 3)
"""The groups of maps: resolved with every region covered, unresolved, and other resolved ones."""
RECOVERED, WORST_LIMIT = GROUP_COUNT, GROUP_COUNT + 1
HEADER_SIZE = GROUP_COUNT + 2
_UNKNOWN_LIMIT_CODE = 2 * LIMIT_BOUND
"""A detection limit's code is its tenths of a dB plus `LIMIT_BOUND`; 0 if none is resolved."""

USED, FRAME_INSUFFICIENT = len(Exclusion), len(Exclusion) + 1
FATE_COUNT = len(Exclusion) + 2


def get_cell(band: Band, frame: int, duration_ms: int) -> int:
    return frame * band.frame_period_ms // duration_ms


def get_cell_frame(band: Band, cell: int, duration_ms: int) -> int:
    """Return the first frame that starts in or after `cell`."""
    return -(-cell * duration_ms // band.frame_period_ms)


def get_inner_cells(band: Band, frames: range, duration_ms: int) -> tuple[range, range]:
    """Return the cells that lie wholly inside `frames`, and their frames."""
    first = get_cell(band, frames.start - 1, duration_ms) + 1
    end = get_cell(band, frames.stop, duration_ms)
    if first >= end:
        return range(0), range(frames.start, frames.start)
    edges = (get_cell_frame(band, cell, duration_ms) for cell in (first, end))
    return range(first, end), range(*edges)


def get_vector_size(band: Band) -> int:
    """Return the length of `count_channels` without its regions."""
    return HEADER_SIZE + GROUP_COUNT * band.channel_count


def count_channels(
    band: Band, regions: Regions, maps: Iterable[MapRecord], recovered_count: int
) -> Vector:
    """Return the counts of `maps`, of which `recovered_count` are recovered ones.

    In order: each group's frames, `recovered_count`, the code of the resolved maps' worst detection
    limit, each group's listings per channel, and each region's uncovered frames.
    """
    groups: list[list[tuple[int, ...]]] = [[] for _ in range(GROUP_COUNT)]
    uncovered: list[tuple[int, ...]] = []
    limit_code = 0
    for record in maps:
        if is_resolved := record.is_resolved:
            tenths = record.detection_limit_tenths_db
            code = _UNKNOWN_LIMIT_CODE if tenths is None else tenths + LIMIT_BOUND
            limit_code = max(limit_code, code)
        uncovered.append(regions.get_coverage(record).uncovered_regions)
        group = PARTIAL if uncovered[-1] else COVERED
        groups[group if is_resolved else SATURATED].append(record.channels)
    listings = (_count_values(group, band.channel_count) for group in groups)
    header = [*map(len, groups), recovered_count, limit_code]
    return np.concatenate([header, *listings, _count_values(uncovered, 0)])


def count_covariance_maps(maps: Iterable[MapRecord]) -> int:
    return [record.method for record in maps].count(Method.COVARIANCE)


def decode_limit(code: int) -> float | None:
    """Convert element `WORST_LIMIT` of `count_channels` to dB."""
    return (code - LIMIT_BOUND) / 10 if 0 < code < _UNKNOWN_LIMIT_CODE else None


def _count_values(rows: list[tuple[int, ...]], min_length: int) -> Vector:
    return np.bincount(np.fromiter(chain.from_iterable(rows), np.intp), minlength=min_length)


def split_listings(band: Band, counts: Vector, channels: range) -> Vector:
    """Return the listings of `channels`, with a row per group."""
    listings = counts[HEADER_SIZE : get_vector_size(band)].reshape(GROUP_COUNT, -1)
    return listings[:, channels.start : channels.stop]


def total_channels(band: Band, counts: NDArray[np.integer], channels: range) -> list[int]:
    """Return each group's frames, then its listings of `channels`. Accepts a trimmed vector."""
    totals = [*counts[:GROUP_COUNT].tolist(), *[0] * GROUP_COUNT][:GROUP_COUNT]
    for offset in range(HEADER_SIZE, get_vector_size(band), band.channel_count):
        listings = counts[offset + channels.start : offset + channels.stop]
        totals.append(int(listings.sum()) if len(listings) else 0)
    return totals


def count_fates(records: Iterable[MapRecord], frames: range) -> Vector:
    """Return frame counts indexed by `receiver id * FATE_COUNT + fate`."""
    rosters: Counter[tuple[tuple[int, tuple[tuple[int, int], ...]], ...]] = Counter()
    for record in records:
        weight = record.frame_count
        if weight > 1:
            weight = min(record.end_frame, frames.stop) - max(record.frame, frames.start)
        fate = FRAME_INSUFFICIENT if record.status is Status.INSUFFICIENT else USED
        rosters[(fate, record.contributors), *record.excluded] += weight
    rows = [
        (first, last + 1, fate, weight)
        for roster, weight in rosters.items()
        for fate, ranges in roster
        for first, last in ranges
    ]
    firsts, ends, fates, weights = np.array(rows, np.int64).reshape(-1, 4).T
    steps = np.zeros((ends.max(initial=0) + 1, FATE_COUNT), np.int64)
    np.add.at(steps, (firsts, fates), weights)
    np.subtract.at(steps, (ends, fates), weights)
    return steps.cumsum(axis=0).ravel()


def add_vectors(total: Vector, addend: NDArray[np.integer]) -> Vector:
    """Add in place if `total` is long enough, and return the sum."""
    if len(addend) > len(total):
        total = np.concatenate([total, np.zeros(len(addend) - len(total), np.int64)])
    total[: len(addend)] += addend
    return total


def _add_channel_vectors(total: Vector, addend: NDArray[np.integer]) -> Vector:
    """Like `add_vectors`, but element `WORST_LIMIT` is the maximum."""
    if min(len(total), len(addend)) > WORST_LIMIT:
        total[WORST_LIMIT] = max(total.item(WORST_LIMIT) - addend.item(WORST_LIMIT), 0)
    return add_vectors(total, addend)


@dataclass(frozen=True)
class Series:
    """One kind of count vector, at each of `durations_ms`."""

    number: int
    durations_ms: Sequence[int]
    add_vectors: Callable[[Vector, NDArray[np.integer]], Vector] = add_vectors

    def read_cells(
        self, database: sqlite3.Connection, duration_ms: int, cells: range
    ) -> Iterator[tuple[int, NDArray[np.integer]]]:
        base = self._get_base_key(duration_ms)
        query = "SELECT key, counts FROM cells WHERE key >= ? AND key < ? ORDER BY key"
        for key, blob in database.execute(query, (base + cells.start, base + cells.stop)):
            data = decompress(blob)
            yield key - base, np.frombuffer(data, _DATA_TYPES[data[0]], offset=data[0])

    def add_cells(self, database: sqlite3.Connection, cells: dict[int, Vector]) -> None:
        """Add counts, keyed by cell of the shortest duration, to the cells of every duration."""
        previous_ms = self.durations_ms[0]
        for duration_ms in self.durations_ms:
            if duration_ms != previous_ms:
                merged: dict[int, Vector] = {}
                for cell, counts in cells.items():
                    parent = cell * previous_ms // duration_ms
                    merged[parent] = self.add_vectors(merged.get(parent, _EMPTY), counts)
                cells, previous_ms = merged, duration_ms
            self._add_level(database, duration_ms, cells)

    def add_constant(
        self, database: sqlite3.Connection, band: Band, frames: range, frame_counts: Vector
    ) -> None:
        """Add `frame_counts` for each of `frames`, to its first and last cell of each duration.

        The cells between stay unwritten, so a long outage is cheap; readers count its record.
        """
        for duration_ms in self.durations_ms:
            cells = {}
            for frame in (frames[0], frames[-1]):
                cell = get_cell(band, frame, duration_ms)
                start, stop = (get_cell_frame(band, cell + end, duration_ms) for end in (0, 1))
                cells[cell] = frame_counts * (min(stop, frames.stop) - max(start, frames.start))
            self._add_level(database, duration_ms, cells)

    def delete_cells(self, database: sqlite3.Connection, duration_ms: int, end_cell: int) -> None:
        base = self._get_base_key(duration_ms)
        database.execute("DELETE FROM cells WHERE key >= ? AND key < ?", (base, base + end_cell))

    def _add_level(
        self, database: sqlite3.Connection, duration_ms: int, cells: dict[int, Vector]
    ) -> None:
        span = range(min(cells, default=0), max(cells, default=-1) + 1)
        stored = dict(self.read_cells(database, duration_ms, span))
        base = self._get_base_key(duration_ms)
        for cell, counts in cells.items():
            total = self.add_vectors(counts.copy(), stored[cell]) if cell in stored else counts
            if maximum := int(total.max(initial=0)):
                size = next(size for size in _DATA_TYPES if maximum < 256**size)
                values = total.astype(_DATA_TYPES[size]).tobytes().rstrip(b"\0")
                data = bytes([size]) * size + values + bytes(-len(values) % size)
                statement = "INSERT OR REPLACE INTO cells VALUES (?, ?)"
                database.execute(statement, (base + cell, compress(data)))

    def _get_base_key(self, duration_ms: int) -> int:
        return (self.number * len(DURATIONS_MS) + DURATIONS_MS.index(duration_ms)) << 56


_EMPTY: Vector = np.zeros(0, np.int64)
_DATA_TYPES: dict[int, np.dtype[np.integer]] = {
    1: np.dtype("u1"),
    2: np.dtype("<u2"),
    4: np.dtype("<u4"),
    8: np.dtype("<i8"),
}

CHANNEL_SERIES = Series(0, DURATIONS_MS, _add_channel_vectors)
FATE_SERIES = Series(1, DURATIONS_MS[1:])
RECOVERED_FATE_SERIES = Series(2, DURATIONS_MS[1:])
COVARIANCE_SERIES = Series(3, DURATIONS_MS)
"""One element. It is not in `CHANNEL_SERIES`, so that older indexes and snapshots stay valid."""
ALL_SERIES = CHANNEL_SERIES, FATE_SERIES, RECOVERED_FATE_SERIES, COVARIANCE_SERIES


class ChannelSums(NamedTuple):
    vector: Vector
    """See `count_channels`."""
    covariance_count: int


def sum_channels(reader: LogReader, database: sqlite3.Connection, frames: range) -> ChannelSums:
    band = reader.configuration.band
    total = _sum_range(band, database, COVARIANCE_SERIES, frames, 1, lambda _: _EMPTY)

    def count_edge(edge: range) -> Vector:
        maps = list(iterate_maps(reader, database, edge))
        total[0] += count_covariance_maps(maps)
        return count_channels(band, read_regions(database), maps, count_recovered(database, edge))

    vector = _sum_range(band, database, CHANNEL_SERIES, frames, get_vector_size(band), count_edge)
    return ChannelSums(vector, total.item())


def count_recovered(database: sqlite3.Connection, frames: range) -> int:
    query = "SELECT count(*) FROM recovered_maps WHERE frame >= ? AND frame < ?"
    return int(database.execute(query, (frames.start, frames.stop)).fetchone()[0])


def sum_fates(
    reader: LogReader, database: sqlite3.Connection, series: Series, frames: range, receiver_id: int
) -> Vector:
    def count_edge(edge: range) -> Vector:
        if series is FATE_SERIES:
            return count_fates(reader.iterate_records(edge.start, edge.stop), edge)
        return count_fates((item.record for item in read_maps(database, edge)), edge)

    band, size = reader.configuration.band, (receiver_id + 1) * FATE_COUNT
    return _sum_range(band, database, series, frames, size, count_edge)[size - FATE_COUNT : size]


def _sum_range(
    band: Band,
    database: sqlite3.Connection,
    series: Series,
    frames: range,
    size: int,
    count_edge: Callable[[range], Vector],
) -> Vector:
    require_rows(database, frames.start)
    total, remaining, unindexed = np.zeros(size, np.int64), [frames], []
    for duration_ms in reversed(series.durations_ms):
        parts, remaining = remaining, []
        for part in parts:
            cells, inner = get_inner_cells(band, part, duration_ms)
            next_frame = inner.start
            for cell, counts in series.read_cells(database, duration_ms, cells):
                total = series.add_vectors(total, counts)
                unindexed.append(range(next_frame, get_cell_frame(band, cell, duration_ms)))
                next_frame = get_cell_frame(band, cell + 1, duration_ms)
            unindexed.append(range(next_frame, inner.stop))
            edges = range(part.start, inner.start), range(inner.stop, part.stop)
            remaining += filter(None, edges)
    # An unwritten cell lies inside one `insufficient` record, which has fates but no channels.
    for part in filter(None, remaining + unindexed if series is FATE_SERIES else remaining):
        total = series.add_vectors(total, count_edge(part))
    return total
