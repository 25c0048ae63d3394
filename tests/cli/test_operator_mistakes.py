"""Mistakes that would stop the maps or lock the operator out. A mock replaces the gateways."""

import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import msgspec
import pytest

from spectrum_watch.api import SavedChange, SettingReport
from spectrum_watch.cli import certificates, options, servers, tokens
from spectrum_watch.cli.cluster import provision_receivers
from spectrum_watch.cli.settings import publish_settings
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.cluster.certificates import list_subjects
from spectrum_watch.configuration import Cluster, Role
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import SignedSetting
from tests.live_cluster import SMALL_CLUSTER, run_command


@pytest.fixture(scope="module")
def template(tmp_path_factory):
    directory = tmp_path_factory.mktemp("template")
    run_command("init", directory, *SMALL_CLUSTER, "--tls")
    return directory


@pytest.fixture
def directory(template, tmp_path):
    return shutil.copytree(template, tmp_path / "original")


@pytest.fixture
def gateway(directory, monkeypatch):
    """Every node works, except those in `down`. The requested gateway is the first of the URLs."""
    state = SimpleNamespace(settings={}, rotated=[], down=set(), retired=set(), serving=True)
    state.sites_from_log, cluster = False, Cluster.load(directory)

    def list_working(role):
        nodes = Cluster.load(directory).configuration.list_nodes(role)
        return [node.number for node in nodes if str(node) not in state.down]

    def get_status(subscriber):
        return SimpleNamespace(
            gateway=cluster.get_api_urls().index(subscriber._urls[0]),
            serving=state.serving,
            quorum=(40 - len(state.retired)) * 6 // 10,
            connected_aggregators=list_working(Role.AGGREGATOR),
            usable_solvers=list_working(Role.SOLVER),
            slow_solvers=[],
            coordinators=[
                SimpleNamespace(id=number, state="standby")
                for number in list_working(Role.COORDINATOR)
            ],
            holders=[
                SimpleNamespace(id=n, state="serving" if n in list_working(Role.HOLDER) else "")
                for n in range(5)
            ],
            versions={"1": {role: [(n, n) for n in list_working(role)] for role in Role}},
        )

    def get_fleet(subscriber):
        if cluster.get_api_urls().index(subscriber._urls[0]) not in list_working(Role.GATEWAY):
            raise GatewayUnavailableError("connection refused")
        numbers = set(list_working(Role.RECEIVER)) - state.retired
        reports = [SimpleNamespace(id=n, state="contributing", problem=None) for n in numbers]
        return SimpleNamespace(
            receivers=reports, serving=state.serving, sites_from_log=state.sites_from_log
        )

    def save_setting(*_, content, **__):
        setting = msgspec.json.decode(content, type=SignedSetting)
        state.settings[setting.name] = setting
        return SimpleNamespace(content=msgspec.json.encode(SavedChange(1, "")))

    def get_report(*_):
        return SettingReport(list(state.settings.values()), state.rotated)

    monkeypatch.setattr(Subscriber, "get_status", get_status)
    monkeypatch.setattr(Subscriber, "get_fleet", get_fleet)
    monkeypatch.setattr(Subscriber, "get_object", get_report)
    monkeypatch.setattr(Subscriber, "open_response", save_setting)
    return state


def list_receivers(numbers):
    return [f"receiver-{number}" for number in numbers]


def rotate_every_node(directory, gateway):
    certificates.add_authority(directory)
    certificates.certify_nodes(directory)
    cluster = Cluster.load(directory)
    gateway.rotated = list(map(str, {*list_subjects(cluster), *cluster.configuration.list_nodes()}))


@pytest.mark.parametrize("is_reissue", [False, True])
@pytest.mark.parametrize(
    ("down", "name", "cause"),
    [
        (["aggregator-1"], "aggregator-0", "0 working aggregators"),
        (["holder-0", "holder-1"], "holder-2", "2 working holders"),
        (["coordinator-1", "coordinator-2"], "coordinator-0", "0 working coordinators"),
        (["solver-1", "solver-2"], "coordinator-0", "0 working solvers"),
        (list_receivers(range(1, 17)), "receiver-0", "23 working receivers"),
        (list_receivers(range(1, 17)), "radio-0", "23 working radios"),
    ],
)
def test_key_that_maps_need_now_is_not_revoked(directory, gateway, down, name, cause, is_reissue):
    gateway.down = set(down)
    with pytest.raises(InputError, match=cause):
        if is_reissue:
            certificates.certify_nodes(directory, [name])
        else:
            certificates.revoke_keys([name], directory)
    assert not (directory / "settings.json").exists()
    certificates.revoke_keys([name], directory, force=True)
    assert name in gateway.settings["trust"].value


def test_retired_receivers_do_not_count_against_a_revocation(directory, gateway):
    gateway.retired = set(range(20))
    certificates.revoke_keys(list_receivers(range(21)), directory)
    assert "receiver-20" in gateway.settings["trust"].value


def test_last_gateway_with_a_valid_key_stays(directory, gateway):
    certificates.revoke_keys(["gateway-1"], directory)
    with pytest.raises(InputError, match="0 of 2 gateways"):
        servers.remove_servers(["gateway-0"], directory)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_missing_link_to_a_revoked_aggregator_blocks_no_revocation(
    directory, gateway, monkeypatch, is_revoked
):
    servers.add_server(servers.AddedRole.AGGREGATOR, "127.0.0.1", None, directory)
    if is_revoked:
        certificates.revoke_keys(["aggregator-0"], directory)
    report = SimpleNamespace(id=0, state="offline", problem="no link to aggregator-0: refused")
    monkeypatch.setattr(Subscriber, "get_fleet", lambda _: SimpleNamespace(receivers=[report]))
    with nullcontext() if is_revoked else pytest.raises(InputError, match="may need that"):
        certificates.revoke_keys(["aggregator-1"], directory)


def test_last_serving_gateway_keeps_its_key(directory, gateway):
    certificates.certify_nodes(directory, ["gateway-0"])
    gateway.serving = False  # It has not restarted with its new key.
    with pytest.raises(InputError, match="no other gateway serves"):
        certificates.certify_nodes(directory, ["gateway-1"])


def test_revoked_gateway_gets_no_token(directory, gateway):
    certificates.revoke_keys(["gateway-0"], directory)
    with options.create_subscriber(directory, None, None, None, access="admin") as subscriber:
        assert subscriber._urls == Cluster.load(directory).get_api_urls()[1:]


def test_commands_skip_a_revoked_line_of_the_token_file(directory, gateway):
    (directory / "tokens/admin").write_text(
        f"{'abcdefgh' * 4} # stolen\n{'01234567' * 4} # added\n"
    )
    tokens.revoke_token("stolen", directory)
    with options.create_subscriber(directory, None, None, None, access="admin") as subscriber:
        assert subscriber._client.headers["authorization"] == f"Bearer {'01234567' * 4}"


def test_authority_stays_while_an_own_solver_needs_it(directory, gateway):
    rotate_every_node(directory, gateway)
    gateway.rotated.remove("solver-1")
    with pytest.raises(InputError, match="new authority: solver 1;"):
        certificates.retire_authority(directory)
    certificates.retire_authority(directory, ["coordinator-1", "gateway-0"])
    assert gateway.settings["trust"].description == "retire an authority"


def test_outdated_directory_drops_no_authority_in_use(directory, gateway, tmp_path):
    before_rotation = shutil.copytree(directory, tmp_path / "before")
    rotate_every_node(directory, gateway)
    during_rotation = shutil.copytree(directory, tmp_path / "during")
    with pytest.raises(InputError, match="lacks the newest authority"):
        certificates.add_authority(before_rotation)
    certificates.retire_authority(directory)
    rotate_every_node(directory, gateway)
    with pytest.raises(InputError, match="lacks the newest authority"):
        certificates.retire_authority(during_rotation)


def test_publish_adds_the_servers_that_an_outdated_directory_lacks(directory, gateway, tmp_path):
    outdated = shutil.copytree(directory, tmp_path / "outdated")
    servers.add_server(servers.AddedRole.AGGREGATOR, "127.0.0.9", None, directory)
    publish_settings(outdated)
    assert Cluster.load(outdated).configuration == Cluster.load(directory).configuration


def test_outdated_directory_reuses_no_receiver_id(directory, gateway, tmp_path):
    outdated = shutil.copytree(directory, tmp_path / "outdated")
    provision_receivers(directory)
    with pytest.raises(InputError, match="knows 41 receivers"):
        provision_receivers(outdated)
    shutil.copy(directory / "cluster.toml", outdated)
    provision_receivers(outdated)
    assert len(Cluster.load(outdated).configuration.receivers) == 42


def test_outdated_directory_reuses_no_receiver_id_without_a_gateway(directory, tmp_path):
    outdated = shutil.copytree(directory, tmp_path / "outdated")
    run_command("provision", directory, "--offline")
    with pytest.raises(InputError, match=r"receiver id 40 is unused.*--offline"):
        provision_receivers(outdated)
    assert len(Cluster.load(outdated).configuration.receivers) == 40
    assert len(Cluster.load(directory).configuration.receivers) == 41


@pytest.mark.parametrize("offline", [False, True])
def test_connected_receiver_keeps_an_id_that_no_gateway_lists(
    directory, gateway, tmp_path, offline
):
    outdated = shutil.copytree(directory, tmp_path / "outdated")
    provision_receivers(directory)
    gateway.retired = {40}  # It leaves the mock's fleet, and stays connected.
    with pytest.raises(InputError, match="knows 41 receivers"):
        provision_receivers(outdated, offline=offline)


@pytest.mark.parametrize(("serving", "sites_from_log"), [(False, True), (True, False)])
def test_one_gateway_confirms_an_id_only_with_the_current_logs_sites(
    directory, gateway, serving, sites_from_log
):
    gateway.down, gateway.serving, gateway.sites_from_log = {"gateway-0"}, serving, sites_from_log
    with pytest.raises(InputError, match="--offline"):
        provision_receivers(directory)
    gateway.serving = gateway.sites_from_log = True
    provision_receivers(directory)
    assert len(Cluster.load(directory).configuration.receivers) == 41
