"""One resource has too little capacity, or one part of the cluster is early or late.

A bottleneck is a context. It may cost time, but no receiver and no map.
"""

from collections import Counter
from contextlib import contextmanager
from functools import partial

from spectrum_watch.configuration import Role
from spectrum_watch.coordinator.window import MAX_WINDOW_SIZE
from spectrum_watch.protocol.solving import Solve
from spectrum_watch.simulation.links import LinkClass
from tests.simulator.checkers.liveness import check_latency
from tests.simulator.checkers.participation import ParticipationChecker
from tests.simulator.host import Host
from tests.simulator.world import ViolationError

BASELINE_S, DURATION_S = 0.5, 6
STALL_S, MAX_DRAIN_S = 6, 2.5


@contextmanager
def _limit_cpu(cluster, processes, share):
    world, host = cluster.world, Host(cluster.world, 1)
    for process in processes:
        process.host = host
    host.slowdown = 0.1  # The core is not saturated while their use is measured.
    world.run_for(BASELINE_S)
    host.slowdown *= BASELINE_S / host.used_s / share
    yield
    host.slowdown = 0.1


def limit_receivers(cluster, share):
    return _limit_cpu(cluster, cluster.list_processes(Role.RECEIVER), share)


def limit_solvers(cluster, share):
    return _limit_cpu(cluster, cluster.list_processes(Role.SOLVER), share)


def limit_aggregator(cluster, share):
    return _limit_cpu(cluster, cluster.list_processes(Role.AGGREGATOR)[:1], share)


@contextmanager
def _limit_links(cluster, senders, recipient_role, share):
    """The links of one sender to `recipient_role` share a rate, as on one uplink."""
    world, keys = cluster.world, [(item.node, recipient_role) for item in senders]
    world.byte_counts = Counter(dict.fromkeys(keys, 0))
    world.run_for(BASELINE_S)
    world.byte_rates = {key: share * world.byte_counts[key] / BASELINE_S for key in keys}
    yield
    world.byte_counts, world.byte_rates = {}, {}


def limit_uplinks(cluster, share):
    return _limit_links(cluster, cluster.list_processes(Role.RECEIVER), Role.AGGREGATOR, share)


def limit_sums(cluster, share):
    """The sums of one aggregator queue before the solvers, as those do that a solver reads late."""
    return _limit_links(cluster, cluster.list_processes(Role.AGGREGATOR)[:1], Role.SOLVER, share)


def limit_all_sums(cluster, share):
    return _limit_links(cluster, cluster.list_processes(Role.AGGREGATOR), Role.SOLVER, share)


@contextmanager
def advance_holder_clocks(cluster, lead_s):
    for holder in cluster.list_processes(Role.HOLDER):
        holder.clock_step_s = lead_s
    yield
    for holder in cluster.list_processes(Role.HOLDER):
        holder.clock_step_s = 0


def run_bottleneck(bottleneck, size, cluster, saved_maps, accuracy):
    world, checker = cluster.world, ParticipationChecker(cluster, saved_maps, accuracy)
    with bottleneck(cluster, size):
        world.log_event(f"FAULT {bottleneck.__name__} {size}")
        world.run_for(DURATION_S)
        if size < 0.5:
            _check_frames_in_flight(cluster, saved_maps)
    check_latency(cluster, saved_maps, accuracy)
    checker.check_totals()


def _check_frames_in_flight(cluster, saved_maps):
    """The frames in flight are in proportion to those saved while a full window's frames end."""
    world, frames, start_frame = cluster.world, [], saved_maps.end_frame
    world.send_observers[Solve].append(
        lambda *event: frames.append(event[-1].frame - saved_maps.end_frame)
    )
    world.run_for(MAX_WINDOW_SIZE * cluster.settings.frame_period_ms / 1000)
    saved_count = saved_maps.end_frame - start_frame
    if (count := max(frames, default=0)) > MAX_WINDOW_SIZE / 4 + 2 * saved_count:
        raise ViolationError(f"window: {count} frames in flight, and {saved_count} saved")


def drain_beside_distant_receiver(cluster, saved_maps, accuracy):
    world, links = cluster.world, dict(cluster.world.access_links)
    world.access_links[world.random.choice(list(links))] = LinkClass("distant", 0.7, 0, 0)
    world.run_for(1)
    for holder in cluster.list_processes(Role.HOLDER):
        holder.pause(STALL_S)
    world.run_for(STALL_S)
    start_time = world.now
    check_latency(cluster, saved_maps, accuracy)
    if (drain_s := world.now - start_time) > MAX_DRAIN_S:
        raise ViolationError(f"pace: a backlog of {STALL_S} s took {drain_s:.1f} s to drain")
    world.access_links |= links


LIMITS = limit_receivers, limit_solvers, limit_aggregator, limit_uplinks, limit_sums
BOTTLENECK_SCRIPTS = [
    *(partial(run_bottleneck, limit, share) for share in (0.1, 0.25, 0.5) for limit in LIMITS),
    *(partial(run_bottleneck, advance_holder_clocks, lead_s) for lead_s in (2, 0.6)),
    drain_beside_distant_receiver,
    partial(run_bottleneck, limit_all_sums, 0.1),
]
"""A seed runs number `seed % len(BOTTLENECK_SCRIPTS)`."""
