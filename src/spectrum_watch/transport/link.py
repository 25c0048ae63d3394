"""One non-blocking TCP connection that carries messages, with or without TLS.

TLS runs on memory buffers, so both kinds of link make the same system calls on the same events,
and one read takes a whole backlog of records.
"""

import socket
import ssl
from contextlib import suppress

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.session import KIB, MIB, create_reader
from spectrum_watch.transport import sockets, tls

READ_BYTES = 64 * KIB
MAX_RECORD_BYTES = 16 * KIB
MAX_UNSENT_BYTES = 64 * MIB
"""A peer that lets more than this queue up is disconnected."""
_DONT_WAIT = int(socket.MSG_DONTWAIT)


class Link:
    """Methods raise `OSError` when the connection has failed."""

    def __init__(self, connection: socket.socket, now: float, dialed: NodeId | None) -> None:
        sockets.configure_connection(connection)
        self.socket = connection
        self.descriptor = connection.fileno()
        self.dialed = dialed
        self.is_connecting = dialed is not None
        """Set until the first event on a dialed socket."""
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

    def get_required_name(self) -> str | None:
        """Return the node id that the peer's `Hello` must have, if one is known."""
        return str(self.dialed) if self.dialed else None

    def read(self) -> bytes:
        """Return the data of one system call, which is empty if nothing has arrived."""
        try:
            data = self.socket.recv(READ_BYTES)
        except BlockingIOError:
            return b""
        if not data:
            raise ConnectionResetError("closed by the peer")
        return data

    def record_external_reads(self, received_at: float) -> None:
        """Continue after `compiled_link.read_link`, which last had data at `received_at`."""
        self.received_at = max(self.received_at, received_at)

    def encrypt(self, data: bytes | memoryview) -> bytes | memoryview:
        """Return what `write` would send. It must precede all later data, by `Link.write`."""
        return data

    def write(self, data: bytes | memoryview) -> None:
        """Send `data`. What the socket does not take stays in `unsent` until `flush`."""
        if not self.unsent:
            try:  # noqa: SIM105 (`suppress` costs two calls per message)
                data = data[self.socket.send(data, _DONT_WAIT) :]
            except BlockingIOError:
                pass
        if data:
            self.unsent += data
            self.flush()
            if len(self.unsent) > MAX_UNSENT_BYTES:
                raise ConnectionAbortedError("the peer has stopped reading")

    def flush(self) -> None:
        with suppress(BlockingIOError):
            del self.unsent[: self.socket.send(self.unsent, _DONT_WAIT)]


class TlsLink(Link):
    """The handshake advances within `read` and `write`."""

    def __init__(
        self, connection: socket.socket, now: float, dialed: NodeId | None, context: ssl.SSLContext
    ) -> None:
        super().__init__(connection, now, dialed)
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(
            self._incoming, self._outgoing, dialed is None, super().get_required_name()
        )
        self._is_handshaking = True
        self._is_partial = False
        """Whether OpenSSL may hold the start of a record."""
        self._queued_plaintext = b""

    def get_required_name(self) -> str:
        return tls.get_peer_name(self.tls)

    def read(self) -> bytes:
        incoming, data = self._incoming, b""
        incoming.write(Link.read(self))
        if self._is_handshaking:
            self._advance_handshake()
        try:
            # An exact size keeps the allocation small. An incomplete record is no longer counted
            # in `pending`, and may have any size.
            while size := incoming.pending:
                if record := self.tls.read(MAX_RECORD_BYTES if data or self._is_partial else size):
                    data += record
                elif data:
                    break
                else:
                    raise ConnectionResetError("TLS was shut down by the peer")
                self._is_partial = False
        except ssl.SSLWantReadError:
            self._is_partial = True
        return data

    def record_external_reads(self, received_at: float) -> None:
        super().record_external_reads(received_at)
        self._is_partial = True

    def encrypt(self, data: bytes | memoryview) -> bytes:
        size = self.tls.write(data)
        while size < len(data):  # A call may stop after one record.
            size += self.tls.write(memoryview(data)[size:])
        return self._outgoing.read()

    def write(self, data: bytes | memoryview) -> None:
        if self._is_handshaking:
            self._queued_plaintext += data
            self._advance_handshake()
        else:
            Link.write(self, self.encrypt(data))

    def _advance_handshake(self) -> None:
        try:
            self.tls.do_handshake()
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            with suppress(OSError):  # The alert tells the peer why it is refused.
                Link.write(self, self._outgoing.read())
            raise
        else:
            self._is_handshaking = False
            if self._queued_plaintext:
                self.tls.write(self._queued_plaintext)
        if self._outgoing.pending:
            Link.write(self, self._outgoing.read())
