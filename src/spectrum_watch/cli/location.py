"""The `locate` command, and the location options of the lists."""

from typing import Annotated

import typer

from spectrum_watch.api import Origin
from spectrum_watch.cli import parsing
from spectrum_watch.cli.options import JsonOption, print_json
from spectrum_watch.cli.queries import QUERY_TIMEOUT_S, FromOption, ToOption, inject_subscriber
from spectrum_watch.cli.tables import print_table
from spectrum_watch.client.subscriber import Subscriber

RegionOption = Annotated[
    str | None,
    typer.Option(help="Only those whose strongest receiver is in this region, or unknown."),
]
LocateOption = Annotated[
    bool, typer.Option("--locate", help="Add the position and the strongest receivers.")
]

_UNKNOWN_REASONS = {
    "not_measured": "no levels are saved for it",
    "too_few_receivers": "too few receivers heard it",
    "geometry": "the receivers that heard it do not surround it",
    "no_single_source": "the levels do not fit one emitter",
}


@inject_subscriber()
def locate_frequency(
    subscriber: Subscriber,
    frequency: Annotated[str, typer.Argument(help="Such as 433.92MHz.", show_default=False)],
    start: FromOption = "-1m",
    end: ToOption = "now",
    as_json: JsonOption = False,
) -> None:
    """Tell who heard the latest transmissions on a frequency, how strongly, and from where."""
    query = parsing.parse_interval(start, end) | parsing.parse_edges(frequency, frequency)
    origin = subscriber.get_object("/v1/origin", Origin, query, timeout_s=QUERY_TIMEOUT_S)
    if as_json:
        print_json(origin)
        return
    print(f"Position  {format_origin(origin)}\n")
    print_table(
        (">Receiver", ">Level dB", "Calibrated", ">Latitude", ">Longitude", "Region"),
        (
            (
                item.id,
                item.level_db,
                "yes" if item.calibrated else "no",
                item.latitude,
                item.longitude,
                item.region,
            )
            for item in origin.receivers
        ),
    )


def format_origin(origin: Origin) -> str:
    if position := origin.position:
        text = f"{position.latitude:.3f}, {position.longitude:.3f}"
        text += f" within {position.semi_major_km:.1f} km (90%, if one emitter)"
    elif origin.is_archived:
        text = "unknown: its levels were archived and removed; its evidence bundle has them"
    else:
        text = f"unknown: {_UNKNOWN_REASONS[origin.unknown_reason or 'not_measured']}"
    for strongest in origin.receivers[:1]:
        text += f"; {strongest.level_db} dB at receiver {strongest.id}"
    return text
