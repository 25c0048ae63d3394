"""The commands that issue and revoke certificates, and rotate the authority."""

from collections.abc import Collection, Iterable, Sequence
from typing import Annotated

import typer
from msgspec.structs import replace

from spectrum_watch.cli.cluster import NodeNames, format_nodes
from spectrum_watch.cli.options import (
    ClusterArgument,
    ClusterOption,
    TokenOption,
    console,
    error_console,
)
from spectrum_watch.cli.settings import Publisher, load_original, open_publisher
from spectrum_watch.cluster import authority, certificates, settings
from spectrum_watch.cluster.files import lock_configuration
from spectrum_watch.cluster.nodes import parse_node
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.records import compute_quorum
from spectrum_watch.protocol.settings import TRUST
from spectrum_watch.replication.quorum import compute_majority

ForceOption = Annotated[bool, typer.Option("--force", help="Even if that stops the maps.")]

authority_commands = typer.Typer(
    help="Replace the certificate authority while maps flow: add, `certify`, retire.",
    no_args_is_help=True,
)


def certify_nodes(
    directory: ClusterArgument,
    names: NodeNames = None,
    force: ForceOption = False,
    token: TokenOption = None,
) -> None:
    """Renew outdated certificates. Give the named nodes or radios new keys, and revoke the old."""
    cluster = Cluster.load(directory)
    nodes = [parse_node(cluster, name) for name in names or ()]
    if nodes and cluster.configuration.tls and authority.has_authority(cluster):
        _replace_keys(cluster, nodes, token, force)
    else:
        with lock_configuration(directory):
            _issue_certificates(cluster, nodes)
    certificates.check_authority_expiry(cluster)


def _replace_keys(cluster: Cluster, nodes: list[NodeId], token: str | None, force: bool) -> None:
    certificates.check_holder_count(cluster)
    with open_publisher(cluster, token, nodes, requires_gateway=False) as publisher:
        if publisher.report and not force:
            check_availability(cluster, nodes)
        nodes = nodes + certificates.list_revoked_nodes(cluster, _list_radios(nodes))
        certificates.revoke_certificates(cluster, nodes, f"reissue {format_nodes(nodes)}")
        _issue_certificates(cluster, nodes)
        if publisher.report and (change := publisher.publish_settings()):
            console.print(f"Revoked the previous keys at frame {change.frame}.")
        else:
            error_console.print(
                f"warning: a running node may still accept the previous keys ({publisher.failure})."
                f" Once a gateway serves, run `spectrum-watch publish {cluster.directory}`",
                soft_wrap=True,
            )


def _issue_certificates(cluster: Cluster, nodes: Collection[NodeId]) -> None:
    with error_console.status("Issuing certificates"):
        issued = certificates.issue_certificates(cluster, nodes)
    revoked = certificates.list_revoked_nodes(cluster, certificates.list_subjects(cluster))
    if issued:
        console.print(f"Issued {len(issued)}: {format_nodes(issued)}")
    elif not certificates.is_authority_expiring(cluster):
        console.print(f"Every {'other ' if revoked else ''}certificate is current.")
    if revoked:
        console.print(f"Revoked, and reissued only by name: {format_nodes(revoked)}")


def revoke_keys(
    names: Annotated[list[str], typer.Argument(help="ROLE-ID, such as receiver-17.")],
    cluster_directory: ClusterOption = None,
    reason: Annotated[str, typer.Option(help="Saved with the change.")] = "",
    force: ForceOption = False,
    token: TokenOption = None,
) -> None:
    """Close the nodes' links, and refuse their keys for good. A receiver includes its radio."""
    cluster = load_original(cluster_directory)
    _require_tls(cluster)
    nodes = [parse_node(cluster, name) for name in names]
    frame = revoke_nodes(cluster, nodes, reason, token, force=force)
    console.print(f"Revoked {format_nodes(nodes)} at frame {frame}.")
    if any(node.role is Role.RECEIVER for node in nodes):
        console.print("A receiver stays on the roster, as offline, until `roster retire`.")


def revoke_nodes(
    cluster: Cluster,
    nodes: Sequence[NodeId],
    reason: str = "",
    token: str | None = None,
    *,
    force: bool = False,
) -> int:
    """Return the frame that carries the revocation. It takes the directory's lock."""
    with open_publisher(cluster, token, nodes, requires_gateway=False) as publisher:
        if not force:
            check_availability(cluster, nodes)
        description = f"revoke {format_nodes(nodes)}" + (f": {reason}" if reason else "")
        certificates.revoke_certificates(cluster, [*nodes, *_list_radios(nodes)], description)
        change = publisher.publish_settings()
    assert change is not None
    return change.frame


@authority_commands.command("add")
def add_authority(directory: ClusterArgument, token: TokenOption = None) -> None:
    """Create a new authority, which every node then trusts beside the old one."""
    cluster = Cluster.load(directory)
    _require_tls(cluster)
    with open_publisher(cluster, token) as publisher:
        current = authority.load_current_authority(cluster)
        successor = authority.load_next_authority(cluster)
        successor = successor or authority.create_next_authority(cluster)
        trust = settings.read_trust(cluster)
        if successor.encode_der() not in trust.authorities:
            trust = replace(trust, authorities=(current.encode_der(), successor.encode_der()))
            settings.sign_settings(cluster, {TRUST: trust}, "add an authority")
        publisher.publish_settings()
        authority.list_next_authority(cluster, successor)
    console.print(
        f"The nodes trust both authorities. Give {cluster.authority_path} to every API client and "
        f"radio, and then run `spectrum-watch certify {directory}`.",
        soft_wrap=True,
    )


@authority_commands.command("status")
def show_rotation(directory: ClusterArgument, token: TokenOption = None) -> None:
    """List the nodes that are not connected with a certificate of the new authority."""
    cluster = Cluster.load(directory)
    with open_publisher(cluster, token) as publisher:
        if authority.load_next_authority(cluster) is None:
            expiry = authority.load_current_authority(cluster).certificate.not_valid_after_utc
            console.print(f"No rotation is in progress. The authority expires on {expiry.date()}.")
        elif pending := _list_pending_nodes(cluster, publisher):
            console.print(f"Not connected under the new authority: {format_nodes(pending)}")
        else:
            console.print("Every node uses the new authority. `authority retire` ends the old one.")


@authority_commands.command("retire")
def retire_authority(
    directory: ClusterArgument,
    without: Annotated[
        list[str] | None,
        typer.Option(help="A node or radio that may lose its links. Repeatable."),
    ] = None,
    token: TokenOption = None,
) -> None:
    """Refuse every certificate of the old authority, and delete its key."""
    cluster = Cluster.load(directory)
    omitted = [parse_node(cluster, name) for name in without or ()]
    with open_publisher(cluster, token) as publisher:
        if (successor := authority.load_next_authority(cluster)) is None:
            raise InputError("no rotation is in progress; `authority add` starts one")
        if settings.read_trust(cluster).authorities != (successor.encode_der(),):
            pending = _list_pending_nodes(cluster, publisher)
            if unlisted := [
                item for item in pending if item not in omitted + _list_radios(omitted)
            ]:
                raise InputError(
                    f"not connected under the new authority: {format_nodes(unlisted)}; `certify`, "
                    "`package` and restart each, or name it with --without"
                )
            check_availability(cluster, pending, "update more of them first")
            settings.sign_all_settings(cluster, (successor.encode_der(),), "retire an authority")
        publisher.publish_settings()
        authority.promote_next_authority(cluster, successor)
    console.print(
        f"Retired the old authority. Give {cluster.authority_path} to every API client and radio "
        f"again. {authority.get_history_path(cluster)} verifies old and new evidence.",
        soft_wrap=True,
    )


def _list_pending_nodes(cluster: Cluster, publisher: Publisher) -> list[NodeId]:
    subjects = certificates.list_subjects(cluster)
    finished = set(publisher.report.rotated_nodes if publisher.report else ())
    finished.update(map(str, certificates.list_revoked_nodes(cluster, subjects)))
    return [node for node in subjects if str(node) not in finished]


def _list_radios(nodes: Iterable[NodeId]) -> list[NodeId]:
    return [NodeId(Role.RADIO, node.number) for node in nodes if node.role is Role.RECEIVER]


def _require_tls(cluster: Cluster) -> None:
    if not cluster.configuration.tls:
        raise InputError("cluster.toml has tls = false, so no link presents a certificate")


def check_availability(
    cluster: Cluster, nodes: Iterable[NodeId], remedy: str = "name fewer at a time, or pass --force"
) -> None:
    """Raise if maps could not flow without `nodes` and those that are revoked already."""
    subjects, nodes = certificates.list_subjects(cluster), set(nodes)
    lost = nodes.union(certificates.list_revoked_nodes(cluster, subjects))
    configuration = cluster.configuration
    solvers = configuration.list_nodes(Role.SOLVER)
    subjects = list({*subjects, *solvers})
    lost.update(solver for solver in solvers if configuration.get_owner(solver) in lost)
    for role in sorted({node.role for node in nodes}):
        members = {node for node in subjects if node.role is role}
        required_count = {
            Role.HOLDER: compute_majority(len(members)),
            Role.RECEIVER: compute_quorum(len(members)),
            Role.RADIO: compute_quorum(len(members)),
        }.get(role, 1)
        if (count := len(members - lost)) < required_count:
            raise InputError(
                f"that would leave {count} of {len(members)} {role}s, and maps need "
                f"{required_count}; {remedy}"
            )
