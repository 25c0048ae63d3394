"""The coordinator process. It connects to holders and aggregators; gateways connect to it."""

import random
import time
from contextlib import closing

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.recovery.votes import list_widths
from spectrum_watch.replication.runnable_time import RunnableClock
from spectrum_watch.transport.server import Server


def run_coordinator(cluster: Cluster, node: NodeId) -> None:
    compile_fusion_kernels()  # After a fork, this takes the page faults of the first frame.
    configuration = cluster.configuration
    list_widths(configuration.band.projection_count)  # Cached, so that no takeover waits for it.
    peers = configuration.list_nodes(Role.HOLDER, Role.AGGREGATOR)
    with closing(RunnableClock()) as clock:
        machine = Coordinator(
            configuration,
            node,
            random.SystemRandom(),
            clock.read_time,
            time.thread_time,
            time.time,
            time.monotonic,
        )
        Server(cluster, node, machine, dial=peers, listen=True).run()
