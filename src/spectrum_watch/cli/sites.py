"""The `sites` commands: the receivers' locations and regions in the map log."""

from pathlib import Path
from typing import Annotated

import typer

from spectrum_watch.api import SiteEntry
from spectrum_watch.cli.fleet import ReasonOption, parse_receiver_ids, print_change
from spectrum_watch.cli.options import (
    AuthorityOption,
    JsonOption,
    TokenOption,
    UrlOption,
    create_subscriber,
    print_json,
)
from spectrum_watch.cli.queries import TIME_HELP, inject_subscriber, resolve_frame
from spectrum_watch.cli.tables import format_ids, print_table
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError
from spectrum_watch.formats.sites import describe_entries, describe_sites

sites = typer.Typer(help="Show and change the receivers' sites.", no_args_is_help=True)


@sites.command("list")
@inject_subscriber()
def list_sites(
    subscriber: Subscriber,
    at: Annotated[str, typer.Option(metavar="TIME", help=TIME_HELP)] = "now",
    as_json: JsonOption = False,
) -> None:
    """List each receiver's location and region."""
    report = subscriber.get_sites(resolve_frame(subscriber, at))
    if as_json:
        print_json(report)
        return
    print_table(
        (">Receiver", ">Latitude", ">Longitude", "Region", "Calibrated"),
        (
            (
                item.id,
                item.latitude,
                item.longitude,
                item.region,
                "yes" if item.calibrated else "no",
            )
            for item in report.sites
        ),
    )


@sites.command("set")
@inject_subscriber("admin")
def set_sites(
    subscriber: Subscriber,
    ids: Annotated[list[str], typer.Argument(help="Such as 7 10-19.", show_default=False)],
    latitude: Annotated[float | None, typer.Option(help="Decimal degrees.")] = None,
    longitude: Annotated[float | None, typer.Option(help="Decimal degrees.")] = None,
    region: Annotated[str | None, typer.Option(help="The region's name.")] = None,
    calibrated: Annotated[
        bool | None,
        typer.Option("--calibrated/--uncalibrated", help="Whether it has a calibration_db."),
    ] = None,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Change the given fields of receivers' sites. Earlier frames keep their sites."""
    for name, value, limit in ("latitude", latitude, 90), ("longitude", longitude, 180):
        if value is not None and not abs(value) <= limit:
            raise InputError(f"--{name} is {value}, but must be within ±{limit}")
    fields = latitude, longitude, region and region.strip(), calibrated
    entries = [SiteEntry(number, *fields) for number in parse_receiver_ids(ids)]
    print_change(subscriber.change_sites(entries, reason), as_json)


@sites.command("load")
@inject_subscriber("admin")
def load_sites(
    subscriber: Subscriber,
    path: Annotated[
        Path,
        typer.Argument(
            help="A cluster.toml, or a CSV file as for `init --locations`. With an id column, "
            "it can list any of the receivers.",
            exists=True,
            dir_okay=False,
        ),
    ],
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Give receivers the sites in a file, all from one frame."""
    from spectrum_watch.cluster.locations import read_site_entries

    if path.suffix == ".toml":
        if path.name != "cluster.toml":
            raise InputError(f"{path} is a TOML file, but is not named cluster.toml")
        entries = describe_entries(
            describe_sites(Cluster.load(path.parent).configuration.receivers)
        )
    else:
        entries = read_site_entries(path, len(subscriber.get_fleet().receivers))
    print_change(subscriber.change_sites(entries, reason), as_json)


@sites.command("sync")
def sync_sites(
    directory: Annotated[Path, typer.Argument(help="The directory with the cluster.toml to edit.")],
    url: UrlOption = None,
    token: TokenOption = None,
    authority: AuthorityOption = None,
) -> None:
    """Write the map log's locations and regions to a cluster.toml."""
    from spectrum_watch.cluster.provisioning import write_sites

    with create_subscriber(directory, url, token, authority) as subscriber:
        if Cluster.load(directory).configuration.cluster_id != subscriber.get_status().cluster_id:
            raise InputError(f"{directory} belongs to another cluster than the gateway")
        ids = write_sites(directory, subscriber.get_sites().sites)
    print(f"Updated receivers {format_ids(ids)}." if ids else "No location or region differs.")
