"""Run a TLS cluster as `bench` does, and print as Markdown where its frames' time went.

    python -m benchmarks.time_table --receivers 800 --links field --duration 30

See docs/benchmarking.md.
"""

import argparse
import math
import os
import secrets
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import time_analysis as analysis
from benchmarks.roofline import measure_arithmetic, measure_fsync
from benchmarks.tables import format_table
from benchmarks.time_analysis import ACTIVITIES, PHASES, Finish, Recording
from benchmarks.time_probes import Probes
from spectrum_watch.cli.options import count_frames
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Band, Cluster
from spectrum_watch.simulation.geography import create_locations
from spectrum_watch.simulation.harness import SimulatedCluster
from spectrum_watch.simulation.links import BYTES_PER_SECOND, PROFILES, LinkClass, assign_links
from spectrum_watch.simulation.network import Network
from spectrum_watch.simulation.participation import Participation
from spectrum_watch.simulation.placement import IdleMeter, Placement
from spectrum_watch.simulation.scenarios import SCENARIOS, Scenario
from spectrum_watch.simulation.sources import ScenarioSource
from spectrum_watch.simulation.usage import find_processes
from spectrum_watch.solver.attempt import PLANNING_FRACTION

PARTICIPATION = 0.985
MAX_SAMPLE_COUNT = 60
"""The frames of each group that are analysed."""
MAX_KERNEL_RECEIVER_COUNT = 200
LIMIT_TRIAL_COUNT = 2000
LEGEND = """\
A phase starts at the frame's end or when its query was planned; the solver's at the answer that it
needed last; and the holders' when the frame was solved. **Sending** is TLS, the system call and the
bytes at the link's rate. The waits: **link** is the class's delay and jitter; **retransmission** is
time beyond that while TCP counted a loss; **link excess** is any other time beyond it, in the link
emulator or until the aggregator's write or read; **tick** is the aggregator's pacing; **core** is
the kernel's run queue; **radio** is the simulated radio; **wake-up** is a receiver that has both
the query and the measurement, but is neither running nor runnable; **server** is another server's
work, its wait for more answers, and the hop from it. Computing includes other frames' work."""

Phases = dict[str, list[Finish]]


@dataclass
class Run:
    frames: range
    latencies_ms: np.ndarray
    clock_offset_s: float
    """Unix time minus monotonic time."""
    participation: float
    machine: dict[str, float]
    usage: dict[str, np.ndarray]
    """By role, a row for each process: its shares of the time running, and runnable."""


def read_schedstats(processes: dict[Path, str]) -> np.ndarray:
    """Return the seconds that each process has run, and has waited for a core."""
    texts = [[path.read_text() for path in key.glob("task/*/schedstat")] for key in processes]
    return np.array([np.loadtxt(lines, ndmin=2)[:, :2].sum(0) for lines in texts]) / 1e9


def run_cluster(
    cluster: Cluster, network: Network, probes: Probes, options: argparse.Namespace
) -> Run:
    source = ScenarioSource(Scenario(options.scenario, options.seed))
    participation, latencies_ms = Participation(network.links), []
    placement = Placement(options.server_cores)

    def prepare_node(node):
        placement.place_node(node)
        probes.prepare_node(node)

    log_path = cluster.directory / "nodes.log"
    arguments = source, log_path, prepare_node, probes.create_radio, network
    with placement, SimulatedCluster(cluster, *arguments) as simulation:
        placement.move_to_servers()
        simulation.wait_until_ready()
        roles = {path: node.role.value for node, path in find_processes(cluster).items()}
        for name, pids in (
            ("link emulator", network.forwarder_pids),
            ("radios", simulation.radios.pids),
        ):
            roles |= {Path(f"/proc/{pid}"): name for pid in pids}
        before_s, started_at = read_schedstats(roles), time.monotonic()
        frames = simulation.start_radios(count_frames(options.duration, Band()))
        idle_meter = IdleMeter(placement)
        for item, latency_ms in simulation.follow_maps(frames):
            latencies_ms.append(latency_ms)
            participation.add_map(item.status, item.contributors, item.excluded.get("invalid", ()))
        machine, elapsed_s = idle_meter.compute_cores(), time.monotonic() - started_at
        shares = (read_schedstats(roles) - before_s) / elapsed_s
    names = np.array(list(roles.values()))
    usage = {name: shares[names == name] for name in roles.values()}
    offset_s, share = time.time() - time.monotonic(), participation.compute_shares()["healthy"]
    return Run(frames, np.array(latencies_ms), offset_s, share, machine, usage)


def simulate_link_limit(
    links: Sequence[LinkClass], first_size: float, second_sizes: tuple[float, float]
) -> np.ndarray:
    """Return samples of the least seconds until PARTICIPATION of the second answers are in."""
    generator, healthy = np.random.default_rng(0), [x[1:4] for x in links if x.is_healthy]
    round_trip_s, jitter_s, loss_probability = np.array(healthy).T

    def draw_transit(size: float) -> np.ndarray:
        jitter, loss = generator.random((2, LIMIT_TRIAL_COUNT, len(healthy)))
        delay_s = (round_trip_s + jitter_s * jitter) / 2 + size / BYTES_PER_SECOND * (
            round_trip_s > 0
        )
        return delay_s + round_trip_s * (loss < loss_probability)

    planned_s = np.quantile(draw_transit(first_size), PLANNING_FRACTION, 1, method="inverted_cdf")
    second_s = sum(map(draw_transit, second_sizes))
    return planned_s + np.quantile(second_s, PARTICIPATION, 1, method="inverted_cdf")


def describe_limit(
    run: Run, recording: Recording, links: Sequence[LinkClass], options: argparse.Namespace
) -> str:
    (_, first_size), second_sizes = (recording.compute_sizes(run.frames, n) for n in (1, 2))
    kernel_count = min(len(links), MAX_KERNEL_RECEIVER_COUNT)
    _, receiver_s, solver_s = measure_arithmetic(kernel_count, options.seed, options.scenario)
    fsync_s, _ = measure_fsync(Path())
    links_ms = 1e3 * np.percentile(simulate_link_limit(links, first_size, second_sizes), (50, 99))
    limits_ms = links_ms + 1e3 * (receiver_s + solver_s + fsync_s)
    measured_ms = np.percentile(run.latencies_ms, (50, 99))
    rows = [
        (name, f"{measured:.1f}", f"{limit:.1f}", f"{measured / limit:.2f}")
        for name, measured, limit in zip(("Median", "p99"), measured_ms, limits_ms, strict=True)
    ]
    table = format_table(["Frame end to subscriber", "Measured, ms", "Limit, ms", "Ratio"], rows)
    return (
        f"{table}\n\nThe limit counts two iterations, with no tick, queue or hop between servers. "
        f"Links take {links_ms[0]:.1f} ms (p99 {links_ms[1]:.1f}): the first query is already at "
        f"the receivers, {PLANNING_FRACTION:.0%} of the first answers ({first_size:.0f} B) travel "
        f"one way, and then {PARTICIPATION:.1%} of the receivers make a round trip "
        f"({second_sizes[0]:.0f} B down, {second_sizes[1]:.0f} B up). These are order statistics "
        f"of {LIMIT_TRIAL_COUNT} draws from the link classes, at {8 * BYTES_PER_SECOND / 1e6:.0f} "
        "Mbit/s, where a loss costs one round trip. On the idle machine, a receiver's kernels "
        f"take {1e3 * receiver_s:.2f} ms, the solver's {1e3 * solver_s:.2f} ms (with "
        f"{kernel_count} receivers), and one fsync {1e3 * fsync_s:.2f} ms."
    )


def split_tail(finishes: list[Finish]) -> tuple[list[Finish], list[Finish]]:
    """Return the machines up to the 90%, and the later ones, or else the last, that finished."""
    count, finished = math.ceil(0.9 * len(finishes)), [x for x in finishes if x.time < math.inf]
    return finished[:count], finished[count:] or finished[-1:]


def compute_mean_parts(finishes: list[Finish]) -> Counter[str]:
    traced, totals = [item.parts for item in finishes if item.parts], Counter()
    for parts in traced:
        totals.update(parts)
    return Counter({name: total / len(traced) for name, total in totals.items()})


def compute_milestones(finishes: list[Finish]) -> tuple[float, float, float]:
    """Return when 50%, 90% and the last of the machines had finished. Some may never finish."""
    head, tail = split_tail(finishes)
    return head[min((len(finishes) - 1) // 2, len(head) - 1)].time, head[-1].time, tail[-1].time


def format_shares(counts: Counter[str]) -> str:
    shares = [(name, count / counts.total()) for name, count in counts.most_common()]
    return ", ".join(f"{name} {share:.0%}" for name, share in shares if share >= 0.01)


def describe_phases(groups: dict[str, list[Phases]]) -> tuple[str, str, str]:
    """Return the tables of the milestones, of the activities, and of the last machines' causes."""
    milestones, activities, causes = [], [], []
    for phase in PHASES:
        for group, frames in groups.items():
            if not (samples := [phases[phase] for phases in frames if phase in phases]):
                continue
            times_ms = 1e3 * np.mean([compute_milestones(item) for item in samples], 0)
            cells = [f"{time_ms:.1f}" for time_ms in (*times_ms, times_ms[2] - times_ms[1])]
            missing = np.mean([sum(x.time == math.inf for x in item) for item in samples])
            if len(samples[0]) == 1:
                cells = ["", "", cells[2], ""]
            milestones.append((phase, f"{group} ({len(samples)})", *cells, f"{missing:.1f}"))
            heads, tails = zip(*map(split_tail, samples), strict=True)
            if not (usual := compute_mean_parts([item for head in heads for item in head])):
                continue
            shares = [usual[name] / usual.total() for name in ACTIVITIES]
            cells = [f"{share:.0%}" if share >= 0.005 else "" for share in shares]
            activities.append((phase, group, f"{1e3 * usual.total():.1f}", *cells))
            if len(samples[0]) > 1 and phase != analysis.MEASUREMENT:
                counts = (
                    Counter(find_cause(item, usual) for tail in tails for item in tail[start:])
                    for start in (0, -1)
                )
                causes.append((phase, group, *map(format_shares, counts)))
    return (
        format_table(["Phase", "Frames", "50%", "90%", "Last", "Tail", "Not awaited"], milestones),
        format_table(["Phase", "Frames", "Mean ms", *map(str.capitalize, ACTIVITIES)], activities),
        format_table(["Phase", "Frames", "Those after the 90%", "The last one"], causes),
    )


def find_cause(finish: Finish, usual: Counter[str]) -> str:
    """Return the activity in which a machine exceeded `usual` the most."""
    if not (parts := finish.parts):
        return "untraced"
    name = max(parts, key=lambda name: parts[name] - usual[name])
    return f"{finish.link_name} link" if name == "link" else name


def compute_steps(phases: Phases) -> dict[str, float]:
    """Divide the latency of a frame with two iterations."""
    times = {name: finishes[-1].time for name, finishes in phases.items()}
    planned_at, solved_at = times.get(analysis.PLANNING, 0), times[analysis.VERIFICATION]
    planning_s, verification_s = (
        compute_mean_parts(phases.get(name, [])).total()
        for name in (analysis.PLANNING, analysis.VERIFICATION)
    )
    saved_at = compute_milestones(phases[analysis.FSYNC])[0]
    blocked_s = phases[analysis.FSYNC][0].parts["earlier frame"]
    return {
        "first answers": planned_at - planning_s,
        "planning": planning_s,
        "later answers": solved_at - verification_s - planned_at,
        "verification": verification_s,
        "an earlier frame": blocked_s,
        "the save": saved_at - solved_at - blocked_s,
        "delivery": times[analysis.DELIVERY] - saved_at,
    }


def describe_run(run: Run, recording: Recording) -> list[str]:
    def list_phases(frame: int) -> Phases:
        ended_at = Band().get_start_time(frame + 1) - run.clock_offset_s
        return recording.list_phases(frame, ended_at, run.latencies_ms[frame - run.frames[0]] / 1e3)

    def explain_frame(frame: int, phases: Phases) -> str:
        steps = compute_steps(phases)
        step = max(steps, key=lambda name: steps[name] - usual_steps[name])
        other = recording.find_blocking_frame(frame)
        if step == "an earlier frame" and run.frames.start <= other < frame:
            return f"{step} (its cause: {explain_frame(other, list_phases(other))})"
        if step == "later answers" and recording.count_iterations(frame) > 2:
            return "more iterations"
        return step

    ordered = [run.frames[index] for index in np.argsort(run.latencies_ms)]
    count, frames = len(ordered), {}
    for name, start, end in ("typical", 45, 55), ("slowest 1%", 99, 100):
        selected = [
            x
            for x in ordered[count * start // 100 : count * end // 100 + 1]
            if recording.is_complete(x)
        ]
        frames[name] = selected[:: len(selected) // (MAX_SAMPLE_COUNT + 1) + 1]
    groups = {name: list(map(list_phases, selected)) for name, selected in frames.items()}
    means = {
        name: compute_mean_parts([Finish(0, compute_steps(phases)) for phases in group])
        for name, group in groups.items()
    }
    usual_steps = means["typical"]
    steps = [
        (name, *(f"{1e3 * row[step]:.1f}" for step in usual_steps)) for name, row in means.items()
    ]
    reasons = Counter(map(explain_frame, frames["slowest 1%"], groups["slowest 1%"]))
    iterations = Counter(str(recording.count_iterations(frame)) for frame in run.frames)
    usage = [
        (
            role,
            len(rows),
            f"{rows[:, 0].sum():.2f}",
            f"{rows[:, 0].max():.0%}",
            *(f"{share:.1%}" for share in (*rows.mean(0), 1 - rows.mean(0).sum())),
        )
        for role, rows in run.usage.items()
    ]
    milestones, activities, causes = describe_phases(groups)
    return [
        "## Phases\n\nMean ms after the frame's end. Typical frames are the middle tenth by "
        "latency. Answers count when an aggregator reads them, and 50% of the holders is their "
        "majority.",
        milestones,
        format_table(["Ms spent on", *usual_steps], steps),
        "## Up to the 90%",
        activities,
        LEGEND,
        format_table(
            ["Whole run", "Processes", "Cores", "Busiest", "Running", "Awaiting a core", "Asleep"],
            usage,
        ),
        "## Why the last ones were last\n\nThe activity in which each exceeded the first 90% the "
        "most. A receiver is untraced when its interpreter, not its compiled loop, served the "
        "request.",
        causes,
        f"The slowest 1% of the frames lost the most in: {format_shares(reasons)}.",
        f"Iterations of all frames: {format_shares(iterations)}.",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--receivers", type=int, default=800)
    parser.add_argument("--links", choices=PROFILES, default="field")
    parser.add_argument("--scenario", choices=SCENARIOS, default="mixed")
    parser.add_argument("--duration", type=float, default=30, help="seconds")
    parser.add_argument("--server-cores", type=int, default=0, help="as for `bench`")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    options = parser.parse_args()
    threadpool_limits(1)
    network = Network(assign_links(options.links, options.receivers, options.seed))
    layout = network.assign_hosts(Layout(create_locations(range(options.receivers)), tls=True))
    with tempfile.TemporaryDirectory(prefix=".bench-", dir=".") as directory:
        cluster = create_cluster(Path(directory), layout)
        probes = Probes(Path(directory), options.receivers, count_frames(options.duration, Band()))
        run = run_cluster(cluster, network, probes, options)
        recording = Recording(probes, cluster.configuration, network.links)
    sections = [
        f"{options.receivers} receivers, `{options.links}` links, `{options.scenario}`, mutual "
        f"TLS, {len(run.frames)} frames, seed {options.seed}. Participation "
        f"{run.participation:.2%}. Of {len(os.sched_getaffinity(0))} cores, "
        f"{run.machine['idle_cores']} were idle and {run.machine['steal_cores']} stolen.",
        describe_limit(run, recording, network.links, options),
        *describe_run(run, recording),
    ]
    print("\n\n".join(sections))


if __name__ == "__main__":
    main()
