"""Measure the servers' CPU time for a fleet that this machine could not run in real time.

    python -m benchmarks.server_cost RECORDING --receivers 10000 [--profile coordinator]

The aggregators, solvers, coordinators and holders are the real state machines, in one process and
in virtual time, each with a core of its own: a step lasts for its measured CPU time. Receivers
replay recorded answers after the delays of `field` links. Sockets, TLS and gateways are left out;
`benchmarks.aggregator_cost` has the first two. RECORDING caches the answers of this fleet size.
"""

import argparse
import cProfile
import gc
import heapq
import itertools
import math
import pstats
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path
from random import Random

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.recorded_answers import RecordedFrame, load_frames, substitute_queries
from benchmarks.tables import format_table
from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.aggregator.server import MAX_STEP_INTERVAL_S
from spectrum_watch.cluster.nodes import load_role
from spectrum_watch.cluster.provisioning import Layout, _create_configuration
from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.holder.machine import Holder
from spectrum_watch.holder.store import SqliteStore, get_genesis
from spectrum_watch.protocol import fusion, levels
from spectrum_watch.protocol.bitmap_arrays import unpack_ids
from spectrum_watch.protocol.framing import HEADER_BYTES, Message, encode_message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.radio_conditions import RadioCondition
from spectrum_watch.protocol.records import MapRecord
from spectrum_watch.receiver.clock import MAX_PROBE_PERIOD_S
from spectrum_watch.recovery.matrix import ENTRY_HASH_BYTES, GEOMETRY_HASH_BYTES
from spectrum_watch.replication.responsiveness import ProcessTimes
from spectrum_watch.simulation.geography import create_locations
from spectrum_watch.simulation.links import assign_links
from spectrum_watch.solver.machine import Solver

HOP_S = 0.0002
CONNECTION_TIME_S, FIRST_FRAME_TIME_S, WARM_UP_END_S = 0.5, 4.5, 5.5
UPTIME_S, RESTART_TIME_S = 3600, 0.5
"""Each receiver loses its links once an hour."""
GATEWAY = NodeId(Role.GATEWAY, 0)
"""It only counts the bytes that coordinators send it."""


@cache
def get_decoder(message_type: type) -> Callable[[bytes], Message]:
    return msgspec.msgpack.Decoder(message_type).decode


def are_linked(first: NodeId, second: NodeId) -> bool:
    roles = {first.role, second.role}
    return roles <= {Role.HOLDER, Role.COORDINATOR} if Role.HOLDER in roles else len(roles) == 2


@dataclass(eq=False)
class Process:
    node: NodeId
    machine: StateMachine
    inbox: list[Callable[[float], None]] = field(default_factory=list)
    busy_until: float = 0.0
    running_s: float = 0.0
    wake_time: float = math.inf
    steps_s: list[float] = field(default_factory=list)
    received_bytes: int = 0


class Simulation:
    def __init__(
        self, configuration: Configuration, frames: list[RecordedFrame], directory: Path
    ) -> None:
        self.now, self._configuration, self._frames = 0.0, configuration, frames
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._order, self._generator = itertools.count(), np.random.default_rng(1)
        self._epoch_s = configuration.band.get_start_time(configuration.first_frame)
        self._epoch_s -= FIRST_FRAME_TIME_S
        self._payloads = {q.encoded: x for frame in frames for q, x in frame.answers.items()}
        links = assign_links("field", len(configuration.receivers), 1)
        self._links = np.array([link[1:4] for link in links]).T
        self._fingerprints: list[bytes] = []
        self._answer_times = np.zeros(len(links))
        self._held_tasks: list[list[tuple]] = [[] for _ in links]
        self._multicasts: list[tuple[int, Message]] = []
        self.profiles: dict[Role, cProfile.Profile] = {}
        self.maps: list[tuple[float, MapRecord]] = []
        """With the seconds from each frame's end until it was proposed."""
        self.gateway_bytes = 0
        roles = Role.HOLDER, Role.COORDINATOR, Role.SOLVER, Role.AGGREGATOR
        self.processes = {
            node: Process(node, self._create_machine(node, directory))
            for node in configuration.list_nodes(*roles)
        }
        for first, second in itertools.permutations(self.processes.values(), 2):
            if are_linked(first.node, second.node):
                self._deliver(first, partial(first.machine.handle_connect, second.node))
        for process in map(self.processes.get, configuration.list_nodes(Role.COORDINATOR)):
            self._deliver(process, partial(process.machine.handle_connect, GATEWAY))
        self._schedule(CONNECTION_TIME_S, self._connect_receivers)
        self._schedule(FIRST_FRAME_TIME_S, self._restart_receiver)

    def run_until(self, end_time: float) -> None:
        while self._events[0][0] < end_time:
            self.now, _, action = heapq.heappop(self._events)
            action()

    def kill_process(self, role: Role) -> None:
        """Kill the busiest one. Its peers notice once its last messages have arrived."""
        candidates = [x for x in self.processes.values() if x.node.role is role]
        victim = max(candidates, key=lambda process: sum(process.steps_s))
        due_time = max(self.now, victim.busy_until) + 2 * HOP_S
        victim.busy_until = victim.wake_time = math.inf
        for process in self.processes.values():
            if process is not victim and are_linked(process.node, victim.node):
                handler = partial(process.machine.handle_disconnect, victim.node)
                self._schedule(due_time, partial(self._deliver, process, handler))

    def _read_wall_clock(self) -> float:
        return self._epoch_s + self.now

    def _read_cpu_time(self) -> float:
        return time.thread_time()

    def _finish_answers(self, ids: np.ndarray, arrival_times: np.ndarray) -> np.ndarray:
        """Return when the receivers `ids` have answered. They take no time."""
        return arrival_times

    def _create_machine(self, node: NodeId, directory: Path) -> StateMachine:
        configuration, read_clock = self._configuration, self._read_wall_clock
        if node.role is Role.HOLDER:
            store = SqliteStore(directory / str(node), get_genesis(configuration))
            return Holder(configuration, node, store, read_clock, Random(node.number))
        if node.role is Role.SOLVER:
            return Solver(configuration)
        if node.role is Role.AGGREGATOR:
            return Aggregator(configuration, read_clock, lambda *x: self._multicasts.append(x))

        def read_times(now: float) -> ProcessTimes:
            running_s = self.processes[node].running_s if now else 0.0
            return ProcessTimes(now, running_s, running_s)

        machine = Coordinator(configuration, node, Random(node.number), read_times, read_clock)
        append = machine._proposer.append

        def append_and_record(records: list[MapRecord]) -> None:
            get_start_time = configuration.band.get_start_time
            self.maps += [(read_clock() - get_start_time(x.end_frame), x) for x in records]
            append(records)

        machine._proposer.append = append_and_record
        return machine

    def _connect_receivers(self) -> None:
        """The whole fleet connects at once."""
        suffix = self._configuration.band.channel_count.to_bytes(2, "little")
        for number in range(len(self._answer_times)):
            fingerprint = self._generator.bytes(ENTRY_HASH_BYTES + GEOMETRY_HASH_BYTES) + suffix
            self._fingerprints.append(fingerprint)
            self._send_health(number)
            due_time = self._round_up(self.now + MAX_PROBE_PERIOD_S * self._generator.random())
            self._schedule(float(due_time), partial(self._probe_clock, number))

    def _send_health(self, number: int) -> None:
        fields = self._fingerprints[number], None, {}, True, 0, RadioCondition.SIGNAL
        health = fusion.Health(*fields, unix_time=self._read_wall_clock())
        receiver = NodeId(Role.RECEIVER, number)
        for node in self._configuration.get_aggregators(number):
            self.processes[node].machine.peer_versions[receiver] = "1.0"
            self._transmit(receiver, node, health, self.now)

    def _restart_receiver(self) -> None:
        number = int(self._generator.integers(len(self._fingerprints)))
        for process in map(self.processes.get, self._configuration.get_aggregators(number)):
            receiver = NodeId(Role.RECEIVER, number)
            self._deliver(process, partial(process.machine.handle_disconnect, receiver))
        self._schedule(self.now + RESTART_TIME_S, partial(self._send_health, number))
        self._schedule(self.now + UPTIME_S / len(self._fingerprints), self._restart_receiver)

    def _probe_clock(self, number: int) -> None:
        node = self._configuration.get_aggregators(number)[0]
        self._transmit(NodeId(Role.RECEIVER, number), node, fusion.ClockProbe(number, 0), self.now)
        self._schedule(self.now + MAX_PROBE_PERIOD_S, partial(self._probe_clock, number))

    def _schedule(self, due_time: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._events, (due_time, next(self._order), action))

    def _deliver(self, process: Process, handler: Callable[[float], None]) -> None:
        process.inbox.append(handler)
        self._wake(process, self.now)

    def _wake(self, process: Process, wake_time: float) -> None:
        if (wake_time := max(wake_time, process.busy_until)) < process.wake_time:
            process.wake_time = wake_time
            self._schedule(wake_time, partial(self._run_step, process))

    def _transmit(self, sender: NodeId, peer: NodeId, message: Message, due_time: float) -> None:
        data = encode_message(message)[HEADER_BYTES:]
        if (process := self.processes.get(peer)) is None:
            self.gateway_bytes += len(data)
            return
        process.received_bytes += len(data)
        decode = get_decoder(type(message))

        def handle_data(now: float) -> None:
            process.machine.handle_message(sender, decode(data), now)

        self._schedule(due_time, partial(self._deliver, process, handle_data))

    def _run_step(self, process: Process) -> None:
        if process.wake_time != self.now:
            return
        machine, started_at = process.machine, self._read_cpu_time()
        if profile := self.profiles.get(process.node.role):
            profile.enable()
        for handler in process.inbox:
            handler(self.now)
        deadline = machine.advance(self.now)
        for _, message in machine.outbox:
            encode_message(message)
        if profile:
            profile.disable()
        process.steps_s.append(self._read_cpu_time() - started_at)
        process.busy_until = end_time = self.now + process.steps_s[-1]
        process.running_s += process.steps_s[-1]
        process.inbox, process.wake_time = [], math.inf
        for peer, message in machine.outbox:
            if type(message) is levels.LevelRequest:
                codes = self._generator.integers(200, size=len(message.segments) // 4).tolist()
                answer = levels.LevelAnswer(message.first_frame, codes)
                due_time = float(self._round_up(end_time + self._links[0, peer.number]))
                self._transmit(peer, process.node, answer, due_time)
            else:
                self._transmit(process.node, peer, message, end_time + HOP_S)
        for receivers, message in self._multicasts:
            if type(message) is fusion.Request:
                self._answer_request(process, unpack_ids(receivers), message)
        machine.outbox.clear()
        self._multicasts.clear()
        self._wake(process, deadline)

    def _round_up(self, due_time):
        """An aggregator reads its receivers' links only at intervals."""
        return np.ceil(due_time / MAX_STEP_INTERVAL_S) * MAX_STEP_INTERVAL_S

    def _answer_request(self, process: Process, ids: np.ndarray, request: fusion.Request) -> None:
        """A loss costs one more round trip. A link's answers keep their order.

        A task whose frame has not ended is held until the receiver's next request.
        """
        round_trips_s, jitters_s, loss_probabilities = self._links[:, ids]
        jitter, loss = self._generator.random((2, len(ids)))
        delays_s = (round_trips_s * (1 + (loss < 2 * loss_probabilities)) + jitters_s * jitter) / 2
        arrival_times = process.busy_until + delays_s
        times = self._round_up(self._finish_answers(ids, arrival_times) + delays_s)
        times = np.maximum(times, self._answer_times[ids])
        self._answer_times[ids], tasks = times, []
        for task in request.tasks:
            end_frame = request.progress.saved_end_frame + task.frame_offset + 1
            ended_at = self._configuration.band.get_start_time(end_frame) - self._epoch_s
            tasks.append((task.id, self._payloads.get(task.query), ended_at))
        answers = defaultdict(dict)
        for number, arrival_time, due_time in zip(
            *map(np.ndarray.tolist, (ids, arrival_times, times)), strict=True
        ):
            answer, held = fusion.Answer(request.sequence, {}, {}), []
            for task in self._held_tasks[number] + tasks:
                task_id, payloads, ended_at = task
                if payloads is None:
                    answer.outcomes[task_id] = fusion.Outcome.STORED
                elif arrival_time < ended_at:
                    held.append(task)
                else:
                    answer.payloads[task_id] = payloads[number]
                    process.received_bytes += len(payloads[number])
            self._held_tasks[number], answers[due_time][number] = held, answer
        for due_time, group in answers.items():
            self._schedule(due_time, partial(self._deliver_answers, process, group))

    def _deliver_answers(self, process: Process, by_id: dict[int, fusion.Answer]) -> None:
        ids, answers = np.array(list(by_id)), list(by_id.values())
        handler = process.inbox[-1] if process.inbox else None
        if isinstance(handler, partial) and handler.func == process.machine.handle_answers:
            ids, answers = np.append(handler.args[0], ids), handler.args[1] + answers
            process.inbox.pop()
        self._deliver(process, partial(process.machine.handle_answers, ids, answers))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recording", type=Path)
    parser.add_argument("--receivers", type=int, default=10_000)
    parser.add_argument("--aggregators", type=int)
    parser.add_argument("--solvers", type=int)
    parser.add_argument("--duration", type=float, default=2, help="virtual seconds")
    parser.add_argument("--kill", type=Role, help="a process of this role, after the warm-up")
    parser.add_argument("--profile", type=Role, help="this slows the role, also in virtual time")
    options = parser.parse_args()
    threadpool_limits(1)
    for role in Role.AGGREGATOR, Role.SOLVER, Role.COORDINATOR:
        load_role(role)
    substitute_queries(frames := load_frames(options.recording, options.receivers))
    counts = {"aggregator_count": options.aggregators, "solver_count": options.solvers}
    layout = Layout(create_locations(range(options.receivers)), base_port=2000, **counts)
    gc.disable()  # A collection would charge one node for the objects of all.
    with tempfile.TemporaryDirectory() as directory:
        simulation = Simulation(_create_configuration(layout), frames, Path(directory))
        by_role, start_steps_s = defaultdict(list), Counter()
        simulation.run_until(FIRST_FRAME_TIME_S)
        for node, process in simulation.processes.items():
            by_role[node.role].append(process)
            start_steps_s[node.role] = max(start_steps_s[node.role], *process.steps_s)
            process.steps_s = []
        simulation.run_until(WARM_UP_END_S)
        if options.kill:
            simulation.kill_process(options.kill)
        for process in simulation.processes.values():
            process.steps_s, process.received_bytes = [], 0
        simulation.maps, simulation.gateway_bytes = [], 0
        if options.profile:
            simulation.profiles[options.profile] = cProfile.Profile()
        simulation.run_until(WARM_UP_END_S + options.duration)
    rows = [
        (
            *(role, len(group), f"{sum(sum(x.steps_s) for x in group) / options.duration:.2f}"),
            f"{max(sum(x.steps_s) for x in group) / options.duration:.2f}",
            f"{max(x.received_bytes for x in group) / options.duration / 1e6:.1f}",
            f"{1e3 * max(max(x.steps_s, default=0) for x in group):.1f}",
            f"{1e3 * start_steps_s[role]:.0f}",
        )
        for role, group in by_role.items()
    ]
    header = "Role", "Processes", "Cores", "Busiest", "Its MB/s in", "Longest step, ms"
    print(format_table((*header, "While the fleet connects, ms"), rows))
    if simulation.maps:
        latencies_s, records = zip(*simulation.maps, strict=True)
        used_count = sum(b - a + 1 for record in records for a, b in record.contributors)
        median_ms, max_ms = 1e3 * np.percentile(latencies_s, (50, 100))
        print(
            f"\n{len(records) / options.duration:.0f} records/s, of "
            f"{len(msgspec.msgpack.encode(records)) // len(records)} B and "
            f"{np.mean([record.iterations for record in records]):.2f} iterations, with "
            f"{used_count / len(records) / options.receivers:.2%} of the receivers. "
            f"Until proposed: median {median_ms:.0f} ms, max {max_ms:.0f} ms. "
            f"Status: {simulation.gateway_bytes / options.duration / 1e6:.2f} MB/s."
        )
    for profile in simulation.profiles.values():
        pstats.Stats(profile).strip_dirs().sort_stats("tottime").print_stats(25)


if __name__ == "__main__":
    main()
