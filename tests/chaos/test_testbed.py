"""When a cluster counts as recovered."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from spectrum_watch.api import ReceiverReport
from spectrum_watch.chaos import testbed
from spectrum_watch.chaos.history import RadioHistory, Roster
from spectrum_watch.chaos.schedules import run_without_faults
from spectrum_watch.chaos.workload import Workload
from spectrum_watch.configuration import Band
from spectrum_watch.coordinator.radio_faults import find_radio_faults
from spectrum_watch.gateway.problems import describe_receiver_problems
from spectrum_watch.simulation.scenarios import Scenario

ROSTER = range(10)


@pytest.fixture(autouse=True)
def disable_waits(monkeypatch):
    monkeypatch.setattr(testbed, "wait_until", lambda condition, _: condition())
    monkeypatch.setattr(testbed, "SETTLING_TIME_S", 0)


def record_external_cluster(state, condition=None, scenario="mixed", radio_ids=ROSTER):
    """Run `--fault none` on a cluster that is healthy, except perhaps for receiver-9."""
    faults = find_radio_faults([], {9: condition})
    problems = {number: fault.description for number, fault in faults.items()}
    receivers = [ReceiverReport(n, 0, 0, "", "contributing", True, False, None) for n in ROSTER]
    receivers[9] = ReceiverReport(9, 0, 0, "", state, state != "offline", False, problems.get(9))
    status = SimpleNamespace(problems=describe_receiver_problems(problems), holders=[])
    fleet = SimpleNamespace(frame=2**62, receivers=receivers)
    run_without_faults(
        testbed.Testbed(
            cluster=Mock(configuration=Mock(band=Band(), list_nodes=lambda _: ROSTER)),
            source=Workload(Scenario(scenario), includes_co_sited=False),
            network=Mock(is_emulated=False),
            injector=None,
            client=Mock(get_status=lambda: status, get_fleet=lambda: fleet),
            subscribers=Mock(),
            radios=RadioHistory.allocate(radio_ids, range(1)),
            radio_frame_offsets=None,
            roster=Roster(frozenset(ROSTER)),
            duration_s=0.001,
            is_external=True,
        )
    )


@pytest.mark.parametrize("state", ["offline", "late", "no_measurement"])
def test_external_cluster_must_recover(state):
    record_external_cluster("contributing")
    with pytest.raises(testbed.RecoveryError, match=f"receiver-9 is {state}"):
        record_external_cluster(state)


def test_each_recorder_requires_the_recovery_of_its_own_receivers():
    record_external_cluster("no_measurement", radio_ids=range(5))
    with pytest.raises(testbed.RecoveryError, match="receiver-9 is offline"):
        record_external_cluster("offline", radio_ids=range(5, 10))


@pytest.mark.parametrize("condition", ["invalid_values", "repeated_buffer"])
def test_radio_fault_is_expected_only_if_the_scenario_has_it(condition):
    record_external_cluster("invalid", condition, "faulty")
    for arguments in ((condition, "mixed"), ("clock_ahead", "faulty")):
        with pytest.raises(testbed.RecoveryError, match="receiver-9: the radio"):
            record_external_cluster("invalid", *arguments)


def test_suspected_spur_is_no_failure_to_recover(monkeypatch):
    monkeypatch.setattr("spectrum_watch.coordinator.radio_faults.MAX_FAULTY_SHARE", 1)
    record_external_cluster("contributing", "spur:170")
    with pytest.raises(testbed.RecoveryError, match="receiver-9 is late"):
        record_external_cluster("late", "spur:170")
