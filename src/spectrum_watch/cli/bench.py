"""The `bench` command."""

import secrets
import tempfile
import time
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from spectrum_watch.cli.options import (
    JsonOption,
    LinksOption,
    MatrixKindOption,
    ReceiverCountOption,
    SampleOption,
    ScenarioOption,
    count_frames,
    print_json,
    show_progress,
)
from spectrum_watch.cli.reporting import complete_summary, print_stages, print_summary
from spectrum_watch.configuration import Band

TRACE_TIMEOUT_S = 60.0


class RunFigures(msgspec.Struct):
    """Traffic counts application bytes and messages, without TCP and TLS overhead."""

    seed: int
    links: str
    tls: bool
    participation: dict[str, float]
    start_s: float
    cores: dict[str, float]
    machine: dict[str, float]
    memory_mb: dict[str, int]
    traffic_per_frame: dict[str, float]


def run_bench(
    scenario: ScenarioOption = "mixed",
    receiver_count: ReceiverCountOption = 800,
    duration: Annotated[float, typer.Option(help="Seconds. Every frame counts.")] = 60,
    seed: Annotated[int | None, typer.Option(min=0, help="Default: a fresh one.")] = None,
    matrix_kind: MatrixKindOption = "gaussian",
    link_profile: LinksOption = "loopback",
    tls: Annotated[bool, typer.Option(help="Use mutual TLS on every link.")] = True,
    # Off by default: at 800 receivers on 32 cores, 8 gained about 10 ms of p50, but on a slower
    # host left the sites too few cores. Turn it on where the sites leave a quarter of theirs idle.
    # See journal/decisions/testing/benchmark-harness.md.
    server_core_count: Annotated[
        int,
        typer.Option(
            "--server-cores",
            min=0,
            help="Cores that only the servers use. With 0, all processes share all cores.",
        ),
    ] = 0,
    sample_count: SampleOption = 1000,
    work_directory: Annotated[
        Path, typer.Option(help="Holds the temporary cluster. Its disk takes the fsyncs.")
    ] = Path(),
    as_json: JsonOption = False,
) -> None:
    """Measure latency, accuracy and cost on a temporary cluster."""
    from spectrum_watch.cluster.provisioning import Layout, create_cluster
    from spectrum_watch.simulation import usage
    from spectrum_watch.simulation.evaluation import Tally
    from spectrum_watch.simulation.geography import create_locations
    from spectrum_watch.simulation.harness import SimulatedCluster, connect_subscriber
    from spectrum_watch.simulation.links import assign_links
    from spectrum_watch.simulation.network import Network
    from spectrum_watch.simulation.participation import Participation
    from spectrum_watch.simulation.placement import IdleMeter, Placement
    from spectrum_watch.simulation.scenarios import Scenario
    from spectrum_watch.simulation.sources import ScenarioSource
    from spectrum_watch.simulation.stages import summarize_stages

    frame_count = count_frames(duration, Band())
    seed = secrets.randbelow(2**31) if seed is None else seed
    source = ScenarioSource(Scenario(scenario, seed, matrix_kind=matrix_kind))
    tally = Tally(source, sample_count)
    network = Network(assign_links(link_profile, receiver_count, seed))
    participation = Participation(network.links)
    placement = Placement(server_core_count)
    layout = network.assign_hosts(Layout(create_locations(range(receiver_count)), tls=tls))
    with tempfile.TemporaryDirectory(prefix=".bench-", dir=work_directory) as directory:
        cluster = create_cluster(Path(directory), layout)
        log_path = cluster.directory / "nodes.log"
        started_at = time.time()
        simulation = SimulatedCluster(
            cluster, source, log_path, placement.place_node, network=network
        )
        with placement, simulation:
            placement.move_to_servers()  # This process is the subscriber.
            with show_progress("Starting receivers", receiver_count) as set_completed:
                simulation.wait_until_ready(set_completed)
            harness_pids = {"links": network.forwarder_pids, "radios": simulation.radios.pids}
            cpu_before = usage.measure_cpu_seconds(cluster, harness_pids)
            idle_meter = IdleMeter(placement)
            frames = simulation.start_radios(frame_count)
            with show_progress("Receiving maps", frame_count) as set_completed:
                for item, latency_ms in simulation.follow_maps(frames):
                    tally.add_map(item.frame, item, latency_ms)
                    participation.add_map(
                        item.status, item.contributors, item.excluded.get("invalid", ())
                    )
                    set_completed(tally.totals["maps"])
            machine = idle_meter.compute_cores()
            cpu_after = usage.measure_cpu_seconds(cluster, harness_pids)
            memory_mb = usage.measure_memory_mb(cluster)
            with connect_subscriber(cluster, TRACE_TIMEOUT_S) as subscriber:
                stages = summarize_stages(subscriber, frames, tally.latencies_ms)
        traffic = usage.read_traffic(log_path)
    first_map_time = Band().get_start_time(frames.start + 1) + tally.latencies_ms[0] / 1000
    figures = RunFigures(
        seed,
        link_profile,
        tls,
        participation.compute_shares(),
        round(first_map_time - started_at, 2),
        {role: round((cpu_after[role] - cpu_before[role]) / duration, 2) for role in cpu_after},
        machine,
        memory_mb,
        {name: round(count / frame_count, 1) for name, count in traffic.items()},
    )
    summary = complete_summary(tally, receiver_count)
    if as_json:
        print_json(msgspec.to_builtins(summary) | msgspec.to_builtins(figures) | {"stages": stages})
    else:
        print_summary(summary, _describe_run(figures, receiver_count))
        print_stages(stages)


def _describe_run(figures: RunFigures, receiver_count: int) -> dict[str, str]:
    uplink = figures.traffic_per_frame["receiver_bytes_to_aggregator"] / receiver_count
    shares = figures.participation.items()
    return {
        "Participation": ", ".join(f"{name} {share:.2%}" for name, share in shares),
        "Links": f"{figures.links}, {'mutual' if figures.tls else 'no'} TLS",
        "Receiver uplink per frame": f"{uplink:.0f} B",
        "Cores in use": ", ".join(f"{role} {cores}" for role, cores in figures.cores.items()),
        "Machine": "{core_count} cores, {server_core_count} of them for the servers; "
        "{idle_cores} idle, {steal_cores} stolen by the host".format_map(figures.machine),
        "Memory": f"{sum(figures.memory_mb.values()):,} MB",
        "Start to first map": f"{figures.start_s} s",
        "Seed": str(figures.seed),
    }
