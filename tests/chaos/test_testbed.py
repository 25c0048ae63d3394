"""When a cluster counts as recovered."""

from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from spectrum_watch.api import ReceiverReport
from spectrum_watch.chaos import testbed
from spectrum_watch.chaos.expected_problems import is_injected_fault
from spectrum_watch.chaos.history import RadioHistory, Roster
from spectrum_watch.chaos.schedules import run_without_faults
from spectrum_watch.chaos.workload import Workload
from spectrum_watch.configuration import Band
from spectrum_watch.coordinator.radio_faults import find_radio_faults
from spectrum_watch.gateway.problems import describe_receiver_problems
from spectrum_watch.receiver.diagnostics import classify_measurements
from spectrum_watch.recovery.matrix import prepare_matrix
from spectrum_watch.recovery.pursuit import is_valid_measurement
from spectrum_watch.simulation.scenarios import RadioArray, Scenario

ROSTER = range(10)


@pytest.fixture(autouse=True)
def disable_waits(monkeypatch):
    monkeypatch.setattr(testbed, "wait_until", lambda condition, _: condition())
    monkeypatch.setattr(testbed, "SETTLING_TIME_S", 0)


def record_external_cluster(
    state, condition=None, scenario="mixed", radio_ids=ROSTER, quarantined=(), status_problems=()
):
    """Run `--fault none` on a cluster that is healthy, except perhaps for receiver-9."""
    faults = find_radio_faults([], dict.fromkeys(ROSTER, "signal") | {9: condition})
    problems = {number: fault.description for number, fault in faults.items()}
    receivers = [ReceiverReport(n, 0, 0, "", "contributing", True, False, None) for n in ROSTER]
    receivers[9] = ReceiverReport(9, 0, 0, "", state, state != "offline", False, problems.get(9))
    lines = [*status_problems, *describe_receiver_problems(problems)]
    status = SimpleNamespace(problems=lines, holders=[], last_saved_frame=7)
    fleet = SimpleNamespace(frame=2**62, receivers=receivers)
    run_without_faults(
        testbed.Testbed(
            cluster=Mock(configuration=Mock(band=Band(), list_nodes=lambda _: ROSTER)),
            source=Workload(Scenario(scenario), includes_co_sited=False),
            network=Mock(is_emulated=False),
            injector=None,
            client=Mock(get_status=lambda: status, get_fleet=lambda: fleet),
            subscribers=MagicMock(find_slowest_frame=lambda *_: None),
            radios=RadioHistory.allocate(radio_ids, range(1)),
            radio_frame_offsets=None,
            roster=Roster(frozenset(ROSTER), frozenset(quarantined)),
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


@pytest.mark.parametrize("scenario", ["mixed", "faulty"])
@pytest.mark.parametrize(
    "condition", ["invalid_values", "repeated_buffer", "clock_ahead", "noise_only", "spur:1365"]
)
def test_fault_of_a_correct_radio_is_a_failure(condition, scenario):
    with pytest.raises(testbed.RecoveryError, match="receiver-9: the radio"):
        record_external_cluster("contributing", condition, scenario)


def test_radio_fault_is_expected_only_if_the_scenario_has_it():
    scenario = Scenario("faulty", channel_count=512)
    radios, conditions = RadioArray(scenario, range(100)), {}
    samples = np.stack([radios.generate_measurements(8 * n) for n in range(128)], axis=1)
    for number, sample in enumerate(samples):
        if not is_valid_measurement(sample[0].tobytes()):
            conditions[number] = "invalid_values"
        elif (sample == sample[0]).all():
            conditions[number] = "repeated_buffer"
        else:
            matrix = prepare_matrix(radios.matrices[number])
            conditions[number] = classify_measurements(matrix, sample)
    faults = find_radio_faults([], conditions)
    assert sorted(faults) == [7, 11, 23, 41, 83]
    assert conditions[11] == "spur:170"
    for number, fault in faults.items():
        assert is_injected_fault(fault.description, number, scenario)
        assert not is_injected_fault(fault.description, number + 1, scenario)
        assert not is_injected_fault(fault.description, number, Scenario(channel_count=512))
    assert not is_injected_fault(faults[11].description.replace("170", "1700"), 11, scenario)


@pytest.mark.parametrize("options", [{"quarantined": [9]}, {"radio_ids": range(5)}])
def test_problem_of_a_quarantined_or_unfed_receiver_is_no_failure(options):
    record_external_cluster("no_measurement", "clock_ahead", **options)


def test_saturation_is_expected_only_in_an_overfull_band():
    problems = ["the band is saturated: more than the 0 listed channels are occupied"]
    record_external_cluster("contributing", scenario="crowded", status_problems=problems)
    for scenario in ("empty", "mixed"):
        with pytest.raises(testbed.RecoveryError, match="saturated"):
            record_external_cluster("contributing", scenario=scenario, status_problems=problems)


def test_certificate_expiry_is_expected_only_in_the_future():
    today, prefix = datetime.now(UTC).date(), "gateway-0: its certificate expires on"
    record_external_cluster("contributing", status_problems=[f"{prefix} {today + timedelta(2)};"])
    for expiry in (today, today - timedelta(1)):
        with pytest.raises(testbed.RecoveryError, match="expires on"):
            record_external_cluster("contributing", status_problems=[f"{prefix} {expiry};"])
