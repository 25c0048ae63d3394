"""The counters of `/metrics` follow Prometheus's rule: only their own process's restart resets."""

import asyncio
import time
from collections import Counter, deque
from random import Random

import pytest
from prometheus_client.parser import text_string_to_metric_families

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.gateway import event_metrics, metrics
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.metrics import encode_metrics
from spectrum_watch.gateway.metrics_snapshot import encode_snapshot
from spectrum_watch.gateway.routes.operations import get_metrics
from spectrum_watch.protocol.control import CoordinatorStatus, ProcessCounters
from spectrum_watch.protocol.fusion import Health
from tests.peers import create_tiny_cluster

AGGREGATORS = [NodeId(Role.AGGREGATOR, number) for number in range(2)]
RECEIVERS = [NodeId(Role.RECEIVER, number) for number in range(4)]
ALL_RECEIVERS = (1 << len(RECEIVERS)) - 1
MAX_DELAY_STEPS = 3


def scrape_counters(gateway):
    text = encode_metrics(None, asyncio.run(encode_snapshot(gateway, time.monotonic()))).decode()
    return {
        (sample.labels["node"], sample.labels["event"]): sample.value
        for family in text_string_to_metric_families(text)
        if family.name == "spectrum_watch_events"
        for sample in family.samples
        if sample.labels["event"].endswith("_link_timeouts")
    }


def create_status(configuration, history, random, is_active):
    """Return the status of a new coordinator, whose two links each have a random delay."""
    fleet, instances = FleetHealth(configuration), {}
    for aggregator in AGGREGATORS:
        processes = random.choice(history)
        changes = {
            node.number: Health(None, None, {"link_timeouts": count}, instance=instance)
            for node, (instance, count) in processes.items()
            if node in RECEIVERS
        }
        instances[aggregator], count = processes[aggregator]
        fleet.apply_changes(aggregator, changes)
        fleet.aggregator_counters[aggregator] = {"link_timeouts": count}
    first = random.getrandbits(len(RECEIVERS))
    fleet.follow_assignments(dict(zip(AGGREGATORS, (first, ALL_RECEIVERS & ~first), strict=True)))
    counters = fleet.list_counters(ALL_RECEIVERS, {}, instances)
    return CoordinatorStatus(is_active, [0, 1], (), (), {}, {}, fleet_counters=counters)


@pytest.mark.parametrize("seed", range(5))
def test_counter_falls_only_when_its_own_node_restarts(tmp_path, seed):
    cluster, random = create_tiny_cluster(tmp_path), Random(seed)
    gateway = Gateway(cluster, NodeId(Role.GATEWAY, 0))
    follower, history = gateway.log.follower, deque(maxlen=MAX_DELAY_STEPS)
    processes, previous = dict.fromkeys(AGGREGATORS + RECEIVERS, (0, 0)), Counter()
    for step in range(1, 200 + MAX_DELAY_STEPS):
        if step < 200:
            processes = {
                node: (step, 0)
                if random.random() < 0.02
                else (instance, count + random.randrange(3))
                for node, (instance, count) in processes.items()
            }
        history.append(processes)
        leader = random.randrange(3)
        for number in range(3):
            coordinator = NodeId(Role.COORDINATOR, number)
            follower.handle_disconnect(coordinator, time.monotonic())
            if number == leader or random.random() < 0.5:
                status = create_status(cluster.configuration, history, random, number == leader)
                follower.handle_message(coordinator, status, time.monotonic() + 60)
        counters = scrape_counters(gateway)
        for node, (started_at, _) in processes.items():
            key = str(node), f"{node.role}_link_timeouts"
            assert counters[key] >= previous[key] or step - started_at < MAX_DELAY_STEPS
        previous = counters
    assert {key: count for key, count in counters.items() if "coordinator" not in key[0]} == {
        (str(node), f"{node.role}_link_timeouts"): count for node, (_, count) in processes.items()
    }


def test_restart_resets_a_series_before_its_next_event(tmp_path):
    gateway = Gateway(create_tiny_cluster(tmp_path), NodeId(Role.GATEWAY, 0))
    for instance, counts in enumerate([{"link_timeouts": 5}, {}]):
        reports = {"receiver-0": ProcessCounters(instance, counts)}
        status = CoordinatorStatus(True, [], (), (), {}, counts, fleet_counters=reports)
        gateway.log.follower.handle_message(
            NodeId(Role.COORDINATOR, 0), status, time.monotonic() + 60
        )
        counters = scrape_counters(gateway)
    assert counters == {
        ("receiver-0", "receiver_link_timeouts"): 0,
        ("coordinator-0", "coordinator_link_timeouts"): 0,
    }


def test_scrape_is_encoded_outside_the_gateways_process(tmp_path, monkeypatch):
    for module in metrics, event_metrics:
        monkeypatch.delattr(module, "generate_latest")

    async def scrape_metrics():
        gateway = Gateway(create_tiny_cluster(tmp_path), NodeId(Role.GATEWAY, 0))
        try:
            return (await get_metrics(gateway)).body
        finally:
            gateway.metrics_pool.close()

    lines = asyncio.run(scrape_metrics()).decode().splitlines()
    assert "spectrum_watch_roster_size 10.0" in lines
    assert 'spectrum_watch_events_total{event="holder_reads",node="gateway-0"} 0.0' in lines


def test_listed_counters_follow_each_report_and_connection(tmp_path):
    fleet, random = FleetHealth(create_tiny_cluster(tmp_path).configuration), Random(0)
    reports, with_counters = {}, set()
    for step in range(300):
        changes = {
            node.number: Health(
                None, None, random.choice([{}, {"a": 1}, {"a": 2}]), instance=random.randrange(2)
            )
            for node in (random.sample(RECEIVERS, 1) if step else RECEIVERS)
        }
        reports |= changes
        with_counters |= {number for number, health in changes.items() if health.counters}
        fleet.apply_changes(AGGREGATORS[0], changes)
        fleet.follow_assignments({AGGREGATORS[0]: ALL_RECEIVERS})
        connected = random.getrandbits(len(RECEIVERS))
        assert fleet.list_counters(connected, {}, {}) == {
            f"receiver-{number}": ProcessCounters(health.instance, health.counters)
            for number, health in reports.items()
            if number in with_counters and connected >> number & 1
        }
