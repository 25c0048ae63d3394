"""Runs a `StateMachine` on real sockets: dials, accepts, authenticates and detects dead links.

One step reads every ready link, calls `advance` once, and writes the outbox, so a node that falls
behind handles larger batches. A peer's error closes only that peer's link.
"""

import logging
import secrets
import select
import signal
import socket
import ssl
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol import session
from spectrum_watch.protocol.framing import HEARTBEAT, Message, encode_message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.session import Goodbye, Hello, PeerRefusedError
from spectrum_watch.transport import tls
from spectrum_watch.transport.link import WOULD_BLOCK, Link

MIN_REDIAL_DELAY_S = 0.02
MAX_REDIAL_DELAY_S = 0.15
REFUSED_REDIAL_DELAY_S = 0.5
READ_BYTES = 1 << 16
MAX_EVENT_COUNT = 256
MAX_HANDSHAKE_COUNT = 1024
MAX_DRAIN_READ_COUNT = 256
HANDSHAKE_TIMEOUT_S = 10.0
WARNING_INTERVAL_S = 5.0

Event = tuple[int, int]
"""A descriptor and its epoll mask."""

logger = logging.getLogger(__name__)


class Server:
    def __init__(
        self,
        cluster: Cluster,
        node: NodeId,
        machine: StateMachine,
        *,
        dial: Iterable[NodeId] = (),
        listen: bool = False,
    ) -> None:
        self.machine = machine
        self.peers: dict[NodeId, Link] = {}
        self.last_refusal: str | None = None
        self._configuration = configuration = cluster.configuration
        self._hello = Hello(
            session.PROTOCOL_VERSION, configuration.cluster_id, *node, secrets.randbits(63)
        )
        self._link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._epoll = select.epoll()
        self._links: dict[int, Link] = {}
        self._dial_times = dict.fromkeys(dial, 0.0)
        self._redial_delays = dict.fromkeys(self._dial_times, MIN_REDIAL_DELAY_S)
        self.maintenance_time = self._maintained_at = self._warned_at = time.monotonic()
        self._warned_at -= WARNING_INTERVAL_S
        self._traffic: Counter[str] = Counter()
        self._client_context = self._server_context = None
        if configuration.tls:
            paths = cluster.authority_path, cluster.get_certificate_path(node)
            self._client_context = tls.create_context(*paths, server=False)
            self._server_context = tls.create_context(*paths, server=True) if listen else None
        self._listener = self._listen(node) if listen else None

    @property
    def has_pending_handshake(self) -> bool:
        return len(self._links) > len(self.peers)

    def fileno(self) -> int:
        """Return a descriptor that is readable when `step` has work, for another event loop."""
        return self._epoll.fileno()

    def run(self) -> None:
        """Serve until SIGTERM or SIGINT."""
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        deadline = 0.0
        try:
            while True:
                timeout_s = deadline - time.monotonic()
                deadline = self.step(timeout_s if timeout_s > 0 else 0)
        except KeyboardInterrupt:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for link in self._links.values():
            self._record_traffic(link)
        fields = {"traffic": self._traffic, "counters": self.machine.counters}
        logger.debug("stopped", extra={"fields": fields})

    def close(self) -> None:
        for link in self._links.values():
            link.socket.close()
        if self._listener is not None:
            self._listener.close()
        self._epoll.close()

    def step(self, timeout_s: float = 0) -> float:
        """Handle one batch of events, and return the latest time for the next step."""
        events = self._epoll.poll(timeout_s, MAX_EVENT_COUNT)
        now = self.finish_wait()
        if events and self._configuration.tls:
            self._serve_tls_events(events, now)
        else:
            self._serve_events(events, now)
        # Running a little early lets maintenance share a wake-up with a timer of equal period.
        if now >= self.maintenance_time or now >= self._maintained_at + self._link_timeout_s / 5:
            self._maintain_links(now)
        deadline = self.advance(now)
        return deadline if deadline < self.maintenance_time else self.maintenance_time

    def finish_wait(self) -> float:
        """Return the time. It is called after each wait for data, before any is handled."""
        return time.monotonic()

    def advance(self, now: float) -> float:
        deadline = self.machine.advance(now)
        self.send_outbox(now)
        return deadline

    def serve_link(self, link: Link, now: float, data: bytes = b"") -> bool:
        """Write and read `link` once, and return whether it may have more to read.

        `data` replaces the read, for a caller that has read the socket itself.
        """
        try:
            if link.unsent:
                link.flush()
                self.update_interest(link)
                if link.unsent and not link.waits_for_write:
                    return False  # If a read finished the handshake, no event would send `Hello`.
            if not (data := data or link.socket.recv(READ_BYTES)):  # With TLS, one record.
                raise ConnectionResetError("closed by the peer")
            link.received_at = now
            while messages := link.reader.read_messages(data):
                for message in messages:
                    if type(message) is Goodbye:
                        raise PeerRefusedError(f"refused by the peer: {message.reason}")
                    if link.peer is not None:
                        self.machine.handle_message(link.peer, message, now)
                    elif type(message) is Hello:
                        self._open(link, message, now)
                if not link.reader.buffer:
                    break
                data = b""  # A `Hello` comes alone, because it decides how the rest is decoded.
        except WOULD_BLOCK:
            return False
        except (OSError, ProtocolError) as error:
            self._close(link, error, now)
            return False
        return True

    def drain_link(self, link: Link, now: float) -> None:
        """Serve `link` until it has nothing to read, within a bound that stops a flood."""
        for _ in range(MAX_DRAIN_READ_COUNT):
            if not self.serve_link(link, now):
                break

    def update_interest(self, link: Link) -> None:
        mask = select.EPOLLRDHUP if link.is_deferred else select.EPOLLIN
        if link.unsent and link.waits_for_write:
            mask |= select.EPOLLOUT
        if mask != link.event_mask:
            link.event_mask = mask
            self._epoll.modify(link.descriptor, mask)

    def send_outbox(self, now: float) -> None:
        previous, data = None, b""
        outbox = self.machine.outbox
        for index, (peer, message) in enumerate(outbox, 1):  # Closing a link may append.
            link = self.peers.get(peer)
            if link is not None:
                if message is not previous:  # A broadcast is encoded once.
                    previous, data = message, encode_message(message)
                if index < len(outbox) and outbox[index][0] == peer:
                    link.queue(data)  # A burst, such as a radio's resends, takes one system call.
                else:
                    self._send(link, data, now)
        outbox.clear()

    def _serve_events(self, events: Iterable[Event], now: float) -> None:
        for descriptor, _ in events:
            if (link := self._links.get(descriptor)) is not None:
                self.serve_link(link, now)
            elif self._listener is not None and descriptor == self._listener.fileno():
                self._accept(self._listener, now)

    def _serve_tls_events(self, events: Iterable[Event], now: float) -> None:
        """Serve one handshake, which takes milliseconds, and the whole backlog of open links."""
        ready, opening = set(), []
        for event in events:
            if (link := self._links.get(event[0])) is not None and link.peer is not None:
                ready.add(event)
            else:
                opening.append(event)
        if opening:  # At random, so that no stranger or flood of connections starves the rest.
            self._serve_events([secrets.choice(opening)], now)
        for _ in range(MAX_DRAIN_READ_COUNT):  # A TLS read returns one record.
            if not ready:
                break
            self._serve_events(ready, now)
            ready.intersection_update(self._epoll.poll(0, MAX_EVENT_COUNT))

    def _send(self, link: Link, data: bytes, now: float) -> None:
        try:
            link.send(data, now)
            if link.unsent:
                self.update_interest(link)
        except OSError as error:
            self._close(link, error, now)

    def _listen(self, node: NodeId) -> socket.socket:
        endpoint = self._configuration.get_endpoint(node)
        try:
            family, *_, address = socket.getaddrinfo(endpoint.host, endpoint.port)[0]
            listener = socket.create_server(address, family=family, backlog=MAX_HANDSHAKE_COUNT)
        except OSError as error:
            raise InputError(f"cannot listen on {endpoint.host}:{endpoint.port}: {error}") from None
        listener.setblocking(False)
        self._epoll.register(listener, select.EPOLLIN)
        return listener

    def _accept(self, listener: socket.socket, now: float) -> None:
        with suppress(OSError):
            connection, _ = listener.accept()
            connection.setblocking(False)
            if len(self._links) - len(self.peers) >= MAX_HANDSHAKE_COUNT:
                oldest = next(link for link in self._links.values() if link.peer is None)
                self._close(oldest, ProtocolError("too many pending handshakes"), now)
            if self._server_context is not None:
                connection = self._server_context.wrap_socket(
                    connection, server_side=True, do_handshake_on_connect=False
                )
            self._register(Link(connection, now))

    def _dial(self, peer: NodeId, now: float) -> None:
        try:
            endpoint = self._configuration.get_endpoint(peer)
            link = Link.dial(peer, endpoint, self._client_context, now)
        except OSError:
            self._schedule_dial(peer, now)
        else:
            self._register(link)
            link.queue(encode_message(self._hello))
            self.update_interest(link)

    def _schedule_dial(self, peer: NodeId, now: float) -> None:
        delay = self._redial_delays[peer]
        self._redial_delays[peer] = min(1.5 * delay, MAX_REDIAL_DELAY_S)
        self._dial_times[peer] = now + delay
        self.maintenance_time = min(self.maintenance_time, now + delay)

    def _register(self, link: Link) -> None:
        link.event_mask = select.EPOLLIN
        self._links[link.descriptor] = link
        self._epoll.register(link.descriptor, link.event_mask)

    def _open(self, link: Link, hello: Hello, now: float) -> None:
        required_name = str(link.dialed) if link.dialed else None
        if isinstance(link.socket, ssl.SSLSocket):
            required_name = tls.get_peer_name(link.socket)
        peer = session.accept_hello(link.reader, hello, self._hello, required_name)
        if link.dialed is None and peer in self._redial_delays:
            raise ProtocolError(f"{peer} must accept this link, not open it")
        if (existing := self.peers.get(peer)) and existing.peer_instance != hello.instance:
            self.drain_link(existing, now)  # A restarted peer's old link ends unread.
        if existing := self.peers.get(peer):
            if existing.peer_instance != hello.instance:
                self.machine.counters["duplicate_identities"] += 1
                raise ProtocolError(f"another process is connected as {peer}")
            self._close(existing, ConnectionResetError("replaced by a new link"), now)
        if link.dialed is None:
            link.send(encode_message(self._hello), now)
        else:
            self._redial_delays[peer] = MIN_REDIAL_DELAY_S
        link.peer, link.peer_instance = peer, hello.instance
        self.peers[peer] = link
        self.machine.handle_connect(peer, now)

    def _close(self, link: Link, error: Exception, now: float) -> None:
        if isinstance(error, ProtocolError | ssl.SSLError) and not isinstance(
            error, ssl.SSLEOFError
        ):
            self._report_refusal(link, error, now)
        self._record_traffic(link)
        del self._links[link.descriptor]
        self._epoll.unregister(link.descriptor)
        link.socket.close()
        if link.dialed is not None:
            self._schedule_dial(link.dialed, now)
        if link.peer is not None:
            logger.debug("lost %s: %s", link.peer, error)
            del self.peers[link.peer]
            self.machine.handle_disconnect(link.peer, now)
            self.maintenance_time = now  # Step again at once: the machine may have work.

    def _report_refusal(self, link: Link, error: Exception, now: float) -> None:
        self.machine.counters["refused_connections"] += 1
        self.last_refusal = str(error)
        if link.dialed is not None:
            self._redial_delays[link.dialed] = REFUSED_REDIAL_DELAY_S
        if now - self._warned_at >= WARNING_INTERVAL_S:
            self._warned_at = now
            logger.warning("closed link to %s: %s", link.peer or link.dialed or "a peer", error)
        if not isinstance(error, PeerRefusedError):
            goodbye: Message = Goodbye(str(error)[:512])
            with suppress(OSError):
                link.send(encode_message(goodbye), now)

    def _maintain_links(self, now: float) -> None:
        """Dial, send heartbeats, and close links that have been silent for the timeout."""
        interval = self._link_timeout_s / 4
        was_paused = now - self._maintained_at > 2 * interval  # Then silence proves nothing.
        self._maintained_at, self.maintenance_time = now, now + 1.2 * interval
        for link in list(self._links.values()):
            # A peer that is unreachable must be redialed soon; one that is busy gets longer.
            is_handshaking = link.peer is None and not link.is_connecting
            timeout = HANDSHAKE_TIMEOUT_S if is_handshaking else self._link_timeout_s
            if now - link.received_at > timeout and not was_paused:
                self.machine.counters["link_timeouts"] += 1
                self._close(link, TimeoutError(f"silent for {timeout} s"), now)
            elif link.peer is not None and now - link.sent_at >= interval / 2:
                self._send(link, HEARTBEAT, now)
        for peer, dial_time in list(self._dial_times.items()):
            if now >= dial_time:
                del self._dial_times[peer]
                self._dial(peer, now)
            else:
                self.maintenance_time = min(self.maintenance_time, dial_time)

    def _record_traffic(self, link: Link) -> None:
        if link.peer is not None:
            self._traffic[f"bytes_to_{link.peer.role}"] += link.sent_bytes
            self._traffic[f"messages_to_{link.peer.role}"] += link.sent_messages
