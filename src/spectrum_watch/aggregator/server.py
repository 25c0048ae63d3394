"""The aggregator process. Receivers and coordinators connect to it."""

import time

from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.transport.server import Server

STEP_INTERVAL_PER_PEER_S = 1e-5
MAX_STEP_INTERVAL_S = 0.002


class _AggregatorServer(Server):
    """Keeps a minimum interval between steps, because a wake-up costs more than an answer."""

    _next_step_time = 0.0

    def step(self, timeout_s: float = 0) -> float:
        if (delay_s := min(self._next_step_time - time.monotonic(), timeout_s)) > 0:
            time.sleep(delay_s)
            timeout_s -= delay_s
        return super().step(timeout_s)

    def advance(self, now: float) -> float:
        interval_s = min(len(self.peers) * STEP_INTERVAL_PER_PEER_S, MAX_STEP_INTERVAL_S)
        self._next_step_time = now + interval_s
        return super().advance(now)


def run_aggregator(cluster: Cluster, node: NodeId) -> None:
    _AggregatorServer(cluster, node, Aggregator(cluster.configuration), listen=True).run()
