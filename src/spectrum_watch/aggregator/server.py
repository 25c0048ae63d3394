"""The aggregator process. Receivers and coordinators connect to it."""

from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.transport.server import Server


def run_aggregator(cluster: Cluster, node: NodeId) -> None:
    Server(cluster, node, Aggregator(cluster.configuration), listen=True).run()
