"""No configuration, log or change yields a roster in which one receiver can create a channel."""

from random import Random

import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import Band, NodeId, ReceiverSite, Role
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.control import RosterAction
from tests.coordinator.scripted_fleet import ScriptedCluster
from tests.peers import COORDINATOR
from tests.simulator.cluster import create_configuration


def create_coordinator(receiver_count, band):
    receivers = tuple(ReceiverSite("127.0.0.1", 1000 + n) for n in range(receiver_count))
    configuration = replace(create_configuration(1, 1), band=band, receivers=receivers)
    return Coordinator(configuration, NodeId(Role.COORDINATOR, 0), Random(0))


@pytest.mark.parametrize(("projection_count", "minimum"), [(64, 32), (16, 8)])
def test_edited_configuration_is_refused(projection_count, minimum):
    band = Band(projection_count=projection_count)
    create_coordinator(minimum, band)
    with pytest.raises(InputError, match=f"the minimum is {minimum} at projection_count"):
        create_coordinator(minimum - 1, band)


def test_small_roster_in_the_log_is_refused(monkeypatch):
    cluster = ScriptedCluster()
    with monkeypatch.context() as patch:
        patch.setattr(Roster, "check_size", lambda *_: None)
        assert cluster.change_roster(RosterAction.RETIRE, *range(35)).error is None
    cluster.world.processes[COORDINATOR].stop()
    cluster.world.processes[COORDINATOR].start()
    with pytest.raises(InputError, match="roster of 5 receivers"):
        cluster.run_for(2)


@pytest.mark.parametrize("seed", range(10))
def test_no_sequence_of_changes_lowers_the_quorum_below_that_of_the_minimum(seed):
    random, roster, quorums = Random(seed), Roster((1 << 40) - 1), set()
    actions = [*RosterAction, RosterAction.RETIRE, RosterAction.QUARANTINE]
    for _ in range(500):
        try:
            roster = roster.apply_action(random.choice(actions), 1 << random.randrange(40), Band())
        except InputError:
            continue
        assert roster.enabled.bit_count() >= roster.quorum
        quorums.add(roster.quorum)
    assert min(quorums) == Roster((1 << 32) - 1).quorum
