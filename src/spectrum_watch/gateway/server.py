"""Runs a gateway: one event loop for the holders' links and HTTP, and workers for the rest."""

import asyncio
import gc
import logging
import signal
import socket
from functools import partial

import uvicorn
import uvloop

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.gateway.application import create_application
from spectrum_watch.gateway.connection import HttpConnection
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.history.imported import Migration
from spectrum_watch.gateway.listener import Listener

logger = logging.getLogger(__name__)


class _ServerConnection(HttpConnection):
    def __init__(self, server: uvicorn.Server) -> None:
        super().__init__(server.config, server.server_state, {})
        self._server = server

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        if self._server.should_exit:  # A TLS handshake can end after `shutdown` aborts the others.
            transport.abort()


class _HttpServer(uvicorn.Server):
    def __init__(self, settings: uvicorn.Config, listener: Listener) -> None:
        super().__init__(settings)
        self._listener = listener

    async def main_loop(self) -> None:
        state = self.server_state
        create_protocol = partial(_ServerConnection, self)
        async with asyncio.TaskGroup() as tasks:
            accept_clients = self._listener.accept_forever(create_protocol, state.connections)
            acceptor = tasks.create_task(accept_clients)
            await super().main_loop()
            acceptor.cancel()

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        """Drop the connections first: streams never finish, and their clients resume elsewhere."""
        for connection in list(self.server_state.connections):
            connection.transport.abort()
        await super().shutdown(sockets)


def run_gateway(cluster: Cluster, node: NodeId, migration: Migration | None = None) -> None:
    """Serve until SIGTERM or SIGINT. Without `migration`, old records get this release's ids."""
    listener = Listener(cluster, node)
    with listener:
        uvloop.run(_serve(cluster, node, listener, migration))


async def _serve(
    cluster: Cluster, node: NodeId, listener: Listener, migration: Migration | None
) -> None:
    gateway = Gateway(cluster, node, migration)
    for problem in cluster.list_token_problems():
        logger.warning("%s", problem)
    if not gateway.tokens.list_valid_hashes():
        served = "no request works" if cluster.configuration.tls else "only local reads work"
        logger.warning("%s has no valid token, so %s", cluster.get_token_path("read"), served)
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
    )
    server = _HttpServer(settings, listener)
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, server.handle_exit)  # uvicorn raises the signal again at its end.
    gateway.start()
    gc.freeze()  # A full collection of the imported modules would pause the stream.
    try:
        await server.serve(sockets=[])
    finally:
        gateway.stop()
