"""Commands that feed a cluster from simulated radios: `simulate` and `replay`."""

import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from spectrum_watch.cli.options import (
    ClusterArgument,
    MatrixKindOption,
    ScaleOption,
    ScenarioOption,
    SeedOption,
    console,
    count_frames,
    error_console,
    parse_radios,
    print_json,
    show_progress,
)
from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError

RADIO_READY_TIMEOUT_S = 20


def simulate_radios(
    directory: ClusterArgument,
    scenario: ScenarioOption = "mixed",
    duration: Annotated[
        float | None, typer.Option(help="Seconds. Default: until interrupted.")
    ] = None,
    seed: SeedOption = 0,
    matrix_kind: MatrixKindOption = "gaussian",
    scale: ScaleOption = 1,
    host: Annotated[str | None, typer.Option(help="Feed only this machine's receivers.")] = None,
    radio_ids: Annotated[
        str | None, typer.Option("--radios", help="FIRST-LAST: feed only these receivers.")
    ] = None,
) -> None:
    """Feed a running cluster from simulated radios."""
    from spectrum_watch.simulation.harness import choose_frames
    from spectrum_watch.simulation.radios import RadioFleet
    from spectrum_watch.simulation.scenarios import Scenario
    from spectrum_watch.simulation.sources import ScenarioSource, save_run

    cluster = Cluster.load(directory)
    band, sites = cluster.configuration.band, cluster.configuration.receivers
    frame_count = None if duration is None else count_frames(duration, band)
    definition = Scenario(
        scenario, seed, band.projection_count, band.channel_count, matrix_kind, scale
    )
    receiver_ids = [
        number
        for number in parse_radios(radio_ids, len(sites))
        if host in (None, sites[number].host)
    ]
    if not receiver_ids:
        raise InputError(f"no selected receiver of {directory} has host {host!r}")
    with RadioFleet(cluster, ScenarioSource(definition), receiver_ids) as radios:
        deadline = time.monotonic() + RADIO_READY_TIMEOUT_S
        console.print(f"Connecting {len(receiver_ids)} radios.")
        while not radios.is_ready and time.monotonic() < deadline:
            time.sleep(0.05)
        if not radios.is_ready:
            console.print("Some receivers do not answer. Is `spectrum-watch up` running?")
        frames = choose_frames(cluster, frame_count)
        save_run(cluster, definition, frames)
        radios.start(frames)
        console.print(f"Sending scenario {scenario} from frame {frames.start}.")
        with suppress(KeyboardInterrupt):
            counters = radios.collect_counters()
            console.print(", ".join(f"{count:,} {name}" for name, count in counters.items()))
            if not counters["acknowledged"]:
                raise ConnectionError("no receiver acknowledged a measurement")
            return
        save_run(cluster, definition, range(frames.start, band.get_frame(time.time()) - 1))


def replay_dataset(
    dataset: Annotated[Path, typer.Argument(help="The dataset directory.", show_default=False)],
    cluster_directory: Annotated[Path, typer.Option(help="Created if it holds no cluster.")],
    duration: Annotated[float | None, typer.Option(help="Loop for this many seconds.")] = None,
) -> None:
    """Start a cluster, send it a dataset in real time, and print each map as a JSON line."""
    from spectrum_watch.cluster.provisioning import Layout, create_cluster
    from spectrum_watch.simulation.dataset import Dataset
    from spectrum_watch.simulation.geography import create_locations
    from spectrum_watch.simulation.harness import SimulatedCluster
    from spectrum_watch.simulation.sources import DatasetSource
    from spectrum_watch.simulation.survey import load_band

    data = Dataset.load(dataset)
    receiver_count, projection_count, channel_count = data.matrices.shape
    band = load_band(dataset, channel_count, projection_count)
    cluster = None
    if (cluster_directory / "cluster.toml").exists():
        cluster = Cluster.load(cluster_directory)
        band = cluster.configuration.band
        shape = (len(cluster.configuration.receivers), band.projection_count, band.channel_count)
        if shape != data.matrices.shape:
            raise InputError(
                f"{cluster_directory} holds a cluster for [receivers, M, N] = {list(shape)}, "
                f"but the dataset has {list(data.matrices.shape)}"
            )
    frame_count = len(data.measurements) if duration is None else count_frames(duration, band)
    data.check_matrices()
    if cluster is None:
        cluster = create_cluster(
            cluster_directory, Layout(create_locations(range(receiver_count)), band)
        )
    source = DatasetSource(data)
    error_console.print("Starting the cluster.")
    with SimulatedCluster(cluster, source) as simulation:
        with show_progress("Starting receivers", receiver_count) as set_completed:
            simulation.wait_until_ready(set_completed)
        frames = simulation.start_radios(frame_count)
        for item, latency_ms in simulation.follow_maps(frames):
            index = source.get_index(item.frame, frames.start)
            extra = {"dataset_index": index, "latency_ms": round(latency_ms, 3)}
            print_json(msgspec.structs.asdict(item) | extra)
