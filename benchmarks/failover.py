"""Measure what the silent loss of a server costs `Subscriber`. See docs/history.md.

    python -m benchmarks.history generate DIRECTORY --hours 1 --receivers 32 --tls
    python -m benchmarks.failover DIRECTORY [--subscribers N] [--queries] [--rounds N]

Each fault stops its nodes and their children with SIGSTOP, which closes no connection.
"""

import argparse
import gc
import os
import signal
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path

import numpy as np

from benchmarks.subscribers import HEAVY_PATHS, Latencies, run_cluster, run_queries
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.simulation.harness import connect_subscriber

PROCESS_COUNT = 4
SETTLING_S, PHASE_S, PAUSE_S = 3, 4, 2
FAULTS = {
    "none": (),
    "gateway": (Role.GATEWAY,),
    "holder": (Role.HOLDER,),
    "server": (Role.GATEWAY, Role.HOLDER, Role.COORDINATOR),
}
"""A server has the first gateway, the holder that it reads from, and the active coordinator."""


def follow_maps(cluster: Cluster, frames: range, number: int) -> list[float]:
    """Return each frame's latency in ms. Subscribers start at alternating gateways."""
    band, urls = cluster.configuration.band, cluster.get_api_urls()
    first = number % len(urls)
    with connect_subscriber(cluster, 60, urls[first:] + urls[:first]) as subscriber:
        maps = (item for item in subscriber.stream_maps() if item.frame >= frames.start)
        return [
            1000 * (time.time() - band.get_start_time(item.frame + 1))
            for item in islice(maps, len(frames))
        ]


def run_subscribers(cluster: Cluster, frames: range, count: int) -> Latencies:
    gc.disable()
    with ThreadPoolExecutor(count) as pool:
        return np.array(list(pool.map(partial(follow_maps, cluster, frames), range(count)))).T


def list_process_tree(pid: int) -> list[int]:
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for path in paths for child in path.read_text().split()]
    return [pid, *(item for child in children for item in list_process_tree(child))]


def send_signal(pids: list[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def measure_fault(cluster: Cluster, roles: tuple[Role, ...], subscriber_count: int) -> Latencies:
    with connect_subscriber(cluster, 60) as client:
        leader = client.get_status().active_coordinator or 0
    numbers = {Role.HOLDER: len(cluster.configuration.holders) - 1, Role.COORDINATOR: leader}
    paths = [cluster.get_pid_path(NodeId(role, numbers.get(role, 0))) for role in roles]
    start_time, get_frame = time.time() + SETTLING_S, cluster.configuration.band.get_frame
    frames = range(get_frame(start_time), get_frame(start_time + PHASE_S))
    with ProcessPoolExecutor(PROCESS_COUNT) as pool:
        counts = [subscriber_count // PROCESS_COUNT] * PROCESS_COUNT
        results = pool.map(partial(run_subscribers, cluster, frames), counts)
        time.sleep(SETTLING_S + 0.5)
        pids = [pid for path in paths for pid in list_process_tree(int(path.read_text()))]
        send_signal(pids, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        send_signal(pids, signal.SIGCONT)
        return np.hstack(list(results))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--subscribers", type=int, default=8)
    parser.add_argument("--queries", action="store_true", help="Also loop over heavy queries.")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with run_cluster(options.directory) as cluster:
        print(f"{'ms':10}", *(f"{name:>9}" for name in ("p50", "p99", "max")))
        for name in options.rounds * list(FAULTS):
            with run_queries(cluster, HEAVY_PATHS if options.queries else ()):
                latencies = measure_fault(cluster, FAULTS[name], options.subscribers)
            values = np.percentile(latencies, [50, 99, 100])
            print(f"{name:10}", *(f"{value:9.1f}" for value in values), flush=True)


if __name__ == "__main__":
    main()
