"""Confine a running cluster to too few cores for a while, and print what it does in each second.

See journal/decisions/scheduling/stable-overload.md.

python -m experiments.overload RECEIVER_COUNT SCENARIO LINKS CORE_COUNT [CONFINED_S [TOTAL_S]]
"""

import json
import os
import secrets
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from threading import Thread

import numpy as np
from threadpoolctl import threadpool_limits

from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.simulation import usage
from spectrum_watch.simulation.geography import create_locations
from spectrum_watch.simulation.harness import SimulatedCluster, connect_subscriber
from spectrum_watch.simulation.links import assign_links
from spectrum_watch.simulation.network import Network
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource

HEALTHY_S, STEP_S = 4, 2


def set_cores(pids: list[int], cores: list[int]) -> None:
    for pid in pids:
        with suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), cores)


def follow_maps(cluster, frames: range, rows: list) -> None:
    band = cluster.configuration.band
    with suppress(Exception), connect_subscriber(cluster, float("inf")) as subscriber:
        for item in subscriber.stream_maps(frames.start):
            used_count = sum(last - first + 1 for first, last in item.contributors)
            latency_s = time.time() - band.get_start_time(item.frame + 1)
            rows.append((latency_s, used_count, item.iterations, item.channels is None))


def run_overload(count: int, scenario: str, links: str, core_count: int, confined_s=10, total_s=30):
    seed, rows, cores = secrets.randbelow(2**31), [], sorted(os.sched_getaffinity(0))
    network = Network(assign_links(links, count, seed))
    layout = network.assign_hosts(Layout(create_locations(range(count)), tls=True))
    with tempfile.TemporaryDirectory(prefix=".bench-", dir=".") as directory:
        cluster = create_cluster(Path(directory), layout)
        source, log_path = ScenarioSource(Scenario(scenario, seed)), Path(directory, "nodes.log")
        with SimulatedCluster(cluster, source, log_path, network=network) as simulation:
            simulation.wait_until_ready()
            others = {"links": network.forwarder_pids, "radios": simulation.radios.pids}
            pids = [int(path.name) for path in usage.find_processes(cluster).values()]
            pids += [*network.forwarder_pids, *simulation.radios.pids]
            frames = simulation.start_radios(None)
            Thread(target=follow_maps, args=(cluster, frames, rows), daemon=True).start()
            before_s, index = usage.measure_cpu_seconds(cluster, others), 0
            print("time maps/s max_ms used iterations insufficient; cores")
            for second in range(0, total_s, STEP_S):
                is_confined, started_at = 0 <= second - HEALTHY_S < confined_s, time.time()
                if second - HEALTHY_S in (0, confined_s):
                    set_cores(pids, cores[:core_count] if is_confined else cores)
                time.sleep(STEP_S)
                after_s, elapsed_s = (
                    usage.measure_cpu_seconds(cluster, others),
                    time.time() - started_at,
                )
                table = np.array(rows[index:] or [(0, 0, 0, 0)])
                print(
                    f"{second}{'*' * is_confined} {(len(rows) - index) / elapsed_s:.0f}",
                    f"{1000 * table[:, 0].max():.0f} {table[:, 1].mean() / count:.1%}",
                    f"{table[:, 2].mean():.2f} {table[:, 3].sum():.0f};",
                    *(
                        f"{key[:3]}={(after_s.get(key, 0) - before_s.get(key, 0)) / elapsed_s:.1f}"
                        for key in ("coordinator", "solver", "aggregator", "receiver", *others)
                    ),
                    flush=True,
                )
                before_s, index = after_s, len(rows)
        counters = Counter[str]()
        for line in log_path.read_bytes().splitlines():
            with suppress(ValueError):
                entry = json.loads(line)
                role = entry.get("node", "")[:3]
                counters.update({f"{role}_{k}": x for k, x in entry.get("counters", {}).items()})
        print(*(f"{key}={value}" for key, value in sorted(counters.items())))


if __name__ == "__main__":
    with threadpool_limits(1):
        run_overload(int(sys.argv[1]), *sys.argv[2:4], *map(int, sys.argv[4:]))
