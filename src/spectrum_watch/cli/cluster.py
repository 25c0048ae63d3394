"""Commands that create, distribute and run a cluster."""

import ipaddress
import re
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from spectrum_watch.cli.options import (
    ChannelCountOption,
    ClusterArgument,
    ProjectionCountOption,
    TokenOption,
    console,
    error_console,
)
from spectrum_watch.cli.tables import format_ids
from spectrum_watch.cluster.nodes import parse_node
from spectrum_watch.cluster.supervisor import Supervisor, run_named_node
from spectrum_watch.configuration import (
    MAX_RECEIVER_COUNT,
    Band,
    Cluster,
    Machine,
    NodeId,
    ReceiverSite,
    Role,
)
from spectrum_watch.errors import InputError

_HOST_NAME = re.compile(r"(?![\d.]+$)([\w-]{1,63}\.)*[\w-]{1,63}\.?", re.ASCII)

Hosts = list[str] | None
NodeNames = Annotated[
    list[str] | None, typer.Argument(help="ROLE-ID, such as receiver-17.", show_default=False)
]
LocationsOption = Annotated[
    Path | None,
    typer.Option(
        "--locations",
        help="A CSV with latitude, longitude and optionally region, one row per receiver. "
        "Default: simulated locations.",
    ),
]


def init_cluster(
    directory: ClusterArgument,
    receiver_count: Annotated[
        int | None,
        typer.Option("--receivers", min=1, max=MAX_RECEIVER_COUNT, help="Default: 800."),
    ] = None,
    locations_path: LocationsOption = None,
    channel_count: ChannelCountOption = 4096,
    projection_count: ProjectionCountOption = 64,
    frame_period_ms: Annotated[
        int, typer.Option(min=1, max=10_000, help="The time that one map covers.")
    ] = 10,
    band_start_hz: Annotated[float, typer.Option(help="The lower edge of channel 0.")] = 0,
    band_width_hz: Annotated[float, typer.Option(help="The width of all channels together.")] = 2e9,
    aggregators: Annotated[
        int | None, typer.Option(min=1, help="Default: 8 for 800 receivers, 20 for 4,000.")
    ] = None,
    solvers: Annotated[
        int | None,
        typer.Option(min=1, help="Default: one with each coordinator, two from 256 receivers."),
    ] = None,
    coordinators: Annotated[int, typer.Option(min=1, max=9, help="One is active at a time.")] = 3,
    holders: Annotated[
        int, typer.Option(min=1, max=9, help="Copies of the map log. Cannot change later.")
    ] = 5,
    gateways: Annotated[int, typer.Option(min=1, max=64, help="HTTP servers.")] = 2,
    host: Annotated[
        Hosts, typer.Option(help="A machine for the nodes. Repeatable. Default: loopback.")
    ] = None,
    aggregator_host: Annotated[
        Hosts, typer.Option(help="Overrides --host for aggregators.")
    ] = None,
    solver_host: Annotated[Hosts, typer.Option(help="Overrides --host for solvers.")] = None,
    receiver_host: Annotated[Hosts, typer.Option(help="Overrides --host for receivers.")] = None,
    base_port: Annotated[int | None, typer.Option(min=1, help="Default: a free range.")] = None,
    tls: Annotated[bool, typer.Option("--tls", help="Use mutual TLS even on loopback.")] = False,
) -> None:
    """Write a cluster directory: configuration, tokens and certificates."""
    from spectrum_watch.cluster.locations import read_locations
    from spectrum_watch.cluster.provisioning import LOOPBACK, Layout, create_cluster

    hosts = [*(host or ()), *(aggregator_host or ()), *(solver_host or ()), *(receiver_host or ())]
    check_hosts(hosts)
    if locations_path is None:
        from spectrum_watch.simulation.geography import create_locations

        locations = create_locations(range(receiver_count or 800))
    else:
        locations = read_locations(locations_path)
    if receiver_count not in (None, len(locations)):
        raise InputError(
            f"--receivers is {receiver_count}, but --locations has {len(locations)} rows"
        )
    layout = Layout(
        locations,
        Band(band_start_hz, band_width_hz, channel_count, projection_count, frame_period_ms),
        aggregator_count=aggregators,
        solver_count=solvers,
        coordinator_count=coordinators,
        holder_count=holders,
        gateway_count=gateways,
        hosts=host or LOOPBACK,
        aggregator_hosts=aggregator_host or (),
        solver_hosts=solver_host or (),
        receiver_hosts=receiver_host or (),
        base_port=base_port,
        tls=tls,
    )
    with error_console.status("Writing the cluster directory"):
        cluster = create_cluster(directory, layout)
    node_count = len(cluster.configuration.list_nodes())
    console.print(f"Wrote {directory / 'cluster.toml'} with {node_count} nodes.", soft_wrap=True)
    if hosts:
        console.print("`spectrum-watch package` collects each machine's files.")
    else:
        console.print(f"Start them with: spectrum-watch up {directory}", soft_wrap=True)


def provision_receivers(
    directory: ClusterArgument,
    host: Annotated[
        Hosts, typer.Option(help="A machine for the receivers. Repeatable. Default: loopback.")
    ] = None,
    latitude: Annotated[float | None, typer.Option(help="Degrees north. Default: 0.")] = None,
    longitude: Annotated[float | None, typer.Option(help="Degrees east. Default: 0.")] = None,
    region: Annotated[str | None, typer.Option(help="Coverage is reported per region.")] = None,
    locations_path: Annotated[
        Path | None,
        typer.Option("--locations", help="A CSV as for `init`, with only the new receivers."),
    ] = None,
    offline: Annotated[
        bool,
        typer.Option(
            "--offline",
            help="State that cluster.toml lists every receiver that was ever provisioned, as "
            "before the cluster's first start. Otherwise the gateways must confirm it.",
        ),
    ] = False,
    token: TokenOption = None,
) -> None:
    """Add one receiver, or a file of them, to the configuration and issue their certificates."""
    from spectrum_watch.cli.receiver_ids import check_receiver_count
    from spectrum_watch.cluster.locations import read_new_locations
    from spectrum_watch.cluster.provisioning import LOOPBACK, Location, add_receivers

    def list_locations(existing: Sequence[ReceiverSite]) -> list[Location]:
        check_receiver_count(directory, len(existing), token, is_offline=offline)
        if locations_path is None:
            return [(latitude or 0.0, longitude or 0.0, "default" if region is None else region)]
        return read_new_locations(locations_path, existing)

    check_hosts(host or ())
    if locations_path is not None and (latitude, longitude, region) != (None, None, None):
        raise InputError("--locations replaces --latitude, --longitude and --region")
    with error_console.status("Provisioning"):
        ids = add_receivers(Cluster.load(directory), host or LOOPBACK, list_locations)
    text = format_ids(list(ids))
    subject = (
        f"receiver {text}. It contributes"
        if len(ids) == 1
        else f"receivers {text}. They contribute"
    )
    console.print(f"Provisioned {subject} after `roster add {text}`.", soft_wrap=True)


def package_machine(
    directory: ClusterArgument,
    path: Annotated[Path, typer.Argument(help="The tar file to write.", show_default=False)],
    names: NodeNames = None,
    host: Annotated[str | None, typer.Option(help="Include this machine's nodes.")] = None,
) -> None:
    """Archive one machine's configuration, keys and tokens. A receiver includes its radio."""
    from spectrum_watch.cluster.certificates import list_revoked_nodes
    from spectrum_watch.cluster.packaging import write_package

    cluster = Cluster.load(directory)
    nodes = [parse_node(cluster, name) for name in names or ()]
    if host is not None:
        configuration = cluster.configuration
        machines = map(configuration.get_machine, configuration.list_nodes())
        # With only loopback hosts there is one machine, as in a rehearsal on 127.0.0.x.
        if Machine(host).is_loopback and not all(item.is_loopback for item in machines):
            raise InputError(f"--host {host} does not identify one machine; name its nodes instead")
        nodes += _select_nodes(cluster, host)
    if not nodes:
        raise InputError("name the machine's nodes, or pass its --host")
    write_package(cluster, nodes, path)
    console.print(f"Wrote {path} for {format_nodes(nodes)}. It holds secrets.", soft_wrap=True)
    if revoked := list_revoked_nodes(cluster, nodes):
        error_console.print(
            f"warning: {format_nodes(revoked)} cannot connect with a revoked key; "
            "`spectrum-watch certify` with a node's name issues another",
            soft_wrap=True,
        )


def start_cluster(
    directory: ClusterArgument,
    host: Annotated[str | None, typer.Option(help="Start only this machine's nodes.")] = None,
) -> None:
    """Start every node, and restart any that dies or cannot start, until interrupted.

    Aggregators, solvers and gateways also start and stop when `servers` adds or removes them.
    """
    cluster = Cluster.load(directory)
    nodes = _select_nodes(cluster, host)
    console.print(f"Starting {len(nodes)} nodes.")
    supervisor = Supervisor(cluster, nodes, requires_all_nodes=False)
    with supervisor, suppress(KeyboardInterrupt):
        console.print(f"Running {len(nodes)} nodes. API and dashboard: {cluster.get_api_urls()[0]}")
        while True:
            supervisor.check_health()
            supervisor.follow_membership(host)
            time.sleep(0.2)


def start_node(
    directory: ClusterArgument,
    name: Annotated[str, typer.Argument(help="ROLE-ID, such as holder-0.", show_default=False)],
) -> None:
    """Run one node in the foreground, as a service manager would.

    A coordinator also runs its own solvers.
    """
    run_named_node(directory, name)


def check_hosts(hosts: Iterable[str]) -> None:
    """Refuse a host that peers cannot dial, before it reaches certificates and other machines."""
    for host in hosts:
        try:
            ipaddress.ip_address(host)
        except ValueError:
            if not _HOST_NAME.fullmatch(host):
                raise InputError(
                    f"host {host!r} must be one machine's IP address or ASCII name, without a "
                    "scheme or port; repeat the option for several"
                ) from None


def format_nodes(nodes: Sequence[NodeId]) -> str:
    """Name every node, as in "holder 3; receiver 0-799"."""
    numbers = {role: [node.number for node in nodes if node.role is role] for role in Role}
    return "; ".join(f"{role} {format_ids(ids)}" for role, ids in numbers.items() if ids)


def _select_nodes(cluster: Cluster, host: str | None) -> list[NodeId]:
    configuration = cluster.configuration
    nodes = [
        n for n in configuration.list_nodes() if host in (None, configuration.get_machine(n).host)
    ]
    if not nodes:
        raise InputError(f"no node of {cluster.directory} has host {host!r}")
    return nodes
