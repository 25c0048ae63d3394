"""The solver process. It listens on no port, and dials every coordinator and aggregator."""

import time

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.recovery.votes import list_widths
from spectrum_watch.solver.machine import Solver
from spectrum_watch.transport.server import Server


def run_solver(cluster: Cluster, node: NodeId) -> None:
    compile_fusion_kernels()  # After a fork, this takes the page faults of the first frame.
    configuration = cluster.configuration
    list_widths(configuration.band.projection_count)  # Cached, so that no frame waits for it.
    Server(
        cluster,
        node,
        Solver(configuration, time.monotonic),
        dial=(Role.COORDINATOR, Role.AGGREGATOR),
    ).run()
