"""What later site changes and cuts do to positions, and what positions do to cuts."""

import json

import pytest
from msgspec import msgpack

from spectrum_watch import api
from spectrum_watch.gateway.history import alerts
from spectrum_watch.gateway.history.changes import Attachment, encode_attachment
from spectrum_watch.gateway.history.database import compress
from spectrum_watch.gateway.history.incidents import find_incident
from spectrum_watch.gateway.history.levels import read_origin
from spectrum_watch.protocol.levels import MAX_GAP_FRAME_COUNT
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import FIRST_FRAME
from tests.gateway.test_history import build_index
from tests.gateway.test_licence_areas import LOCAL, NATIONAL, add_window, create_log
from tests.gateway.test_origins import LOCATIONS
from tests.gateway.test_recovery_order import list_alerts, list_incidents
from tests.gateway.test_snapshots import (
    append_order,
    check_answers,
    create_truncated_reader,
    truncate_log,
    update_index,
)


def add_carrier_window(log):
    add_window(log, range(101), [(FIRST_FRAME + 1 - log.end_frame, 100)])


@pytest.mark.parametrize("delay_count", [0, 1, 4])
def test_site_change_after_an_interval_does_not_move_its_position(tmp_path, delay_count):
    log = create_log()
    add_carrier_window(log)
    frames = range(FIRST_FRAME, log.end_frame)
    expected = json.loads(read_origin(build_index(log, tmp_path), frames, range(64)))["position"]
    for _ in range(delay_count):
        add_carrier_window(log)
    entries = [
        api.SiteEntry(number, latitude=latitude, longitude=longitude + 0.5)
        for number, (latitude, longitude, _) in enumerate(LOCATIONS)
    ]
    log.append([5], attachments=[encode_attachment(site_change=api.SiteChange(entries))])
    for _ in range(6):
        add_carrier_window(log)
    reader = build_index(log, tmp_path)
    assert json.loads(read_origin(reader, frames, range(64)))["position"] == expected
    latest = json.loads(read_origin(reader, range(FIRST_FRAME, log.end_frame), range(64)))
    assert latest["position"]["longitude"] == pytest.approx(expected["longitude"] + 0.5, abs=0.01)


def test_interval_between_two_reports_uses_the_one_before_a_site_change(tmp_path):
    log = create_log()
    add_carrier_window(log)
    expected = read_origin(build_index(log, tmp_path), range(FIRST_FRAME, log.end_frame), range(64))
    frames = range(log.end_frame + 100, log.end_frame + 200)
    for _ in range(300):
        log.append([5])
    change = api.SiteChange([api.SiteEntry(0, latitude=9, longitude=9)])
    log.append([5], attachments=[encode_attachment(site_change=change)])
    add_carrier_window(log)
    assert read_origin(build_index(log, tmp_path), frames, range(64)) == expected


def test_order_during_an_outage_does_not_repeat_an_area_alert(tmp_path):
    log = create_log(LOCAL)
    add_carrier_window(log)
    log.append(status=Status.INSUFFICIENT, frame_count=3000)
    append_order(log, log.end_frame - 1)
    add_carrier_window(log)
    assert len(list_alerts(build_index(log, tmp_path))) == 1


def test_incident_before_a_cut_has_an_archived_position(tmp_path):
    log = create_log()
    add_carrier_window(log)
    for _ in range(6000):
        log.append()
    log.append([7])
    reader = create_truncated_reader(log, tmp_path)
    truncate_log(log, reader, log.end_frame - 100)
    origins = [find_incident(reader, item["id"], 0).origin for item in list_incidents(reader)]
    reasons = [(item.unknown_reason, item.is_archived) for item in origins]
    assert reasons == [(None, True), ("not_measured", False)]


def test_sighting_of_a_carrier_that_is_covered_now_does_not_hold_back_a_cut(tmp_path):
    log = create_log(LOCAL)
    add_carrier_window(log)
    log.append([5], attachments=[encode_attachment(licences=[NATIONAL])])
    for _ in range(80):
        add_carrier_window(log)
    reader, frame = create_truncated_reader(log, tmp_path / "pruned"), log.end_frame - 100
    assert truncate_log(log, reader, frame) > frame - 2500
    log.append([5], attachments=[encode_attachment(licences=[LOCAL])])
    add_carrier_window(log)
    check_answers(log, reader, frame, tmp_path)


@pytest.mark.parametrize(
    "fields",
    [{"channels": [5]}, {"status": Status.SATURATED}, {"offline_count": 38}],
    ids=["unmeasured", "jammed", "uncovered"],
)
def test_sighting_that_no_report_follows_holds_back_only_one_cut(tmp_path, fields):
    log = create_log(LOCAL)
    add_carrier_window(log)
    reader = create_truncated_reader(log, tmp_path / "pruned")
    for _ in range(2):
        for _ in range(4000):
            log.append(**fields)
        frame = log.end_frame - 100
        start_frame = truncate_log(log, reader, frame)
    assert start_frame > frame - 2500
    add_carrier_window(log)
    check_answers(log, reader, frame, tmp_path)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_carrier_without_reports_has_one_area_alert(tmp_path, is_truncated):
    log = create_log(LOCAL)
    add_carrier_window(log)
    reader = create_truncated_reader(log, tmp_path)
    for _ in range(4000):
        log.append([5])
    if is_truncated:
        truncate_log(log, reader, log.end_frame - 100)
    frame = log.end_frame
    add_carrier_window(log)
    page = alerts.read_alerts(update_index(reader), range(frame, log.end_frame), None, 10)
    assert json.loads(page)["alerts"] == []


def count_alerts(reader, frame):
    page = alerts.read_alerts(reader, range(frame, reader.get_end_frame()), None, 10)
    return len(json.loads(page)["alerts"])


@pytest.mark.parametrize("idle_count", [MAX_GAP_FRAME_COUNT, MAX_GAP_FRAME_COUNT + 1])
@pytest.mark.parametrize("idle_cut_index", range(3))
def test_carrier_without_reports_alerts_again_only_after_an_idle_time(
    tmp_path, idle_count, idle_cut_index
):
    """The idle maps span a block's start, and a cut removes them."""
    log = create_log(LOCAL)
    add_carrier_window(log)
    reader = create_truncated_reader(log, tmp_path / "pruned")
    for index in range(4):
        idle_frame = log.end_frame + 1500 - (log.end_frame + 1500) % 1000 - 2
        idle_frames = range(idle_frame, idle_frame + idle_count * (index == idle_cut_index))
        for frame in range(log.end_frame, log.end_frame + 4000):
            log.append([] if frame in idle_frames else [5])
        frame = log.end_frame - 100
        start_frame = truncate_log(log, reader, frame)
    assert start_frame > frame - 2500
    add_window(log, range(101), [(0, 100)])
    check_answers(log, reader, frame, tmp_path)
    assert count_alerts(reader, frame) == (idle_count > MAX_GAP_FRAME_COUNT)


def test_order_of_an_earlier_release_keeps_its_repeated_alert(tmp_path):
    log = create_log(LOCAL)
    add_carrier_window(log)
    for _ in range(4000):
        log.append([5])
    order = api.TruncationOrder(log.end_frame - 100, 0, log.end_frame - 100, "0" * 64)
    log.append([5], attachments=[compress(msgpack.encode(Attachment(6, b"1", truncation=order)))])
    add_carrier_window(log)
    assert count_alerts(build_index(log, tmp_path), FIRST_FRAME) == 2
