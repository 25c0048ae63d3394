"""A gateway grants a request only by the tokens in force, and saves a change only with one."""

import socket
import ssl

import httpx
import msgspec
import pytest

from spectrum_watch.cluster.settings import sign_settings
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.protocol.control import Change
from spectrum_watch.protocol.reads import Read
from spectrum_watch.protocol.settings import FILE_NAME, TOKENS, SettingUpdate, TokenEntry
from spectrum_watch.tokens import hash_token
from tests.gateway.mock_cluster import ADMIN_TOKEN, READ_TOKEN, MockCluster, MockPeer, wait_until
from tests.live_cluster import run_command

ROSTER_CHANGE = {"action": "quarantine", "receiver_ids": [3]}
OTHER_TOKEN = "other-token-0123456789abc"


@pytest.fixture
def mock(tmp_path):
    with MockCluster(tmp_path, tls=True) as mock:
        mock.log.append([3])
        yield mock


def send_request(mock, path, token=ADMIN_TOKEN, gateway_number=0, **options):
    """Return the status, or None if the connection fails."""
    try:
        return httpx.request(
            "POST" if options else "GET",
            mock.urls[gateway_number] + path,
            headers={"authorization": f"Bearer {token}"},
            verify=ssl.create_default_context(cafile=mock.cluster.authority_path),
            trust_env=False,
            timeout=60,
            **options,
        ).status_code
    except httpx.TransportError:
        return None


def sign_revocation(mock, token):
    """Return version 1 of the tokens, which no node finds in a file."""
    table = {hash_token(token): TokenEntry("leaked", "admin", is_revoked=True)}
    (setting,) = sign_settings(mock.cluster, {TOKENS: table}, "revoke")
    (mock.cluster.directory / FILE_NAME).unlink()
    return setting


def freeze_peers(mock, is_frozen):
    for peer in mock.coordinator, *mock.holders:
        peer.is_frozen = is_frozen


def test_gateway_grants_nothing_before_it_has_reached_the_holders(mock, monkeypatch):
    freeze_peers(mock, True)
    monkeypatch.setattr(mock, "_is_ready", lambda _: send_request(mock, "/healthz"))
    mock.start_gateways(0)
    for path in "/v1/status", "/v1/fleet", "/metrics", "/v1/settings", "/v1/sites":
        assert send_request(mock, path) == send_request(mock, path, OTHER_TOKEN) == 503
    assert send_request(mock, "/v1/status", "malformed") == 401
    freeze_peers(mock, False)
    wait_until(lambda: send_request(mock, "/v1/fleet") == 200)
    assert send_request(mock, "/v1/fleet", OTHER_TOKEN) == 401


def test_isolated_gateway_grants_only_its_diagnostics(mock):
    mock.start_gateways(0)
    frame = mock.log.end_frame - 1
    maps_path = f"/v1/maps?from_frame={frame}&to_frame={frame + 1}"
    wait_until(lambda: send_request(mock, maps_path) == 200)
    freeze_peers(mock, True)
    wait_until(lambda: send_request(mock, "/readyz") == 503)
    assert send_request(mock, maps_path) == send_request(mock, "/v1/settings") == 503
    assert send_request(mock, "/v1/status") == send_request(mock, "/metrics") == 200
    assert send_request(mock, "/v1/status", OTHER_TOKEN) == 503  # It may be a new one.


def test_token_is_revoked_while_the_holders_are_down(mock):
    mock.cluster.get_token_path("read").write_text(f"{READ_TOKEN}\n{OTHER_TOKEN} # leaked\n")
    mock.start_gateways(0)
    freeze_peers(mock, True)
    wait_until(lambda: send_request(mock, "/readyz") == 503)
    result = run_command("token", "revoke", "leaked", "-C", mock.cluster.directory, check=False)
    assert result.returncode == 2 and "publish" in result.stderr
    assert send_request(mock, "/v1/fleet", OTHER_TOKEN) == 401


def test_setting_applies_from_the_log_although_no_gateway_has_sent_it(mock):
    mock.start_gateways(0)
    wait_until(lambda: send_request(mock, "/v1/changes") == 200)
    mock.log.append(attachments=[encode_attachment(setting=sign_revocation(mock, ADMIN_TOKEN))])
    wait_until(lambda: send_request(mock, "/v1/fleet") == 401)


def test_token_is_checked_again_after_a_delayed_body(mock):
    mock.start_gateways(0)
    endpoint, body = mock.cluster.configuration.gateways[0], msgspec.json.encode(ROSTER_CHANGE)
    context = ssl.create_default_context(cafile=mock.cluster.authority_path)
    connection = socket.create_connection((endpoint.host, endpoint.port), 30)
    with context.wrap_socket(connection, server_hostname=endpoint.host) as client:
        client.sendall(
            f"POST /v1/roster HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n"
            f"Expect: 100-continue\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        )
        assert b" 100 " in client.recv(4096)
        mock.cluster.get_token_path("admin").unlink()
        try:
            client.sendall(body)
            response = client.recv(4096)
        except (ConnectionError, ssl.SSLError):
            response = b""
    assert b" 200 " not in response and not mock.coordinator.changes


def hold_first_changes(mock, monkeypatch):
    """Return a list of the changes that the coordinator ignores, each at its first attempt."""
    held, handle_message = [], mock.coordinator.handle_message

    def handle_or_hold(peer, message, now):
        if isinstance(message, Change) and message.ticket is not None and not held:
            held.append(message)
            mock.log.append(attachments=[encode_attachment(setting=mock.preceding_setting)])
            mock.coordinator.send(peer, SettingUpdate(mock.preceding_setting))
        else:
            handle_message(peer, message, now)

    monkeypatch.setattr(mock.coordinator, "handle_message", handle_or_hold)
    return held


def test_change_is_not_repeated_after_the_revocation_of_its_token(mock, monkeypatch):
    mock.start_gateways(0)
    mock.preceding_setting = sign_revocation(mock, ADMIN_TOKEN)
    held = hold_first_changes(mock, monkeypatch)
    assert send_request(mock, "/v1/roster", json=ROSTER_CHANGE) != 200
    assert held[0].settings_end_frame < mock.log.end_frame and not mock.coordinator.changes


def test_setting_is_refused_if_another_precedes_it_in_the_log(mock, monkeypatch):
    mock.start_gateways(0)
    mock.preceding_setting = sign_revocation(mock, OTHER_TOKEN)
    held = hold_first_changes(mock, monkeypatch)
    content = msgspec.json.encode(sign_revocation(mock, READ_TOKEN))
    assert send_request(mock, "/v1/settings", content=content) == 409
    assert held[0].is_setting and not mock.coordinator.changes


def test_repeated_setting_is_saved_once(mock):
    mock.start_gateways(0, 1)
    content = msgspec.json.encode(sign_revocation(mock, OTHER_TOKEN))
    for number in 0, 1, 0:
        assert send_request(mock, "/v1/settings", gateway_number=number, content=content) == 200
    assert len(mock.coordinator.changes) == 1


def test_every_logged_revocation_returns_after_all_nodes_have_lost_their_files(mock):
    for token in ADMIN_TOKEN, OTHER_TOKEN:  # Release 1.0.0 could save both as version 1.
        mock.log.append(attachments=[encode_attachment(setting=sign_revocation(mock, token))])
    mock.cluster.get_token_path("admin").write_text(f"{ADMIN_TOKEN}\n{OTHER_TOKEN}\n")
    mock.log.append(frame_count=10_000)
    mock.log.append()
    mock.start_gateways(0)
    for token in ADMIN_TOKEN, OTHER_TOKEN:
        wait_until(lambda token=token: send_request(mock, "/v1/fleet", token) == 401)


@pytest.mark.xfail(strict=True, reason="only a current index shows what the log has revoked")
def test_logged_revocation_applies_before_the_index_is_current(mock, monkeypatch):
    mock.log.append(attachments=[encode_attachment(setting=sign_revocation(mock, ADMIN_TOKEN))])
    mock.log.append(frame_count=10_000)
    mock.log.append()
    handle_message = MockPeer.handle_message

    def ignore_reads(peer, sender, message, now):
        if not isinstance(message, Read):
            handle_message(peer, sender, message, now)

    monkeypatch.setattr(MockPeer, "handle_message", ignore_reads)
    mock.start_gateways(0)
    assert send_request(mock, "/v1/fleet") != 200
