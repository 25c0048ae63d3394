"""Alerts for the emissions that no licence covers."""

from collections.abc import Iterator
from itertools import islice
from typing import Annotated

import typer

from spectrum_watch.api import Alert, AlertPage
from spectrum_watch.cli import parsing, queries, tables
from spectrum_watch.cli.location import LocateOption, RegionOption, format_origin
from spectrum_watch.cli.options import JsonOption, format_json
from spectrum_watch.cli.queries import ToOption, inject_subscriber
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.errors import InputError


@inject_subscriber()
def list_alerts(
    subscriber: Subscriber,
    start: Annotated[
        str | None,
        typer.Option(
            "--from",
            metavar="TIME",
            help=f"{queries.TIME_HELP} Default: -1m, or now with --follow.",
        ),
    ] = None,
    end: ToOption = "now",
    follow: Annotated[
        bool, typer.Option("--follow", "-f", help="Wait for new alerts, with no default --limit.")
    ] = False,
    after: Annotated[
        str | None, typer.Option(metavar="ID", help="Resume after this alert; implies --follow.")
    ] = None,
    limit: queries.LimitOption = None,
    region: RegionOption = None,
    locate: LocateOption = False,
    as_json: JsonOption = False,
) -> None:
    """Print one alert per unlicensed emission, in order, without gaps or duplicates."""
    if after is not None and start is not None:
        raise InputError("give --after or --from, not both")
    if follow or after is not None:
        if end != "now" or region or locate:
            raise InputError(
                "--region, --locate and --to cannot be combined with --follow or --after"
            )
        for alert in islice(_follow_alerts(subscriber, start or "now", after), limit or None):
            print(format_json(alert) if as_json else _format_alert(alert), flush=True)
        return
    parameters = parsing.parse_interval(start or "-1m", end) | {"region": region, "locate": locate}
    queries.print_list(
        subscriber,
        "alerts",
        AlertPage,
        parameters,
        limit,
        lambda items: tables.print_lines(map(_format_alert, items)),
        lambda _: "No alert in this interval. Alerts start once licences are loaded.",
        as_json,
    )


def _follow_alerts(subscriber: Subscriber, start: str, after_id: str | None) -> Iterator[Alert]:
    """A wrong address fails at once; a later outage is waited out."""
    from_frame = queries.resolve_frame(subscriber, start)
    return subscriber.stream_alerts(
        from_frame, after_id=after_id, report_outage=queries.report_outage
    )


def _format_alert(alert: Alert) -> str:
    centre = tables.format_megahertz((alert.low_hz + alert.high_hz) / 2)
    width = f"{(alert.high_hz - alert.low_hz) / 1e3:.1f} kHz wide"
    suffix = "  recovered" if alert.recovered else ""
    suffix += "  from unproven time labels" if alert.unproven_time else ""
    suffix += "  outside its licence area" if alert.outside_licence_area else ""
    suffix += "  rests on one receiver" if alert.single_receiver else ""
    suffix += f"  position {format_origin(alert.origin)}" if alert.origin else ""
    return f"{alert.id:17}  {alert.time}  {centre:>9} MHz  {width}  score {alert.score}{suffix}"
