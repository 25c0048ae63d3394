"""Suppressions, hold times, pages and outages."""

import json

import pytest

from spectrum_watch import api
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.incidents import IncidentQuery, list_undelivered, read_incidents
from spectrum_watch.gateway.history.incidents.cursor import decode_cursor
from spectrum_watch.protocol.records import Status
from tests.gateway.test_history import build_index
from tests.gateway.test_recovery_order import (
    FIRST_FRAME,
    RecoveringLog,
    list_alerts,
    list_incidents,
)


@pytest.fixture
def log():
    return RecoveringLog()


def add_frames(log, count, channels=(), **options):
    for _ in range(count):
        log.add_frame(channels, **options)


def add_action(log, incident_id, name, channels=(), **options):
    action = incident_id, api.IncidentAction(name, **options)
    log.add_frame(channels, attachments=[encode_attachment(incident_action=action)])


def summarize_incidents(log, directory, **options):
    return [
        (item["start_frame"] - FIRST_FRAME, item["first_channel"], item["state"])
        for item in list_incidents(build_index(log, directory), **options)
    ]


def test_suppression_covers_only_its_channels(log, tmp_path):
    add_frames(log, 1, [10])
    add_action(log, f"{FIRST_FRAME + 1}-10", "suppress", duration_s=1000)
    add_frames(log, 1, range(8, 13))
    add_frames(log, 36)
    add_frames(log, 1, [8, 10])
    assert summarize_incidents(log, tmp_path) == [
        (1, 10, "suppressed"),
        (3, 8, "new"),
        (40, 8, "new"),
        (40, 10, "suppressed"),
    ]


@pytest.mark.parametrize("idle_count", [0, 30])
def test_carrier_that_outlasts_a_suppression_is_new_and_delivered(log, tmp_path, idle_count):
    add_frames(log, 1, [10])
    add_action(log, f"{FIRST_FRAME + 1}-10", "suppress", [10], duration_s=5)
    add_frames(log, idle_count)
    add_frames(log, 49 - idle_count, [10])
    assert {row[2] for row in summarize_incidents(log, tmp_path)} == {"suppressed"}
    position = log.end_frame, 0
    add_frames(log, 1, [10])
    ((_, incident),) = list_undelivered(build_index(log, tmp_path), position, 10)
    assert (incident.state, incident.ongoing, incident.suppressed_until) == ("new", True, None)


def test_reopened_incident_reaches_the_webhook(log, tmp_path):
    incident_id = f"{FIRST_FRAME + 1}-10"
    add_frames(log, 1, [10, 20])
    add_action(log, incident_id, "suppress")
    ((position, _),) = list_undelivered(build_index(log, tmp_path), (0, 0), 10)
    add_action(log, incident_id, "reopen")
    ((_, incident),) = list_undelivered(build_index(log, tmp_path), position, 10)
    assert incident.id == incident_id


def test_shorter_hold_time_applies_to_an_ongoing_incident(log, tmp_path):
    add_frames(log, 1, [10])
    log.add_frame(
        [10], attachments=[encode_attachment(incident_settings=api.IncidentSettings(0.2))]
    )
    add_frames(log, 5)
    add_frames(log, 1, [10])
    assert summarize_incidents(log, tmp_path) == [(1, 10, "new"), (8, 10, "new")]


@pytest.mark.parametrize("is_descending", [False, True])
@pytest.mark.parametrize("sort", ["start", "end", "duration", "alerts"])
def test_pages_list_each_incident_once_while_the_order_changes(log, tmp_path, sort, is_descending):
    ended, ongoing = range(0, 10, 2), range(20, 34, 2)
    add_frames(log, 2, ended)
    add_frames(log, 30)
    add_frames(log, 1, ongoing)
    channels, cursor, options = [], None, {"sort": sort, "is_descending": is_descending, "limit": 2}
    for index in range(6):
        query = IncidentQuery(
            range(FIRST_FRAME, log.end_frame), range(64), cursor=cursor, **options
        )
        page = json.loads(read_incidents(build_index(log, tmp_path), query))
        channels += [item["first_channel"] for item in page["incidents"]]
        cursor = page["next_cursor"]
        add_frames(log, 1)
        add_frames(log, 1, ongoing[index % 3 :: 3])
    assert (sorted(channels), cursor) == ([*ended, *ongoing], None)


@pytest.mark.parametrize("is_descending", [False, True])
@pytest.mark.parametrize("sort", ["start", "duration"])
@pytest.mark.parametrize("idle_count", [0, 30])
def test_pages_list_each_incident_once_across_a_recovery(
    log, tmp_path, idle_count, sort, is_descending
):
    for channels in [30], [20, 30], [10, 20, 30]:
        add_frames(log, 1, channels, is_outage=True)
    add_frames(log, 1, [10, 20, 30])
    add_frames(log, idle_count)
    options = {"sort": sort, "is_descending": is_descending}
    query = IncidentQuery(range(FIRST_FRAME, log.end_frame), range(64), limit=2, **options)
    page = json.loads(read_incidents(build_index(log, tmp_path), query))
    add_frames(log, 1, recovered=list(log.awaited))
    remaining = list_incidents(build_index(log, tmp_path), cursor=page["next_cursor"], **options)
    assert sorted(item["first_channel"] for item in page["incidents"] + remaining) == [10, 20, 30]


@pytest.mark.parametrize(
    ("name", "duration_s", "later_state"),
    [("suppress", 2000, "suppressed"), ("reopen", None, "new")],
)
def test_recovered_burst_has_the_suppression_of_its_frame(
    log, tmp_path, name, duration_s, later_state
):
    add_frames(log, 1, [10])
    for action in ("suppress", 1000), (name, duration_s):
        add_action(log, f"{FIRST_FRAME + 1}-10", action[0], duration_s=action[1])
        add_frames(log, 30)
        add_frames(log, 1, [10], is_outage=True)
    add_frames(log, 1, recovered=list(log.awaited))
    states = [row[2] for row in summarize_incidents(log, tmp_path)]
    assert states == [later_state, "suppressed", later_state]


@pytest.mark.parametrize("change_offset", [5, 14, 25, 40])
@pytest.mark.parametrize("hold_s", [0.5, 6])
@pytest.mark.parametrize("burst_offset", [12, 30])
def test_hold_change_groups_recovered_maps_like_live_ones(
    tmp_path_factory, burst_offset, hold_s, change_offset
):
    results, attachment = [], encode_attachment(incident_settings=api.IncidentSettings(hold_s))
    for outage in range(0), range(35), range(1, 35), range(1, 12):
        log = RecoveringLog()
        for offset in range(45):
            channels = [10] * (offset in (0, 1, burst_offset))
            log.add_frame(
                channels, offset in outage, attachments=[attachment] * (offset == change_offset)
            )
        add_frames(log, 1, recovered=list(log.awaited))
        results.append(summarize_incidents(log, tmp_path_factory.mktemp("index")))
    assert results[1:] == results[:1] * 3


def test_recovered_frame_counts_once_for_all_channels_of_an_incident(log, tmp_path):
    add_frames(log, 1, [10, 11])
    add_frames(log, 1, [10])
    add_frames(log, 8, [10, 11], is_outage=True)
    add_frames(log, 1, [10, 11])
    add_frames(log, 1, recovered=list(log.awaited))
    (incident,) = list_incidents(build_index(log, tmp_path))
    assert incident["active_frame_count"] == 11


def test_merged_incident_counts_each_live_map_once(log, tmp_path):
    add_frames(log, 2, [10, 11], is_outage=True)
    add_frames(log, 1)
    add_frames(log, 2, [10])
    add_frames(log, 5, [10, 11])
    add_frames(log, 3, [11])
    add_frames(log, 1, recovered=list(log.awaited))
    (incident,) = list_incidents(build_index(log, tmp_path))
    assert incident["active_frame_count"] == 12


def add_bursts(log, burst_count):
    for _ in range(burst_count):
        add_frames(log, 1, [10])
        add_frames(log, 30)


@pytest.mark.parametrize("is_descending", [False, True])
@pytest.mark.parametrize("sort", ["start", "duration"])
def test_cursor_is_bounded_while_an_outage_awaits_recovery(log, tmp_path, sort, is_descending):
    add_bursts(log, 3)
    add_frames(log, 1, is_outage=True)
    add_bursts(log, 14)
    add_frames(log, 1, [20])
    frames, ids, cursor = range(FIRST_FRAME, log.end_frame), [], None
    for _ in range(6):
        query = IncidentQuery(
            frames, range(64), sort=sort, is_descending=is_descending, cursor=cursor, limit=3
        )
        page = json.loads(read_incidents(build_index(log, tmp_path), query))
        ids += [item["id"] for item in page["incidents"]]
        if cursor := page["next_cursor"]:
            assert len(decode_cursor(cursor).listed_keys) <= 4
        add_frames(log, 1, [20])
    assert (len(ids), len(set(ids)), cursor) == (18, 18, None)


@pytest.mark.parametrize(("sort", "is_descending"), [("start", True), ("duration", False)])
def test_long_list_has_each_incident_once_across_a_recovery(
    log, tmp_path_factory, sort, is_descending
):
    """Recovery moves 1,500 ended incidents. The second page comes from another gateway."""
    channels = range(0, 60, 2)
    for _ in range(50):
        add_frames(log, 1, channels[::2], is_outage=True)
        add_frames(log, 1, channels)
        add_frames(log, 22)
    options = {"sort": sort, "is_descending": is_descending}
    query = IncidentQuery(range(FIRST_FRAME, log.end_frame), range(64), limit=1210, **options)
    page = json.loads(read_incidents(build_index(log, tmp_path_factory.mktemp("index")), query))
    add_frames(log, 1, recovered=list(log.awaited))
    reader = build_index(log, tmp_path_factory.mktemp("index"), seed=1)
    remaining = list_incidents(reader, cursor=page["next_cursor"], **options)
    ids = [item["id"] for item in page["incidents"] + remaining]
    assert len(ids) == len(set(ids)) == page["total_count"] == 1500


def test_malformed_cursor_is_refused(log, tmp_path):
    with pytest.raises(InputError, match="next_cursor"):
        summarize_incidents(log, tmp_path, cursor="12-3")


def test_past_interval_omits_an_incident_that_began_later(log, tmp_path):
    add_frames(log, 5, [10])
    add_frames(log, 5, [10, 20])
    frames = range(FIRST_FRAME, FIRST_FRAME + 6)
    assert summarize_incidents(log, tmp_path, frames=frames) == [(1, 10, "new")]


def test_hopper_matches_only_its_channels_and_counts_each_alert_once(log, tmp_path):
    for index in range(40):
        add_frames(log, 1, [10 + index % 25 * 2, *{0: [3], 15: [2, 3]}.get(index, [])])
    add_frames(log, 10)
    reader = build_index(log, tmp_path)
    counts = [len(list_incidents(reader, channels=range(item, item + 1))) for item in (40, 41)]
    assert counts == [1, 0]
    assert sum(item["alert_count"] for item in list_incidents(reader)) == len(list_alerts(reader))


@pytest.mark.parametrize("end_index", [160, 161])
def test_unordered_hops_join_the_hopping_incident(log, tmp_path, end_index):
    for index in range(200):
        add_frames(log, 1, [index // 2 % 60], is_outage=40 <= index < end_index)
        add_frames(log, index == 39)
    frames = list(log.awaited)
    for index in range(0, len(frames), 3):
        add_frames(log, 1, recovered=frames[index + 1 : index + 3])
        add_frames(log, 1, recovered=frames[index : index + 1])
    incidents = list_incidents(build_index(log, tmp_path))
    assert [item["alert_count"] for item in incidents] == [1] * 8 + [92]


def test_alert_does_not_wait_for_a_frame_that_is_never_recovered(log, tmp_path):
    add_frames(log, 2, is_outage=True)
    add_frames(log, 1, [10], is_outage=True)
    add_frames(log, 1, recovered=list(log.awaited)[1:])
    add_frames(log, 100)
    assert [item["frame"] for item in list_alerts(build_index(log, tmp_path))] == [FIRST_FRAME + 3]


def test_emission_alerts_once_across_an_outage_and_saturated_maps(log, tmp_path):
    add_frames(log, 3, [10], is_outage=True)
    add_frames(log, 3, status=Status.SATURATED)
    add_frames(log, 3, [10])
    add_frames(log, 1, recovered=list(log.awaited))
    reader = build_index(log, tmp_path)
    assert [item["start_frame"] for item in list_incidents(reader)] == [FIRST_FRAME + 1]
    assert len(list_alerts(reader)) == 1


def test_hop_at_the_start_of_an_outage_ends_up_in_the_hopping_incident(log, tmp_path):
    for index in range(60):
        add_frames(log, 1, [index // 2], is_outage=41 <= index < 50)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    assert len(list_incidents(build_index(log, tmp_path))) == 9


@pytest.mark.parametrize("recovered_count", [2, 1])
def test_recovered_carrier_does_not_alert_again_when_its_region_returns(
    log, tmp_path, recovered_count
):
    add_frames(log, 2, [10], is_outage=True)
    maps = tuple(log.awaited.values())
    unrecovered = tuple((item.frame, item.end_frame) for item in maps[recovered_count:])
    log.append(offline_count=10, recovered=maps[:recovered_count], unrecovered=unrecovered)
    log.append([10], recovered=maps[recovered_count:])
    assert len(list_alerts(build_index(log, tmp_path))) == 1


def test_channel_does_not_alert_again_when_its_neighbour_loses_a_licence(log, tmp_path):
    for table in [api.Licence("1", "", 111e6, 112e6)], []:
        log.add_frame([10, 11], attachments=[encode_attachment(licences=table)])
    alerts = list_alerts(build_index(log, tmp_path))
    assert [item["unlicensed_channels"] for item in alerts] == [[10], [11]]


@pytest.mark.parametrize(("listed_count", "expected"), [(3, "suppressed"), (25, "new")])
def test_split_incident_has_the_state_of_its_own_part(tmp_path, listed_count, expected):
    """The suppression ends 20 frames into the outage. A second carrier outlasts the outage."""
    log = RecoveringLog()
    add_frames(log, 3, [10])
    add_action(log, f"{FIRST_FRAME + 1}-10", "suppress", [10], duration_s=2)
    for count, channels in (listed_count, [10]), (60, []), (5, [10]):
        add_frames(log, count, channels, is_outage=True)
    add_frames(log, 3, [10])
    while log.awaited:
        add_frames(log, 1, [10], recovered=list(log.awaited)[:50])
    add_frames(log, 10, [10])
    incidents = sorted(summarize_incidents(log, tmp_path))
    assert [state for *_, state in incidents] == [expected, "new"]
