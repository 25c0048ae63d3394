"""What a coordinator says about a receiver that has a link to each of two aggregators."""

from random import Random

import pytest
from msgspec.structs import replace

from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import Endpoint, NodeId, ReceiverSite, Role
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.holder.machine import Holder
from spectrum_watch.holder.store import get_genesis
from spectrum_watch.protocol.fusion import Answer, Health, Request
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.records import Exclusion
from spectrum_watch.solver.machine import Solver
from tests.coordinator.scripted_fleet import (
    ACTIVE_CHANNEL,
    BAND,
    HOLDER,
    SOLVERS,
    TIMING,
    Observer,
    compute_payload,
)
from tests.peers import COORDINATOR
from tests.simulator.clients import get_first_frame
from tests.simulator.cluster import create_configuration
from tests.simulator.disks import HolderProcess
from tests.simulator.world import START_TIME, Process, World

RECEIVER_COUNT, AGGREGATOR_COUNT = 24, 4


class ScriptedReceiver(StateMachine):
    def __init__(self, number):
        super().__init__()
        self.number, self.problem = number, None
        self._reported = {}

    def handle_connect(self, peer, now):
        self._reported[peer] = None

    def handle_disconnect(self, peer, now):
        self._reported.pop(peer, None)

    def handle_message(self, peer, message, now):
        if type(message) is Request:
            payloads = {
                task.id: compute_payload(self.number, ACTIVE_CHANNEL, task.query)
                for task in message.tasks
                if task.query
            }
            self.send(peer, Answer(message.sequence, payloads))

    def advance(self, now):
        health = Health(Random(self.number).randbytes(64), self.problem, {}, True)
        for peer, reported in self._reported.items():
            if reported != health:
                self._reported[peer] = health
                self.send(peer, health)
        return now + 0.05


class LinkedCluster:
    """Each receiver is a process with links to its two configured aggregators."""

    def __init__(self, seed):
        self.world = world = World(Random(seed))
        self.observer = Observer()
        self.configuration = configuration = replace(
            create_configuration(1, 1),
            band=BAND,
            timing=TIMING,
            first_frame=get_first_frame(BAND, START_TIME + 0.5),
            aggregators=tuple(Endpoint("127.0.0.1", 500 + n) for n in range(AGGREGATOR_COUNT)),
            receivers=tuple(ReceiverSite("127.0.0.1", 1000 + n) for n in range(RECEIVER_COUNT)),
        )
        nodes = configuration.list_nodes(Role.AGGREGATOR)

        def create_holder(process):
            return Holder(configuration, HOLDER, process.store, process.read_wall_clock, Random(0))

        def create_coordinator(_):
            return Coordinator(configuration, COORDINATOR, world.random)

        HolderProcess(world, HOLDER, create_holder, [], get_genesis(configuration))
        Process(world, COORDINATOR, create_coordinator, [HOLDER, *nodes])
        Process(world, NodeId(Role.GATEWAY, 0), lambda _: self.observer, [HOLDER, COORDINATOR])
        for node in SOLVERS:
            Process(world, node, lambda _: Solver(configuration), [COORDINATOR, *nodes])
        self.aggregators = [Process(world, n, lambda _: Aggregator(configuration)) for n in nodes]
        self.receivers = [
            Process(
                world,
                node,
                lambda process: ScriptedReceiver(process.node.number),
                configuration.get_aggregators(node.number),
            )
            for node in configuration.list_nodes(Role.RECEIVER)
        ]
        for process in world.processes.values():
            process.start()
        world.run_for(1)

    def delay_aggregators(self):
        """Pause or stall up to three aggregators, for less than a link timeout."""
        random = self.world.random
        for process in random.sample(self.aggregators, random.randint(1, 3)):
            if random.random() < 0.5:
                process.pause(random.uniform(0.05, 0.8))
            else:
                self.world.stall(process.node, COORDINATOR, random.uniform(0.05, 0.8))


@pytest.mark.parametrize("seed", range(6))
def test_offline_means_that_no_link_exists(seed):
    cluster = LinkedCluster(seed)
    world, stopped = cluster.world, cluster.receivers[seed]
    stopped.stop()
    world.run_for(0.5)
    first_index = len(cluster.observer.records)
    for _ in range(6):
        cluster.delay_aggregators()
        process = world.random.choice(cluster.receivers)
        process.cut_link(cluster.configuration.get_aggregators(process.node.number)[1], 0.2)
        for _ in range(5):
            world.run_for(0.25)
            connected = cluster.observer.status.connected
            assert sum(last + 1 - first for first, last in connected) == RECEIVER_COUNT - 1
    records = cluster.observer.records[first_index:]
    assert {record.get_excluded(Exclusion.OFFLINE) for record in records} == {1 << seed}
    assert any(record.get_excluded(Exclusion.LATE) for record in records)


@pytest.mark.parametrize("seed", range(6))
def test_health_converges_to_the_receivers_last_report(seed):
    cluster = LinkedCluster(seed)
    world, random = cluster.world, cluster.world.random
    for _ in range(4):
        cluster.delay_aggregators()
        for process in random.sample(cluster.receivers, 8):
            peer = random.choice(cluster.configuration.get_aggregators(process.node.number))
            delay_s = random.uniform(0.2, 0.6)
            world.stall(process.node, peer, delay_s)
            process.machine.problem = "log is full"
            process.step()
            # The old report arrives after the other link's new one, and its link then closes.
            world.stall(process.node, peer, 2.5)
            process.machine.problem = None
            process.step()
            world.schedule(world.now + delay_s + 0.05, process.cut_link, peer, 0.1)
        world.run_for(1.6)
        expected = random.choice(cluster.receivers)
        expected.machine.problem = "disk error"
        world.run_for(0.45)
        problems = cluster.observer.status.problems
        assert "log is full" not in problems.values()
        world.run_for(1)
        assert cluster.observer.status.problems[expected.node.number] == "disk error"
        expected.machine.problem = None
