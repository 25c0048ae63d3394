"""Creates non-blocking TCP sockets."""

import errno
import os
import socket

from spectrum_watch.configuration import Endpoint
from spectrum_watch.errors import InputError
from spectrum_watch.transport.resolver import Address, resolve_endpoint

_NOT_LOCAL = (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)


def open_listeners(endpoint: Endpoint, backlog: int) -> list[socket.socket]:
    """Listen on every address of `endpoint` that this host has. The name lookup blocks."""
    listeners: list[socket.socket] = []
    try:
        addresses = resolve_endpoint(endpoint)
        for count, (family, address) in enumerate(addresses, 1):
            try:
                listeners.append(socket.create_server(address, family=family, backlog=backlog))
                listeners[-1].setblocking(False)
            except OSError as error:
                if error.errno not in _NOT_LOCAL or (count == len(addresses) and not listeners):
                    raise
    except OSError as error:
        for listener in listeners:
            listener.close()
        raise InputError(f"cannot listen on {endpoint.url_authority}: {error}") from None
    return listeners


def start_connection(address: Address) -> socket.socket:
    """Return a socket that becomes writable once it has connected or failed."""
    connection = socket.socket(address.family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    if (code := connection.connect_ex(address.socket_address)) not in (0, errno.EINPROGRESS):
        connection.close()
        raise OSError(code, os.strerror(code))
    return connection


def check_connected(connection: socket.socket) -> None:
    """Raise `OSError` if the socket from `start_connection` has failed to connect."""
    if code := connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(code, os.strerror(code))


def configure_connection(connection: socket.socket) -> None:
    connection.setblocking(False)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
