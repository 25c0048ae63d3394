"""Simulated clusters in which clocks or fixed keys are wrong."""

import pytest

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.records import Status
from tests.simulator.checkers.saved_maps import SavedMapChecker
from tests.simulator.cluster import GATEWAY, Settings, SimulatedCluster
from tests.simulator.world import UNIX_OFFSET_S


@pytest.mark.parametrize("ahead_count", [3, 4, 5])
def test_clocks_ahead_at_a_cold_start_close_no_future_frame(ahead_count):
    cluster = SimulatedCluster(0, Settings(is_full=True))
    saved_maps, world = SavedMapChecker(cluster), cluster.world
    for holder in cluster.list_processes(Role.HOLDER)[:ahead_count]:
        holder.clock_step_s = 40
    for process in cluster.list_processes(*set(Role) - {Role.RADIO}):
        process.start()
    world.run_for(6)
    end_time = cluster.configuration.band.get_start_time(saved_maps.end_frame)
    assert 0 <= UNIX_OFFSET_S + world.now - end_time < 3


SERVERS = Role.HOLDER, Role.COORDINATOR, Role.SOLVER, Role.AGGREGATOR


def start_cluster(clock_steps_s, processes_filter):
    """Start the processes that `processes_filter` accepts, with each role's clocks stepped."""
    cluster = SimulatedCluster(0, Settings(is_full=True))
    saved_maps = SavedMapChecker(cluster)
    for process in filter(processes_filter, cluster.list_processes(*Role)):
        process.clock_step_s = clock_steps_s.get(process.node.role, 0)
        process.start()
    return cluster, saved_maps


def get_log_age(cluster, saved_maps):
    end_time = cluster.configuration.band.get_start_time(saved_maps.end_frame)
    return UNIX_OFFSET_S + cluster.world.now - end_time


@pytest.mark.parametrize(
    ("ahead_roles", "absent_roles"),
    [(SERVERS, [Role.RADIO]), ([Role.HOLDER], [Role.RADIO, Role.RECEIVER])],
)
def test_other_nodes_outvote_the_holders_clocks_until_they_are_corrected(ahead_roles, absent_roles):
    steps_s = dict.fromkeys(ahead_roles, 3600)
    cluster, saved_maps = start_cluster(steps_s, lambda item: item.node.role not in absent_roles)
    cluster.world.run_for(6)
    assert 0 <= get_log_age(cluster, saved_maps) < 3
    for process in cluster.list_processes(*Role):
        process.clock_step_s = 0
        if process.node.role in absent_roles:
            process.start()
    cluster.world.run_for(4)
    assert 0 <= get_log_age(cluster, saved_maps) < 1
    assert saved_maps.saved[-1].record.status is Status.OK


@pytest.mark.parametrize(("radio_count", "status"), [(3, Status.INSUFFICIENT), (10, Status.OK)])
def test_measurements_show_the_time_if_every_receivers_clock_is_late(radio_count, status):
    def is_started(process):
        role, number = process.node
        return number < {Role.RADIO: radio_count, Role.RECEIVER: max(radio_count, 5)}.get(role, 9)

    cluster, saved_maps = start_cluster({Role.RECEIVER: -30}, is_started)
    cluster.world.run_for(6)
    assert 0 <= get_log_age(cluster, saved_maps) < 2
    assert saved_maps.saved[-1].record.status is status


@pytest.mark.parametrize("role", [Role.COORDINATOR, Role.AGGREGATOR, Role.RECEIVER])
def test_one_late_clock_does_not_stop_the_log_of_a_cluster_with_one_receiver(role):
    cluster = SimulatedCluster(0, Settings(is_full=True, coordinator_count=1))
    saved_maps = SavedMapChecker(cluster)
    cluster.list_processes(role)[0].clock_step_s = -3600
    for process in cluster.list_processes(*SERVERS) + cluster.list_processes(Role.RECEIVER)[:1]:
        process.start()
    cluster.world.run_for(6)
    assert 0 <= get_log_age(cluster, saved_maps) < 2


@pytest.mark.parametrize("outage_s", [1, 30])
def test_two_late_clocks_at_a_cold_start_do_not_stop_the_maps(outage_s):
    cluster = SimulatedCluster(0, Settings(is_full=True))
    saved_maps, world = SavedMapChecker(cluster), cluster.world
    radios = cluster.list_processes(Role.RADIO)
    half_count = len(radios) // 2
    for holder in cluster.list_processes(Role.HOLDER)[:2]:
        holder.clock_step_s = -3600
    for processes, duration_s in (
        ([], outage_s),
        (cluster.list_processes(Role.RECEIVER) + radios[:half_count], 1),
        (cluster.list_processes(*set(Role) - {Role.RADIO, Role.RECEIVER}), 3),
        (radios[half_count : len(radios) * 4 // 5], 5),
    ):
        for process in processes:
            process.start()
        world.run_for(duration_s)
    end_time = cluster.configuration.band.get_start_time(saved_maps.end_frame)
    assert 0 <= UNIX_OFFSET_S + world.now - end_time < 1
    assert saved_maps.saved[-1].record.status is Status.OK


def test_refusal_at_an_aggregator_reaches_the_gateway():
    cluster = SimulatedCluster(0, Settings(is_full=True))
    cluster.start_processes()
    aggregator = cluster.list_processes(Role.AGGREGATOR)[0].machine
    aggregator.peer_refusals[NodeId(Role.RECEIVER, 99)] = "frame_period_ms is 20"
    cluster.world.run_for(1)
    status = cluster.world.processes[GATEWAY].machine.get_fleet_status(cluster.world.now)
    assert status.refusals == ["frame_period_ms is 20"]


@pytest.mark.parametrize("has_live_map", [False, True])
def test_live_maps_resume_while_the_holders_clocks_stay_ahead(has_live_map):
    cluster, saved_maps = start_cluster({}, lambda _: has_live_map)
    cluster.world.run_for(2)
    radios = cluster.list_processes(Role.RADIO)
    for process in cluster.list_processes(*Role):
        process.clock_step_s = 40 * (process.node.role is Role.HOLDER)
        if process in radios and has_live_map:
            process.stop()
        elif process not in radios and not has_live_map:
            process.start()
    cluster.world.run_for(4)
    for process in radios:
        process.start()
    cluster.world.run_for(4)
    assert 0 <= get_log_age(cluster, saved_maps) < 1
    assert {item.record.status for item in saved_maps.saved[-20:]} == {Status.OK}
