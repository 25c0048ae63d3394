"""The `demo` command. It estimates what the machine carries, and shrinks if maps fall behind."""

import logging
import shlex
import sys
import tempfile
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NamedTuple

import typer

from spectrum_watch.api import OccupancyMap
from spectrum_watch.cli.options import (
    ScenarioOption,
    SeedOption,
    console,
    count_frames,
    show_progress,
)
from spectrum_watch.cli.reporting import complete_summary, print_summary
from spectrum_watch.cluster.capacity import count_cores, measure_memory_bytes
from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Band, Timing

if TYPE_CHECKING:
    from spectrum_watch.simulation.evaluation import Tally

MIN_RECEIVER_COUNT = 32
RECEIVERS_PER_CORE = 27
RESERVED_CORE_COUNT = 2
"""For the roles whose cost does not depend on the roster."""
BYTES_PER_RECEIVER = 16 << 20
MAX_FRAME_PERIOD_MS = 40
IQ_FRAME_PERIODS_MS = (10, 20, 40, 100)
IQ_CPU_MS_PER_FRAME = 70

LATE_FRAME_COUNT = 20
"""A map is late after this many frame periods: 200 ms at the full frame rate."""
BACKLOG_WINDOW_MS = 6000
TRIAL_MAP_COUNT = 1000
"""After this many maps a backlog no longer restarts the demo, since the user may be exploring."""

UNATTENDED_DURATION_S = 20
SAMPLE_COUNT = 200
IQ_SAMPLE_COUNT = 30
"""Each map that is compared with the reference needs its samples synthesized again."""

TimedMap = tuple[OccupancyMap, float]
"""A map and its latency in milliseconds."""


class Load(NamedTuple):
    receiver_count: int = 800
    frame_period_ms: int = 10

    def __str__(self) -> str:
        return f"{self.receiver_count} receivers at {1000 // self.frame_period_ms} frames/s"


FULL_LOAD = Load()


class BacklogError(Exception):
    """Most maps of `BACKLOG_WINDOW_MS` are late, or one is late by all of it."""


def run_demo(
    scenario: ScenarioOption = "mixed",
    receivers: Annotated[
        int | None,
        typer.Option(
            min=MIN_RECEIVER_COUNT,
            max=MAX_RECEIVER_COUNT,
            help="Default: 800, or as many as the machine carries.",
        ),
    ] = None,
    duration: Annotated[
        float | None, typer.Option(help="Seconds. Default: until Ctrl-C in a terminal, else 20.")
    ] = None,
    seed: SeedOption = 0,
    base_port: Annotated[
        int | None, typer.Option(min=1, help="The first of its ports. Default: a free range.")
    ] = None,
) -> None:
    """Run a temporary cluster with simulated radios, and show maps as they arrive."""
    from spectrum_watch.simulation.evaluation import Tally
    from spectrum_watch.simulation.scenarios import Scenario
    from spectrum_watch.simulation.sources import ScenarioSource

    logging.getLogger().setLevel(logging.ERROR)  # The nodes inherit the level and the terminal.
    if duration is None and not sys.stdout.isatty():
        duration = UNATTENDED_DURATION_S
    source = ScenarioSource(Scenario(scenario, seed))
    loads = [Load(receivers)] if receivers else list_loads(count_cores(), measure_memory_bytes())
    if source.scenario.has_iq_samples and not receivers:
        loads = list_iq_loads(count_cores())
    if not receivers and loads[0] != FULL_LOAD:
        console.print(
            f"This machine is too small for {FULL_LOAD}, so the demo uses {loads[0]}. "
            "A smaller roster misses more weak channels."
        )
    for load in loads:
        tally = Tally(source, IQ_SAMPLE_COUNT if source.scenario.has_iq_samples else SAMPLE_COUNT)
        try:
            _run_cluster(load, tally, duration, base_port, may_shrink=load != loads[-1])
            break
        except BacklogError:
            console.print(f"\nThis machine falls behind with {load}, so the demo shrinks.")
    if tally.totals["maps"]:
        console.print(f"\nSummary for {load}", style="bold")
        print_summary(complete_summary(tally, load.receiver_count))


def list_loads(core_count: int, memory_bytes: int) -> list[Load]:
    """Return the largest load that should fit, then ever smaller ones to fall back to."""
    receiver_count = min(
        FULL_LOAD.receiver_count,
        (core_count - RESERVED_CORE_COUNT) * RECEIVERS_PER_CORE,
        memory_bytes // BYTES_PER_RECEIVER,
    )
    loads = []
    while receiver_count > MIN_RECEIVER_COUNT:
        loads.append(Load(receiver_count))
        receiver_count //= 2
    frame_period_ms = FULL_LOAD.frame_period_ms * (1 if core_count > 1 else 2)
    while frame_period_ms <= MAX_FRAME_PERIOD_MS:
        loads.append(Load(MIN_RECEIVER_COUNT, frame_period_ms))
        frame_period_ms *= 2
    return loads


def list_iq_loads(core_count: int) -> list[Load]:
    """Like `list_loads`, where synthesizing the radios' samples takes most of the CPU time."""
    *periods_ms, longest_ms = IQ_FRAME_PERIODS_MS
    periods_ms = [period for period in periods_ms if period * core_count >= 2 * IQ_CPU_MS_PER_FRAME]
    return [Load(MIN_RECEIVER_COUNT, period) for period in (*periods_ms, longest_ms)]


def detect_backlog(maps: Iterable[TimedMap], frame_period_ms: int) -> Iterator[TimedMap]:
    """Yield `maps`, or raise `BacklogError`. A burst of late maps that drains is no backlog."""
    window_size = BACKLOG_WINDOW_MS // frame_period_ms
    are_late: deque[bool] = deque(maxlen=window_size)
    for index, (item, latency_ms) in enumerate(maps):
        if index < TRIAL_MAP_COUNT:
            are_late.append(latency_ms > LATE_FRAME_COUNT * frame_period_ms)
            if latency_ms > BACKLOG_WINDOW_MS or 2 * sum(are_late) > window_size:
                raise BacklogError
        yield item, latency_ms


def _run_cluster(
    load: Load, tally: "Tally", duration_s: float | None, base_port: int | None, *, may_shrink: bool
) -> None:
    from spectrum_watch.cluster.provisioning import Layout, create_cluster
    from spectrum_watch.simulation.geography import create_locations
    from spectrum_watch.simulation.harness import SimulatedCluster

    band = Band(frame_period_ms=load.frame_period_ms)
    frame_count = None if duration_s is None else count_frames(duration_s, band)
    timing = Timing.from_tick_period(load.frame_period_ms)
    layout = Layout(create_locations(range(load.receiver_count)), band, timing, base_port=base_port)
    console.print(f"Starting {load}.")
    with tempfile.TemporaryDirectory(prefix="spectrum-watch-") as directory:
        cluster = create_cluster(Path(directory), layout)
        with SimulatedCluster(cluster, tally.source) as simulation, suppress(KeyboardInterrupt):
            with show_progress("Connecting receivers", load.receiver_count) as set_completed:
                simulation.wait_until_ready(set_completed)
            console.print(f"Dashboard: {cluster.get_api_urls()[0]}/", style="bold")
            # Under `make demo` the command is not on PATH.
            command = [sys.executable, "-m", "spectrum_watch", "status", "-C", directory]
            console.print(f"In another terminal: {shlex.join(command)}", soft_wrap=True)
            maps = simulation.follow_maps(simulation.start_radios(frame_count))
            if may_shrink:
                maps = detect_backlog(maps, load.frame_period_ms)
            _print_maps(maps, tally, 1000 // load.frame_period_ms)


def _print_maps(maps: Iterable[TimedMap], tally: "Tally", maps_per_line: int) -> None:
    from spectrum_watch.simulation.evaluation import summarize_latency

    console.print("Each line shows one map, then figures for its second. Ctrl-C stops.\n")
    console.print(
        "time (UTC)    status        channels  receivers    p50 ms  p99 ms  false  missed",
        style="bold",
    )
    previous = tally.totals.copy()
    for item, latency_ms in maps:
        tally.add_map(item.frame, item, latency_ms)
        if tally.totals["maps"] % maps_per_line == 0:
            latency = summarize_latency(tally.latencies_ms[-maps_per_line:])
            change, previous = tally.totals - previous, tally.totals.copy()
            status = item.method if item.method == "covariance" else item.status
            print(
                f"{item.time[11:-1]}  {status:12}  {len(item.channels or ()):8}  "
                f"{item.contributor_count:9}  {latency.p50_ms:8}  {latency.p99_ms:6}  "
                f"{change['false']:5}  {change['missed']:6}",
                flush=True,
            )
