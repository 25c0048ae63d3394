"""Commands that show a running cluster: `watch` and `status`."""

from collections.abc import Iterator
from itertools import islice
from typing import Annotated

import typer

from spectrum_watch.api import ClusterStatus, HolderReport, OccupancyMap
from spectrum_watch.cli.options import JsonOption, print_json
from spectrum_watch.cli.queries import inject_subscriber, report_outage
from spectrum_watch.cli.reporting import print_rows
from spectrum_watch.cli.tables import format_ids, format_level, format_map_status, format_ranges
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber


@inject_subscriber()
def watch_maps(
    subscriber: Subscriber,
    from_frame: Annotated[int | None, typer.Option(min=0, help="Default: the next map.")] = None,
    count: Annotated[int | None, typer.Option(min=1, help="Stop after this many maps.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Print every map as it is saved, in order and without gaps."""
    for item in islice(_follow_maps(subscriber, from_frame), count):
        if as_json:
            print_json(item)
        else:
            channels = " ".join(map(str, item.channels or ()))
            if numbers := item.single_receiver_channels:
                channels += f"  (on one receiver: {' '.join(map(str, numbers))})"
            receivers = f"{item.contributor_count} receivers"
            status = format_map_status(item.status, item.method)
            print(item.frame, item.time, status, receivers, channels, sep="  ", flush=True)


@inject_subscriber()
def show_status(subscriber: Subscriber, as_json: JsonOption = False) -> None:
    """Show the latest map, the fleet's margin, latency, and each holder's disk."""
    report = subscriber.get_status()
    problems = report.problems + subscriber.list_certificate_problems()
    report.problems = list(dict.fromkeys(problems))
    if as_json:
        print_json(report)
    else:
        print_rows(_describe_status(report))


def _follow_maps(subscriber: Subscriber, from_frame: int | None) -> Iterator[OccupancyMap]:
    """A wrong address fails at once; a later outage is reported and waited out."""
    status = subscriber.get_status()
    if from_frame is None and status.serving and status.last_saved_frame is not None:
        from_frame = status.last_saved_frame + 1
    while True:
        try:  # Without `from_frame`, this asks where the log ends.
            return subscriber.stream_maps(from_frame, report_outage=report_outage)
        except GatewayUnavailableError as error:
            report_outage(error)


def _describe_status(report: ClusterStatus) -> dict[str, str]:
    rows = {"Latest map": "none"}
    if report.last_saved_frame is not None:
        status = format_map_status(report.last_map_status, report.last_map_method)
        rows["Latest map"] = (
            f"frame {report.last_saved_frame}, {report.last_saved_time}, {status}, "
            f"{report.contributor_count} contributors"
        )
    rows["Detection limit"] = format_level(report.detection_limit_db)
    rows["Quiet level"] = format_level(report.quiet_level_db)
    if report.quiet_level_db is not None:
        rows["Quiet level"] += (
            ", set by an operator" if report.is_quiet_level_fixed else ", learned"
        )
    rows["Awaiting recovery"] = f"{report.awaiting_recovery_count:,} frames"
    rows["Receivers"] = (
        f"{report.connected_receiver_count} of {report.roster_size} connected; "
        f"a map needs {report.quorum}"
    )
    if report.often_late_receivers:
        rows["Often late"] = f"receiver {format_ranges(report.often_late_receivers)}"
    rows["Aggregators"] = f"{report.connected_aggregator_count} connected"
    if report.slow_aggregators:
        rows["Aggregators"] += f"; slow, so bypassed: {format_ids(report.slow_aggregators)}"
    rows["Solvers"] = f"{len(report.usable_solvers)} usable"
    if report.slow_solvers:
        rows["Solvers"] += f"; slow, so bypassed: {format_ids(report.slow_solvers)}"
    rows |= {f"Coordinator {item.id}": item.state for item in report.coordinators}
    if latency := report.latency:
        rows["Latency at gateway"] = f"p50 {latency.p50_ms:.1f} ms, p99 {latency.p99_ms:.1f} ms"
    rows |= {f"Holder {holder.id}": _describe_holder(holder) for holder in report.holders}
    for version, roles in sorted(report.versions.items()):
        rows[f"Version {version}"] = "; ".join(
            f"{role} {format_ranges(ids)}" for role, ids in sorted(roles.items())
        )
    rows["Problems"] = "\n".join(report.problems) or "none"
    return rows


def _describe_holder(holder: HolderReport) -> str:
    parts: list[str] = [holder.state]
    if holder.used_bytes is not None and holder.free_bytes is not None:
        parts.append(
            f"{_format_size(holder.used_bytes)} used, {_format_size(holder.free_bytes)} free"
        )
    if holder.days_until_full is not None:
        parts.append(f"full in {holder.days_until_full:,.0f} days")
    return ", ".join(parts)


def _format_size(size_bytes: int) -> str:
    return f"{size_bytes / 1e6:.1f} MB" if size_bytes < 1e9 else f"{size_bytes / 1e9:,.1f} GB"
