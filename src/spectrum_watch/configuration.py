"""The cluster directory: its layout, and `cluster.toml`, which every node reads at start."""

import hashlib
import ipaddress
import math
import os
import struct
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Literal, NamedTuple, Self, TypeVar

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from spectrum_watch.errors import InputError
from spectrum_watch.tokens import read_token_file

MAX_RECEIVER_COUNT = 16_384
MAX_FRAMES_PER_TICK = 32
LARGE_FLEET_RECEIVER_COUNT = 256
"""From this many receivers, each coordinator has two solvers by default instead of one."""
UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)

Milliseconds = Annotated[float, Meta(gt=0, le=3_600_000)]
_Entry = TypeVar("_Entry")


class Role(StrEnum):
    RADIO = "radio"
    RECEIVER = "receiver"
    AGGREGATOR = "aggregator"
    SOLVER = "solver"
    COORDINATOR = "coordinator"
    HOLDER = "holder"
    GATEWAY = "gateway"


ELASTIC_ROLES = Role.AGGREGATOR, Role.SOLVER, Role.GATEWAY
"""The servers that can be added and removed while the cluster runs."""


class NodeId(NamedTuple):
    role: Role
    number: int

    def __str__(self) -> str:
        return f"{self.role}-{self.number}"


class Band(Struct, frozen=True, forbid_unknown_fields=True):
    """What is measured. A cluster's saved maps are meaningless under another band."""

    start_hz: Annotated[float, Meta(ge=0, le=1e12)] = 0.0
    width_hz: Annotated[float, Meta(gt=0, le=1e12)] = 2e9
    channel_count: Annotated[int, Meta(ge=16, le=32_768)] = 4096
    projection_count: Annotated[int, Meta(ge=8, le=256)] = 64
    frame_period_ms: Annotated[int, Meta(ge=1, le=10_000)] = 10

    def __post_init__(self) -> None:
        if self.projection_count >= self.channel_count:
            raise InputError(
                f"projection_count ({self.projection_count}) must be less than "
                f"channel_count ({self.channel_count})"
            )

    @property
    def channel_width_hz(self) -> float:
        return self.width_hz / self.channel_count

    def get_frame(self, unix_time: float) -> int:
        """Return the frame in progress at `unix_time`."""
        return math.floor(unix_time * 1000 / self.frame_period_ms)

    def get_start_time(self, frame: int) -> float:
        return frame * self.frame_period_ms / 1000

    def format_time(self, frame: int) -> str:
        """Return the frame's start in RFC 3339."""
        start = UNIX_EPOCH + timedelta(milliseconds=frame * self.frame_period_ms)
        return start.isoformat(timespec="milliseconds").replace("+00:00", "Z")


class Timing(Struct, frozen=True, forbid_unknown_fields=True):
    """Timers. They affect when a map is published and who contributes, never its safety."""

    tick_period_ms: Milliseconds = 10
    ingest_delay_ms: Milliseconds = 1
    latency_budget_ms: Milliseconds = 200
    insufficient_timeout_ms: Milliseconds = 500
    election_timeout_ms: Milliseconds = 150
    link_timeout_ms: Milliseconds = 2000
    group_commit_ms: Milliseconds = 1000
    clock_tolerance_ms: Milliseconds = 50

    def __post_init__(self) -> None:
        for name, minimum, reason in (
            ("tick_period_ms", 1, "a timer is no more precise"),
            ("election_timeout_ms", 20, "a shorter one deposes every coordinator"),
            ("link_timeout_ms", max(100, self.election_timeout_ms), "healthy links would close"),
            ("latency_budget_ms", 2 * self.tick_period_ms, "a map takes two of tick_period_ms"),
            ("latency_budget_ms", 2 * self.ingest_delay_ms, "it includes ingest_delay_ms"),
            ("insufficient_timeout_ms", 2 * self.tick_period_ms, "it is counted in tick_period_ms"),
        ):
            if (value := getattr(self, name)) < minimum:
                raise InputError(f"{name} is {value:g}, but must be at least {minimum:g}: {reason}")

    @classmethod
    def from_tick_period(cls, tick_period_ms: float) -> Self:
        """Return the defaults, with the timeouts that long ticks require."""
        default = cls()
        scale = max(1, 4 * tick_period_ms / default.latency_budget_ms)
        return cls(
            tick_period_ms=tick_period_ms,
            latency_budget_ms=scale * default.latency_budget_ms,
            insufficient_timeout_ms=scale * default.insufficient_timeout_ms,
        )


class Machine(Struct, frozen=True, forbid_unknown_fields=True):
    host: Annotated[str, Meta(min_length=1)]

    @property
    def is_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"


class Endpoint(Machine, frozen=True):
    port: Annotated[int, Meta(ge=1, le=65_535)]

    @property
    def url_authority(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class ReceiverSite(Endpoint, frozen=True):
    """A receiver's ingest endpoint and location."""

    latitude: Annotated[float, Meta(ge=-90, le=90)] = 0.0
    longitude: Annotated[float, Meta(ge=-180, le=180)] = 0.0
    region: str = "default"
    calibration_db: Annotated[float, Meta(ge=-1000, le=1000)] | UnsetType = UNSET
    """Added to the receiver's levels, to bring all receivers to one unit."""


class Configuration(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """A node's id is its index in the list for its role.

    The coordinators' own solvers take the first solver ids, and `solvers` lists any others.
    """

    format_version: Literal[1] = 1
    cluster_id: Annotated[str, Meta(min_length=1, max_length=64)]
    first_frame: Annotated[int, Meta(ge=0, lt=2**48)]
    tls: bool = False
    measurement_log_frames: Annotated[int, Meta(ge=1)] = 400_000
    solvers_per_coordinator: Annotated[int, Meta(ge=0, le=64)] | UnsetType = UNSET
    initial_aggregator_count: Annotated[int, Meta(ge=1)] | UnsetType = UNSET
    removed_servers: tuple[str, ...] | UnsetType = UNSET
    archive_directory: str | UnsetType = UNSET
    """Where gateways read and write archived maps. It may be relative to the cluster directory."""
    band: Band = Band()
    timing: Timing = Timing()
    coordinators: Annotated[tuple[Endpoint, ...], Meta(min_length=1, max_length=9)]
    holders: Annotated[tuple[Endpoint, ...], Meta(min_length=1, max_length=9)]
    gateways: Annotated[tuple[Endpoint, ...], Meta(min_length=1, max_length=64)]
    aggregators: Annotated[tuple[Endpoint, ...], Meta(min_length=1, max_length=1024)]
    solvers: Annotated[tuple[Machine, ...], Meta(max_length=1024)] | UnsetType = UNSET
    receivers: Annotated[
        tuple[ReceiverSite, ...], Meta(min_length=1, max_length=MAX_RECEIVER_COUNT)
    ]

    def __post_init__(self) -> None:
        if self.timing.tick_period_ms > MAX_FRAMES_PER_TICK * self.band.frame_period_ms:
            raise InputError(
                f"tick_period_ms is {self.timing.tick_period_ms:g}, but must be at most "
                f"{MAX_FRAMES_PER_TICK} times frame_period_ms: maps could not keep pace"
            )
        if not self.count_ids(Role.SOLVER):
            raise InputError("solvers_per_coordinator is 0, so solvers must list at least one host")
        self._check_removed_servers()
        owners: dict[tuple[str, int], NodeId] = {}
        for node in self.list_nodes():
            machine = self.get_machine(node)
            if not self.tls and not machine.is_loopback:
                raise InputError(f"{node} has non-loopback host {machine.host!r} but tls = false")
            if node.role is not Role.SOLVER:
                endpoint = self.get_endpoint(node)
                if (owner := owners.setdefault((endpoint.host, endpoint.port), node)) != node:
                    raise InputError(f"{owner} and {node} both use {endpoint.host}:{endpoint.port}")

    def _check_removed_servers(self) -> None:
        nodes = [NodeId(role, n) for role in ELASTIC_ROLES for n in range(self.count_ids(role))]
        removable = {str(node) for node in nodes if self.get_owner(node) == node}
        if unknown := set(self.removed_servers or ()) - removable:
            raise InputError(
                f"removed_servers has {min(unknown)!r}, which is not an entry of aggregators, "
                "solvers or gateways"
            )
        for role in ELASTIC_ROLES:
            if not self.list_nodes(role):
                raise InputError(f"the cluster's last {role} cannot be removed")

    def get_fixed_keys(self) -> dict[str, int | float]:
        """Return the settings besides `cluster_id` on which all nodes must agree."""
        return {"first_frame": self.first_frame} | msgspec.structs.asdict(self.band)

    def get_endpoints(self, role: Role) -> tuple[Endpoint, ...]:
        """Return where the nodes of `role` listen. Radios and solvers do not listen."""
        return () if role in (Role.RADIO, Role.SOLVER) else getattr(self, f"{role}s")

    def get_endpoint(self, node: NodeId) -> Endpoint:
        return self._get_entry(self.get_endpoints(node.role), node)

    def get_machine(self, node: NodeId) -> Machine:
        return self._get_entry(self._list_machines(node.role), node)

    def _list_machines(self, role: Role) -> tuple[Machine, ...]:
        if role is not Role.SOLVER:
            return self.get_endpoints(role)
        return self.coordinators * self.count_solvers_per_coordinator() + (self.solvers or ())

    def count_solvers_per_coordinator(self) -> int:
        if self.solvers_per_coordinator is not UNSET:
            return self.solvers_per_coordinator
        return 0 if self.solvers else 1 if len(self.receivers) < LARGE_FLEET_RECEIVER_COUNT else 2

    def get_owner(self, node: NodeId) -> NodeId:
        """Return the node whose certificate and service `node` uses.

        That is `node` itself, except for a coordinator's own solver.
        """
        rank, number = divmod(node.number, len(self.coordinators))
        if node.role is Role.SOLVER and rank < self.count_solvers_per_coordinator():
            return NodeId(Role.COORDINATOR, number)
        return node

    def is_removed(self, node: NodeId) -> bool:
        return self.removed_servers is not UNSET and str(node) in self.removed_servers

    def count_ids(self, role: Role) -> int:
        """Return how many nodes `role` has, including those that were removed."""
        return len(self._list_machines(role))

    def list_nodes(self, *roles: Role) -> list[NodeId]:
        """Return the nodes of `roles`, or of every role, except those that were removed."""
        return [
            node
            for role in roles or list(Role)[::-1]
            for number in range(self.count_ids(role))
            if not self.is_removed(node := NodeId(role, number))
        ]

    def count_initial_aggregators(self) -> int:
        return min(self.initial_aggregator_count or len(self.aggregators), len(self.aggregators))

    def get_aggregators(self, receiver_id: int) -> list[NodeId]:
        """Return a receiver's primary aggregator, then its backup if there is another."""
        return self.rank_aggregators(receiver_id)[:2]

    def get_primary_aggregator(self, receiver_id: int) -> int:
        """Return its id. This is quicker than `get_aggregators` for most receivers."""
        count = self.count_initial_aggregators()
        primary = receiver_id % count
        if count < len(self.aggregators):
            scores = _compute_scores(receiver_id, len(self.aggregators))
            if (best := scores.index(min(scores))) >= count:
                primary = best
        if self.is_removed(NodeId(Role.AGGREGATOR, primary)):
            return self.rank_aggregators(receiver_id)[0].number
        return primary

    def rank_aggregators(self, receiver_id: int) -> list[NodeId]:
        """Return every aggregator in a receiver's order of preference.

        The initial primaries interleave, so losing one thins every region evenly. Their backups
        rotate, so its receivers spread over all the others, on other hosts if there are any. Later
        aggregators are inserted by rendezvous hashing: each takes its share of the receivers, and
        no other receiver changes its primary.
        """
        count = self.count_initial_aggregators()
        rank, primary = divmod(receiver_id, count)
        backups = self._prefer_other_hosts([(primary + step) % count for step in range(count)])
        preferred = [primary, backups[rank % len(backups)]] if backups else [primary]
        scores = _compute_scores(receiver_id, len(self.aggregators))
        order = sorted(range(len(scores)), key=scores.__getitem__)
        initial = iter(preferred + [n for n in order if n < count and n not in preferred])
        order = [next(initial) if number < count else number for number in order]
        order = [n for n in order if not self.is_removed(NodeId(Role.AGGREGATOR, n))]
        numbers = dict.fromkeys(order[:1] + self._prefer_other_hosts(order)[:1] + order)
        return [NodeId(Role.AGGREGATOR, number) for number in numbers]

    def _prefer_other_hosts(self, numbers: list[int]) -> list[int]:
        """Return the aggregators after the first that are on other hosts, or else all of them."""
        host = self.aggregators[numbers[0]].host
        return [n for n in numbers[1:] if self.aggregators[n].host != host] or numbers[1:]

    def _get_entry(self, entries: tuple[_Entry, ...], node: NodeId) -> _Entry:
        if not 0 <= node.number < len(entries):
            raise InputError(f"no {node}: the configuration has {len(entries)} of that role")
        if self.is_removed(node):
            raise InputError(f"{node} was removed from the cluster")
        return entries[node.number]


def _compute_scores(receiver_id: int, aggregator_count: int) -> tuple[int, ...]:
    """Return a hash for each aggregator, whatever their count. All releases must agree on it."""
    data = hashlib.shake_128(b"%d" % receiver_id).digest(4 * aggregator_count)
    return struct.unpack(f"<{aggregator_count}I", data)


def _migrate_timing(timing: dict[str, object]) -> None:
    """Replace the straggler timeout that 0.1.0 wrote by a budget that suits the file's ticks."""
    tick_period_ms = timing.get("tick_period_ms")
    if timing.pop("straggler_timeout_ms", None) and isinstance(tick_period_ms, int | float):
        timing.setdefault(
            "latency_budget_ms", Timing.from_tick_period(tick_period_ms).latency_budget_ms
        )


@dataclass(frozen=True)
class Cluster:
    """A cluster directory and its parsed configuration."""

    directory: Path
    configuration: Configuration

    @classmethod
    def load(cls, directory: str | os.PathLike[str]) -> Self:
        directory = Path(directory)
        path = directory / "cluster.toml"
        try:
            text = path.read_text(encoding="utf-8-sig")
            document = msgspec.toml.decode(text)
            if isinstance(timing := document.get("timing"), dict):
                _migrate_timing(timing)
            return cls(directory, msgspec.convert(document, Configuration))
        except FileNotFoundError:
            raise InputError(f"{path} does not exist; `spectrum-watch init` writes it") from None
        except UnicodeDecodeError:
            raise InputError(f"{path} is not UTF-8 text; save it as UTF-8") from None
        except (OSError, ValueError, RecursionError) as error:
            raise InputError(f"{path}: {error}") from None

    def get_data_directory(self, node: NodeId) -> Path:
        return self.directory / "data" / str(node)

    def get_pid_path(self, node: NodeId) -> Path:
        return self.directory / "run" / f"{node}.pid"

    def get_certificate_path(self, node: NodeId) -> Path:
        """Return the PEM file with the node's private key and certificate."""
        return self.directory / "tls" / f"{self.configuration.get_owner(node)}.pem"

    @property
    def authority_path(self) -> Path:
        return self.directory / "tls" / "authority.crt"

    def get_token_path(self, access: Literal["read", "admin"]) -> Path:
        """Return the file with the accepted bearer tokens for `access`, one per line."""
        return self.directory / "tokens" / access

    def read_tokens(self, access: Literal["read", "admin"]) -> dict[str, str]:
        """Return each valid token in this copy of the directory, with its name."""
        return read_token_file(self.get_token_path(access)).names

    def list_token_problems(self) -> list[str]:
        paths = self.get_token_path("read"), self.get_token_path("admin")
        return [problem for path in paths for problem in read_token_file(path).problems]

    def read_token(self, access: Literal["read", "admin"]) -> str | None:
        """Return a token for a client. Raise if it needs one, and the file has only bad ones."""
        names, problems = read_token_file(self.get_token_path(access))
        if problems and not names and (self.configuration.tls or access == "admin"):
            raise InputError(problems[0])
        return next(iter(names), None)

    def get_api_urls(self) -> list[str]:
        scheme = "https" if self.configuration.tls else "http"
        endpoints = map(
            self.configuration.get_endpoint, self.configuration.list_nodes(Role.GATEWAY)
        )
        return [f"{scheme}://{endpoint.url_authority}" for endpoint in endpoints]
