"""An index that is pruned, or starts from a snapshot, answers as one of the whole log does."""

import json
import sqlite3
from contextlib import closing
from dataclasses import replace
from random import Random

import pytest

from spectrum_watch import api
from spectrum_watch.gateway.errors import CorruptIndexError, TruncatedError
from spectrum_watch.gateway.exports import generate_maps_part
from spectrum_watch.gateway.history import (
    alerts,
    emissions,
    indexer,
    occupancy,
    receivers,
    recovered,
    waterfall,
)
from spectrum_watch.gateway.history.archived import open_with_archive
from spectrum_watch.gateway.history.changes import encode_attachment, read_changes
from spectrum_watch.gateway.history.database import FILE_NAME, open_writer, verify_index
from spectrum_watch.gateway.history.incidents import find_incident, list_undelivered
from spectrum_watch.gateway.history.levels import LevelExtent, OriginSearch
from spectrum_watch.gateway.retention_jobs import create_snapshot
from spectrum_watch.protocol import cuts
from tests.gateway import test_incident_properties as properties
from tests.gateway.test_area_claims import CHANNEL, create_measured_log, draw_offsets
from tests.gateway.test_history import build_index, create_reader
from tests.gateway.test_incident_rules import add_frames
from tests.gateway.test_licence_areas import compute_codes
from tests.gateway.test_origins import LICENSED_SITE, OTHER_SITE
from tests.gateway.test_recovery_order import FIRST_FRAME, RecoveringLog, list_incidents

PART_BYTES = 4096
CHANNELS = range(64)


def create_truncated_reader(log, directory):
    """Return a reader that lacks the records before the log's cut."""

    def read_segment(frame, _):
        if frame < (cut := cuts.find_cut(log.encoded)).start_frame:
            raise TruncatedError(frame, cut.oldest_frame)
        return log.read_segment(frame)

    directory.mkdir(exist_ok=True)
    reader = create_reader(log, directory)
    return replace(reader, read_segment=read_segment, get_cut=lambda: cuts.find_cut(log.encoded))


def update_index(reader):
    with open_writer(reader.data_directory) as database:
        position = indexer.load_position(reader, database)
        while position.end_frame < reader.get_end_frame():
            position = indexer.index_batch(reader, database, position, reader.get_end_frame())
        for _ in range(3):
            indexer.prune_batch(reader, database, position)
    verify_index(reader)
    return reader


def append_order(log, frame):
    log.append(
        attachments=[encode_attachment(truncation=api.TruncationOrder(frame, 0, frame, "0" * 64))]
    )


def truncate_log(log, reader, frame, migration=None):
    """Take a gateway's steps, and return the first frame that the holders keep."""
    append_order(log, frame)
    *_, snapshot = create_snapshot(update_index(reader), frame, log.end_frame, migration)
    data, part_frames = snapshot.path.read_bytes(), []
    for number, offset in enumerate(range(0, len(data), PART_BYTES)):
        part = cuts.SnapshotPart(snapshot.hash, number, data[offset : offset + PART_BYTES])
        part_frames.append(log.append(attachments=[cuts.encode_truncation_item(part)]).frame)
    cut = cuts.Cut(snapshot.start_frame, frame, snapshot.hash, tuple(part_frames))
    log.append(attachments=[cuts.encode_truncation_item(cut)])
    update_index(reader)
    return snapshot.start_frame


def collect_answers(reader, frame):
    frames = range(frame, reader.get_end_frame())
    first_row_frame = frame + -frame % 100
    rows = range(first_row_frame, frames.stop)
    return {
        "incidents": list_incidents(reader, limit=10_000),
        "webhook": list_undelivered(reader, (0, 0), 10_000),
        "changes": read_changes(reader, frames.stop, all_kinds=True),
        "alerts": alerts.read_alerts(reader, frames, None, 10_000),
        "emissions": emissions.read_emissions(reader, frames, CHANNELS, 1, None, 10_000),
        "occupancy": occupancy.read_occupancy(reader, frames, CHANNELS, 1),
        "receiver": receivers.read_receiver_history(reader, 3, frames, 1000, True),
        "recovered": recovered.read_page(reader, frames, 10_000),
        "waterfall": waterfall.read_waterfall(reader, rows, CHANNELS, 2048, 64, frames.stop),
    }


def check_answers(log, pruned, frame, tmp_path):
    whole_directory = tmp_path / "whole"
    whole_directory.mkdir(exist_ok=True)
    whole = replace(build_index(log, whole_directory), get_cut=pruned.get_cut)
    expected = collect_answers(whole, frame)
    installed = create_truncated_reader(log, tmp_path / f"installed-{log.end_frame}")
    for reader in pruned, installed:
        assert collect_answers(update_index(reader), frame) == expected
    return whole


@pytest.mark.parametrize("seed", range(6))
def test_repeated_cuts_change_no_answer_despite_outages_and_actions(
    tmp_path, tmp_path_factory, monkeypatch, seed
):
    monkeypatch.setattr(properties, "FRAME_COUNT", 4600)
    monkeypatch.setattr(properties, "LAST_OUTAGE_INDEX", 4100)
    monkeypatch.setattr(properties, "LAST_RECOVERY_INDEX", 4400)
    monkeypatch.setattr(
        properties.Twins, "poll_gateway", poll_rarely(properties.Twins.poll_gateway)
    )
    log = properties.Twins(seed, (100, 1000)[seed % 2], True, tmp_path_factory.mktemp).log
    reader, generator = create_truncated_reader(log, tmp_path / "pruned"), Random(seed)
    for offset in *sorted(generator.sample(range(1000, 4600), 2)), 4600:
        start_frame = truncate_log(log, reader, FIRST_FRAME + offset)
        for incident in generator.sample(list_incidents(reader, limit=10_000), 10):
            action = incident["id"], api.IncidentAction("acknowledge", "later")
            log.append(attachments=[encode_attachment(incident_action=action)])
        add_frames(log, 30, [7, 20])
        whole = check_answers(log, reader, FIRST_FRAME + offset, tmp_path)
    assert start_frame > FIRST_FRAME + 2000
    archive_reader = replace(reader, read_segment=whole.read_segment)
    frames = range(FIRST_FRAME + 500, FIRST_FRAME + 4500)
    exported, expected = (
        b"".join(generate_maps_part(item, frames, frames, name="jsonl", use_recovered=True))
        for item in (archive_reader, whole)
    )
    assert exported == expected


def poll_rarely(poll_gateway):
    return lambda twins: poll_gateway(twins) if twins.generator.random() < 0.3 else ([], [])


@pytest.mark.parametrize("seed", range(6))
def test_cut_changes_no_area_incident_and_the_archive_has_the_positions(tmp_path, seed):
    generator = Random(seed)
    emitters = [
        (compute_codes(site, seed), draw_offsets(generator, 6000, 1500) | set(range(100, 500)))
        for site in (OTHER_SITE, LICENSED_SITE)[: 1 + seed % 2]
    ]
    log = create_measured_log(emitters, draw_offsets(generator, 5000, 300), 8000)
    reader = create_truncated_reader(log, tmp_path / "pruned")
    first_frame = log.configuration.first_frame
    frame = first_frame + generator.randrange(4000, 6000)
    assert truncate_log(log, reader, frame) > first_frame + 500
    whole = check_answers(log, reader, frame, tmp_path)
    extent, origins = LevelExtent([CHANNEL], range(first_frame, first_frame + 500)), []
    for item in replace(reader, read_segment=whole.read_segment), whole:
        with open_with_archive(item, extent.frames, has_levels=True) as database:
            origins.append(OriginSearch(item, database, uses_archive=True).find_origin(extent))
    assert origins[0] == origins[1] and origins[0].receivers


def create_carrier_log(frame_count):
    log = RecoveringLog()
    add_frames(log, frame_count, [9])
    return log


def count_rows(reader):
    with closing(sqlite3.connect(reader.data_directory / FILE_NAME)) as database:
        tables = database.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall()
        return {
            name: database.execute(f"SELECT count(*) FROM {name}").fetchone()[0]
            for (name,) in tables
        }


def test_index_of_an_endless_incident_stops_growing(tmp_path):
    log = create_carrier_log(0)
    reader, row_counts = create_truncated_reader(log, tmp_path), []
    for _ in range(4):
        add_frames(log, 6000 - len(log.records) % 6000, [9])
        truncate_log(log, reader, log.end_frame - 1000)
        row_counts.append(count_rows(reader))
    for table in row_counts[0].keys() - {"changes", "cells", "strips", "incident_channels"}:
        assert row_counts[-1][table] <= row_counts[1][table] + 1, table
    assert row_counts[-1]["cells"] < 1.2 * row_counts[1]["cells"]
    (incident,) = list_incidents(reader)
    assert incident["active_frame_count"] == sum(9 in record.channels for record in log.records)


def test_action_that_regroups_an_old_hop_keeps_its_records(tmp_path):
    log = RecoveringLog(1000)
    add_frames(log, 1500)
    for index in range(40):
        add_frames(log, 1, [20 + index], is_outage=index not in (15, 30))
    add_frames(log, 10)
    reader = update_index(create_truncated_reader(log, tmp_path / "pruned"))
    _, hop = list_incidents(reader)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 3000)
    assert find_incident(update_index(reader), hop["id"], log.end_frame).hop_channel_count
    action = hop["id"], api.IncidentAction("acknowledge")
    add_frames(log, 1, attachments=[encode_attachment(incident_action=action)])
    frame = log.end_frame - 100
    assert FIRST_FRAME < truncate_log(log, reader, frame) <= hop["start_frame"]
    check_answers(log, reader, frame, tmp_path)


def test_query_before_the_cut_fails_instead_of_counting_nothing(tmp_path):
    log = create_carrier_log(4000)
    reader = create_truncated_reader(log, tmp_path)
    truncate_log(log, reader, FIRST_FRAME + 3500)
    frames = range(FIRST_FRAME + 100, FIRST_FRAME + 700)  # Whole cells, so it reads no record.
    with pytest.raises(TruncatedError):
        occupancy.read_occupancy(reader, frames, CHANNELS, 1)
    with pytest.raises(TruncatedError):
        alerts.read_alert_events(reader, (frames.start, 0), frames.stop)
    assert json.loads(read_changes(reader, log.end_frame))["changes"][0]["licence_count"] == 0


def test_index_behind_the_cut_is_replaced(tmp_path):
    log = create_carrier_log(100)
    stale = update_index(create_truncated_reader(log, tmp_path / "stale"))
    add_frames(log, 4000, [9])
    truncate_log(log, create_truncated_reader(log, tmp_path / "current"), FIRST_FRAME + 3500)
    with pytest.raises(CorruptIndexError, match="snapshot"):
        update_index(stale)
