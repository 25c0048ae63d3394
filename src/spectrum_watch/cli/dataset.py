"""The `dataset` command."""

from pathlib import Path
from typing import Annotated

import typer

from spectrum_watch.cli.options import (
    ChannelCountOption,
    MatrixKindOption,
    ProjectionCountOption,
    ReceiverCountOption,
    ScaleOption,
    ScenarioOption,
    SeedOption,
    console,
    error_console,
    show_progress,
)


def create_dataset(
    directory: Annotated[Path, typer.Argument(help="Where to write.", show_default=False)],
    scenario: ScenarioOption = "mixed",
    frame_count: Annotated[int, typer.Option("--frames", min=1, help="Frames to write.")] = 500,
    receiver_count: ReceiverCountOption = 800,
    channel_count: ChannelCountOption = 4096,
    projection_count: ProjectionCountOption = 64,
    seed: SeedOption = 0,
    matrix_kind: MatrixKindOption = "gaussian",
    scale: ScaleOption = 1,
    survey: Annotated[
        Path | None,
        typer.Option(
            help="An rtl_power, soapy_power or hackrf_sweep CSV file. Its sweeps replace the "
            "scenario's emitters, and its bins become at most --channels channels."
        ),
    ] = None,
    threshold_db: Annotated[
        float, typer.Option(help="How far above its sweep's median a survey bin is occupied.")
    ] = 10,
) -> None:
    """Write a scenario's matrices, measurements and ground truth to disk."""
    from spectrum_watch.simulation.dataset import write_dataset
    from spectrum_watch.simulation.scenarios import RadioArray, Scenario
    from spectrum_watch.simulation.survey import read_survey, save_band

    traffic = None
    if survey is not None:
        with error_console.status("Reading the survey"):
            traffic = read_survey(
                survey, threshold_db, channel_count, projection_count, max_sweep_count=frame_count
            )
        channel_count = traffic.band.channel_count
        console.print(traffic.describe(), soft_wrap=True)
    with show_progress("Writing frames", frame_count) as set_completed:
        definition = Scenario(scenario, seed, projection_count, channel_count, matrix_kind, scale)
        radios = RadioArray(definition, range(receiver_count), traffic)
        write_dataset(directory, radios, frame_count, set_completed)
    if traffic is not None:
        save_band(directory, traffic.band)
    console.print(f"Wrote {frame_count} frames of {receiver_count} receivers to {directory}.")
