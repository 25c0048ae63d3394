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
from spectrum_watch.simulation.links import assign_links
from spectrum_watch.solver.machine import Solver
from tests.simulator import clients, workloads
from tests.simulator.disks import HolderProcess, ReceiverProcess
from tests.simulator.world import START_TIME, Process, World

READER, GATEWAY = NodeId(Role.GATEWAY, 0), NodeId(Role.GATEWAY, 1)


@dataclass(frozen=True)
class Settings:
    is_full: bool = False
    """Run every role. Otherwise only the map log runs, with generated records."""
    holder_count: int = 5
    coordinator_count: int = 3
    aggregator_count: int = 2
    solvers_per_coordinator: int = 1
    receiver_count: int | None = None
    """By default, the workload's."""
    delay_s: float = 0.0002
    jitter_s: float = 0.0002
    sync_s: float = 0.001
    append_interval_s: float = 0.01
    workload: str = "distant"
    link_profile: str = "loopback"
    frame_period_ms: int = 50
    message_cpu_s: float = 0.0
    insufficient_timeout_ms: float = 1000
    measurement_log_frames: int = 60_000


DEFAULT_SETTINGS = Settings()


@cache
def create_configuration(holder_count, coordinator_count, settings=DEFAULT_SETTINGS):
    ports = iter(range(1, 100))

    def create_endpoints(count, endpoint_type=Endpoint):
        return tuple(endpoint_type("127.0.0.1", next(ports)) for _ in range(count))

    band = Band(
        channel_count=workloads.CHANNEL_COUNT,
        projection_count=workloads.PROJECTION_COUNT,
        frame_period_ms=settings.frame_period_ms,
    )
    workload = workloads.get_workload(settings.workload, settings.receiver_count)
    return Configuration(
        cluster_id="simulated",
        first_frame=clients.get_first_frame(band, START_TIME + 0.3),
        band=band,
        measurement_log_frames=settings.measurement_log_frames,
        timing=Timing(
            tick_period_ms=settings.frame_period_ms / 2,
            insufficient_timeout_ms=settings.insufficient_timeout_ms,
            group_commit_ms=100,
        ),
        coordinators=create_endpoints(coordinator_count),
        holders=create_endpoints(holder_count),
        gateways=create_endpoints(2),
        aggregators=create_endpoints(settings.aggregator_count),
        solvers_per_coordinator=settings.solvers_per_coordinator,
        receivers=create_endpoints(workload.receiver_count, ReceiverSite),
    )


class SimulatedCluster:
    def __init__(self, seed, settings, transcript=None):
        self.settings = settings
        self.world = world = World(Random(seed), transcript)
        world.delay_s, world.jitter_s = settings.delay_s, settings.jitter_s
        self.configuration = create_configuration(
            settings.holder_count, settings.coordinator_count, settings
        )
        self.workload = workloads.get_workload(settings.workload, settings.receiver_count)
        self._add_map_log()
        if settings.is_full:
            self._add_fusion_tree()
            receivers = self.configuration.list_nodes(Role.RECEIVER)
            links = assign_links(settings.link_profile, len(receivers), seed)
            world.access_links = dict(zip(receivers, links, strict=True))
        for process in world.processes.values():
            process.message_cpu_s = settings.message_cpu_s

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
                clocks = process.read_times, process.read_wall_clock
                return Coordinator(configuration, process.node, world.random, *clocks)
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
            number, boot_id = process.node.number, str(process.boot_count)
            return Receiver(configuration, number, process.files, process.read_wall_clock, boot_id)

        def create_radio(process):
            number, clock = process.node.number, process.read_wall_clock
            return clients.Radio(configuration.band, self.workload, number, clock)

        for node in configuration.list_nodes(Role.AGGREGATOR):
            Process(world, node, lambda item: Aggregator(configuration, item.read_wall_clock))
        for node in configuration.list_nodes(Role.SOLVER):
            peers = configuration.list_nodes(Role.COORDINATOR, Role.AGGREGATOR)
            Process(world, node, lambda _: Solver(configuration), peers)
        for node in configuration.list_nodes(Role.RECEIVER):
            aggregators = configuration.get_aggregators(node.number)
            ReceiverProcess(world, node, create_receiver, aggregators)
            Process(world, NodeId(Role.RADIO, node.number), create_radio, [node])
        peers = configuration.list_nodes(Role.HOLDER, Role.COORDINATOR)
        Process(world, GATEWAY, lambda _: Follower(configuration, GATEWAY.number, Random(0)), peers)
