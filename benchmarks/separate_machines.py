"""Measure a cluster that runs on several machines. See docs/benchmarking.md.

    python -m benchmarks.separate_machines record DIRECTORY --link-class dsl=HOST,HOST ...
    python -m benchmarks.separate_machines usage DIRECTORY

Both start at once and print one JSON object. `record` subscribes to the maps of the radios that
`spectrum-watch simulate` runs. `usage` measures the nodes that `up` runs on this machine.
"""

import argparse
import csv
import re
import subprocess
import time
from collections import Counter
from pathlib import Path

import msgspec

from spectrum_watch.api import OccupancyMap
from spectrum_watch.cli.options import count_frames, print_json
from spectrum_watch.cli.reporting import complete_summary
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.evaluation import Tally
from spectrum_watch.simulation.harness import choose_frames, follow_maps
from spectrum_watch.simulation.links import LinkClass
from spectrum_watch.simulation.participation import Participation
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource
from spectrum_watch.simulation.usage import (
    find_processes,
    measure_memory_mb,
    read_cpu_seconds,
    read_unused_seconds,
)

SOCKET = re.compile(r"pid=(\d+).*\n.*bytes_acked:(\d+) bytes_received:(\d+)")
"""One TCP connection in the output of `ss -tinp`."""


def parse_link_classes(cluster: Cluster, definitions: list[str]) -> list[LinkClass]:
    """Return each receiver's class. A host that no definition names is a class of its own."""
    names = {site.host: site.host for site in cluster.configuration.receivers}
    for definition in definitions:
        name, _, hosts = definition.partition("=")
        if unknown := set(hosts.split(",")) - names.keys():
            raise InputError(f"--link-class {definition}: no receiver has host {min(unknown)!r}")
        names |= dict.fromkeys(hosts.split(","), name)
    return [LinkClass(names[site.host], 0, 0, 0) for site in cluster.configuration.receivers]


def write_frames(path: Path, arrivals: list[tuple[OccupancyMap, float]]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(("frame", "latency_ms", "status", "iterations", "contributor_count"))
        writer.writerows(
            (item.frame, round(latency_ms, 1), item.status, item.iterations, item.contributor_count)
            for item, latency_ms in arrivals
        )


def record_maps(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, object]:
    band = cluster.configuration.band
    links = parse_link_classes(cluster, arguments.link_class)
    scenario = Scenario(
        arguments.scenario, arguments.seed, band.projection_count, band.channel_count
    )
    frames = choose_frames(cluster, count_frames(arguments.duration, band))
    arrivals = list(follow_maps(cluster, frames))
    if arguments.frames_path:
        write_frames(arguments.frames_path, arrivals)
    tally, participation = Tally(ScenarioSource(scenario), arguments.sample), Participation(links)
    for item, latency_ms in arrivals:
        tally.add_map(item.frame, item, latency_ms)
        participation.add_map(item.status, item.contributors, item.excluded.get("invalid", ()))
    return msgspec.to_builtins(complete_summary(tally, len(links))) | {
        "participation": {
            name: round(share, 5) for name, share in participation.compute_shares().items()
        },
        "iterations": dict(sorted(Counter(str(item.iterations) for item, _ in arrivals).items())),
    }


def read_node_totals(processes: dict[NodeId, Path]) -> dict[NodeId, Counter[str]]:
    """Return each node's CPU seconds, and the megabytes of its open TCP connections."""
    totals = {path.name: Counter(cores=read_cpu_seconds(path)) for path in processes.values()}
    sockets = subprocess.run(["ss", "-tinp"], capture_output=True, text=True, check=True).stdout
    for pid, sent_bytes, received_bytes in SOCKET.findall(sockets):
        if pid in totals:
            totals[pid].update(sent_mb=int(sent_bytes) / 1e6, received_mb=int(received_bytes) / 1e6)
    return {node: totals[path.name] for node, path in processes.items()}


def measure_usage(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, object]:
    """Return rates per second: of each server process, and of all receivers together."""
    processes = find_processes(cluster)
    before, machine_before = read_node_totals(processes), Counter(read_unused_seconds())
    time.sleep(arguments.duration)
    totals = {"machine": Counter(read_unused_seconds()) - machine_before}
    for node, after in read_node_totals(processes).items():
        name = "receivers" if node.role is Role.RECEIVER else str(node)
        totals.setdefault(name, Counter()).update(after - before[node])
    return {
        name: {key: round(value / arguments.duration, 2) for key, value in counter.items()}
        for name, counter in totals.items()
    } | {"memory_mb": measure_memory_mb(cluster)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    record, usage = commands.add_parser("record"), commands.add_parser("usage")
    for command, function in ((record, record_maps), (usage, measure_usage)):
        command.add_argument("directory", type=Path, help="the cluster directory")
        command.add_argument("--duration", type=float, default=60, help="seconds")
        command.set_defaults(function=function)
    record.add_argument("--scenario", default="mixed", help="as given to `simulate`")
    record.add_argument("--seed", type=int, default=0, help="as given to `simulate`")
    record.add_argument("--sample", type=int, default=200, help="maps to compare with SOMP")
    record.add_argument("--link-class", action="append", default=[], metavar="NAME=HOST,HOST")
    record.add_argument("--frames-path", type=Path, help="write a CSV row for each frame")
    arguments = parser.parse_args()
    try:
        print_json(arguments.function(Cluster.load(arguments.directory), arguments))
    except InputError as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
