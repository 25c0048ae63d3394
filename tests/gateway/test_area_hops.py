"""Whether a transmission outside its licence's area is a hop depends on its whole length."""

from collections import Counter
from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from msgspec.structs import astuple

from spectrum_watch import api
from spectrum_watch.gateway.errors import CorruptIndexError
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.database import encode_blob, open_writer
from spectrum_watch.gateway.history.incidents import find_incident
from spectrum_watch.gateway.history.incidents.tracker import read_head
from spectrum_watch.gateway.history.indexer import load_position
from spectrum_watch.gateway.history.licences import prepare_licences
from spectrum_watch.gateway.routes.licences import _choose_grouping
from spectrum_watch.protocol.levels import LevelReport, Segment, encode_report
from spectrum_watch.protocol.session import PACKAGE_VERSION
from tests.gateway.mock_cluster import MemoryLog, create_configuration
from tests.gateway.test_history import build_index, create_reader
from tests.gateway.test_licence_areas import LOCAL
from tests.gateway.test_origins import OTHER_SITE, create_segment, locate_receivers
from tests.gateway.test_recovery_order import list_alerts, list_incidents

CHANNEL = 5
REGISTER = b"id,low (MHz),high (MHz),latitude,longitude,radius (km)\n1,105,106,0.7,0.7,5\n"
REPORT_DELAY_FRAMES = 40


def create_log(offsets, located_windows, *, is_legacy=False, tracked_offset=0):
    """An unlicensed hopper, and a violator on `CHANNEL`. A window has 100 frames."""
    log = MemoryLog(locate_receivers(create_configuration()))
    reader, choices = create_reader(log, None), api.RegisterChoices()
    attachments, _ = prepare_licences(reader, REGISTER, choices, [], "", b"")
    log.append(attachments=[encode_attachment(licences=[LOCAL])] if is_legacy else attachments)
    first_frame, reports = log.end_frame, {}
    for start in range(0, 600, 100):
        if listed := [
            item - start for item in offsets if 0 <= item - start < 100 and item >= tracked_offset
        ]:
            extent = CHANNEL, max(offsets[0], tracked_offset) - start, listed[-1] + 1
            is_located = start // 100 in located_windows
            segment = create_segment(*extent, OTHER_SITE) if is_located else Segment(*extent, 1, [])
            report = LevelReport(first_frame + start, b"\xff" * 5, [segment])
            reports[start + 100 + REPORT_DELAY_FRAMES] = encode_report(report)
    for offset in range(800):
        hop = [10 + offset // 10 % 50] * (offset % 10 == 0 and offset < 700)
        log.append(hop + [CHANNEL] * (offset in offsets), levels=reports.get(offset, b""))
    return log


def find_area_incident(log, directory, seed=0):
    reader = build_index(log, directory, seed)
    alerts, incidents = list_alerts(reader), list_incidents(reader)
    found = {item["id"]: find_incident(reader, f"alert-{item['id']}", 0) for item in alerts}
    counts = Counter(item.id for item in found.values())
    (alert_id,) = [item["id"] for item in alerts if item["outside_licence_area"]]
    return found[alert_id], all(item["alert_count"] == counts[item["id"]] > 0 for item in incidents)


@pytest.mark.parametrize("period", [1, 3], ids=["carrier", "slots"])
@pytest.mark.parametrize(
    ("offsets", "located_windows"),
    [(range(190, 400), {1, 3}), (range(190, 290), {1}), (range(110, 210), {2})],
    ids=["unlocated middle", "located start", "located end"],
)
def test_brief_part_of_a_long_transmission_is_no_hop(tmp_path, offsets, located_windows, period):
    log = create_log(offsets[::period], located_windows)
    incident, has_exact_counts = find_area_incident(log, tmp_path, period)
    assert (incident.first_channel, incident.hop_channel_count) == (CHANNEL, 0)
    assert incident.outside_licence_area and has_exact_counts


@pytest.mark.parametrize("offsets", [range(150, 160), range(190, 200), range(180, 215)])
def test_brief_transmission_is_a_hop(tmp_path, offsets):
    incident, has_exact_counts = find_area_incident(create_log(offsets, {1, 2}), tmp_path)
    assert incident.hop_channel_count and has_exact_counts


def test_alert_names_its_emission_although_the_coordinator_did_not_see_its_start(tmp_path):
    log = create_log(range(10, 700), {1}, tracked_offset=120)
    (alert,) = [
        item for item in list_alerts(build_index(log, tmp_path)) if item["first_channel"] == 5
    ]
    assert alert["emission_id"] == f"{log.records[1 + 10].frame}-{CHANNEL}"


@pytest.mark.parametrize("is_legacy", [False, True])
def test_index_is_rebuilt_if_release_1_0_0_has_grouped_under_a_later_table(tmp_path, is_legacy):
    reader = build_index(create_log(range(190, 400), {1, 3}, is_legacy=is_legacy), tmp_path)
    with open_writer(tmp_path) as database:
        load_position(reader, database)
        old_head = astuple(read_head(database))[:4]
        database.execute("UPDATE incident_head SET data = ?", (encode_blob(old_head),))
        with nullcontext() if is_legacy else pytest.raises(CorruptIndexError):
            load_position(reader, database)


@pytest.mark.parametrize(("version", "expected"), [(PACKAGE_VERSION, 3), ("0.9.0", 1)])
def test_table_keeps_the_earlier_rules_during_a_rolling_upgrade(version, expected):
    gateway, versions = Mock(), {"0.8.0": {"receiver": ((0, 9),)}, version: {"gateway": ((1, 1),)}}
    gateway.log.follower.get_fleet_status.return_value.versions = versions
    assert _choose_grouping(gateway) == expected


def test_table_of_release_1_0_0_keeps_the_ids_of_that_release(tmp_path):
    log = create_log(range(190, 400), {1, 3}, is_legacy=True)
    ids = [item["id"] for item in list_incidents(build_index(log, tmp_path))]
    assert f"{log.records[1 + 300].frame}-{CHANNEL}" in ids
