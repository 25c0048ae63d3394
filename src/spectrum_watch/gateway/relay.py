"""A relay process: does the socket I/O and TLS of some of a gateway's clients.

HTTP stays in the gateway. Each message is one call of asyncio's interfaces: the gateway sends
`(transport method, connection ids, *arguments)`, and the relay `(protocol method, id, *arguments)`.
The relay's sends block, which stops it from reading its clients faster than the gateway does.
"""

import asyncio
import math
import os
import socket
import ssl
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import uvloop

from spectrum_watch.logs import configure_logging

ID_BYTES = 8


def create_tls_context(certificate_path: Path | None) -> ssl.SSLContext | None:
    if certificate_path is None:
        return None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path)
    return context


async def attach_protocol(
    client: socket.socket, protocol: asyncio.Protocol, context: ssl.SSLContext | None
) -> bool:
    """Return whether the TLS handshake, if any, succeeded. Otherwise `client` is closed."""
    with suppress(OSError):
        loop = asyncio.get_running_loop()
        # A TLS shutdown includes sending the buffered response. `HttpConnection` limits the rest.
        timeout_s = math.inf if context else None
        await loop.connect_accepted_socket(
            lambda: protocol, client, ssl=context, ssl_shutdown_timeout=timeout_s
        )
        return True
    return False


class _Client(asyncio.Protocol):
    transport: asyncio.BaseTransport

    def __init__(self, relay: "_Relay", connection_id: int, client: socket.socket) -> None:
        self._relay, self._id = relay, connection_id
        self._is_paused = False
        self._opening = asyncio.create_task(self._open(client))

    async def _open(self, client: socket.socket) -> None:
        if not await attach_protocol(client, self, self._relay.context):
            self.connection_lost(None)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = transport
        self._forward_call("connection_made")

    def data_received(self, data: bytes) -> None:
        self._forward_call("data_received", data)

    def pause_writing(self) -> None:
        self._is_paused = True
        self._forward_call("pause_writing")

    def resume_writing(self) -> None:
        self._is_paused = False
        self._forward_call("resume_writing")

    def connection_lost(self, error: Exception | None) -> None:
        if self._relay.clients.pop(self._id, None):
            self._forward_call("connection_lost", None)

    def confirm_writes(self) -> None:
        if not self._is_paused:
            self.resume_writing()

    def _forward_call(self, method: str, *arguments: Any) -> None:
        with suppress(ConnectionError):  # The gateway has ended, and so will this process.
            self._relay.gateway.send((method, self._id, *arguments))


class _Relay:
    def __init__(self, gateway: Connection) -> None:
        name, descriptor, certificate_path = gateway.recv()
        configure_logging(f"{name}-relay")
        self.gateway, self.context = gateway, create_tls_context(certificate_path)
        self.clients: dict[int, _Client] = {}
        self._handover_socket = socket.socket(fileno=descriptor)

    async def serve_forever(self) -> None:
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._handover_socket, self._receive_client)
        loop.add_reader(self.gateway.fileno(), is_readable.set)
        os.set_blocking(self.gateway.fileno(), True)  # `add_reader` has changed it.
        while await is_readable.wait():
            self._apply_call(*self.gateway.recv())
            is_readable.clear()

    def _receive_client(self) -> None:
        data, descriptors, _, _ = socket.recv_fds(self._handover_socket, ID_BYTES, 1)
        connection_id = int.from_bytes(data)
        if descriptors:
            client = socket.socket(fileno=descriptors[0])
            self.clients[connection_id] = _Client(self, connection_id, client)
        elif data:  # This process is at its limit of descriptors.
            self.gateway.send(("connection_lost", connection_id, None))

    def _apply_call(self, method: str, connection_ids: list[int], *arguments: Any) -> None:
        if method == "ping":
            self.gateway.send((method, 0))
        for client in filter(None, map(self.clients.get, connection_ids)):
            if method == "confirm_writes":
                client.confirm_writes()
            elif method == "abort" or not client.transport.is_closing():
                getattr(client.transport, method)(*arguments)


def serve_clients(gateway: Connection) -> None:
    uvloop.run(_Relay(gateway).serve_forever())
