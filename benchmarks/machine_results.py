"""The files of `benchmarks.separate_machines`, and their report."""

from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

import msgspec
from msgspec import Struct

from spectrum_watch.errors import InputError
from spectrum_watch.simulation.evaluation import IndexedMap, Summary, compare_with_reference
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource
from spectrum_watch.simulation.stages import StageMeans

MIN_STAGE_MS = 0.5
MIN_CORES = 0.05


class Plan(Struct):
    links: str
    seed: int
    subscriber: str
    clock_port: int
    hosts: list[str]
    """Those with nodes."""


class Result(Struct):
    """One run, at the subscriber."""

    scenario: Scenario
    receiver_count: int
    frame_count: int
    summary: Summary
    participation: dict[str, float]
    stages: dict[str, StageMeans]
    latencies_ms: list[float]
    sample: list[IndexedMap]


class MachineUsage(Struct):
    """One run on one machine."""

    host: str
    core_count: int
    max_clock_offset_ms: float
    unused: dict[str, float]
    cores: dict[str, float]
    received_mb: dict[str, float]
    """Per second. It and `cores` have a key for each server, and for each other group."""
    scheduling: dict[str, float]
    """The means of `SchedulingProbes`."""

    def format_shares(self) -> str:
        idle, steal = (
            self.unused.get(f"{x}_cores", 0) / self.core_count for x in ("idle", "steal")
        )
        return f"{self.host} {100 * (1 - idle - steal):.0f}/{100 * steal:.0f}"


def describe_result(result: Result) -> str:
    summary = result.summary
    lines = [
        f"{result.receiver_count} receivers, {result.scenario.name}: {summary.map_count} maps of "
        f"{result.frame_count} frames {summary.statuses}, {summary.mean_iterations:.2f} "
        f"iterations, {summary.false_channel_count} false channels"
    ]
    if latency := summary.latency:
        lines.append(
            "p50 {} ms, p99 {}, max {}, drift {}".format(*msgspec.structs.astuple(latency))
        )
    lines.append(", ".join(f"{name} {share:.2%}" for name, share in result.participation.items()))
    for group, means in result.stages.items():
        stages = [f"{name} {x:.0f}" for name, x in means.stages_ms.items() if x >= MIN_STAGE_MS]
        lines.append(f"{group}: {', '.join(stages)}")
    return "\n  ".join(lines)


def describe_usage(machines: list[MachineUsage]) -> str:
    totals, busiest, means = Counter(), {}, defaultdict(list)
    for usage in machines:
        for name, mean in usage.scheduling.items():
            means[name].append(mean)
        for name, cores in usage.cores.items():
            totals[role := name.partition("-")[0]] += cores
            if cores > busiest.get(role, (MIN_CORES,))[0] and role != name:
                received_mb = usage.received_mb.get(name, 0)
                busiest[role] = (
                    cores,
                    f"{name} {cores:.2f} ({usage.host}, {received_mb:.1f} MB/s in)",
                )
    offset_ms, host = max((usage.max_clock_offset_ms, usage.host) for usage in machines)
    return "\n  ".join(
        (
            "  cores: " + ", ".join(f"{role} {x:.2f}" for role, x in totals.most_common()),
            "busiest: " + ", ".join(text for _, text in sorted(busiest.values(), reverse=True)),
            "median/highest machine: "
            + ", ".join(f"{name} {median(x):.1f}/{max(x):.1f}" for name, x in means.items()),
            f"largest clock offset: {offset_ms:.2f} ms ({host})",
            f"busy/stolen % of {len(machines)} machines: "
            + ", ".join(usage.format_shares() for usage in machines),
        )
    )


def print_report(directory: Path, sample_count: int) -> None:
    if not (paths := sorted(directory.rglob("result-*.json"))):
        raise InputError(f"{directory} has no result of a subscriber")
    for path in paths:
        result = msgspec.json.decode(path.read_bytes(), type=Result)
        print(describe_result(result))
        machines = [
            msgspec.json.decode(item.read_bytes(), type=MachineUsage)
            for item in directory.rglob(f"{path.stem.replace('result', 'usage')}-*.json")
        ]
        if machines:
            print(describe_usage(sorted(machines, key=lambda x: (len(x.host), x.host))), flush=True)
        if sample_count and (
            sample := result.sample[:: -(-len(result.sample) // sample_count) or 1]
        ):
            source = ScenarioSource(result.scenario)
            match = compare_with_reference(source, result.receiver_count, sample, lambda _: None)
            print(
                f"  equal to SOMP: {match.match_rate:.1%} of {match.sample_count}, and "
                f"{match.match_rate_over_contributors:.1%} over their contributors"
            )
