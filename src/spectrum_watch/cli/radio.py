"""The `radio` command: feeds a receiver from an SDR or from a recording."""

import math
import os
import stat
import sys
import time
from collections.abc import Iterable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from spectrum_watch.cli.options import ClusterArgument, error_console, parse_radios
from spectrum_watch.cli.parsing import parse_frequency, parse_instant
from spectrum_watch.cluster.capacity import count_cores
from spectrum_watch.configuration import Band, Cluster, NodeId, Role
from spectrum_watch.errors import InputError

if TYPE_CHECKING:
    from spectrum_watch.sdr.recording import Overrides, Segment
    from spectrum_watch.sdr.samples import Tuning

START_DELAY_S = 0.2


def run_radio(
    directory: ClusterArgument,
    receiver: Annotated[
        str,
        typer.Argument(
            help="The receiver's id. FIRST-LAST gives one input to several, for a trial.",
            show_default=False,
        ),
    ],
    path: Annotated[
        Path | None,
        typer.Argument(
            help="A SigMF recording, or a raw file with --format. Default: standard input.",
            show_default=False,
        ),
    ] = None,
    datatype: Annotated[
        str | None,
        typer.Option(
            "--format",
            help="Of raw samples: cu8 (rtl_sdr), ci8 (hackrf_transfer), ci16_le, cf32_le, or "
            "another complex SigMF datatype.",
        ),
    ] = None,
    sample_rate: Annotated[str | None, typer.Option(help="Such as 2.4MHz.")] = None,
    frequency: Annotated[str | None, typer.Option(help="The centre, such as 433.92MHz.")] = None,
    error_ppm: Annotated[
        float, typer.Option(min=-1000, max=1000, help="How fast the SDR's oscillator is.")
    ] = 0,
    start: Annotated[
        str | None, typer.Option(help="The time of a file's first sample. Default: now.")
    ] = None,
    dc_width: Annotated[
        str, typer.Option(help="Ignore this much around the centre, and at least one channel.")
    ] = "0Hz",
    rejection_db: Annotated[
        float,
        typer.Option(
            min=0, max=100, help="Ignore power this far below an adjacent or mirrored channel's."
        ),
    ] = 30,
    duty_cycle: Annotated[
        float,
        typer.Option(min=0.0001, max=1, help="Analyse this share of each frame, to save CPU time."),
    ] = 1,
    allow_partial_band: Annotated[
        bool,
        typer.Option(
            "--allow-partial-band", help="Report the channels that the SDR does not cover as idle."
        ),
    ] = False,
) -> None:
    """Feed a receiver with the I/Q samples of an SDR or a recording."""
    from spectrum_watch.sdr.channelizer import Channelizer
    from spectrum_watch.sdr.detector import Detector
    from spectrum_watch.sdr.recording import Overrides, iterate_frames
    from spectrum_watch.sdr.samples import parse_datatype
    from spectrum_watch.sdr.sender import Analyser, Sender
    from spectrum_watch.sdr.stream import StreamFramer, read_stream

    if math.isnan(error_ppm + rejection_db + duty_cycle):
        raise InputError("--error-ppm, --rejection-db and --duty-cycle must be numbers, got nan")
    cluster = Cluster.load(directory)
    band, roster_size = cluster.configuration.band, len(cluster.configuration.receivers)
    receiver_ids = _parse_receivers(cluster, receiver)
    overrides = Overrides(parse_frequency(sample_rate), parse_frequency(frequency), error_ppm)
    start_time = None if start is None else _parse_start(start)
    path = Path("/dev/stdin") if path in (None, Path("-")) else path
    assert path is not None
    is_live = path.exists() and not stat.S_ISREG(path.stat().st_mode) and not path.is_dir()
    if is_live:
        if path == Path("/dev/stdin") and sys.stdin.isatty():
            raise InputError("name a recording, or pipe an SDR's samples to standard input")
        if datatype is None:
            raise InputError("a stream needs --format: cu8 for rtl_sdr, ci8 for hackrf_transfer")
        if start is not None:
            raise InputError("--start applies only to files: a stream's samples are live")
        dtype, tunings = parse_datatype(datatype), [overrides.create_tuning()]
    else:
        segments = _open_file(path, datatype, overrides)
        tunings = list(dict.fromkeys(segment.tuning for segment in segments))
    analysers = {}
    for tuning in _select_tunings(band, tunings, allow_partial_band):
        channelizer = Channelizer(band, tuning, duty_cycle, parse_frequency(dc_width) or 0)
        detector = Detector(
            band, channelizer, roster_size, rejection_db, is_shared=len(receiver_ids) > 1
        )
        analysers[tuning] = Analyser(channelizer, detector)
    margin_counts = {tuning: item.channelizer.margin_count for tuning, item in analysers.items()}
    if not is_live:
        segments = [segment for segment in segments if segment.tuning in analysers]
        if (first := next(iterate_frames(band, segments, 0, 0, margin_counts), None)) is None:
            raise InputError(
                f"{path} has no whole frame of {band.frame_period_ms} ms with "
                f"{channelizer.margin_count:,} samples before and after it"
            )
        dtype = first.components.dtype
    channelizer.compile_kernels(dtype)

    with Sender(cluster, receiver_ids, analysers, count_cores()) as sender:
        sender.wait_until_ready()
        if is_live:
            flags = os.O_RDONLY | os.O_NONBLOCK  # A named pipe would block until it has a writer.
            descriptor = 0 if path == Path("/dev/stdin") else os.open(path, flags)
            framer = StreamFramer(band, tunings[0], dtype, channelizer.margin_count)
            frames = read_stream(descriptor, framer)
        else:
            first_frame = band.get_frame(time.time() + START_DELAY_S)
            if start_time is None:
                start_time = band.get_start_time(first_frame)
            frames = iterate_frames(band, segments, start_time, first_frame, margin_counts)
        error_console.print(
            f"Sending to receiver {receiver}. A channel counts from "
            f"{10 * math.log10(detector.threshold - 1):.1f} dB over its noise."
        )
        try:
            with suppress(KeyboardInterrupt):
                sender.send_frames(frames, is_live=is_live)
                if not sender.counters["acknowledged"]:
                    raise ConnectionError(_describe_silence(is_live, bool(sender.counters)))
        finally:
            if counters := sender.counters:
                error_console.print(", ".join(f"{n:,} {name}" for name, n in counters.items()))


def _parse_receivers(cluster: Cluster, text: str) -> range:
    if text.isdecimal():
        cluster.configuration.get_endpoint(NodeId(Role.RECEIVER, int(text)))
        return range(int(text), int(text) + 1)
    return parse_radios(text, len(cluster.configuration.receivers), "RECEIVER")


def _parse_start(text: str) -> float | None:
    instant = parse_instant(text)
    if "frame" in instant:
        raise InputError(f"--start must be a time such as 2027-01-08T14:30:00Z, got {text!r}")
    return datetime.fromisoformat(instant["time"]).timestamp() if instant else None


def _open_file(path: Path, datatype: str | None, overrides: "Overrides") -> list["Segment"]:
    from spectrum_watch.sdr.recording import open_raw_file, open_recording
    from spectrum_watch.sdr.samples import parse_datatype

    if datatype is None:
        return open_recording(path, overrides)
    if ".sigmf" in path.name and path.suffix != ".sigmf-data":
        raise InputError(f"--format is for raw samples, and {path} states its own datatype")
    return open_raw_file(path, parse_datatype(datatype), overrides.create_tuning())


def _select_tunings(
    band: Band, tunings: Iterable["Tuning"], allow_partial_band: bool
) -> list["Tuning"]:
    """Return those that cover the band. With any other, unobserved channels would seem idle."""
    low_hz, high_hz = band.start_hz, band.start_hz + band.width_hz
    margin_hz = band.channel_width_hz / 2
    selected, problems = [], []
    for tuning in tunings:
        overlap_hz = min(high_hz, tuning.high_hz) - max(low_hz, tuning.low_hz)
        is_complete = tuning.low_hz < low_hz + margin_hz and tuning.high_hz > high_hz - margin_hz
        if is_complete or (allow_partial_band and overlap_hz >= band.channel_width_hz):
            selected.append(tuning)
            continue
        problems.append(
            f"the samples cover {tuning.low_hz / 1e6:.9g} to {tuning.high_hz / 1e6:.9g} MHz, but "
            f"the cluster's band is {low_hz / 1e6:.9g} to {high_hz / 1e6:.9g} MHz"
        )
        if len(problems) == 1:
            width_hz = 0.8 * tuning.sample_rate_hz
            advice = (
                f"Tune the SDR to the band, or create a cluster with `init --band-start-hz "
                f"{max(tuning.centre_hz - width_hz / 2, 0):.0f} --band-width-hz {width_hz:.0f}`"
            ) + (". See also --allow-partial-band" if overlap_hz > 0 else "")
    if not selected:
        raise InputError(f"{problems[0]}. {advice}")
    if problems:
        error_console.print(f"Skipping the captures of {len(problems)} tunings: {problems[0]}.")
    return selected


def _describe_silence(is_live: bool, has_frames: bool) -> str:
    if has_frames:
        return "no receiver acknowledged a measurement"
    if is_live:
        return "the stream ended before its time was known; to play a file, name it"
    return "the recording ended before now; give a later --start"
