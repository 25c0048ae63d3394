"""The `verify` command."""

from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from spectrum_watch.api import OccupancyMap, RecoveredMapPage
from spectrum_watch.cli.evidence import report_bundle
from spectrum_watch.cli.options import (
    AuthorityOption,
    ClusterOption,
    JsonOption,
    SampleOption,
    TokenOption,
    UrlOption,
    create_subscriber,
    print_json,
    show_progress,
)
from spectrum_watch.cli.reporting import complete_summary, print_summary
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.cluster.access import read_known_trust
from spectrum_watch.cluster.authority import get_history_path
from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError

if TYPE_CHECKING:
    from spectrum_watch.simulation.evaluation import Summary

MIN_MATCH_RATE = 0.95


class _ReplayedMap(OccupancyMap, frozen=True, kw_only=True):
    dataset_index: Annotated[int, msgspec.Meta(ge=0)]
    latency_ms: float


def verify_path(
    path: Annotated[
        Path,
        typer.Argument(
            help="An evidence bundle, a running cluster's directory after `simulate`, or the "
            "output of `replay`.",
            show_default=False,
        ),
    ],
    dataset: Annotated[Path | None, typer.Option(help="The dataset that was replayed.")] = None,
    sample_count: SampleOption = 500,
    allow_unsigned: Annotated[
        bool,
        typer.Option(
            "--allow-unsigned",
            help="Accept a file without a signature, and unsigned frames that the service has.",
        ),
    ] = False,
    allow_revoked: Annotated[
        bool,
        typer.Option(
            "--allow-revoked", help="Accept signatures of revoked keys that were never stolen."
        ),
    ] = False,
    cluster_directory: ClusterOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
    authority: AuthorityOption = None,
    as_json: JsonOption = False,
) -> None:
    """Check an evidence bundle, or compare saved maps with centralized SOMP and ground truth.

    A bundle is checked offline, with its signatures if --authority or -C is given, and against the
    service too if -C or --url names one. The comparison with SOMP fails under 95% agreement.
    """
    if dataset is not None:
        summary = _verify_replay(path, dataset, sample_count)
    elif path.is_dir():
        summary = _verify_cluster(path, sample_count)
    else:
        is_online = cluster_directory or url
        with (
            create_subscriber(cluster_directory, url, token, authority)
            if is_online
            else nullcontext() as client
        ):
            authority = authority or _find_authority(cluster_directory)
            trust = read_known_trust(Cluster.load(cluster_directory)) if cluster_directory else None
            report_bundle(path, authority, client, as_json, allow_unsigned, trust, allow_revoked)
        return
    (print_json if as_json else print_summary)(summary)
    if summary.agreement and summary.agreement.match_rate_over_contributors < MIN_MATCH_RATE:
        raise typer.Exit(1)


def _find_authority(directory: Path | None) -> Path | None:
    if directory is None:
        return None
    cluster = Cluster.load(directory)
    return next(filter(Path.exists, (get_history_path(cluster), cluster.authority_path)), None)


def _verify_cluster(directory: Path, sample_count: int) -> "Summary":
    from spectrum_watch.simulation.evaluation import Tally
    from spectrum_watch.simulation.sources import load_run

    cluster = Cluster.load(directory)
    source, frames = load_run(cluster)
    tally = Tally(source, sample_count)
    with create_subscriber(directory, None, None, None) as subscriber:
        status = subscriber.get_status()
        frames = range(max(frames.start, status.oldest_frame), frames.stop)
        end_frame = min(frames.stop, (status.last_saved_frame or 0) + 1)
        if end_frame <= frames.start:
            raise InputError(f"no map is saved since the simulation began at frame {frames.start}")
        with show_progress("Reading maps", end_frame - frames.start) as set_completed:
            for item in iterate_final_maps(subscriber, range(frames.start, end_frame)):
                tally.add_map(item.frame, item)
                set_completed(tally.totals["maps"])
    return complete_summary(tally, len(cluster.configuration.receivers))


def iterate_final_maps(subscriber: Subscriber, frames: range) -> Iterator[OccupancyMap]:
    """Yield the maps of `frames`, with recovered maps in place of `insufficient` ones."""
    recovered: dict[int, OccupancyMap] = {}
    next_frame = frames.start
    for item in subscriber.iterate_maps(frames.start, frames.stop):
        if item.status == "insufficient" and item.frame >= next_frame:
            parameters = {"from_frame": item.frame, "to_frame": frames.stop}
            page = subscriber.get_object("/v1/recovered-maps", RecoveredMapPage, parameters)
            recovered, next_frame = {each.frame: each for each in page.maps}, page.next_frame
        yield recovered.get(item.frame, item)


def _verify_replay(path: Path, dataset: Path, sample_count: int) -> "Summary":
    from spectrum_watch.simulation.dataset import Dataset
    from spectrum_watch.simulation.evaluation import Tally
    from spectrum_watch.simulation.sources import DatasetSource

    data = Dataset.load(dataset)
    tally = Tally(DatasetSource(data), sample_count)
    for item in _read_replayed_maps(path):
        if item.dataset_index >= len(data.measurements):
            raise InputError(
                f"{path} has dataset_index {item.dataset_index}, which {dataset} lacks"
            )
        tally.add_map(item.dataset_index, item, item.latency_ms)
    if not tally.totals["maps"]:
        raise InputError(f"{path} holds no map")
    return complete_summary(tally, len(data.matrices))


def _read_replayed_maps(path: Path) -> Iterator[_ReplayedMap]:
    previous_frame = None
    with path.open(encoding="utf-8-sig", errors="replace") as lines:
        for number, line in enumerate(lines, 1):
            if line.isspace():
                continue
            try:
                item = msgspec.json.decode(line, type=_ReplayedMap)
            except msgspec.DecodeError as error:
                raise InputError(f"{path}, line {number}: {error}") from None
            if previous_frame not in (None, item.frame - 1):
                raise InputError(
                    f"{path}, line {number}: frame {item.frame} follows {previous_frame}"
                )
            previous_frame = item.frame
            yield item
