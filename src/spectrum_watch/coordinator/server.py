"""The coordinator process. It dials holders and aggregators; solvers and gateways dial it."""

import random
import time
from contextlib import closing

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.transport.process_clock import ProcessClock
from spectrum_watch.transport.server import Server


def run_coordinator(
    cluster: Cluster, node: NodeId, machine_class: type[Coordinator] = Coordinator
) -> None:
    configuration = cluster.configuration
    with closing(ProcessClock()) as clock:
        machine = machine_class(
            configuration,
            node,
            random.SystemRandom(),
            clock.read_times,
            time.time,
            time.monotonic,
        )
        Server(cluster, node, machine, dial=(Role.HOLDER, Role.AGGREGATOR), listen=True).run()
