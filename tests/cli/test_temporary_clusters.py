"""`replay`, `demo` and `bench`. They choose their own ports, so one file runs them in turn."""

import json
import os
import shutil
import signal
import subprocess
import time
from datetime import datetime
from pathlib import Path

import httpx
import numpy as np
import pytest

from spectrum_watch.recovery.reference import Reference
from tests.live_cluster import run_command, start_command, stop_command, wait_until
from tests.ports import reserve_ports

RECEIVER_COUNT, FRAME_COUNT = 32, 30
ROLE_COUNTS = {
    "receiver": RECEIVER_COUNT,
    "aggregator": 2,
    "solver": 3,
    "coordinator": 3,
    "holder": 5,
    "gateway": 2,
}
REASONS = {"offline", "late", "no_measurement", "invalid", "quarantined"}


def write_dataset(directory, seed):
    """Use only NumPy, as an outside script would. In frame 7, half the receivers are invalid."""
    generator = np.random.default_rng(seed)
    matrices = generator.standard_normal((RECEIVER_COUNT, 32, 256))
    occupancy = generator.random((FRAME_COUNT, 256)) < 0.01
    spectra = occupancy[:, None] * generator.standard_normal((FRAME_COUNT, RECEIVER_COUNT, 256))
    measurements = np.einsum("lmn,fln->flm", matrices, spectra)
    measurements += 0.1 * generator.standard_normal(measurements.shape)
    measurements[7, 16:] = np.nan
    directory.mkdir()
    np.save(directory / "matrices.npy", np.float32(matrices * generator.uniform(1, 50, 256)))
    np.save(directory / "measurements.npy", np.float32(measurements))
    np.save(directory / "occupancy.npy", occupancy)
    return directory


def expand_ranges(*range_lists):
    return [n for ranges in range_lists for first, last in ranges for n in range(first, last + 1)]


def check_maps(maps, dataset):
    """Compare every map with centralized SOMP over its own contributors."""
    assert [item["frame"] - maps[0]["frame"] for item in maps] == list(range(len(maps)))
    indices = [index % FRAME_COUNT for index in range(len(maps))]
    assert [item["dataset_index"] for item in maps] == indices
    mask = np.zeros((len(maps), RECEIVER_COUNT), bool)
    for row, item in zip(mask, maps, strict=True):
        row[expand_ranges(item["contributors"])] = True
        members = expand_ranges(item["contributors"], *item["excluded"].values())
        assert sorted(members) == list(range(RECEIVER_COUNT))
        assert item["excluded"].keys() <= REASONS
        assert round(datetime.fromisoformat(item["time"]).timestamp() * 100) == item["frame"]
        assert len(bytes.fromhex(item["hash"])) == 32
        assert item["latency_ms"] > 0
    reference = Reference(np.load(dataset / "matrices.npy"))
    results = reference.run(np.load(dataset / "measurements.npy")[indices], mask)
    for item, result in zip(maps, results, strict=True):
        if item["dataset_index"] == 7:
            assert (item["status"], item["channels"], item["scores"]) == (
                "insufficient",
                None,
                None,
            )
        else:
            assert (item["status"], item["channels"]) == ("ok", list(result.channels))
            assert len(item["scores"]) == len(item["channels"])


@pytest.fixture(scope="module")
def replayed(tmp_path_factory):
    """Return a directory with `dataset`, `cluster` and `maps.jsonl` after one replay."""
    directory = tmp_path_factory.mktemp("replay")
    dataset = write_dataset(directory / "dataset", 0)
    result = run_command("replay", dataset, "--cluster-directory", directory / "cluster")
    (directory / "maps.jsonl").write_text(result.stdout)
    return directory


def read_maps(directory):
    return [json.loads(line) for line in (directory / "maps.jsonl").read_text().splitlines()]


def test_replay_prints_one_map_per_frame(replayed):
    assert len(read_maps(replayed)) == FRAME_COUNT
    check_maps(read_maps(replayed), replayed / "dataset")


def test_replay_loops_in_the_same_directory_with_other_matrices_and_a_killed_node(replayed):
    dataset, directory = write_dataset(replayed / "second", 1), replayed / "cluster"
    arguments = "replay", dataset, "--cluster-directory", directory, "--duration", 5
    process = start_command(*arguments, stdout=subprocess.PIPE, text=True)
    try:
        maps = [json.loads(process.stdout.readline())]
        names = {f"{role}-{n}" for role, count in ROLE_COUNTS.items() for n in range(count)}
        pids = {path.stem: int(path.read_text()) for path in directory.glob("run/*.pid")}
        assert pids.keys() == names == {path.name for path in directory.glob("data/*")}
        assert len(set(pids.values())) == len(names)
        os.kill(pids["receiver-3"], signal.SIGKILL)
        earlier = read_maps(replayed)[0]
        interval = {"from_frame": earlier["frame"], "to_frame": earlier["frame"] + 1}
        url = (directory / "run" / "api_url").read_text().strip()
        page = httpx.get(f"{url}/v1/maps", params=interval, trust_env=False, timeout=30).json()
        assert page["maps"][0].items() <= earlier.items()
        wait_until(
            lambda: int((directory / "run/receiver-3.pid").read_text()) != pids["receiver-3"]
        )
        maps += map(json.loads, process.stdout)
        assert process.wait(60) == 0
    finally:
        stop_command(process)
    assert len(maps) == 500
    assert time.time() * 100 > maps[-1]["frame"]
    check_maps(maps, dataset)
    assert not any(Path(f"/proc/{pid}").exists() for pid in pids.values())


def test_replay_does_not_wait_for_a_receiver_outside_the_roster(replayed, tmp_path):
    directory, dataset = shutil.copytree(replayed / "cluster", tmp_path / "cluster"), tmp_path / "d"
    site = "--latitude", 50, "--longitude", 10, "--region", "north"
    run_command("provision", directory, "--offline", *site)
    shape = "--receivers", RECEIVER_COUNT + 1, "--projections", 32, "--channels", 256
    run_command("dataset", dataset, *shape, "--frames", 5)
    lines = run_command("replay", dataset, "--cluster-directory", directory).stdout.splitlines()
    assert len(lines) == 5
    assert all(RECEIVER_COUNT not in expand_ranges(json.loads(x)["contributors"]) for x in lines)


def test_replay_fails_if_a_monitor_process_is_killed(replayed, tmp_path):
    directory = shutil.copytree(replayed / "cluster", tmp_path / "cluster")
    arguments = "replay", replayed / "dataset", "--cluster-directory", directory, "--duration", 600
    process = start_command(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    try:
        assert json.loads(process.stdout.readline())["dataset_index"] == 0
        status = Path(f"/proc/{int((directory / 'run/coordinator-0.pid').read_text())}/status")
        os.kill(int(status.read_text().split("PPid:")[1].split()[0]), signal.SIGKILL)
        errors = process.communicate(timeout=60)[1]
    finally:
        stop_command(process)
    assert process.returncode == 2
    assert "the coordinators' monitor process was killed" in " ".join(errors.split())


def test_replay_refuses_a_dataset_of_another_shape_and_a_missing_one(replayed, tmp_path):
    run_command("dataset", tmp_path / "other", "--receivers", 33, "--channels", 256, "--frames", 1)
    for name, directory, cause in [
        ("other", replayed / "cluster", "the dataset has [33, 64, 256]"),
        ("missing", tmp_path / "cluster", "matrices.npy"),
    ]:
        result = run_command(
            "replay", tmp_path / name, "--cluster-directory", directory, check=False
        )
        assert (result.returncode, result.stdout) == (2, "")
        assert cause in result.stderr
    assert not (tmp_path / "cluster").exists()


def test_verify_accepts_a_replay_and_detects_wrong_or_missing_maps(replayed, tmp_path):
    def run_verify(maps):
        path = tmp_path / "maps.jsonl"
        path.write_text("".join(f"{json.dumps(item)}\n" for item in maps))
        return run_command("verify", path, "--dataset", replayed / "dataset", "--json", check=False)

    maps = read_maps(replayed)
    result = run_verify(maps)
    assert result.returncode == 0
    assert json.loads(result.stdout)["agreement"]["match_rate_over_contributors"] == 1
    assert run_verify([item | {"channels": [0]} for item in maps[:3]] + maps[3:]).returncode == 1
    assert f"frame {maps[4]['frame']} follows" in run_verify(maps[:3] + maps[4:]).stderr


def test_demo_shows_maps_and_their_accuracy():
    result = run_command(
        "demo", "--receivers", 32, "--duration", 1, "--base-port", port := reserve_ports()
    )
    assert f"Dashboard: http://127.0.0.1:{port}/" in result.stdout
    output = result.stdout
    assert '"level"' not in result.stderr
    assert "Dashboard: http://127.0.0.1:" in output
    assert "100 (100 ok)" in output
    assert "Equal to centralized SOMP" in output


def test_bench_reports_every_frame_and_removes_its_cluster(tmp_path):
    options = "--receivers", 32, "--duration", 1, "--seed", 1, "--work-directory", tmp_path
    report = json.loads(run_command("bench", *options, "--tls", "--json").stdout)
    assert report["statuses"] == {"ok": 100}
    assert report["agreement"]["match_rate_over_contributors"] >= 0.95
    assert report["latency"]["p50_ms"] <= report["latency"]["p99_ms"]
    slowest = report["stages"]["slowest"]
    assert slowest["latency_ms"] == pytest.approx(report["latency"]["max_ms"], abs=0.1)
    assert sum(slowest["stages_ms"].values()) == pytest.approx(slowest["latency_ms"], abs=0.2)
    assert report["stages"]["median"]["frame_count"] == 11
    assert report["traffic_per_frame"]["receiver_bytes_to_aggregator"] > 32 * 200
    assert report["cores"]["radios"] > 0
    machine = report["machine"]
    assert 0 <= machine["idle_cores"] + machine["steal_cores"] < machine["core_count"]
    assert not list(tmp_path.iterdir())
