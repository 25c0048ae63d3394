"""Questions about the spectrum: `activity`, `emissions` and `occupancy`."""

from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from typing import Annotated, Any

import typer

from spectrum_watch.api import Activity, Emission, EmissionPage, Occupancy, OccupancyReport
from spectrum_watch.cli import parsing, queries, tables
from spectrum_watch.cli.location import LocateOption, RegionOption, format_origin
from spectrum_watch.cli.options import JsonOption, print_json
from spectrum_watch.cli.queries import (
    QUERY_TIMEOUT_S,
    FromOption,
    HighOption,
    LimitOption,
    LowOption,
    ToOption,
    inject_subscriber,
)
from spectrum_watch.cli.tables import format_megahertz, format_percent, print_table
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.errors import InputError

_VERDICT_REASONS = {
    "active": "a map lists it",
    "idle": "every frame was observed, and no map lists it",
    "unknown": "the maps do not cover all of that time in every region",
}


@inject_subscriber()
def show_activity(
    subscriber: Subscriber,
    frequency: Annotated[str, typer.Argument(help="Such as 433.92MHz.", show_default=False)],
    at: Annotated[str, typer.Option(metavar="TIME", help=queries.TIME_HELP)] = "now",
    tolerance: Annotated[
        str, typer.Option(metavar="DURATION", help="Also look this far to each side of --at.")
    ] = "1s",
    bandwidth: Annotated[
        str | None, typer.Option(metavar="FREQUENCY", help="Default: one channel.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Tell whether a frequency was active, idle or unobserved at a time."""
    parameters = parsing.parse_instant(at) | {
        "frequency_hz": parsing.parse_frequency(frequency),
        "bandwidth_hz": parsing.parse_frequency(bandwidth),
        "tolerance_s": parsing.parse_duration(tolerance),
    }
    answer = subscriber.get_object("/v1/activity", Activity, parameters, timeout_s=QUERY_TIMEOUT_S)
    if as_json:
        print_json(answer)
        return
    print(f"{answer.verdict.upper()}: {_VERDICT_REASONS[answer.verdict]}.")
    if answer.emissions and all(item.single_receiver for item in answer.emissions):
        print("Each emission below rests on one receiver, so it can be a spur of that radio.")
    if answer.verdict == "idle":
        print(tables.describe_detection_limit(answer.observation.detection_limit_db))
    for caveat in tables.list_caveats(answer.observation):
        print(caveat)
    print(f"Frequency  {tables.format_channels(answer.channel_range)}")
    print(f"Interval   {tables.format_interval(answer.interval)}")
    print(f"Frames     {tables.format_counts(answer.frame_counts.items())}")
    print(f"Occupancy  {_format_occupancy(answer.samples)}")
    print(f"Licences   {len(answer.licences) or 'none'}")
    if answer.emissions:
        print()
        _print_emissions(answer.emissions)
    if answer.next_cursor:
        print(f"Only the first {len(answer.emissions)} are shown; `emissions` lists all.")
    if answer.licences:
        print()
        tables.print_licences(answer.licences)


@inject_subscriber()
def list_emissions(
    subscriber: Subscriber,
    start: FromOption = "-1m",
    end: ToOption = "now",
    low: LowOption = None,
    high: HighOption = None,
    min_duration: Annotated[str, typer.Option(metavar="DURATION", help="Such as 500ms.")] = "0s",
    limit: LimitOption = None,
    region: RegionOption = None,
    locate: LocateOption = False,
    as_json: JsonOption = False,
) -> None:
    """List emissions by start, with their end, bandwidth and gaps. JSON is one line each."""
    parameters = parsing.parse_interval(start, end) | parsing.parse_edges(low, high)
    parameters["min_duration_s"] = parsing.parse_duration(min_duration)
    parameters |= {"region": region, "locate": locate}
    queries.print_list(
        subscriber,
        "emissions",
        EmissionPage,
        parameters,
        limit,
        _print_emissions,
        lambda page: (
            "No emission matches in the available maps. "
            + tables.describe_detection_limit(page.observation.detection_limit_db)
        ),
        as_json,
    )


@inject_subscriber()
def report_occupancy(
    subscriber: Subscriber,
    start: FromOption = "-24h",
    end: ToOption = "now",
    low: LowOption = None,
    high: HighOption = None,
    compare_from: Annotated[
        str | None,
        typer.Option(metavar="TIME", help="Start of an interval of equal length, such as -48h."),
    ] = None,
    period_minutes: Annotated[
        int | None, typer.Option(help="Also list periods of 1, 5, 15, 60 or 1440 minutes.")
    ] = None,
    top: Annotated[int, typer.Option(min=0, help="How many of the busiest channels to list.")] = 15,
    as_json: JsonOption = False,
) -> None:
    """Report band and channel occupancy (FBO, FCO), coverage and the busy hour."""
    parameters = parsing.parse_edges(low, high) | {"period_minutes": period_minutes}

    def get_report(interval: dict[str, Any]) -> OccupancyReport:
        return subscriber.get_object(
            "/v1/occupancy", OccupancyReport, parameters | interval, timeout_s=QUERY_TIMEOUT_S
        )

    now = datetime.now(UTC)
    reports = [get_report(parsing.parse_interval(start, end, now))]
    try:
        if compare_from is not None:
            if (frame := queries.resolve_frame(subscriber, compare_from, now)) is None:
                raise InputError("the time must be in the past")
            frame_count = reports[0].interval.to_frame - reports[0].interval.from_frame
            reports.append(get_report({"from_frame": frame, "to_frame": frame + frame_count}))
    except InputError as error:
        raise InputError(f"--compare-from: {error}") from None
    finally:
        _print_reports(reports, top, bool(period_minutes), as_json)


def _print_reports(
    reports: list[OccupancyReport], channel_count: int, has_periods: bool, as_json: bool
) -> None:
    if as_json:
        for report in reports:
            print_json(report)
        return
    _print_totals(reports)
    _print_busiest_channels(reports, channel_count)
    if has_periods:
        print()
        print_table(
            ("Period start", ">Occupancy", ">Coverage"),
            (
                (item.from_time, _format_occupancy(item), format_percent(item.coverage))
                for item in reports[0].periods
            ),
        )


def _format_occupancy(item: Occupancy) -> str:
    text = format_percent(item.occupancy)
    if item.partial_occupancy is not None:
        text += f" ({format_percent(item.partial_occupancy)} in partial maps)"
    if item.unresolved_occupancy is not None:
        text += f" (at least {format_percent(item.unresolved_occupancy)} in unresolved maps)"
    return text


def _print_emissions(items: Iterable[Emission]) -> int:
    return print_table(
        ("Start", "End", ">Seconds", ">Centre MHz", ">Width kHz", ">Peak score", "Flags"),
        (
            (
                item.start_time,
                "ongoing" if item.ongoing else item.end_time,
                f"{item.duration_s:.2f}",
                format_megahertz((item.low_hz + item.high_hz) / 2),
                f"{item.bandwidth_hz / 1e3:.1f}",
                item.peak_score,
                ", ".join(_list_flags(item)),
            )
            for item in items
        ),
    )


def _list_flags(item: Emission) -> Iterator[str]:
    if item.gap_frame_count:
        yield f"{item.gap_frame_count:,} unobserved frames"
    if item.start_uncertain:
        yield "may start earlier"
    if item.end_uncertain and not item.ongoing:
        yield "may end later"
    if item.single_receiver:
        yield "rests on one receiver"
    if item.origin:
        yield f"position {format_origin(item.origin)}"


def _print_totals(reports: list[OccupancyReport]) -> None:
    print(f"{tables.format_channels(reports[0].channel_range)}\n")
    columns = [
        (
            report.interval.from_time,
            report.interval.to_time,
            tables.format_counts(report.frame_counts.items()),
            format_percent(report.band.coverage),
            tables.format_level(report.observation.detection_limit_db),
            _format_occupancy(report.band),
            f"{hour.from_time}, {format_percent(hour.occupancy)}"
            if (hour := report.busy_hour)
            else "needs an hour with activity",
        )
        for report in reports
    ]
    labels = (
        "From",
        "To",
        "Frames",
        "Coverage",
        "Detection limit",
        "Band occupancy (FBO)",
        "Busy hour",
    )
    print_table(
        ("", "Interval", "Comparison")[: 1 + len(reports)], zip(labels, *columns, strict=True)
    )
    for prefix, report in zip(("", "Comparison: "), reports, strict=False):
        for caveat in tables.list_caveats(report.observation):
            print(prefix + caveat)
    print(f"\nDetection rule: {reports[0].detection_rule}\n")


def _print_busiest_channels(reports: list[OccupancyReport], count: int) -> None:
    """A channel ranks by its higher occupancy, so one that has gone quiet is listed too."""
    pairs = sorted(
        zip(*(report.channels for report in reports), strict=True),
        key=lambda pair: (
            -max(
                item.occupancy or item.partial_occupancy or item.unresolved_occupancy or 0
                for item in pair
            )
        ),
    )
    rows = []
    for item, *others in pairs[:count]:
        if not any(each.count_listings() for each in (item, *others)):
            break
        row = [item.channel, format_megahertz(item.centre_hz)]
        row += [format_percent(item.coverage), _format_occupancy(item)]
        for other in others:
            change = "unknown"
            if item.occupancy is not None and other.occupancy is not None:
                change = f"{100 * (item.occupancy - other.occupancy):+.3f}"
            row += [format_percent(other.occupancy), change]
        rows.append(row)
    headings = [">Channel", ">Centre MHz", ">Coverage", ">Occupancy (FCO)"]
    print_table(headings + [">Comparison", ">Change (points)"] * (len(reports) - 1), rows)
