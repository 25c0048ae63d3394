"""uvicorn's HTTP connection, with limits on heads and pipelining, and a synchronous write.

The head arrives before any token is checked, and parsing it holds up the live stream.
"""

import asyncio
import fcntl
import select
import socket
import struct
import sys
import termios
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import httptools
from uvicorn.protocols.http.flow_control import FlowControl
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle

from spectrum_watch.gateway.relay_transport import Relay, RelayTransport

MAX_HEAD_BYTES = 1 << 16
HEAD_TIMEOUT_S = 10.0
SHUTDOWN_CHECK_INTERVAL_S = 15.0
PARSE_BYTES = 4096
"""Parsed at once, which bounds the pipelined requests that one connection can queue."""
DISCONNECT_CALLBACK = "handle_disconnect"
"""The key in a request's state of what to call if its connection is lost."""

Stream = RequestResponseCycle
"""`request.state.stream`: the response that `write_streams` appends to."""


class _FlowControl(FlowControl):
    """Keeps reading paused while received data is unparsed."""

    def __init__(self, transport: asyncio.Transport) -> None:
        super().__init__(transport)
        self.unparsed = bytearray()

    def resume_reading(self) -> None:
        if not self.unparsed:
            super().resume_reading()


class HttpConnection(HttpToolsProtocol):
    flow: _FlowControl
    _head_bytes = 0
    """Parsed since the last complete head or piece of a body."""

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self.flow = _FlowControl(transport)
        self._unanswered: list[Stream] = []
        self._head_timer = self.loop.call_later(HEAD_TIMEOUT_S, self._expire_head)
        self._socket = transport.get_extra_info("socket")
        self._shutdown_timer = self.loop.call_later(SHUTDOWN_CHECK_INTERVAL_S, self._check_shutdown)

    def _check_shutdown(self, was_drained: bool = False) -> None:
        """Abort a closing connection whose client has all data, but does not end the TLS session.

        The kernel's queue is also empty briefly between writes, so two checks must find it so.
        """
        is_drained = self.transport.is_closing() and not _count_unacknowledged_bytes(self._socket)
        if is_drained and was_drained:
            self.transport.abort()
        else:
            self._shutdown_timer = self.loop.call_later(
                SHUTDOWN_CHECK_INTERVAL_S, self._check_shutdown, is_drained
            )

    def connection_lost(self, exc: Exception | None) -> None:
        self._head_timer.cancel()
        self._shutdown_timer.cancel()
        self.flow.unparsed.clear()
        for stream in self._unanswered:  # uvicorn notifies only the last of a pipeline.
            stream.disconnected = True
            stream.message_event.set()
            if handle_disconnect := stream.scope["state"].get(DISCONNECT_CALLBACK):
                handle_disconnect()
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        unparsed = self.flow.unparsed
        unparsed += data
        while unparsed and not (self.pipeline or self.transport.is_closing()):
            piece = bytes(unparsed[: min(PARSE_BYTES, MAX_HEAD_BYTES - self._head_bytes)])
            del unparsed[: len(piece)]
            self._parse_data(piece)
        if unparsed and not self.transport.is_closing():
            self.flow.pause_reading()

    def _parse_data(self, data: bytes) -> None:
        self._unset_keepalive_if_required()
        self._head_bytes += len(data)
        try:
            self.parser.feed_data(data)
        except httptools.HttpParserError:
            self.send_400_response("The request is not valid HTTP/1.1.")
        except httptools.HttpParserUpgrade as upgrade:
            self._decline_upgrade(data[upgrade.args[0] :])
        if self._head_bytes >= MAX_HEAD_BYTES and not self.transport.is_closing():
            self.send_400_response(f"The URL and headers exceed {MAX_HEAD_BYTES} bytes.")

    def _decline_upgrade(self, remainder: bytes) -> None:
        """Parse the request again without `Upgrade`, for which httptools skips the body."""
        if (method := self.parser.get_method()) == b"CONNECT":
            self.send_400_response("The method CONNECT is not supported.")
            return
        lines = [b"%b %b HTTP/%b" % (method, self.url, self.parser.get_http_version().encode())]
        lines += [b"%b: %b" % header for header in self.headers if header[0] != b"upgrade"]
        self.flow.unparsed[:0] = b"\r\n".join([*lines, b"", remainder])
        self.parser = httptools.HttpRequestParser(self)
        self.parser.set_dangerous_leniencies(lenient_data_after_close=True)  # As uvicorn's own.

    def _expire_head(self) -> None:
        if self.pipeline:  # The rest of the head is not being read.
            self._head_timer = self.loop.call_later(HEAD_TIMEOUT_S, self._expire_head)
        else:
            self.transport.close()

    def on_message_begin(self) -> None:
        super().on_message_begin()
        self._head_timer.cancel()
        self._head_timer = self.loop.call_later(HEAD_TIMEOUT_S, self._expire_head)

    def on_headers_complete(self) -> None:
        self._head_bytes = 0
        self._head_timer.cancel()
        if not self.parser.should_upgrade():
            super().on_headers_complete()
            self.scope["state"]["stream"] = self.cycle
            self._unanswered.append(self.cycle)

    def on_body(self, body: bytes) -> None:
        self._head_bytes = 0
        super().on_body(body)

    def on_message_complete(self) -> None:
        if not self.parser.should_upgrade():
            super().on_message_complete()

    def on_response_complete(self) -> None:
        # Reference cycles would keep a closed connection's TLS buffer until a full collection.
        stream = self._unanswered.pop(0)
        del stream.scope["state"]["stream"]
        stream.on_response = lambda: None
        super().on_response_complete()
        self.data_received(b"")
        if not self.transport.is_closing():
            self.flow.resume_reading()


def _count_unacknowledged_bytes(client: socket.socket) -> int:
    if (descriptor := client.fileno()) < 0:
        return 0
    return int.from_bytes(fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def is_disconnected(stream: Stream) -> bool:
    """Ask the kernel, because the event loop or a relay may not have read the client's FIN yet."""
    if stream.disconnected or stream.transport.is_closing():
        return True
    poller = select.poll()
    poller.register(stream.transport.get_extra_info("socket"), select.POLLRDHUP)
    return bool(poller.poll(0))


@contextmanager
def delimit_body(stream: Stream) -> Iterator[None]:
    """Enclose all but the last message of a response whose length is unknown.

    HTTP/1.0 has no chunks, so closing the connection ends the body. Until the body is complete,
    closing sends a reset instead, even if the process is killed.
    """
    if stream.scope["http_version"] != "1.0":
        yield
        return
    stream.chunked_encoding, stream.expected_content_length = False, sys.maxsize
    _set_reset_on_close(stream, True)
    try:
        yield
    except BaseException:
        stream.transport.abort()  # `close` would end a TLS session in good order.
        raise
    stream.expected_content_length = 0
    _set_reset_on_close(stream, False)


def _set_reset_on_close(stream: Stream, is_enabled: bool) -> None:
    if not stream.transport.is_closing():
        client, linger = stream.transport.get_extra_info("socket"), struct.pack("ii", is_enabled, 0)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)


def write_streams(streams: Iterable[Stream], data: bytes) -> list[Stream]:
    """Append `data` to each started response, and return those skipped as backlogged or closed.

    The relays are told first, so that they write while this process does.
    """
    payloads = {True: b"%x\r\n%b\r\n" % (len(data), data), False: data}
    skipped, direct = [], []
    relayed: dict[tuple[Relay, bool], list[int]] = defaultdict(list)
    for stream in streams:
        transport = stream.transport
        if stream.flow.write_paused or transport.is_closing():
            skipped.append(stream)
        elif isinstance(transport, RelayTransport):
            relayed[transport.relay, bool(stream.chunked_encoding)].append(transport.connection_id)
        else:
            direct.append(stream)
    for (relay, is_chunked), connection_ids in relayed.items():
        relay.send_message(("write", connection_ids, payloads[is_chunked]))
    for stream in direct:
        stream.transport.write(payloads[bool(stream.chunked_encoding)])
    return skipped
