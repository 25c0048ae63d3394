"""Runs a holder on its data directory."""

import logging
import math
import signal
import threading
import time
from collections.abc import Iterable
from contextlib import closing
from random import SystemRandom

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.holder.machine import Holder
from spectrum_watch.holder.store import (
    DATABASE_NAME,
    QUARANTINE_PREFIX,
    SqliteStore,
    StoreError,
    get_genesis,
)
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.session import Hello
from spectrum_watch.signatures import load_signer
from spectrum_watch.transport.link import Link
from spectrum_watch.transport.server import Server

logger = logging.getLogger(__name__)


class _HolderServer(Server):
    """Keeps its links open while the machine blocks in a slow write.

    It closes them for good once the signed lists give it another address: its successor may be
    running there, and without TLS no revocation keeps two holders with one id apart.
    """

    def __init__(self, cluster: Cluster, node: NodeId, machine: StateMachine) -> None:
        self._move_reason: str | None = None
        super().__init__(cluster, node, machine, dial=[Role.HOLDER], listen=True)
        self._endpoint = self.configuration.get_endpoint(node)
        self._heartbeat_interval_s = cluster.configuration.timing.link_timeout_ms / 4000
        self._lock = threading.Lock()
        self._blocked_at = math.inf
        """When the current `machine.advance` began. Only then may another thread use the links."""
        self._has_backlog = False
        self._is_closed = threading.Event()
        threading.Thread(target=self._run_heartbeats, daemon=True).start()

    def close(self) -> None:
        self._is_closed.set()
        super().close()

    def handle_setting(self, name: str, now: float) -> None:
        super().handle_setting(name, now)
        if (endpoint := self.configuration.get_endpoint(self._node)) != self._endpoint:
            self._move_reason = f"{self._node} has moved to {endpoint.url_authority}"
            logger.error("%s; stop this process", self._move_reason)
            for link in list(self.links.values()):
                self.close_link(link, ProtocolError(self._move_reason), now)

    def select_peers(self) -> Iterable[NodeId]:
        return () if self._move_reason else super().select_peers()

    def _open(self, link: Link, hello: Hello, now: float) -> None:
        if self._move_reason:
            raise ProtocolError(self._move_reason)
        super()._open(link, hello, now)

    def advance(self, now: float) -> float:
        if self._has_backlog:  # More may have arrived during the write than one read takes.
            for link in list(self.peers.values()):
                self.drain_link(link, now)
        self._blocked_at = now
        try:
            deadline = self.machine.advance(now)
        finally:
            with self._lock:
                self._blocked_at = math.inf
        self._has_backlog = time.monotonic() - now > self._heartbeat_interval_s
        self.send_outbox(now)
        return deadline

    def _run_heartbeats(self) -> None:
        while not self._is_closed.wait(self._heartbeat_interval_s / 2):
            with self._lock:
                if time.monotonic() - self._blocked_at > self._heartbeat_interval_s:
                    self.send_heartbeats()


def run_holder(cluster: Cluster, node: NodeId) -> None:
    """Serve until SIGTERM."""
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)  # A file size limit is one more full disk.
    configuration = cluster.configuration
    path = cluster.get_data_directory(node) / DATABASE_NAME
    # Holders write the same pages, so equal intervals would checkpoint all of them at once.
    checkpoint_pages = 256 + 37 * node.number
    signer = load_signer(cluster.get_certificate_path(node))
    if signer and signer.identity.holder_count != len(configuration.holders):
        signer = None
    try:
        with closing(SqliteStore(path, get_genesis(configuration), checkpoint_pages)) as store:
            machine = Holder(configuration, node, store, time.time, SystemRandom(), signer)
            machine.has_quarantined_database = any(path.parent.glob(f"{QUARANTINE_PREFIX}*"))
            _HolderServer(cluster, node, machine).run()
    except StoreError as error:
        raise InputError(f"cannot open {path}: {error}") from None
