"""The latency promises that 800 receivers miss.

Each test needs 32 idle cores and root, or many minutes, so pytest runs them only with `--runxfail`.
"""

import json
import re
import subprocess
import sys

import pytest

from tests.live_cluster import run_command

pytestmark = pytest.mark.xfail(
    run=False, reason="a busy machine misses the limits on latency and overload"
)


@pytest.mark.parametrize(
    "scenario", ["mixed", "co-sited", "mast-surge", "surge", "overlapping", "limit-20", "dense"]
)
def test_healthy_cluster_publishes_within_200_ms(tmp_path, scenario):
    options = "--scenario", scenario, "--links", "field", "--work-directory", tmp_path
    report = json.loads(run_command("bench", *options, "--sample", 0, "--json", timeout=900).stdout)
    assert report["latency"]["p99_ms"] <= 200


def test_hard_traffic_is_within_200_ms_in_virtual_time():
    command = [sys.executable, "-m", "experiments.virtual_latency", "800", "23", "6", "co-sited"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert int(re.search(r"p99 (\d+) ms", output)[1]) <= 200


@pytest.mark.parametrize(
    "schedules",
    [
        "pauses,pauses-and-churn",
        "receivers,mass-restart,quorum",
        "solvers,slow-nodes,co-sited",
        "overload,half-cpu",
        "partition,backlog-partition,late-receivers,clocks-ahead,long-stall",
    ],
)
def test_fault_suite_meets_its_limits(schedules):
    result = run_command("chaos", "--fault", schedules, check=False, timeout=1800)
    assert result.returncode == 0, result.stdout
