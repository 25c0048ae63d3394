"""A gateway that is partitioned, frozen in part, or given a repeated request."""

import os
import signal

import httpx
import pytest

from spectrum_watch.api import CHANGE_ID_HEADER
from spectrum_watch.gateway.tail import TAIL_RECORD_COUNT
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import ADMIN_TOKEN, FIRST_FRAME, READ_TOKEN, MockCluster, wait_until
from tests.gateway.test_http import ADMIN, LICENCES, create_client, list_children


@pytest.fixture
def mock(tmp_path):
    with MockCluster(tmp_path) as mock:
        mock.log.append([3])
        mock.start_gateways(0)
        yield mock


@pytest.fixture
def client(mock):
    with create_client(mock.urls[0]) as client:
        yield client


def isolate_gateway(mock, client):
    mock.holders[0].has_leader = False
    for peer in mock.coordinator, *mock.holders[1:]:
        peer.is_frozen = True
    wait_until(lambda: client.get("/readyz").status_code == 503)


def test_gateway_in_a_minority_serves_only_saved_history(mock, client):
    isolate_gateway(mock, client)
    for name in "licences", "incidents", "changes", "alerts", "exports/csv", "recovered-maps":
        assert client.get(f"/v1/{name}").status_code == 503
    assert not any(client.get(f"/v1/{name}").json()["serving"] for name in ("status", "fleet"))
    assert wait_until(lambda: client.get(f"/v1/exports/csv?to_frame={FIRST_FRAME + 1}").is_success)


def test_change_repeated_at_another_gateway_is_found_in_the_log(mock, client):
    headers = ADMIN | {CHANGE_ID_HEADER: f"{FIRST_FRAME}-key"}
    requests = [
        ("PUT", "/v1/licences", LICENCES),
        ("PUT", "/v1/incident-settings", '{"hold_s": 5}'),
        ("POST", "/v1/roster", '{"action": "quarantine", "receiver_ids": [1]}'),
        ("POST", "/v1/roster", '{"action": "release", "receiver_ids": [1]}'),
    ]

    def send_requests(client):
        return [
            client.request(method, path, content=body, headers=headers).raise_for_status().json()
            for method, path, body in requests
        ]

    answers = send_requests(client)
    for _ in range(2 * TAIL_RECORD_COUNT):
        mock.log.append([3])
    mock.start_gateways(1)
    with create_client(mock.urls[1]) as other_client:
        assert send_requests(other_client) == answers
    assert len(mock.coordinator.changes) == len(requests)


def test_frozen_workers_are_replaced(mock, client):
    client.get("/v1/maps").raise_for_status()
    for pid in list_children(mock.gateways[0]):
        os.kill(int(pid), signal.SIGSTOP)
    assert wait_until(lambda: client.get("/v1/maps").is_success, 90)


def test_revoked_token_loses_its_stream(mock, client):
    def open_stream(token):
        headers = {"host": "example.org", "authorization": f"Bearer {token}"}
        return client.stream("GET", "/v1/maps/stream", headers=headers)

    with open_stream(READ_TOKEN) as revoked, open_stream(ADMIN_TOKEN) as retained:
        mock.cluster.get_token_path("read").write_text("")
        with pytest.raises((httpx.RemoteProtocolError, httpx.ReadError)):
            next(revoked.iter_lines())
        frame = mock.log.append([3]).frame
        assert next(retained.iter_lines()) == f"id: {frame}"


@pytest.mark.parametrize("name", ["alerts", "recovered-maps"])
def test_event_source_gets_its_position_in_an_event_with_data(client, name):
    with client.stream(
        "GET", f"/v1/{name}/stream", headers={"accept": "text/event-stream"}
    ) as body:
        lines = body.iter_lines()
        assert next(lines).startswith(f"id: {FIRST_FRAME}-")
        assert [next(lines), next(lines)] == ["event: position", "data:{}"]


def test_gateway_in_a_minority_omits_no_recovered_map(mock, client):
    frame = mock.log.end_frame
    mock.log.append(status=Status.INSUFFICIENT, unrecovered=((frame, frame + 1),))
    paths = [f"/v1/{name}?to_frame={frame + 1}" for name in ("exports/csv", "alerts", "occupancy")]
    wait_until(lambda: client.get(paths[0]).is_success)
    isolate_gateway(mock, client)
    assert [client.get(path).status_code for path in paths] == [503] * len(paths)
