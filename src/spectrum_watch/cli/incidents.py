"""The `incidents` commands."""

from collections.abc import Iterable
from typing import Annotated, get_args
from urllib.parse import quote

import msgspec
import typer

from spectrum_watch import api
from spectrum_watch.cli import parsing, queries, tables
from spectrum_watch.cli.location import RegionOption, format_origin
from spectrum_watch.cli.options import JsonOption, print_json
from spectrum_watch.cli.queries import inject_subscriber
from spectrum_watch.client.subscriber import Subscriber

incidents = typer.Typer(help="List and handle groups of alerts.", no_args_is_help=True)

IdArgument = Annotated[
    str, typer.Argument(metavar="ID", show_default=False, help="Or alert-ID, with an alert's id.")
]

_ACTION_HELP: dict[api.IncidentActionName, str] = {
    "acknowledge": "Mark an incident as being handled.",
    "annotate": "Add a note to an incident.",
    "suppress": "Hide an incident, and with --for the new ones on its channels.",
    "reopen": "Make an incident new again, and end its suppression.",
}


@incidents.command("list")
@inject_subscriber()
def list_incidents(
    subscriber: Subscriber,
    start: queries.FromOption = "-24h",
    end: queries.ToOption = "now",
    low: queries.LowOption = None,
    high: queries.HighOption = None,
    region: RegionOption = None,
    state: Annotated[
        list[str] | None,
        typer.Option(help="new, acknowledged or suppressed; repeatable. Default: the first two."),
    ] = None,
    ongoing: Annotated[bool | None, typer.Option("--ongoing/--ended")] = None,
    min_duration: Annotated[str, typer.Option(metavar="DURATION", help="Such as 500ms.")] = "0s",
    min_score: float = 0,
    sort: api.IncidentSort = "start",
    ascending: Annotated[bool, typer.Option("--ascending", help="Lowest first.")] = False,
    limit: queries.LimitOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the incidents of an interval, and the ongoing ones. JSON is one line each."""
    parameters = parsing.parse_interval(start, end) | parsing.parse_edges(low, high)
    parameters |= {"state": state, "ongoing": ongoing, "min_score": min_score, "sort": sort}
    parameters["min_duration_s"] = parsing.parse_duration(min_duration)
    parameters |= {"region": region, "order": "asc" if ascending else "desc"}
    queries.print_list(
        subscriber,
        "incidents",
        api.IncidentPage,
        parameters,
        limit,
        _print_incidents,
        lambda page: "No incident matches." if page.licences_loaded else "No licences are loaded.",
        as_json,
    )


@incidents.command("show")
@inject_subscriber()
def show_incident(
    subscriber: Subscriber, incident_id: IdArgument, as_json: JsonOption = False
) -> None:
    """Show an incident, and who changed it."""
    _print_details(subscriber.get_object(_get_path(incident_id), api.Incident), as_json)


@incidents.command("hold")
@inject_subscriber("admin")
def set_hold_time(
    subscriber: Subscriber,
    duration: Annotated[str, typer.Argument(help="Such as 30s.", show_default=False)],
) -> None:
    """Set how long a channel must be idle to end its incident. Needs an admin token."""
    settings = api.IncidentSettings(parsing.parse_duration(duration))
    queries.send_json(subscriber, "PUT", "/v1/incident-settings", settings)
    print(f"The hold time is {settings.hold_s:g} s from now on.")


def _create_action_command(name: api.IncidentActionName) -> queries.Command:
    @inject_subscriber("admin")
    def change_incident(
        subscriber: Subscriber,
        incident_id: IdArgument,
        note: Annotated[str, typer.Option(help="Saved in the map log, permanently.")] = "",
        duration: Annotated[
            str | None, typer.Option("--for", metavar="DURATION", hidden=name != "suppress")
        ] = None,
        as_json: JsonOption = False,
    ) -> None:
        duration_s = None if duration is None else parsing.parse_duration(duration)
        action = api.IncidentAction(name, note, duration_s)
        content = queries.send_json(subscriber, "POST", f"{_get_path(incident_id)}/actions", action)
        _print_details(msgspec.json.decode(content, type=api.Incident), as_json)

    return change_incident


def _get_path(incident_id: str) -> str:
    return f"/v1/incidents/{quote(incident_id.strip(' .') or ' ', safe='')}"


def _print_details(incident: api.Incident, as_json: bool) -> None:
    if as_json:
        print_json(incident)
        return
    _print_incidents([incident])
    if incident.origin:
        print(f"Position {format_origin(incident.origin)}.")
    if incident.suppressed_until:
        print(f"New incidents on its channels are suppressed until {incident.suppressed_until}.")
    if incident.suppressed_by:
        print(f"It is suppressed by incident {incident.suppressed_by}.")
    if incident.actions:
        print()
        rows = (
            (item.time, item.author, _describe_action(item), item.note) for item in incident.actions
        )
        tables.print_table(("Time", "Token", "Action", "Note"), rows)


def _describe_action(item: api.SavedIncidentAction) -> str:
    return f"{item.action} for {item.duration_s:,.10g} s" if item.duration_s else item.action


def _print_incidents(items: Iterable[api.Incident]) -> int:
    return tables.print_table(
        ("Id", "Start", ">Seconds", ">Centre MHz", ">Width kHz", ">Alerts", ">Peak score", "State"),
        (
            (
                item.id,
                item.start_time,
                f"{item.duration_s:.2f}",
                tables.format_megahertz((item.low_hz + item.high_hz) / 2),
                f"{(item.high_hz - item.low_hz) / 1e3:.1f}",
                item.alert_count,
                item.peak_score,
                _describe_state(item),
            )
            for item in items
        ),
    )


def _describe_state(item: api.Incident) -> str:
    hopping = f", hopping on {item.hop_channel_count:,} channels" if item.hop_channel_count else ""
    region = ", region unknown" if item.origin and item.origin.region is None else ""
    flags = ", ongoing" * item.ongoing + ", recovered" * item.recovered + hopping + region
    flags += ", may end later" * (item.end_uncertain and not item.ongoing)
    flags += ", outside its licence area" * item.outside_licence_area
    return item.state + flags + ", rests on one receiver" * item.single_receiver


for _name in get_args(api.IncidentActionName):
    _help = f"{_ACTION_HELP[_name]} Needs an officer or admin token."
    incidents.command(_name, help=_help)(_create_action_command(_name))
