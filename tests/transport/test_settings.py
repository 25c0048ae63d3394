"""Signed settings and revocation, on real TLS sockets."""

import shutil
from contextlib import ExitStack, contextmanager

import pytest
from msgspec.structs import replace

from spectrum_watch.cluster import authority, certificates, settings
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import (
    FILE_NAME,
    TOKENS,
    TRUST,
    SettingUpdate,
    SignedSetting,
    Trust,
)
from spectrum_watch.signatures import Signer
from spectrum_watch.transport import settings as setting_files
from spectrum_watch.transport.server import Server
from spectrum_watch.transport.settings import SettingStore
from tests.live_cluster import wait_until
from tests.peers import AGGREGATOR, COORDINATOR, RECEIVER, Peer, create_tiny_cluster, run_in_thread
from tests.transport.recorder import Recorder

OTHER_RECEIVER = NodeId(Role.RECEIVER, 1)


@pytest.fixture
def original(tmp_path):
    return create_tiny_cluster(tmp_path / "original", tls=True, link_timeout_ms=2000)


@pytest.fixture
def deployed(original, tmp_path):
    """The nodes' copy, which later changes to `original` do not reach."""
    return Cluster.load(shutil.copytree(original.directory, tmp_path / "deployed"))


def run_server(cluster, node):
    dial = [] if node == AGGREGATOR else [AGGREGATOR]
    return run_in_thread(Server(cluster, node, Recorder(), dial=dial, listen=not dial))


@contextmanager
def connect_peer(cluster, node):
    with Peer.connect(cluster, AGGREGATOR, cluster.get_certificate_path(node)) as peer:
        yield peer


def read_refusal(cluster, node):
    with connect_peer(cluster, node) as peer:
        peer.send_hello(node)
        return peer.read_refusal()


def revoke_node(cluster, node):
    certificates.revoke_certificates(cluster, [node], "stolen")
    return settings.read_settings(cluster)[TRUST]


def test_revocation_closes_the_link_reaches_other_nodes_and_survives_a_restart(original, deployed):
    with ExitStack() as stack:
        aggregator = stack.enter_context(run_server(deployed, AGGREGATOR))
        bystander = stack.enter_context(run_server(deployed, OTHER_RECEIVER))
        stolen = stack.enter_context(connect_peer(deployed, RECEIVER)).open_session(RECEIVER)
        wait_until(lambda: OTHER_RECEIVER in aggregator.peers)
        revoke_node(original, RECEIVER)
        stack.enter_context(run_server(original, COORDINATOR))
        assert "receiver-0 is revoked" in stolen.read_refusal()
        wait_until(lambda: bystander.settings.trust.revoked_before)
        assert (OTHER_RECEIVER, "disconnect") not in aggregator.machine.events
    with run_server(deployed, AGGREGATOR):
        assert "receiver-0 is revoked" in read_refusal(deployed, RECEIVER)


def test_each_reissue_within_one_second_revokes_its_predecessor(original, tmp_path):
    copies = []
    for index in range(3):
        copies.append(Cluster.load(shutil.copytree(original.directory, tmp_path / str(index))))
        revoke_node(original, RECEIVER)
        assert certificates.issue_certificates(original) == []
        assert certificates.issue_certificates(original, [RECEIVER]) == [RECEIVER]
    with run_server(original, AGGREGATOR) as aggregator:
        assert all("is revoked" in read_refusal(copy, RECEIVER) for copy in copies)
        with run_server(original, RECEIVER):
            wait_until(lambda: RECEIVER in aggregator.peers)


def test_no_node_can_forge_edit_or_roll_back_a_setting(original, deployed, tmp_path):
    first = revoke_node(original, OTHER_RECEIVER)
    second = revoke_node(original, RECEIVER)
    unsigned = SignedSetting(TRUST, 3, "{}", "")
    statement = unsigned.format_statement(original.configuration.cluster_id)
    signature = Signer(original.get_certificate_path(COORDINATOR)).sign_text(statement)
    foreign = create_tiny_cluster(tmp_path / "foreign", tls=True)
    invalid = [
        unsigned,
        replace(unsigned, signature=signature),
        replace(first, version=3),
        replace(second, version=3, value="{}"),
        [revoke_node(foreign, COORDINATOR) for _ in range(3)][-1],
    ]
    with run_server(deployed, AGGREGATOR) as server, connect_peer(deployed, COORDINATOR) as peer:
        peer.open_session(COORDINATOR).send(*map(SettingUpdate, [second, first, *invalid]))
        wait_until(lambda: server.machine.counters["refused_settings"] == len(invalid))
        assert server.settings.settings == {TRUST: second}


def test_receivers_get_no_token_hashes(original, deployed):
    settings.sign_settings(original, {TOKENS: {}, TRUST: Trust()}, "")
    assert SettingStore(original, RECEIVER).get_versions() == {TRUST: 1}
    assert SettingStore(original, COORDINATOR).get_versions() == {TRUST: 1, TOKENS: 1}


def test_failed_write_is_repeated(original, monkeypatch):
    revoke_node(original, RECEIVER)
    write_file, errors = setting_files.write_file, [OSError("No space left on device")] * 2

    def write_or_fail(*arguments, **options):
        if errors:
            raise errors.pop()
        write_file(*arguments, **options)

    monkeypatch.setattr(setting_files, "write_file", write_or_fail)
    with run_server(original, AGGREGATOR):
        wait_until((original.get_data_directory(AGGREGATOR) / FILE_NAME).exists)
    assert not errors


def test_damaged_file_is_replaced_from_a_peer(original, deployed):
    setting = revoke_node(original, RECEIVER)
    path = deployed.get_data_directory(AGGREGATOR) / FILE_NAME
    path.write_text('{"settings": [')
    with run_server(deployed, AGGREGATOR) as server, run_server(original, COORDINATOR):
        wait_until(lambda: server.settings.settings)
    assert setting_files.read_setting_file(path) == [setting]


def test_retired_authority_neither_certifies_nor_signs(original, deployed):
    old, new = authority.load_current_authority(original), authority.create_next_authority(original)
    both = Trust(authorities=(old.encode_der(), new.encode_der()))
    (addition,) = settings.sign_settings(original, {TRUST: both}, "")
    authority.list_next_authority(original, new)
    certificates.issue_certificates(original)
    with run_server(deployed, AGGREGATOR) as server, connect_peer(deployed, COORDINATOR) as peer:
        peer.open_session(COORDINATOR).send(SettingUpdate(addition))
        wait_until(lambda: server.settings.trust == both)
        with run_server(original, RECEIVER):  # The aggregator's files lack the new authority.
            wait_until(lambda: server.rotation.list_rotated_nodes() == [RECEIVER])
    settings.sign_all_settings(original, (new.encode_der(),), "")
    shutil.copy(original.authority_path, deployed.authority_path)
    with run_server(original, AGGREGATOR):
        assert "retired authority" in read_refusal(deployed, RECEIVER)
    with_old_key = [revoke_node(deployed, COORDINATOR) for _ in range(5)][-1]
    with pytest.raises(InputError, match="no trusted authority"):
        SettingStore(original, AGGREGATOR).add_setting(with_old_key)


def test_replaced_authority_keeps_revocations_and_overrides_stored_authorities(original):
    trust = Trust(authorities=(authority.load_current_authority(original).encode_der(),))
    settings.sign_settings(original, {TRUST: trust}, "")
    revoke_node(original, RECEIVER)
    shutil.copy(original.directory / FILE_NAME, original.get_data_directory(AGGREGATOR))
    for path in original.directory.glob("tls/authority.*"):
        path.unlink()
    assert RECEIVER not in certificates.issue_certificates(original)
    assert SettingStore(original, AGGREGATOR).trust.revoked_before.keys() == {"receiver-0"}
    with run_server(original, AGGREGATOR) as server, run_server(original, OTHER_RECEIVER):
        wait_until(lambda: OTHER_RECEIVER in server.peers)


@pytest.mark.parametrize(("local_count", "remote_count"), [(0, 1), (1, 1), (2, 1), (1, 2)])
def test_restored_directory_loses_no_revocation(original, deployed, local_count, remote_count):
    for _ in range(local_count):
        revoke_node(deployed, RECEIVER)
    in_force = [revoke_node(original, OTHER_RECEIVER) for _ in range(remote_count)][-1]
    settings.merge_settings(deployed, [in_force])
    merged = settings.read_settings(deployed)[TRUST]
    assert merged == in_force or merged.version > in_force.version
    expected = {"receiver-0", "receiver-1"} if local_count else {"receiver-1"}
    assert merged.decode_value(Trust).revoked_before.keys() == expected


def test_revoked_coordinator_cannot_connect_as_a_solver(original):
    revoke_node(original, COORDINATOR)
    with run_server(original, AGGREGATOR):
        assert "coordinator-0 is revoked" in read_refusal(original, NodeId(Role.SOLVER, 0))
