"""Measure the map log alone, on real processes and disks. See docs/map-log.md.

    python -m benchmarks.map_log DIRECTORY

Five holders and three proposers save 100 maps a second. Latency runs from `append` to the first
copy at a subscriber. DIRECTORY must not exist, and is removed afterwards.
"""

import gc
import multiprocessing
import os
import shutil
import signal
import socket
import sys
import time
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from random import SystemRandom

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from benchmarks.history_writer import write_history
from spectrum_watch.configuration import (
    Cluster,
    Configuration,
    Endpoint,
    NodeId,
    ReceiverSite,
    Role,
)
from spectrum_watch.holder.server import run_holder
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import HolderStatus, Read, Segment, Subscribe
from spectrum_watch.protocol.records import decode_record
from spectrum_watch.replication.proposer import Proposer
from spectrum_watch.transport.server import Server
from tests.holder.logs import generate_records

HISTORY_COUNT = 200_000
PERIOD_S = 0.01
RECORDS = generate_records(1000)


class Writer(Proposer):
    append_time = 0.0

    def advance(self, now: float) -> float:
        self.eligible = True
        if self.epoch and self.last_record and now >= self.append_time:
            self.append_time = now + PERIOD_S - now % PERIOD_S
            frame = self.last_record.end_frame
            stamp = msgpack.encode((time.monotonic(), os.getpid()))
            self.append([replace(RECORDS[frame % 1000], frame=frame, attachments=(stamp,))])
        deadline = super().advance(now)
        return min(deadline, self.append_time) if self.epoch else deadline


class Reader(StateMachine):
    def __init__(self) -> None:
        super().__init__()
        self.end_frame = HISTORY_COUNT
        self.arrivals: list[tuple[float, float]] = []
        """(arrival time, latency)."""
        self.leader_pid = self.read_frame = 0
        self.serving: set[NodeId] = set()

    def handle_connect(self, peer: NodeId, now: float) -> None:
        self.send(peer, Subscribe())

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is HolderStatus and not message.recovering:
            self.serving.add(peer)
        elif type(message) is Segment and message.request_id:
            self.read_frame = decode_record(message.records[-1]).end_frame
            if self.read_frame < HISTORY_COUNT:
                self.send(peer, Read(1, self.read_frame))
        elif type(message) is Segment:
            for record in map(decode_record, message.records):
                if record.frame >= self.end_frame:
                    appended_at, self.leader_pid = msgpack.decode(record.attachments[0])
                    self.end_frame = record.end_frame
                    self.arrivals.append((now, now - appended_at))

    def advance(self, now: float) -> float:
        return now + PERIOD_S


def create_cluster(directory: Path) -> Cluster:
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(11)]
        endpoints = tuple(Endpoint(*listener.getsockname()) for listener in listeners)
    configuration = Configuration(
        cluster_id="benchmark",
        first_frame=0,
        holders=endpoints[:5],
        coordinators=endpoints[5:8],
        gateways=endpoints[8:9],
        aggregators=endpoints[9:10],
        receivers=(ReceiverSite("127.0.0.1", endpoints[10].port),),
    )
    first, *others = (directory / "data" / f"holder-{number}" for number in range(5))
    records = (replace(RECORDS[frame % 1000], frame=frame) for frame in range(HISTORY_COUNT))
    write_history(configuration, first, records)
    for path in others:
        shutil.copytree(first, path)
    os.sync()
    gc.freeze()  # As every node does before it starts.
    return Cluster(directory, configuration)


def run_node(cluster: Cluster, node: NodeId) -> None:
    configuration = cluster.configuration
    if node.role is Role.HOLDER:
        run_holder(cluster, node)
    else:
        writer = Writer(configuration, node, SystemRandom())
        Server(cluster, node, writer, dial=configuration.list_nodes(Role.HOLDER)).run()


class Benchmark:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.holders = cluster.configuration.list_nodes(Role.HOLDER)
        self.processes: dict[NodeId, multiprocessing.Process] = {}
        for node in cluster.configuration.list_nodes(Role.HOLDER, Role.COORDINATOR):
            self.start_node(node)
        self.reader = Reader()
        self.server = Server(cluster, NodeId(Role.GATEWAY, 0), self.reader, dial=self.holders)

    def start_node(self, node: NodeId) -> None:
        self.processes[node] = multiprocessing.Process(target=run_node, args=(self.cluster, node))
        self.processes[node].start()

    def kill_node(self, node: NodeId) -> None:
        self.processes[node].kill()
        self.processes[node].join()

    def measure(self, label: str, timeout_s: float, is_done=lambda: False) -> None:
        first, started_at = max(len(self.reader.arrivals) - 1, 0), time.monotonic()
        while (elapsed_s := time.monotonic() - started_at) < timeout_s and not is_done():
            self.server.step(PERIOD_S / 5)
        times, latencies = 1000 * np.array(self.reader.arrivals[first:]).T
        gap_ms = max((later - earlier for earlier, later in pairwise(times)), default=0)
        p50, p99, maximum = np.percentile(latencies, (50, 99, 100))
        print(f"{label:28}{elapsed_s:6.2f}{p50:7.1f}{p99:7.1f}{maximum:7.1f}{gap_ms:7.0f}")

    def measure_throttled(self, label: str, pids: list[int]) -> None:
        """Suspend `pids` for 60 ms of every 100 ms, and print when the leader changes."""
        started_at, leader_pid = time.monotonic(), self.reader.leader_pid

        def update_processes() -> bool:
            nonlocal leader_pid
            elapsed_s = time.monotonic() - started_at
            for pid in pids:
                os.kill(pid, signal.SIGSTOP if elapsed_s % 0.1 < 0.06 else signal.SIGCONT)
            if self.reader.leader_pid != leader_pid:
                leader_pid = self.reader.leader_pid
                gap_s = self.reader.arrivals[-1][0] - self.reader.arrivals[-2][0]
                print(f"  handover after {1000 * elapsed_s:.0f} ms, gap {1000 * gap_s:.0f} ms")
            return False

        self.measure(label, 3, update_processes)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def run(self) -> None:
        reader, holder = self.reader, self.holders[4]
        print(f"{'':28}{'s':>6}{'p50 ms':>7}{'p99':>7}{'max':>7}{'gap':>7}")
        self.measure("start", 1)
        self.measure("healthy", 6)
        reader.send(holder, Read(1, 0))
        self.measure(f"read {HISTORY_COUNT} maps", 60, lambda: reader.read_frame >= HISTORY_COUNT)
        for label, is_wiped in (("restart a holder", False), ("refill an empty holder", True)):
            self.kill_node(holder)
            self.server.step()
            if is_wiped:
                shutil.rmtree(self.cluster.get_data_directory(holder))
                self.cluster.get_data_directory(holder).mkdir()
            reader.serving.clear()
            self.start_node(holder)
            self.measure(label, 60, lambda: holder in reader.serving)
        holder_pid = self.processes[holder].pid
        self.measure_throttled("slow holder", [holder_pid])
        pids = [item.pid for node, item in self.processes.items() if node not in self.holders]
        standby_pid = next(pid for pid in pids if pid != reader.leader_pid)
        self.measure_throttled("slow server", [reader.leader_pid, standby_pid, holder_pid])
        self.measure_throttled("all coordinators slow", pids)
        for _ in range(3):
            os.kill(pid := reader.leader_pid, signal.SIGSTOP)
            self.measure("leader frozen", 0.5)
            os.kill(pid, signal.SIGCONT)
            self.measure("  and back", 0.5)
        os.kill(reader.leader_pid, signal.SIGKILL)
        self.measure("leader killed", 0.5)
        for node in self.holders[:2]:
            os.kill(self.processes[node].pid, signal.SIGSTOP)
        self.measure("two holders frozen", 6)


def main() -> None:
    directory = Path(sys.argv[1])
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        benchmark = Benchmark(create_cluster(directory))
        for node in benchmark.processes:
            stack.callback(benchmark.kill_node, node)
        benchmark.run()


if __name__ == "__main__":
    main()
