import shutil
from random import Random

import pytest
from msgspec.structs import replace

from spectrum_watch.cluster import membership, settings
from spectrum_watch.configuration import ELASTIC_ROLES, Cluster, Endpoint, NodeId, Role
from spectrum_watch.protocol.servers import ServerLists
from spectrum_watch.protocol.settings import SERVERS
from tests.peers import AGGREGATOR, create_tiny_cluster


@pytest.fixture
def cluster(tmp_path):
    return create_tiny_cluster(tmp_path / "original", tls=True)


def read_lists(cluster):
    return settings.read_setting(cluster, SERVERS, ServerLists)


def describe_servers(configuration):
    nodes = configuration.list_nodes()
    routes = [configuration.rank_aggregators(number) for number in range(10)]
    return [(n, configuration.get_machine(n), configuration.get_owner(n)) for n in nodes], routes


@pytest.mark.parametrize("seed", range(3))
def test_every_earlier_file_and_the_latest_setting_give_the_current_servers(cluster, seed):
    random, path, history = Random(seed), cluster.directory / "cluster.toml", []
    path.write_text(f"# The operator's note.\n{path.read_text()}")
    for _ in range(25):
        cluster = membership.load_current_cluster(cluster)
        history.append(configuration := cluster.configuration)
        role, host = random.choice(ELASTIC_ROLES), f"server-{random.randrange(3)}.example"
        nodes = [n for n in configuration.list_nodes(role) if configuration.get_owner(n) == n]
        match random.choice(("add", "remove", "move")):
            case "remove" if len(nodes) > 1:
                membership.remove_servers(cluster, [random.choice(nodes)])
            case "move":
                nodes += configuration.list_nodes(Role.HOLDER, Role.COORDINATOR)
                membership.move_servers(cluster, random.sample(nodes, 2), host, None)
            case _:
                node = membership.add_server(cluster, role, host, None)
                assert Cluster.load(cluster.directory).get_certificate_path(node).exists()
        expected = describe_servers(Cluster.load(cluster.directory).configuration)
        for earlier in history:
            assert describe_servers(read_lists(cluster).update_configuration(earlier)) == expected
    assert path.read_text().startswith("# The operator's note.\n")


def test_address_behind_nat_outlasts_changes(cluster):
    alias, (_, second) = Endpoint("nat.example", 443), cluster.configuration.aggregators
    site = replace(cluster.configuration, aggregators=(alias, second))
    membership.move_servers(cluster, [AGGREGATOR, NodeId(Role.AGGREGATOR, 1)], "b.example", None)
    aggregators = read_lists(cluster).update_configuration(site).aggregators
    assert aggregators == (alias, Endpoint("b.example", second.port))


def test_outdated_file_reuses_no_id_and_undoes_no_change(cluster, tmp_path):
    outdated = shutil.copy(cluster.directory / "cluster.toml", tmp_path)
    assert membership.add_server(cluster, Role.AGGREGATOR, "a.example", None).number == 2
    membership.remove_servers(membership.load_current_cluster(cluster), [AGGREGATOR])
    shutil.copy(outdated, cluster.directory)
    current = membership.load_current_cluster(cluster)
    assert membership.add_server(current, Role.AGGREGATOR, "b.example", None).number == 3
    nodes = Cluster.load(cluster.directory).configuration.list_nodes(Role.AGGREGATOR)
    assert [node.number for node in nodes] == [1, 2, 3]
