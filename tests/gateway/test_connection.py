import asyncio
import socket

import pytest
import uvicorn
from starlette.responses import PlainTextResponse
from uvicorn.server import ServerState

from spectrum_watch.gateway.connection import MAX_HEAD_BYTES, HttpConnection

HEAD = b"GET / HTTP/1.1\r\nHost: localhost\r\n"
EXCESS = b"a" * MAX_HEAD_BYTES


async def exchange(request):
    """Return everything that the server sends before it closes the connection."""
    settings = uvicorn.Config(PlainTextResponse("ok"), ws="none", log_config=None)
    server_socket, client_socket = socket.socketpair()
    await asyncio.get_running_loop().connect_accepted_socket(
        lambda: HttpConnection(settings, ServerState(), {}), server_socket
    )
    reader, writer = await asyncio.open_connection(sock=client_socket)
    writer.write(request)
    response = await asyncio.wait_for(reader.read(), 30)
    writer.close()
    return response


@pytest.mark.parametrize("request_bytes", [b"GET /" + EXCESS, HEAD + b"X: " + EXCESS], ids=len)
def test_oversized_head_is_refused(request_bytes):
    assert b"exceed 65536 bytes" in asyncio.run(exchange(request_bytes))


@pytest.mark.parametrize("request_bytes", [b"", HEAD, HEAD + b"\r\n" + HEAD])
def test_unfinished_head_times_out(request_bytes, monkeypatch):
    monkeypatch.setattr("spectrum_watch.gateway.connection.HEAD_TIMEOUT_S", 0.2)
    response = asyncio.run(exchange(request_bytes))
    assert response.count(b"200 OK") == request_bytes.count(b"\r\n\r\n")
