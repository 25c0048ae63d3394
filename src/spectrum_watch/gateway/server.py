"""Runs a gateway: one event loop for the holders' links and HTTP, and workers for the rest."""

import gc
import logging
import signal
import socket
import ssl

import uvicorn
import uvloop

from spectrum_watch.configuration import Cluster, Endpoint, NodeId
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.application import create_application
from spectrum_watch.gateway.connection import HttpConnection
from spectrum_watch.gateway.gateway import Gateway

STALLED_CLIENT_TIMEOUT_MS = 60_000

logger = logging.getLogger(__name__)


class _HttpServer(uvicorn.Server):
    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        """Drop the connections first: streams never finish, and their clients resume elsewhere."""
        for connection in list(self.server_state.connections):
            connection.transport.abort()
        await super().shutdown(sockets)


def run_gateway(cluster: Cluster, node: NodeId) -> None:
    """Serve until SIGTERM or SIGINT."""
    with _listen(cluster.configuration.get_endpoint(node)) as listener:
        uvloop.run(_serve(cluster, node, listener))


async def _serve(cluster: Cluster, node: NodeId, listener: socket.socket) -> None:
    gateway = Gateway(cluster, node)
    if not cluster.read_tokens("read") and not cluster.read_tokens("admin"):
        logger.warning("%s has no token, so only local reads work", cluster.get_token_path("read"))
    has_tls = cluster.configuration.tls
    settings = uvicorn.Config(
        create_application(gateway),
        http=HttpConnection,
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="error",
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_graceful_shutdown=1,
        ssl_certfile=cluster.get_certificate_path(node) if has_tls else None,
        ssl_version=ssl.PROTOCOL_TLS_SERVER,
    )
    server = _HttpServer(settings)
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, server.handle_exit)  # uvicorn raises the signal again at its end.
    gateway.start()
    gc.freeze()  # A full collection of the imported modules would pause the stream.
    try:
        await server.serve([listener])
    finally:
        gateway.stop()


def _listen(endpoint: Endpoint) -> socket.socket:
    try:
        family, *_, address = socket.getaddrinfo(endpoint.host, endpoint.port)[0]
        listener = socket.create_server(address, family=family, backlog=1024)
    except OSError as error:
        raise InputError(f"cannot listen on {endpoint.host}:{endpoint.port}: {error}") from None
    # Accepted sockets inherit this. It closes a client that has vanished or stopped reading.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, STALLED_CLIENT_TIMEOUT_MS)
    return listener
