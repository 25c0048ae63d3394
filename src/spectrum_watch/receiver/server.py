"""The receiver process: sockets on the main thread, `fdatasync` on a second one."""

import logging
import math
import os
import threading
import time
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.durability import sync_path
from spectrum_watch.receiver.express import ExpressPath, warm_up_express_path
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.receiver.storage import MATRIX_FILE, SEGMENT_FILES, Write
from spectrum_watch.transport.link import Link
from spectrum_watch.transport.server import Server

PREALLOCATED_BYTES = 1 << 15
MIN_EXPRESS_FRAME_COUNT = 4
RECENT_FRAME_COUNT = 16
RECONNECTION_INTERVAL_S = 2.0
"""Receivers that resume together spread their handshakes. See journal/tls-reconnection.md."""

logger = logging.getLogger(__name__)


class _Disk:
    """Performs group commits off the fusion path."""

    def __init__(self, directory: Path) -> None:
        self.requests: SimpleQueue[list[Write]] = SimpleQueue()
        self.results: list[tuple[list[Write], str | None]] = []
        self._directory = directory
        self._descriptors: dict[str, int] = {}
        self.files = self._read_files()
        threading.Thread(target=self._serve, daemon=True).start()

    def _read_files(self) -> dict[str, bytes]:
        """Return what is stored, after syncing it: a killed predecessor may not have."""
        files = {}
        for name in (MATRIX_FILE, *SEGMENT_FILES):
            if (path := self._directory / name).exists():
                os.fdatasync(self._open(name))
                files[name] = path.read_bytes()
        return files

    def _open(self, name: str) -> int:
        if name not in self._descriptors:
            (self._directory / name).open("ab").close()
            sync_path(self._directory)
            self._descriptors[name] = os.open(self._directory / name, os.O_WRONLY | os.O_DSYNC)
        return self._descriptors[name]

    def _preallocate(self, name: str) -> None:
        """Overwriting existing blocks spares a commit the file system's journal."""
        size = os.fstat(descriptor := self._open(name)).st_size
        if size < PREALLOCATED_BYTES:
            os.pwrite(descriptor, bytes(PREALLOCATED_BYTES - size), size)

    def _serve(self) -> None:
        for name in SEGMENT_FILES:
            with suppress(OSError):  # The first commit reports a full disk.
                self._preallocate(name)
        previous_error = None
        while True:
            writes, error = self.requests.get(), None
            try:
                for name, offset, data in writes:
                    while data:
                        size = os.pwrite(self._open(name), data, offset)
                        offset, data = offset + size, data[size:]
            except OSError as failure:
                error = failure.strerror or str(failure)
            self.results.append((writes, error))
            if error and error != previous_error:
                logger.error("stopped acknowledging: cannot write %s: %s", self._directory, error)
            elif previous_error and not error:
                logger.info("resumed acknowledging")
            previous_error = error


class _ReceiverServer(Server):
    """Reads the radio's link only when a request arrives, which halves the number of wake-ups."""

    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        configuration = cluster.configuration
        self._disk = _Disk(cluster.get_data_directory(node))
        self._receiver = Receiver(configuration, node.number, self._disk.files, time.time)
        self._express = ExpressPath(configuration.band.projection_count)
        self._frame_rate = 1000 / configuration.band.frame_period_ms
        self._disk.files.clear()
        self._woken_at = time.monotonic()
        aggregators = configuration.get_aggregators(node.number)
        super().__init__(cluster, node, self._receiver, dial=aggregators, listen=True)

    def step(self, timeout_s: float = 0) -> float:
        receiver = self._receiver
        aggregator = receiver.last_requester and self.peers.get(receiver.last_requester)
        radio = self.peers.get(receiver.radio)
        if aggregator and radio and self._run_express_path(aggregator, radio):
            timeout_s = 0
        return super().step(timeout_s)

    def finish_wait(self) -> float:
        """After a pause that cost TLS links, wait for this receiver's turn to reconnect."""
        now = time.monotonic()
        if (
            now - self._woken_at > self._link_timeout_s
            and self._configuration.tls
            and any(link.is_closed_by_peer() for link in self.peers.values())
        ):
            time.sleep(self._receiver.phase * RECONNECTION_INTERVAL_S)
            now = time.monotonic()
        self._woken_at = now
        return now

    def _run_express_path(self, aggregator: Link, radio: Link) -> bool:
        """Return whether it ran. It needs two idle links, and nothing else to do for a while.

        It does not stop for a commit in progress, whose acknowledgement waits for the next one.
        """
        ingest = self._receiver.ingest
        end_time = min(self._receiver.commit_time, self.maintenance_time)
        frame_count = math.ceil((end_time - time.monotonic()) * self._frame_rate) + 1
        if (
            frame_count < MIN_EXPRESS_FRAME_COUNT
            or ingest.pursuit is None
            or self._receiver.is_waiting_for_radio
            or self.has_pending_handshake
            or any(link.unsent or link.reader.buffer for link in (aggregator, radio))
            or not (recent := ingest.list_recent_measurements(RECENT_FRAME_COUNT))
        ):
            return False
        rest = self._express.run(
            aggregator.socket, radio.socket, ingest.pursuit, recent, frame_count
        )
        if not rest.request_bytes:
            os.sched_yield()  # Receivers that share this core have yet to answer the same tick.
        now = self.finish_wait()
        if rest.answer_count:
            aggregator.received_at = aggregator.sent_at = now
            aggregator.sent_messages += rest.answer_count
            aggregator.sent_bytes += rest.answer_bytes
        else:
            self._receiver.last_requester = None
        aggregator.unsent += rest.unsent_bytes
        self.serve_link(radio, now, rest.radio_bytes)  # First, or its frames would seem closed.
        ingest.saved_end_frame = max(ingest.saved_end_frame, rest.saved_end_frame)
        self.serve_link(aggregator, now, rest.request_bytes)
        return True

    def advance(self, now: float) -> float:
        receiver, peers = self._receiver, self.peers
        radio = peers.get(receiver.radio)
        if radio is not None and self.serve_link(radio, now) and not receiver.has_latest_frame():
            self.drain_link(radio, now)
        if self._disk.results:
            receiver.finish_commit(*self._disk.results.pop())
        deadline = receiver.advance(now)
        self.send_outbox(now)
        if receiver.writes:
            self._disk.requests.put(receiver.writes)
            receiver.writes = []
        if radio is not None and radio.is_deferred == receiver.is_waiting_for_radio:
            radio.is_deferred = not radio.is_deferred
            if receiver.radio in peers:
                self.update_interest(radio)
        return deadline


def run_receiver(cluster: Cluster, node: NodeId) -> None:
    warm_up_express_path()
    _ReceiverServer(cluster, node).run()
