"""Fetches the signed settings from a server to which this node has no link.

A node needs that if its own peers are all revoked and tell it nothing, or if it cannot verify them
because it has missed a new authority. The server is therefore not authenticated: it gets only a
`Hello`, nothing but its settings is read, and each of those is checked by its own signature.
"""

import logging
import math
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence

from spectrum_watch.configuration import Configuration, Endpoint, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol import session
from spectrum_watch.protocol.framing import HEARTBEAT, encode_message
from spectrum_watch.protocol.settings import SettingUpdate, SignedSetting
from spectrum_watch.transport.link import READ_BYTES

FETCH_INTERVAL_S = 5.0
FETCH_TIMEOUT_S = 10.0

logger = logging.getLogger(__name__)


class SettingFetcher:
    """Asks one server at a time, on a thread, which involves neither links nor the machine."""

    def __init__(
        self,
        create_hello: Callable[[Role], session.IngestHello],
        create_context: Callable[[], ssl.SSLContext] | None,
    ) -> None:
        self._create_hello, self._create_context = create_hello, create_context
        self._received: deque[SignedSetting] = deque(maxlen=session.MAX_DIGEST_COUNT)
        self._fetch_time = -math.inf
        self._fetch_count = 0

    def start_fetch(
        self, sources: Sequence[NodeId], configuration: Configuration, now: float
    ) -> None:
        """Ask the next of `sources`, if a fetch is due."""
        if sources and now >= self._fetch_time:
            source = sources[self._fetch_count % len(sources)]
            self._fetch_time, self._fetch_count = math.inf, self._fetch_count + 1
            arguments = source, configuration.get_endpoint(source), self._create_hello(source.role)
            threading.Thread(target=self._run_fetch, args=(*arguments, now), daemon=True).start()

    def take_settings(self) -> Iterator[SignedSetting]:
        """Yield the settings that have arrived. They are not verified."""
        while self._received:
            yield self._received.popleft()

    def _run_fetch(
        self, source: NodeId, endpoint: Endpoint, hello: session.IngestHello, start_time: float
    ) -> None:
        try:
            with self._connect(endpoint) as connection:
                connection.sendall(encode_message(hello))
                self._read_settings(connection, source, hello)
        except (OSError, ValueError, ProtocolError) as error:
            logger.debug("cannot fetch the settings from %s: %s", source, error)
        finally:
            self._fetch_time = start_time + FETCH_INTERVAL_S

    def _connect(self, endpoint: Endpoint) -> socket.socket:
        context = self._create_context() if self._create_context else None
        connection = socket.create_connection((endpoint.host, endpoint.port), FETCH_TIMEOUT_S)
        return context.wrap_socket(connection) if context else connection

    def _read_settings(
        self, connection: socket.socket, source: NodeId, hello: session.IngestHello
    ) -> None:
        """The settings precede all other messages, and the first heartbeat."""
        reader, deadline = session.create_reader(), time.monotonic() + FETCH_TIMEOUT_S
        while time.monotonic() < deadline and (data := connection.recv(READ_BYTES)):
            has_heartbeat = data.endswith(HEARTBEAT)
            while messages := reader.read_messages(data):
                data = b""
                for message in messages:
                    if type(message) is session.Hello:
                        session.accept_hello(reader, message, hello, str(source))
                    elif type(message) is SettingUpdate:
                        self._received.append(message.setting)
                    else:
                        return
            if has_heartbeat and not reader.buffer:
                return
