"""No order of commands, restores and faults brings a confirmed revocation back to life.

The commands, the directories and the nodes' stores are real. The links and the log are a model.
"""

import shutil
import time
from contextlib import suppress
from functools import partial
from itertools import permutations
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from cryptography import x509

from spectrum_watch.api import SavedChange, SettingReport
from spectrum_watch.cli import certificates, servers, settings, tokens
from spectrum_watch.client.errors import GatewayUnavailableError, RequestRefusedError
from spectrum_watch.cluster.packaging import _create_files
from spectrum_watch.cluster.settings import read_setting_set, sign_settings
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.credentials import TokenRegistry
from spectrum_watch.protocol import setting_set
from spectrum_watch.protocol.servers import ServerLists
from spectrum_watch.protocol.setting_set import SettingExchange, SettingSet
from spectrum_watch.protocol.settings import (
    FILE_NAME,
    MAX_VALUE_BYTES,
    SERVERS,
    TOKENS,
    TRUST,
    SignedSetting,
    TokenEntry,
    Trust,
)
from spectrum_watch.tokens import hash_token
from spectrum_watch.transport.settings import SettingStore
from spectrum_watch.transport.tls import is_revoked
from tests.peers import create_tiny_cluster

GATEWAY, ISOLATED_GATEWAY = NodeId(Role.GATEWAY, 0), NodeId(Role.GATEWAY, 1)
NODES = GATEWAY, ISOLATED_GATEWAY, NodeId(Role.HOLDER, 0), NodeId(Role.AGGREGATOR, 0)


class ModelCluster:
    """Also every command's `Subscriber`. `GATEWAY` has the log, and `failures` its next faults."""

    def __init__(self, directory):
        self.original = create_tiny_cluster(directory / "original", tls=True)
        self.machines = {node: self.copy_original(str(node)) for node in NODES}
        self.stores = {node: SettingStore(self.machines[node], node) for node in NODES}
        self.failures, self.concurrent_command, self.is_serving = [], None, True

    def copy_original(self, name):
        directory = self.original.directory
        return Cluster.load(shutil.copytree(directory, directory.with_name(name)))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass

    def get_object(self, *_):
        if not self.is_serving:
            raise GatewayUnavailableError("no gateway serves")
        return SettingReport(list(self.stores[GATEWAY].in_force), [])

    def open_response(self, *_, content, **__):
        setting, store = msgspec.json.decode(content, type=SignedSetting), self.stores[GATEWAY]
        if command := self.concurrent_command:
            self.concurrent_command = None
            command()
        failure = self.failures.pop() if self.failures else None
        if not self.is_serving or failure == "isolated":
            self.stores[ISOLATED_GATEWAY].add_setting(setting)
        if not self.is_serving or failure in ("isolated", "lost request"):
            raise GatewayUnavailableError(failure)
        if setting not in store.in_force and not store.in_force.is_successor(setting, time.time()):
            raise RequestRefusedError("repeat the command")
        store.add_setting(setting)
        if failure:
            raise GatewayUnavailableError(failure)
        return SimpleNamespace(content=msgspec.json.encode(SavedChange(1, "")))

    def link_nodes(self, *nodes):
        for sender, recipient in nodes, nodes[::-1]:
            exchange = SettingExchange(self.stores[sender].in_force)
            exchange.add_peer(recipient, self.stores[recipient].in_force.by_digest)
            for update in exchange.take_updates(recipient):
                self.stores[recipient].add_setting(update.setting)

    def link_all_nodes(self):
        for node in NODES[1:] * 2:
            self.link_nodes(GATEWAY, node)

    def restart_node(self, node, *, is_wiped=False, package_source=None):
        machine = self.machines[node]
        self.stores[node].close()
        if is_wiped:
            (machine.get_data_directory(node) / FILE_NAME).unlink(missing_ok=True)
        if package_source and (data := _create_files(package_source, [node]).get(FILE_NAME)):
            (machine.directory / FILE_NAME).write_bytes(data)
        self.stores[node] = SettingStore(machine, node)

    def is_accepted(self, node, credential):
        """`credential` is a token, a receiver's name and certificate, or a server's id."""
        store = self.stores[node]
        if isinstance(credential, NodeId):
            lists = store.get_value(SERVERS, ServerLists)
            return lists is None or str(credential) not in lists.removed_servers
        if isinstance(credential, tuple):
            return not is_revoked(credential[1], credential[0], store.trust)
        entry = TokenRegistry(self.machines[node], store).find_entry(credential)
        return entry is not None and entry.is_valid(time.time())


@pytest.fixture
def model(tmp_path, monkeypatch):
    model = ModelCluster(tmp_path)
    monkeypatch.setattr(settings, "Subscriber", lambda *_, **__: model)
    return model


def read_certificate(cluster, node):
    return str(node), x509.load_pem_x509_certificate(
        cluster.get_certificate_path(node).read_bytes()
    )


def create_token(cluster, name, capsys, expires_in="1d"):
    tokens.create_token(name, "read", expires_in, cluster.directory)
    return capsys.readouterr().out.split()[-1]


def run_random_command(random, cluster, model, created, revoked, capsys):
    """Add to `created` and `revoked` only what a command confirms."""
    receiver, directory = NodeId(Role.RECEIVER, random.randrange(10)), cluster.directory
    with suppress(InputError, GatewayUnavailableError):
        match random.choice(("create", "token", "token", "key", "key", "certify", "add", "remove")):
            case "token" if created:
                name = random.choice(list(created))
                token = created.pop(name)
                tokens.revoke_token(name, directory)
                revoked.append(token)
            case "key":
                certificate = read_certificate(cluster, receiver)
                certificates.revoke_nodes(cluster, [receiver], force=True)
                revoked.append(certificate)
            case "certify":
                certificates.certify_nodes(directory, [str(receiver)], force=True)
            case "add":
                host = f"host-{random.randrange(3)}.example"
                servers.add_server(servers.AddedRole.AGGREGATOR, host, None, directory, force=True)
            case "remove":
                node = NodeId(Role.AGGREGATOR, random.randrange(1, 4))
                servers.remove_servers([str(node)], directory, force=True)
                revoked += [node] * model.is_serving
            case _:
                name = f"token-{random.getrandbits(32)}"
                created[name] = create_token(cluster, name, capsys)
        if random.random() < 0.2:
            settings.publish_settings(directory)


@pytest.mark.parametrize("seed", range(12))
def test_no_confirmed_revocation_or_token_is_lost(model, capsys, monkeypatch, tmp_path, seed):
    if seed % 3 == 2:  # So that the settings outgrow one version.
        monkeypatch.setattr(setting_set, "MAX_VALUE_BYTES", 400)
    random, created, revoked, refused = Random(seed), {}, [], {node: [] for node in NODES}
    directories = [model.copy_original(f"operator-{index}") for index in range(3)]
    backups = [model.original.directory]

    def run_command(cluster):
        run_random_command(random, cluster, model, created, revoked, capsys)

    for step in range(60):
        cluster, other = random.sample(directories, 2)
        node, action = random.choice(NODES), random.randrange(12)
        if action == 0:
            backups.append(shutil.copytree(cluster.directory, tmp_path / f"backup-{step}"))
        elif action == 1:
            shutil.rmtree(cluster.directory)
            shutil.copytree(random.choice(backups), cluster.directory)
        elif action in (2, 3):
            model.restart_node(node, package_source=cluster)
        elif action == 4 and node != GATEWAY:
            model.restart_node(node, is_wiped=True)
            refused[node] = []
        elif action in (5, 6):
            model.link_nodes(*random.sample(NODES, 2))
        else:
            model.is_serving = random.random() < 0.8
            kinds = None, None, None, "isolated", "lost request", "lost response"
            model.failures = [random.choice(kinds)]
            if random.random() < 0.3:
                model.concurrent_command = lambda other=other: run_command(other)
            run_command(cluster)
            model.concurrent_command = None
        assert not any(model.is_accepted(GATEWAY, item) for item in revoked)
        assert all(model.is_accepted(GATEWAY, token) for token in created.values())
        keys = [item for item in revoked if not isinstance(item, str)]
        for node in NODES:
            assert not any(model.is_accepted(node, item) for item in refused[node])
            refused[node] = [item for item in keys if not model.is_accepted(node, item)]
    model.link_all_nodes()
    assert revoked
    assert not any(model.is_accepted(node, item) for node in NODES for item in revoked)
    model.is_serving, model.failures = True, []
    for cluster in directories:
        with suppress(InputError):  # It names a discarded change.
            settings.publish_settings(cluster.directory)
        settings.publish_settings(cluster.directory)
        assert all(item in model.stores[GATEWAY].in_force for item in read_setting_set(cluster))


def test_publish_keeps_a_revocation_that_another_change_has_overtaken(model, capsys):
    token, other = create_token(model.original, "leaked", capsys), model.copy_original("other")
    model.failures = ["lost request"]
    with pytest.raises(InputError, match="publish"):
        tokens.revoke_token("leaked", model.original.directory)
    tokens.list_tokens(model.original.directory)
    assert "leaked" in capsys.readouterr().out
    other_token = create_token(other, "analyst", capsys)
    settings.publish_settings(model.original.directory)
    assert not model.is_accepted(GATEWAY, token) and model.is_accepted(GATEWAY, other_token)


def test_failed_revocation_can_be_repeated(model, capsys):
    token, model.failures = create_token(model.original, "leaked", capsys), ["lost request"]
    with pytest.raises(InputError, match="publish"):
        tokens.revoke_token("leaked", model.original.directory)
    tokens.revoke_token("leaked", model.original.directory)
    assert not model.is_accepted(GATEWAY, token)


def test_conflicting_server_change_is_named_and_reverted(model):
    def add_aggregator(cluster, host):
        servers.add_server(servers.AddedRole.AGGREGATOR, host, None, cluster.directory)

    other = model.copy_original("other")
    model.concurrent_command = lambda: add_aggregator(other, "first.example")
    with pytest.raises(InputError, match=r"add aggregator-2 on second\.example` is not in force"):
        add_aggregator(model.original, "second.example")
    add_aggregator(model.original, "second.example")
    aggregators = Cluster.load(model.original.directory).configuration.aggregators
    assert [item.host for item in aggregators[2:]] == ["first.example", "second.example"]


def test_full_token_table_blocks_no_revocation(model, capsys):
    table = {hash_token(str(n)): TokenEntry(f"{n:04}", "read") for n in range(1000)}
    padding = "x" * (MAX_VALUE_BYTES - len(msgspec.json.encode(table)))
    table[hash_token("0")] = TokenEntry(f"0000{padding}", "read")
    sign_settings(model.original, {TOKENS: table}, "")
    settings.publish_settings(model.original.directory)
    for number in range(1, 4):
        tokens.revoke_token(f"{number:04}", model.original.directory)
    new_token = create_token(model.original, "new", capsys)
    model.link_all_nodes()
    accepted = [model.is_accepted(ISOLATED_GATEWAY, token) for token in (*"01234", new_token)]
    assert accepted == [True, False, False, False, True, True]
    assert len(list(model.stores[GATEWAY].in_force)) == 2


def test_revoked_token_in_a_gateways_file_outlasts_its_expiry(model, capsys, monkeypatch):
    token = create_token(model.original, "leaked", capsys, "1h")
    model.machines[GATEWAY].get_token_path("read").write_text(token)
    tokens.revoke_token("leaked", model.original.directory)
    unix_time = time.time() + 7200
    monkeypatch.setattr(time, "time", lambda: unix_time)
    create_token(model.original, "other", capsys)
    assert not model.is_accepted(GATEWAY, token)


@pytest.mark.parametrize("saved_count", [0, 1])
def test_revocation_during_a_retirement_outlasts_the_old_authority(
    model, capsys, monkeypatch, saved_count
):
    """The other directory signs with the old authority, after `saved_count` of the new versions."""
    original, token = model.original, create_token(model.original, "leaked", capsys)
    certificates.add_authority(original.directory)
    for machine in model.machines.values():
        shutil.copy(original.authority_path, machine.authority_path)
    other = model.copy_original("other")
    monkeypatch.setattr(certificates, "_list_pending_nodes", lambda _: [])
    monkeypatch.setattr(certificates, "check_availability", lambda *_: None)
    revoke_token = partial(tokens.revoke_token, "leaked", other.directory)
    model.concurrent_command = (
        partial(setattr, model, "concurrent_command", revoke_token) if saved_count else revoke_token
    )
    certificates.retire_authority(original.directory)
    shutil.copy(original.authority_path, model.machines[GATEWAY].authority_path)
    model.machines[GATEWAY].get_token_path("read").write_text(token)
    model.restart_node(GATEWAY)
    assert len(model.stores[GATEWAY].trust.authorities) == 1
    assert not model.is_accepted(GATEWAY, token)


def test_revocation_that_exceeds_one_version_is_split(model):
    tokens_text = [f"token-0123456789abcdef-{number}" for number in range(1500)]
    for cluster in model.original, model.machines[GATEWAY]:
        cluster.get_token_path("read").write_text(" # shared\n".join([*tokens_text, ""]))
    tokens.revoke_token("shared", model.original.directory)
    table = model.stores[GATEWAY].get_value(TOKENS, dict)
    assert all(table[hash_token(token)].is_revoked for token in tokens_text)


def test_replaced_successor_does_not_revive_a_retired_authority():
    stages = (b"A", b"B"), (b"A", b"C"), (b"C",)
    values = [msgspec.json.encode(Trust(authorities=stage)).decode() for stage in stages]
    versions = [SignedSetting(TRUST, number, value, "") for number, value in enumerate(values, 1)]
    for order in permutations(versions):
        assert SettingSet(order).get_trust().authorities == (b"C",)
