"""Measure the CPU time of one aggregator with the links of a full-size fleet, on two cores.

    python -m benchmarks.aggregator_cost RECORDING [--receivers 10000] [--aggregators 32]

The aggregator is a real node with TLS. One other process replaces its receivers, those that have it
as their backup, the coordinators and the solvers. It replays the queries and answers of RECORDING
(see `benchmarks.server_cost`), each answer after the round trip of a `field` link.
"""

import argparse
import gc
import heapq
import itertools
import math
import multiprocessing
import random
import select
import tempfile
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.real_nodes import StepMeter, read_cpu_time_s
from benchmarks.recorded_answers import RecordedFrame, load_frames
from spectrum_watch.cluster.nodes import load_role, run_node
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.coordinator.machine import STANDBY_POLL_FACTOR
from spectrum_watch.protocol import fusion, levels
from spectrum_watch.protocol.bitmaps import encode_bitmap
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.simulation.geography import create_locations
from spectrum_watch.simulation.links import assign_links
from spectrum_watch.transport.server import Server

SEGMENT_COUNT = 28
FRAME_PERIOD_S, POLL_PERIOD_S, WARM_UP_S = 0.01, 0.025, 5.0
AGGREGATOR = NodeId(Role.AGGREGATOR, 0)
EPOCH, REPORT_DELAY_S = (1, 0), 0.047
TASK_LAGS, SAVE_LAG = (0, 5), 9
"""By how many frames each iteration, and the saved log, follow the newest frame."""


class _Peer(StateMachine):
    """Collects what the aggregator sends."""

    def __init__(self) -> None:
        super().__init__()
        self.inbox: list[Message] = []

    def handle_connect(self, peer: NodeId, now: float) -> None:
        self.outbox += self.greeting

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        self.inbox.append(message)

    def advance(self, now: float) -> float:
        return math.inf

    greeting: tuple[tuple[NodeId, Message], ...] = ()


class Load:
    def __init__(self, cluster: Cluster, frames: list[RecordedFrame]) -> None:
        self.request_count = self.payload_count = self.sums_count = 0
        self._frames, configuration = frames, cluster.configuration
        self._payloads = {q.encoded: x for frame in frames for q, x in frame.answers.items()}
        self._links = assign_links("field", len(configuration.receivers), 1)
        nodes, assigned = configuration.list_nodes(Role.COORDINATOR, Role.SOLVER), 0
        for node in configuration.list_nodes(Role.RECEIVER):
            aggregators = configuration.get_aggregators(node.number)
            nodes += [node] * (AGGREGATOR in aggregators)
            assigned |= (aggregators[0] == AGGREGATOR) << node.number
        self._assigned, self.link_count = encode_bitmap(assigned), assigned.bit_count()
        self._epoll, self._order = select.epoll(), itertools.count()
        self._pending: list[tuple[float, int, Server, Message | None]] = []
        self._answer_times = [0.0] * len(self._links)
        self._servers: dict[int, tuple[NodeId, Server, _Peer]] = {}
        for node in nodes:
            peer = _Peer()
            if node.role is Role.RECEIVER:
                health = fusion.Health(bytes(64), None, {}, True, unix_time=time.time())
                peer.greeting = ((AGGREGATOR, health),)
            server = Server(cluster, node, peer, dial=[AGGREGATOR])
            self._servers[server.fileno()] = node, server, peer
            self._epoll.register(server.fileno(), select.EPOLLIN)
            self._schedule(time.monotonic() + random.random() / 2, server, None)
        self._coordinators, self._solvers = (
            [server for node, server, _ in self._servers.values() if node.role is role]
            for role in (Role.COORDINATOR, Role.SOLVER)
        )
        self._membership_count = 0
        self._order_time = self._poll_time = time.monotonic()
        self._frame = 1000

    def run_for(self, duration_s: float) -> None:
        end_time = time.monotonic() + duration_s
        while (now := time.monotonic()) < end_time:
            if now >= self._order_time:
                self._order_time += FRAME_PERIOD_S
                self._send_orders(now)
            if now >= self._poll_time:
                self._poll_time += POLL_PERIOD_S
                self._send_polls(now)
            while self._pending[0][0] <= now:
                _, _, server, message = heapq.heappop(self._pending)
                if message is None:
                    self._schedule(server.step(), server, None)
                else:
                    server.machine.send(AGGREGATOR, message)
                    server.send_outbox(now)
            for descriptor, _ in self._epoll.poll(0):
                node, server, peer = self._servers[descriptor]
                server.step()
                for message in peer.inbox:
                    self._handle_message(node.number, server, message, now)
                peer.inbox.clear()

    def _schedule(self, due_time: float, server: Server, message: Message | None) -> None:
        heapq.heappush(self._pending, (due_time, next(self._order), server, message))

    def _send_polls(self, now: float) -> None:
        end_frame = self._frame - SAVE_LAG
        assignment = fusion.Assignment(
            EPOCH, time.time(), end_frame, end_frame, self._assigned, b"", b""
        )
        poll = fusion.Poll(now, self._membership_count, assignment)
        self._schedule(now, self._coordinators[0], poll)
        if index := self._membership_count % STANDBY_POLL_FACTOR:
            self._schedule(now + POLL_PERIOD_S / 2, self._coordinators[index], fusion.Poll(now))

    def _send_orders(self, now: float) -> None:
        self._frame += 1
        for index, lag in enumerate(TASK_LAGS):
            frame = self._frame - lag
            query = list(self._frames[frame % len(self._frames)].answers)[index].encoded
            fields = 2 * frame + index, 2 * frame, frame, 1, query, self._assigned, REPORT_DELAY_S
            orders = fusion.Orders(EPOCH, b"", [fusion.Order(*fields, is_hurried=True)], [])
            self._schedule(now, self._solvers[frame % len(self._solvers)], orders)
        if self._frame % 100 == 0:
            runs = bytes(4 * SEGMENT_COUNT)
            query = levels.LevelQuery(
                self._assigned, levels.LevelRequest(self._frame, [], runs, runs)
            )
            self._schedule(now, self._coordinators[0], query)

    def _handle_message(self, number: int, server: Server, message: Message, now: float) -> None:
        answer: Message
        if type(message) is fusion.Request:
            payloads = {task.id: self._payloads[task.query][number] for task in message.tasks}
            answer = fusion.Answer(message.sequence, payloads)
            self.request_count += 1
            self.payload_count += len(payloads)
        elif type(message) is levels.LevelRequest:
            codes = random.choices(range(200), k=SEGMENT_COUNT)
            answer = levels.LevelAnswer(message.first_frame, list(codes))
        else:
            self.sums_count += type(message) is fusion.Sums
            if type(message) is fusion.Membership and server is self._coordinators[0]:
                self._membership_count += 1
            return
        link = self._links[number]
        assert link
        due_time = now + link.round_trip_s + link.jitter_s * random.random()
        self._answer_times[number] = due_time = max(due_time, self._answer_times[number])
        self._schedule(due_time, server, answer)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recording", type=Path)
    parser.add_argument("--receivers", type=int, default=800)
    parser.add_argument("--aggregators", type=int)
    parser.add_argument("--duration", type=float, default=5)
    parser.add_argument("--base-port", type=int)
    options = parser.parse_args()
    threadpool_limits(1, "blas")
    frames = load_frames(options.recording, options.receivers)
    layout = Layout(
        create_locations(range(options.receivers)),
        aggregator_count=options.aggregators,
        base_port=options.base_port,
        tls=True,
    )
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(Path(directory), layout)
        meter = StepMeter()
        arguments = run_node, cluster, AGGREGATOR, load_role(Role.AGGREGATOR)
        process = multiprocessing.get_context("fork").Process(
            target=meter.run_function, args=arguments
        )
        process.start()
        try:
            load = Load(cluster, frames)
            gc.freeze()
            load.run_for(WARM_UP_S)
            print(f"Measuring process {process.pid}", flush=True)
            load.request_count = load.payload_count = load.sums_count = 0
            start_steps_ms = meter.take_steps_ms()
            before_s = read_cpu_time_s(process.pid)
            load.run_for(options.duration)
            steps_ms = meter.take_steps_ms()
            used_s = read_cpu_time_s(process.pid) - before_s
        finally:
            process.terminate()
            process.join()
    count = load.link_count * options.duration / FRAME_PERIOD_S
    print(
        f"Per receiver and frame: {1e6 * used_s / count:.1f} µs, {load.request_count / count:.2f} "
        f"requests, {load.payload_count / count:.2f} payloads; "
        f"{load.link_count * load.sums_count / count:.1f} messages of sums per frame.\n"
        f"{load.link_count} receivers: {used_s / options.duration:.3f} cores, "
        f"{len(steps_ms) / options.duration:.0f} steps/s, "
        f"p99 {np.percentile(steps_ms, 99):.1f} ms, longest {steps_ms.max():.1f} ms, "
        f"or {start_steps_ms.max():.1f} ms while they connected."
    )


if __name__ == "__main__":
    main()
