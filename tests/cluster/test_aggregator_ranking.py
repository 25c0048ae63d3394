from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Endpoint, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.receiver.peer_selection import AggregatorSelection
from tests.peers import BAND

RECEIVER_IDS = range(800)


@pytest.fixture(scope="module")
def configuration(tmp_path_factory):
    hosts = [f"127.0.0.{number}" for number in range(1, 6)]
    layout = Layout([(0, 0, "")] * 10, BAND, aggregator_count=8, hosts=hosts, base_port=20_000)
    configuration = create_cluster(tmp_path_factory.mktemp("cluster"), layout).configuration
    return replace(configuration, initial_aggregator_count=8)


def add_aggregator(configuration):
    number = len(configuration.aggregators)
    endpoint = Endpoint(f"127.0.0.{1 + number % 5}", 21_000 + number)
    return replace(configuration, aggregators=(*configuration.aggregators, endpoint))


def remove_aggregators(configuration, *nodes):
    names = *(configuration.removed_servers or ()), *map(str, nodes)
    return replace(configuration, removed_servers=names)


def list_routes(configuration):
    return [configuration.get_aggregators(number) for number in RECEIVER_IDS]


@pytest.mark.parametrize("seed", range(3))
def test_a_change_moves_only_the_receivers_of_that_aggregator(configuration, seed):
    random, routes = Random(seed), list_routes(configuration)
    for step in range(24):  # Most of the initial aggregators are replaced.
        if step % 2 == 0:
            configuration = add_aggregator(configuration)
            changed = configuration.list_nodes(Role.AGGREGATOR)[-1]
        else:
            changed = random.choice(configuration.list_nodes(Role.AGGREGATOR)[:3])
            configuration = remove_aggregators(configuration, changed)
        previous, routes = routes, list_routes(configuration)
        for old, new in zip(previous, routes, strict=True):
            assert old[0] == new[0] or changed in (old[0], new[0])
            assert len({configuration.get_endpoint(node).host for node in new}) == 2
        counts = Counter(route[0] for route in routes)
        primaries = list(map(configuration.get_primary_aggregator, RECEIVER_IDS))
        assert primaries == [route[0].number for route in routes]
        assert sorted(counts) == configuration.list_nodes(Role.AGGREGATOR)
        assert max(counts.values()) < 1.35 * len(routes) / len(counts)


def test_removed_servers_must_be_removable(configuration):
    for name in ("holder-0", "solver-0", "aggregator-8", "aggregator"):
        with pytest.raises(InputError, match=f"removed_servers has '{name}'"):
            remove_aggregators(configuration, name)
    with pytest.raises(InputError, match="last gateway"):
        remove_aggregators(configuration, "gateway-0", "gateway-1")
    removed = NodeId(Role.AGGREGATOR, 3)
    with pytest.raises(InputError, match="aggregator-3 was removed"):
        remove_aggregators(configuration, removed).get_endpoint(removed)


def test_receiver_keeps_its_links_until_those_to_new_aggregators_are_open(configuration):
    extended = add_aggregator(add_aggregator(configuration))
    number = next(n for n in RECEIVER_IDS if min(extended.get_aggregators(n)).number == 8)
    old, new = configuration.get_aggregators(number), extended.get_aggregators(number)
    selection = AggregatorSelection(number)
    assert selection.select_peers(configuration, old, []) == old
    assert set(selection.select_peers(extended, old, new)) == {*old, *new}
    assert len(selection.select_peers(extended, [*old, new[0]], [])) == 3
    assert selection.select_peers(extended, old + new, []) == new


def test_receiver_searches_one_at_a_time_for_an_aggregator_that_runs(configuration):
    selection, ranking = AggregatorSelection(5), configuration.rank_aggregators(5)
    selected = selection.select_peers(configuration, [], [])
    assert selected == ranking[:2]
    for substitute in 2 * ranking[2:]:
        selected = selection.select_peers(configuration, [], selected)
        assert selected == [*ranking[:2], substitute]
    assert selection.select_peers(configuration, selected[2:], selected[:2]) == selected
    assert selection.select_peers(configuration, selected, []) == ranking[:2]
