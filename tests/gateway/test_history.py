"""Every history query equals a brute-force pass over the maps, at any interval edges."""

import asyncio
import random
from collections import Counter
from datetime import UTC, datetime
from itertools import combinations, groupby

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spectrum_watch import api
from spectrum_watch.api import Licence
from spectrum_watch.gateway.errors import CorruptIndexError
from spectrum_watch.gateway.exports import Exporter
from spectrum_watch.gateway.history import (
    alerts,
    blocks,
    emissions,
    indexer,
    occupancy,
    receivers,
    waterfall,
)
from spectrum_watch.gateway.history.blocks import parse_key
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.database import open_writer
from spectrum_watch.gateway.history.strips import total_minutes
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import Status
from tests.formats.test_emissions import track_emissions
from tests.gateway.mock_cluster import BAND, MemoryLog, create_configuration, create_record

CHANNEL_COUNT = BAND.channel_count
RARE_CHANNEL, CARRIER_CHANNEL = 63, 40
examples = settings(max_examples=30, deadline=None, derandomize=True, database=None)


def create_reader(log, directory):
    return LogReader(
        log.configuration,
        directory,
        lambda frame, _: log.read_segment(frame),
        lambda: log.end_frame,
    )


def build_index(log, directory, seed=0, migration=None):
    """Index in batches of random length, reopening the file each time as a restart does."""
    reader, generator = create_reader(log, directory), random.Random(seed)
    end_frame = 0
    while end_frame < log.end_frame:
        with open_writer(directory) as database:
            position = indexer.load_position(reader, database)
            if position.end_frame == log.end_frame:
                break
            target = min(position.end_frame + generator.choice([1, 70, 5000]), log.end_frame)
            end_frame = indexer.index_batch(reader, database, position, target, migration).end_frame
    return reader


def export_annotations(get_reader, frames):
    """`get_reader` is called with each part's frames, before that part is read."""

    class Pool:
        async def iterate(self, job, frames, part):
            for chunk in job(get_reader(part), frames, part):
                yield chunk

    async def download_file():
        return b"".join(
            [item async for item in Exporter(Pool()).generate_file("sigmf", frames, True)]
        )

    return msgspec.json.decode(asyncio.run(download_file()))["annotations"]


class History:
    """A log with bursts, carriers, saturation, outages and recovery; also as dense arrays."""

    def __init__(self, frame_period_ms, directory):
        self.band = band = msgspec.structs.replace(BAND, frame_period_ms=frame_period_ms)
        self.first_frame = 1_799_380_801_234 // frame_period_ms
        self.log = log = MemoryLog(create_configuration(band=band, first_frame=self.first_frame))
        generator = random.Random(frame_period_ms)
        bursts, pending = set(), []

        def draw_map(frame, index):
            nonlocal bursts
            bursts ^= {generator.randrange(12)} if generator.random() < 0.3 else set()
            channels = bursts | {generator.randrange(20, 30)}
            channels |= {CARRIER_CHANNEL, CARRIER_CHANNEL + 1} if index % 5000 > 300 else set()
            channels -= {CARRIER_CHANNEL} if generator.random() < 0.0003 else set()
            channels |= {RARE_CHANNEL} if (index, frame) == (7777, log.end_frame) else set()
            if index % 900 < 20:
                return create_record(frame, generator.sample(sorted(channels), 1), Status.SATURATED)
            offline_count = 10 if index % 2100 > 1950 else 2 * (index // 1500 % 3 == 1)
            scores = tuple(generator.randrange(10**5) for _ in channels)
            record = create_record(frame, channels, offline_count=offline_count)
            return msgspec.structs.replace(record, score_tenths=scores)

        for index in range(12_000):
            recovered = []
            while pending and index % 4000 > 3000 and generator.random() < 0.7:
                frame = pending.pop(generator.randrange(min(len(pending), 3)))
                recovered.append(draw_map(frame, index))
            if index % 3000 == 2000 or generator.random() < 0.002:
                count = 150_000 if index == 5000 else generator.choice([1, 3, 250, 2500])
                record = create_record(log.end_frame, (), Status.INSUFFICIENT, count)
                frames = range(record.frame, record.end_frame)
                pending += frames[generator.choice([0, 0, count // 2]) :][:1100]
            else:
                record = draw_map(log.end_frame, index)
            log.append_record(msgspec.structs.replace(record, recovered=tuple(recovered)))
        self.frame_count = log.end_frame - self.first_frame
        self.status = np.full(self.frame_count, Status.INSUFFICIENT)
        self.listed = np.zeros((self.frame_count, CHANNEL_COUNT), bool)
        self.is_offline, self.is_partial, self.is_recovered = np.zeros((3, self.frame_count), bool)
        for record in log.records:
            self.select(self.is_offline, record.frame, record.end_frame)[:] = bool(record.excluded)
        recovered = [item for record in log.records for item in record.recovered]
        self.is_recovered[[item.frame - self.first_frame for item in recovered]] = True
        records = sorted(log.records + recovered, key=lambda record: record.frame)
        for record in records:
            offset = record.frame - self.first_frame
            self.status[offset], self.listed[offset, list(record.channels)] = record.status, True
            self.is_partial[offset] = record.contributors[0][0] == 10
        self.emissions = track_emissions(records)
        self.reader = build_index(log, directory)

    def draw_query(self, data):
        """Most edges lie near a record, since most frames lie inside one outage."""
        near_record = st.builds(
            lambda index, offset: self.log.records[index].frame + offset,
            st.integers(0, len(self.log.records) - 1),
            st.integers(0, 1),
        )
        anywhere = st.integers(self.first_frame, self.log.end_frame)
        edge = near_record | anywhere | st.sampled_from([self.first_frame, self.log.end_frame])
        frames = data.draw(st.lists(edge, min_size=2, max_size=2, unique=True))
        pair = st.lists(st.integers(0, CHANNEL_COUNT), min_size=2, max_size=2, unique=True)
        channels = data.draw(pair | st.just([0, CHANNEL_COUNT]))
        return range(*sorted(frames)), range(*sorted(channels))

    def select(self, array, from_frame, to_frame, channels=None):
        rows = array[from_frame - self.first_frame : to_frame - self.first_frame]
        return rows if channels is None else rows[:, channels.start : channels.stop]

    def check_counts(self, item, from_frame, to_frame, channels):
        listed = self.select(self.listed, from_frame, to_frame, channels)
        status = self.select(self.status, from_frame, to_frame)[:, None]
        is_partial = self.select(self.is_partial, from_frame, to_frame)[:, None]
        assert item.partial_occupied_count == (listed & is_partial).sum()
        is_unresolved = np.broadcast_to(status == Status.SATURATED, listed.shape)
        assert item.unresolved_occupied_count == (listed & is_unresolved).sum()
        assert item.unresolved_occupancy == (
            listed[is_unresolved].mean() if is_unresolved.any() else None
        )
        observed = np.broadcast_to((status == Status.OK) & ~is_partial, listed.shape)
        listed = listed & observed
        assert (item.occupied_count, item.observed_count) == (listed.sum(), observed.sum())
        assert item.occupancy == (listed.sum() / observed.sum() if observed.any() else None)
        assert item.coverage == observed.sum() / observed.size


@pytest.fixture(scope="module", params=[10, 70, 1300])
def history(request, tmp_path_factory):
    return History(request.param, tmp_path_factory.mktemp("index"))


@examples
@given(data=st.data())
def test_occupancy_equals_brute_force(history, data):
    frames, channels = history.draw_query(data)
    minutes = data.draw(st.sampled_from([5, 15, 60]))
    encoded = occupancy.read_occupancy(history.reader, frames, channels, minutes)
    report = msgspec.json.decode(encoded, type=api.OccupancyReport)
    history.check_counts(report.band, frames.start, frames.stop, channels)
    assert [item.channel for item in report.channels] == list(channels)
    for item in report.channels[::7]:
        history.check_counts(item, frames.start, frames.stop, range(item.channel, item.channel + 1))
    statuses = np.bincount(history.select(history.status, frames.start, frames.stop), minlength=3)
    assert list(report.frame_counts.values()) == statuses.tolist()
    recovered_count, partial_count = (
        history.select(flags, frames.start, frames.stop).sum()
        for flags in (history.is_recovered, history.is_partial)
    )
    assert report.observation.recovered_count == recovered_count
    assert report.observation.uncovered_regions == +Counter(north=partial_count)

    period_ms = history.band.frame_period_ms
    frame_minutes = np.arange(frames.start - 1, frames.stop + 1) * period_ms // 60_000
    boundaries = np.flatnonzero(np.diff(frame_minutes[1:-1] // minutes)) + 1 + frames.start
    assert [item.from_frame for item in report.periods] == [frames.start, *boundaries]
    assert [item.to_frame for item in report.periods] == [*boundaries, frames.stop]
    for item in report.periods:
        history.check_counts(item, item.from_frame, item.to_frame, channels)

    minute_starts = np.flatnonzero(np.diff(frame_minutes))
    listed = history.listed & ((history.status == Status.OK) & ~history.is_partial)[:, None]
    per_frame = history.select(listed, frames.start, frames.stop, channels).sum(axis=1)
    running = np.concatenate([[0], per_frame.cumsum()])[minute_starts]
    hourly = running[60:] - running[:-60]
    if hourly.any():
        hour = report.busy_hour
        assert hour.from_frame == frames.start + minute_starts[hourly.argmax()]
        assert hour.occupied_count == hourly.max()
        history.check_counts(hour, hour.from_frame, hour.to_frame, channels)
    else:
        assert report.busy_hour is None


@examples
@given(data=st.data())
def test_waterfall_equals_brute_force(history, data):
    frames, channels = history.draw_query(data)
    frames = frames[: data.draw(st.sampled_from([1, 40, 900, 10**9]))]
    max_rows, max_columns = data.draw(st.integers(2, 60)), data.draw(st.integers(1, 70))
    arguments = frames, channels, max_rows, max_columns, history.log.end_frame
    encoded = waterfall.read_waterfall(history.reader, *arguments)
    grid = msgspec.json.decode(encoded, type=api.Waterfall)
    assert grid.row_count <= max_rows and grid.column_count <= max_columns
    assert grid.row_frames[0] <= frames.start and frames.stop <= grid.row_frames[-1]
    cells = np.frombuffer(grid.cells, np.uint8).reshape(grid.row_count, grid.column_count)
    for row in range(grid.row_count):
        edges = grid.row_frames[row : row + 2]
        statuses = np.bincount(history.select(history.status, *edges), minlength=3).tolist()
        counts = grid.ok_counts, grid.saturated_counts, grid.insufficient_counts
        assert [item[row] for item in counts] == statuses
        assert grid.recovered_counts[row] == history.select(history.is_recovered, *edges).sum()
        assert grid.partial_counts[row] == history.select(history.is_partial, *edges).sum()
        listed = history.select(history.listed, *edges, channels).sum(axis=0)
        shares = -(-255 * listed // max(statuses[Status.OK] + statuses[Status.SATURATED], 1))
        width = grid.channels_per_column
        expected = [max(shares[start : start + width]) for start in range(0, len(shares), width)]
        assert cells[row].tolist() == expected


def test_minute_totals_span_strips(tmp_path):
    band = msgspec.structs.replace(BAND, channel_count=200, frame_period_ms=10_000)
    log = MemoryLog(create_configuration(band=band, first_frame=600))
    listed = np.random.default_rng(1).random((250 * 6, 200)) < 0.1
    for row in listed:
        log.append(np.flatnonzero(row).tolist())
    build_index(log, tmp_path)
    with open_writer(tmp_path) as database:
        for first, end in combinations([0, 1, 63, 64, 65, 130, 192, 200], 2):
            totals = total_minutes(database, band, range(100, 350), range(first, end))
            expected = listed[:, first:end].reshape(250, -1).sum(axis=1)
            assert totals.tolist() == [[6, 0, 0, count, 0, 0] for count in expected]


def test_single_burst_is_visible_fully_zoomed_out(history):
    frames = range(history.first_frame, history.log.end_frame)
    encoded = waterfall.read_waterfall(history.reader, frames, range(48, 64), 2, 1, frames.stop)
    assert sum(msgspec.json.decode(encoded, type=api.Waterfall).cells) == 1


@settings(examples, max_examples=15)
@given(data=st.data())
def test_emission_pages_equal_one_pass(history, data):
    frames, channels = history.draw_query(data)
    min_frame_count = data.draw(st.sampled_from([0, 30, 1000, 1001]))
    found, cursor = [], None
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(blocks, "MAX_REPLAYED_BLOCKS", 3)
        while True:
            limit = 900 if found else 2
            arguments = frames, channels, min_frame_count, cursor, limit
            encoded = emissions.read_emissions(history.reader, *arguments)
            page = msgspec.json.decode(encoded, type=api.EmissionPage)
            found += page.emissions
            if page.next_cursor is None:
                break
            cursor = emissions.parse_cursor(page.next_cursor)
    expected = [
        item
        for item in history.emissions
        if item.start_frame < frames.stop
        and item.end_frame > frames.start
        and item.first_channel < channels.stop
        and item.last_channel >= channels.start
        and item.end_frame - item.start_frame >= min_frame_count
    ]
    fields = [name for name in history.emissions[0].__struct_fields__ if "peak" not in name]
    assert [[getattr(item, name) for name in fields] for item in found] == [
        [getattr(item, name) for name in fields] for item in expected
    ]
    assert all(item.ongoing == (item.end_frame == history.log.end_frame) for item in found)


@settings(examples, max_examples=10)
@given(data=st.data())
def test_sigmf_export_equals_one_pass(history, data):
    frames, _ = history.draw_query(data)
    annotations = export_annotations(lambda _: history.reader, frames)
    starts = [item["core:sample_start"] for item in annotations]
    assert starts == sorted(starts)
    frame_samples = history.band.width_hz * history.band.frame_period_ms / 1000
    found, statuses = [], np.full(len(frames), Status.OK)
    flags = {label: np.zeros(len(frames), bool) for label in ("partial", "recovered")}
    for item in annotations:
        start = round(item["core:sample_start"] / frame_samples)
        end = start + round(item["core:sample_count"] / frame_samples)
        if item["core:label"] == "emission":
            found.append((start, end, item["core:freq_lower_edge"] / 1e6 - 100))
        elif item["core:label"] in flags:
            flags[item["core:label"]][start:end] = True
        else:
            statuses[start:end] = Status[item["core:label"].upper()]
    assert (statuses == history.select(history.status, frames.start, frames.stop)).all()
    for label, expected in (("partial", history.is_partial), ("recovered", history.is_recovered)):
        assert (flags[label] == history.select(expected, frames.start, frames.stop)).all()
    assert found == [
        (
            max(item.start_frame, frames.start) - frames.start,
            min(item.end_frame, frames.stop) - frames.start,
            item.first_channel,
        )
        for item in history.emissions
        if item.start_frame < frames.stop and item.end_frame > frames.start
    ]


@settings(examples, max_examples=15)
@given(data=st.data())
def test_receiver_history_equals_brute_force(history, data):
    frames, _ = history.draw_query(data)
    receiver_id = data.draw(st.sampled_from([1, 39, 45]))
    if receiver_id == 1:
        fates = np.where(history.is_offline, "offline", "used")
    elif receiver_id == 39:
        was_insufficient = (history.status == Status.INSUFFICIENT) | history.is_recovered
        fates = np.where(was_insufficient, "frame_insufficient", "used")
    else:
        fates = np.full(history.frame_count, "not_on_roster")
    expected = history.select(fates, frames.start, frames.stop).tolist()
    encoded = receivers.read_receiver_history(history.reader, receiver_id, frames, 20)
    result = msgspec.json.decode(encoded, type=api.ReceiverHistory)
    assert +Counter(result.frame_counts) == Counter(expected)
    recovered_count = history.select(history.is_recovered, frames.start, frames.stop).sum()
    assert sum(result.recovered_frame_counts.values()) == recovered_count * (receiver_id < 40)
    runs = [(fate, len(list(group))) for fate, group in groupby(expected)]
    assert [(item.fate, item.to_frame - item.from_frame) for item in result.spans] == runs[:20]
    assert result.next_frame == (result.spans[-1].to_frame if len(runs) > 20 else None)
    encoded = receivers.read_receiver_history(history.reader, receiver_id, frames, 20, False, True)
    result = msgspec.json.decode(encoded, type=api.ReceiverHistory)
    spans = [(item.fate, item.to_frame - item.from_frame) for item in result.spans]
    assert (spans, result.spans[0].to_frame) == (runs[::-1][:20], frames.stop)
    assert result.next_frame == (result.spans[-1].from_frame if len(runs) > 20 else None)


def test_each_unlicensed_emission_alerts_once(tmp_path):
    log = MemoryLog(create_configuration())
    first_frame = log.end_frame
    expiry = datetime.fromtimestamp(BAND.get_start_time(first_frame + 2500), UTC)
    table = encode_attachment(
        licences=[Licence("a", "", 101e6, 102e6), Licence("b", "", 105e6, 106e6, None, expiry)]
    )
    attachments = {100: table, 3000: encode_attachment(licences=[]), 3100: table, 3200: b"unknown"}
    for offset in range(4000):
        channels = {1, 5, 9} | ({20} if offset in (50, 1500, 1502) else set())
        channels |= {30, 31} if 700 <= offset < 2700 else set()
        status = Status.INSUFFICIENT if 2499 <= offset < 2510 else Status.OK
        channels -= {1} if offset == 3300 else set()
        log.append(
            channels, status, attachments=[attachments[offset]] * 2 if offset in attachments else []
        )
    expected = [
        (100, 9, 0),  # A carrier that was on when the first table was loaded.
        (700, 30, 700),
        (1500, 20, 1500),
        (1502, 20, 1502),
        (2510, 5, 0),  # Its licence expired during an outage.
        (3000, 1, 0),
        (3301, 1, 3301),  # The late duplicate of the first table restored nothing.
    ]
    for seed in (1, 2):
        (tmp_path / str(seed)).mkdir()
        reader = build_index(log, tmp_path / str(seed), seed)
        found, cursor = [], (0, 0)
        while cursor:
            encoded = alerts.read_alerts(reader, range(first_frame, log.end_frame), cursor, seed)
            page = msgspec.json.decode(encoded, type=api.AlertPage)
            found += page.alerts
            cursor = page.next_cursor and parse_key(page.next_cursor)
        assert [(item.id, item.emission_id) for item in found] == [
            (f"{first_frame + offset}-{channel}", f"{first_frame + start}-{channel}")
            for offset, channel, start in expected
        ]
        assert found[1].unlicensed_channels == [30, 31]


def test_index_of_another_log_is_detected(tmp_path):
    logs = MemoryLog(create_configuration()), MemoryLog(create_configuration())
    for channel, log in enumerate(logs):
        log.append([channel])
    build_index(logs[0], tmp_path)
    with pytest.raises(CorruptIndexError, match="differs from the log"):
        build_index(logs[1], tmp_path)
