"""The fleet's part of a coordinator's status."""

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.protocol.control import CoordinatorStatus
from spectrum_watch.protocol.fusion import Health, Membership
from tests.peers import AGGREGATOR, create_tiny_cluster


def test_status_follows_each_report_and_disconnection(tmp_path):
    fleet = FleetHealth(create_tiny_cluster(tmp_path).configuration)

    def report_health(receiver_id, **fields):
        changes = {receiver_id: Health(bytes(64), fields.pop("problem", None), {}, **fields)}
        fleet.apply_membership(AGGREGATOR, Membership(changes, {}, None))
        fleet.follow_assignments({AGGREGATOR: (2 << receiver_id) - 1})

    def get_status(connected):
        status = CoordinatorStatus(True, [0], (), (), {}, {})
        return fleet.add_reports(status, connected, {NodeId(Role.HOLDER, 0): "2"})

    report_health(0, package_version="1")
    report_health(1, package_version="1")
    assert get_status(0b11).versions == {"1": {"receiver": ((0, 1),)}, "2": {"holder": ((0, 0),)}}
    report_health(0, package_version="1", problem="disk full", clock_offset_ms=7)
    status = get_status(0b11)
    assert (status.problems, status.clock_offsets_ms) == ({0: "disk full"}, {0: 7})
    report_health(1, package_version="1", radio_condition="dc_offset")
    assert get_status(0b11).radio_faults == {1: "dc_offset"}
    report_health(1, package_version="2", radio_condition="dc_offset")
    assert get_status(0b11).versions["2"] == {"receiver": ((1, 1),), "holder": ((0, 0),)}
    status = get_status(0b01)
    assert (status.radio_faults, status.problems) == ({}, {0: "disk full"})
