import asyncio
import gc
import socket
import ssl
import weakref
from unittest.mock import Mock

import pytest
import uvicorn
from starlette.requests import Request
from starlette.responses import PlainTextResponse
from uvicorn.server import ServerState

from spectrum_watch.gateway.connection import (
    MAX_HEAD_BYTES,
    PARSE_BYTES,
    HttpConnection,
    is_disconnected,
)
from spectrum_watch.gateway.relay import attach_protocol

HEAD = b"GET / HTTP/1.1\r\nHost: localhost\r\n"
EXCESS = b"a" * MAX_HEAD_BYTES


async def echo_body(scope, receive, send):
    await PlainTextResponse(await Request(scope, receive).body())(scope, receive, send)


def create_connection(application):
    return HttpConnection(
        uvicorn.Config(application, ws="none", log_config=None), ServerState(), {}
    )


def connect_mock_transport(application):
    connection = create_connection(application)
    connection.connection_made(Mock(is_closing=bool, get_extra_info=lambda _: None))
    return connection


async def exchange(request):
    """Return everything that the server sends before it closes the connection."""
    server_socket, client_socket = socket.socketpair()
    await asyncio.get_running_loop().connect_accepted_socket(
        lambda: create_connection(echo_body), server_socket
    )
    reader, writer = await asyncio.open_connection(sock=client_socket)
    writer.write(request)
    response = await asyncio.wait_for(reader.read(), 30)
    writer.close()
    return response


@pytest.mark.parametrize(
    "request_bytes",
    [b"GET /" + EXCESS, HEAD + b"X: " + EXCESS, HEAD + b"X: " + EXCESS + b"\r\n\r\n"],
    ids=len,
)
def test_oversized_head_is_refused(request_bytes):
    assert b"exceed 65536 bytes" in asyncio.run(exchange(request_bytes))


@pytest.mark.parametrize("request_bytes", [b"", HEAD, HEAD + b"\r\n" + HEAD])
def test_unfinished_head_times_out(request_bytes, monkeypatch):
    monkeypatch.setattr("spectrum_watch.gateway.connection.HEAD_TIMEOUT_S", 0.2)
    response = asyncio.run(exchange(request_bytes))
    assert response.count(b"200 OK") == request_bytes.count(b"\r\n\r\n")


def test_pipelined_requests_are_all_answered():
    request_bytes = (HEAD + b"\r\n") * 3000 + HEAD + b"Connection: close\r\n\r\n"
    assert asyncio.run(exchange(request_bytes)).count(b"200 OK") == 3001


def test_pipelined_requests_are_read_no_faster_than_they_are_answered():
    async def run_test():
        connection = connect_mock_transport(echo_body)
        connection.data_received((HEAD + b"\r\n") * 3000)
        while connection.server_state.total_requests < 2000:
            assert len(connection.pipeline) <= PARSE_BYTES // len(HEAD)
            connection.transport.resume_reading.assert_not_called()
            await asyncio.sleep(0)

    asyncio.run(run_test())


def test_first_request_of_a_pipeline_learns_of_the_disconnection():
    messages = []

    async def receive_twice(scope, receive, send):
        messages.extend([await receive(), await receive()])

    async def run_test():
        connection = connect_mock_transport(receive_twice)
        connection.data_received((HEAD + b"\r\n") * 2)
        await asyncio.sleep(0)
        connection.connection_lost(None)
        await asyncio.wait_for(asyncio.gather(*connection.tasks), 5)

    asyncio.run(run_test())
    assert messages[-1] == {"type": "http.disconnect"}


@pytest.mark.parametrize(
    "body",
    [b"Content-Length: 4\r\n\r\nbody", b"Transfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n"],
)
def test_request_that_offers_an_upgrade_keeps_its_body(body):
    head = b"PUT / HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n"
    response = asyncio.run(exchange(head + body + HEAD + b"Connection: close\r\n\r\n"))
    assert b"\r\n\r\nbodyHTTP/1.1 200 OK" in response


def test_request_that_offers_an_upgrade_and_closes_is_answered_despite_further_data():
    head = HEAD + b"Connection: Upgrade, close\r\nUpgrade: h2c\r\n\r\n"
    response = asyncio.run(exchange(head + HEAD + b"\r\n"))
    assert response.startswith(b"HTTP/1.1 200 OK")
    assert response.count(b"HTTP/1.1") == 1


def test_disconnection_is_seen_before_the_request_is_read():
    server_socket, client_socket = socket.socketpair()
    transport = Mock(is_closing=bool, get_extra_info=lambda _: server_socket)
    with server_socket:
        with client_socket:
            client_socket.sendall(HEAD)
            assert not is_disconnected(Mock(disconnected=False, transport=transport))
        assert is_disconnected(Mock(disconnected=False, transport=transport))


def create_anonymous_context(protocol):
    context = ssl.SSLContext(protocol)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers("AECDH:@SECLEVEL=0")
    return context


def test_tls_shutdown_waits_for_a_slow_reader_but_not_for_an_idle_one(monkeypatch):
    """The client outwaits the default shutdown timeout, and never ends its TLS session."""
    monkeypatch.setattr("asyncio.constants.SSL_SHUTDOWN_TIMEOUT", 0.001)
    monkeypatch.setattr("spectrum_watch.gateway.connection.SHUTDOWN_CHECK_INTERVAL_S", 0.01)
    body = bytes(1 << 24)

    async def download_body():
        connection = create_connection(PlainTextResponse(body))
        with socket.create_server(("127.0.0.1", 0)) as server:
            client = socket.create_connection(server.getsockname(), timeout=30)
            accepted, _ = server.accept()
        wrap_socket = create_anonymous_context(ssl.PROTOCOL_TLS_CLIENT).wrap_socket
        client, _ = await asyncio.gather(
            asyncio.to_thread(wrap_socket, client),
            attach_protocol(
                accepted, connection, create_anonymous_context(ssl.PROTOCOL_TLS_SERVER)
            ),
        )
        with client, client.makefile("rb") as file:
            client.sendall(HEAD + b"Connection: close\r\n\r\n")
            await asyncio.sleep(0.2)
            response = await asyncio.to_thread(file.read)
            async with asyncio.timeout(30):
                while connection in connection.connections:
                    await asyncio.sleep(0.01)
        return len(response.partition(b"\r\n\r\n")[2])

    assert asyncio.run(download_body()) == len(body)


def test_closed_connection_releases_its_transport_without_a_collection():
    """A TLS transport keeps a buffer as large as its largest response."""

    async def is_transport_released():
        connection = create_connection(PlainTextResponse("body"))
        server_socket, client_socket = socket.socketpair()
        with client_socket:
            await attach_protocol(server_socket, connection, None)
            client_socket.sendall(HEAD + b"\r\n")
            await asyncio.to_thread(client_socket.recv, 1024)
        reference, connections = weakref.ref(connection.flow), connection.connections
        del connection
        async with asyncio.timeout(30):
            while connections:
                await asyncio.sleep(0.01)
        await asyncio.sleep(0)
        return reference() is None

    gc.disable()
    try:
        assert asyncio.run(is_transport_released())
    finally:
        gc.enable()
