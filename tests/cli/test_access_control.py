"""The commands that revoke keys and manage tokens, on a running TLS cluster."""

import json
import os
import signal
import ssl
import tarfile

import httpx
import pytest

from spectrum_watch.configuration import NodeId, Role
from tests.live_cluster import (
    RECEIVER_COUNT,
    LiveCluster,
    run_command,
    start_command,
    stop_command,
    wait_until,
)
from tests.peers import Peer


@pytest.fixture(scope="module")
def live(tmp_path_factory):
    with LiveCluster(tmp_path_factory.mktemp("cluster"), "--tls") as live:
        yield live


def connect_client(live, token, gateway_number=1):
    """Commands use gateway 0, so gateway 1 learns of a change from the other nodes."""
    return httpx.Client(
        base_url=live.urls[gateway_number],
        headers={"authorization": f"Bearer {token}"},
        verify=ssl.create_default_context(cafile=live.cluster.authority_path),
        trust_env=False,
        timeout=60,
    )


def create_token(live, name, role, *options):
    arguments = "token", "create", name, "--role", role, "-C", live.directory, *options
    return run_command(*arguments).stdout.strip()


def read_error(*arguments):
    result = run_command(*arguments, check=False)
    assert result.returncode == 2, result.stdout
    return result.stderr


def restart_node(live, node):
    os.kill(int(live.cluster.get_pid_path(node).read_text()), signal.SIGTERM)


def test_revoked_receiver_returns_only_with_a_new_key(live, tmp_path):
    receiver, stolen_path = NodeId(Role.RECEIVER, 7), tmp_path / "stolen.pem"
    stolen_path.write_bytes(live.cluster.get_certificate_path(receiver).read_bytes())
    run_command("revoke", receiver, "--reason", "stolen", "-C", live.directory)
    live.wait_for_contributors(RECEIVER_COUNT - 1)
    assert (
        "reissued only by name: radio 7; receiver 7"
        in run_command("certify", live.directory).stdout
    )
    assert (
        "Issued 2: radio 7; receiver 7" in run_command("certify", live.directory, receiver).stdout
    )
    for aggregator in live.cluster.configuration.list_nodes(Role.AGGREGATOR):
        with Peer.connect(live.cluster, aggregator, stolen_path) as peer:
            peer.send_hello(receiver)
            assert "receiver-7 is revoked" in peer.read_refusal()
    restart_node(live, receiver)
    wait_until(lambda: live.subscriber.get_fleet().receivers[7].state != "offline")
    assert "revoke receiver 7: stolen" in run_command("roster", "log", "-C", live.directory).stdout


def test_change_that_would_stop_the_maps_is_refused(live):
    expected_files = {path: path.read_bytes() for path in live.directory.glob("tls/*")}
    holders = "holder-0", "holder-1", "holder-2"
    assert "leave 2 of 5 holders" in read_error("revoke", *holders, "-C", live.directory)
    assert "leave 0 of 2 gateways" in read_error(
        "certify", live.directory, "gateway-0", "gateway-1"
    )
    assert "no rotation is in progress" in read_error("authority", "retire", live.directory)
    assert {path: path.read_bytes() for path in live.directory.glob("tls/*")} == expected_files


def test_officer_handles_incidents_and_changes_nothing_else(live):
    token = create_token(live, "duty officer", "officer")
    with connect_client(live, token) as client:
        wait_until(lambda: client.get("/v1/maps?limit=1").is_success)
        statuses = {
            (method, path): client.request(method, path.format(incident_id="1-1")).status_code
            for path, operations in client.get("/openapi.json").json()["paths"].items()
            for method in operations.keys() - {"get"}
        }
        assert statuses.pop(("post", "/v1/incidents/{incident_id}/actions")) == 400  # No body.
        assert set(statuses.values()) == {403} and ("post", "/v1/roster") in statuses
        assert client.get("/v1/settings").status_code == 403
    assert token not in (live.directory / "settings.json").read_text()
    assert "exists" in read_error(
        "token", "create", "duty officer", "--role", "read", "-C", live.directory
    )


@pytest.mark.parametrize("state", ["is revoked", "has expired"])
def test_ended_token_loses_its_stream(live, state):
    lifetime = "8s" if state == "has expired" else "1d"
    with connect_client(
        live, create_token(live, state, "read", "--expires-in", lifetime)
    ) as client:
        wait_until(lambda: client.get("/v1/maps?limit=1").is_success)
        with client.stream("GET", "/v1/maps/stream") as stream:
            if state == "is revoked":
                run_command("token", "revoke", state, "-C", live.directory)
            with pytest.raises((httpx.RemoteProtocolError, httpx.ReadError)):
                list(stream.iter_lines())
        response = client.get("/v1/status")
        assert response.status_code == 401 and response.json()["detail"].endswith(state)


def test_admin_token_cannot_sign_a_setting(live):
    with connect_client(live, create_token(live, "second admin", "admin")) as client:
        wait_until(lambda: client.get("/v1/settings").is_success)
        setting = client.get("/v1/settings").json()["settings"][0]
        edited = setting | {"version": setting["version"] + 1, "value": "{}"}
        response = client.post("/v1/settings", json=edited)
        assert response.status_code == 400 and "no trusted authority" in response.text


def test_imported_tokens_work_without_their_files_until_revoked(live, tmp_path):
    token, path = "0123456789abcdef" * 2, live.cluster.get_token_path("read")
    original_text = path.read_text()
    path.write_text(f"{original_text}{token} # Zoë\n")
    run_command("token", "import", "-C", live.directory)
    listed = json.loads(run_command("token", "list", "--json", "-C", live.directory).stdout)
    assert {"name": "Zoë", "role": "read", "expires": None, "storage": "hashed"} in listed
    run_command("package", live.directory, tmp_path / "gateway.tar", "gateway-1")
    with tarfile.open(tmp_path / "gateway.tar") as archive:
        assert archive.extractfile("tokens/read").read() == b""
        assert archive.extractfile("tokens/admin").read() == b""
        assert b"Zo" in archive.extractfile("settings.json").read()
    with connect_client(live, token) as client:
        path.write_text(original_text)
        wait_until(lambda: client.get("/v1/status").is_success)
        path.write_text(f"{original_text}{token}\n")
        run_command("token", "revoke", "Zoë", "-C", live.directory)
        wait_until(lambda: client.get("/v1/status").status_code == 401)


def test_rotation_ends_only_once_every_node_has_moved_and_keeps_old_evidence(live, tmp_path):
    directory, bundle, old_path = (
        live.directory,
        tmp_path / "a.evidence.jsonl",
        tmp_path / "old.pem",
    )
    receiver = NodeId(Role.RECEIVER, 0)
    old_path.write_bytes(live.cluster.get_certificate_path(receiver).read_bytes())
    run_command("export", bundle, "--from", "-2s", "-C", directory)
    assert "WARNING" not in run_command("verify", bundle, "-C", directory).stdout
    run_command("authority", "add", directory)
    run_command("certify", directory)
    assert "receiver 0-39" in read_error("authority", "retire", directory)
    for node in live.cluster.configuration.list_nodes():
        restart_node(live, node)
    stop_command(live.radios)
    radios = start_command("simulate", directory, "--radios", f"0-{RECEIVER_COUNT - 2}")
    try:
        wait_until(
            lambda: run_command("authority", "status", directory, check=False).stdout.endswith(
                "authority: radio 39\n"
            )
        )
        assert "radio 39" in read_error("authority", "retire", directory)
        run_command("authority", "retire", directory, "--without", "radio-39")
    finally:
        stop_command(radios)
    with Peer.connect(live.cluster, NodeId(Role.AGGREGATOR, 0), old_path) as peer:
        peer.send_hello(receiver)
        assert "retired authority" in peer.read_refusal()
    run_command("verify", bundle, "--authority", directory / "tls/evidence-authorities.crt")
    assert "signed are revoked or retired" in run_command("verify", bundle, "-C", directory).stdout
    assert "not issued" in read_error("verify", bundle, "--authority", live.cluster.authority_path)
