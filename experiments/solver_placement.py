"""Run `bench` with the solvers placed differently. See journal/decisions/scheduling/solvers.md.

python -m experiments.solver_placement PLACEMENT [OPTIONS OF BENCH]

single   Only one solver's process gets frames.
inside   Each coordinator steps one solver in its own loop, and uses only that.
threads  One process runs every solver in a thread. Its kernels release the GIL, so set
         NUMBA_CACHE_DIR to a directory that no other run uses.
"""

import os
import select
import signal
import sys
import time
from functools import partial
from threading import Thread

os.environ["OPENBLAS_NUM_THREADS"] = "1"
PLACEMENT = sys.argv[1]

from spectrum_watch.recovery import kernel_cache  # noqa: E402

if PLACEMENT == "threads":
    kernel_cache.njit = partial(kernel_cache.njit, nogil=True)

from spectrum_watch.cli.main import main  # noqa: E402
from spectrum_watch.configuration import NodeId, Role  # noqa: E402
from spectrum_watch.coordinator import server as coordinator_server  # noqa: E402
from spectrum_watch.coordinator.solver_pool import SolverPool  # noqa: E402
from spectrum_watch.solver import server as solver_server  # noqa: E402
from spectrum_watch.transport.server import Server  # noqa: E402

run_solver, update_usable_solvers = solver_server.run_solver, SolverPool.update_usable_solvers
only_solver = [0]


def use_only_solver(pool, silence):
    unreachable = update_usable_solvers(pool, silence)
    pool.usable &= set(only_solver)
    return unreachable


def create_solver_server(cluster, number):
    solver_server.compile_fusion_kernels()
    machine = solver_server.Solver(cluster.configuration, time.monotonic)
    node = NodeId(Role.SOLVER, number)
    return Server(cluster, node, machine, dial=(Role.COORDINATOR, Role.AGGREGATOR))


class ServerWithSolver(Server):
    def __init__(self, cluster, node, *arguments, **options):
        super().__init__(cluster, node, *arguments, **options)
        self._solver, only_solver[0] = create_solver_server(cluster, node.number), node.number

    def step(self, timeout_s=0):
        select.select([self, self._solver], [], [], timeout_s)
        return min(super().step(), self._solver.step())


def run_solver_unless_inside(cluster, node):
    if node.number < len(cluster.configuration.coordinators):
        signal.pause()
    run_solver(cluster, node)


def step_forever(server):
    deadline = 0.0
    while True:
        deadline = server.step(max(deadline - time.monotonic(), 0))


def run_solver_threads(cluster, node):
    for solver in cluster.configuration.list_nodes(Role.SOLVER) if node.number == 0 else ():
        server = create_solver_server(cluster, solver.number)
        Thread(target=step_forever, args=(server,), daemon=True).start()
    signal.pause()


if __name__ == "__main__":
    if PLACEMENT == "threads":
        solver_server.run_solver = run_solver_threads
    else:
        SolverPool.update_usable_solvers = use_only_solver
    if PLACEMENT == "inside":
        coordinator_server.Server = ServerWithSolver
        solver_server.run_solver = run_solver_unless_inside
    sys.argv[:2] = ["spectrum-watch", "bench"]
    main()
