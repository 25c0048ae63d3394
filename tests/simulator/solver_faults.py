"""Faults of solvers cost time only: no frame, no contributor and no right answer."""

import numpy as np

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.records import Status
from spectrum_watch.simulation.links import DSL, LinkClass
from tests.simulator.checkers.accuracy import MAX_LATENCY_S
from tests.simulator.checkers.liveness import check_latency
from tests.simulator.world import ViolationError

MAX_FAILOVER_LATENCY_S = 0.5
EPISODE_COUNT = 3
SLOW_LINK = LinkClass("slow", 0.075, 0, 0)
"""It keeps an iteration open after the other answers, so that a second copy of one can join."""


def kill_process(cluster, process, duration_s):
    world = cluster.world
    process.stop(is_power_loss=world.random.random() < 0.5)
    world.schedule(world.now + duration_s, process.start)


def pause_process(cluster, process, duration_s):
    process.pause(duration_s)


def throttle_process(cluster, process, duration_s):
    world = cluster.world
    pause_s = world.random.uniform(0.03, 0.095)
    for offset_s in np.arange(0, duration_s, 0.1).tolist():
        world.schedule(world.now + offset_s, process.pause, pause_s)


def slow_down_process(cluster, process, duration_s):
    world, message_cpu_s = cluster.world, cluster.settings.message_cpu_s
    process.message_cpu_s = world.random.choice((0.0005, 0.002, 0.01))
    world.schedule(world.now + duration_s, setattr, process, "message_cpu_s", message_cpu_s)


def _choose_peers(cluster):
    """Return the coordinators, one aggregator, every aggregator, or all of these."""
    random, list_nodes = cluster.world.random, cluster.configuration.list_nodes
    coordinators, aggregators = list_nodes(Role.COORDINATOR), list_nodes(Role.AGGREGATOR)
    single = [random.choice(aggregators)]
    return random.choice((coordinators, single, aggregators, coordinators + aggregators))


def stall_links(cluster, process, duration_s):
    world, peers = cluster.world, _choose_peers(cluster)
    direction = world.random.choice(("to", "from", "to and from"))
    world.log_event(f"FAULT its links {direction} {', '.join(map(str, peers))}")
    for peer in peers:
        if direction != "from":
            world.stall(process.node, peer, duration_s)
        if direction != "to":
            world.stall(peer, process.node, duration_s)


def break_links(cluster, process, duration_s):
    for peer in _choose_peers(cluster):
        process.cut_link(peer, duration_s)


FAULTS = [
    *(kill_process, pause_process, throttle_process, slow_down_process),
    *(stall_links, stall_links, stall_links, break_links),
]


def _inject_fault(cluster, fault, process, duration_s):
    cluster.world.log_event(f"FAULT {fault.__name__} of {process.node} for {duration_s:.3f} s")
    fault(cluster, process, duration_s)


def _record_latencies(cluster, saved_maps, accuracy):
    """Return a list that collects the latencies, which only lossless links bound."""
    latencies_s, is_bounded = [], cluster.settings.link_profile == "loopback"

    def check_record(record):
        if record.status is Status.INSUFFICIENT:
            raise ViolationError(f"solvers: frame {record.frame} is insufficient")
        latencies_s.append(accuracy.latency_s * is_bounded)

    saved_maps.record_observers.append(check_record)
    return latencies_s


def fail_solvers(cluster, saved_maps, accuracy):
    """In each episode one, several or all solvers fail, in the same way or each in its own."""
    world, random, solvers = (
        cluster.world,
        cluster.world.random,
        cluster.list_processes(Role.SOLVER),
    )
    latencies_s = _record_latencies(cluster, saved_maps, accuracy)
    for _ in range(EPISODE_COUNT):
        count, duration_s = random.randint(1, len(solvers)), random.uniform(0.2, 1.5)
        faults = random.choice((FAULTS, [random.choice(FAULTS)]))
        latencies_s.clear()
        for process in random.sample(solvers, count):
            _inject_fault(cluster, random.choice(faults), process, duration_s)
        world.run_for(duration_s + 0.2)
        check_latency(cluster, saved_maps, accuracy)
        if count < len(solvers) and (max_s := max(latencies_s)) > MAX_FAILOVER_LATENCY_S:
            raise ViolationError(f"solvers: a map took {max_s:.3f} s despite a healthy solver")


def slow_down_solver(cluster, saved_maps, accuracy):
    random, latencies_s = cluster.world.random, _record_latencies(cluster, saved_maps, accuracy)
    process = random.choice(cluster.list_processes(Role.SOLVER))
    _inject_fault(cluster, random.choice((throttle_process, slow_down_process)), process, 4)
    cluster.world.run_for(4)
    check_latency(cluster, saved_maps, accuracy)
    if (p99_s := np.percentile(latencies_s, 99)) > MAX_LATENCY_S:
        raise ViolationError(f"solvers: p99 is {p99_s:.3f} s with one slow solver")


def move_receivers(cluster, saved_maps, accuracy):
    """An aggregator's receivers move in mid-frame, while its sums still arrive, but late."""
    world, random, solvers = (
        cluster.world,
        cluster.world.random,
        cluster.list_processes(Role.SOLVER),
    )
    _record_latencies(cluster, saved_maps, accuracy)
    links = world.access_links
    for _ in range(2 * EPISODE_COUNT):
        duration_s = random.uniform(0.1, 0.2)
        straggler = random.choice(list(links))
        world.access_links = dict.fromkeys(links, DSL) | {straggler: SLOW_LINK}
        aggregator = random.choice(cluster.list_processes(Role.AGGREGATOR))
        for node in cluster.configuration.list_nodes(Role.COORDINATOR):
            world.stall(aggregator.node, node, duration_s)
        for process in solvers:
            time, stall_s = world.now + random.uniform(0, 0.08), random.uniform(0.02, 0.1)
            world.schedule(time, world.stall, aggregator.node, process.node, stall_s)
        _inject_fault(cluster, random.choice(FAULTS), random.choice(solvers), duration_s)
        world.run_for(duration_s + random.uniform(0.1, 0.3))
    world.access_links = links


SOLVER_SCRIPTS = [fail_solvers, fail_solvers, slow_down_solver, fail_solvers, move_receivers]
"""A seed runs number `seed % len(SOLVER_SCRIPTS)`."""
