"""Whole clusters whose open frames need a receiver that is retired, and then distrusted."""

import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.control import RosterAction
from spectrum_watch.protocol.records import compute_quorum
from tests.simulator.cluster import READER
from tests.simulator.test_time_labels import SERVER_ROLES, Outage


def change_roster(outage, action, has_failover):
    coordinators = outage.cluster.list_processes(Role.COORDINATOR)
    reader = outage.world.processes[READER].machine
    nodes = [process.node for process in coordinators]
    reader.submit_action(nodes, action, len(outage.receivers) - 1)
    outage.world.run_for(1)
    if has_failover:
        for process in coordinators:
            process.stop(is_power_loss=True)
            process.start()
    outage.world.run_for(2)


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("last_action", [RosterAction.RELEASE, RosterAction.DISCARD])
def test_quarantined_receivers_frames_stay_open_until_a_decision(last_action, has_failover):
    outage = Outage(seed=has_failover)
    records = []
    outage.saved_maps.record_observers.append(records.append)
    world, receiver = outage.world, outage.receivers[-1]
    skipping = outage.radios[: -compute_quorum(len(outage.radios))]
    for radio in skipping:
        radio.machine.skips_frames = True
    world.run_for(0.2)
    first_frame = outage.get_frame()
    world.run_for(1)
    frames = set(range(first_frame, outage.get_frame()))
    world.run_for(0.5)
    for radio in skipping:
        radio.machine.skips_frames = False
    receiver.stop()

    def list_open_frames():
        return frames & {frame for bounds in records[-1].unrecovered for frame in range(*bounds)}

    for process in outage.cluster.list_processes(*SERVER_ROLES):
        process.start()
    world.run_for(3)
    for action in RosterAction.RETIRE, RosterAction.QUARANTINE:
        change_roster(outage, action, has_failover)
    receiver.start()
    world.run_for(3)
    assert records[-1].retired_quarantined and list_open_frames() == frames

    change_roster(outage, last_action, has_failover)
    maps = outage.finish()
    is_discarded = last_action is RosterAction.DISCARD
    assert bool(records[-1].discarded) == is_discarded and not list_open_frames()
    assert frames & maps.keys() == (set() if is_discarded else frames)
