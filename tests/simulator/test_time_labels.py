"""Whole clusters whose receivers reboot or are suspended while the servers are down."""

from functools import partial

import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.protocol.records import Exclusion, Status
from tests.simulator.checkers.contributors import check_contributors
from tests.simulator.checkers.recovery import RecoveryChecker
from tests.simulator.checkers.saved_maps import SavedMapChecker
from tests.simulator.cluster import Settings, SimulatedCluster
from tests.simulator.world import UNIX_OFFSET_S

SERVER_ROLES = Role.AGGREGATOR, Role.COORDINATOR


class Outage:
    """A cluster that has run for a second, and whose servers have then lost power."""

    def __init__(self, seed=0):
        self.cluster = cluster = SimulatedCluster(seed, Settings(is_full=True))
        self.world, self.band = cluster.world, cluster.configuration.band
        self.receivers = cluster.list_processes(Role.RECEIVER)
        self.radios = cluster.list_processes(Role.RADIO)
        self.saved_maps = saved_maps = SavedMapChecker(cluster)
        saved_maps.record_observers.append(partial(check_contributors, cluster.workload))
        self._recovery = RecoveryChecker(cluster, saved_maps)
        cluster.start_processes()
        self.world.run_for(1)
        self.stop_servers()

    def get_frame(self):
        return self.band.get_frame(UNIX_OFFSET_S + self.world.now)

    def stop_servers(self):
        for process in self.cluster.list_processes(*SERVER_ROLES):
            process.stop(is_power_loss=True)

    def restart_receivers(self, receivers, *, is_power_loss=True):
        for process in receivers:
            process.stop(is_power_loss=is_power_loss)
        self.world.run_for(0.5)
        for process in receivers:
            process.start()

    def finish(self, unavailable=0):
        """Start the servers, and return each frame's live or recovered map."""
        self.cluster.start_processes()
        self.world.run_for(6)
        self._recovery.wait_for_recovered_maps(unavailable)
        records = [item.record for item in self.saved_maps.saved[1:]]
        maps = [item for record in records for item in (record, *record.recovered)]
        self.recovered_frames = {item.frame for record in records for item in record.recovered}
        return {item.frame: item for item in maps if item.status is not Status.INSUFFICIENT}


@pytest.mark.parametrize("are_power_losses", [[True], [False, False], [True, False]])
def test_restarts_and_one_reboot_cost_no_participation(are_power_losses):
    outage = Outage()
    first_frame = outage.get_frame()
    for is_power_loss in are_power_losses:
        outage.restart_receivers(outage.receivers, is_power_loss=is_power_loss)
        outage.world.run_for(3)
    frames, maps = range(first_frame, outage.get_frame()), outage.finish()
    assert {(maps[key].excluded, maps[key].unproven_contributors) for key in frames} == {((), ())}
    assert outage.recovered_frames.isdisjoint(frames)


@pytest.mark.parametrize("rebooted_count", [4, 5, 10])
def test_unproven_measurements_are_used_only_without_a_proven_quorum(rebooted_count):
    outage = Outage()
    rebooted, ids = outage.receivers[:rebooted_count], ((0, rebooted_count - 1),)
    outage.restart_receivers(rebooted)
    first_frame = outage.get_frame()
    outage.world.run_for(4)
    frames = range(first_frame, outage.get_frame() - 10)
    outage.restart_receivers(rebooted)
    maps = outage.finish()
    results = {(maps[key].excluded, maps[key].unproven_contributors) for key in frames}
    if rebooted_count == 4:
        assert results == {(((Exclusion.UNPROVEN_TIME, ids),), ())}
    else:
        assert results == {((), ids)}
        assert outage.recovered_frames.issuperset(frames)


@pytest.mark.parametrize("seed", range(12))
def test_no_unmarked_map_uses_an_early_measurement(seed):
    """Six of the ten radios keep the right time, so `finish` also requires every frame's map."""
    outage, early, punctual = Outage(seed), set(), set()
    world, random, first_frame = outage.world, outage.world.random, outage.get_frame()

    def observe_measurement(radio, receiver, measurement):
        is_early = outage.band.get_start_time(measurement.frame) > UNIX_OFFSET_S + world.now + 0.3
        (early if is_early else punctual).add((measurement.frame, receiver.number))

    world.receive_observers[Measurement].append(observe_measurement)
    for index in range(6):
        for radio in outage.radios[:4]:
            radio.clock_step_s = random.choice((1.5, 4, 0 if index else 4))
        world.run_for(random.uniform(0.5, 2))
        receivers = random.sample(outage.receivers, random.randint(4, 10))
        match random.randrange(4):
            case 0 | 1 as kind:
                outage.restart_receivers(receivers, is_power_loss=kind == 0)
            case 2:
                for process in receivers:
                    process.suspend(2.2)
                world.run_for(2.2)
            case 3:
                outage.cluster.start_processes()
                world.run_for(1.5)
                outage.stop_servers()
    frames, maps = range(first_frame, outage.get_frame()), outage.finish(unavailable=0b1111)
    assert maps.keys() >= set(frames)
    assert early - punctual
    for frame, number in early - punctual:
        if item := maps.get(frame):
            marked = convert_to_bitmap(item.unproven_contributors)
            assert not (convert_to_bitmap(item.contributors) & ~marked) >> number & 1
