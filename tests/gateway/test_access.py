"""Which requests a running gateway serves."""

import ssl

import httpx
import pytest

from tests.gateway.mock_cluster import ADMIN_TOKEN, READ_TOKEN, MockCluster

ROSTER_CHANGE = {"action": "quarantine", "receiver_ids": [3]}


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("cluster"), tls=True) as mock:
        mock.log.append([3])
        mock.start_gateways(0)
        yield mock


@pytest.fixture
def client(mock):
    context = ssl.create_default_context(cafile=mock.cluster.authority_path)
    with httpx.Client(base_url=mock.urls[0], verify=context, trust_env=False) as client:
        yield client


def create_headers(token):
    return {"authorization": f"Bearer {token}"}


def test_every_read_over_tls_needs_a_token_from_loopback(client):
    """This is the request of a reverse proxy that adds no header, and rewrites `Host`."""
    for path, operations in client.get("/openapi.json").json()["paths"].items():
        if "get" in operations and path not in ("/healthz", "/readyz"):
            url = path.format(receiver_id=0, export_format="csv", incident_id="1-1", frame=0)
            assert client.get(url).status_code == 401, path
    for path in "/", "/healthz", "/readyz":
        assert client.get(path).status_code == 200
    assert client.get("/v1/maps", headers=create_headers(READ_TOKEN)).status_code == 200


def test_bad_line_grants_nothing_and_does_not_hinder_revocation(mock, client):
    path = mock.cluster.get_token_path("admin")
    admin, reader = create_headers(ADMIN_TOKEN), create_headers(READ_TOKEN)
    with (
        client.stream("GET", "/v1/maps/stream", headers=admin) as revoked,
        client.stream("GET", "/v1/maps/stream", headers=reader) as retained,
    ):
        path.write_text(f"{ADMIN_TOKEN}\nx # bob\n")
        response = client.post("/v1/roster", json=ROSTER_CHANGE, headers=create_headers("x"))
        assert response.status_code == 401 and "22 characters" in response.text
        assert client.get("/v1/maps", headers=create_headers("x")).status_code == 401
        assert client.post("/v1/roster", json=ROSTER_CHANGE, headers=admin).is_success
        problems = client.get("/v1/status", headers=reader).json()["problems"]
        assert sum(text.startswith(f"gateway-0: {path}, line 2: ") for text in problems) == 1
        path.write_text("x # bob\n")
        assert client.post("/v1/roster", json=ROSTER_CHANGE, headers=admin).status_code == 401
        with pytest.raises((httpx.RemoteProtocolError, httpx.ReadError)):
            list(revoked.iter_lines())
        frame = mock.log.append([3]).frame
        assert f"id: {frame}" in retained.iter_lines()
