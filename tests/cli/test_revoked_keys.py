"""What commands do about keys that are revoked, also where their directory does not know it."""

import shutil
import time
from contextlib import nullcontext
from datetime import timedelta

import pytest

from spectrum_watch.api import SettingReport
from spectrum_watch.cli import certificates as commands
from spectrum_watch.cli import options, servers, settings
from spectrum_watch.cli.backup_source import fetch_saved_end
from spectrum_watch.cli.cluster import package_machine, provision_receivers
from spectrum_watch.client.errors import GatewayUnavailableError
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.cluster import authority, certificates
from spectrum_watch.cluster.settings import sign_all_settings, sign_settings
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.servers import ServerLists
from spectrum_watch.protocol.settings import FILE_NAME, SERVERS
from spectrum_watch.signatures import Signer
from tests.cli.test_revocation_properties import GATEWAY, ISOLATED_GATEWAY, ModelCluster
from tests.gateway.mock_cluster import READ_TOKEN, MockCluster, wait_until
from tests.gateway.test_token_freshness import freeze_peers, send_request


@pytest.fixture
def model(tmp_path, monkeypatch):
    """The gateways' certificates are due for renewal."""
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "GATEWAY_VALIDITY", timedelta(days=80))
        model = ModelCluster(tmp_path)
    monkeypatch.setattr(settings, "Subscriber", lambda *_, **__: model)
    return model


@pytest.fixture
def mock(tmp_path):
    (directory := tmp_path / "deployed").mkdir()
    with MockCluster(directory, tls=True) as mock:
        mock.log.append([3])
        mock.start_gateways(0)
        yield mock


def copy_cluster(cluster, directory):
    ignore = shutil.ignore_patterns("data", "run")
    return Cluster.load(shutil.copytree(cluster.directory, directory, ignore=ignore))


@pytest.mark.parametrize("case", ["revoked", "reissued", "server"])
def test_command_sends_no_request_to_a_revoked_key(mock, tmp_path, case):
    cluster = copy_cluster(mock.cluster, tmp_path / "original")
    arguments = cluster.directory, mock.urls[:1], None, None
    with options.create_subscriber(*arguments) as subscriber:
        assert subscriber.get_status().gateway == 0
    certificates.revoke_certificates(cluster, [GATEWAY], "stolen")
    if case == "reissued":
        certificates.issue_certificates(cluster, [GATEWAY])
    elif case == "server":  # Its package is older than the revocation, which its holder has.
        (data_directory := cluster.get_data_directory(NodeId(Role.HOLDER, 1))).mkdir(parents=True)
        shutil.move(cluster.directory / FILE_NAME, data_directory)
    with (
        options.create_subscriber(*arguments, retry_timeout_s=0) as subscriber,
        pytest.raises(GatewayUnavailableError, match="gateway-0 is revoked"),
    ):
        subscriber.get_status()


@pytest.mark.xfail(strict=True, reason="a client without a cluster directory has no revocations")
def test_subscriber_refuses_a_revoked_gateway(mock, tmp_path):
    cluster = copy_cluster(mock.cluster, tmp_path / "original")
    certificates.revoke_certificates(cluster, [GATEWAY], "stolen")
    client = Subscriber(
        mock.urls[:1], token=READ_TOKEN, authority_path=cluster.authority_path, retry_timeout_s=0
    )
    with client, pytest.raises(GatewayUnavailableError):
        client.get_status()


def test_running_command_follows_its_directorys_later_settings(mock, tmp_path):
    cluster = copy_cluster(mock.cluster, tmp_path / "original")
    with options.create_subscriber(
        cluster.directory, None, None, None, retry_timeout_s=0
    ) as client:
        certificates.revoke_certificates(cluster, [GATEWAY], "stolen")
        with pytest.raises(GatewayUnavailableError, match="gateway-0 is revoked"):
            client.get_status()


def test_running_command_accepts_an_authority_that_is_added_later(mock, tmp_path):
    cluster = copy_cluster(mock.cluster, tmp_path / "client")
    served, old = cluster.authority_path.read_bytes(), authority.create_next_authority(cluster)
    sign_all_settings(cluster, (old.encode_der(),), "")
    cluster.authority_path.write_bytes(listed := authority.encode_certificate(old.certificate))
    with options.create_subscriber(cluster.directory, mock.urls[:1], None, None) as client:
        cluster.authority_path.write_bytes(listed + served)
        assert client.get_status().gateway == 0


@pytest.mark.parametrize("is_retired", [True, False])
def test_command_refuses_a_retired_authority_but_not_a_newer_one(mock, tmp_path, is_retired):
    cluster = copy_cluster(mock.cluster, tmp_path / "client")
    served, other = (
        authority.load_current_authority(cluster),
        authority.create_next_authority(cluster),
    )
    sign_all_settings(cluster, (other.encode_der(),), "")
    listed = (served, other) if is_retired else (other, served)
    cluster.authority_path.write_bytes(
        b"".join(authority.encode_certificate(x.certificate) for x in listed)
    )
    refusal = (
        pytest.raises(GatewayUnavailableError, match="retired") if is_retired else nullcontext()
    )
    with options.create_subscriber(cluster.directory, mock.urls[:1], None, None) as client, refusal:
        assert client.get_status().gateway == 0


def test_server_finds_the_gateways_that_moved_after_it_was_packaged(mock, tmp_path):
    original, server = (copy_cluster(mock.cluster, tmp_path / name) for name in ("a", "b"))
    path, port = server.directory / "cluster.toml", original.configuration.gateways[0].port
    path.write_text(path.read_text().replace(f"port = {port}", "port = 2"))
    server = Cluster.load(server.directory)
    before = ServerLists.from_configuration(server.configuration, None)
    sign_settings(
        original, {SERVERS: ServerLists.from_configuration(original.configuration, before)}, ""
    )
    (data_directory := server.get_data_directory(NodeId(Role.HOLDER, 1))).mkdir(parents=True)
    shutil.copy(original.directory / FILE_NAME, data_directory)
    assert fetch_saved_end(server, None).frame == mock.log.end_frame
    with options.create_subscriber(server.directory, None, None, None) as subscriber:
        assert subscriber.get_status().gateway == 0


@pytest.mark.parametrize("has_history", [True, False])
def test_replaced_authority_stays_in_the_file_that_verifies_evidence(model, has_history):
    cluster, path = model.original, authority.get_history_path(model.original)
    old = cluster.authority_path.read_bytes()
    if not has_history:
        path.unlink()
        commands.certify_nodes(cluster.directory)
    for item in cluster.directory.glob("tls/authority.*"):
        item.unlink()
    commands.certify_nodes(cluster.directory)
    assert path.read_bytes() == old + cluster.authority_path.read_bytes()


def test_package_names_a_revoked_key(model, tmp_path, capsys):
    commands.revoke_nodes(model.original, [NodeId(Role.RECEIVER, 0)], force=True)
    package_machine(model.original.directory, tmp_path / "site.tar", ["receiver-0", "receiver-1"])
    assert "warning: receiver 0 cannot connect" in capsys.readouterr().err


def test_reissue_is_checked_while_the_holders_are_down(mock):
    freeze_peers(mock, True)
    wait_until(lambda: send_request(mock, "/readyz") == 503)
    with pytest.raises(InputError, match="0 of 1 aggregators"):
        commands.certify_nodes(mock.cluster.directory, ["aggregator-0"])


def test_provision_takes_a_token(mock, tmp_path):
    cluster = copy_cluster(mock.cluster, tmp_path / "original")
    shutil.rmtree(cluster.directory / "tokens")
    mock.start_gateways(1)
    with pytest.raises(InputError, match="token"):
        provision_receivers(cluster.directory)
    provision_receivers(cluster.directory, token=READ_TOKEN)


@pytest.mark.parametrize("is_serving", [True, False])
def test_renewal_in_a_restored_directory_certifies_no_revoked_key(model, is_serving):
    restored = model.copy_original("restored")
    path = restored.get_certificate_path(ISOLATED_GATEWAY)
    stolen = Signer(path)
    commands.revoke_nodes(model.original, [ISOLATED_GATEWAY], force=True)
    model.is_serving = is_serving
    commands.certify_nodes(restored.directory)
    renewed = Signer(path)
    has_same_key = renewed.compute_mac(b"") == stolen.compute_mac(b"")
    assert renewed.certificate == stolen.certificate or not has_same_key


def test_reissued_gateway_certificate_names_the_host_in_force(model):
    restored, name = model.copy_original("restored"), str(ISOLATED_GATEWAY)
    servers.move_servers([name], "new.example", None, model.original.directory, force=True)
    commands.certify_nodes(restored.directory, [name], force=True)
    assert b"new.example" in Signer(restored.get_certificate_path(ISOLATED_GATEWAY)).certificate


def test_directory_issues_nothing_under_an_authority_that_another_has_replaced(model):
    other = model.copy_original("other")
    commands.add_authority(model.original.directory)
    with pytest.raises(InputError, match="use the directory that ran it"):
        commands.add_authority(other.directory)
    commands.add_authority(other.directory, force=True)
    assert (
        authority.load_next_authority(other).encode_der() in model.stores[GATEWAY].trust.authorities
    )
    with pytest.raises(InputError, match="do not trust the authority"):
        commands.certify_nodes(model.original.directory)


@pytest.mark.parametrize("offset_s", [-2 * 86_400, 2 * 86_400])
def test_revocation_is_refused_under_a_wrong_clock(model, monkeypatch, offset_s):
    report = SettingReport([], [], time.time() + offset_s)
    monkeypatch.setattr(model, "get_object", lambda *_: report)
    with pytest.raises(InputError, match="clock differs"):
        commands.revoke_nodes(model.original, [NodeId(Role.RECEIVER, 0)])
