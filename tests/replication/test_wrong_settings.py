"""Simulated clusters in which clocks or fixed keys are wrong."""

import pytest

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.records import Status
from tests.simulator.checkers.saved_maps import SavedMapChecker
from tests.simulator.cluster import GATEWAY, Settings, SimulatedCluster
from tests.simulator.world import UNIX_OFFSET_S

NO_CORRECT_CLOCK_PAIR = pytest.mark.xfail(
    strict=True, reason="before the first live map, only the holders' clocks limit the log"
)


@pytest.mark.parametrize("ahead_count", [3, pytest.param(4, marks=NO_CORRECT_CLOCK_PAIR)])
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
