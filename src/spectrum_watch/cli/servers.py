"""The commands that add, remove and move servers while the cluster runs."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from spectrum_watch.cli.availability import check_availability
from spectrum_watch.cli.cluster import check_hosts, format_nodes
from spectrum_watch.cli.options import ClusterOption, TokenOption, console
from spectrum_watch.cli.settings import Publisher, UnpublishedError, load_original, open_publisher
from spectrum_watch.cli.tables import print_table
from spectrum_watch.cluster import membership
from spectrum_watch.cluster.nodes import parse_node
from spectrum_watch.configuration import Cluster, NodeId, Role


class AddedRole(StrEnum):
    AGGREGATOR = Role.AGGREGATOR
    SOLVER = Role.SOLVER
    GATEWAY = Role.GATEWAY


Names = Annotated[list[str], typer.Argument(help="ROLE-ID, such as aggregator-3.")]
HostOption = Annotated[str, typer.Option(help="The server's machine.", show_default=False)]
ForceOption = Annotated[
    bool, typer.Option("--force", help="Even if that stops the maps, or no gateway answers.")
]

servers = typer.Typer(
    help="Add, remove and move servers. No other node needs a restart or a new file.",
    no_args_is_help=True,
)


@servers.command("list")
def list_servers(cluster_directory: ClusterOption = None) -> None:
    """List the cluster directory's servers and their addresses."""
    configuration = load_original(cluster_directory).configuration
    rows = []
    for node in configuration.list_nodes(*(role for role in Role if role is not Role.RECEIVER)):
        port = "-" if node.role is Role.SOLVER else configuration.get_endpoint(node).port
        rows.append(
            (node, configuration.get_machine(node).host, port, configuration.get_owner(node))
        )
    print_table(("Server", "Host", ">Port", "Service"), rows)


@servers.command("add")
def add_server(
    role: Annotated[AddedRole, typer.Argument(show_default=False)],
    host: HostOption,
    port: Annotated[
        int | None, typer.Option(min=1, max=65_535, help="Default: after the highest in use.")
    ] = None,
    cluster_directory: ClusterOption = None,
    force: ForceOption = False,
    token: TokenOption = None,
) -> None:
    """Add a server, issue its certificate, and tell every node."""
    check_hosts([host])
    with _change_servers(cluster_directory, [], token, force) as (cluster, _, _):
        node = membership.add_server(cluster, Role(role), host, port)
    address = host
    if node.role is not Role.SOLVER:
        address = Cluster.load(cluster.directory).configuration.get_endpoint(node).url_authority
    console.print(f"Added {node} at {address}. `package` it, and start it.", soft_wrap=True)


@servers.command("remove")
def remove_servers(
    names: Names,
    cluster_directory: ClusterOption = None,
    force: ForceOption = False,
    token: TokenOption = None,
) -> None:
    """Remove aggregators, solvers or gateways for good, and revoke their keys."""
    with _change_servers(cluster_directory, names, token, force) as (cluster, nodes, publisher):
        for node in nodes:
            membership.check_server(cluster.configuration, node, is_removal=True)
        if not force:
            check_availability(cluster, publisher, nodes)
        membership.remove_servers(cluster, nodes)
    console.print(f"Removed {format_nodes(nodes)}. Their services can be stopped.", soft_wrap=True)


@servers.command("move")
def move_servers(
    names: Names,
    host: HostOption,
    port: Annotated[int | None, typer.Option(min=1, max=65_535, help="Default: unchanged.")] = None,
    cluster_directory: ClusterOption = None,
    force: ForceOption = False,
    token: TokenOption = None,
) -> None:
    """Give servers of any role another machine and new keys, and revoke the old keys."""
    check_hosts([host])
    with _change_servers(cluster_directory, names, token, force) as (cluster, nodes, publisher):
        for node in nodes:
            membership.check_server(cluster.configuration, node, is_removal=False)
        if not force:
            check_availability(cluster, publisher, nodes)
        membership.move_servers(cluster, nodes, host, port)
    console.print(
        f"Moved {format_nodes(nodes)} to {host}. `package` them, and start them there.",
        soft_wrap=True,
    )


@contextmanager
def _change_servers(
    directory: Path | None, names: Sequence[str], token: str | None, force: bool
) -> Iterator[tuple[Cluster, list[NodeId], Publisher]]:
    """Yield the locked directory, the named nodes and a publisher. Then publish the change."""
    cluster = load_original(directory)
    nodes = list(dict.fromkeys(parse_node(cluster, name) for name in names))
    with open_publisher(cluster, token, nodes, requires_gateway=not force) as publisher:
        cluster = publisher.cluster
        for node in nodes:
            cluster.configuration.get_machine(node)  # Another command may have removed it.
        yield cluster, nodes, publisher
        try:
            publisher.publish_settings()
        except UnpublishedError:
            if publisher.report:
                raise
            console.print(
                f"No gateway answered ({publisher.failure}). The change is signed, and spreads "
                "from the first holder, coordinator or gateway that starts with a new package. "
                f"Once a gateway serves, run `spectrum-watch publish {cluster.directory}`.",
                soft_wrap=True,
            )
