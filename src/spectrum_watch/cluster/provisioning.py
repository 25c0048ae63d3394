"""Writes a cluster directory: configuration, tokens, certificates and empty data directories."""

import logging
import math
import random
import secrets
import socket
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import tomlkit
from msgspec import UNSET
from msgspec.structs import replace

from spectrum_watch.api import SiteEntry
from spectrum_watch.cluster import certificates
from spectrum_watch.cluster.files import lock_configuration
from spectrum_watch.configuration import (
    MAX_RECEIVER_COUNT,
    Band,
    Cluster,
    Configuration,
    Endpoint,
    Machine,
    NodeId,
    ReceiverSite,
    Role,
    Timing,
)
from spectrum_watch.durability import create_directory, sync_path, write_file
from spectrum_watch.errors import InputError
from spectrum_watch.formats.sites import check_new_regions
from spectrum_watch.recovery.statistics import Shape, compute_minimum_initial_roster_size

LOOPBACK = ("127.0.0.1",)
RECEIVERS_PER_AGGREGATOR = 100
MAX_RECEIVERS_PER_AGGREGATOR = 200
"""This many take 0.6 core, and 313 take 0.8 with steps of 7 ms."""
AGGREGATOR_COST = 10
"""A coordinator spends as much on one aggregator as an aggregator does on this many receivers."""
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
"""An outgoing connection can take any port in this range, also that of a stopped node."""

logger = logging.getLogger(__name__)

Location = tuple[float, float, str] | tuple[float, float, str, float]
"""Latitude, longitude, region and optionally the calibration in dB."""


@dataclass(frozen=True)
class Layout:
    """How many nodes of each role run, and where. Each role is spread evenly over its hosts."""

    locations: Sequence[Location]
    band: Band = field(default_factory=Band)
    timing: Timing = field(default_factory=Timing)
    aggregator_count: int | None = None
    solver_count: int | None = None
    """Without this and `solver_hosts`, each coordinator runs its own solvers."""
    coordinator_count: int = 3
    holder_count: int = 5
    gateway_count: int = 2
    hosts: Sequence[str] = LOOPBACK
    aggregator_hosts: Sequence[str] = ()
    solver_hosts: Sequence[str] = ()
    receiver_hosts: Sequence[str] = ()
    base_port: int | None = None
    tls: bool = False
    """TLS is also turned on by any host that is not loopback."""


def create_cluster(directory: Path, layout: Layout) -> Cluster:
    if (directory / "cluster.toml").exists() or (directory / "data").exists():
        raise InputError(f"{directory} already holds a cluster; choose another directory")
    cluster = Cluster(directory, _create_configuration(layout))
    create_directory(directory / "data")
    for node in cluster.configuration.list_nodes():
        cluster.get_data_directory(node).mkdir()
    sync_path(directory / "data")
    for path in (cluster.get_token_path("read"), cluster.get_token_path("admin")):
        write_file(path, f"{secrets.token_urlsafe(32)}\n".encode(), private=True)
    certificates.issue_certificates(cluster)
    return _save(cluster, msgspec.toml.encode(cluster.configuration))


def add_receivers(
    cluster: Cluster,
    hosts: Sequence[str],
    list_locations: Callable[[Sequence[ReceiverSite]], Sequence[Location]],
) -> range:
    """Append receivers to `cluster.toml`, all or none, and return their ids.

    `list_locations` gets the existing receivers. The roster changes separately.
    """
    with lock_configuration(directory := cluster.directory):
        cluster = Cluster.load(directory)
        existing, first_port = cluster.configuration.receivers, choose_port(cluster.configuration)
        locations = list_locations(existing)
        sites = tuple(
            ReceiverSite(hosts[index % len(hosts)], first_port + index, *location)
            for index, location in enumerate(locations)
        )
        regions = {site.region for site in existing}
        check_new_regions(regions | {site.region for site in sites}, regions)
        configuration = validate_limits(replace(cluster.configuration, receivers=existing + sites))
        extended, ids = (
            Cluster(directory, configuration),
            range(len(existing), len(existing + sites)),
        )
        document = read_document(cluster)
        document["receivers"].extend(msgspec.to_builtins(sites))
        if configuration.tls:
            if not cluster.authority_path.exists():  # A new authority would split the cluster.
                raise InputError(f"{cluster.authority_path} does not exist")
            nodes = {NodeId(role, number) for role in (Role.RECEIVER, Role.RADIO) for number in ids}
            certificates.issue_certificates(extended, nodes, renews_others=False)
        _save(extended, document.as_string().encode())
    return ids


def choose_port(configuration: Configuration) -> int:
    """Return the port after the highest that any node has."""
    return 1 + max(item.port for role in Role for item in configuration.get_endpoints(role))


def write_sites(directory: Path, entries: Sequence[SiteEntry]) -> list[int]:
    """Set the locations and regions in `cluster.toml`. Return the ids of the changed receivers."""
    with lock_configuration(directory):
        cluster = Cluster.load(directory)
        document, changed_ids = read_document(cluster), set()
        for site, entry in zip(cluster.configuration.receivers, entries, strict=False):
            for name in ("latitude", "longitude", "region"):
                if getattr(site, name) != getattr(entry, name):
                    document["receivers"][entry.id][name] = getattr(entry, name)
                    changed_ids.add(entry.id)
        if changed_ids:
            _save(cluster, document.as_string().encode())
    return sorted(changed_ids)


def read_document(cluster: Cluster) -> Any:
    """Return `cluster.toml` with its comments and layout, for an edit."""
    text = (cluster.directory / "cluster.toml").read_text("utf-8-sig")
    return tomlkit.parse(text.removesuffix("\n") + "\n")  # tomlkit adds no line break.


def choose_aggregator_count(receiver_count: int) -> int:
    """From 1,000 to 4,000 receivers, load the coordinator and each aggregator equally."""
    balanced_count = max(
        math.sqrt(receiver_count / AGGREGATOR_COST), receiver_count / MAX_RECEIVERS_PER_AGGREGATOR
    )
    return max(2, math.ceil(min(receiver_count / RECEIVERS_PER_AGGREGATOR, balanced_count)))


def _save(cluster: Cluster, content: bytes) -> Cluster:
    write_file(cluster.directory / "cluster.toml", content)
    return cluster


def _create_configuration(layout: Layout) -> Configuration:
    band, receiver_count = layout.band, len(layout.locations)
    minimum = compute_minimum_initial_roster_size(Shape(band.projection_count, band.channel_count))
    if not minimum <= receiver_count <= MAX_RECEIVER_COUNT:
        raise InputError(
            f"the roster has {receiver_count} receivers; it needs {minimum} (so that one alone "
            f"rarely creates a channel) to {MAX_RECEIVER_COUNT}"
        )
    aggregator_count = layout.aggregator_count or choose_aggregator_count(receiver_count)
    hosts_by_role = [
        _spread_hosts(layout.hosts[::-1], layout.gateway_count),
        _spread_hosts(layout.hosts, layout.coordinator_count),
        _spread_hosts(layout.hosts, layout.holder_count),
        _spread_hosts(layout.aggregator_hosts or layout.hosts, aggregator_count),
        _interleave_hosts(layout.receiver_hosts or layout.hosts, receiver_count),
    ]
    ports = iter(_choose_ports(layout.base_port, sum(map(len, hosts_by_role))))
    gateways, coordinators, holders, aggregators, receivers = (
        tuple(Endpoint(host, next(ports)) for host in hosts) for hosts in hosts_by_role
    )
    solver_count = layout.solver_count or len(layout.solver_hosts)
    solvers = tuple(map(Machine, _spread_hosts(layout.solver_hosts or layout.hosts, solver_count)))
    everything = gateways + coordinators + holders + aggregators + solvers + receivers
    configuration = Configuration(
        cluster_id=secrets.token_hex(8),
        first_frame=band.get_frame(time.time()),
        tls=layout.tls or not all(endpoint.is_loopback for endpoint in everything),
        band=band,
        timing=layout.timing,
        coordinators=coordinators,
        holders=holders,
        gateways=gateways,
        aggregators=aggregators,
        solvers=solvers or UNSET,
        receivers=tuple(
            ReceiverSite(endpoint.host, endpoint.port, *location)
            for endpoint, location in zip(receivers, layout.locations, strict=True)
        ),
    )
    return validate_limits(configuration)


def validate_limits(configuration: Configuration) -> Configuration:
    """Apply the field limits, which msgspec checks only when it decodes."""
    try:
        return msgspec.convert(msgspec.to_builtins(configuration), Configuration)
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from None


def _spread_hosts(hosts: Sequence[str], count: int) -> list[str]:
    return [hosts[number * len(hosts) // count] for number in range(count)]


def _interleave_hosts(hosts: Sequence[str], count: int) -> list[str]:
    """Matches `get_aggregators`: with one aggregator on each host, every primary is local."""
    return [hosts[number % len(hosts)] for number in range(count)]


def _read_ephemeral_ports() -> range:
    first, last = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    return range(first, last + 1)


def _choose_ports(base_port: int | None, count: int) -> range:
    ephemeral = _read_ephemeral_ports()
    first = base_port or _find_free_ports(count, ephemeral)
    if first < ephemeral.stop and first + count > ephemeral.start:
        logger.warning(
            "ports %s overlap this machine's ephemeral ports, so an outgoing connection can delay "
            "a node's start; add them to the sysctl net.ipv4.ip_local_reserved_ports",
            f"{first}-{first + count - 1}",
        )
    return range(first, first + count)


def _find_free_ports(count: int, ephemeral: range) -> int:
    """Return the first of `count` consecutive ports that are free on loopback."""
    ranges_by_preference = (
        range(10_000, ephemeral.start),
        range(ephemeral.stop, 65_536),
        range(1024, ephemeral.start),
        range(10_000, 65_536),
    )
    ports = next(item for item in ranges_by_preference if len(item) > count)
    for _ in range(100):
        first = random.SystemRandom().choice(ports[:-count])
        try:
            for port in range(first, first + count):
                socket.create_server((LOOPBACK[0], port)).close()
        except OSError:
            continue
        return first
    raise InputError(f"found no {count} consecutive free ports; pass --base-port")
