"""What a local cluster's processes consume: CPU time, memory and traffic, by role."""

import re
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from spectrum_watch.configuration import Cluster, NodeId


def read_cpu_seconds(process: Path) -> float:
    """`process` is a directory in /proc. The scheduler's count is exact, unlike timer samples."""
    return sum(int(path.read_text().split()[0]) for path in process.glob("task/*/schedstat")) / 1e9


def measure_cpu_seconds(cluster: Cluster, forwarder_pids: Sequence[int] = ()) -> dict[str, float]:
    """Return each role's CPU time so far, and as `links` that of the emulated links."""
    seconds: dict[str, float] = {}
    forwarders = [("links", Path(f"/proc/{pid}")) for pid in forwarder_pids]
    for role, process in _list_processes(cluster) + forwarders:
        with suppress(OSError):
            seconds[role] = seconds.get(role, 0) + read_cpu_seconds(process)
    return seconds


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
