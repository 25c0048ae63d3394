from msgspec.structs import replace

from spectrum_watch.configuration import Endpoint, NodeId, Role
from spectrum_watch.coordinator.routing import Routing
from spectrum_watch.protocol.fusion import Health, Membership
from tests.peers import create_tiny_cluster

RECEIVER_IDS = range(100)


def report_links(routing, configuration, numbers):
    for number in numbers:
        node = NodeId(Role.AGGREGATOR, number)
        changes = {
            key: Health(None, None, {}) if node in configuration.get_aggregators(key) else None
            for key in RECEIVER_IDS
        }
        routing.apply_delays(number, Membership({}, {}, None), 1.0)
        routing.apply_changes(number, changes)
        routing.update_assignments(frozenset(), 1.0)


def test_added_aggregator_is_assigned_its_receivers_and_no_other_moves(tmp_path):
    initial = replace(create_tiny_cluster(tmp_path).configuration, initial_aggregator_count=2)
    routing = Routing(initial)
    for number in range(3):
        routing.add_aggregator(number)
    report_links(routing, initial, (0, 1))
    previous = routing.assignments
    extended = replace(initial, aggregators=(*initial.aggregators, Endpoint("127.0.0.9", 1)))
    routing.configuration = extended
    report_links(routing, extended, (2, 0, 1))
    moved = routing.assignments[NodeId(Role.AGGREGATOR, 2)]
    assert moved == sum(1 << n for n in RECEIVER_IDS if extended.get_primary_aggregator(n) == 2) > 0
    for node in initial.list_nodes(Role.AGGREGATOR):
        assert routing.assignments[node] == previous[node] & ~moved
