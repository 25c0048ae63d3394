"""How much of an interval the maps show. Every answer about an interval states it."""

import sqlite3

from spectrum_watch import api
from spectrum_watch.gateway.history import counts
from spectrum_watch.gateway.history.database import read_position, read_regions
from spectrum_watch.gateway.worker import LogReader


def read_observation(
    reader: LogReader, database: sqlite3.Connection, frames: range, stale_s: float | None
) -> api.Observation:
    vector = counts.sum_channels(reader, database, frames)
    return describe_observation(reader, database, frames, stale_s, vector)


def describe_observation(
    reader: LogReader,
    database: sqlite3.Connection,
    frames: range,
    stale_s: float | None,
    vector: counts.Vector,
) -> api.Observation:
    """`vector` is the result of `sum_channels` for `frames`."""
    covered, saturated, partial, recovered = vector[: counts.HEADER_SIZE].tolist()
    region_counts = vector[counts.get_vector_size(reader.configuration.band) :].tolist()
    position = read_position(database)
    assert position is not None
    insufficient_count = len(frames) - covered - partial - saturated
    listed_count = sum(
        len(range(max(start, frames.start), min(stop, frames.stop)))
        for start, stop in position.unrecovered
    )
    return api.Observation(
        frame_counts={
            "ok": covered + partial,
            "saturated": saturated,
            "insufficient": insufficient_count,
        },
        recovered_count=recovered,
        awaiting_recovery_count=min(listed_count, insufficient_count),
        partial_count=partial,
        uncovered_regions={
            name: count
            for name, count in zip(read_regions(database).names, region_counts, strict=False)
            if count
        },
        stale_s=stale_s,
    )
