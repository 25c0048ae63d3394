"""The `demo` command."""

import os
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from spectrum_watch.cli.options import (
    ScenarioOption,
    SeedOption,
    console,
    count_frames,
    show_progress,
)
from spectrum_watch.cli.reporting import complete_summary, print_summary
from spectrum_watch.configuration import Band

FULL_RECEIVER_COUNT = 800
MIN_RECEIVER_COUNT = 40
RECEIVERS_PER_CORE = 40
RESERVED_CORE_COUNT = 2
BYTES_PER_RECEIVER = 16 << 20
UNATTENDED_DURATION_S = 20
SAMPLE_COUNT = 200


def choose_receiver_count() -> int:
    """Return the largest roster, up to the full one, that this machine carries in real time."""
    by_cores = (len(os.sched_getaffinity(0)) - RESERVED_CORE_COUNT) * RECEIVERS_PER_CORE
    by_memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // BYTES_PER_RECEIVER
    return max(MIN_RECEIVER_COUNT, min(FULL_RECEIVER_COUNT, by_cores, by_memory))


def demo(
    scenario: ScenarioOption = "mixed",
    receivers: Annotated[
        int | None, typer.Option(min=1, max=16_384, help="Default: 800 if the machine allows.")
    ] = None,
    duration: Annotated[
        float | None, typer.Option(help="Seconds. Default: until Ctrl-C in a terminal, else 20.")
    ] = None,
    seed: SeedOption = 0,
) -> None:
    """Run a temporary cluster with simulated radios, and show maps as they arrive."""
    from spectrum_watch.cluster.provisioning import Layout, create_cluster
    from spectrum_watch.simulation.evaluation import Tally, summarize_latency
    from spectrum_watch.simulation.harness import SimulatedCluster, create_locations, follow_maps
    from spectrum_watch.simulation.scenarios import Scenario
    from spectrum_watch.simulation.sources import ScenarioSource

    if duration is None and not console.is_terminal:
        duration = UNATTENDED_DURATION_S
    frame_count = None if duration is None else count_frames(duration, Band())
    source = ScenarioSource(Scenario(scenario, seed))
    receiver_count = receivers or choose_receiver_count()
    if receivers is None and receiver_count < FULL_RECEIVER_COUNT:
        console.print(
            f"This machine is too small for {FULL_RECEIVER_COUNT} receivers, so the demo uses "
            f"{receiver_count}. A smaller roster misses more weak channels."
        )
    tally = Tally(source, SAMPLE_COUNT)
    console.print("Starting the cluster. The first run also compiles its kernels.")
    with tempfile.TemporaryDirectory(prefix="spectrum-watch-") as directory:
        cluster = create_cluster(Path(directory), Layout(create_locations(range(receiver_count))))
        with SimulatedCluster(cluster, source) as simulation, suppress(KeyboardInterrupt):
            with show_progress("Starting receivers", receiver_count) as set_completed:
                simulation.wait_until_ready(set_completed)
            console.print(f"Dashboard: {cluster.get_api_urls()[0]}/", style="bold")
            console.print(
                f"In another terminal: spectrum-watch status -C {directory}", soft_wrap=True
            )
            console.print("Each line shows one map, then figures for its second. Ctrl-C stops.\n")
            console.print(
                "time (UTC)    status        channels  receivers    p50 ms  p99 ms  false  missed",
                style="bold",
            )
            previous = tally.totals.copy()
            for item, latency_ms in follow_maps(cluster, simulation.start_radios(frame_count)):
                tally.add_map(item.frame, item, latency_ms)
                if tally.totals["maps"] % 100 == 0:
                    latency = summarize_latency(tally.latencies_ms[-100:])
                    change, previous = tally.totals - previous, tally.totals.copy()
                    print(
                        f"{item.time[11:-1]}  {item.status:12}  {len(item.channels or ()):8}  "
                        f"{item.contributor_count:9}  {latency.p50_ms:8}  {latency.p99_ms:6}  "
                        f"{change['false']:5}  {change['missed']:6}",
                        flush=True,
                    )
    console.print()
    print_summary(complete_summary(tally, receiver_count))
