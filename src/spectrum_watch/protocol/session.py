"""Who may talk to whom, and the handshake that opens every link. No I/O."""

from collections.abc import Callable
from functools import cache
from importlib import metadata
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol import control, fusion, ingest, reads, replication, solving
from spectrum_watch.protocol.framing import Message, MessageReader
from spectrum_watch.protocol.setting_set import SettingSet
from spectrum_watch.protocol.settings import AuthorityReport, SettingUpdate

INGEST_PROTOCOL_VERSION = 1
RECEIVER_PROTOCOL_VERSIONS = range(9, 10)
"""What this release speaks between receivers and aggregators. See docs/upgrade.md."""
SERVER_PROTOCOL_VERSIONS = range(9, 10)
"""The same for the links between servers."""
FIRST_NEGOTIATED_VERSION = 8
PACKAGE_VERSION = metadata.version("spectrum-watch")
KIB, MIB = 1 << 10, 1 << 20
MAX_DIGEST_COUNT = 32
"""Keeps a `Hello` within its size limit. A peer sends any further version again."""

# (sender, recipient): (message types, size limit). Any other pair of roles is refused.
_CHANNELS: dict[tuple[Role, Role], tuple[Any, int]] = {
    (Role.RADIO, Role.RECEIVER): (ingest.RadioToReceiver, 33 * MIB),
    (Role.RECEIVER, Role.RADIO): (ingest.ReceiverToRadio, MIB),
    (Role.RECEIVER, Role.AGGREGATOR): (fusion.ReceiverToAggregator, 512 * KIB),
    (Role.AGGREGATOR, Role.RECEIVER): (fusion.AggregatorToReceiver, 256 * KIB),
    (Role.AGGREGATOR, Role.COORDINATOR): (fusion.AggregatorToCoordinator, 16 * MIB),
    (Role.COORDINATOR, Role.AGGREGATOR): (fusion.CoordinatorToAggregator, 256 * KIB),
    (Role.SOLVER, Role.COORDINATOR): (solving.SolverToCoordinator, 16 * MIB),
    (Role.COORDINATOR, Role.SOLVER): (solving.CoordinatorToSolver, 16 * MIB),
    (Role.SOLVER, Role.AGGREGATOR): (fusion.SolverToAggregator, 16 * MIB),
    (Role.AGGREGATOR, Role.SOLVER): (fusion.AggregatorToSolver, 16 * MIB),
    (Role.COORDINATOR, Role.HOLDER): (replication.CoordinatorToHolder, 32 * MIB),
    (Role.HOLDER, Role.COORDINATOR): (replication.HolderToCoordinator, 32 * MIB),
    (Role.HOLDER, Role.HOLDER): (replication.HolderToHolder, 32 * MIB),
    (Role.GATEWAY, Role.HOLDER): (reads.GatewayToHolder, 32 * MIB),
    (Role.HOLDER, Role.GATEWAY): (reads.HolderToGateway, 32 * MIB),
    (Role.GATEWAY, Role.COORDINATOR): (control.GatewayToCoordinator, 2 * MIB),
    (Role.COORDINATOR, Role.GATEWAY): (control.CoordinatorToGateway | reads.Segment, 8 * MIB),
}
_LinkMessage = SettingUpdate | AuthorityReport
"""What every link between nodes also carries. The server handles these itself."""


class IngestHello(Message, frozen=True, tag=0):
    """The first message in each direction. The side that connected sends first."""

    version: int
    cluster_id: str
    role: Role
    number: control.ReceiverId
    instance: int
    """Random for each process, which tells a reconnection from a second process with one id."""


class _ReleaseHello(IngestHello, frozen=True, tag=0):
    """The start of every release's `Hello`, which is enough to explain a refusal."""

    package_version: Annotated[str, Meta(pattern=r"\A[0-9A-Za-z.+!-]{0,64}\Z")] = ""
    """Absent on a radio's link, and from nodes of version 0.1.0."""


class Hello(_ReleaseHello, frozen=True, tag=0):
    """What nodes send to one another. Later releases may only append fields.

    The sender speaks every protocol from `version` to `newest_version`, and the link uses the
    newest that both sides speak.
    """

    fixed_keys: dict[str, int | float] = msgspec.field(default_factory=dict)
    """The sender's `Configuration.get_fixed_keys`, and on aggregators' links the holder count."""
    setting_versions: dict[str, int] = msgspec.field(default_factory=dict)
    """The highest versions of the sender's signed settings. Only releases up to 1.0.0 read it."""
    newest_version: int = 0
    setting_digests: tuple[bytes, ...] = ()
    """Of the versions of signed settings that the sender has."""

    def list_versions(self) -> range:
        return range(self.version, max(self.version, self.newest_version) + 1)


class Goodbye(Message, frozen=True, tag=1):
    """Why the sender is about to close the link."""

    reason: Annotated[str, Meta(max_length=512)]


class PeerRefusedError(ProtocolError):
    """The peer sent `Goodbye`."""


class FixedKeyError(ProtocolError):
    """An authenticated peer has another value for a fixed key of `cluster.toml`."""

    def __init__(self, peer: NodeId, reason: str) -> None:
        super().__init__(reason)
        self.peer = peer


@cache
def _get_decoder(message_types: Any) -> Callable[[bytes | bytearray], Message]:
    return msgspec.msgpack.Decoder(message_types | Goodbye).decode


def _decode_hello(data: bytes | bytearray) -> Message:
    """Decode a link's first message. Further elements of a radio's `IngestHello` are ignored."""
    message = _get_decoder(IngestHello)(data)
    if type(message) is IngestHello and message.role is not Role.RADIO:
        has_layout = message.version >= FIRST_NEGOTIATED_VERSION
        message = _get_decoder(Hello if has_layout else _ReleaseHello)(data)
    return Hello(*msgspec.structs.astuple(message)) if isinstance(message, IngestHello) else message


def create_hello(
    configuration: Configuration,
    node: NodeId,
    instance: int,
    peer_role: Role,
    settings: SettingSet | None = None,
) -> IngestHello:
    """Return the `Hello` that `node` sends to a peer of `peer_role`."""
    identity = configuration.cluster_id, *node, instance
    if Role.RADIO in (node.role, peer_role):
        return IngestHello(INGEST_PROTOCOL_VERSION, *identity)
    fixed_keys = configuration.get_fixed_keys()
    if Role.AGGREGATOR in (node.role, peer_role):
        # Other holders can elect a second leader, whose records would close the receivers' frames.
        fixed_keys["the number of holders"] = len(configuration.holders)
    settings = settings or SettingSet()
    setting_versions = {name: setting.version for name, setting in settings.latest.items()}
    digests = tuple(settings.by_digest)[:MAX_DIGEST_COUNT]
    has_receiver = Role.RECEIVER in (node.role, peer_role)
    versions = RECEIVER_PROTOCOL_VERSIONS if has_receiver else SERVER_PROTOCOL_VERSIONS
    return Hello(
        versions[0], *identity, PACKAGE_VERSION, fixed_keys, setting_versions, versions[-1], digests
    )


def create_reader() -> MessageReader:
    """Return a reader for a new link. It accepts only `Hello` until `accept_hello` succeeds."""
    return MessageReader(_decode_hello, KIB)


def accept_hello(
    reader: MessageReader, hello: Hello, own: IngestHello, required_name: str | None
) -> NodeId:
    """Check a peer's `hello`, open `reader` to that peer's messages, and return its id.

    `required_name` is the node that was dialed, or the name in the peer's certificate. A
    coordinator's certificate also authenticates solvers.
    """
    peer = NodeId(hello.role, hello.number)
    negotiate_version(hello, own)
    if hello.cluster_id != own.cluster_id:
        raise ProtocolError(f"{peer} belongs to another cluster, {hello.cluster_id[:64]!r}")
    is_owner = peer.role is Role.SOLVER and str(required_name).startswith(f"{Role.COORDINATOR}-")
    if required_name not in (None, str(peer)) and not is_owner:
        raise ProtocolError(f"{required_name} claims to be {peer}")
    channel = _CHANNELS.get((peer.role, own.role))
    if channel is None or (Role.RADIO in (peer.role, own.role) and peer.number != own.number):
        raise ProtocolError(f"{peer} may not connect to {NodeId(own.role, own.number)}")
    if isinstance(own, Hello):
        _compare_fixed_keys(peer, hello, own)
    message_types = channel[0] | _LinkMessage if isinstance(own, Hello) else channel[0]
    reader.decode, reader.limit_bytes = _get_decoder(message_types), channel[1]
    reader.is_opening = False
    return peer


def negotiate_version(hello: Hello, own: IngestHello) -> int:
    """Return the newest protocol that the peer and this node both speak."""
    if not isinstance(own, Hello):
        if hello.version != own.version:
            raise ProtocolError(f"protocol version is {hello.version}, expected {own.version}")
        return own.version
    versions, own_versions = hello.list_versions(), own.list_versions()
    if (version := min(versions[-1], own_versions[-1])) < max(hello.version, own.version):
        raise ProtocolError(
            f"protocol version is {_format_versions(versions)}, expected "
            f"{_format_versions(own_versions)}: {NodeId(hello.role, hello.number)} runs "
            f"spectrum-watch {hello.package_version or '0.1.0'} and "
            f"{NodeId(own.role, own.number)} runs {own.package_version}; upgrade the older node"
        )
    return version


def _format_versions(versions: range) -> str:
    return f"{versions[0]} to {versions[-1]}" if versions[0] < versions[-1] else str(versions[0])


def _compare_fixed_keys(peer: NodeId, hello: Hello, own: Hello) -> None:
    for key, expected in own.fixed_keys.items():
        if (actual := hello.fixed_keys.get(key)) != expected:
            raise FixedKeyError(
                peer,
                f"{key} is {actual} in the cluster.toml of {peer}, but {expected} in that of "
                f"{NodeId(own.role, own.number)}; it is fixed, so undo the edit and restart",
            )
