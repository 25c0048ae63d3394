"""The `node` command. Its imports delay every restart, so it shares none with other commands."""

from pathlib import Path
from typing import Annotated

import typer

from spectrum_watch.cluster.nodes import run_node
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError


def node(
    directory: Annotated[Path, typer.Argument(help="The cluster directory.", show_default=False)],
    name: Annotated[str, typer.Argument(help="ROLE-ID, such as holder-0.", show_default=False)],
) -> None:
    """Run one node in the foreground, as a service manager would."""
    cluster = Cluster.load(directory)
    node_id = parse_node(cluster, name)
    if node_id.role is Role.RADIO:
        raise InputError(f"{name!r} is not ROLE-ID of a node; `simulate` runs radios")
    run_node(cluster, node_id)


def parse_node(cluster: Cluster, name: str) -> NodeId:
    role, _, number = name.partition("-")
    if role not in set(Role) or not number.isdecimal():
        raise InputError(f"{name!r} is not ROLE-ID with role {', '.join(Role)}")
    listed_role = Role.RECEIVER if role == Role.RADIO else Role(role)
    cluster.configuration.get_endpoint(NodeId(listed_role, int(number)))  # Refuses an unknown id.
    return NodeId(Role(role), int(number))
