"""Refuses a revocation, a removal or a move that would stop the maps."""

import time
from collections.abc import Collection, Iterable

from spectrum_watch.api import ClusterStatus, Fleet
from spectrum_watch.cli.settings import Publisher
from spectrum_watch.cli.tables import format_ids
from spectrum_watch.cluster import certificates
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.machine import LINK_PROBLEM_PREFIX
from spectrum_watch.protocol.records import compute_quorum
from spectrum_watch.replication.quorum import compute_majority

MAX_CLOCK_OFFSET_S = 3600
_SITE_ROLES = Role.RECEIVER, Role.RADIO


def check_availability(
    cluster: Cluster,
    publisher: Publisher,
    nodes: Iterable[NodeId],
    remedy: str = "name fewer, start another first, or pass --force",
) -> None:
    """Raise if maps could not flow without `nodes`, and without those that are revoked or down."""
    _check_clock(publisher)
    lost = add_dependent_nodes(cluster, nodes)
    status = publisher.status
    # Only a serving gateway knows the roster, which omits the retired receivers.
    knows_roster = status is not None and status.serving
    roles = {node.role for node in lost}.difference(_SITE_ROLES if knows_roster else ())
    _check_certified_nodes(cluster, lost, roles, remedy)
    if status:
        aggregators = set(cluster.configuration.list_nodes(Role.AGGREGATOR))
        aggregators.difference_update(certificates.list_revoked_nodes(cluster, aggregators))
        _check_working_nodes(status, publisher.subscriber.get_fleet(), lost, aggregators, remedy)


def _check_clock(publisher: Publisher) -> None:
    """A revocation is a time. An early one misses certificates, and a late one blocks new ones."""
    if publisher.report and publisher.report.unix_time is not None:
        offset_s = time.time() - publisher.report.unix_time
        if abs(offset_s) > MAX_CLOCK_OFFSET_S:
            raise InputError(
                f"this machine's clock differs from the gateway's by {offset_s / 3600:+.1f} h, and "
                "a revocation depends on it; set it, or pass --force if the gateway's is wrong"
            )


def add_dependent_nodes(cluster: Cluster, nodes: Iterable[NodeId]) -> set[NodeId]:
    """Return `nodes`, with the receivers' radios and the coordinators' own solvers."""
    configuration, result = cluster.configuration, set(nodes)
    radios = {NodeId(Role.RADIO, node.number) for node in result if node.role is Role.RECEIVER}
    solvers = configuration.list_nodes(Role.SOLVER)
    return result | radios | {node for node in solvers if configuration.get_owner(node) in result}


def _check_certified_nodes(
    cluster: Cluster, nodes: Collection[NodeId], roles: Collection[Role], remedy: str
) -> None:
    subjects = {*certificates.list_subjects(cluster), *cluster.configuration.list_nodes()}
    revoked = certificates.list_revoked_nodes(cluster, subjects)
    lost = add_dependent_nodes(cluster, [*nodes, *revoked])
    for role in Role:
        members = {node for node in subjects if node.role is role}
        required_count = {
            Role.HOLDER: compute_majority(len(members)),
            **dict.fromkeys(_SITE_ROLES, compute_quorum(len(members))),
        }.get(role, 1)
        if role in roles and (count := len(members - lost)) < required_count:
            raise InputError(
                f"that would leave {count} of {len(members)} {role}s, and maps need "
                f"{required_count}; {remedy}"
            )


def _check_working_nodes(
    status: ClusterStatus,
    fleet: Fleet,
    lost: Collection[NodeId],
    aggregators: Iterable[NodeId],
    remedy: str,
) -> None:
    """A node whose key was reissued is down until it restarts, which no file shows.

    `aggregators` omits the revoked ones, since a receiver without a link to one lacks nothing.
    """
    holders = [item.id for item in status.holders if item.state == "serving"]
    coordinators = [item.id for item in status.coordinators if item.state != "unreachable"]
    receivers = [item.id for item in fleet.receivers if item.state in ("contributing", "late")]
    for role, numbers, required_count in (
        (Role.AGGREGATOR, status.connected_aggregators, 1),
        (Role.COORDINATOR, coordinators, 1),
        (Role.SOLVER, status.usable_solvers + status.slow_solvers, 1),
        (Role.HOLDER, holders, compute_majority(len(status.holders))),
        *((role, receivers, status.quorum) for role in _SITE_ROLES),
    ):
        count = sum(NodeId(role, number) not in lost for number in numbers)
        if count < min(required_count, len(numbers)):
            raise InputError(
                f"that would leave {count} working {role}s, and maps need {required_count}; "
                f"{remedy}"
            )
    if any(node.role is Role.GATEWAY for node in lost) and (
        not status.serving or NodeId(Role.GATEWAY, status.gateway) in lost
    ):
        raise InputError(f"no other gateway serves; {remedy}")
    if any(NodeId(Role.AGGREGATOR, number) in lost for number in status.connected_aggregators):
        prefixes = tuple(f"{LINK_PROBLEM_PREFIX}{node}:" for node in aggregators)
        cut_off = [item for item in fleet.receivers if (item.problem or "").startswith(prefixes)]
        if cut_off:
            raise InputError(
                f"receiver {format_ids(item.id for item in cut_off)} may need that aggregator, "
                f"given {cut_off[0].problem!r}; repair that link, or {remedy}"
            )
