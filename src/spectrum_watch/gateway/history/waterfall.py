"""Waterfalls at any zoom. Cells take the maximum and round up, so no burst is averaged away."""

import sqlite3
from collections.abc import Iterator
from itertools import groupby, pairwise

import numpy as np

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history import counts
from spectrum_watch.gateway.history.database import open_snapshot
from spectrum_watch.gateway.history.recovered import iterate_maps
from spectrum_watch.gateway.history.sites import read_regions
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader

MAX_SCANNED_FRAMES = 30_000
"""A longer range gets rows of at least the index's shortest cell."""


def read_waterfall(
    reader: LogReader, frames: range, channels: range, max_rows: int, max_columns: int, end: int
) -> bytes:
    """Rows are aligned to their duration, so `frames` grows to whole rows, but not past `end`."""
    band = reader.configuration.band
    duration_ms = _choose_row_duration(band, frames, max_rows)
    first_row, last_row = (counts.get_cell(band, frames[index], duration_ms) for index in (0, -1))
    start = min(max(reader.get_cut().oldest_frame, reader.configuration.first_frame), frames.start)
    edges = [
        min(max(counts.get_cell_frame(band, row, duration_ms), start), end)
        for row in range(first_row, last_row + 2)
    ]
    column_width = -(-len(channels) // max_columns)
    column_starts = np.arange(0, len(channels), column_width)
    cells = np.zeros((len(edges) - 1, len(column_starts)), np.uint8)
    headers = np.zeros((len(edges) - 1, counts.HEADER_SIZE), np.int64)
    covariance_counts = np.zeros(len(edges) - 1, np.int64)
    with open_snapshot(reader, edges[-1]) as database:
        for row, (vector, covariance_count) in _count_rows(reader, database, edges, duration_ms):
            listings = counts.split_listings(band, vector, channels)
            map_count = max(vector[: counts.GROUP_COUNT].sum(), 1)
            shares = np.ceil(255 * listings.sum(axis=0) / map_count)
            cells[row] = np.maximum.reduceat(shares, column_starts)
            headers[row] = vector[: counts.HEADER_SIZE]
            covariance_counts[row] = covariance_count
    covered, saturated, partial, recovered, limit_codes = headers.T
    waterfall = api.Waterfall(
        api.describe_interval(band, range(edges[0], edges[-1])),
        api.describe_channels(band, channels),
        duration_ms,
        column_width,
        len(cells),
        len(column_starts),
        edges,
        (covered + partial - covariance_counts).tolist(),
        (saturated + covariance_counts).tolist(),
        (np.diff(edges) - covered - partial - saturated).tolist(),
        cells.tobytes(),
        partial.tolist(),
        recovered.tolist(),
        list(map(counts.decode_limit, limit_codes.tolist())),
        covariance_counts.tolist(),
    )
    return encode_json(waterfall)


def _choose_row_duration(band: Band, frames: range, max_rows: int) -> int:
    # Alignment can add one row.
    row_frames = 1 if len(frames) <= max_rows else -(-len(frames) // (max_rows - 1))
    duration_ms = row_frames * band.frame_period_ms
    if len(frames) <= MAX_SCANNED_FRAMES and duration_ms < counts.DURATIONS_MS[0]:
        return duration_ms
    unit_ms = max((ms for ms in counts.DURATIONS_MS if ms <= duration_ms), default=1000)
    return -(-duration_ms // unit_ms) * unit_ms


def _count_rows(
    reader: LogReader, database: sqlite3.Connection, edges: list[int], duration_ms: int
) -> Iterator[tuple[int, counts.ChannelSums]]:
    """Yield the sums of every row that may have observed frames."""
    band = reader.configuration.band
    if duration_ms >= counts.DURATIONS_MS[0]:
        for row, (start, stop) in enumerate(pairwise(edges)):
            yield row, counts.sum_channels(reader, database, range(start, stop))
        return
    first_row, regions = counts.get_cell(band, edges[0], duration_ms), read_regions(database)
    maps = iterate_maps(reader, database, range(edges[0], edges[-1]))
    for cell, group in groupby(maps, lambda item: counts.get_cell(band, item.frame, duration_ms)):
        row = cell - first_row
        recovered_count = counts.count_recovered(database, range(edges[row], edges[row + 1]))
        members = list(group)
        vector = counts.count_channels(band, regions, members, recovered_count)
        yield row, counts.ChannelSums(vector, counts.count_covariance_maps(members))
