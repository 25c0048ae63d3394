"""Why a large fleet loses receivers: `benchmarks.server_cost` on slow and stalling machines.
See journal/decisions/performance/slow-machines.md.

python -m experiments.slow_machines RECORDING RECEIVER_COUNT AGGREGATOR_COUNT [NAME=VALUE ...]
"""

import gc
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import server_cost
from benchmarks.recorded_answers import load_frames, substitute_queries
from spectrum_watch.cluster.nodes import load_role
from spectrum_watch.cluster.provisioning import Layout, _create_configuration
from spectrum_watch.configuration import Role
from spectrum_watch.coordinator import routing
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.simulation.geography import create_locations

STALL_PERIOD_S, SITE_RECEIVER_COUNT, SAMPLE_PERIOD_S = 0.1, 67, 0.05
conditions = SimpleNamespace(
    slowdown=1.0,  # Of every server's step. Sockets, TLS and slow cores make it about 3.
    site_queueing_ms=0.0,  # The mean, at every receiver.
    stalled_sites=0,  # How many machines of `SITE_RECEIVER_COUNT` receivers lose `steal`.
    stalled_aggregators=0,
    steal=0.5,
    duration_s=3.0,
    lagging_fraction=routing.MAX_LAGGING_FRACTION,
)


def skip_stall(times, phases):
    """Return the earliest times at which machines with `phases` run."""
    offsets_s = (times + phases * 0.618 * STALL_PERIOD_S) % STALL_PERIOD_S
    return times + np.maximum(conditions.steal * STALL_PERIOD_S - offsets_s, 0)


class SlowSimulation(server_cost.Simulation):
    def _wake(self, process, wake_time):
        role, number = process.node
        if role is Role.AGGREGATOR and number < conditions.stalled_aggregators:
            wake_time = max(wake_time, process.busy_until)
            wake_time = wake_time if wake_time == np.inf else float(skip_stall(wake_time, number))
        super()._wake(process, wake_time)

    def _read_cpu_time(self):
        return conditions.slowdown * time.thread_time()

    def _finish_answers(self, ids, arrival_times):
        times = arrival_times + self._generator.exponential(
            conditions.site_queueing_ms / 1000, len(ids)
        )
        sites = ids // SITE_RECEIVER_COUNT
        return np.where(sites < conditions.stalled_sites, skip_stall(times, sites), times)


def measure_fleet(recording: Path, receiver_count: int, aggregator_count: int) -> None:
    for role in Role.AGGREGATOR, Role.SOLVER, Role.COORDINATOR:
        load_role(role)
    substitute_queries(frames := load_frames(recording, receiver_count))
    locations = create_locations(range(receiver_count))
    layout = Layout(locations, base_port=2000, aggregator_count=aggregator_count)
    gc.disable()
    with tempfile.TemporaryDirectory() as directory:
        simulation = SlowSimulation(_create_configuration(layout), frames, Path(directory))
        simulation.run_until(start_time := server_cost.WARM_UP_END_S + 0.5)
        simulation.maps, rows = [], []
        machines = {role: [] for role in Role}
        for node, process in simulation.processes.items():
            machines[node.role].append(process.machine)
            process.steps_s = []
        for end_time in np.arange(0, conditions.duration_s, SAMPLE_PERIOD_S):
            simulation.run_until(start_time + end_time)
            leader = max(machines[Role.COORDINATOR], key=lambda item: item._epoch or (0, 0))
            delays = leader._routing.delays
            level = np.mean([item._pacing.level for item in machines[Role.AGGREGATOR]])
            suspects = max(item.bit_count() for item in delays.suspects.values()) / receiver_count
            rows.append((1e3 * delays.round_trip_s, 1e3 * delays._quorum_delay_s, level, suspects))
    latencies_s, records = zip(*simulation.maps, strict=True)
    used_count = np.mean([convert_to_bitmap(item.contributors).bit_count() for item in records])
    cores = dict.fromkeys((Role.AGGREGATOR, Role.SOLVER, Role.COORDINATOR), 0)
    for node, process in simulation.processes.items():
        if node.role in cores:
            cores[node.role] = max(cores[node.role], sum(process.steps_s) / conditions.duration_s)
    print(
        "p50 {:.0f}, p99 {:.0f} ms;".format(*1e3 * np.percentile(latencies_s, (50, 99))),
        f"participation {used_count / receiver_count:.1%};",
        "R {:.0f}, quorum {:.0f} ms; level {:.1f}; suspects {:.1%};".format(*np.mean(rows, axis=0)),
        *(f"{role} {count:.2f}" for role, count in cores.items()),
    )


if __name__ == "__main__":
    for name, value in (item.split("=") for item in sys.argv[4:]):
        setattr(conditions, name, type(getattr(conditions, name))(value))
    routing.MAX_LAGGING_FRACTION = conditions.lagging_fraction
    with threadpool_limits(1):
        measure_fleet(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
