"""Recovered maps, regional coverage and stale logs, through real gateway processes."""

import csv
import json
from itertools import islice

import pytest

from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster, create_record
from tests.gateway.test_http import ADMIN, LICENCES, create_client, get_when_available

OUTAGE = range(FIRST_FRAME + 100, FIRST_FRAME + 200)
OUTAGE_QUERY = {"from_frame": OUTAGE.start, "to_frame": OUTAGE.stop}
RECOVERY_ORDER = [*OUTAGE[:10], *OUTAGE[11:90], OUTAGE[10]]
PARTIAL = range(FIRST_FRAME + 300, FIRST_FRAME + 400)


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """Carrier 5 is licensed. Only the north hears carrier 7. Channel 9 bursts in the outage."""
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        mock.start_gateways(0)
        with create_client(mock.urls[0]) as client:
            client.put("/v1/licences", content=LICENCES, headers=ADMIN).raise_for_status()
        log, order = mock.log, iter(RECOVERY_ORDER)
        while log.end_frame < OUTAGE.start:
            log.append([5, 7])
        log.append(status=Status.INSUFFICIENT, frame_count=len(OUTAGE))
        while log.end_frame < FIRST_FRAME + 500:
            recovered = tuple(
                create_record(frame, [5, 7, 9] if frame in OUTAGE[40:45] else [5, 7])
                for frame in islice(order, 2)
            )
            is_partial = log.end_frame in PARTIAL
            log.append(
                [5] if is_partial else [5, 7],
                offline_count=10 * is_partial,
                recovered=recovered,
                unrecovered=((OUTAGE[95], OUTAGE.stop),),
            )
        yield mock


@pytest.fixture(scope="module")
def client(mock):
    with create_client(mock.urls[0]) as client:
        get_when_available(client, "/v1/occupancy", from_frame=mock.log.end_frame - 1)
        yield client


def read_lines(client, path, prefix, count, **arguments):
    with client.stream("GET", path, **arguments) as response:
        lines = (line for line in response.iter_lines() if line.startswith(prefix))
        return [line.removeprefix(prefix) for line in islice(lines, count)]


def test_pages_list_recovered_maps_by_frame_and_maps_are_unchanged(client, mock):
    maps, from_frame = [], 0
    while from_frame < mock.log.end_frame:
        page = get_when_available(client, "/v1/recovered-maps", from_frame=from_frame, limit=40)
        maps, from_frame = maps + page["maps"], page["next_frame"]
    assert [item["frame"] for item in maps] == list(OUTAGE[:90])
    assert (maps[10]["channels"], maps[10]["log_frame"]) == ([5, 7], OUTAGE.stop + 44)
    (carrier,) = get_when_available(client, "/v1/maps", from_frame=OUTAGE.stop + 44, limit=1)[
        "maps"
    ]
    assert maps[10]["hash"] == carrier["hash"]
    original = get_when_available(client, "/v1/maps", **OUTAGE_QUERY)["maps"]
    assert {item["status"] for item in original} == {"insufficient"}
    assert client.get("/v1/status").json()["awaiting_recovery_count"] == 5


def test_stream_follows_recovered_maps_in_log_order(client):
    headers = {"last-event-id": f"{OUTAGE.stop + 1}-0"}
    events = read_lines(client, "/v1/recovered-maps/stream", "data: ", 87, headers=headers)
    assert [json.loads(data)["frame"] for data in events] == RECOVERY_ORDER[3:]


def test_recovered_alert_comes_after_the_position_of_a_live_client(client, mock):
    with Subscriber(mock.urls[:1]) as subscriber:
        alert = next(subscriber.stream_alerts(OUTAGE.stop))
    assert (alert.frame, alert.unlicensed_channels) == (OUTAGE[40], [9])
    assert (alert.recovered, alert.log_frame) == (
        True,
        OUTAGE.stop + RECOVERY_ORDER.index(alert.frame) // 2,
    )
    for query, expected in (
        ({}, [f"{FIRST_FRAME + 1}-7", alert.id]),
        (OUTAGE_QUERY, [alert.id]),
        ({"from_frame": OUTAGE.stop}, [alert.id]),
    ):
        page = get_when_available(client, "/v1/alerts", **query)
        assert [item["id"] for item in page["alerts"]] == expected


def test_exports_use_recovered_maps_unless_told_not_to(client):
    rows = list(csv.DictReader(client.get("/v1/exports/csv", params=OUTAGE_QUERY).iter_lines()))
    assert [(int(row["frame"]), row["status"], bool(row["log_frame"])) for row in rows] == [
        (frame, "ok", True) if frame in OUTAGE[:90] else (frame, "insufficient", False)
        for frame in OUTAGE
    ]
    original = get_when_available(client, "/v1/maps", **OUTAGE_QUERY)["maps"]
    recovered = get_when_available(client, "/v1/recovered-maps", **OUTAGE_QUERY)["maps"]
    for flag, expected in ((True, recovered + original[90:]), (False, original)):
        response = client.get("/v1/exports/jsonl", params=OUTAGE_QUERY | {"recovered": flag})
        assert list(map(json.loads, response.iter_lines())) == expected


@pytest.mark.parametrize(
    ("channel", "frame", "expected"),
    [
        (9, OUTAGE[40], "active"),
        (9, OUTAGE[50], "idle"),
        (9, OUTAGE[95], "unknown"),
        (7, PARTIAL[50], "unknown"),
        (5, PARTIAL[50], "active"),
    ],
)
def test_activity_verdict(client, channel, frame, expected):
    query = {"frequency_hz": (100 + channel) * 1e6, "frame": frame}
    activity = get_when_available(client, "/v1/activity", **query)
    assert (activity["verdict"], activity["observation"]["stale_s"]) == (expected, None)


@pytest.mark.parametrize("channel", [5, 9])
def test_stale_log_does_not_describe_the_present(client, channel):
    activity = get_when_available(client, "/v1/activity", frequency_hz=(100 + channel) * 1e6)
    assert activity["verdict"] == "unknown" and activity["observation"]["stale_s"] > 60


def test_carrier_of_an_uncovered_region_is_one_emission_with_full_occupancy(client):
    query = {"first_channel": 7, "last_channel": 7, "from_frame": OUTAGE.start}
    (carrier,) = get_when_available(client, "/v1/emissions", **query)["emissions"]
    assert carrier["gap_frame_count"] == 10 + len(PARTIAL)
    report = get_when_available(client, "/v1/occupancy", **query)
    assert (report["band"]["occupancy"], report["band"]["coverage"]) == (1, 290 / 400)
    assert report["observation"] | {"stale_s": None} == {
        "frame_counts": {"ok": 390, "saturated": 0, "insufficient": 10},
        "recovered_count": 90,
        "awaiting_recovery_count": 5,
        "detection_limit_db": None,
        "partial_count": 100,
        "uncovered_regions": {"north": 100},
        "stale_s": None,
    }


def test_client_that_reconnects_before_its_first_alert_misses_none(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.start_gateways(0)
        client.put("/v1/licences", content=LICENCES, headers=ADMIN).raise_for_status()
        (position,) = read_lines(client, "/v1/alerts/stream", "id: ", 1)
        record = mock.log.append([0])
        get_when_available(client, "/v1/alerts", from_frame=record.frame)
        headers = {"last-event-id": position}
        (data,) = read_lines(client, "/v1/alerts/stream", "data: ", 1, headers=headers)
        assert json.loads(data)["id"] == f"{record.frame}-0"
