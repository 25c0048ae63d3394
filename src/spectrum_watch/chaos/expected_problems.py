"""Which reported problems are forecasts, or true of the workload, and so no failure to recover."""

import re
from datetime import UTC, date, datetime

from spectrum_watch.api import ClusterStatus
from spectrum_watch.chaos.workload import Workload
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.simulation.scenarios import SCENARIOS, SPUR_RECEIVER_COUNT, Scenario

_FAULT_TEXTS = {7: "non-finite", 23: "all-zero", 41: "the radio repeats", 83: "only noise"}
"""Part of each injected fault's description, by receiver id modulo 100."""


def is_expected_problem(problem: str, status: ClusterStatus, source: Workload) -> bool:
    """Return whether one of `status.problems` is a forecast, or agrees with the ground truth."""
    if match := re.search(r"its certificate expires on ([\d-]+)", problem):
        return date.fromisoformat(match[1]) > datetime.now(UTC).date()
    if problem.startswith("the band is saturated") and status.last_saved_frame is not None:
        shape = Shape(source.scenario.projection_count, source.scenario.channel_count)
        return len(source.get_active_channels(status.last_saved_frame)) >= shape.max_support_size
    if problem.startswith("maps miss the latency budget"):
        return True  # Its window includes the fault. The testbed times the latest maps itself.
    return "disk is full in" in problem


def is_injected_fault(problem: str, receiver_id: int, scenario: Scenario) -> bool:
    """Return whether `problem` describes the fault that `scenario` gives this receiver's radio."""
    text = _FAULT_TEXTS.get(receiver_id % 100)
    if receiver_id in range(11, 200 * SPUR_RECEIVER_COUNT, 200):
        text = f"steady tone on channel {scenario.channel_count // 3},"
    return SCENARIOS[scenario.name].faulty_receivers and text is not None and text in problem
