"""Measure the CPU time of one aggregator with the links of a full-size fleet, on two cores.

    python -m benchmarks.aggregator_cost RECORDING [--duration 5]

The aggregator is a real node with TLS. One other process replaces its 100 receivers, the 100 that
have it as their backup, the coordinators and the solvers. It replays the queries and answers of 800
receivers on `mixed`, each answer after the round trip of a `field` link. RECORDING is the file that
caches them; delete it after a change to their encoding.
"""

import argparse
import heapq
import itertools
import math
import multiprocessing
import pickle
import random
import select
import tempfile
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.fusion import Fleet
from spectrum_watch.cluster.nodes import load_role, run_node
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.protocol import fusion, levels
from spectrum_watch.protocol.bitmaps import encode_bitmap
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.sums import ScoreSum
from spectrum_watch.simulation.links import assign_links
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from spectrum_watch.transport.server import Server

FLEET_SIZE, LINK_COUNT, FRAME_COUNT, SEGMENT_COUNT = 800, 100, 40, 28
FRAME_PERIOD_S, POLL_PERIOD_S, WARM_UP_S = 0.01, 0.025, 3.0
AGGREGATOR = NodeId(Role.AGGREGATOR, 0)
EPOCH, ASSIGNED, REPORT_DELAY_S = (1, 0), encode_bitmap((1 << LINK_COUNT) - 1), 0.047
TASK_LAGS, SAVE_LAG = (0, 5), 9
"""By how many frames each iteration, and the saved log, follow the newest frame."""

Recording = dict[bytes, list[bytes]]
"""The answers of LINK_COUNT receivers to each query, in the order asked."""


class _RecordingFleet(Fleet):
    recording: Recording

    def collect(self, query: Query, measurements: dict[int, bytes]) -> ScoreSum:
        self.recording[query.encoded] = [
            self.pursuits[number].answer_query(query.encoded, measurements[number])
            for number in range(LINK_COUNT)
        ]
        return super().collect(query, measurements)


def record_answers() -> Recording:
    radios = RadioArray(Scenario("mixed", 1), range(FLEET_SIZE))
    fleet = _RecordingFleet(radios.matrices, is_round_trip_costly=True)
    fleet.recording = {}
    fleet.solve_stream(np.array([radios.generate_measurements(i) for i in range(FRAME_COUNT)]))
    return dict(list(fleet.recording.items())[-FRAME_COUNT:])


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
    def __init__(self, cluster: Cluster, recording: Recording) -> None:
        self.request_count = self.payload_count = self.sums_count = 0
        self._recording, self._queries = recording, itertools.cycle(recording)
        self._links = assign_links("field", LINK_COUNT, 1)
        self._epoll, self._order = select.epoll(), itertools.count()
        self._pending: list[tuple[float, int, Server, Message | None]] = []
        self._answer_times = [0.0] * LINK_COUNT
        self._servers: dict[int, tuple[NodeId, Server, _Peer]] = {}
        for node in cluster.configuration.list_nodes(Role.COORDINATOR, Role.SOLVER, Role.RECEIVER):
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
        assignment = fusion.Assignment(EPOCH, time.time(), end_frame, end_frame, ASSIGNED, b"", b"")
        for index, server in enumerate(self._coordinators):
            poll = fusion.Poll(now, self._membership_count, None if index else assignment)
            self._schedule(now + index * POLL_PERIOD_S / 3, server, poll)

    def _send_orders(self, now: float) -> None:
        self._frame += 1
        for index, lag in enumerate(TASK_LAGS):
            frame, query = self._frame - lag, next(self._queries)
            fields = 2 * frame + index, 2 * frame, frame, 1, query, ASSIGNED, REPORT_DELAY_S
            orders = fusion.Orders(EPOCH, b"", [fusion.Order(*fields, is_hurried=True)], [])
            self._schedule(now, self._solvers[frame % len(self._solvers)], orders)
        if self._frame % 100 == 0:
            runs = bytes(4 * SEGMENT_COUNT)
            query = levels.LevelQuery(ASSIGNED, levels.LevelRequest(self._frame, [], runs, runs))
            self._schedule(now, self._coordinators[0], query)

    def _handle_message(self, number: int, server: Server, message: Message, now: float) -> None:
        answer: Message
        if type(message) is fusion.Request:
            payloads = {task.id: self._recording[task.query][number] for task in message.tasks}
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


def read_cpu_time_s(process_id: int | None) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recording", type=Path)
    parser.add_argument("--duration", type=float, default=5)
    parser.add_argument("--base-port", type=int)
    options = parser.parse_args()
    threadpool_limits(1, "blas")
    if not options.recording.exists():
        options.recording.write_bytes(pickle.dumps(record_answers()))
    recording = pickle.loads(options.recording.read_bytes())
    layout = Layout([(0, 0, "all")] * 2 * LINK_COUNT, base_port=options.base_port, tls=True)
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(Path(directory), layout)
        arguments = cluster, AGGREGATOR, load_role(Role.AGGREGATOR)
        process = multiprocessing.get_context("fork").Process(target=run_node, args=arguments)
        process.start()
        try:
            load = Load(cluster, recording)
            load.run_for(WARM_UP_S)
            print(f"Measuring process {process.pid}", flush=True)
            load.request_count = load.payload_count = load.sums_count = 0
            before_s = read_cpu_time_s(process.pid)
            load.run_for(options.duration)
            used_s = read_cpu_time_s(process.pid) - before_s
        finally:
            process.terminate()
            process.join()
    count = LINK_COUNT * options.duration / FRAME_PERIOD_S
    print(
        f"Per receiver and frame: {1e6 * used_s / count:.1f} µs, {load.request_count / count:.2f} "
        f"requests, {load.payload_count / count:.2f} payloads; "
        f"{LINK_COUNT * load.sums_count / count:.1f} messages of sums per frame"
    )


if __name__ == "__main__":
    main()
