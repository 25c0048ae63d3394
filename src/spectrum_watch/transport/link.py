"""One non-blocking TCP connection, with optional TLS, that carries messages."""

import select
import socket
import ssl
from typing import Self

from spectrum_watch.configuration import Endpoint, NodeId
from spectrum_watch.protocol.session import MIB, create_reader

MAX_UNSENT_BYTES = 64 * MIB
"""A peer that lets more than this queue up is disconnected."""

WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Link:
    """Methods raise `OSError` when the connection has failed."""

    def __init__(self, connection: socket.socket, now: float, dialed: NodeId | None = None) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = connection
        self.descriptor = connection.fileno()
        self.dialed = dialed
        self.is_connecting = dialed is not None
        """Until the first `flush`, which must wait for an event on the socket."""
        self.peer: NodeId | None = None
        """Set once the peer's `Hello` is accepted."""
        self.peer_instance = 0
        self.reader = create_reader()
        self.unsent = bytearray()
        self.received_at = self.sent_at = now
        self.sent_bytes = self.sent_messages = 0
        self.event_mask = 0
        self.is_deferred = False
        """While set, arriving data does not wake the process."""
        self.waits_for_write = True
        """False while `unsent` is blocked on the peer's half of the TLS handshake."""

    @classmethod
    def dial(
        cls, peer: NodeId, endpoint: Endpoint, context: ssl.SSLContext | None, now: float
    ) -> Self:
        """Start connecting. OpenSSL completes its handshake within the first writes and reads."""
        family, kind, _, _, address = socket.getaddrinfo(
            endpoint.host, endpoint.port, type=socket.SOCK_STREAM
        )[0]
        connection = socket.socket(family, kind | socket.SOCK_NONBLOCK)
        if context is not None:
            connection = context.wrap_socket(
                connection, server_hostname=str(peer), do_handshake_on_connect=False
            )
        try:
            connection.connect_ex(address)
        except OSError:
            connection.close()
            raise
        return cls(connection, now, peer)

    def is_closed_by_peer(self) -> bool:
        """Return whether the peer has closed the connection, even if data is still unread."""
        poller = select.poll()
        poller.register(self.descriptor, select.POLLRDHUP)
        return bool(poller.poll(0))

    def queue(self, data: bytes) -> None:
        """Add a message to the next `send`."""
        self.sent_bytes += len(data)
        self.sent_messages += 1
        self.unsent += data

    def send(self, data: bytes, now: float) -> None:
        self.sent_at = now
        self.sent_bytes += len(data)
        self.sent_messages += 1
        if not self.unsent:
            try:  # noqa: SIM105 (`suppress` costs two calls per message)
                data = data[self.socket.send(data) :]
            except WOULD_BLOCK:
                pass
        if data:
            self.unsent += data
            self.flush()

    def flush(self) -> None:
        if self.is_connecting:
            self.socket.getpeername()  # Fails before OpenSSL spends a millisecond on a key.
            self.is_connecting = False
        try:
            while self.unsent:
                del self.unsent[: self.socket.send(self.unsent)]
        except WOULD_BLOCK as error:
            self.waits_for_write = not isinstance(error, ssl.SSLWantReadError)
            if len(self.unsent) > MAX_UNSENT_BYTES:
                raise ConnectionAbortedError("the peer has stopped reading") from None
