"""The aggregator process. Receivers and coordinators connect to it."""

import time

from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.transport.server import Server

SLEEP_PER_ANSWER_S = 40e-6
MAX_SLEEP_S = 0.001


class _AggregatorServer(Server):
    """Sleeps while many answers are still due, since one wake-up for each would cost more."""

    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        self._aggregator = Aggregator(cluster.configuration)
        super().__init__(cluster, node, self._aggregator, listen=True)

    def step(self, timeout_s: float = 0) -> float:
        if (due_count := self._aggregator.count_due_answers()) > 2:
            time.sleep(min(due_count * SLEEP_PER_ANSWER_S, MAX_SLEEP_S, timeout_s))
            timeout_s = max(timeout_s - MAX_SLEEP_S, 0)
        return super().step(timeout_s)


def run_aggregator(cluster: Cluster, node: NodeId) -> None:
    _AggregatorServer(cluster, node).run()
