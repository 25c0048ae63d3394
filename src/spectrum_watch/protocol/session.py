"""Who may talk to whom, and the handshake that opens every link. No I/O."""

from collections.abc import Callable
from functools import cache
from importlib import metadata
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol import control, fusion, ingest, reads, replication
from spectrum_watch.protocol.framing import Message, MessageReader

INGEST_PROTOCOL_VERSION = 1
NODE_PROTOCOL_VERSION = 3
"""Raised by every release that changes the messages between nodes incompatibly."""
PACKAGE_VERSION = metadata.version("spectrum-watch")
KIB, MIB = 1 << 10, 1 << 20

# (sender, recipient): (message types, size limit). Any other pair of roles is refused.
_CHANNELS: dict[tuple[Role, Role], tuple[Any, int]] = {
    (Role.RADIO, Role.RECEIVER): (ingest.RadioToReceiver, 33 * MIB),
    (Role.RECEIVER, Role.RADIO): (ingest.ReceiverToRadio, MIB),
    (Role.RECEIVER, Role.AGGREGATOR): (fusion.ReceiverToAggregator, 512 * KIB),
    (Role.AGGREGATOR, Role.RECEIVER): (fusion.AggregatorToReceiver, 256 * KIB),
    (Role.AGGREGATOR, Role.COORDINATOR): (fusion.AggregatorToCoordinator, 16 * MIB),
    (Role.COORDINATOR, Role.AGGREGATOR): (fusion.CoordinatorToAggregator, 256 * KIB),
    (Role.COORDINATOR, Role.HOLDER): (replication.CoordinatorToHolder, 32 * MIB),
    (Role.HOLDER, Role.COORDINATOR): (replication.HolderToCoordinator, 32 * MIB),
    (Role.HOLDER, Role.HOLDER): (replication.HolderToHolder, 32 * MIB),
    (Role.GATEWAY, Role.HOLDER): (reads.GatewayToHolder, KIB),
    (Role.HOLDER, Role.GATEWAY): (reads.HolderToGateway, 32 * MIB),
    (Role.GATEWAY, Role.COORDINATOR): (control.GatewayToCoordinator, 2 * MIB),
    (Role.COORDINATOR, Role.GATEWAY): (control.CoordinatorToGateway, 8 * MIB),
}


class IngestHello(Message, frozen=True, tag=0):
    """The first message in each direction. The side that connected sends first."""

    version: int
    cluster_id: str
    role: Role
    number: control.ReceiverId
    instance: int
    """Random for each process, which tells a reconnection from a second process with one id."""


class Hello(IngestHello, frozen=True, tag=0):
    """What nodes send to one another. An `IngestHello` also decodes as this type."""

    package_version: Annotated[str, Meta(pattern=r"\A[0-9A-Za-z.+!-]{0,64}\Z")] = ""
    """Absent on a radio's link, and from nodes of version 0.1.0."""


class Goodbye(Message, frozen=True, tag=1):
    """Why the sender is about to close the link."""

    reason: Annotated[str, Meta(max_length=512)]


class PeerRefusedError(ProtocolError):
    """The peer sent `Goodbye`."""


@cache
def _get_decoder(message_types: Any) -> Callable[[bytes | bytearray], Message]:
    return msgspec.msgpack.Decoder(message_types | Goodbye).decode


def create_hello(cluster_id: str, node: NodeId, instance: int, peer_role: Role) -> IngestHello:
    """Return the `Hello` that `node` sends to a peer of `peer_role`."""
    if Role.RADIO in (node.role, peer_role):
        return IngestHello(INGEST_PROTOCOL_VERSION, cluster_id, *node, instance)
    return Hello(NODE_PROTOCOL_VERSION, cluster_id, *node, instance, PACKAGE_VERSION)


def create_reader() -> MessageReader:
    """Return a reader for a new link. It accepts only `Hello` until `accept_hello` succeeds."""
    return MessageReader(_get_decoder(Hello), KIB)


def accept_hello(
    reader: MessageReader, hello: Hello, own: IngestHello, required_name: str | None
) -> NodeId:
    """Check a peer's `hello`, open `reader` to that peer's messages, and return its id.

    `required_name` is the node that was dialed, or the name in the peer's certificate.
    """
    peer = NodeId(hello.role, hello.number)
    if hello.version != own.version:
        reason = f"protocol version is {hello.version}, expected {own.version}"
        if isinstance(own, Hello):
            reason += (
                f": {peer} runs spectrum-watch {hello.package_version or '0.1.0'} and "
                f"{NodeId(own.role, own.number)} runs {own.package_version}; "
                "upgrade the older node"
            )
        raise ProtocolError(reason)
    if hello.cluster_id != own.cluster_id:
        raise ProtocolError(f"{peer} belongs to another cluster, {hello.cluster_id[:64]!r}")
    if required_name not in (None, str(peer)):
        raise ProtocolError(f"{required_name} claims to be {peer}")
    channel = _CHANNELS.get((peer.role, own.role))
    if channel is None or (Role.RADIO in (peer.role, own.role) and peer.number != own.number):
        raise ProtocolError(f"{peer} may not connect to {NodeId(own.role, own.number)}")
    reader.decode, reader.limit_bytes = _get_decoder(channel[0]), channel[1]
    reader.is_opening = False
    return peer
