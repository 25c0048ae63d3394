"""The receiver process: sockets on the main thread, `fdatasync` on a second one."""

import time

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.receiver.disk import Disk
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.recovery.compilation import compile_kernels
from spectrum_watch.transport.server import Server
from spectrum_watch.transport.sockets import get_min_round_trip_s


class _ReceiverServer(Server):
    """Reads the radio's link only when a request arrives, which halves the number of wake-ups."""

    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        configuration = cluster.configuration
        self._disk = Disk(cluster.get_data_directory(node))
        self._receiver = Receiver(configuration, node.number, self._disk.files, time.time)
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
    compile_kernels()  # After a fork, this takes the page faults that would delay the first frame.
    _ReceiverServer(cluster, node).run()
