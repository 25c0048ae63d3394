"""Runs the membership and upgrade procedures on a loaded TLS cluster, and times its maps.

python -m benchmarks.procedures DIRECTORY [INIT_OPTION...]
"""

import os
import sys
import time
from pathlib import Path

import numpy as np

from spectrum_watch.simulation.usage import read_unused_seconds
from tests.procedures import PROCEDURES, Deployment


def run_no_procedure(_: Deployment) -> None:
    time.sleep(10)


def main() -> None:
    print(
        "| Procedure | Seconds | Maps | Fewest contributors | p99, ms | Maximum, ms | Idle cores |"
    )
    print("|---|---|---|---|---|---|---|")
    cores = os.sched_getaffinity(0)
    with Deployment(Path(sys.argv[1]), "--receivers", 48, *sys.argv[2:]) as deployment:
        for run_procedure in (run_no_procedure, run_no_procedure, *PROCEDURES):
            first_index, start_time = len(deployment.maps), time.monotonic()
            idle_s = read_unused_seconds(cores)["idle_cores"]
            run_procedure(deployment)
            idle_s = read_unused_seconds(cores)["idle_cores"] - idle_s
            duration_s = time.monotonic() - start_time
            maps, latencies_s = zip(*deployment.maps[first_index:], strict=True)
            count = min(sum(last + 1 - first for first, last in m.contributors) for m in maps)
            p99_ms, max_ms = 1000 * np.percentile(latencies_s, (99, 100))
            print(
                f"| {run_procedure.__name__} | {duration_s:.0f} | {len(maps):,} "
                f"| {count} | {p99_ms:.0f} | {max_ms:.0f} | {idle_s / duration_s:.1f} |",
                flush=True,
            )
        deployment.check_maps()
    print("Every frame has one `ok` map, which is the same at every gateway.")


if __name__ == "__main__":
    main()
