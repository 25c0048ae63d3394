"""What became of one receiver's measurements, as runs with the same fate, and who changed it."""

import sqlite3
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import TypeVar

from spectrum_watch import api
from spectrum_watch.gateway.history import counts
from spectrum_watch.gateway.history.changes import MAX_LISTED_CHANGE_COUNT, decode_attachment
from spectrum_watch.gateway.history.database import open_snapshot
from spectrum_watch.gateway.history.recovered import read_maps
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.records import MapRecord, Status

FATES: list[api.MeasurementFate] = [*api.REASON_NAMES.values(), "used", "frame_insufficient"]
"""In the order of `count_fates`."""

Run = tuple[range, api.MeasurementFate]
T = TypeVar("T")


def read_receiver_history(
    reader: LogReader,
    receiver_id: int,
    frames: range,
    limit: int,
    use_recovered: bool = False,
    is_descending: bool = False,
) -> bytes:
    """With `use_recovered`, a frame's recovered map replaces its `insufficient` record."""
    band = reader.configuration.band
    with open_snapshot(reader, frames.stop) as database:
        frame_counts = _count_fates(reader, database, receiver_id, frames)
        series = counts.RECOVERED_FATE_SERIES
        recovered = counts.sum_fates(reader, database, series, frames, receiver_id).tolist()
        runs = _iterate_live_runs(reader, database, receiver_id, frames, is_descending)
        if use_recovered:
            for outage in _list_recovered_outages(database, frames):
                for run, fate in _iterate_live_runs(reader, database, receiver_id, outage):
                    frame_counts[fate] -= counts.count_recovered(database, run)
            for fate, count in zip(FATES, recovered, strict=True):
                frame_counts[fate] += count
            frame_counts["not_on_roster"] += len(frames) - sum(frame_counts.values())
            runs = (
                part
                for run in runs
                for part in _order_items(
                    _merge_runs(_insert_recovered(database, receiver_id, run)), is_descending
                )
            )
        spans = [
            api.MeasurementSpan(
                run.start, run.stop, band.format_time(run.start), band.format_time(run.stop), fate
            )
            for run, fate in islice(_merge_runs(runs), limit)
        ]
    edge_frame = spans[-1].from_frame if is_descending else spans[-1].to_frame
    next_frame = edge_frame if frames.start < edge_frame < frames.stop else None
    interval = api.describe_interval(band, frames)
    recovered_counts = dict(zip(FATES, recovered, strict=True))
    return encode_json(
        api.ReceiverHistory(
            receiver_id, interval, frame_counts, spans, next_frame, recovered_counts
        )
    )


def read_receiver_changes(reader: LogReader, receiver_id: int, end_frame: int) -> bytes:
    """Return the latest roster changes that name `receiver_id`, oldest first."""
    band = reader.configuration.band
    with open_snapshot(reader, end_frame) as database:
        query = "SELECT frame, attachment FROM changes WHERE licence_count IS NULL ORDER BY rowid"
        changes = [
            api.SavedChange(frame, band.format_time(frame), change, author=attachment.author)
            for frame, data in database.execute(query)
            if (change := (attachment := decode_attachment(data)).roster_change)
            and receiver_id in change.receiver_ids
        ]
    return encode_json(api.ChangeList(changes[-MAX_LISTED_CHANGE_COUNT:]))


def _order_items(items: Iterable[T], is_descending: bool) -> Iterable[T]:
    return reversed(list(items)) if is_descending else items


def _list_recovered_outages(database: sqlite3.Connection, frames: range) -> list[range]:
    rows = database.execute(
        "SELECT max(frame, :start), min(end_frame, :stop) FROM outages "
        "WHERE frame < :stop AND end_frame > :start",
        {"start": frames.start, "stop": frames.stop},
    )
    return [range(*row) for row in rows if counts.count_recovered(database, range(*row))]


def _insert_recovered(database: sqlite3.Connection, receiver_id: int, run: Run) -> Iterator[Run]:
    frames, fate = run
    for item in read_maps(database, frames):
        if earlier := range(frames.start, item.record.frame):
            yield earlier, fate
        yield range(item.record.frame, item.record.end_frame), _get_fate(item.record, receiver_id)
        frames = range(item.record.end_frame, frames.stop)
    if frames:
        yield frames, fate


def _iterate_live_runs(
    reader: LogReader,
    database: sqlite3.Connection,
    receiver_id: int,
    frames: range,
    is_descending: bool = False,
) -> Iterator[Run]:
    band = reader.configuration.band
    _, inner = counts.get_inner_cells(band, frames, counts.FATE_SERIES.durations_ms[0])
    parts = range(frames.start, inner.start), inner, range(inner.stop, frames.stop)
    for part in _order_items(parts, is_descending):
        yield from _iterate_runs(reader, database, receiver_id, part, is_descending)


def _count_fates(
    reader: LogReader, database: sqlite3.Connection, receiver_id: int, frames: range
) -> dict[api.MeasurementFate, int]:
    totals = counts.sum_fates(reader, database, counts.FATE_SERIES, frames, receiver_id).tolist()
    return {**dict(zip(FATES, totals, strict=True)), "not_on_roster": len(frames) - sum(totals)}


def _iterate_runs(
    reader: LogReader,
    database: sqlite3.Connection,
    receiver_id: int,
    frames: range,
    is_descending: bool,
) -> Iterator[Run]:
    """Bisect at cell boundaries, and read records only in cells where the fate changes."""
    band, duration_ms = reader.configuration.band, counts.FATE_SERIES.durations_ms[0]
    cells, _ = counts.get_inner_cells(band, frames, duration_ms)
    if cells:
        for fate, count in _count_fates(reader, database, receiver_id, frames).items():
            if count == len(frames):
                yield frames, fate
                return
    if len(cells) > 1:
        middle = counts.get_cell_frame(band, cells[len(cells) // 2], duration_ms)
        halves = range(frames.start, middle), range(middle, frames.stop)
        for half in _order_items(halves, is_descending):
            yield from _iterate_runs(reader, database, receiver_id, half, is_descending)
        return
    for record in _order_items(reader.iterate_records(frames.start, frames.stop), is_descending):
        run_frames = range(max(record.frame, frames.start), min(record.end_frame, frames.stop))
        yield run_frames, _get_fate(record, receiver_id)


def _merge_runs(runs: Iterator[Run]) -> Iterator[Run]:
    frames, fate = next(runs)
    for next_frames, next_fate in runs:
        if next_fate == fate:
            frames = range(min(frames.start, next_frames.start), max(frames.stop, next_frames.stop))
        else:
            yield frames, fate
            frames, fate = next_frames, next_fate
    yield frames, fate


def _get_fate(record: MapRecord, receiver_id: int) -> api.MeasurementFate:
    def is_member(ranges: Ranges) -> bool:
        return any(first <= receiver_id <= last for first, last in ranges)

    if is_member(record.contributors):
        return "frame_insufficient" if record.status is Status.INSUFFICIENT else "used"
    reasons = (api.REASON_NAMES[reason] for reason, ranges in record.excluded if is_member(ranges))
    return next(reasons, "not_on_roster")
