import asyncio

import httpx
import pytest
from msgspec import Struct

from spectrum_watch.errors import InputError
from spectrum_watch.gateway.webhook import _create_client, _post_incident


class Incident(Struct):
    id: str = "1-1"


@pytest.fixture(autouse=True)
def clear_proxy_exceptions(monkeypatch):
    monkeypatch.setenv("no_proxy", "")


async def post_to_local_server(response):
    """Return the failure, if any, of one request to a server that sends `response`."""

    async def answer_request(reader, writer):
        await reader.readuntil(b"}")
        writer.write(response)
        await reader.read()
        writer.close()

    async with await asyncio.start_server(answer_request, "127.0.0.1") as server:
        url = httpx.URL(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/secret")
        async with _create_client(url) as client:
            return await _post_incident(client, url, Incident())


@pytest.mark.parametrize(("name", "scheme"), [("http_proxy", "http"), ("all_proxy", "socks5")])
def test_loopback_webhook_uses_no_proxy(monkeypatch, name, scheme):
    async def run_test():
        async with await asyncio.start_server(
            lambda _, writer: writer.close(), "127.0.0.1"
        ) as proxy:
            monkeypatch.setenv(name, f"{scheme}://127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
            return await post_to_local_server(b"HTTP/1.1 204 No Content\r\n\r\n")

    assert asyncio.run(run_test()) is None


def test_unusable_proxy_is_named(monkeypatch):
    monkeypatch.setenv("all_proxy", "ftp://proxy.invalid")
    with pytest.raises(InputError, match="all_proxy"):
        _create_client(httpx.URL("https://hooks.invalid/"))


def test_success_needs_no_response_body():
    response = b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"
    assert asyncio.run(post_to_local_server(response)) is None
