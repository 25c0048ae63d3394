"""Overload is stable: with too little CPU, only the latency changes, and only meanwhile."""

import numpy as np

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.bitmaps import decode_bitmap
from spectrum_watch.protocol.solving import SolverPoll
from tests.simulator.checkers.liveness import check_latency
from tests.simulator.checkers.participation import ParticipationChecker
from tests.simulator.host import Host
from tests.simulator.world import ViolationError

CORE_COUNT = 2
BASELINE_S, PERIOD_S, PERIOD_COUNT = 1, 2.5, 4
MIN_RATE_RATIO = 0.85
"""Of the last two periods' maps to the first two's. Maps leave in bursts, so the counts vary."""
MAX_ADDED_LATENCY_S = 0.03
SETTLING_TIME_S = 2


def run_overload(cluster, saved_maps, accuracy, share):
    """The nodes get `share` of the CPU time that they used before."""
    world, host = cluster.world, Host(cluster.world, CORE_COUNT)
    for process in world.processes.values():
        process.host = None if process.node.role is Role.RADIO else host
    latencies_s, views = [], []

    def run_for(duration_s):
        """Return the latencies of the maps that are saved meanwhile."""
        latencies_s.clear()
        world.run_for(duration_s)
        return list(latencies_s)

    participation = ParticipationChecker(cluster, saved_maps, accuracy)
    saved_maps.record_observers.append(lambda _: latencies_s.append(accuracy.latency_s))
    baseline_s = np.median(run_for(BASELINE_S))
    host.slowdown = CORE_COUNT * BASELINE_S / host.used_s / share
    world.log_event(f"FAULT the cores have {share:.0%} of the CPU time that is needed")
    world.send_observers[SolverPoll].append(lambda *event: views.append(event[-1].view))
    counts = [len(run_for(PERIOD_S)) for _ in range(PERIOD_COUNT)]
    world.log_event(f"{counts} maps per period, the last after {accuracy.latency_s:.3f} s")
    host.slowdown = 1
    check_latency(cluster, saved_maps, accuracy)
    run_for(SETTLING_TIME_S)
    added_s = np.median(run_for(BASELINE_S)) - baseline_s
    participation.check_totals()
    views = [view for view in views if view]
    problems = {
        "the leader changed": len({view.epoch for view in views}) > 1,
        f"{(count := _count_moved_receivers(cluster, views))} receivers moved": count,
        f"the maps per period fell: {counts}": sum(counts[2:]) < MIN_RATE_RATIO * sum(counts[:2]),
        f"latency stayed {added_s:.3f} s higher": added_s > MAX_ADDED_LATENCY_S,
    }
    if found := [text for text, is_found in problems.items() if is_found]:
        raise ViolationError(f"overload to {share:.0%}: {'; '.join(found)}")


def _count_moved_receivers(cluster, views):
    """A link with losses may be slow by itself, so only the others count."""
    moved, links = 0, cluster.world.access_links
    for view in views:
        for key, assigned in views[0].assignments.items():
            moved |= decode_bitmap(assigned) & ~decode_bitmap(view.assignments.get(key, b""))
    return sum(
        moved >> node.number & 1
        for node, link in links.items()
        if not (link and link.loss_probability)
    )
