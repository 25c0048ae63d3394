"""No server keeps working on a frame that needs no further map."""

import gc
from types import FunctionType, ModuleType

from spectrum_watch.aggregator.tasks import OpenTask
from spectrum_watch.configuration import Role
from spectrum_watch.coordinator.job import Job
from spectrum_watch.solver.attempt import Attempt
from tests.simulator.world import Process, ViolationError

CLEANUP_TIME_S = 0.5


def list_reachable_objects(roots, listed_types, excluded_types=Process):
    visited, pending = {}, list(roots)
    while pending:
        item = pending.pop()
        is_excluded = isinstance(item, type | ModuleType | FunctionType | excluded_types)
        if id(item) not in visited and not is_excluded:
            visited[id(item)] = item
            pending += gc.get_referents(item)
    return [item for item in visited.values() if isinstance(item, listed_types)]


def check_leaks(cluster, saved_maps):
    end_frame, may_recover = saved_maps.end_frame, saved_maps.saved[-1].record.unrecovered
    processes = cluster.list_processes(Role.COORDINATOR, Role.SOLVER, Role.AGGREGATOR)
    world = cluster.world
    start_times = {process: max(process._blocked_until, world.now) for process in processes}
    for process in sorted(processes, key=start_times.get):  # A paused one can free nothing.
        world.run_for(max(start_times[process] + CLEANUP_TIME_S - world.now, 0))
        for item in list_reachable_objects([process.machine], (Job, Attempt, OpenTask)):
            work = item if type(item) is Job else item.order
            is_stale = work.frame < end_frame and not (work.is_recovery and may_recover)
            if is_stale and (type(item) is not Job or item.attempts or not item.is_removed):
                name = type(item).__name__
                raise ViolationError(f"leak: {process.node} keeps a {name} of frame {work.frame}")
