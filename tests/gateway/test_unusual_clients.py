"""Clients that speak HTTP/1.0, or that leave before their answer."""

import asyncio
import gc
import json
import socket
import ssl
from contextlib import ExitStack, suppress
from functools import partial
from unittest.mock import Mock

import httpx
import pytest

from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.index_feed import IndexFeed
from spectrum_watch.gateway.listener import MAX_DIRECT_CLIENT_COUNT
from spectrum_watch.gateway.replay import ReplayCache
from tests.gateway.mock_cluster import ADMIN_TOKEN, FIRST_FRAME, MockCluster, wait_until


@pytest.fixture
def mock(tmp_path):
    with MockCluster(tmp_path) as mock:
        mock.log.append([3])
        mock.start_gateways(0)
        status_url = f"{mock.urls[0]}/v1/status"
        wait_until(lambda: httpx.get(status_url, trust_env=False).json()["last_indexed_frame"])
        yield mock


def open_connection(mock):
    return socket.create_connection(("127.0.0.1", httpx.URL(mock.urls[0]).port), 30)


def request_http_1_0(mock, path):
    """Return the response's file, after its head."""
    with open_connection(mock) as client:
        client.sendall(f"GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
        response = client.makefile("rb")
    assert response.readline().split()[1] == b"200"
    assert b"transfer-encoding" not in b"".join(iter(response.readline, b"\r\n"))
    return response


def test_http_1_0_export_is_the_file_itself(mock):
    with request_http_1_0(mock, "/v1/exports/csv") as response:
        expected = httpx.get(f"{mock.urls[0]}/v1/exports/csv", trust_env=False).content
        assert response.read() == expected


@pytest.mark.parametrize("other_count", [0, MAX_DIRECT_CLIENT_COUNT + 1], ids=["direct", "relayed"])
def test_http_1_0_stream_has_no_chunks_and_a_failure_resets_it(mock, other_count):
    with ExitStack() as stack:
        for _ in range(other_count):
            stack.enter_context(request_http_1_0(mock, "/v1/maps/stream"))
        path = f"/v1/maps/stream?from_frame={FIRST_FRAME}"
        response = stack.enter_context(request_http_1_0(mock, path))
        for frame in range(FIRST_FRAME, FIRST_FRAME + 3):
            if frame == mock.log.end_frame:
                mock.log.append([3])
            assert response.readline() == b"id: %d\n" % frame
            assert json.loads(response.readline().removeprefix(b"data: "))["frame"] == frame
            assert response.readline() == b"\n"
        mock.gateways[0].kill()
        with pytest.raises(ConnectionResetError):
            response.read()


def test_abandoned_upload_logs_no_traceback(tmp_path, capfd):
    with MockCluster(tmp_path) as mock:
        mock.start_gateways(0)
        with open_connection(mock) as client:
            client.sendall(
                f"POST /v1/roster HTTP/1.1\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n".encode()
                + b"Host: localhost\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n"
            )
            assert b"100 Continue" in client.recv(100)
        mock.gateways[0].terminate()
        mock.gateways[0].wait()
    assert "Traceback" not in capfd.readouterr().err


def test_handshake_that_ends_during_the_shutdown_gets_no_stream(tmp_path, capfd):
    headers = f"Host: localhost\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n"
    request = f"GET /v1/maps/stream HTTP/1.1\r\n{headers}\r\n".encode()
    with MockCluster(tmp_path, tls=True) as mock:
        mock.log.append([3])
        mock.start_gateways(0)
        context = ssl.create_default_context(cafile=mock.cluster.authority_path)
        start_tls = partial(context.wrap_socket, server_hostname="127.0.0.1")
        with open_connection(mock) as late_client, start_tls(open_connection(mock)) as subscriber:
            subscriber.sendall(request)
            assert subscriber.recv(4096).startswith(b"HTTP/1.1 200")
            mock.gateways[0].terminate()
            with suppress(OSError):
                while subscriber.recv(4096):  # The shutdown begins by aborting this connection.
                    pass
            response = b""
            with suppress(OSError), start_tls(late_client) as late_subscriber:
                late_subscriber.sendall(request)
                response = late_subscriber.recv(4096)
                mock.gateways[0].wait()
        mock.gateways[0].wait()
    assert response == b""
    assert "Traceback" not in capfd.readouterr().err


@pytest.mark.parametrize(
    "create_reader",
    [
        lambda job: anext(
            IndexFeed(Mock(end_frame=9, query=job), None, None).generate_events((0, 0))
        ),
        lambda job: ReplayCache(Mock(call=job), 0).read_chunk(0, 9),
    ],
    ids=["index_feed", "replay_cache"],
)
def test_shared_job_can_fail_after_its_subscribers_left(create_reader):
    async def abandon_job():
        reports, has_started, must_fail = [], asyncio.Event(), asyncio.Event()
        asyncio.get_running_loop().set_exception_handler(lambda _, item: reports.append(item))

        async def run_job(*_):
            has_started.set()
            await must_fail.wait()
            raise UnavailableError("no holder")

        reader = asyncio.ensure_future(create_reader(run_job))
        await has_started.wait()
        reader.cancel()
        await asyncio.wait([reader])
        del reader
        must_fail.set()
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})
        await asyncio.sleep(0)
        gc.collect()
        return reports

    assert not asyncio.run(abandon_job())
