"""One transaction of the index. Its records can arrive in several steps."""

import dataclasses
import sqlite3
from itertools import groupby

import numpy as np
from msgspec.structs import replace

from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.errors import MalformedRecordError, UnavailableError
from spectrum_watch.gateway.history import counts, timeline
from spectrum_watch.gateway.history.alert_indexer import AlertIndexer
from spectrum_watch.gateway.history.blocks import get_record_block
from spectrum_watch.gateway.history.changes import iterate_attachments
from spectrum_watch.gateway.history.database import Position, RetentionState, write_position
from spectrum_watch.gateway.history.detector import Violation
from spectrum_watch.gateway.history.imported import Migration
from spectrum_watch.gateway.history.observation import index_unrecoverable
from spectrum_watch.gateway.history.sites import index_sites, initialize_sites, read_regions
from spectrum_watch.gateway.history.strips import HOUR_MINUTES, write_strips
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.cuts import list_cuts
from spectrum_watch.protocol.records import MapRecord, Status, extend_hash

BATCH_FRAMES = 12_000
MAX_BATCH_DURATION_MS = 600_000
"""Bounds a batch's count vectors when frames are long. It touches at most two hours."""
MAX_BATCH_BYTES = 4 << 20
"""Of encoded records. Decoded maps take about 12 times as much memory."""


class Batch:
    """Call `add_records` at least once, then `finish`, and commit."""

    def __init__(
        self,
        reader: LogReader,
        database: sqlite3.Connection,
        position: Position,
        migration: Migration | None,
    ) -> None:
        self.end_frame, self.is_importing = position.end_frame, position.is_importing
        self._reader = dataclasses.replace(reader, masks_errors=True)
        self._database, self._migration = database, migration
        self._position, self._hash = position, position.hash
        self._records: list[MapRecord] = []
        self._recovered: list[MapRecord] = []
        self._alerts: AlertIndexer | None = None

    def add_records(self, end_frame: int) -> list[Violation]:
        """Add the next records before `end_frame`. Return the live detector's violations."""
        reader, database = self._reader, self._database
        records, hashes = self._read_records(end_frame)
        if self.end_frame == reader.configuration.first_frame:
            initialize_sites(reader, database, reader.get_end_frame())
        index_sites(
            database, records, self._migration.convert_site_list if self._migration else None
        )
        migration = self._migration if self.is_importing else None
        facts = migration.read_facts(reader, database, records) if migration else []
        imported = {record.frame: item for record, item in zip(records, facts, strict=False)}
        if self._alerts is None or any(record.attachments for record in records):  # New regions.
            checkpoint = self._alerts.finish_batch() if self._alerts else self._position.checkpoint
            self._alerts = AlertIndexer(reader, database, read_regions(database), checkpoint)
        violations = []
        for block_frame, block in groupby(records, get_record_block):
            violations += self._alerts.add_block(block_frame, list(block), hashes, imported)
        self._records += records
        self._recovered += self._alerts.recovered_maps
        self._alerts.recovered_maps.clear()
        self.end_frame, self.is_importing = records[-1].end_frame, len(facts) == len(records)
        return violations

    def finish(self) -> Position:
        assert self._alerts
        reader, database, records = self._reader, self._database, self._records
        band, regions = reader.configuration.band, read_regions(database)
        live = [record for record in records if record.status is not Status.INSUFFICIENT]
        recovered = sorted(self._recovered, key=lambda record: record.frame)
        timeline.append_maps(database, regions, live)
        timeline.insert_maps(reader, database, regions, recovered, self.end_frame)
        _index_channels(database, band, regions, live, are_recovered=False)
        _index_channels(database, band, regions, recovered, are_recovered=True)
        _index_strips(database, band, [records[0], records[-1], *recovered], self.end_frame)
        _index_fates(database, band, counts.FATE_SERIES, records)
        _index_fates(database, band, counts.RECOVERED_FATE_SERIES, recovered)
        index_unrecoverable(database, records)
        position = Position(
            self.end_frame,
            self._hash,
            self._alerts.finish_batch(),
            records[-1].unrecovered,
            records[-1].unrecovered_count,
            self._position.genesis_hash,
            self.is_importing,
            _index_retention(self._position.retention, records),
        )
        write_position(database, position)
        return position

    def _read_records(self, end_frame: int) -> tuple[list[MapRecord], dict[int, bytes]]:
        """Return at least one record, and their hashes by frame."""
        period_ms = self._reader.configuration.band.frame_period_ms
        frame_count = min(BATCH_FRAMES, MAX_BATCH_DURATION_MS // period_ms)
        end_frame = min(end_frame, self.end_frame + frame_count)
        records: list[MapRecord] = []
        hashes, size_bytes = {}, 0
        try:
            for segment, decoded in self._reader.iterate_decoded(self.end_frame, end_frame):
                if segment.previous_hash != self._hash:
                    frame = decoded[0].frame
                    raise UnavailableError(f"the log's hash chain breaks at frame {frame}")
                records += decoded
                for record, data in zip(decoded, segment.records, strict=True):
                    hashes[record.frame] = self._hash = extend_hash(self._hash, data)
                size_bytes += sum(map(len, segment.records))
                if size_bytes >= MAX_BATCH_BYTES:
                    break
        except MalformedRecordError:
            if not records:  # Otherwise commit those, and fail in the next batch.
                raise
        return records, hashes


def _index_retention(previous: RetentionState, records: list[MapRecord]) -> RetentionState:
    state = replace(previous)
    for record in (item for item in records if item.attachments):
        state.cut = max([state.cut, *(saved for saved, _ in list_cuts(record))])
        for _, attachment in iterate_attachments(record):
            if attachment.retention:
                state.duration_s = attachment.retention.duration_s
            if attachment.truncation:
                state.ordered_frame = max(state.ordered_frame, attachment.truncation.before_frame)
    return state


def _index_channels(
    database: sqlite3.Connection,
    band: Band,
    regions: Regions,
    maps: list[MapRecord],
    *,
    are_recovered: bool,
) -> None:
    cells, covariance_cells, duration_ms = {}, {}, counts.CHANNEL_SERIES.durations_ms[0]
    for cell, group in groupby(maps, lambda item: counts.get_cell(band, item.frame, duration_ms)):
        members = list(group)
        cells[cell] = counts.count_channels(band, regions, members, are_recovered * len(members))
        if covariance_count := counts.count_covariance_maps(members):
            covariance_cells[cell] = np.array([covariance_count])
    counts.CHANNEL_SERIES.add_cells(database, cells)
    if covariance_cells:
        counts.COVARIANCE_SERIES.add_cells(database, covariance_cells)


def _index_strips(
    database: sqlite3.Connection, band: Band, records: list[MapRecord], end_frame: int
) -> None:
    """Write the strips of the finished hours that hold one of `records`."""
    hour_ms = HOUR_MINUTES * counts.MINUTE_MS
    for hour in {counts.get_cell(band, record.frame, hour_ms) for record in records}:
        if hour < counts.get_cell(band, end_frame, hour_ms):
            write_strips(database, band, hour)


def _index_fates(
    database: sqlite3.Connection, band: Band, series: counts.Series, records: list[MapRecord]
) -> None:
    duration_ms = series.durations_ms[0]
    cells = {}
    singles = (record for record in records if record.frame_count == 1)
    for cell, group in groupby(
        singles, lambda item: counts.get_cell(band, item.frame, duration_ms)
    ):
        cells[cell] = counts.count_fates(group, range(0))
    for record in records:
        if record.frame_count > 1:
            frames = range(record.frame, record.end_frame)
            series.add_constant(database, band, frames, counts.count_fates([record], frames[:1]))
    series.add_cells(database, cells)
