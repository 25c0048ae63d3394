"""What a gateway logs about exports and refusals, and when it confirms a setting."""

import json
import ssl

import httpx
import msgspec
import pytest

from spectrum_watch.cluster.settings import sign_settings
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.settings import FILE_NAME, TOKENS
from tests.gateway import mock_cluster
from tests.gateway.mock_cluster import ADMIN_TOKEN, READ_TOKEN, MockCluster
from tests.live_cluster import run_command, wait_until

ROSTER_CHANGE = {"action": "quarantine", "receiver_ids": [3]}
ADMIN, READER = ({"authorization": f"Bearer {token}"} for token in (ADMIN_TOKEN, READ_TOKEN))


@pytest.fixture
def mock(tmp_path, monkeypatch):
    prefix = (
        "import sys; sys.stderr = open(sys.argv[1] + '/gateway.log', 'a')\n"
        "from spectrum_watch.logs import configure_logging; configure_logging('gateway')\n"
    )
    monkeypatch.setattr(mock_cluster, "GATEWAY_PROGRAM", prefix + mock_cluster.GATEWAY_PROGRAM)
    with MockCluster(tmp_path, tls=True) as mock:
        mock.log.append([3])
        mock.start_gateways(0)
        yield mock


@pytest.fixture
def client(mock):
    context = ssl.create_default_context(cafile=mock.cluster.authority_path)
    with httpx.Client(base_url=mock.urls[0], verify=context, trust_env=False, timeout=60) as client:
        yield client


def test_exports_and_refusals_are_logged_without_tokens(client, tmp_path):
    client.get("/v1/maps", headers=READER)
    client.post("/v1/roster", json=ROSTER_CHANGE, headers=ADMIN)
    client.get("/v1/exports/csv?recovered=false", headers=READER)
    client.get("/v1/exports/csv")
    client.post("/v1/roster", json=ROSTER_CHANGE, headers=READER)
    client.post("/v1/roster", json={"action": "x\n"}, headers=ADMIN)
    text = (tmp_path / "gateway.log").read_text()
    entries = [json.loads(line) for line in text.splitlines() if '"audit":' in line]
    assert [(item["audit"], item["token_name"], item["status"]) for item in entries] == [
        ("export", "note", 200),
        ("refused export", None, 401),
        ("refused change", "note", 403),
        ("refused change", "note", 400),
    ]
    assert entries[0]["request"] == "GET /v1/exports/csv?recovered=false"
    assert "needs an admin token" in entries[2]["response"]
    assert READ_TOKEN not in text and ADMIN_TOKEN not in text


def test_setting_is_confirmed_only_once_stored_and_never_replaced_by_an_older_one(mock, client):
    older, newer = (sign_settings(mock.cluster, {TOKENS: {}}, text)[0] for text in "ab")
    path = mock.cluster.get_data_directory(NodeId(Role.GATEWAY, 0)) / FILE_NAME

    def post_setting(setting):
        return client.post("/v1/settings", content=msgspec.json.encode(setting), headers=ADMIN)

    path.mkdir()  # It makes every write fail.
    assert post_setting(newer).status_code == 503
    path.rmdir()
    assert post_setting(newer).json()["setting_change"]["version"] == 2
    assert json.loads(path.read_text())["settings"][0]["description"] == "b"
    assert post_setting(older).status_code == 409
    changes = client.get("/v1/changes?all_kinds=true", headers=ADMIN).json()["changes"]
    assert [item["setting_change"]["description"] for item in changes] == ["b"]


def test_revocation_reaches_the_nodes_while_the_log_has_stopped(mock, client):
    for holder in mock.holders:
        holder.is_recovering = True
    wait_until(lambda: client.get("/readyz").status_code == 503)
    result = run_command("revoke", "holder-2", "-C", mock.cluster.directory, check=False)
    assert result.returncode == 2 and "not logged" in result.stderr and "publish" in result.stderr
    wait_until(lambda: not mock.holders[2].peers)
    for holder in mock.holders:
        holder.is_recovering = False
    wait_until(lambda: client.get("/readyz").is_success)
    run_command("publish", mock.cluster.directory)
    changes = client.get("/v1/changes?all_kinds=true", headers=ADMIN).json()["changes"]
    assert [item["setting_change"]["description"] for item in changes] == ["revoke holder 2"]
