"""Name resolution that never blocks the event loop."""

import math
import socket
import threading
from contextlib import suppress
from typing import Any, NamedTuple

from spectrum_watch.configuration import Endpoint

REFRESH_INTERVAL_S = 1.0


class Address(NamedTuple):
    family: socket.AddressFamily
    socket_address: tuple[Any, ...]


def resolve_endpoint(endpoint: Endpoint, flags: int = 0) -> list[Address]:
    """Return the distinct addresses of `endpoint` in order of preference, or raise `OSError`."""
    try:
        rows = socket.getaddrinfo(
            endpoint.host, endpoint.port, type=socket.SOCK_STREAM, flags=flags
        )
    except UnicodeError as error:
        raise OSError(f"invalid host name: {error}") from None
    return list(dict.fromkeys(Address(row[0], row[4]) for row in rows))


class Resolver:
    """Caches the addresses of one endpoint. Only a successful lookup replaces them."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self.addresses: list[Address] = []
        self.error = "the resolver has not answered"
        """Why `addresses` is empty."""
        self._refresh_time = -math.inf
        with suppress(OSError):  # A numeric address needs no lookup.
            self.addresses = resolve_endpoint(endpoint, socket.AI_NUMERICHOST)
            self._refresh_time = math.inf

    def refresh_addresses(self, now: float) -> None:
        """Start a lookup, unless one is running or started within `REFRESH_INTERVAL_S`."""
        if now >= self._refresh_time:
            self._refresh_time = math.inf
            # A daemon thread, because `getaddrinfo` cannot be cancelled and must not delay exit.
            threading.Thread(target=self._run_lookup, args=(now,), daemon=True).start()

    def _run_lookup(self, start_time: float) -> None:
        try:
            self.addresses = resolve_endpoint(self.endpoint)
        except OSError as error:
            self.error = f"cannot resolve the host name: {error}"
        self._refresh_time = start_time + REFRESH_INTERVAL_S
