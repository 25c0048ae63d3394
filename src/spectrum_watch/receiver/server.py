"""The receiver process: sockets on the main thread, `fdatasync` on a second one."""

import ctypes
import logging
import math
import time
from pathlib import Path

import numpy as np

from spectrum_watch.configuration import Band, Cluster, NodeId
from spectrum_watch.protocol.fusion import Progress, Request, Task
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.receiver import kernels
from spectrum_watch.receiver.clock import STEP_TOLERANCE_S
from spectrum_watch.receiver.compiled_loop import (
    INPUT_BYTES,
    LINK_TYPE,
    MAX_AGGREGATOR_COUNT,
    MAX_PARTIAL_BYTES,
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
from spectrum_watch.receiver.peer_selection import AggregatorSelection, SettingCheck
from spectrum_watch.receiver.task_queue import TaskQueue
from spectrum_watch.recovery.compilation import compile_kernels
from spectrum_watch.transport.compiled_link import Bytes, Handle, create_error, get_handle
from spectrum_watch.transport.link import Link
from spectrum_watch.transport.server import Server

DISK_POLL_S = 0.025
MIN_BATCH_BYTES = 4096
"""This much data from the radio is worth a new window."""
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_ABSENT_LINK = (-1, 0, 0.0, math.inf, 0, 0, 0, 0, 0, 0, 0)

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
            _read_wall_offset,
        )
        self._is_loop_allowed = False
        self._handles: dict[Link, Handle] = {}
        """The links of the compiled loop: the aggregators', and then the radio's, if any."""
        self._no_queue = TaskQueue(self._receiver.ring)
        self._has_handles = True
        self._buffers = _create_buffers()
        self._deadline = self._wake_time = 0.0
        self._trimmed_fingerprint: bytes | None = None
        self._selection = AggregatorSelection(node.number)
        self._setting_check = SettingCheck(self._receiver.phase, time.monotonic())
        super().__init__(cluster, node, self._receiver, listen=True)

    def select_peers(self) -> list[NodeId]:
        failing = [
            peer for peer, item in self.dialers.items() if item.is_failing or item.is_refused
        ]
        return self._selection.select_peers(self.configuration, self.peers, failing)

    def list_setting_sources(self, now: float) -> list[NodeId]:
        sources = super().list_setting_sources(now)
        age_s = self._receiver.ingest.clock.get_request_age(now - self._receiver.slew_s)
        if self._receiver.queues and self._setting_check.take_turn(age_s, now):
            aggregators = self.configuration.rank_aggregators(self._node.number)
            sources += [node for node in aggregators if node not in self.dialers]
        return sources

    def deliver_data(self, link: Link, data: bytes, now: float) -> bool:
        # After a pause within a step, `now` precedes the arrival of `data`.
        now = self._read_clocks()
        if link.peer == self._receiver.radio and len(data) >= MIN_BATCH_BYTES:
            buffer, link.reader.buffer = link.reader.buffer + data, bytearray()
            data = bytes(buffer[self._receiver.admit_measurements(buffer, now) :])
        return super().deliver_data(link, data, now)

    def _read_clocks(self) -> float:
        """Return the monotonic time, and set `Receiver.slew_s` for it."""
        now = time.monotonic()
        self._receiver.slew_s = now - time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        return now

    def step(self, timeout_s: float = 0) -> float:
        if self._is_loop_allowed and timeout_s > 0:
            links = self._handles
            if not any(
                link.unsent or len(link.reader.buffer) > MAX_PARTIAL_BYTES for link in links
            ):
                self._follow_requests(min(self._wake_time, self._get_maintenance_deadline()))
                timeout_s = 0
        return super().step(timeout_s)

    def _get_maintenance_deadline(self) -> float:
        """The loop sends the heartbeats, so only a timeout is due while it has all links."""
        if len(self.links) > len(self._handles) or self.dialers.keys() - self.peers.keys():
            return self.maintenance_time
        received_at = min((link.received_at for link in self._handles), default=0.0)
        return max(self.maintenance_time, received_at + self._link_timeout_s)

    def _follow_requests(self, deadline: float) -> None:
        receiver, pursuit = self._receiver, self._receiver.ingest.pursuit
        assert pursuit is not None
        rows = []
        for index, (link, handle) in enumerate(self._handles.items()):
            if unread_size := len(link.reader.buffer):
                self._buffers[index].data[:unread_size] = link.reader.buffer
                link.reader.buffer.clear()
            rows.append((*handle, link.received_at, link.sent_at, unread_size, *[0] * 6))
        if receiver.radio not in self.peers:
            rows.append(_ABSENT_LINK)
        table, queues = np.array(rows, LINK_TYPE), [*receiver.queues.values()] or [self._no_queue]
        # The loop would have noticed a pause before its last wait.
        self._maintained_at = follow_requests(
            *(receiver.ring.arrays, (queues[0].arrays, queues[-1].arrays)),
            *(pursuit.kernel_arguments, pursuit.output, table, self._buffers, self.fileno()),
            *(self._link_timeout_s / 4, deadline),
        )
        now, inputs = time.monotonic(), []
        if receiver.ring.has_radio_resumed:
            receiver.collect_input(now)
        for index, (link, row) in enumerate(zip(self._handles, table.tolist(), strict=False)):
            _, _, received_at, link.sent_at, size, _, start, end, count, byte_count, status = row
            link.record_external_reads(received_at)
            link.sent_messages += count
            link.sent_bytes += byte_count
            if start < end:
                link.unsent += pursuit.output.data[start:end]
                self.update_interest(link)
            if start < end or status >= kernels.OUTPUT_FULL:
                receiver.collect_input(now)
            if size:
                inputs.append((link, index, size))
        for link, index, size in reversed(inputs):  # Measurements precede the tasks for them.
            if size < 0:
                self.close_link(link, create_error(size), now)
            elif self.links.get(link.descriptor) is link:  # A setting can close another link.
                self.deliver_data(link, self._buffers[index, :size].tobytes(), now)

    def advance(self, now: float) -> float:
        receiver = self._receiver
        if self._disk.results:
            receiver.finish_commit(*self._disk.results.pop())
            self.send_outbox(now)
            if self._trimmed_fingerprint != receiver.ingest.fingerprint:
                self._trimmed_fingerprint = receiver.ingest.fingerprint
                _trim_heap()
        if not self._is_loop_allowed or receiver.has_events or now >= self._deadline:
            self._advance_machine(now)
        self._wake_time = self._deadline
        if receiver.is_committing:  # The disk thread cannot wake this one.
            self._wake_time = min(self._deadline, now + DISK_POLL_S)
        return self._wake_time

    def _advance_machine(self, now: float) -> None:
        receiver, self._is_loop_allowed = self._receiver, False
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
        radio = self.peers.get(receiver.radio)
        if receiver.is_steady and len(receiver.queues) <= MAX_AGGREGATOR_COUNT:
            self._is_loop_allowed = self._has_handles and self._update_handles(radio)
        if radio is not None:
            is_batched = self._is_loop_allowed and receiver.ring.is_window_open
            radio.is_deferred = is_batched or not receiver.is_waiting_for_radio
            self.update_interest(radio)

    def _update_handles(self, radio: Link | None) -> bool:
        """Return whether the links have handles."""
        links = [*map(self.peers.__getitem__, self._receiver.queues), *filter(None, [radio])]
        if links != list(self._handles):
            self._handles = {link: handle for link in links if (handle := get_handle(link))}
        if len(self._handles) < len(links):
            logger.info("this Python hides its OpenSSL, so requests take twice the CPU time")
            self._has_handles = False
        return self._has_handles


def compile_receiver_kernels() -> None:
    """Load the kernels before forking, so that no request waits for the compiler."""
    ring, pursuit = MeasurementRing(Band()), get_placeholder_pursuit()
    queue, links = TaskQueue(ring), np.array([_ABSENT_LINK], LINK_TYPE)
    ring.add_measurements([(0, bytes(4 * Band().projection_count))])
    ring.remove_frame(0)
    kernels.accept_measurements(ring.arrays, encode_for_kernel(Measurement(0, b"")), 0.0)
    queue.add_request(Request(0, Progress(0, 0, 0), [Task(0, 0, b"")]), 0.0)
    kernels.remove_tasks(ring.arrays, queue.arrays)
    queue.answer_tasks(pursuit)
    follow_requests(
        *(ring.arrays, (queue.arrays, queue.arrays), pursuit.kernel_arguments, pursuit.output),
        *(links, _create_buffers(), -1, math.inf, 0.0),
    )


def _read_wall_offset() -> float:
    """Return the wall clock minus the raw monotonic one. A pause between two reads repeats them."""
    while True:
        raw_time, wall_time = time.clock_gettime(time.CLOCK_MONOTONIC_RAW), time.time()
        if time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - raw_time < STEP_TOLERANCE_S:
            return wall_time - raw_time


def _trim_heap() -> None:
    """Release what receiving and preparing a matrix has freed: a third of the process's memory."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):  # Only glibc has it.
        trim(ctypes.c_size_t(0))


def _create_buffers() -> Bytes:
    return allocate_pages((MAX_AGGREGATOR_COUNT + 1) * INPUT_BYTES).reshape(-1, INPUT_BYTES)


def run_receiver(cluster: Cluster, node: NodeId) -> None:
    compile_kernels()  # After a fork, these take the page faults that would delay the first frame.
    compile_receiver_kernels()
    try:
        _ReceiverServer(cluster, node).run()
    except LogReadError as error:
        raise OSError(str(error)) from None  # Reported in one line, like any other disk error.
