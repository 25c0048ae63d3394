"""The receiver's rules for clocks and full logs, together with every other role."""

import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.records import Status
from tests.simulator.checkers.contributors import list_contributors
from tests.simulator.checkers.measurements import MeasurementChecker
from tests.simulator.checkers.recovery import RecoveryChecker
from tests.simulator.checkers.saved_maps import SavedMapChecker
from tests.simulator.cluster import Settings, SimulatedCluster
from tests.simulator.faults import FaultInjector


def cut_uplinks(cluster, receivers, duration_s):
    aggregators = cluster.list_processes(Role.AGGREGATOR)
    FaultInjector(cluster).separate_nodes(receivers, aggregators, duration_s)


@pytest.mark.parametrize("outage_s", [2, 8])
def test_maps_resume_and_no_acknowledged_frame_is_lost_in_a_small_log(outage_s):
    """The log holds 5 s. The receivers that the outage's frames need return after 20 s."""
    cluster = SimulatedCluster(0, Settings(is_full=True, measurement_log_frames=100))
    saved_maps, world = SavedMapChecker(cluster), cluster.world
    MeasurementChecker(cluster, saved_maps)
    recovery = RecoveryChecker(cluster, saved_maps)
    cluster.start_processes()
    world.run_for(2)
    count = cluster.workload.receiver_count // 3
    cut_uplinks(cluster, cluster.list_processes(Role.RECEIVER)[:count], 20)
    for is_silent, duration_s in (True, outage_s), (False, 19 - outage_s):
        for radio in cluster.list_processes(Role.RADIO)[-count:]:
            radio.machine.skips_frames = is_silent
        world.run_for(duration_s)
        assert (saved_maps.saved[-1].record.status is Status.INSUFFICIENT) == is_silent
    world.run_for(1)
    recovery.wait_for_recovered_maps()
    assert any(entry.record.recovered for entry in saved_maps.saved[1:])
    connected_radio = cluster.list_processes(Role.RADIO)[count].machine
    assert bool(connected_radio.counters["log_full"]) == (outage_s > 5)


def test_machine_that_boots_with_its_clock_ahead_enters_no_map():
    cluster = SimulatedCluster(0, Settings(is_full=True))
    saved_maps = SavedMapChecker(cluster)
    receiver, radio = (cluster.list_processes(role)[0] for role in (Role.RECEIVER, Role.RADIO))
    receiver.clock_step_s = radio.clock_step_s = 2
    cut_uplinks(cluster, [receiver], 3)
    cluster.start_processes()
    cluster.world.run_for(7)
    assert radio.machine.counters["acknowledged"] and radio.machine.counters["future_frame"]
    records = [entry.record for entry in saved_maps.saved[1:]]
    assert len(records) > 100
    assert not any(0 in list_contributors(record) for record in records)
