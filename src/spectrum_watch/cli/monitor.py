"""Commands that show a running cluster: `watch` and `status`."""

import itertools
import math
from typing import Annotated

import typer

from spectrum_watch.api import ClusterStatus, HolderReport
from spectrum_watch.cli.options import (
    AuthorityOption,
    ClusterOption,
    JsonOption,
    TokenOption,
    UrlOption,
    connect,
    print_json,
)
from spectrum_watch.cli.reporting import print_rows


def watch(
    cluster_directory: ClusterOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
    authority: AuthorityOption = None,
    from_frame: Annotated[int | None, typer.Option(min=0, help="Default: the next map.")] = None,
    count: Annotated[int | None, typer.Option(min=1, help="Stop after this many maps.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Print every map as it is saved, in order and without gaps."""
    with connect(cluster_directory, url, token, authority) as subscriber:
        subscriber.get_status()  # A wrong address fails now; a later outage is waited out.
    with connect(cluster_directory, url, token, authority, retry_timeout_s=math.inf) as subscriber:
        for item in itertools.islice(subscriber.stream_maps(from_frame), count):
            if as_json:
                print_json(item)
            else:
                channels = " ".join(map(str, item.channels or ()))
                receivers = f"{item.contributor_count} receivers"
                print(item.frame, item.time, item.status, receivers, channels, sep="  ", flush=True)


def status(
    cluster_directory: ClusterOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
    authority: AuthorityOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the latest map, the fleet's margin, latency, and each holder's disk."""
    with connect(cluster_directory, url, token, authority) as subscriber:
        report = subscriber.get_status()
    if as_json:
        print_json(report)
    else:
        print_rows(_describe_status(report))


def _describe_status(report: ClusterStatus) -> dict[str, str]:
    rows = {"Latest map": "none"}
    if report.last_saved_frame is not None:
        rows["Latest map"] = (
            f"frame {report.last_saved_frame}, {report.last_saved_time}, {report.last_map_status}, "
            f"{report.contributor_count} contributors"
        )
    rows["Receivers"] = (
        f"{report.connected_receiver_count} of {report.roster_size} connected; "
        f"a map needs {report.quorum}"
    )
    rows["Aggregators"] = f"{report.connected_aggregator_count} connected"
    rows["Coordinators"] = ", ".join(f"{item.id} {item.state}" for item in report.coordinators)
    if latency := report.latency:
        rows["Latency at gateway"] = f"p50 {latency.p50_ms:.1f} ms, p99 {latency.p99_ms:.1f} ms"
    rows |= {f"Holder {holder.id}": _describe_holder(holder) for holder in report.holders}
    rows["Problems"] = "\n".join(report.problems) or "none"
    return rows


def _describe_holder(holder: HolderReport) -> str:
    parts: list[str] = [holder.state]
    if holder.used_bytes is not None and holder.free_bytes is not None:
        parts.append(
            f"{holder.used_bytes / 1e6:,.1f} MB used, {holder.free_bytes / 1e9:,.1f} GB free"
        )
    if holder.days_until_full is not None:
        parts.append(f"full in {holder.days_until_full:,.0f} days")
    return ", ".join(parts)
