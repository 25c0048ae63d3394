"""Simulated clusters in which clocks or fixed keys are wrong."""

import pytest

from spectrum_watch.configuration import NodeId, Role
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


def test_refusal_at_an_aggregator_reaches_the_gateway():
    cluster = SimulatedCluster(0, Settings(is_full=True))
    cluster.start_processes()
    aggregator = cluster.list_processes(Role.AGGREGATOR)[0].machine
    aggregator.peer_refusals[NodeId(Role.RECEIVER, 99)] = "frame_period_ms is 20"
    cluster.world.run_for(1)
    status = cluster.world.processes[GATEWAY].machine.get_fleet_status(cluster.world.now)
    assert status.refusals == ["frame_period_ms is 20"]
