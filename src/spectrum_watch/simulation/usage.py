"""What a local cluster's processes consume: CPU time, memory and traffic, by role."""

import os
import re
from collections import Counter
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from spectrum_watch.configuration import Cluster, NodeId


def read_cpu_seconds(process: Path) -> float:
    """`process` is a directory in /proc. The scheduler's count is exact, unlike timer samples."""
    return sum(int(path.read_text().split()[0]) for path in process.glob("task/*/schedstat")) / 1e9


def measure_cpu_seconds(
    cluster: Cluster, other_pids: Mapping[str, Collection[int]]
) -> dict[str, float]:
    """Return the CPU time so far of each role, and of each named group in `other_pids`."""
    seconds: dict[str, float] = {}
    others = [(name, Path(f"/proc/{pid}")) for name, pids in other_pids.items() for pid in pids]
    for role, process in _list_processes(cluster) + others:
        with suppress(OSError):
            seconds[role] = seconds.get(role, 0) + read_cpu_seconds(process)
    return seconds


def read_unused_seconds(cores: Collection[int] | None = None) -> dict[str, float]:
    """Return the time so far in which `cores`, by default all, were idle, and were stolen.

    Steal is time in which the hypervisor ran other guests instead.
    """
    names = {"cpu"} if cores is None else {f"cpu{core}" for core in cores}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    rows = [[int(count) for count in counts] for name, *counts in lines if name in names]
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    return {
        "idle_cores": tick_s * sum(row[3] + row[4] for row in rows),  # Also waits for a disk.
        "steal_cores": tick_s * sum(row[7] for row in rows),
    }


def measure_memory_mb(cluster: Cluster) -> dict[str, int]:
    """Return each role's proportional set size."""
    kilobytes: Counter[str] = Counter()
    for role, process in _list_processes(cluster):
        with suppress(OSError):
            for size in re.findall(r"^Pss: +(\d+)", (process / "smaps_rollup").read_text(), re.M):
                kilobytes[role] += int(size)
    return {role: size // 1000 for role, size in kilobytes.items()}


def read_traffic(log_path: Path) -> dict[str, int]:
    """Sum the totals that nodes log at debug level when they stop, as `ROLE_bytes_to_ROLE`."""
    totals: Counter[str] = Counter()
    for line in log_path.read_bytes().splitlines():
        with suppress(msgspec.DecodeError):
            entry = msgspec.json.decode(line)
            for name, count in entry.get("traffic", {}).items():
                totals[f"{entry['node'].partition('-')[0]}_{name}"] += count
    return dict(totals)


def find_processes(cluster: Cluster) -> dict[NodeId, Path]:
    """Return the directory in /proc of each node that runs on this machine."""
    return {
        node: Path("/proc", path.read_text().strip())
        for node in cluster.configuration.list_nodes()
        if (path := cluster.get_pid_path(node)).exists()
    }


def _list_processes(cluster: Cluster) -> list[tuple[str, Path]]:
    return [(node.role.value, process) for node, process in find_processes(cluster).items()]
