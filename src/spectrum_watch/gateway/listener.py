"""Accepts clients. A gateway serves the first few itself, and spreads the others over relays.

One process needs 10 to 20 µs to send a map to a subscriber.
See journal/decisions/gateway/gateway-stream.md.
"""

import asyncio
import logging
import socket
from collections.abc import Callable, Sized
from contextlib import suppress
from typing import Self

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.gateway.certificate_expiry import read_expiries
from spectrum_watch.gateway.relay import attach_protocol, create_tls_context
from spectrum_watch.gateway.relay_transport import Relay
from spectrum_watch.transport.sockets import open_listeners

MAX_DIRECT_CLIENT_COUNT = 32
CLIENTS_PER_RELAY = 64
MAX_RELAY_COUNT = 8
STALLED_CLIENT_TIMEOUT_MS = 60_000
ACCEPT_RETRY_DELAY_S = 1.0

logger = logging.getLogger(__name__)


class Listener:
    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        has_tls, endpoint = cluster.configuration.tls, cluster.configuration.get_endpoint(node)
        self._name = str(node)
        self._certificate_path = cluster.get_certificate_path(node) if has_tls else None
        self._context = create_tls_context(self._certificate_path)
        self._relays: list[Relay] = []
        read_expiries(cluster, node)
        self._sockets = open_listeners(endpoint, backlog=1024)
        # Accepted sockets inherit these. The timeout ends a client that has stopped reading.
        options = {socket.TCP_NODELAY: 1, socket.TCP_USER_TIMEOUT: STALLED_CLIENT_TIMEOUT_MS}
        for option, value in options.items():
            for server in self._sockets:
                server.setsockopt(socket.IPPROTO_TCP, option, value)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for server in self._sockets:
            server.close()

    async def accept_forever(
        self, create_protocol: Callable[[], asyncio.Protocol], connections: Sized
    ) -> None:
        """`connections` holds every open connection, relayed or not."""
        handshakes: set[asyncio.Task[bool]] = set()
        async with asyncio.TaskGroup() as tasks:
            for server in self._sockets:
                tasks.create_task(
                    self._accept_clients(server, create_protocol, connections, handshakes)
                )

    async def _accept_clients(
        self,
        server: socket.socket,
        create_protocol: Callable[[], asyncio.Protocol],
        connections: Sized,
        handshakes: set[asyncio.Task[bool]],
    ) -> None:
        while True:
            try:
                client, _ = await asyncio.get_running_loop().sock_accept(server)
            except OSError as error:
                logger.warning("cannot accept a client: %s", error)
                await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
                continue
            protocol = create_protocol()
            if len(connections) + len(handshakes) >= MAX_DIRECT_CLIENT_COUNT:
                with suppress(OSError):
                    self._select_relay().hand_over(client, protocol)
                    continue
            task = asyncio.create_task(attach_protocol(client, protocol, self._context))
            handshakes.add(task)
            task.add_done_callback(handshakes.remove)

    def _select_relay(self) -> Relay:
        relays = self._relays = [relay for relay in self._relays if not relay.task.done()]
        are_full = all(len(relay.transports) >= CLIENTS_PER_RELAY for relay in relays)
        if are_full and len(relays) < MAX_RELAY_COUNT:
            relays.append(Relay(self._name, self._certificate_path))
        return min(relays, key=lambda relay: len(relay.transports))
