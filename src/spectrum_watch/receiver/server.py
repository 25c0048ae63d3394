"""The receiver process: sockets on the main thread, `fdatasync` on a second one."""

import select
import time

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.receiver.disk import Disk
from spectrum_watch.receiver.express import Express
from spectrum_watch.receiver.express_kernel import BLOCKED, IDLE, INTERRUPTED, STATUS_COUNT
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.recovery.compilation import compile_kernels
from spectrum_watch.transport.link import Link
from spectrum_watch.transport.server import Server
from spectrum_watch.transport.sockets import get_min_round_trip_s, set_blocking_reads

DISK_POLL_S = 0.025
REQUEST_TIMEOUT_S = 0.06
"""After this much silence, which exceeds the longest request period, the other links are read."""


class _ReceiverServer(Server):
    """Reads the radio's link only when a request arrives, which halves the number of wake-ups."""

    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        configuration = cluster.configuration
        self._disk = Disk(cluster.get_data_directory(node))
        self._receiver = Receiver(configuration, node.number, self._disk.files, time.time)
        self._express_links: tuple[Link, ...] = ()
        """The aggregator's link and the radio's, while `Receiver.express` is set."""
        self._deadline = self._express_time = 0.0
        aggregators = configuration.get_aggregators(node.number)
        super().__init__(cluster, node, self._receiver, dial=aggregators, listen=True)

    def handle_open(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.AGGREGATOR:
            self._receiver.ingest.clock.round_trip_s = max(
                get_min_round_trip_s(link.socket)
                for node, link in self.peers.items()
                if node.role is Role.AGGREGATOR
            )
        super().handle_open(peer, now)

    def step(self, timeout_s: float = 0) -> float:
        # The compiled path reads and writes only whole messages.
        is_aligned = not any(link.unsent or link.reader.buffer for link in self._express_links)
        if (express := self._receiver.express) and timeout_s > 0 and is_aligned:
            self._follow_requests(express, time.monotonic() + timeout_s)
            timeout_s = 0
        return super().step(timeout_s)

    def _follow_requests(self, express: Express, deadline: float) -> None:
        """Block on the aggregator's link alone, until `deadline`, silence or other work."""
        aggregator, radio = self._express_links
        respond, output, link, status = express.respond, express.output, aggregator, IDLE
        set_blocking_reads(aggregator.socket, REQUEST_TIMEOUT_S)
        try:
            while True:
                link, requests, was_idle = aggregator, b"", status == IDLE
                if was_idle or _wait_for_request(aggregator, radio):
                    requests = aggregator.read()
                link = radio
                measurements, now = radio.read(), time.monotonic()
                size, status = divmod(respond(measurements, requests, now), STATUS_COUNT)
                if size:
                    link, aggregator.sent_at = aggregator, now
                    aggregator.write(output[:size])
                if requests:
                    aggregator.received_at = now
                if measurements:
                    radio.received_at = now
                is_silent = not requests and (was_idle or not measurements)
                if status >= INTERRUPTED or now >= deadline or is_silent or aggregator.unsent:
                    break
        except OSError as error:
            aggregator.socket.setblocking(False)
            now = time.monotonic()
            self.close_link(link, error, now)
            if link is radio and requests:
                self.deliver_data(aggregator, requests, now)
            return
        aggregator.socket.setblocking(False)
        self.update_interest(aggregator)
        if status >= INTERRUPTED:
            self._receiver.stop_express(now)
            self.deliver_data(radio, measurements[express.state["radio_offset"] :], now)
            self.deliver_data(aggregator, requests[express.state["request_offset"] :], now)
        if status == BLOCKED:  # As in a recovery. Changing paths costs more than a request.
            self._express_time = self._receiver.commit_time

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
        radio = self.peers.get(receiver.radio)
        if radio is not None and self.serve_link(radio, now) and not receiver.has_latest_frame():
            self.drain_link(radio, now)
        self._deadline = receiver.advance(now)
        self.send_outbox(now)
        if receiver.writes:
            self._disk.requests.put(receiver.writes)
            receiver.writes = []
        if radio is None or receiver.radio not in self.peers:
            return
        if now >= self._express_time and (peer := receiver.start_express(now)):
            self._express_links = self.peers[peer], radio
        radio.is_deferred = bool(receiver.express) or not receiver.is_waiting_for_radio
        self.update_interest(radio)


def _wait_for_request(aggregator: Link, radio: Link) -> bool:
    """Return whether the aggregator has data, or False as soon as only the radio has."""
    poll = select.poll()
    poll.register(aggregator.descriptor, select.POLLIN)
    poll.register(radio.descriptor, select.POLLIN)
    return aggregator.descriptor in dict(poll.poll(1000 * REQUEST_TIMEOUT_S))


def run_receiver(cluster: Cluster, node: NodeId) -> None:
    compile_kernels()  # After a fork, this takes the page faults that would delay the first frame.
    _ReceiverServer(cluster, node).run()
