"""`spectrum-watch chaos` on real processes. Only safety is judged, never latency."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.live_cluster import (
    SMALL_CLUSTER,
    LiveCluster,
    reserve_ports,
    run_command,
    start_command,
    stop_command,
)


def run_chaos(*arguments):
    result = run_command("chaos", "--safety-only", "--sample", 100, *arguments, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.endswith("PASSED\n")
    return result.stdout


def test_promises_hold_under_faults(tmp_path):
    options = "--fault", "holder-disks,power-loss,random", "--duration", 8
    output = run_chaos(*SMALL_CLUSTER, *options, "--cluster-directory", tmp_path / "cluster")
    assert "corrupted disk" in output
    assert "combined faults" in output


def test_records_a_running_cluster(tmp_path):
    directory = tmp_path / "cluster"
    run_command("init", directory, *SMALL_CLUSTER, "--base-port", reserve_ports())
    supervisor = start_command("up", directory)
    try:
        options = "--fault", "none", "--duration", 2, "--radios", "4-39"
        assert "no injected fault" in run_chaos(*options, "--cluster-directory", directory)
        result = run_command("chaos", "--cluster-directory", directory, check=False)
        assert "needs --fault none" in result.stderr
    finally:
        stop_command(supervisor)


def test_recorders_with_one_start_time_share_the_radios(tmp_path):
    with LiveCluster(tmp_path / "cluster") as live, ThreadPoolExecutor() as pool:
        stop_command(live.radios)
        options = "--fault", "none", "--duration", 2, "--cluster-directory", live.directory
        options += "--start-time", (start_time := time.time() + 15)
        outputs = list(pool.map(lambda x: run_chaos(*options, "--radios", x), ["0-19", "20-39"]))
        assert time.time() > start_time + 2
        assert all("20 radios were not recorded here" in output for output in outputs)


def test_earlier_roster_changes_and_the_scenarios_radio_faults_are_no_violation(tmp_path):
    with LiveCluster(tmp_path / "cluster") as live:
        run_command("roster", "retire", 5, "-C", live.directory)
        run_command("roster", "quarantine", 9, "-C", live.directory)
        stop_command(live.radios)
        options = "--fault", "none", "--duration", 4, "--scenario", "faulty"
        assert "of 39 receivers" in run_chaos(*options, "--cluster-directory", live.directory)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--fault", "pauses,typo"), "unknown fault 'typo'"),
        (("--duration", "0"), "--duration must be"),
        (("--radios", "0-3"), "--radios needs"),
        (("--start-time", "1e12"), "is no Unix time within"),
    ],
)
def test_bad_options_are_refused(options, message):
    result = run_command("chaos", *options, check=False)
    assert result.returncode == 2
    assert message in result.stderr
