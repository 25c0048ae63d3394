"""Scripted outages that outlast the random faults. A seed draws their nodes and times."""

import math

from spectrum_watch.configuration import Role
from tests.simulator.cluster import READER
from tests.simulator.faults import FaultInjector


def _wait(cluster, duration_s):
    cluster.world.run_for(duration_s * cluster.world.random.uniform(0.5, 1.5))


def _choose_holder_majority(cluster):
    holders = cluster.list_processes(Role.HOLDER)
    return cluster.world.random.sample(holders, len(holders) // 2 + 1)


def _list_servers(cluster):
    servers = cluster.list_processes(Role.AGGREGATOR, Role.COORDINATOR, Role.HOLDER, Role.GATEWAY)
    return [process for process in servers if process.node != READER]


def _stop_processes(cluster, processes):
    for process in processes:
        cluster.world.log_event(f"FAULT {process.node} loses power")
        process.stop(is_power_loss=True)


def _start_processes(cluster, processes, spread_s):
    world = cluster.world
    for process in processes:
        world.schedule(world.now + world.random.uniform(0, spread_s), process.start)


def _choose_receivers(cluster):
    receivers = cluster.list_processes(Role.RECEIVER)
    return cluster.world.random.sample(receivers, math.ceil(0.45 * len(receivers)))


def cut_off_receivers(cluster):
    duration_s = cluster.world.random.uniform(1, 4)
    receivers, aggregators = _choose_receivers(cluster), cluster.list_processes(Role.AGGREGATOR)
    FaultInjector(cluster).separate_nodes(receivers, aggregators, duration_s)
    if cluster.world.random.random() < 0.5:  # The links time out.
        for receiver in receivers:
            for aggregator in aggregators:
                receiver.cut_link(aggregator.node, duration_s)
    cluster.world.run_for(duration_s)


def stop_receivers(cluster):
    """Their radios keep measuring, and resend afterwards."""
    receivers = _choose_receivers(cluster)
    _stop_processes(cluster, receivers)
    _wait(cluster, 3)
    _start_processes(cluster, receivers, 1)


def cut_off_receivers_with_backlog(cluster):
    for holder in _choose_holder_majority(cluster):
        holder.pause(3)
    cluster.world.run_for(3)
    cut_off_receivers(cluster)


def pause_holders(cluster):
    duration_s = cluster.world.random.uniform(3, 6)
    for holder in _choose_holder_majority(cluster):
        holder.pause(duration_s)
    cluster.world.run_for(duration_s)


def restart_servers(cluster):
    _stop_processes(cluster, _list_servers(cluster))
    _wait(cluster, 4)
    _start_processes(cluster, _list_servers(cluster), 0.3)


def start_receivers_late(cluster):
    _stop_processes(cluster, cluster.list_processes(Role.COORDINATOR))
    _wait(cluster, 2)
    servers, receivers = _list_servers(cluster), cluster.list_processes(Role.RECEIVER)
    _stop_processes(cluster, servers + receivers)
    _start_processes(cluster, servers, 0.3)
    _wait(cluster, 8)
    _start_processes(cluster, receivers, 1)


def fill_measurement_logs(cluster):
    """The holders stay down for about as long as a measurement log lasts."""
    holders, settings = _choose_holder_majority(cluster), cluster.settings
    _stop_processes(cluster, holders)
    _wait(cluster, 1.2 * settings.measurement_log_frames * settings.frame_period_ms / 1000)
    _start_processes(cluster, holders, 0.3)


def cut_off_receivers_with_clocks_ahead(cluster):
    holders = _choose_holder_majority(cluster)
    for holder in holders:
        holder.clock_step_s = 30
    cut_off_receivers(cluster)
    for holder in holders:
        holder.clock_step_s = 0


def cut_off_receivers_repeatedly(cluster):
    """Each outage has another coordinator, and begins before the last one is recovered."""
    for _ in range(3):
        stopped = _choose_receivers(cluster)
        _stop_processes(cluster, stopped)
        _wait(cluster, 2.5)
        coordinators = cluster.list_processes(Role.COORDINATOR)
        _stop_processes(cluster, coordinators)
        _start_processes(cluster, stopped + coordinators, 0.1)
        _wait(cluster, 0.7)


OUTAGES = [
    (cut_off_receivers, {}),
    (stop_receivers, {}),
    (cut_off_receivers_with_backlog, {}),
    (start_receivers_late, {}),
    (fill_measurement_logs, {"measurement_log_frames": 100}),
    (cut_off_receivers_with_clocks_ahead, {}),
    (cut_off_receivers_repeatedly, {}),
]
"""Each script, and the settings that it needs. A seed runs number `seed % len(OUTAGES)`."""
