"""uvicorn's HTTP connection, with limits on a request's head and a synchronous write.

The head arrives before any token is checked, and parsing it holds up the live stream.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle

from spectrum_watch.gateway.relay_transport import Relay, RelayTransport

MAX_HEAD_BYTES = 1 << 16
HEAD_TIMEOUT_S = 10.0

Stream = RequestResponseCycle
"""`request.state.stream`: the response that `write_streams` appends to."""


class HttpConnection(HttpToolsProtocol):
    _head_bytes = 0
    """Received since the last complete head or piece of a body."""

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self._head_timer = self.loop.call_later(HEAD_TIMEOUT_S, transport.close)

    def data_received(self, data: bytes | memoryview) -> None:
        self._head_bytes += len(data)
        super().data_received(data)
        if self._head_bytes > MAX_HEAD_BYTES and not self.transport.is_closing():
            self.send_400_response(f"The URL and headers exceed {MAX_HEAD_BYTES} bytes.")

    def on_message_begin(self) -> None:
        super().on_message_begin()
        self._head_timer.cancel()
        self._head_timer = self.loop.call_later(HEAD_TIMEOUT_S, self.transport.close)

    def on_headers_complete(self) -> None:
        self._head_bytes = 0
        self._head_timer.cancel()
        super().on_headers_complete()
        self.scope["state"]["stream"] = self.cycle

    def on_body(self, body: bytes) -> None:
        self._head_bytes = 0
        super().on_body(body)


def write_streams(streams: Iterable[Stream], data: bytes) -> list[Stream]:
    """Append `data` to each started response, and return those skipped as backlogged or closed.

    The relays are told first, so that they write while this process does.
    """
    chunk, skipped, direct = b"%x\r\n%b\r\n" % (len(data), data), [], []
    relayed: dict[Relay, list[int]] = defaultdict(list)
    for stream in streams:
        transport = stream.transport
        if stream.flow.write_paused or transport.is_closing():
            skipped.append(stream)
        elif isinstance(transport, RelayTransport):
            relayed[transport.relay].append(transport.connection_id)
        else:
            direct.append(stream)
    for relay, connection_ids in relayed.items():
        relay.send_message(("write", connection_ids, chunk))
    for stream in direct:
        stream.transport.write(chunk)
    return skipped
