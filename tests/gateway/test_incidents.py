"""Incidents: grouping, queries, actions and the webhook."""

import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import msgspec
import pytest

from spectrum_watch import api
from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.history.alerts import read_alerts
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.incidents import IncidentQuery, list_undelivered, read_incidents
from spectrum_watch.gateway.webhook import read_webhook_url
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import (
    FIRST_FRAME,
    MemoryLog,
    MockCluster,
    create_configuration,
    create_record,
    wait_until,
)
from tests.gateway.test_history import build_index, create_reader
from tests.gateway.test_http import ADMIN, LICENCES, create_client, get_when_available
from tests.live_cluster import run_command

ALL_STATES = ("new", "acknowledged", "suppressed")
FRAMES = range(FIRST_FRAME, FIRST_FRAME + 6000)


@pytest.fixture(scope="module", params=[1, 2])
def reader(request, tmp_path_factory):
    """TDMA calls on channel 3, a carrier on 9, and bursts on 20 and 21 around an outage."""
    log = MemoryLog(create_configuration())
    suppression = f"{FRAMES[6]}-3", api.IncidentAction("suppress", duration_s=15)
    attachments = {
        0: [encode_attachment(licences=[])],
        700: [encode_attachment(incident_action=suppression)],
        5200: [encode_attachment(incident_settings=api.IncidentSettings(1))],
    }
    recovered = {4200: (2500, [9, 30]), 4201: (3900, [9, 20, 21])}
    while (offset := log.end_frame - FIRST_FRAME) < len(FRAMES):
        if offset == 2000:
            log.append(status=Status.INSUFFICIENT, frame_count=2000)
            continue
        is_call = offset in range(6, 601, 6) or offset in (1700, 5300, 5400, 5501)
        channels = [9] + [3] * is_call + [20] * (offset == 4100)
        maps = ()
        if offset in recovered:
            maps = (create_record(FRAMES[recovered[offset][0]], recovered[offset][1]),)
        log.append(channels, attachments=attachments.get(offset, ()), recovered=maps)
    return build_index(log, tmp_path_factory.mktemp("index"), request.param)


def list_incidents(reader, frames=FRAMES, **options):
    found, cursor = [], None
    while True:
        query = IncidentQuery(frames, range(64), cursor=cursor, limit=2, **options)
        page = msgspec.json.decode(read_incidents(reader, query), type=api.IncidentPage)
        found += page.incidents
        if (cursor := page.next_cursor) is None:
            assert page.total_count == len(found)
            return found


def test_alerts_within_the_hold_time_are_one_incident(reader):
    assert [
        (
            (item.first_channel, item.last_channel),
            (item.start_frame - FIRST_FRAME, item.end_frame - FIRST_FRAME),
            (item.alert_count, item.active_frame_count, item.state, item.recovered),
        )
        for item in list_incidents(reader, states=ALL_STATES, is_descending=False)
    ] == [
        ((9, 9), (0, 6000), (1, 4002, "new", True)),
        ((3, 3), (6, 601), (100, 100, "suppressed", False)),
        ((3, 3), (1700, 1701), (1, 1, "suppressed", False)),
        ((30, 30), (2500, 2501), (1, 1, "new", True)),
        ((20, 21), (3900, 4101), (2, 2, "new", True)),
        ((3, 3), (5300, 5401), (2, 2, "new", False)),
        ((3, 3), (5501, 5502), (1, 1, "new", False)),
    ]


@pytest.mark.parametrize(
    ("options", "expected_starts"),
    [
        ({}, [5501, 5300, 3900, 2500, 0]),
        ({"frames": FRAMES[2400:2600]}, [2500, 0]),
        ({"ongoing": True}, [0]),
        ({"sort": "duration", "min_frame_count": 2}, [0, 3900, 5300]),
        ({"sort": "score", "min_score": 12.1, "is_descending": False}, [3900, 2500]),
        ({"sort": "alerts", "states": ("suppressed",)}, [6, 1700]),
    ],
)
def test_filters_and_order(reader, options, expected_starts):
    starts = [item.start_frame - FIRST_FRAME for item in list_incidents(reader, **options)]
    assert starts == expected_starts


def create_log(licences=()):
    log = MemoryLog(create_configuration())
    log.append(attachments=[encode_attachment(licences=list(licences))])
    return log


def summarize_incidents(reader, log):
    found = list_incidents(reader, range(FIRST_FRAME, log.end_frame), states=ALL_STATES)
    return [
        (item.start_frame - FIRST_FRAME, item.first_channel, item.hop_channel_count, item.state)
        for item in reversed(found)
    ], found[::-1]


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("dwell_frames", [1, 10])
def test_a_hopper_is_one_incident_and_hides_no_carrier_or_call(tmp_path, seed, dwell_frames):
    """It visits channels 10 to 49, and is suppressed. Channel 30 then gets a carrier, 3 a call."""
    log, group_start = create_log(), 1 + 8 * dwell_frames
    action = f"{FIRST_FRAME + group_start}-18", api.IncidentAction("suppress", duration_s=60)
    for offset in range(1, 1000):
        channels = {10 + (offset - 1) // dwell_frames % 40} if offset <= 800 else set()
        channels |= {30} if offset in range(515, 600) else set()
        channels |= {3} if offset in range(600, 700, 6) else set()
        attachments = [encode_attachment(incident_action=action)] * (offset == 400)
        log.append(channels, attachments=attachments)
    rows, found = summarize_incidents(build_index(log, tmp_path, seed), log)
    assert rows == [
        *((1 + index * dwell_frames, 10 + index, 0, "new") for index in range(8)),
        (group_start, 18, 32, "suppressed"),
        (515, 30, 0, "new"),
        (600, 3, 0, "new"),
    ]
    assert [item.action for item in found[8].actions] == ["suppress"]
    assert (found[-1].alert_count, found[-1].active_frame_count) == (17, 17)
    query = range(FIRST_FRAME, log.end_frame), None, 10_000
    alerts = json.loads(read_alerts(create_reader(log, tmp_path), *query))["alerts"]
    assert sum(item.alert_count for item in found) == len(alerts)


def test_a_hop_beside_an_incident_does_not_widen_it(tmp_path):
    """A call on channel 3 restarts together with a hop on 2, and later with a carrier on 4."""
    log = create_log()
    for offset in range(1, 400):
        channels = {10 + offset % 40} | ({3} if offset % 6 == 1 else set())
        log.append(channels | ({2} if offset == 103 else {4} if offset >= 205 else set()))
    _, found = summarize_incidents(build_index(log, tmp_path), log)
    extents = [(item.first_channel, item.last_channel, item.hop_channel_count) for item in found]
    assert [item for item in extents if item[0] < 10] == [(3, 3, 0), (2, 49, 33), (4, 4, 0)]


def test_webhook_gets_an_incident_that_opens_after_a_later_one(tmp_path):
    """The carrier on 50 gets its incident after the later alert on 60 has got one."""
    log = create_log()
    outage = log.append(status=Status.INSUFFICIENT)
    for offset in range(1, 20):
        log.append([2 * offset] + [50] * (offset >= 10))
    log.append([50], recovered=(create_record(outage.frame, [60]),))
    key, delivered = (0, 0), []
    for _ in range(60):
        log.append([50])
        for position, item in list_undelivered(build_index(log, tmp_path), key, 100):
            key = position
            delivered.append(item.first_channel)
    assert delivered == [*range(2, 18, 2), 60, 50]


def test_hops_in_recovered_maps_are_grouped(tmp_path):
    log = create_log()
    outage = log.append(status=Status.INSUFFICIENT, frame_count=100)
    maps = [
        create_record(outage.frame + index, [index % 50, 60][: 1 + (index > 90)])
        for index in range(100)
    ]
    for index in range(120):
        unrecovered = ((outage.frame + 10 * index + 10, outage.end_frame),) * (index < 9)
        log.append(recovered=tuple(maps[10 * index :][:10]), unrecovered=unrecovered)
    rows, _ = summarize_incidents(build_index(log, tmp_path), log)
    assert rows[8:] == [(9, 8, 43, "new")]


def test_incident_ends_once_a_licence_covers_its_carrier(tmp_path):
    log, tables = create_log(), {100: [api.Licence("1", "", 109e6, 110e6)], 1500: []}
    for offset in range(1, 1600):
        attachments = [encode_attachment(licences=tables[offset])] if offset in tables else []
        log.append([9], attachments=attachments)
    _, found = summarize_incidents(build_index(log, tmp_path), log)
    extents = [(item.start_frame - FIRST_FRAME, item.duration_s, item.ongoing) for item in found]
    assert extents == [(1, 0.99, False), (1500, 1, True)]


@pytest.mark.parametrize("text", ["http://hooks.example/x", "hooks.example", "https://a https://b"])
def test_unusable_webhook_file_is_refused(tmp_path, text):
    (tmp_path / "tokens").mkdir()
    (tmp_path / "tokens/webhook").write_text(text)
    with pytest.raises(InputError, match="one https:// URL"):
        read_webhook_url(Cluster(tmp_path, create_configuration()))


@pytest.fixture
def webhook():
    """A server that answers with its `status`, and records the ids that it accepts."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            incident = json.loads(self.rfile.read(int(self.headers["content-length"])))
            if (status := server.status) == 204:
                server.accepted_ids.append(incident["id"])
            self.send_response_only(status)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.status, server.accepted_ids = 500, []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_state_and_delivery_survive_the_loss_of_a_gateway(tmp_path, webhook):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        (tmp_path / "tokens/webhook").write_text(f"http://127.0.0.1:{webhook.server_port}/x\n")
        mock.start_gateways(0)
        client.put("/v1/licences", content=LICENCES, headers=ADMIN).raise_for_status()
        first_id = f"{mock.log.append([5, 9]).frame}-9"
        wait_until(lambda: "HTTP status 500" in client.get("/v1/status").text)
        change_count, webhook.status = len(mock.coordinator.changes), 204
        wait_until(lambda: len(mock.coordinator.changes) > change_count)
        for incident_id, body, cause in (
            ("1-1", {"action": "acknowledge"}, "no incident"),
            (first_id, {"action": "annotate"}, "needs a note"),
            (first_id, {"action": "reopen", "duration_s": 5}, "applies to suppress"),
        ):
            response = client.post(f"/v1/incidents/{incident_id}/actions", json=body, headers=ADMIN)
            assert response.status_code == 400 and cause in response.json()["detail"]
        run_command("incidents", "acknowledge", first_id, "--note", "Müller <b>", "-C", tmp_path)

        mock.gateways[0].kill()
        second_id = f"{mock.log.append([20]).frame}-20"
        mock.start_gateways(1)
        with create_client(mock.urls[1]) as other:
            page = get_when_available(other, "/v1/incidents")
        assert [item["state"] for item in page["incidents"]] == ["new", "acknowledged"]
        (action,) = page["incidents"][1]["actions"]
        assert (action["author"], action["note"]) == ("note", "Müller <b>")
        wait_until(lambda: second_id in webhook.accepted_ids)
        assert webhook.accepted_ids == [first_id, second_id]
