"""Clients that a gateway hands over to relay processes."""

import os
import signal
import socket
import ssl
import struct
from contextlib import ExitStack
from itertools import islice
from pathlib import Path

import httpx
import msgspec
import pytest

from spectrum_watch.gateway.listener import CLIENTS_PER_RELAY, MAX_DIRECT_CLIENT_COUNT
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import (
    ADMIN_TOKEN,
    BAND,
    FIRST_FRAME,
    READ_TOKEN,
    MockCluster,
    wait_until,
)


class BusyGateway:
    """A gateway whose next client is relayed."""

    def __init__(self, stack, mock):
        self.mock, self._stack = mock, stack
        self.context = None
        if mock.cluster.configuration.tls:
            self.context = ssl.create_default_context(cafile=mock.cluster.authority_path)
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=0)
        options = {"trust_env": False, "timeout": 30, "verify": self.context or True}
        options["headers"] = {"authorization": f"Bearer {READ_TOKEN}"}
        self.client = httpx.Client(base_url=mock.urls[0], limits=limits, **options)
        stack.enter_context(self.client)
        self.direct_streams = [self.open_stream() for _ in range(MAX_DIRECT_CLIENT_COUNT)]

    def open_stream(self, query=""):
        response = self._stack.enter_context(self.client.stream("GET", f"/v1/maps/stream{query}"))
        return (int(line[4:]) for line in response.iter_lines() if line.startswith("id: "))

    def open_socket(self):
        url = self.client.base_url
        return self._stack.enter_context(socket.create_connection((url.host, url.port), 30))

    def send_request(self, head):
        connection = self.open_socket()
        if self.context:
            connection = self.context.wrap_socket(connection, server_hostname="127.0.0.1")
        connection.sendall(
            head + f"\r\nAuthorization: Bearer {READ_TOKEN}\r\nHost: localhost\r\n\r\n".encode()
        )
        return self._stack.enter_context(connection)

    def count_subscribers(self):
        return self.client.get("/v1/status").json()["subscriber_count"]

    def list_relay_pids(self):
        pid = self.mock.gateways[0].pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return [int(child) for child in children if is_relay(child)]


def is_relay(pid):
    try:
        return b"serve_clients" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


@pytest.fixture(params=[False, True], ids=["http", "https"])
def gateway(request, tmp_path):
    band = msgspec.structs.replace(BAND, channel_count=4096)
    with MockCluster(tmp_path, band=band, tls=request.param) as mock, ExitStack() as stack:
        mock.log.append(status=Status.INSUFFICIENT, frame_count=10**8)
        mock.start_gateways(0)
        yield BusyGateway(stack, mock)


def test_every_stream_gets_every_map(gateway):
    streams = [gateway.open_stream() for _ in range(CLIENTS_PER_RELAY + 1)]
    assert len(gateway.list_relay_pids()) == 2
    frames = [gateway.mock.log.append([3]).frame for _ in range(20)]
    for stream in streams + gateway.direct_streams:
        assert list(islice(stream, len(frames))) == frames


def test_streams_that_stop_reading_resume_exactly(gateway):
    """The maps exceed the socket buffers."""
    replaying = gateway.open_stream("?from_frame=0")
    idle, reading = gateway.open_stream(), gateway.open_stream()
    frames = []
    for _ in range(250):
        frames.append(gateway.mock.log.append(range(4000)).frame)
        assert next(reading) == frames[-1]
    assert list(islice(idle, len(frames))) == frames
    assert list(islice(replaying, 60_000)) == list(range(FIRST_FRAME, FIRST_FRAME + 60_000))


def test_requests_are_authorized_and_complete(gateway):
    client = gateway.client
    assert (
        client.get("/v1/status", headers={"host": "example.org", "authorization": ""}).status_code
        == 401
    )
    wait_until(lambda: client.get("/v1/status").json()["last_indexed_frame"])
    export = client.get(f"/v1/exports/csv?to_frame={FIRST_FRAME + 20_000}")
    assert len(export.text.splitlines()) == 20_001
    rows = "".join(f"L{number},{'x' * 200},1,2\n" for number in range(10_000))
    headers = {"authorization": f"Bearer {ADMIN_TOKEN}"}
    body = "id,holder,low (MHz),high (MHz)\n" + rows
    response = client.put("/v1/licences?dry_run=1", content=body, headers=headers)
    assert response.json()["licence_count"] == 10_000


def test_failing_clients_leave_the_relay_running(gateway):
    stream = gateway.open_stream()
    for _ in range(20):
        gateway.open_socket().sendall(b"neither TLS nor HTTP\r\n\r\n")
        with gateway.send_request(b"GET /v1/maps/stream?from_frame=0 HTTP/1.1") as connection:
            assert connection.recv(12) == b"HTTP/1.1 200"
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        assert gateway.mock.log.append([3]).frame == next(stream)
    wait_until(lambda: gateway.count_subscribers() == MAX_DIRECT_CLIENT_COUNT + 1)


def test_relay_is_replaced_and_ends_with_its_gateway(gateway):
    stream = gateway.open_stream()
    os.kill(*gateway.list_relay_pids(), signal.SIGKILL)
    with pytest.raises(httpx.TransportError):
        next(stream)
    wait_until(lambda: not gateway.list_relay_pids())
    assert gateway.mock.log.append([3]).frame == next(gateway.direct_streams[0])
    wait_until(lambda: gateway.count_subscribers() == MAX_DIRECT_CLIENT_COUNT)
    gateway.open_stream()
    (pid,) = gateway.list_relay_pids()
    gateway.mock.gateways[0].terminate()
    assert gateway.mock.gateways[0].wait(30) == 0
    wait_until(lambda: not is_relay(pid))


@pytest.mark.parametrize("gateway", [False], indirect=True)
def test_frozen_relay_is_replaced(gateway):
    stream = gateway.open_stream()
    os.kill(*gateway.list_relay_pids(), signal.SIGSTOP)
    with pytest.raises(httpx.RemoteProtocolError):
        next(stream)
    stream = gateway.open_stream()
    assert gateway.mock.log.append([3]).frame == next(stream)
