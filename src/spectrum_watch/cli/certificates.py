"""The commands that issue and revoke certificates, and rotate the authority."""

from collections.abc import Collection, Iterable, Sequence
from typing import Annotated

import typer
from msgspec.structs import replace

from spectrum_watch.cli.availability import add_dependent_nodes, check_availability
from spectrum_watch.cli.cluster import NodeNames, format_nodes
from spectrum_watch.cli.options import (
    ClusterArgument,
    ClusterOption,
    TokenOption,
    console,
    error_console,
)
from spectrum_watch.cli.settings import Publisher, UnpublishedError, load_original, open_publisher
from spectrum_watch.cluster import authority, certificates, settings
from spectrum_watch.cluster.files import lock_configuration
from spectrum_watch.cluster.nodes import parse_node
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import TRUST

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
    cluster = load_original(directory)
    nodes = [parse_node(cluster, name) for name in names or ()]
    if not (cluster.configuration.tls and authority.has_authority(cluster)):
        with lock_configuration(directory):
            _issue_certificates(cluster, nodes, keeps_keys=True)
    elif nodes:
        _replace_keys(cluster, nodes, token, force)
    else:
        with open_publisher(cluster, token, requires_gateway=False) as publisher:
            _issue_certificates(publisher.cluster, nodes, keeps_keys=bool(publisher.report))
    certificates.check_authority_expiry(cluster)


def _replace_keys(cluster: Cluster, nodes: list[NodeId], token: str | None, force: bool) -> None:
    certificates.check_holder_count(cluster)
    with open_publisher(cluster, token, nodes, requires_gateway=False) as publisher:
        cluster = publisher.cluster
        is_checked = not force and publisher.status is not None
        if is_checked:
            check_availability(cluster, publisher, nodes)
        nodes = nodes + certificates.list_revoked_nodes(cluster, _list_radios(nodes))
        certificates.revoke_certificates(cluster, nodes, f"reissue {format_nodes(nodes)}")
        _issue_certificates(cluster, nodes, keeps_keys=bool(publisher.report))
        try:  # A gateway without a status would deliver a revocation that nobody has checked.
            if (force or is_checked) and (change := publisher.publish_settings()):
                console.print(f"Revoked the previous keys at frame {change.frame}.")
                return
        except UnpublishedError:
            if publisher.report:
                raise
        error_console.print(
            f"warning: a running node may still accept the previous keys ({publisher.failure}). "
            f"Once a gateway serves, run `spectrum-watch publish {cluster.directory}`",
            soft_wrap=True,
        )


def _issue_certificates(cluster: Cluster, nodes: Collection[NodeId], *, keeps_keys: bool) -> None:
    with error_console.status("Issuing certificates"):
        issued = certificates.issue_certificates(cluster, nodes, keeps_keys=keeps_keys)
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
    """Make all nodes and commands refuse these nodes' keys. A receiver includes its radio."""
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
            check_availability(publisher.cluster, publisher, nodes)
        description = f"revoke {format_nodes(nodes)}" + (f": {reason}" if reason else "")
        certificates.revoke_certificates(cluster, [*nodes, *_list_radios(nodes)], description)
        change = publisher.publish_settings()
    assert change is not None
    return change.frame


@authority_commands.command("add")
def add_authority(
    directory: ClusterArgument,
    token: TokenOption = None,
    force: Annotated[
        bool, typer.Option("--force", help="Replace a new authority whose key is lost, and unused.")
    ] = False,
) -> None:
    """Create a new authority, which every node then trusts beside the old one."""
    cluster = load_original(directory)
    _require_tls(cluster)
    with open_publisher(cluster, token) as publisher:
        current = authority.load_current_authority(cluster)
        successor = authority.load_next_authority(cluster)
        trust, report = settings.read_trust(cluster), publisher.report
        if len(trust.authorities) > 1 and (not force or (report and report.rotated_nodes)):
            _check_successor(cluster, successor)  # Another directory may have issued under it.
        successor = successor or authority.create_next_authority(cluster)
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
    cluster = load_original(directory)
    with open_publisher(cluster, token) as publisher:
        if authority.load_next_authority(cluster) is None:
            expiry = authority.load_current_authority(cluster).certificate.not_valid_after_utc
            console.print(f"No rotation is in progress. The authority expires on {expiry.date()}.")
        elif pending := _list_pending_nodes(publisher):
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
    cluster = load_original(directory)
    named = [parse_node(cluster, name) for name in without or ()]
    with open_publisher(cluster, token, named) as publisher:
        if (successor := authority.load_next_authority(cluster)) is None:
            raise InputError("no rotation is in progress; `authority add` starts one")
        _check_successor(cluster, successor)
        if settings.read_trust(cluster).authorities != (successor.encode_der(),):
            pending = _list_pending_nodes(publisher)
            omitted = add_dependent_nodes(publisher.cluster, named)
            if unlisted := [node for node in pending if node not in omitted]:
                raise InputError(
                    f"not connected under the new authority: {format_nodes(unlisted)}; `certify`, "
                    "`package` and restart each, or name it with --without"
                )
            check_availability(publisher.cluster, publisher, pending, "update more of them first")
            settings.sign_all_settings(cluster, (successor.encode_der(),), "retire an authority")
        publisher.publish_settings()
        authority.promote_next_authority(cluster, successor)
    console.print(
        f"Retired the old authority. Give {cluster.authority_path} to every API client and radio "
        f"again. {authority.get_history_path(cluster)} verifies old and new evidence.",
        soft_wrap=True,
    )


def _check_successor(cluster: Cluster, successor: authority.Issuer | None) -> None:
    """Raise unless `successor` is the newest authority that the nodes trust."""
    trusted = settings.read_trust(cluster).authorities
    if successor is None or trusted[-1:] != (successor.encode_der(),):
        raise InputError(
            f"{cluster.directory}/tls/authority.next.pem lacks the newest authority that the nodes "
            "trust; repeat an interrupted `authority add`, or use the directory that ran it. If "
            "that is lost and no node uses its certificates, run `authority add --force`"
        )


def _list_pending_nodes(publisher: Publisher) -> list[NodeId]:
    """The connected nodes include own solvers, and any that an outdated directory lacks."""
    cluster = publisher.cluster
    nodes = set(certificates.list_subjects(cluster))
    nodes.difference_update(certificates.list_revoked_nodes(cluster, nodes))
    for roles in publisher.subscriber.get_status().versions.values():
        for role, ranges in roles.items():
            for first, last in ranges:
                nodes.update(NodeId(Role(role), number) for number in range(first, last + 1))
    rotated = set(publisher.report.rotated_nodes if publisher.report else ())
    return sorted(node for node in nodes if str(node) not in rotated)


def _list_radios(nodes: Iterable[NodeId]) -> list[NodeId]:
    return [NodeId(Role.RADIO, node.number) for node in nodes if node.role is Role.RECEIVER]


def _require_tls(cluster: Cluster) -> None:
    if not cluster.configuration.tls:
        raise InputError("cluster.toml has tls = false, so no link presents a certificate")
