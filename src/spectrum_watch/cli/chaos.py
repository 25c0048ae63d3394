"""The `chaos` command."""

import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer

from spectrum_watch.cli.options import (
    ChannelCountOption,
    LinksOption,
    ReceiverCountOption,
    ScenarioOption,
    count_frames,
    parse_radios,
)
from spectrum_watch.configuration import Band, Cluster
from spectrum_watch.errors import InputError

MAX_START_DELAY_S = 600

FaultOption = Annotated[
    str,
    typer.Option(
        help="all, or a comma-separated list of: none, pauses, receivers, servers, coordinator, "
        "solvers, quorum, region, holder-majority, power-loss, full-disk, clocks, gateway, "
        "bad-peers, holder-disks, receiver-restart, pauses-and-churn, co-sited, slow-nodes, "
        "overload, half-cpu, server-loss, mass-restart, partition, backlog-partition, "
        "late-receivers, long-stall, clocks-ahead, random."
    ),
]
DirectoryOption = Annotated[
    Path | None,
    typer.Option(
        help="A running cluster to record and check, with `--fault none`. If the directory "
        "holds no cluster, one is created there and kept, with its nodes.log."
    ),
]


def run_fault_suite(
    fault: FaultOption = "all",
    duration: Annotated[
        float | None, typer.Option(help="Seconds of each sustained fault. Default: its own.")
    ] = None,
    receiver_count: ReceiverCountOption = 800,
    channel_count: ChannelCountOption = 4096,
    frame_period_ms: Annotated[int, typer.Option(min=1, max=1000)] = 10,
    scenario: ScenarioOption = "mixed",
    seed: Annotated[int, typer.Option(min=0, help="Determines the data and the faults.")] = 0,
    link_profile: LinksOption = "loopback",
    tls: Annotated[bool, typer.Option(help="Use mutual TLS on every link.")] = True,
    sample_count: Annotated[
        int,
        typer.Option("--sample", min=1, help="Maps compared with SOMP, per schedule and 120 s."),
    ] = 300,
    safety_only: Annotated[
        bool, typer.Option("--safety-only", help="Show latencies, but do not judge them.")
    ] = False,
    cluster_directory: DirectoryOption = None,
    radios: Annotated[
        str | None, typer.Option(help="FIRST-LAST: feed only these receivers of a running cluster.")
    ] = None,
    start_time: Annotated[
        float, typer.Option(help="The Unix time at which all recorders start their radios.")
    ] = 0,
) -> None:
    """Inject faults under load, and check what radios and subscribers saw. Fails on a violation."""
    from spectrum_watch.chaos.report import Report
    from spectrum_watch.chaos.runner import run_schedules
    from spectrum_watch.chaos.schedules import parse_schedule_names
    from spectrum_watch.chaos.workload import Workload
    from spectrum_watch.cluster.provisioning import Layout, create_cluster
    from spectrum_watch.simulation.geography import create_locations
    from spectrum_watch.simulation.links import assign_links
    from spectrum_watch.simulation.network import Network
    from spectrum_watch.simulation.scenarios import Scenario

    names = parse_schedule_names(fault)
    if not 0 <= start_time <= time.time() + MAX_START_DELAY_S:
        raise InputError(f"--start-time {start_time} is no Unix time within {MAX_START_DELAY_S} s")
    cluster = external_radios = None
    if cluster_directory and (cluster_directory / "cluster.toml").exists():
        if names != ["none"] or link_profile != "loopback":
            raise InputError(
                f"{cluster_directory} holds a cluster, which needs --fault none and no --links"
            )
        cluster = Cluster.load(cluster_directory)
        external_radios = parse_radios(radios, len(cluster.configuration.receivers))
        band = cluster.configuration.band
    elif radios:
        raise InputError("--radios needs the --cluster-directory of a running cluster")
    else:
        band = Band(channel_count=channel_count, frame_period_ms=frame_period_ms)
    if duration is not None:
        count_frames(duration, band)
    source = Workload(
        Scenario(scenario, seed, band.projection_count, band.channel_count), "co-sited" in names
    )
    network = Network(assign_links(link_profile, receiver_count, seed))
    with ExitStack() as stack:
        if cluster is None:
            directory = cluster_directory or Path(
                stack.enter_context(tempfile.TemporaryDirectory(prefix=".chaos-", dir="."))
            )
            layout = Layout(create_locations(range(receiver_count)), band, tls=tls)
            cluster = create_cluster(directory, network.assign_hosts(layout))
        run = run_schedules(cluster, source, network, names, duration, external_radios, start_time)
    report = Report(run, source, sample_count, checks_timing=not safety_only)
    print("\n".join(report.lines))
    if report.failures:
        raise typer.Exit(1)
