"""The solver process. It listens on no port, and dials every coordinator and aggregator."""

import time

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.recovery.votes import list_widths
from spectrum_watch.solver.machine import Solver
from spectrum_watch.transport.server import Server


class _SolverServer(Server):
    """Reads all sums before a step orders more, so that none queue behind its computation."""

    def serve_events(
        self, events: list[tuple[int, int]], now: float, batched_count: int = 0
    ) -> None:
        super().serve_events(events, now, batched_count)
        for descriptor, _ in events:
            if (link := self.links.get(descriptor)) and link.peer:
                self.drain_link(link, now)


def run_solver(cluster: Cluster, node: NodeId) -> None:
    compile_fusion_kernels()  # After a fork, this takes the page faults of the first frame.
    configuration = cluster.configuration
    list_widths(configuration.band.projection_count)  # Cached, so that no frame waits for it.
    _SolverServer(
        cluster,
        node,
        Solver(configuration, time.monotonic),
        dial=(Role.COORDINATOR, Role.AGGREGATOR),
    ).run()
