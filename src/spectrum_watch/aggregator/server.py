"""The aggregator process. Receivers and coordinators connect to it."""

import select
import time
from contextlib import closing

from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.replication.runnable_time import RunnableClock
from spectrum_watch.transport.server import Server

STEP_INTERVAL_PER_PEER_S = 1e-5
MAX_STEP_INTERVAL_S = 0.002


class _AggregatorServer(Server):
    """Wakes only for a coordinator soon after a step, since a wake-up costs more than an answer."""

    def __init__(self, cluster: Cluster, node: NodeId, clock: RunnableClock) -> None:
        machine = Aggregator(cluster.configuration, time.time, clock.read_time, time.thread_time)
        super().__init__(cluster, node, machine, listen=True)
        self._coordinators = cluster.configuration.list_nodes(Role.COORDINATOR)
        self._next_step_time = 0.0

    def step(self, timeout_s: float = 0) -> float:
        if (delay_s := min(self._next_step_time - time.monotonic(), timeout_s)) > 0:
            links = [self.peers[node] for node in self._coordinators if node in self.peers]
            ticks = select.poll()
            for link in links:
                ticks.register(link.descriptor, select.POLLIN)
            ticks.poll(int(1000 * delay_s + 0.5))
            timeout_s -= delay_s
        return super().step(timeout_s)

    def advance(self, now: float) -> float:
        interval_s = min(len(self.peers) * STEP_INTERVAL_PER_PEER_S, MAX_STEP_INTERVAL_S)
        self._next_step_time = now + interval_s
        return super().advance(now)


def run_aggregator(cluster: Cluster, node: NodeId) -> None:
    with closing(RunnableClock()) as clock:
        _AggregatorServer(cluster, node, clock).run()
