"""The receiver process: sockets on the main thread, `fdatasync` on a second one."""

import logging
import time
from pathlib import Path

import numpy as np

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.receiver.disk import Disk
from spectrum_watch.receiver.express import Express
from spectrum_watch.receiver.express_kernel import INTERRUPTED, add_task
from spectrum_watch.receiver.express_loop import (
    REQUEST_TIMEOUT_S,
    LinkState,
    Output,
    follow_requests,
)
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.receiver.measurement_log import LogReadError
from spectrum_watch.recovery.compilation import compile_kernels
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.transport.compiled_link import (
    BUFFER_BYTES,
    Bytes,
    Handle,
    create_error,
    get_handle,
)
from spectrum_watch.transport.link import Link
from spectrum_watch.transport.server import Server
from spectrum_watch.transport.sockets import set_blocking_reads

DISK_POLL_S = 0.025
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

logger = logging.getLogger(__name__)


class _ReceiverServer(Server):
    """Reads the radio's link only when a request arrives, which halves the number of wake-ups."""

    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        configuration = cluster.configuration
        self._disk = Disk(cluster.get_data_directory(node))
        self._receiver = Receiver(
            configuration,
            node.number,
            self._disk.files,
            time.time,
            BOOT_ID_PATH.read_text().strip(),
        )
        self._express_links: dict[Link, Handle] = {}
        """The aggregator's link and the radio's, while `Receiver.express` is set."""
        self._has_handles = True
        self._buffers = _create_buffers()
        self._deadline = 0.0
        aggregators = configuration.get_aggregators(node.number)
        super().__init__(cluster, node, self._receiver, dial=aggregators, listen=True)

    def deliver_data(self, link: Link, data: bytes, now: float) -> bool:
        # After a pause within a step, `now` precedes the arrival of `data`.
        return super().deliver_data(link, data, self._read_clocks())

    def _read_clocks(self) -> float:
        """Return the monotonic time, and set `Receiver.slew_s` for it."""
        now = time.monotonic()
        self._receiver.slew_s = now - time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        return now

    def step(self, timeout_s: float = 0) -> float:
        # The compiled path reads and writes only whole messages.
        is_aligned = not any(link.unsent or link.reader.buffer for link in self._express_links)
        if (express := self._receiver.express) and timeout_s > 0 and is_aligned:
            self._follow_requests(express, time.monotonic() + timeout_s)
            timeout_s = 0
        return super().step(timeout_s)

    def _follow_requests(self, express: Express, deadline: float) -> None:
        aggregator, radio = links = self._express_links
        set_blocking_reads(aggregator.socket, REQUEST_TIMEOUT_S)
        status, output_fields, link_states = follow_requests(
            *express.arguments, *links.values(), self._buffers, deadline
        )
        aggregator.socket.setblocking(False)
        output = Output(*output_fields)
        aggregator.sent_at = max(aggregator.sent_at, output.sent_at)
        aggregator.sent_messages += output.message_count
        aggregator.sent_bytes += output.byte_count
        aggregator.unsent += express.pursuit.output.data[slice(*output.unsent)]
        self.update_interest(aggregator)
        now = time.monotonic()
        if status == INTERRUPTED:
            self._receiver.stop_express(now)
        for index, link in ((1, radio), (0, aggregator)):
            received_at, start, end = LinkState(*link_states[index])
            link.note_external_reads(received_at)
            if end < 0:
                self.close_link(link, create_error(end), now)
            elif start < end:
                self.deliver_data(link, self._buffers[index, start:end].tobytes(), now)

    def advance(self, now: float) -> float:
        receiver = self._receiver
        if self._disk.results:
            receiver.finish_commit(*self._disk.results.pop())
            self.send_outbox(now)
        if not receiver.express or now >= self._deadline:
            self._advance_machine(now)
        # The disk thread cannot wake this one.
        return min(self._deadline, now + DISK_POLL_S) if receiver.is_committing else self._deadline

    def _advance_machine(self, now: float) -> None:
        receiver = self._receiver
        receiver.stop_express(now)
        if receiver.ingest.has_unreadable_files and not receiver.is_committing:
            if self._disk.is_readable_again:
                self._disk.is_readable_again = False
                receiver.ingest.reload_unreadable_files()
            self._disk.retry_failed_reads()
        radio = self.peers.get(receiver.radio)
        if radio is not None and self.serve_link(radio, now) and not receiver.has_latest_frame():
            self.drain_link(radio, now)
        now = self._read_clocks()  # At an earlier time, the frames just read would seem early.
        self._deadline = receiver.advance(now)
        self.send_outbox(now)
        if receiver.writes:
            self._disk.requests.put(receiver.writes)
            receiver.writes = []
        if radio is None or receiver.radio not in self.peers:
            return
        if self._has_handles and (peer := receiver.start_express(now)):
            self._select_express_links((self.peers[peer], radio), now)
        radio.is_deferred = bool(receiver.express) or not receiver.is_waiting_for_radio
        self.update_interest(radio)

    def _select_express_links(self, links: tuple[Link, Link], now: float) -> None:
        if links != tuple(self._express_links):
            self._express_links = {link: handle for link in links if (handle := get_handle(link))}
        if not self._express_links:
            logger.info("this Python hides its OpenSSL, so requests take twice the CPU time")
            self._receiver.stop_express(now)
            self._has_handles = False


def compile_express_loop() -> None:
    """Load the kernels before forking, so that no request waits for the compiler."""
    express = Express(LocalPursuit(np.tile(np.eye(8, dtype=np.float32), 2)), 1, 1)
    add_task(express.arguments[0], 0, 0, b"")
    absent = Handle(-1, 0)
    follow_requests(*express.arguments, absent, absent, _create_buffers(), 0.0)


def _create_buffers() -> Bytes:
    return np.empty((2, BUFFER_BYTES), np.uint8)


def run_receiver(cluster: Cluster, node: NodeId) -> None:
    compile_kernels()  # After a fork, these take the page faults that would delay the first frame.
    compile_express_loop()
    try:
        _ReceiverServer(cluster, node).run()
    except LogReadError as error:
        raise OSError(str(error)) from None  # Reported in one line, like any other disk error.
