"""Runs a `StateMachine` on real sockets: dials, accepts, authenticates and detects dead links.

One step reads every ready link, calls `advance` once, and writes the outbox, so a node that falls
behind handles larger batches. A peer's error closes only that peer's link.
"""

import logging
import math
import secrets
import select
import socket
import ssl
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol import session
from spectrum_watch.protocol.framing import HEARTBEAT, encode_message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.rotation import RotationProgress
from spectrum_watch.protocol.servers import ServerLists
from spectrum_watch.protocol.session import FixedKeyError, Goodbye, Hello, PeerRefusedError
from spectrum_watch.protocol.setting_set import SettingExchange
from spectrum_watch.protocol.settings import (
    SERVERS,
    TRUST,
    AuthorityReport,
    SettingUpdate,
    SignedSetting,
)
from spectrum_watch.transport import sockets, tls
from spectrum_watch.transport.dialer import Dialer
from spectrum_watch.transport.link import Link, TlsLink
from spectrum_watch.transport.link_timeout import LinkTimeout
from spectrum_watch.transport.process_clock import ProcessClock
from spectrum_watch.transport.setting_fetcher import SettingFetcher
from spectrum_watch.transport.settings import SettingStore
from spectrum_watch.transport.stop_signals import StopSignals

MAX_EVENT_COUNT = 256
MAX_HANDSHAKE_COUNT = 1024
LINKS_PER_HANDSHAKE = 16
MAX_DRAIN_READ_COUNT = 256
HANDSHAKE_TIMEOUT_S = 10.0
WARNING_INTERVAL_S = 5.0
REFUSAL_LIFETIME_S = 2.0
"""How long a refusal stays in `peer_refusals`. A running peer repeats it sooner."""

logger = logging.getLogger(__name__)


class Server:
    """`dial` has nodes, and roles whose every other node is dialed as their list changes."""

    def __init__(
        self,
        cluster: Cluster,
        node: NodeId,
        machine: StateMachine,
        *,
        dial: Iterable[NodeId | Role] = (),
        listen: bool = False,
    ) -> None:
        self.machine = machine
        self.peers: dict[NodeId, Link] = {}
        self.settings = SettingStore(cluster, node)
        self.rotation = RotationProgress(node)
        self._setting_exchange = SettingExchange(self.settings.in_force)
        self.configuration = configuration = cluster.configuration
        """It has the signed lists of servers, whereas `cluster` has those of the file."""
        self._cluster, self._node, self._dial_targets = cluster, node, tuple(dial)
        self.dialers: dict[NodeId, Dialer] = {}
        self.last_refusal: str | None = None
        self._refusal_times: dict[NodeId, float] = {}
        self._create_hello = partial(
            session.create_hello,
            configuration,
            node,
            secrets.randbits(63),
            settings=self.settings.in_force,
        )
        self._link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._process_clock = ProcessClock()
        self._link_timeout = LinkTimeout(self._link_timeout_s, self._process_clock.read_times(0.0))
        self._epoll = select.epoll()
        self.links: dict[int, Link] = {}
        self.maintenance_time = self._maintained_at = self._warned_at = time.monotonic()
        self._warned_at -= WARNING_INTERVAL_S
        self.traffic: Counter[str] = Counter()
        self._client_context = self._server_context = create_fetch_context = None
        if configuration.tls:
            paths = cluster.authority_path, cluster.get_certificate_path(node)
            self._client_context = tls.create_context(*paths, server=False)
            self._server_context = tls.create_context(*paths, server=True) if listen else None
            create_fetch_context = partial(tls.create_unverified_context, *paths)
            self._load_authorities()
        self._setting_fetcher = SettingFetcher(self._create_hello, create_fetch_context)
        self._load_server_lists()
        self._update_dialers(self.maintenance_time)
        self._listeners: dict[int, socket.socket] = {}
        if listen:
            endpoint = configuration.get_endpoint(node)
            for listener in sockets.open_listeners(endpoint, MAX_HANDSHAKE_COUNT):
                self._listeners[listener.fileno()] = listener
                self._epoll.register(listener, select.EPOLLIN)

    def fileno(self) -> int:
        """Return a descriptor that is readable when `step` has work, for another event loop."""
        return self._epoll.fileno()

    def run(self) -> None:
        """Serve until SIGTERM, SIGINT or SIGHUP."""
        signals, deadline = StopSignals(), 0.0
        self._epoll.register(signals.descriptor, select.EPOLLIN)
        while not signals.is_received:
            timeout_s = deadline - time.monotonic()
            deadline = self.step(timeout_s if timeout_s > 0 else 0)
        signals.ignore_sigterm()
        self.settings.close()
        for link in self.links.values():
            self._record_traffic(link)
        fields = {"traffic": self.traffic, "counters": self.machine.counters}
        logger.debug("stopped", extra={"fields": fields})

    def close(self) -> None:
        for link in self.links.values():
            link.socket.close()
        for listener in self._listeners.values():
            listener.close()
        self._epoll.close()
        self._process_clock.close()
        self.settings.close()

    def step(self, timeout_s: float = 0) -> float:
        """Handle one batch of events, and return the latest time for the next step."""
        events = self._epoll.poll(timeout_s, MAX_EVENT_COUNT)
        now = time.monotonic()
        if events:
            self.serve_events(events, now)
        # Running a little early lets maintenance share a wake-up with a timer of equal period.
        if now >= self.maintenance_time or now >= self._maintained_at + self._link_timeout_s / 5:
            self.maintain_links(now)
        deadline = self.advance(now)
        return deadline if deadline < self.maintenance_time else self.maintenance_time

    def serve_events(
        self, events: list[tuple[int, int]], now: float, batched_count: int = 0
    ) -> None:
        """A subclass has already served `batched_count` other links in this step."""
        opening = []
        for descriptor, _ in events:
            if (link := self.links.get(descriptor)) is not None and link.peer is not None:
                self.serve_link(link, now)
            elif link is not None or descriptor in self._listeners:  # Not closed in this step.
                opening.append(descriptor)
        # A handshake takes a millisecond, so their count is in proportion to the step's other work.
        # The choice is random so that a flood of unauthenticated connections starves no other.
        for _ in range(1 + (batched_count + len(events) - len(opening)) // LINKS_PER_HANDSHAKE):
            if not opening:
                break
            if (descriptor := secrets.choice(opening)) not in self._listeners:
                opening.remove(descriptor)
            if descriptor in self._listeners or descriptor in self.links:
                self._serve_handshake(descriptor, now)

    def advance(self, now: float) -> float:
        deadline = self.machine.advance(now)
        self.send_outbox(now)
        return deadline

    def handle_open(self, peer: NodeId, now: float) -> None:
        self.machine.handle_connect(peer, now)

    def handle_setting(self, name: str, now: float) -> None:
        """Act on a newer version of the signed setting `name`."""
        if name == SERVERS:
            self._load_server_lists()
            self.maintenance_time = now  # Its links close after the setting has been forwarded.
        elif name == TRUST:
            self._load_authorities()
            for peer, link in list(self.peers.items()):
                try:
                    self.rotation.set_peer(peer, self._check_certificate(link))
                except ProtocolError as error:
                    self.close_link(link, error, now)

    def apply_setting(self, setting: SignedSetting, now: float) -> None:
        """Act on `setting`, store it and forward it, unless it is old. Raise if not authentic."""
        if self.settings.add_setting(setting):
            logger.info("setting %s has version %d", setting.name, setting.version)
            self.settings.start_write()
            for peer in [peer for peer in self.peers if peer.role is Role.AGGREGATOR]:
                self._send_settings(peer, now)  # Even if it is revoked, for its receivers.
            self.handle_setting(setting.name, now)
            for peer in list(self.peers):
                self._send_settings(peer, now)

    def list_setting_sources(self, now: float) -> list[NodeId]:
        """Return the servers without a link that may have a setting which no link can bring."""
        return [peer for peer, dialer in self.dialers.items() if dialer.is_unverified]

    def _receive_setting(self, peer: NodeId | None, setting: SignedSetting, now: float) -> None:
        try:
            if peer in self.peers:
                self._setting_exchange.record_receipt(peer, setting)
            self.apply_setting(setting, now)
        except InputError as error:  # The link stays, since this machine's files may be outdated.
            self.machine.counters["refused_settings"] += 1
            self._log_warning(f"ignored a setting from {peer or 'a server'}: {error}", now)

    def _send_settings(self, peer: NodeId, now: float) -> None:
        if link := self.peers.get(peer):
            updates = self._setting_exchange.take_updates(peer)
            if updates:
                self.send_data(link, b"".join(map(encode_message, updates)), now, len(updates))

    def _load_server_lists(self) -> None:
        try:
            if lists := self.settings.get_value(SERVERS, ServerLists):
                self.configuration = lists.update_configuration(self._cluster.configuration)
                self.machine.handle_configuration(self.configuration)
        except InputError as error:
            logger.error("the signed lists of servers conflict with cluster.toml: %s", error)

    def select_peers(self) -> Iterable[NodeId]:
        """Return the nodes to dial now."""
        for target in self._dial_targets:
            nodes = self.configuration.list_nodes(target) if isinstance(target, Role) else [target]
            yield from (node for node in nodes if node != self._node)

    def _update_dialers(self, now: float) -> None:
        endpoints = {peer: self.configuration.get_endpoint(peer) for peer in self.select_peers()}
        for peer, dialer in list(self.dialers.items()):
            if endpoints.get(peer) != dialer.endpoint:
                for link in [link for link in self.links.values() if link.dialed == peer]:
                    self.close_link(link, ConnectionAbortedError("no longer a peer"), now)
                del self.dialers[peer]
                self._refusal_times[peer] = -math.inf
        for peer, endpoint in endpoints.items():
            if peer not in self.dialers:
                self.dialers[peer] = Dialer(peer, endpoint)

    def _load_authorities(self) -> None:
        for context in filter(None, (self._client_context, self._server_context)):
            for authority in self.settings.trust.authorities:
                context.load_verify_locations(cadata=authority)

    def _check_certificate(self, link: Link) -> bool:
        trust = self.settings.trust
        return isinstance(link, TlsLink) and tls.check_peer_certificate(link.tls, trust)

    def serve_link(self, link: Link, now: float) -> bool:
        """Write and read `link` once, and return whether it may have more to read."""
        try:
            if link.unsent:
                link.flush()
                self.update_interest(link)
            if not (data := link.read()):
                return False
        except OSError as error:
            self.close_link(link, error, now)
            return False
        link.received_at = now
        return self.deliver_data(link, data, now)

    def deliver_data(self, link: Link, data: bytes, now: float) -> bool:
        """Handle the messages that `data` completes, and return whether `link` is still open."""
        try:
            while messages := link.reader.read_messages(data):
                for message in messages:
                    if type(message) is Goodbye:
                        raise PeerRefusedError(f"refused by the peer: {message.reason}")
                    if link.peer is None:
                        if type(message) is Hello:
                            self._open(link, message, now)
                    elif type(message) is SettingUpdate:
                        self._receive_setting(link.peer, message.setting, now)
                        if self.links.get(link.descriptor) is not link:
                            return False
                    elif type(message) is AuthorityReport:
                        self.rotation.handle_report(link.peer, message)
                    else:
                        self.machine.handle_message(link.peer, message, now)
                if not link.reader.buffer:
                    break
                data = b""  # A `Hello` comes alone, because it decides how the rest is decoded.
        except (OSError, ProtocolError) as error:
            self.close_link(link, error, now)
            return False
        return True

    def drain_link(self, link: Link, now: float) -> None:
        """Serve `link` until it has nothing to read, within a bound that stops a flood."""
        for _ in range(MAX_DRAIN_READ_COUNT):
            if not self.serve_link(link, now):
                break

    def send_heartbeat(self, link: Link, now: float) -> None:
        self.send_data(link, HEARTBEAT, now)

    def send_heartbeats(self) -> None:
        """Keep every link open, without calling the machine. The next step handles any error."""
        for link in self.peers.values():
            with suppress(OSError):
                link.write(HEARTBEAT)
                self.update_interest(link)

    def update_interest(self, link: Link) -> None:
        mask = select.EPOLLRDHUP if link.is_deferred else select.EPOLLIN
        if link.unsent:
            mask |= select.EPOLLOUT
        if mask != link.event_mask:
            link.event_mask = mask
            self._epoll.modify(link.descriptor, mask)

    def send_outbox(self, now: float) -> None:
        outbox = self.machine.outbox
        if len(outbox) == 1:  # What a radio or a receiver has in nearly every step.
            peer, message = outbox.pop()
            if (link := self.peers.get(peer)) is not None:
                self.send_data(link, encode_message(message), now, 1)
        if not outbox:
            return
        previous, data, batch = None, b"", []
        for index, (peer, message) in enumerate(outbox, 1):  # Closing a link may append.
            link = self.peers.get(peer)
            if link is not None:
                if message is not previous:  # A broadcast is encoded once.
                    previous, data = message, encode_message(message)
                batch.append(data)  # Consecutive messages to one peer take one system call.
                if index == len(outbox) or outbox[index][0] != peer:
                    self.send_data(link, b"".join(batch), now, len(batch))
                    batch.clear()
        outbox.clear()

    def send_data(self, link: Link, data: bytes, now: float, message_count: int = 1) -> None:
        link.sent_at = now
        link.sent_bytes += len(data)
        link.sent_messages += message_count
        try:
            had_unsent = bool(link.unsent)
            link.write(data)
            if had_unsent or link.unsent:  # An event for an empty backlog would repeat forever.
                self.update_interest(link)
        except OSError as error:
            self.close_link(link, error, now)

    def _serve_handshake(self, descriptor: int, now: float) -> None:
        link = self.links.get(descriptor)
        if link is None:
            self._accept(self._listeners[descriptor], now)
        elif link.dialed is not None and link.is_connecting:
            try:
                sockets.check_connected(link.socket)  # Before OpenSSL generates a key.
            except OSError as error:
                self.close_link(link, error, now)
            else:
                link.is_connecting = False
                self.update_interest(link)
                self.send_data(link, encode_message(self._create_hello(link.dialed.role)), now)
        else:
            self.serve_link(link, now)
            if descriptor in self.links:  # A read during the TLS handshake also writes.
                self.update_interest(link)

    def _accept(self, listener: socket.socket, now: float) -> None:
        with suppress(OSError):
            connection, _ = listener.accept()
            if len(self.links) - len(self.peers) >= MAX_HANDSHAKE_COUNT:
                oldest = next(link for link in self.links.values() if link.peer is None)
                self.close_link(oldest, ProtocolError("too many pending handshakes"), now)
            self._add_link(connection, now, None)

    def _dial(self, dialer: Dialer, now: float) -> None:
        try:
            if address := dialer.start_attempt(now):
                self._add_link(sockets.start_connection(address), now, dialer.peer)
        except OSError as error:
            dialer.record_failure(error, now)

    def _add_link(self, connection: socket.socket, now: float, dialed: NodeId | None) -> None:
        if context := self._client_context if dialed else self._server_context:
            link: Link = TlsLink(connection, now, dialed, context)
        else:
            link = Link(connection, now, dialed)
        link.event_mask = select.EPOLLOUT if dialed else select.EPOLLIN
        self._epoll.register(link.descriptor, link.event_mask)
        self.links[link.descriptor] = link

    def _open(self, link: Link, hello: Hello, now: float) -> None:
        own_hello = self._create_hello(hello.role)
        peer = session.accept_hello(link.reader, hello, own_hello, link.get_required_name())
        is_rotated = self._check_certificate(link)
        if self.configuration.is_removed(peer):
            raise ProtocolError(f"{peer} was removed from the cluster")
        if link.dialed is None and peer in self.dialers and peer.role is not own_hello.role:
            raise ProtocolError(f"{peer} must accept this link, not open it")
        if (existing := self.peers.get(peer)) and existing.peer_instance != hello.instance:
            self.drain_link(existing, now)  # A restarted peer's old link ends unread.
        if existing := self.peers.get(peer):
            if existing.peer_instance != hello.instance:
                self.machine.counters["duplicate_identities"] += 1
                raise ProtocolError(f"another process is connected as {peer}")
            if link.dialed != existing.dialed and bool(link.dialed) == (
                own_hello.number < peer.number
            ):
                raise ConnectionResetError("the link that the higher id opened is kept")
            self.close_link(existing, ConnectionResetError("replaced by a new link"), now)
        if link.dialed is None:
            link.write(encode_message(own_hello))
        # Before any other message, so that a node with an empty disk learns who is revoked first.
        self._setting_exchange.add_peer(peer, hello.setting_digests)
        for update in self._setting_exchange.take_updates(peer):
            link.write(encode_message(update))
        self.rotation.set_peer(peer, is_rotated)
        if peer in self.dialers:
            self.dialers[peer].record_success()
        link.peer, link.peer_instance = peer, hello.instance
        self.peers[peer] = link
        self.machine.peer_versions[peer] = hello.package_version
        self.machine.peer_instances[peer] = hello.instance
        self.handle_open(peer, now)

    def close_link(self, link: Link, error: Exception, now: float) -> None:
        if self.links.get(link.descriptor) is not link:  # A setting on another link has closed it.
            return
        if is_refusal := isinstance(error, ProtocolError | ssl.SSLError):
            self._report_refusal(link, error, now)
        self._record_traffic(link)
        del self.links[link.descriptor]
        self._epoll.unregister(link.descriptor)
        link.socket.close()
        if link.dialed is not None:
            self.dialers[link.dialed].record_failure(
                error, now, was_open=link.peer is not None, is_refusal=is_refusal
            )
        if link.peer is not None:
            logger.debug("lost %s: %s", link.peer, error)
            del self.peers[link.peer], self.machine.peer_versions[link.peer]
            del self.machine.peer_instances[link.peer]
            self._setting_exchange.remove_peer(link.peer)
            self.rotation.remove_peer(link.peer)
            self.machine.handle_disconnect(link.peer, now)
        if link.peer or link.dialed:  # Step again at once: the machine or the dialer has work.
            self.maintenance_time = now

    def _report_refusal(self, link: Link, error: Exception, now: float) -> None:
        self.machine.counters["refused_connections"] += 1
        self.last_refusal = str(error)
        peer = error.peer if isinstance(error, FixedKeyError) else link.dialed
        if peer is not None and link.peer is None:
            self.machine.peer_refusals[peer], self._refusal_times[peer] = str(error), now
        self._log_warning(f"closed link to {link.peer or link.dialed or 'a peer'}: {error}", now)
        if not isinstance(error, PeerRefusedError):
            with suppress(OSError):
                link.write(encode_message(Goodbye(str(error)[:512])))

    def _log_warning(self, text: str, now: float) -> None:
        if now - self._warned_at >= WARNING_INTERVAL_S:
            self._warned_at = now
            logger.warning("%s", text)

    def maintain_links(self, now: float) -> None:
        """Dial, send heartbeats, and close links that have been silent for the timeout."""
        interval = self._link_timeout_s / 4
        was_paused = now - self._maintained_at > 2 * interval  # Then silence proves nothing.
        self._maintained_at, self.maintenance_time = now, now + 1.2 * interval
        times, round_trip_s = (
            self._process_clock.read_times(now),
            self.machine.get_peer_round_trip_s(),
        )
        timeout_s = self._link_timeout.compute_timeout_s(times, round_trip_s)
        for link in list(self.links.values()):
            # A peer that is unreachable must be redialed soon; one that is busy gets longer.
            is_handshaking = link.peer is None and not link.is_connecting
            timeout = max(HANDSHAKE_TIMEOUT_S * is_handshaking, timeout_s)
            if now - link.received_at > timeout and not was_paused:
                self.machine.counters["link_timeouts"] += 1
                self.close_link(link, TimeoutError(f"silent for {timeout:.1f} s"), now)
            elif link.peer is not None and self.configuration.is_removed(link.peer):
                self.close_link(link, ConnectionAbortedError("removed from the cluster"), now)
            elif link.peer is not None and now - link.sent_at >= interval / 2:
                self.send_heartbeat(link, now)
        self._update_dialers(now)
        for peer, refused_at in list(self._refusal_times.items()):
            if now - refused_at > REFUSAL_LIFETIME_S or peer in self.peers:
                del self._refusal_times[peer]
                self.machine.peer_refusals.pop(peer, None)
        for dialer in self.dialers.values():
            if dialer.peer in self.peers:
                continue
            if dialer.is_failing and dialer.peer not in self._refusal_times:
                self.machine.peer_refusals[dialer.peer] = str(dialer.describe_failure())
                self._refusal_times[dialer.peer] = now
            if now >= dialer.dial_time:
                self._dial(dialer, now)
            self.maintenance_time = min(self.maintenance_time, dialer.dial_time)
        for setting in self._setting_fetcher.take_settings():
            self._receive_setting(None, setting, now)
        self._setting_fetcher.start_fetch(self.list_setting_sources(now), self.configuration, now)
        self.settings.start_write()
        for peer, report in self.rotation.take_reports():
            self.send_data(self.peers[peer], encode_message(report), now)

    def _record_traffic(self, link: Link) -> None:
        if link.peer is not None:
            self.traffic[f"bytes_to_{link.peer.role}"] += link.sent_bytes
            self.traffic[f"messages_to_{link.peer.role}"] += link.sent_messages
