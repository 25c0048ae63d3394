"""The receiver process: sockets on the main thread, `fdatasync` on a second one."""

import logging
import os
import select
import threading
import time
from pathlib import Path
from queue import SimpleQueue

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.protocol.link import Link
from spectrum_watch.protocol.server import Server
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.receiver.storage import MATRIX_FILE, SEGMENT_FILES, Write

logger = logging.getLogger(__name__)


class _Disk:
    """Performs group commits off the fusion path."""

    def __init__(self, directory: Path) -> None:
        self.requests: SimpleQueue[list[Write]] = SimpleQueue()
        self.results: list[tuple[list[Write], str | None]] = []
        self._directory = directory
        self._descriptors: dict[str, int] = {}
        threading.Thread(target=self._serve, daemon=True).start()

    def read_files(self) -> dict[str, bytes]:
        """Return what is stored, after syncing it: a killed predecessor may not have."""
        files = {}
        for name in (MATRIX_FILE, *SEGMENT_FILES):
            if (path := self._directory / name).exists():
                os.fdatasync(self._open(name))
                files[name] = path.read_bytes()
        return files

    def _open(self, name: str) -> int:
        if name not in self._descriptors:
            with (self._directory / name).open("ab"):
                directory = os.open(self._directory, os.O_RDONLY)
            try:
                os.fsync(directory)
            finally:
                os.close(directory)
            self._descriptors[name] = os.open(self._directory / name, os.O_WRONLY | os.O_DSYNC)
        return self._descriptors[name]

    def _serve(self) -> None:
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
    """Reads the radio's link when a request arrives, which halves the number of wake-ups."""

    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        configuration = cluster.configuration
        self._disk = _Disk(cluster.get_data_directory(node))
        self._receiver = Receiver(configuration, node.number, self._disk.read_files(), time.time)
        aggregators = configuration.get_aggregators(node.number)
        super().__init__(cluster, node, self._receiver, dial=aggregators, listen=True)

    def handle_events(self, events: list[tuple[int, int]], now: float) -> None:
        super().handle_events(events, now)
        if radio := self.peers.get(self._receiver.radio):
            self.drain_link(radio, now)
        if self._disk.results:
            self._receiver.finish_commit(*self._disk.results.pop())

    def step(self, timeout_s: float = 0) -> float:
        deadline = super().step(timeout_s)
        receiver = self._receiver
        if radio := self.peers.get(receiver.radio):
            self.update_interest(radio)
        if receiver.writes:
            self._disk.requests.put(receiver.writes)
            receiver.writes = []
        return deadline

    def get_read_interest(self, link: Link) -> int:
        receiver = self._receiver
        if link.peer == receiver.radio and not (
            receiver.is_waiting_for_radio or link.reader.buffer
        ):
            return select.EPOLLRDHUP
        return select.EPOLLIN


def run_receiver(cluster: Cluster, node: NodeId) -> None:
    _ReceiverServer(cluster, node).run()
