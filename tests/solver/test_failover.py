"""What the saved log shows while solvers fail, or hear more than the leader does."""

from random import Random

import pytest

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.records import Status
from tests.coordinator.scripted_fleet import SOLVERS, ScriptedCluster
from tests.coordinator.test_lasting_defects import (
    RECEIVER_COUNT,
    create_cluster,
    get_backlog_s,
    restart_coordinator,
)
from tests.coordinator.test_scheduler import check_maps
from tests.peers import COORDINATOR

AGGREGATORS = [NodeId(Role.AGGREGATOR, number) for number in range(2)]
ROSTER = ((0, RECEIVER_COUNT - 1),)
THREE_SOLVERS = [NodeId(Role.SOLVER, number) for number in range(3)]


def check_frames(cluster, duration_s, max_latency_s):
    """Every frame since the start has a map of every receiver."""
    records = cluster.run_for(duration_s)
    check_maps(cluster.observer.records, ROSTER)
    assert max(map(cluster.get_latency_s, records)) <= max_latency_s
    assert cluster.get_latency_s(records[-1]) < 0.2


@pytest.mark.parametrize("peers", [[COORDINATOR], AGGREGATORS[:1], AGGREGATORS])
@pytest.mark.parametrize("is_outbound", [False, True])
def test_one_healthy_solver_of_three_is_enough(peers, is_outbound):
    cluster = ScriptedCluster(RECEIVER_COUNT, solvers=THREE_SOLVERS)
    for pair in [(solver, peer) for solver in THREE_SOLVERS[:2] for peer in peers]:
        cluster.world.stall(*(pair if is_outbound else pair[::-1]), 60)
    check_frames(cluster, 2, 0.5)


def test_solvers_that_each_lack_another_aggregator_still_reach_every_receiver():
    cluster = create_cluster()
    for solver, aggregator in zip(SOLVERS, AGGREGATORS, strict=True):
        cluster.world.stall(solver, aggregator, 60)
    check_frames(cluster, 2, 0.5)


def test_pause_of_every_solver_loses_no_frame_and_does_not_slow_the_next_failover():
    cluster = create_cluster()
    for solver in SOLVERS:
        cluster.world.processes[solver].pause(2)
    cluster.run_for(2.5)
    cluster.world.processes[SOLVERS[0]].pause(60)
    check_frames(cluster, 2, 0.5)


def test_frames_that_awaited_a_quorum_outlast_a_pause_of_every_solver():
    cluster = create_cluster()
    cluster.set_connected(range(10))
    cluster.run_for(0.2)
    for solver in SOLVERS:
        cluster.world.processes[solver].pause(2)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(4)
    assert {record.status for record in cluster.observer.records} == {Status.OK}


@pytest.mark.parametrize(("pause_s", "is_repeated"), [(0.5, False), (60, True)])
def test_backlog_is_repeated_only_if_its_solver_stays_silent(pause_s, is_repeated):
    cluster = create_cluster()
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.05)
    restart_coordinator(cluster, 5)
    cluster.run_for(0.6)
    cluster.world.processes[SOLVERS[0]].pause(pause_s)
    cluster.run_for(4)
    check_frames(cluster, 0.5, 0.2)
    assert ("coordinator_repeated_attempts" in cluster.observer.status.counters) == is_repeated


@pytest.mark.parametrize("seed", range(4))
def test_outage_keeps_pace_while_solvers_fail_in_turns(seed):
    cluster, random = create_cluster(), Random(seed)
    cluster.set_connected(range(10))
    for step in range(20):
        solver = cluster.world.processes[SOLVERS[step % 2]]
        solver.pause(random.uniform(0.05, 0.2)) if step % 4 else solver.cut_link(COORDINATOR, 0)
        cluster.run_for(random.uniform(0.05, 0.2))
    cluster.run_for(1.5)
    assert get_backlog_s(cluster) < 0.3


@pytest.mark.parametrize("stall_s", [0.04, 0.3, 1.5])
@pytest.mark.parametrize("stalled", [AGGREGATORS[1:], AGGREGATORS])
@pytest.mark.parametrize("changed_id", [3, 5])
def test_matrix_that_becomes_a_duplicate_unknown_to_the_leader_counts_once(
    changed_id, stalled, stall_s
):
    """Sums reach the leader through the solvers, and so can overtake the news of the matrix."""
    cluster = create_cluster()
    for aggregator in stalled:
        cluster.world.stall(aggregator, COORDINATOR, stall_s)
    cluster.healths[changed_id] = cluster.healths[4]
    records = cluster.run_for(stall_s + 1)
    pair = 1 << changed_id | 1 << 4
    assert {record.status for record in records} == {Status.OK}
    counts = [(convert_to_bitmap(item.contributors) & pair).bit_count() for item in records]
    assert max(counts) == counts[-1] == 1
