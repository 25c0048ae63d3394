"""The fleet's part of a coordinator's status."""

from random import Random

from spectrum_watch.configuration import NodeId, ReceiverSite, Role
from spectrum_watch.coordinator.fleet_summary import FleetSummary
from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.protocol.control import CoordinatorStatus
from spectrum_watch.protocol.fusion import Health
from tests.peers import AGGREGATOR, create_tiny_cluster


def test_status_follows_each_report_and_disconnection(tmp_path):
    fleet = FleetHealth(create_tiny_cluster(tmp_path).configuration)

    def report_health(receiver_id, **fields):
        changes = {receiver_id: Health(bytes(64), fields.pop("problem", None), {}, **fields)}
        fleet.apply_changes(AGGREGATOR, changes)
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


def test_summary_after_any_changes_equals_one_of_the_final_reports():
    random, reports = Random(1), {}
    sites = [ReceiverSite("localhost", 1, region=str(number % 3)) for number in range(40)]

    def describe_summary(summary):
        faults = summary.conditions.find_faults()
        return faults, summary.problems, summary.clock_offsets_ms, summary.list_versions()

    summary = FleetSummary(sites)
    for _ in range(500):
        health = Health(
            None,
            random.choice([None, "disk full"]),
            {},
            clock_offset_ms=random.choice([None, 0, 7]),
            radio_condition=random.choice([None, "noise_only", "spur:5", *["signal"] * 5]),
            package_version=random.choice(["", "1", "2"]),
        )
        receiver_id = random.randrange(len(sites))
        reports[receiver_id] = health if random.random() < 0.7 else None
        summary.set_report(receiver_id, reports[receiver_id])
        expected = FleetSummary(sites)
        for item in reports.items():
            expected.set_report(*item)
        assert describe_summary(summary) == describe_summary(expected)
