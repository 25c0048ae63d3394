"""The aggregator process. Receivers, solvers and coordinators connect to it."""

import math
import select
import time

from spectrum_watch.aggregator.credits import compile_credit_kernels
from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.protocol.fusion import Answer
from spectrum_watch.transport.batch_server import BatchServer, compile_batch_kernels
from spectrum_watch.transport.link import Link

STEP_INTERVAL_PER_PEER_S = 1e-5
MAX_STEP_INTERVAL_S = 0.001


class _AggregatorServer(BatchServer[Answer]):
    """Wakes only for a server soon after a step, since a wake-up costs more than an answer."""

    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        self._aggregator = machine = Aggregator(cluster.configuration, time.time, self.multicast)
        super().__init__(cluster, node, machine, Role.RECEIVER, Answer, machine.handle_answers)
        self._server_poll = select.poll()
        self._next_step_time = 0.0

    def is_batch_allowed(self, number: int) -> bool:
        return self._aggregator.has_health(number)

    def handle_open(self, peer: NodeId, now: float) -> None:
        if peer.role is not Role.RECEIVER:
            self._server_poll.register(self.peers[peer].descriptor, select.POLLIN)
        super().handle_open(peer, now)

    def close_link(self, link: Link, error: Exception, now: float) -> None:
        if link.peer and link.peer.role is not Role.RECEIVER:
            self._server_poll.unregister(link.descriptor)
        super().close_link(link, error, now)

    def step(self, timeout_s: float = 0) -> float:
        if (delay_s := min(self._next_step_time - time.monotonic(), timeout_s)) > 0:
            self._server_poll.poll(math.ceil(1000 * delay_s))
            timeout_s -= delay_s
        return super().step(timeout_s)

    def advance(self, now: float) -> float:
        interval_s = min(len(self.peers) * STEP_INTERVAL_PER_PEER_S, MAX_STEP_INTERVAL_S)
        self._next_step_time = now + interval_s
        return super().advance(now)


def compile_aggregator_kernels() -> None:
    """Load the kernels before forking, so that no message waits for the compiler."""
    compile_batch_kernels()
    compile_credit_kernels()


def run_aggregator(cluster: Cluster, node: NodeId) -> None:
    compile_aggregator_kernels()
    _AggregatorServer(cluster, node).run()
