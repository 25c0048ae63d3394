"""A node gets the signed settings although its own peers cannot or do not send them."""

import math
import shutil
from contextlib import ExitStack

import pytest

from spectrum_watch.cluster import authority, certificates, membership, settings
from spectrum_watch.configuration import Cluster, Role
from spectrum_watch.protocol.settings import TRUST, Trust
from spectrum_watch.receiver.peer_selection import SettingCheck
from spectrum_watch.transport.server import Server
from spectrum_watch.transport.settings import SettingStore
from tests.live_cluster import wait_until
from tests.peers import AGGREGATOR, COORDINATOR, RECEIVER, run_in_thread, run_node
from tests.transport.recorder import Recorder
from tests.transport.test_settings import (  # noqa: F401
    OTHER_RECEIVER,
    deployed,
    original,
    revoke_node,
    run_server,
)

# ruff: noqa: F811


def run_aggregator(cluster, node):
    return run_in_thread(Server(cluster, node, Recorder(), listen=True))


@pytest.mark.parametrize("version_count", [1, 2])
def test_nodes_merge_the_revocations_of_two_directories(original, deployed, version_count):
    revoke_node(original, RECEIVER)
    for _ in range(version_count):
        revoke_node(deployed, OTHER_RECEIVER)
    expected = {"receiver-0", "receiver-1"}
    with run_server(original, AGGREGATOR) as first, run_server(deployed, COORDINATOR) as second:
        for server in first, second:
            wait_until(lambda item=server: item.settings.trust.revoked_before.keys() == expected)
    assert SettingStore(original, AGGREGATOR).trust.revoked_before.keys() == expected


def test_revoked_aggregator_passes_its_revocation_on(original, deployed):
    with run_server(deployed, AGGREGATOR), run_server(deployed, RECEIVER) as receiver:
        coordinator = Server(deployed, COORDINATOR, Recorder(), dial=[AGGREGATOR])
        wait_until(lambda: coordinator.step(0.01) and coordinator.peers and receiver.peers)
        coordinator.apply_setting(revoke_node(original, AGGREGATOR), coordinator.maintenance_time)
        wait_until(lambda: receiver.settings.trust.revoked_before and not receiver.peers)
        coordinator.close()


def test_receiver_leaves_revoked_aggregators_that_tell_it_nothing(original, tmp_path):
    membership.add_server(original, Role.AGGREGATOR, "127.0.0.1", None)
    original = Cluster.load(original.directory)
    stale = Cluster.load(shutil.copytree(original.directory, tmp_path / "stale"))
    *own, other = original.configuration.rank_aggregators(RECEIVER.number)
    certificates.revoke_certificates(original, own, "stolen")
    with ExitStack() as stack:
        revoked = [stack.enter_context(run_aggregator(stale, node)) for node in own]
        stack.enter_context(run_node(stale, RECEIVER))
        wait_until(lambda: all(server.peers for server in revoked))
        substitute = stack.enter_context(run_aggregator(original, other))
        wait_until(lambda: any(type(item) is not str for _, item in substitute.machine.events))
        wait_until(lambda: not any(server.peers for server in revoked))


@pytest.mark.parametrize(
    ("request_age_s", "expected"), [(0.1, [225, 525, 825]), (math.inf, list(range(6, 1000)))]
)
def test_receiver_asks_another_aggregator_even_if_its_own_send_requests(request_age_s, expected):
    check = SettingCheck(0.25, 0)
    assert [now for now in range(1000) if check.take_turn(request_age_s, now)] == expected


def test_node_that_missed_a_new_authority_catches_up(original, deployed):
    old, new = authority.load_current_authority(original), authority.create_next_authority(original)
    both = Trust(authorities=(old.encode_der(), new.encode_der()))
    settings.sign_settings(original, {TRUST: both}, "")
    authority.list_next_authority(original, new)
    certificates.issue_certificates(original)
    with run_server(original, AGGREGATOR), run_server(deployed, RECEIVER) as receiver:
        wait_until(lambda: AGGREGATOR in receiver.peers)
        assert receiver.settings.trust == both


def test_unverified_server_can_supply_no_setting_of_its_own(original, deployed):
    for path in original.directory.glob("tls/authority.*"):
        path.unlink()
    certificates.issue_certificates(original)
    revoke_node(original, COORDINATOR)
    with original.authority_path.open("ab") as file:
        file.write(deployed.authority_path.read_bytes())
    with run_server(original, AGGREGATOR), run_server(deployed, RECEIVER) as receiver:
        wait_until(lambda: receiver.machine.counters["refused_settings"])
        assert not (receiver.settings.settings or receiver.machine.events)


def test_stale_directory_does_not_undo_a_stage_of_a_rotation(original, deployed):
    old, new = authority.load_current_authority(original), authority.create_next_authority(original)
    authority.list_next_authority(original, new)
    store = SettingStore(original, AGGREGATOR)
    both = Trust(authorities=(old.encode_der(), new.encode_der()))
    store.add_setting(settings.sign_settings(original, {TRUST: both}, "")[0])
    store.add_setting([revoke_node(deployed, RECEIVER) for _ in range(5)][-1])
    assert store.trust.authorities == both.authorities
    settings.sign_all_settings(original, (new.encode_der(),), "")
    store.add_setting(settings.read_settings(original)[TRUST])
    store.close()
    for trust in store.trust, SettingStore(original, AGGREGATOR).trust:
        assert trust.authorities == (new.encode_der(),) and "receiver-0" in trust.revoked_before
