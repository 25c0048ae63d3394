"""Switch a running cluster between scheduling variants every few seconds, and compare them.

The variants share one start, one host and one kind of traffic, so small differences show.
See journal/decisions/scheduling/request-timing.md.

python -m experiments.scheduling_variants RECEIVER_COUNT SCENARIO LINKS ROUND_COUNT VARIANT ...

SCENARIO:SEED repeats the same traffic for every variant.
A variant is `default`, or comma-separated NAME=VALUE pairs with the names of `SETTINGS`.
"""

import mmap
import os
import secrets
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from threadpoolctl import threadpool_limits

from spectrum_watch.aggregator import pacing, server, tasks
from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.coordinator import delays, routing
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.recovery import planner, preview
from spectrum_watch.simulation import usage
from spectrum_watch.simulation.geography import create_locations
from spectrum_watch.simulation.harness import SimulatedCluster, connect_subscriber
from spectrum_watch.simulation.links import assign_links
from spectrum_watch.simulation.network import Network
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource
from spectrum_watch.simulation.stages import compute_means, summarize_stages
from spectrum_watch.simulation.traffic import RandomTraffic
from spectrum_watch.solver import attempt, exclusion_budget
from spectrum_watch.solver.machine import Solver

SLICE_FRAME_COUNT, SETTLING_FRAME_COUNT = 400, 60
EPISODE_COUNT = 8
host = SimpleNamespace(policy=os.SCHED_BATCH, pinned_count=0)
"""The receivers' scheduling policy, and how many cores each may use."""
SETTINGS = {
    **{name.partition("_")[0]: (host, name) for name in vars(host)},
    "early": (tasks, "EARLY_REPORT_FRACTION"),
    "plan": (attempt, "PLANNING_FRACTION"),
    "later": (attempt, "LATER_PLANNING_FRACTION"),
    "cheap": (attempt, "MAX_CHEAP_PATH_DELAY_S"),
    "cutoff": (exclusion_budget, "CUTOFF_QUANTILE"),
    "cut": (attempt, "MAX_CUTOFF_MISSING_FRACTION"),
    "quantile": (delays, "ROUND_TRIP_QUANTILE"),
    "lagging": (routing, "MAX_LAGGING_FRACTION"),
    "level": (pacing.Pacing, "level"),
    "min_lead": (pacing, "MIN_LEAD_FRACTION"),
    "max_lead": (pacing, "MAX_LEAD_FRACTION"),
    "release": (pacing, "RELEASE_TIME_S"),
    "pipelined": (planner, "_MAX_PIPELINED_PLAN_COUNT"),
    "urgent": (attempt, "FIRST_URGENT_ITERATION"),
    "fast": (tasks, "LATE_FAST_FRACTION"),
    "preview": (preview, "MAX_FRACTION"),
    "congested": (pacing, "CONGESTED_QUEUEING_TICKS"),
    "hold": (pacing, "MAX_CONGESTION_S"),
    "step": (server, "MAX_STEP_INTERVAL_S"),
    "queueing": (pacing, "MIN_QUEUEING_TICKS"),
}
DEFAULTS = {name: getattr(*target) for name, target in SETTINGS.items()}
shared = np.frombuffer(mmap.mmap(-1, 24), np.float64)
"""The current variant's index, and an aggregator's latest pacing level and queueing time."""


def apply_variant(variant: str) -> None:
    pairs = [item.split("=") for item in variant.split(",") if "=" in item]
    for name, value in (DEFAULTS | {key: float(x) for key, x in pairs}).items():
        setattr(*SETTINGS[name], value)


def place_receivers(pids: list[int], variant: str) -> None:
    apply_variant(variant)
    cores = sorted(os.sched_getaffinity(0))
    size = int(host.pinned_count) or len(cores)
    for index, pid in enumerate(pids):
        start = index * size % len(cores)
        os.sched_setaffinity(pid, cores[start : start + size])
        os.sched_setscheduler(pid, int(host.policy), os.sched_param(0))


def follow_variants(variants: list[str]) -> None:
    """Make the nodes, which are forked later, apply the variant that `shared` names."""
    applied = [-1]

    def wrap_advance(machine_type: type) -> None:
        advance = machine_type.advance

        def advance_with_variant(self, now):
            if applied[0] != (index := int(shared[0])):
                applied[0] = index
                apply_variant(variants[index])
            return advance(self, now)

        machine_type.advance = advance_with_variant

    for machine_type in Aggregator, Solver, Coordinator:
        wrap_advance(machine_type)
    add_sample = pacing.Pacing.add_queueing_sample

    def record_sample(self, queueing_s, now):
        add_sample(self, queueing_s, now)
        shared[1:] = self.level, 1000 * queueing_s

    pacing.Pacing.add_queueing_sample = record_sample


def repeat_traffic(first_frame: int) -> None:
    """Give every slice the same emitters, with new fading and noise."""
    get_emitters = RandomTraffic.get_emitters
    RandomTraffic.get_emitters = lambda self, frame: get_emitters(
        self, first_frame + frame % SLICE_FRAME_COUNT
    )


def format_stages(stages_ms: dict[str, float], min_ms: float = 0.5) -> str:
    return " ".join(
        f"{name[:3]}{name[-1] * name[-1].isdigit()}={value:.0f}"
        for name, value in stages_ms.items()
        if value >= min_ms
    )


def print_slowest_episodes(subscriber, frames: range, table: np.ndarray) -> None:
    """Print each second's median, and the stages of the slowest frames that are 0.5 s apart."""
    print("medians:", *np.median(table[:, 0].reshape(-1, 100), axis=1).astype(int))
    latencies_ms = table[:, 0].copy()
    for _ in range(EPISODE_COUNT):
        index = int(latencies_ms.argmax())
        trace, (latency_ms, share, iterations, level, *_) = (
            subscriber.get_trace(frames[index]),
            table[index],
        )
        latencies_ms[max(index - 50, 0) : index + 50] = 0
        print(
            f"@{index} {latency_ms:.0f} {share:.1%} it={iterations:.0f} level={level:.0f}",
            format_stages(compute_means([(trace, latency_ms)]).stages_ms, 5),
        )


def compare_variants(count: int, scenario: str, links: str, rounds: int, variants: list[str]):
    scenario, _, seed_text = scenario.partition(":")
    seed, rows = int(seed_text or secrets.randbelow(2**31)), []
    if seed_text:
        repeat_traffic(0)
    network = Network(assign_links(links, count, seed))
    layout = network.assign_hosts(Layout(create_locations(range(count)), tls=True))
    follow_variants(variants)
    with tempfile.TemporaryDirectory(prefix=".bench-", dir=".") as directory:
        cluster = create_cluster(Path(directory), layout)
        source, log_path = ScenarioSource(Scenario(scenario, seed)), Path(directory, "nodes.log")
        with SimulatedCluster(cluster, source, log_path, network=network) as simulation:
            simulation.wait_until_ready()
            pids = {"links": network.forwarder_pids, "radios": simulation.radios.pids}
            before_s = usage.measure_cpu_seconds(cluster, pids) | usage.read_unused_seconds()
            processes = usage.find_processes(cluster).items()
            receiver_pids = [int(path.name) for node, path in processes if node.role == "receiver"]
            frames = simulation.start_radios((rounds * len(variants) + 1) * SLICE_FRAME_COUNT)
            for item, latency_ms in simulation.follow_maps(frames):
                used_count = sum(last - first + 1 for first, last in item.contributors)
                idle_s = (
                    usage.read_unused_seconds()["idle_cores"] if len(rows) % 20 == 0 else np.nan
                )
                rows.append((latency_ms, used_count / count, item.iterations, *shared[1:], idle_s))
                shared[0] = max(len(rows) // SLICE_FRAME_COUNT - 1, 0) % len(variants)
                if len(rows) % SLICE_FRAME_COUNT == 0:
                    place_receivers(receiver_pids, variants[int(shared[0])])
            after_s = usage.measure_cpu_seconds(cluster, pids) | usage.read_unused_seconds()
            table, indexes = np.array(rows), defaultdict(list)
            print(
                *(f"{k[:4]}={(x - before_s[k]) * 100 / len(rows):.1f}" for k, x in after_s.items())
            )
            print("start:", *table[:SLICE_FRAME_COUNT, 0].reshape(-1, 20).max(axis=1).astype(int))
            for index in range(SLICE_FRAME_COUNT, len(rows)):
                if index % SLICE_FRAME_COUNT >= SETTLING_FRAME_COUNT:
                    indexes[variants[(index // SLICE_FRAME_COUNT - 1) % len(variants)]].append(
                        index
                    )
            with connect_subscriber(cluster, 60) as subscriber:
                print_slowest_episodes(subscriber, frames, table)
                for variant, selected in indexes.items():
                    latencies_ms, shares, iterations, periods, queueing_ms, idle_s = table[
                        selected
                    ].T
                    idle_count = 5 * np.median(np.diff(idle_s[~np.isnan(idle_s)]))
                    print(
                        variant,
                        "/".join(f"{x:.0f}" for x in np.percentile(latencies_ms, (50, 90, 99))),
                        f"{shares.mean():.2%} it={iterations.mean():.3f}",
                        f"level={periods.mean():.1f}",
                        f"queue={np.median(queueing_ms):.1f} idle={idle_count:.1f}",
                    )
                    traced = [frames[index] for index in selected]
                    for means in summarize_stages(subscriber, traced, latencies_ms).values():
                        print(" ", format_stages(means.stages_ms))


if __name__ == "__main__":
    with threadpool_limits(1):
        count, scenario, links, rounds, *variants = sys.argv[1:]
        compare_variants(int(count), scenario, links, int(rounds), variants)
