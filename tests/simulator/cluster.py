"""Builds a simulated cluster from the production state machines."""

from dataclasses import dataclass
from functools import cache
from random import Random

from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import (
    Band,
    Configuration,
    Endpoint,
    NodeId,
    ReceiverSite,
    Role,
    Timing,
)
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.gateway.follower import Follower
from spectrum_watch.holder.machine import Holder
from spectrum_watch.holder.store import get_genesis
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.replication.proposer import Proposer
from tests.simulator import clients
from tests.simulator.disks import HolderProcess, ReceiverProcess
from tests.simulator.world import START_TIME, Process, World

READER, GATEWAY = NodeId(Role.GATEWAY, 0), NodeId(Role.GATEWAY, 1)


@dataclass(frozen=True)
class Settings:
    is_full: bool = False
    """Run every role. Otherwise only the map log runs, with generated records."""
    holder_count: int = 5
    coordinator_count: int = 3
    delay_s: float = 0.0002
    jitter_s: float = 0.0002
    sync_s: float = 0.001
    append_interval_s: float = 0.01


@cache
def create_configuration(holder_count, coordinator_count):
    ports = iter(range(1, 100))

    def create_endpoints(count, endpoint_type=Endpoint):
        return tuple(endpoint_type("127.0.0.1", next(ports)) for _ in range(count))

    band = Band(
        channel_count=clients.CHANNEL_COUNT,
        projection_count=clients.PROJECTION_COUNT,
        frame_period_ms=50,
    )
    return Configuration(
        cluster_id="simulated",
        first_frame=clients.get_first_frame(band, START_TIME + 0.3),
        band=band,
        timing=Timing(tick_period_ms=25, insufficient_timeout_ms=1000, group_commit_ms=100),
        coordinators=create_endpoints(coordinator_count),
        holders=create_endpoints(holder_count),
        gateways=create_endpoints(2),
        aggregators=create_endpoints(2),
        receivers=create_endpoints(clients.RECEIVER_COUNT, ReceiverSite),
    )


class SimulatedCluster:
    def __init__(self, seed, settings, transcript=None):
        self.settings = settings
        self.world = world = World(Random(seed), transcript)
        world.delay_s, world.jitter_s = settings.delay_s, settings.jitter_s
        self.configuration = create_configuration(settings.holder_count, settings.coordinator_count)
        self._add_map_log()
        if settings.is_full:
            self._add_fusion_tree()

    def list_processes(self, *roles):
        return [item for item in self.world.processes.values() if item.node.role in roles]

    def start_processes(self):
        for process in self.world.processes.values():
            process.start()

    def _add_map_log(self):
        world, configuration, settings = self.world, self.configuration, self.settings
        holders = configuration.list_nodes(Role.HOLDER)
        coordinators = configuration.list_nodes(Role.COORDINATOR)

        def create_holder(process):
            store, clock = process.store, process.read_wall_clock
            return Holder(configuration, process.node, store, clock, world.random)

        def create_coordinator(process):
            if settings.is_full:
                return Coordinator(configuration, process.node, world.random)
            proposer = Proposer(configuration, process.node, world.random)
            interval_s = settings.append_interval_s
            return clients.LogWriter(configuration, proposer, world.random, interval_s)

        genesis = get_genesis(configuration)
        for node in holders:
            process = HolderProcess(world, node, create_holder, holders[: node.number], genesis)
            process.sync_s = settings.sync_s
        aggregators = configuration.list_nodes(Role.AGGREGATOR) if settings.is_full else []
        for node in coordinators:
            Process(world, node, create_coordinator, holders + aggregators)
        peers = holders + coordinators if settings.is_full else holders
        Process(world, READER, lambda _: clients.LogReader(configuration, world.random), peers)

    def _add_fusion_tree(self):
        world, configuration = self.world, self.configuration

        def create_receiver(process):
            number = process.node.number
            return Receiver(configuration, number, process.files, process.read_wall_clock)

        def create_radio(process):
            return clients.Radio(configuration, process.node.number, process.read_wall_clock)

        for node in configuration.list_nodes(Role.AGGREGATOR):
            Process(world, node, lambda _: Aggregator(configuration))
        for node in configuration.list_nodes(Role.RECEIVER):
            aggregators = configuration.get_aggregators(node.number)
            ReceiverProcess(world, node, create_receiver, aggregators)
            Process(world, NodeId(Role.RADIO, node.number), create_radio, [node])
        peers = configuration.list_nodes(Role.HOLDER, Role.COORDINATOR)
        Process(world, GATEWAY, lambda _: Follower(configuration, GATEWAY.number, Random(0)), peers)
