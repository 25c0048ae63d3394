"""The receiver process: sockets on the main thread, `fdatasync` on a second one."""

import time

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.receiver.disk import Disk
from spectrum_watch.receiver.express_kernel import (
    BLOCKED,
    INTERRUPTED,
    STATUS_COUNT,
    WAITING_FOR_RADIO,
)
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.recovery.compilation import compile_kernels
from spectrum_watch.transport.link import Link
from spectrum_watch.transport.server import Server
from spectrum_watch.transport.sockets import get_min_round_trip_s

DISK_POLL_S = 0.025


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

    def serve_link(self, link: Link, now: float) -> bool:
        receiver = self._receiver
        if receiver.express is None or link not in self._express_links:
            return super().serve_link(link, now)
        aggregator, radio = self._express_links
        requests = self.read_link(link, now) if link is aggregator else b""
        measurements = self.read_link(radio, now)
        if express := receiver.express:  # Closing a link stops it.
            size, status = divmod(express.respond(measurements, requests, now), STATUS_COUNT)
            if size:
                self.send_data(aggregator, express.output[:size], now)
            if status < INTERRUPTED:
                if radio.is_deferred == (status == WAITING_FOR_RADIO):
                    self._toggle_deferral(radio)
                return bool(requests or measurements)
            measurements = measurements[express.state["radio_offset"] :]
            requests = requests[express.state["request_offset"] :]
            receiver.stop_express(now)
            if status == BLOCKED:  # As in a recovery. Changing paths costs more than a request.
                self._express_time = receiver.commit_time
        for source, data in ((radio, measurements), (aggregator, requests)):
            if data and source.is_open:
                self.deliver_data(source, data, now)
        return link.is_open

    def advance(self, now: float) -> float:
        receiver, peers = self._receiver, self.peers
        if self._disk.results:
            receiver.finish_commit(*self._disk.results.pop())
            self.send_outbox(now)
        if receiver.express and now < self._deadline:
            return self._deadline
        receiver.stop_express(now)
        radio = peers.get(receiver.radio)
        if radio is not None and self.serve_link(radio, now) and not receiver.has_latest_frame():
            self.drain_link(radio, now)
        self._deadline = receiver.advance(now)
        self.send_outbox(now)
        if receiver.writes:
            self._disk.requests.put(receiver.writes)
            receiver.writes = []
        if radio is not None and radio.is_open:
            if radio.is_deferred == receiver.is_waiting_for_radio:
                self._toggle_deferral(radio)
            if now >= self._express_time:
                self._start_express(radio, now)
        # The disk thread cannot wake this one.
        return min(self._deadline, now + DISK_POLL_S) if receiver.is_committing else self._deadline

    def _start_express(self, radio: Link, now: float) -> None:
        """It reads only whole messages, so no link may be in the middle of one."""
        if not any(link.reader.buffer for link in self.peers.values()) and (
            aggregator := self._receiver.start_express(now)
        ):
            self._express_links = self.peers[aggregator], radio

    def _toggle_deferral(self, radio: Link) -> None:
        radio.is_deferred = not radio.is_deferred
        self.update_interest(radio)


def run_receiver(cluster: Cluster, node: NodeId) -> None:
    compile_kernels()  # After a fork, this takes the page faults that would delay the first frame.
    _ReceiverServer(cluster, node).run()
