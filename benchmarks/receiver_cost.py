"""Measure what the sites of a full-size fleet cost, with about 25 of its receivers per core.

    python -m benchmarks.receiver_cost RECORDING [--receiver-count 100] [--period 2] [--state live]

The receivers, their simulated radios and their `field` links are those of `bench`. Two processes
replace the servers. They replay the queries of 800 receivers on `mixed`, ask for levels, and probe
each receiver's other link, once a second. RECORDING is the file that caches the queries.
`--state` selects one of STATES, which an overload or an outage leaves behind.
"""

import argparse
import math
import multiprocessing
import pickle
import struct
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from benchmarks.fusion import WARM_UP_COUNT, Fleet
from spectrum_watch.cluster.nodes import NICENESS, raise_priority
from spectrum_watch.cluster.processes import fork_child, stop_children
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.cluster.supervisor import Supervisor
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.protocol import fusion, levels
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.sums import ScoreSum
from spectrum_watch.simulation import usage
from spectrum_watch.simulation.harness import choose_frames
from spectrum_watch.simulation.links import assign_links
from spectrum_watch.simulation.network import Network
from spectrum_watch.simulation.radios import RadioFleet
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from spectrum_watch.simulation.sources import ScenarioSource
from spectrum_watch.transport.batch_server import BatchServer, compile_batch_kernels

SCENARIO = Scenario("mixed", 1)
FLEET_SIZE, RECORDED_FRAME_COUNT = 800, 100
ITERATION_TICKS, UNSAVED_FRAME_COUNT = 4, 20
TICK_PERIOD_S, TICK_DELAY_S = 0.01, 0.001

Recording = list[tuple[list[bytes], tuple[int, ...]]]
"""Each frame's queries and channels."""


class State(NamedTuple):
    """In frames."""

    radio_delay: int = 0
    task_delay: int = 0
    """The saved maps lag by as much."""
    unclosed_count: int = 0
    """Saved frames that are `insufficient`, and so still accept measurements."""
    has_requests: bool = True
    has_aggregators: bool = True


STATES = {
    "live": State(),
    "backlog": State(task_delay=250),
    "late-radios": State(radio_delay=300, task_delay=300),
    "closed": State(radio_delay=300),
    "insufficient": State(radio_delay=300, unclosed_count=10_000),
    "no-leader": State(has_requests=False),
    "no-aggregators": State(has_aggregators=False),
}


class _RecordingFleet(Fleet):
    queries: dict[bytes, list[bytes]]
    """By the first receiver's measurement."""

    def collect(self, query: Query, measurements: dict[int, bytes]) -> ScoreSum:
        self.queries.setdefault(measurements[0], []).append(query.encoded)
        return super().collect(query, measurements)


def record_queries() -> Recording:
    radios = RadioArray(SCENARIO, range(FLEET_SIZE))
    fleet = _RecordingFleet(radios.matrices, is_round_trip_costly=True)
    fleet.queries = {}
    indices = range(WARM_UP_COUNT + RECORDED_FRAME_COUNT)
    solutions = fleet.solve_stream(np.array([radios.generate_measurements(i) for i in indices]))
    channels = [solution.occupancy.channels for solution in solutions]
    return list(zip(fleet.queries.values(), channels, strict=True))[WARM_UP_COUNT:]


@dataclass(frozen=True)
class _LoopedSource(ScenarioSource):
    def get_index(self, frame: int, first_frame: int) -> int:
        return WARM_UP_COUNT + frame % RECORDED_FRAME_COUNT


class _Load(StateMachine):
    """One aggregator's requests. `delays` has the frame, the iteration and the seconds from a
    task's request to its payload. A probe has iteration -1."""

    def __init__(
        self, cluster: Cluster, node: NodeId, recording: Recording, period: int, state: State
    ) -> None:
        super().__init__()
        self.state = state
        self.frames = range(0)
        self.delays: list[tuple[int, int, float]] = []
        self._band, self._recording, self._period = cluster.configuration.band, recording, period
        roster = range(len(cluster.configuration.receivers))
        own = [i for i in roster if cluster.configuration.get_aggregators(i)[0] == node]
        self._groups = [sum(1 << i for i in own[phase::period]) for phase in range(period)]
        self._phases = {number: index % period for index, number in enumerate(own)}
        self._others = [number for number in roster if number not in own]
        self._pending: list[list[fusion.Task]] = [[] for _ in range(period)]
        self._send_times: dict[int, float] = {}
        self._tick = 0
        self._level_request: levels.LevelRequest | None = None
        self.server = BatchServer(
            cluster, node, self, Role.RECEIVER, fusion.Answer, self._handle_answers
        )

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is fusion.ClockProbe:
            self.send(peer, fusion.ClockReply(message, self._read_clock_ms()))
        elif type(message) is fusion.Answer:
            self._handle_answers(np.array([peer.number]), [message], now)

    def advance(self, now: float) -> float:
        if (tick := self._band.get_frame(time.time() - TICK_DELAY_S)) > self._tick:
            self._send_tick(max(self._tick + 1, tick - UNSAVED_FRAME_COUNT), now)
        return now + self._band.get_start_time(self._tick + 1) + TICK_DELAY_S - time.time()

    def _read_clock_ms(self) -> int:
        """The radios are late because this clock is ahead of theirs."""
        return round(1000 * (time.time() + self.state.radio_delay * TICK_PERIOD_S))

    def _handle_answers(
        self, numbers: NDArray[np.int64], answers: list[fusion.Answer], now: float
    ) -> None:
        for number, answer in zip(numbers.tolist(), answers, strict=True):
            if (phase := self._phases.get(number)) is None:
                self.delays.append((answer.sequence, -1, now - self._send_times[answer.sequence]))
                continue
            for task_id, payload in answer.payloads.items():
                frame, iteration = divmod(task_id, 8)
                tick = frame + 1 + iteration * ITERATION_TICKS
                tick += (phase - tick) % self._period
                self.delays.append((frame, iteration, now - self._send_times.get(tick, math.nan)))
                self.counters["payload_bytes"] += len(payload)

    def _send_tick(self, tick: int, now: float) -> None:
        self._tick, state = tick, self.state
        if not state.has_requests and tick in self.frames:
            return
        tick += state.radio_delay - state.task_delay
        self._send_times[tick] = now
        for iteration in range(8):
            frame = tick - 1 - iteration * ITERATION_TICKS
            queries, _ = self._recording[frame % RECORDED_FRAME_COUNT]
            if frame in self.frames and iteration < len(queries):
                for tasks in self._pending:
                    tasks.append(fusion.Task(8 * frame + iteration, frame, queries[iteration]))
        saved_end_frame, phase = tick - UNSAVED_FRAME_COUNT, tick % self._period
        progress = fusion.Progress(self._read_clock_ms(), saved_end_frame, state.unclosed_count)
        tasks = [
            fusion.Task(task.id, task.frame_offset - saved_end_frame, task.query)
            for task in self._pending[phase]
        ]
        self._pending[phase] = []
        self.server.multicast(self._groups[phase], fusion.Request(tick, progress, tasks))
        if probed := sum(1 << number for number in self._others if number % 100 == tick % 100):
            self.server.multicast(probed, fusion.Request(tick, progress, []))
        if tick % 100 == 0 and saved_end_frame - 100 in self.frames:
            self._level_request = self._create_level_request(saved_end_frame)
        if self._level_request:  # An aggregator spreads these too.
            numbers = list(self._phases)
            due = [x for i, x in enumerate(numbers) if 80 * i // len(numbers) == tick % 100]
            self.server.multicast(sum(1 << number for number in due), self._level_request)

    def _create_level_request(self, end_frame: int) -> levels.LevelRequest:
        offsets = list(range(0, 100, 2))
        runs = [
            struct.pack(levels.RUN_FORMAT, channel, index, index + 5)
            for index in range(0, len(offsets), 5)
            for channel in self._recording[(end_frame + 2 * index) % RECORDED_FRAME_COUNT][1]
        ]
        segments = b"".join(runs[:: len(runs) // levels.MAX_SEGMENT_COUNT + 1])
        return levels.LevelRequest(end_frame - 100, offsets, b"".join(runs), segments)


def _run_load(create_load: "partial[_Load]", pipe: Connection) -> None:
    raise_priority(NICENESS[Role.AGGREGATOR])
    load, deadline = create_load(), 0.0
    while not load.frames or time.time() < (load.frames.stop + 50) * TICK_PERIOD_S:
        if not load.frames and pipe.poll():
            load.frames = pipe.recv()
            if not load.state.has_aggregators:
                load.server.close()
                time.sleep(load.frames.stop * TICK_PERIOD_S - time.time() + 1)
                break
        time.sleep(min(max(deadline - time.monotonic(), 0), 0.001))
        deadline = load.server.step()
    pipe.send((load.delays, load.counters))


def print_delays(delays: NDArray[np.float64], frames: range) -> None:
    """The delays include the links' round trips."""
    ages = delays[:, 0] - frames.start
    for label, is_selected in {
        "Frames 0 to 9": (ages < 10) & (delays[:, 1] == 0),
        "Frames 10 to 99": (ages >= 10) & (ages < 100) & (delays[:, 1] == 0),
        "Later frames": (ages >= 100) & (delays[:, 1] == 0),
        "Later iterations": (ages >= 100) & (delays[:, 1] > 0),
        "Probes": (ages >= 100) & (ages < len(frames)) & (delays[:, 1] < 0),
    }.items():
        values = np.nanpercentile(1000 * delays[is_selected, 2], [10, 50, 90, 99])
        print(f"{label}: {is_selected.sum()} answers, p10 p50 p90 p99 {values.round(1)} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recording", type=Path)
    parser.add_argument("--receiver-count", type=int, default=100)
    parser.add_argument("--period", type=int, default=2, help="ticks per request")
    parser.add_argument("--duration", type=int, default=7)
    parser.add_argument("--state", choices=STATES, default="live")
    parser.add_argument("--base-port", type=int)
    options = parser.parse_args()
    threadpool_limits(1, "blas")
    if not options.recording.exists():
        options.recording.write_bytes(pickle.dumps(record_queries()))
    recording, count = pickle.loads(options.recording.read_bytes()), options.receiver_count
    state = STATES[options.state]
    warm_up_count = 100 + max(state.task_delay - state.radio_delay, 0)
    compile_batch_kernels()
    network = Network(assign_links("field", count, 1))
    layout = Layout(
        [(0, 0, "all")] * count, aggregator_count=2, base_port=options.base_port, tls=True
    )
    with tempfile.TemporaryDirectory(dir=options.recording.parent) as directory:
        cluster = create_cluster(Path(directory), network.assign_hosts(layout))
        receivers = cluster.configuration.list_nodes(Role.RECEIVER)
        supervisor = Supervisor(cluster, receivers, lambda x: network.enter_namespace(x.number))
        radios = RadioFleet(cluster, _LoopedSource(SCENARIO), range(count), network=network)
        with network, supervisor, radios:
            pipes = {}
            for node in cluster.configuration.list_nodes(Role.AGGREGATOR):
                pipe, child_pipe = multiprocessing.Pipe()
                create_load = partial(_Load, cluster, node, recording, options.period, state)
                pipes[fork_child(partial(_run_load, create_load, child_pipe))] = pipe
            while not radios.is_ready:
                time.sleep(0.1)
            time.sleep(3)
            frames = choose_frames(cluster, warm_up_count + 100 * options.duration)
            radios.start(frames)
            for pipe in pipes.values():
                pipe.send(frames)
            pids = {"links": network.forwarder_pids, "radios": radios.pids, "load": list(pipes)}
            time.sleep(frames[warm_up_count] * TICK_PERIOD_S - time.time())
            print("Measuring", flush=True)
            before = usage.measure_cpu_seconds(cluster, pids)
            time.sleep(frames.stop * TICK_PERIOD_S - time.time())
            after = usage.measure_cpu_seconds(cluster, pids)
            memory_mb = usage.measure_memory_mb(cluster)["receiver"]
            results = [pipe.recv() for pipe in pipes.values()]
            stop_children(pipes, 1)
    scale = 1e6 / count / (len(frames) - warm_up_count)
    costs = ", ".join(f"{role} {scale * (after[role] - before[role]):.1f}" for role in after)
    byte_count = sum((counters for _, counters in results), Counter[str]())["payload_bytes"]
    print(f"CPU µs per receiver and frame: {costs}")
    print(f"{byte_count / count / len(frames):.0f} B per frame, {memory_mb / count:.1f} MB each")
    if options.state == "live":
        print_delays(np.array([row for delays, _ in results for row in delays]), frames)


if __name__ == "__main__":
    main()
