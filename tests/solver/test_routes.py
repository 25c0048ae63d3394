"""A receiver that moves between aggregators costs no other receiver's answer."""

import math

from spectrum_watch.configuration import NodeId, Role
from tests.coordinator.scripted_fleet import SOLVERS
from tests.coordinator.test_lasting_defects import RECEIVER_COUNT, create_cluster
from tests.coordinator.test_scheduler import check_maps


def count_refused_sums(cluster):
    return sum(cluster.world.processes[node].machine.counters["refused_sums"] for node in SOLVERS)


def test_sums_of_an_aggregator_that_returns_after_a_silence_are_not_refused():
    cluster = create_cluster()
    cluster.delays_s = {number: 0.02 + 0.002 * number for number in range(RECEIVER_COUNT)}
    frame = cluster.run_for(1)[-1].frame
    for _ in range(3):
        cluster.stall_aggregator(1, 0.11)
        cluster.run_for(1)
    assert count_refused_sums(cluster) == 0
    assert cluster.observer.records[-1].frame > frame + 250


def test_sums_in_flight_are_not_refused_when_one_receiver_moves():
    cluster = create_cluster()
    aggregator = NodeId(Role.AGGREGATOR, 0)
    cluster.world.processes[aggregator].machine.link_delays_s[0] = math.inf
    cluster.run_for(1)
    cluster.world.processes[aggregator].machine.link_delays_s[0] = 0
    for _ in range(20):
        cluster.world.stall(NodeId(Role.AGGREGATOR, 1), SOLVERS[0], 0.045)
        cluster.run_for(0.05)
    assert count_refused_sums(cluster) == 0
    check_maps(cluster.run_for(0.5), ((0, RECEIVER_COUNT - 1),))
