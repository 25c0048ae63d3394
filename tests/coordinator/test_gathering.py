"""A coordinator that has just started waits for the receivers that are still connecting."""

from spectrum_watch.coordinator.fleet import GATHERING_TIMEOUT_S, Fleet

from spectrum_watch.configuration import Role
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.protocol.fusion import Health, Membership
from tests.simulator.cluster import create_configuration

CONFIGURATION = create_configuration(5, 3)
RECEIVER_COUNT = len(CONFIGURATION.receivers)
ROSTER = Roster((1 << RECEIVER_COUNT) - 1)
PRIMARY, BACKUP = 0, 1


def create_fleet():
    fleet = Fleet(CONFIGURATION)
    for aggregator in CONFIGURATION.list_nodes(Role.AGGREGATOR):
        fleet.add_aggregator(aggregator)
    return fleet


def connect_receivers(fleet, receiver_ids, now, route=PRIMARY):
    """Return `has_gathered` after the receivers connect."""
    for number in receiver_ids:
        membership = Membership({number: Health(bytes([number]), None, {})}, {})
        fleet.apply_membership(CONFIGURATION.get_aggregators(number)[route], membership)
    fleet.update_assignments(ROSTER)
    fleet.update_gathering(ROSTER, now)
    return fleet.has_gathered


def test_complete_fleet_is_not_waited_for():
    fleet = create_fleet()
    assert not connect_receivers(fleet, range(RECEIVER_COUNT), 0, BACKUP)
    assert connect_receivers(fleet, range(RECEIVER_COUNT), 0)


def test_quorum_is_waited_for_while_it_grows():
    fleet, step_s = create_fleet(), 0.9 * GATHERING_TIMEOUT_S
    assert not connect_receivers(fleet, range(ROSTER.quorum - 1), 0)
    assert not connect_receivers(fleet, [], 60)
    assert not connect_receivers(fleet, [ROSTER.quorum - 1], 60)
    assert not connect_receivers(fleet, [ROSTER.quorum], 60 + step_s)
    assert not connect_receivers(fleet, [], 60 + 2 * step_s)
    assert connect_receivers(fleet, [], 60 + 3 * step_s)


def test_fleet_on_its_backups_is_waited_for_until_every_aggregator_has_settled():
    fleet = create_fleet()
    assert not connect_receivers(fleet, range(RECEIVER_COUNT), 0, BACKUP)
    for now in (1, 1 + 2 * GATHERING_TIMEOUT_S):
        assert not connect_receivers(fleet, [], now)
        for aggregator in fleet.start_poll(now):
            fleet.note_answer(aggregator)
    assert connect_receivers(fleet, [], now)
