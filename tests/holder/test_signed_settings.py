"""A holder's part in the signed settings: its own move, and its backups."""

import shutil
from contextlib import closing

import pytest

from spectrum_watch.cli import backup
from spectrum_watch.cli import settings as setting_commands
from spectrum_watch.cluster import membership, settings
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.holder.backup import create_backup, restore_backup
from spectrum_watch.holder.server import _HolderServer
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, get_genesis
from spectrum_watch.protocol.settings import FILE_NAME, SERVERS, SettingUpdate
from spectrum_watch.transport.settings import SettingStore
from tests.peers import COORDINATOR, RECEIVER, Peer, create_tiny_cluster, run_in_thread
from tests.transport.recorder import Recorder
from tests.transport.test_settings import OTHER_RECEIVER, revoke_node

HOLDER = NodeId(Role.HOLDER, 0)


def test_moved_holder_stops_taking_part_without_tls(tmp_path):
    original = create_tiny_cluster(tmp_path / "original")
    old_machine = Cluster.load(shutil.copytree(original.directory, tmp_path / "old"))
    membership.move_servers(original, [HOLDER], "127.0.0.9", None)
    with run_in_thread(_HolderServer(old_machine, HOLDER, Recorder())) as server:
        with Peer.connect(old_machine, HOLDER) as peer:
            peer.open_session(COORDINATOR)
            peer.send(SettingUpdate(settings.read_settings(original)[SERVERS]))
            assert "holder-0 has moved to 127.0.0.9" in peer.read_refusal()
        with Peer.connect(old_machine, HOLDER) as peer:
            peer.send_hello(NodeId(Role.HOLDER, 1))
            assert "has moved" in peer.read_refusal()
        assert not server.peers


@pytest.mark.parametrize(
    "has_authority_key",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError))],
)
def test_replacement_on_another_host_stops_the_old_holder(tmp_path, monkeypatch, has_authority_key):
    """The replacement's links spread its directory's settings."""
    directory = create_tiny_cluster(tmp_path / "new").directory
    old_machine = Cluster.load(shutil.copytree(directory, tmp_path / "old"))
    if not has_authority_key:
        (directory / "tls" / "authority.key").unlink()
    monkeypatch.setattr(backup, "run_named_node", lambda *_: None)
    monkeypatch.setattr(setting_commands, "RETRY_TIMEOUT_S", 0)
    backup.replace_holder(directory, 0, "127.0.0.9")
    spread = settings.read_settings(Cluster.load(directory))
    assert SERVERS in spread
    with (
        run_in_thread(_HolderServer(old_machine, HOLDER, Recorder())),
        Peer.connect(old_machine, HOLDER) as peer,
    ):
        peer.open_session(COORDINATOR)
        peer.send(SettingUpdate(spread[SERVERS]))
        assert "holder-0 has moved to 127.0.0.9" in peer.read_refusal()


def test_restored_holder_starts_with_its_own_revocations_and_the_backups(tmp_path):
    first = create_tiny_cluster(tmp_path / "first", tls=True)
    second = Cluster.load(shutil.copytree(first.directory, tmp_path / "second"))
    for cluster, node in (first, RECEIVER), (second, OTHER_RECEIVER):
        revoke_node(cluster, node)
        cluster.get_data_directory(HOLDER).mkdir(parents=True, exist_ok=True)
        shutil.move(cluster.directory / FILE_NAME, cluster.get_data_directory(HOLDER))
    genesis, path = get_genesis(first.configuration), tmp_path / "maps.backup"
    with closing(SqliteStore(first.get_data_directory(HOLDER) / DATABASE_NAME, genesis)) as store:
        store.load()
    create_backup(genesis, first.get_data_directory(HOLDER), path, lambda *_: None)
    restore_backup(genesis, path, second.get_data_directory(HOLDER), lambda *_: None)
    assert SettingStore(second, HOLDER).trust.revoked_before.keys() == {"receiver-0", "receiver-1"}
