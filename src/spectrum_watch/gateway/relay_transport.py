"""The gateway's end of a relay process, and the transports of the clients that it serves."""

import asyncio
import itertools
import logging
import socket
from pathlib import Path
from typing import Any

from spectrum_watch.gateway.child import ChildProcess
from spectrum_watch.gateway.relay import ID_BYTES, serve_clients

MAX_UNCONFIRMED_BYTES = 1 << 16
"""Bounds how much of a download can be queued ahead of a live map."""

logger = logging.getLogger(__name__)


class RelayTransport(asyncio.Transport):
    def __init__(
        self, relay: "Relay", connection_id: int, protocol: asyncio.Protocol, extra: dict[str, Any]
    ) -> None:
        super().__init__(extra)
        self.relay, self.connection_id = relay, connection_id
        self._protocol = protocol
        self._is_connected = self._is_closing = False
        self._unconfirmed_bytes = 0

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self._forward_call("write", bytes(data))
        self._unconfirmed_bytes += len(data)
        if self._unconfirmed_bytes > MAX_UNCONFIRMED_BYTES:
            self._unconfirmed_bytes = 0
            self._protocol.pause_writing()
            self._forward_call("confirm_writes")

    def pause_reading(self) -> None:
        self._forward_call("pause_reading")

    def resume_reading(self) -> None:
        self._forward_call("resume_reading")

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        self._is_closing = True
        self._forward_call("close")

    def abort(self) -> None:
        self._is_closing = True
        self._forward_call("abort")

    def call_protocol(self, method: str, *arguments: Any) -> None:
        if method == "connection_made":
            self._is_connected, arguments = True, (self,)
        elif method == "connection_lost":
            self._is_closing = True
            self.get_extra_info("socket").close()
        if self._is_connected and not (self._is_closing and method == "data_received"):
            getattr(self._protocol, method)(*arguments)

    def _forward_call(self, method: str, *arguments: Any) -> None:
        self.relay.send_message((method, [self.connection_id], *arguments))


class Relay(ChildProcess):
    """When the process ends or stalls, its clients lose their connections."""

    def __init__(self, gateway_name: str, certificate_path: Path | None) -> None:
        self._handover_socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._handover_socket.setblocking(False)
        with child_socket:
            super().__init__(serve_clients, child_socket.fileno())
            settings = gateway_name, child_socket.fileno(), certificate_path
        self.transports: dict[int, RelayTransport] = {}
        self.task = asyncio.create_task(self._receive_calls(settings))
        self._connection_ids = itertools.count()
        self._has_tls = certificate_path is not None

    def hand_over(self, client: socket.socket, protocol: asyncio.Protocol) -> None:
        """Let the relay serve `client`. After an `OSError`, it is still the caller's.

        The gateway keeps its descriptor, but only to poll for a disconnection.
        """
        connection_id = next(self._connection_ids)
        addresses = {"peername": client.getpeername(), "sockname": client.getsockname()}
        message = [connection_id.to_bytes(ID_BYTES)]
        socket.send_fds(self._handover_socket, message, [client.fileno()])
        extra = addresses | {"sslcontext": self._has_tls, "socket": client}
        self.transports[connection_id] = RelayTransport(self, connection_id, protocol, extra)

    def request_progress(self) -> None:
        self.send_message(("ping", []))

    async def _receive_calls(self, settings: object) -> None:
        call_soon = asyncio.get_running_loop().call_soon  # It isolates each call's exceptions.
        try:
            await self.connect()
            self.send_message(settings)
            while True:
                method, connection_id, *arguments = await self.receive_message()
                if method == "ping":
                    continue
                call_soon(self.transports[connection_id].call_protocol, method, *arguments)
                if method == "connection_lost":
                    del self.transports[connection_id]
        except (EOFError, ConnectionError):
            logger.warning("a relay process ended with %d connections", len(self.transports))
        finally:
            self.kill()
            self._handover_socket.close()
            for transport in self.transports.values():
                call_soon(transport.call_protocol, "connection_lost", None)
