"""Measure real coordinators, holders and gateways with the links of a large fleet, on four cores.

    python -m benchmarks.coordinator_cost RECORDING --receivers 10000 [--kill]

Those nodes are real processes with TLS. One other process replaces the aggregators and solvers: it
reports the fleet, and returns the maps of RECORDING (see `benchmarks.server_cost`, any fleet size)
a fixed time after each frame's end. This process is the subscriber.
"""

import argparse
import dataclasses
import gc
import heapq
import itertools
import math
import multiprocessing
import os
import select
import signal
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.aggregator_cost import POLL_PERIOD_S
from benchmarks.real_nodes import StepMeter, read_cpu_time_s
from benchmarks.recorded_answers import load_frames
from benchmarks.server_cost import UPTIME_S
from benchmarks.tables import format_table
from spectrum_watch.cluster.nodes import NICENESS, load_role, raise_priority, run_node
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.protocol import fusion, levels, solving
from spectrum_watch.protocol.bitmap_arrays import pack_ids, unpack_ids
from spectrum_watch.protocol.bitmaps import decode_bitmap
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.radio_conditions import RadioCondition
from spectrum_watch.protocol.replies import Replies
from spectrum_watch.protocol.traces import Span, Stage
from spectrum_watch.receiver.clock import MAX_PROBE_PERIOD_S
from spectrum_watch.recovery.encoding import encode_hint, encode_occupancy
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.receiver_levels import ReceiverLevels
from spectrum_watch.simulation.geography import create_locations
from spectrum_watch.simulation.harness import connect_subscriber
from spectrum_watch.transport.server import Server

PLAN_DELAY_S, RESULT_DELAY_S, ROUND_TRIP_MS = 0.025, 0.075, 45
LATE_SHARE, COUNTERS = 0.01, {"link_timeouts": 1}
WARM_UP_S = 8.0
GENERATOR = np.random.default_rng(1)

Schedule = Callable[[float, StateMachine, NodeId, Message], None]


class _Aggregator(StateMachine):
    def __init__(self, healths: dict[int, fusion.Health], schedule: Schedule) -> None:
        super().__init__()
        self.healths = healths
        self.changes: dict[NodeId, dict[int, fusion.Health | None]] = {}
        self._schedule = schedule

    def handle_connect(self, peer: NodeId, now: float) -> None:
        self.changes[peer] = dict(self.healths)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is fusion.Poll:
            delays = b""
            if assignment := message.assignment:
                ids = unpack_ids(decode_bitmap(assignment.assigned))
                rows = np.full((len(ids), 3), ROUND_TRIP_MS, "<u2")
                rows[:, 0] = ids
                delays = rows.tobytes()
                for _ in range(GENERATOR.poisson(len(ids) * POLL_PERIOD_S / MAX_PROBE_PERIOD_S)):
                    due_time = now + POLL_PERIOD_S * GENERATOR.random()
                    self._schedule(due_time, self, peer, fusion.ClockProbe(0, now))
            changes, self.changes[peer] = self.changes[peer], {}
            clock = fusion.ClockReading(time.time(), len(self.healths))
            fields = changes, {}, message.sent_at, delays, False, None, ROUND_TRIP_MS / 1e3, clock
            self.send(peer, fusion.Membership(*fields))
        elif type(message) is levels.LevelQuery:
            ids = unpack_ids(decode_bitmap(message.assigned))[: levels.STRONGEST_COUNT].tolist()
            strongest = [[(key % 200, key) for key in ids]] * (len(message.request.segments) // 4)
            summary = levels.LevelSummary(message.request.first_frame, message.assigned, strongest)
            self.send(peer, summary)

    def advance(self, now: float) -> float:
        return math.inf


class _Solver(StateMachine):
    def __init__(self, results: list[solving.Solved], count: int, schedule: Schedule) -> None:
        super().__init__()
        self._results, self._schedule = results, schedule
        self._silences_s = dict.fromkeys(range(count), 0.0)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is solving.SolverPoll:
            self.send(peer, solving.SolverState(now, self._silences_s, {}, []))
        elif type(message) is solving.Solve and message.frame_count == 1:
            result = self._results[message.frame % len(self._results)]
            start_time = now + max(message.end_delay_s or 0, 0)
            planned = solving.Planned(message.attempt, result.replies.contributors, result.hint)
            self._schedule(start_time + PLAN_DELAY_S, self, peer, planned)
            spans = [Span(stage, now, 1) for stage in list(Stage)[:6]]
            result = replace(result, attempt=message.attempt, spans=spans)
            self._schedule(start_time + RESULT_DELAY_S, self, peer, result)

    def advance(self, now: float) -> float:
        return math.inf


def create_result(occupancy: Occupancy, receiver_count: int) -> solving.Solved:
    """Every map excludes other receivers."""
    ids = np.flatnonzero(GENERATOR.random(receiver_count) > LATE_SHARE)
    _, front_ends, codes = (np.resize(x, receiver_count)[ids] for x in occupancy.levels)
    levels = ReceiverLevels(ids.astype(np.uint16), np.ones_like(front_ends), codes)
    occupancy = dataclasses.replace(occupancy, levels=levels)
    replies = Replies(0, pack_ids(ids)).encode()
    return solving.Solved(0, replies, encode_occupancy(occupancy), encode_hint(occupancy), 2, [])


def run_fleet(cluster: Cluster, occupancies: list[Occupancy]) -> None:
    configuration, order, epoll = cluster.configuration, itertools.count(), select.epoll()
    receiver_count, pending, servers = len(configuration.receivers), [], {}
    healths = defaultdict(dict)
    for number in range(receiver_count):
        fields = (
            GENERATOR.bytes(96) + b"\0\x10",
            None,
            COUNTERS,
            True,
            0,
            RadioCondition.SIGNAL,
            "1",
        )
        for node in configuration.get_aggregators(number):
            healths[node][number] = fusion.Health(*fields)
    results = [create_result(item, receiver_count) for item in 64 * occupancies]

    def send_message(machine: StateMachine, peer: NodeId, message: Message) -> None:
        machine.send(peer, message)
        servers[machine].send_outbox(time.monotonic())

    def schedule_message(due_time: float, *arguments) -> None:
        heapq.heappush(pending, (due_time, next(order), partial(send_message, *arguments)))

    def step_server(server: Server) -> None:
        heapq.heappush(pending, (server.step(), next(order), partial(step_server, server)))

    def change_health() -> None:
        number = int(GENERATOR.integers(receiver_count))
        for node in configuration.get_aggregators(number):
            health = replace(healths[node][number], counters={"link_timeouts": next(order)})
            for changes in aggregators[node].changes.values():
                changes[number] = health
        due_time = time.monotonic() + UPTIME_S / receiver_count
        heapq.heappush(pending, (due_time, next(order), change_health))

    aggregators = {node: _Aggregator(healths[node], schedule_message) for node in healths}
    for node, machine in aggregators.items():
        servers[machine] = Server(cluster, node, machine, listen=True)
    for node in configuration.list_nodes(Role.SOLVER):
        machine = _Solver(results, len(aggregators), schedule_message)
        servers[machine] = Server(cluster, node, machine, dial=[Role.COORDINATOR])
    by_descriptor = {server.fileno(): server for server in servers.values()}
    for descriptor, server in by_descriptor.items():
        epoll.register(descriptor, select.EPOLLIN)
        step_server(server)
    change_health()
    raise_priority(NICENESS[Role.SOLVER])
    gc.freeze()
    while True:
        while (delay_s := pending[0][0] - time.monotonic()) <= 0:
            heapq.heappop(pending)[2]()
        for descriptor, _ in epoll.poll(delay_s):
            by_descriptor[descriptor].step()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recording", type=Path)
    parser.add_argument("--receivers", type=int, default=10_000)
    parser.add_argument("--aggregators", type=int)
    parser.add_argument("--duration", type=float, default=10)
    parser.add_argument("--base-port", type=int)
    parser.add_argument("--directory", type=Path, help="a new one, for `status` during the run")
    parser.add_argument("--kill", action="store_true", help="the leader, halfway")
    options = parser.parse_args()
    threadpool_limits(1)
    occupancies = [frame.result for frame in load_frames(options.recording, 800)]
    layout = Layout(
        create_locations(range(options.receivers)),
        aggregator_count=options.aggregators,
        base_port=options.base_port,
        tls=True,
    )
    context, roles = multiprocessing.get_context("fork"), (Role.COORDINATOR, Role.HOLDER)
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(options.directory or Path(directory), layout)
        configuration = cluster.configuration
        meters = {node: StepMeter() for node in configuration.list_nodes(*roles, Role.GATEWAY)}
        processes = {
            node: context.Process(
                target=meter.run_function, args=(run_node, cluster, node, load_role(node.role))
            )
            for node, meter in meters.items()
        }
        fleet = context.Process(target=run_fleet, args=(cluster, occupancies))
        try:
            for process in *processes.values(), fleet:
                process.start()
            fleet.join(WARM_UP_S)
            if not fleet.is_alive():
                raise SystemExit(f"the fleet's process failed; is {options.recording} outdated?")
            measure_cluster(cluster, processes, meters, options)
        finally:
            for process in *processes.values(), fleet:
                process.terminate()
            for process in *processes.values(), fleet:
                process.join()


def measure_cluster(cluster: Cluster, processes, meters, options: argparse.Namespace) -> None:
    band, latencies_ms = cluster.configuration.band, []
    with connect_subscriber(cluster, 30) as subscriber:
        for item in subscriber.stream_maps():
            if item.frame > band.get_frame(time.time() - 0.15):
                break
        leader = NodeId(Role.COORDINATOR, subscriber.get_status().active_coordinator)
        print(f"Measuring {leader}, process {processes[leader].pid}", flush=True)
        start_steps_ms = {node: meter.take_steps_ms().max() for node, meter in meters.items()}
        before_s = {node: read_cpu_time_s(process.pid) for node, process in processes.items()}
        count = band.get_frame(options.duration)
        gc.freeze()
        raise_priority(NICENESS[Role.GATEWAY])
        for item in itertools.islice(subscriber.stream_maps(), count):
            latencies_ms.append(1e3 * (time.time() - band.get_start_time(item.frame + 1)))
            if options.kill and len(latencies_ms) == count // 2:
                os.kill(processes[leader].pid, signal.SIGKILL)
    rows = []
    for node, process in processes.items():
        cores = (read_cpu_time_s(process.pid) - before_s[node]) / options.duration
        steps_ms = meters[node].take_steps_ms()
        times_ms = *np.percentile(steps_ms, (99, 100)), start_steps_ms[node]
        rate = round(len(steps_ms) / options.duration)
        rows.append((str(node), f"{cores:.3f}", rate, *(f"{x:.1f}" for x in times_ms)))
    header = "Node", "Cores", "Steps/s", "p99 step, ms", "Longest", "Longest while starting"
    print(format_table(header, rows))
    p50_ms, p99_ms, max_ms = np.percentile(latencies_ms, (50, 99, 100))
    print(
        f"\nLatency: p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms, max {max_ms:.0f} ms. "
        f"The solvers' fixed time is {1e3 * RESULT_DELAY_S:.0f} ms of it."
    )


if __name__ == "__main__":
    main()
