"""How much of an interval the maps show. Every answer about an interval states it."""

import sqlite3

from spectrum_watch import api
from spectrum_watch.gateway.history import counts
from spectrum_watch.gateway.history.database import read_position
from spectrum_watch.gateway.history.sites import read_regions
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.records import MapRecord, Status


def index_unrecoverable(database: sqlite3.Connection, records: list[MapRecord]) -> None:
    """Note the `insufficient` frames that can get no map, since a merged range may span them."""
    frames = FrameSet()
    for record in records:
        for bounds in record.closed:
            frames.add_range(*bounds)
        is_unlisted = record.unrecovered and record.unrecovered[-1][1] <= record.frame
        if record.status is Status.INSUFFICIENT and is_unlisted:  # 0.3.0 has no `closed`.
            frames.add_range(record.frame, record.end_frame)
    for start, stop in frames.list_ranges():
        # A failover reopens the frames that 0.3.0 closed, so rows can overlap the new range.
        rows = database.execute(
            "SELECT * FROM unrecoverable WHERE frame < :stop AND end_frame > :start AND frame >= "
            "(SELECT coalesce(max(frame), 0) FROM unrecoverable WHERE frame <= :start)",
            {"start": start, "stop": stop},
        ).fetchall()
        database.executemany("DELETE FROM unrecoverable WHERE frame = ? AND end_frame = ?", rows)
        starts, stops = zip((start, stop), *rows, strict=True)
        database.execute("INSERT INTO unrecoverable VALUES (?, ?)", (min(starts), max(stops)))


def read_observation(
    reader: LogReader, database: sqlite3.Connection, frames: range, stale_s: float | None
) -> api.Observation:
    sums = counts.sum_channels(reader, database, frames)
    return describe_observation(reader, database, frames, stale_s, sums)


def read_retained_observation(
    reader: LogReader, database: sqlite3.Connection, frames: range, stale_s: float | None
) -> api.Observation:
    """For a list of items that outlive their frames."""
    position = read_position(database)
    assert position is not None
    start = max(frames.start, position.retention.cut.oldest_frame)
    retained = range(start, max(frames.stop, start))
    observation = read_observation(reader, database, retained, stale_s)
    observation.truncated_count = len(frames) - len(retained)
    return observation


def describe_observation(
    reader: LogReader,
    database: sqlite3.Connection,
    frames: range,
    stale_s: float | None,
    sums: counts.ChannelSums,
) -> api.Observation:
    """`sums` is the result of `sum_channels` for `frames`."""
    vector, covariance_count = sums
    covered, saturated, partial, recovered, limit_code = vector[: counts.HEADER_SIZE].tolist()
    region_counts = vector[counts.get_vector_size(reader.configuration.band) :].tolist()
    insufficient_count = len(frames) - covered - partial - saturated
    return api.Observation(
        frame_counts={
            "ok": covered + partial - covariance_count,
            "saturated": saturated + covariance_count,
            "insufficient": insufficient_count,
        },
        recovered_count=recovered,
        awaiting_recovery_count=min(_count_awaiting(reader, database, frames), insufficient_count),
        partial_count=partial,
        uncovered_regions={
            name: count
            for name, count in zip(read_regions(database).names, region_counts, strict=False)
            if count
        },
        stale_s=stale_s,
        detection_limit_db=counts.decode_limit(limit_code),
        covariance_count=covariance_count,
    )


def _count_awaiting(reader: LogReader, database: sqlite3.Connection, frames: range) -> int:
    position = read_position(database)
    assert position is not None
    ranges = position.unrecovered
    overlaps = [range(max(start, frames.start), min(stop, frames.stop)) for start, stop in ranges]
    if not position.unrecovered_count or not (merged := overlaps.pop()):
        return sum(map(len, overlaps))
    vector, _ = counts.sum_channels(reader, database, merged)
    map_count = int(vector[: counts.GROUP_COUNT].sum())
    (closed_count,) = database.execute(
        "SELECT coalesce(sum(min(end_frame, :stop) - max(frame, :start)), 0) FROM unrecoverable "
        "WHERE frame >= :first AND frame < :stop AND end_frame > :start",
        {"first": ranges[-1][0], "start": merged.start, "stop": merged.stop},
    ).fetchone()
    merged_count = position.unrecovered_count - sum(stop - start for start, stop in ranges[:-1])
    return sum(map(len, overlaps)) + min(len(merged) - map_count - int(closed_count), merged_count)
