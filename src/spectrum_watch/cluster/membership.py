"""Changes the lists of servers in the administrator's directory. Callers hold its lock."""

from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from spectrum_watch.cluster import certificates, settings
from spectrum_watch.cluster.provisioning import choose_port, read_document, validate_limits
from spectrum_watch.configuration import (
    ELASTIC_ROLES,
    Cluster,
    Configuration,
    Endpoint,
    Machine,
    NodeId,
    Role,
)
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.servers import LISTENING_ROLES, ServerLists
from spectrum_watch.protocol.settings import SERVERS, SignedSetting


def load_current_cluster(cluster: Cluster) -> Cluster:
    """Read `cluster.toml` again, and add what it lacks of the signed lists."""
    configuration = Cluster.load(cluster.directory).configuration
    if lists := settings.read_setting(cluster, SERVERS, ServerLists):
        configuration = lists.update_configuration(configuration)
    return Cluster(cluster.directory, configuration)


def update_configuration_file(cluster: Cluster) -> Cluster:
    """Write what `cluster.toml` lacks of the signed lists, after a restore or an interruption."""
    current = load_current_cluster(cluster)
    if current.configuration != Cluster.load(cluster.directory).configuration:
        write_file(cluster.directory / "cluster.toml", _format_file(cluster, current.configuration))
    return current


def revert_configuration_file(cluster: Cluster, discarded: SignedSetting) -> None:
    """Take out of `cluster.toml` whatever `discarded` has and the signed lists lack."""
    configuration = Cluster.load(cluster.directory).configuration
    old, lists = (
        discarded.decode_value(ServerLists),
        settings.read_setting(cluster, SERVERS, ServerLists),
    )
    assert lists is not None
    values: dict[str, Any] = {"solvers": lists.solvers or UNSET}
    for role, signed in lists.endpoints.items():
        rows = zip(configuration.get_endpoints(role), old.endpoints[role], signed, strict=False)
        kept = [new if own == previous else own for own, previous, new in rows]
        values[f"{role}s"] = (*kept, *signed[len(kept) :])
    reverted = replace(configuration, removed_servers=lists.removed_servers or UNSET, **values)
    write_file(cluster.directory / "cluster.toml", _format_file(cluster, reverted))


def add_server(cluster: Cluster, role: Role, host: str, port: int | None) -> NodeId:
    """Sign, write and certify a new server, and return its id. The caller publishes the change."""
    configuration = cluster.configuration
    node = NodeId(role, configuration.count_ids(role))
    if role is Role.SOLVER:
        if port is not None:
            raise InputError("a solver listens on no port; omit --port")
        extended = replace(
            configuration,
            solvers=(*(configuration.solvers or ()), Machine(host)),
            solvers_per_coordinator=configuration.count_solvers_per_coordinator(),
        )
    else:
        endpoint = Endpoint(host, port or choose_port(configuration))
        lists: dict[str, Any] = {f"{role}s": (*configuration.get_endpoints(role), endpoint)}
        count = configuration.count_initial_aggregators()
        extended = replace(configuration, initial_aggregator_count=count, **lists)
    cluster = _save_lists(cluster, extended, f"add {node} on {host}")
    certificates.issue_certificates(cluster, [node], renews_others=False)
    return node


def remove_servers(cluster: Cluster, nodes: Sequence[NodeId]) -> None:
    """Sign and write the removal, and revoke the servers' keys. Their ids are never reused."""
    configuration, names = cluster.configuration, list(map(str, nodes))
    removed = *(configuration.removed_servers or ()), *names
    description = f"remove {', '.join(names)}"
    _save_lists(cluster, replace(configuration, removed_servers=removed), description)
    if configuration.tls:
        certificates.revoke_certificates(cluster, nodes, f"revoke {', '.join(names)}")


def move_servers(cluster: Cluster, nodes: Sequence[NodeId], host: str, port: int | None) -> None:
    """Sign and write the servers' new address. With TLS, also replace their keys."""
    configuration, names = cluster.configuration, ", ".join(map(str, nodes))
    if port is not None and (len(nodes) > 1 or nodes[0].role is Role.SOLVER):
        raise InputError("--port applies to one server other than a solver")
    lists: dict[str, Any] = {}
    for node in nodes:
        key, entry = f"{node.role}s", replace(configuration.get_machine(node), host=host)
        entries = list(lists.get(key) or getattr(configuration, key))
        index = node.number - configuration.count_ids(node.role)  # Own solvers precede the list.
        entries[index] = Endpoint(host, port) if port else entry
        lists[key] = tuple(entries)
    cluster = _save_lists(cluster, replace(configuration, **lists), f"move {names} to {host}")
    if configuration.tls:
        certificates.revoke_certificates(cluster, nodes, f"reissue {names}")
        certificates.issue_certificates(cluster, nodes, renews_others=False)


def check_server(configuration: Configuration, node: NodeId, *, is_removal: bool) -> None:
    """Raise unless `node` can be removed, or else moved."""
    if node.role in (Role.RECEIVER, Role.RADIO):
        raise InputError(f"{node} is not a server; see `provision` and `roster`")
    if is_removal and node.role not in ELASTIC_ROLES:
        raise InputError(f"{node} cannot be removed; `servers move` replaces its machine")
    if (owner := configuration.get_owner(node)) != node:
        raise InputError(f"{node} belongs to {owner}, and runs wherever that does")


def _save_lists(cluster: Cluster, configuration: Configuration, description: str) -> Cluster:
    """The setting is written first, so that the next change completes an interrupted one."""
    certificates.check_holder_count(cluster)
    previous = settings.read_setting(cluster, SERVERS, ServerLists)
    previous = ServerLists.from_configuration(cluster.configuration, previous)
    lists = ServerLists.from_configuration(validate_limits(configuration), previous)
    content = _format_file(cluster, configuration)
    settings.sign_settings(cluster, {SERVERS: lists}, description)
    write_file(cluster.directory / "cluster.toml", content)
    return Cluster(cluster.directory, configuration)


def _format_file(cluster: Cluster, configuration: Configuration) -> bytes:
    """Return `cluster.toml` with the servers of `configuration`, and with its comments."""
    document, values = read_document(cluster), msgspec.to_builtins(configuration)
    for key in ("solvers_per_coordinator", "initial_aggregator_count", "removed_servers"):
        if key in values:
            document[key] = values[key]
        elif key in document:
            del document[key]
    for key in (f"{role}s" for role in (*LISTENING_ROLES, Role.SOLVER)):
        for index, entry in enumerate(values.get(key, ())):
            if key not in document:
                document[key] = [entry]
            elif index == len(document[key]):
                document[key].append(entry)
            elif document[key][index] != entry:
                document[key][index].update(entry)
        while len(document.get(key, ())) > len(values.get(key, ())):
            document[key].pop()
    return str(document.as_string()).encode()
