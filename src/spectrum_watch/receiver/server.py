"""The receiver process: sockets on the main thread, `fdatasync` on a second one."""

import ctypes
import logging
import time
from pathlib import Path

from spectrum_watch.configuration import Band, Cluster, NodeId
from spectrum_watch.protocol.fusion import Progress, Request, Task
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.receiver import kernels
from spectrum_watch.receiver.compiled_loop import (
    INPUT_BYTES,
    MAX_PARTIAL_BYTES,
    REQUEST_TIMEOUT_S,
    LinkState,
    Output,
    follow_requests,
)
from spectrum_watch.receiver.disk import Disk
from spectrum_watch.receiver.machine import Receiver, get_placeholder_pursuit
from spectrum_watch.receiver.measurement_log import LogReadError
from spectrum_watch.receiver.measurement_ring import (
    MeasurementRing,
    allocate_pages,
    encode_for_kernel,
)
from spectrum_watch.receiver.task_queue import TaskQueue
from spectrum_watch.recovery.compilation import compile_kernels
from spectrum_watch.transport.compiled_link import Bytes, Handle, create_error, get_handle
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
        self._queue: TaskQueue | None = None
        """Set if the compiled loop may serve `_busy_links`."""
        self._busy_links: dict[Link, Handle] = {}
        """An aggregator's link and the radio's."""
        self._has_handles = True
        self._buffers = _create_buffers()
        self._deadline = 0.0
        self._trimmed_fingerprint: bytes | None = None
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
        is_ready = not any(
            link.unsent or len(link.reader.buffer) > MAX_PARTIAL_BYTES for link in self._busy_links
        )
        if self._queue is not None and timeout_s > 0 and is_ready:
            self._follow_requests(self._queue, time.monotonic() + timeout_s)
            timeout_s = 0
        return super().step(timeout_s)

    def _follow_requests(self, queue: TaskQueue, deadline: float) -> None:
        aggregator, radio = links = self._busy_links
        receiver, pursuit = self._receiver, self._receiver.ingest.pursuit
        assert pursuit is not None
        unread_sizes = len(aggregator.reader.buffer), len(radio.reader.buffer)
        for index, link in enumerate(links):
            if link.reader.buffer:
                self._buffers[index].data[: unread_sizes[index]] = link.reader.buffer
                link.reader.buffer.clear()
        set_blocking_reads(aggregator.socket, REQUEST_TIMEOUT_S)
        status, output_fields, link_states = follow_requests(
            *(receiver.ring.arrays, queue.arrays, pursuit.kernel_arguments, pursuit.output),
            *(tuple(links.values()), self._buffers, unread_sizes, self.fileno(), deadline),
        )
        aggregator.socket.setblocking(False)
        output = Output(*output_fields)
        aggregator.sent_at = max(aggregator.sent_at, output.sent_at)
        aggregator.sent_messages += output.message_count
        aggregator.sent_bytes += output.byte_count
        aggregator.unsent += pursuit.output.data[slice(*output.unsent)]
        self.update_interest(aggregator)
        now = time.monotonic()
        if status in (kernels.NEEDS_LOOKUP, kernels.OUTPUT_FULL):
            receiver.collect_input(now)
        for index, link in ((1, radio), (0, aggregator)):
            received_at, size = LinkState(*link_states[index])
            link.record_external_reads(received_at)
            if size < 0:
                self.close_link(link, create_error(size), now)
            elif size:
                self.deliver_data(link, self._buffers[index, :size].tobytes(), now)

    def advance(self, now: float) -> float:
        receiver = self._receiver
        if self._disk.results:
            receiver.finish_commit(*self._disk.results.pop())
            self.send_outbox(now)
            if self._trimmed_fingerprint != receiver.ingest.fingerprint:
                self._trimmed_fingerprint = receiver.ingest.fingerprint
                _trim_heap()
        if self._queue is None or receiver.has_events or now >= self._deadline:
            self._advance_machine(now)
        # The disk thread cannot wake this one.
        return min(self._deadline, now + DISK_POLL_S) if receiver.is_committing else self._deadline

    def _advance_machine(self, now: float) -> None:
        receiver, self._queue = self._receiver, None
        if receiver.ingest.has_unreadable_files and not receiver.is_committing:
            if self._disk.is_readable_again:
                self._disk.is_readable_again = False
                receiver.collect_input(now)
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
        if self._has_handles and not receiver.has_events and (busy := receiver.get_busy_queue()):
            self._select_busy_links((self.peers[busy[0]], radio), busy[1])
        radio.is_deferred = self._queue is not None or not receiver.is_waiting_for_radio
        self.update_interest(radio)

    def _select_busy_links(self, links: tuple[Link, Link], queue: TaskQueue) -> None:
        if links != tuple(self._busy_links):
            self._busy_links = {link: handle for link in links if (handle := get_handle(link))}
        if self._busy_links:
            self._queue = queue
        else:
            logger.info("this Python hides its OpenSSL, so requests take twice the CPU time")
            self._has_handles = False


def compile_receiver_kernels() -> None:
    """Load the kernels before forking, so that no request waits for the compiler."""
    ring, pursuit = MeasurementRing(Band()), get_placeholder_pursuit()
    queue, absent = TaskQueue(ring), Handle(-1, 0)
    ring.add_measurements([(0, bytes(4 * Band().projection_count))])
    ring.remove_frame(0)
    kernels.accept_measurements(ring.arrays, encode_for_kernel(Measurement(0, b"")), 0.0)
    queue.add_request(Request(0, Progress(0, 0, 0), [Task(0, 0, b"")]), 0.0)
    kernels.remove_tasks(ring.arrays, queue.arrays)
    queue.answer_tasks(pursuit)
    follow_requests(
        *(ring.arrays, queue.arrays, pursuit.kernel_arguments, pursuit.output),
        *((absent, absent), _create_buffers(), (0, 0), -1, 0.0),
    )


def _trim_heap() -> None:
    """Release what receiving and preparing a matrix has freed: a third of the process's memory."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):  # Only glibc has it.
        trim(ctypes.c_size_t(0))


def _create_buffers() -> Bytes:
    return allocate_pages(2 * INPUT_BYTES).reshape(2, -1)


def run_receiver(cluster: Cluster, node: NodeId) -> None:
    compile_kernels()  # After a fork, these take the page faults that would delay the first frame.
    compile_receiver_kernels()
    try:
        _ReceiverServer(cluster, node).run()
    except LogReadError as error:
        raise OSError(str(error)) from None  # Reported in one line, like any other disk error.
