"""Faults for the nodes of a cluster on this machine. Each context manager undoes its fault.

No role has a fault switch. `prepare_node` runs in each node's process before the role starts, and
ties that process's wall clock and sockets to a row of shared memory that the injector writes.
"""

import ctypes
import math
import os
import resource
import shutil
import signal
import socket
import ssl
import struct
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from random import Random
from typing import Any, Literal

import numpy as np

from spectrum_watch.chaos.history import Outage, allocate_shared
from spectrum_watch.configuration import Cluster, NodeId, Role

Direction = Literal["outbound", "inbound"]
DiskDamage = Literal["old", "empty", "truncated", "corrupted"]

_CONTROL = np.dtype(
    [
        ("pid", np.int64),
        ("start_count", np.int64),
        ("started_at", np.float64),
        ("is_held", np.bool_),
        ("clock_offset_s", np.float64),
        ("outbound", np.bool_),
        ("inbound", np.bool_),
        ("is_isolated", np.bool_),
        ("corrupts_answers", np.bool_),
    ],
    align=True,
)
_SOCKET_METHODS = {"outbound": ("send",), "inbound": ("recv", "recv_into")}
EXIT_TIMEOUT_S = 10.0
CORRUPTED_BYTE_COUNT = 64
_SO_ATTACH_FILTER, _BPF_RETURN = 26, 6


class Injector:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        nodes = cluster.configuration.list_nodes()
        rows = allocate_shared((len(nodes),), _CONTROL)
        self._controls = dict(zip(nodes, rows, strict=True))
        self._is_port_cut = allocate_shared((2**16,), np.bool_)
        """The servers' ports to which a solver's `outbound` and `inbound` apply."""
        self._kill_counts: Counter[NodeId] = Counter()
        self._outages: list[Outage] = []
        self._kill_times: dict[NodeId, float] = {}
        self._freeze_times: dict[NodeId, float] = {}

    def prepare_node(self, node: NodeId) -> None:
        control, read_clock = self._controls[node], time.time
        while control["is_held"]:
            time.sleep(0.05)
        time.time = lambda: read_clock() + float(control["clock_offset_s"])
        if node.role is Role.COORDINATOR:
            _intercept_sockets(control, 1e-4, lambda _: True)
        if node.role is Role.SOLVER:
            _intercept_sockets(control, 1e-3, lambda x: self._is_port_cut[x.getpeername()[1]])
        if node.role is Role.RECEIVER:
            _filter_dialed_sockets(control)
        if control["corrupts_answers"]:
            _corrupt_answers()
        control["started_at"] = read_clock()
        control["start_count"] += 1
        control["pid"] = os.getpid()

    def get_start_time(self, node: NodeId) -> float:
        return float(self._controls[node]["started_at"])

    def list_crashed_nodes(self) -> list[NodeId]:
        """Return the nodes that restarted more often than they were killed."""
        return [
            node
            for node, control in self._controls.items()
            if control["start_count"] > 1 + self._kill_counts[node]
        ]

    def list_outages(self) -> list[Outage]:
        return self._outages + [self._get_last_downtime(node) for node in self._kill_times]

    def kill(self, node: NodeId) -> None:
        """Send SIGKILL, unless the node is already down. The supervisor restarts it."""
        previous = [self._get_last_downtime(node)] if node in self._kill_times else []
        kill_time = time.time()
        if self._send_signal(node, signal.SIGKILL):
            self._controls[node]["pid"] = 0
            self._kill_counts[node] += 1
            self._kill_times[node] = kill_time
            self._outages += previous
            self._end_freeze(node)

    def kill_every_node(self) -> None:
        for node in self._controls:
            self.kill(node)

    @contextmanager
    def keep_down(self, nodes: Sequence[NodeId]) -> Iterator[None]:
        """Kill the nodes, and hold back their restart."""
        with self._set_control(nodes, "is_held", True):
            for node in nodes:
                self.kill(node)
            yield

    @contextmanager
    def freeze(self, nodes: Sequence[NodeId]) -> Iterator[None]:
        """A node resumes early if it is killed, or if an overlapping `freeze` ends."""
        try:
            for node in nodes:
                if self._send_signal(node, signal.SIGSTOP):
                    self._freeze_times.setdefault(node, time.time())
            yield
        finally:
            for node in nodes:
                self._end_freeze(node)
                self._send_signal(node, signal.SIGCONT)

    @contextmanager
    def limit_cores(self, core_count: int) -> Iterator[None]:
        """Make the main threads of all nodes share `core_count` cores."""
        cores = sorted(os.sched_getaffinity(0))
        try:
            self._set_affinity(cores[-core_count:])
            yield
        finally:
            self._set_affinity(cores)

    @contextmanager
    def step_clock(self, node: NodeId, offset_s: float) -> Iterator[None]:
        with self._set_control([node], "clock_offset_s", offset_s):
            yield

    @contextmanager
    def cut_links(self, coordinator: NodeId, direction: Direction) -> Iterator[None]:
        """Block one direction. As with TCP, the bytes arrive afterwards if the link survives."""
        with self._set_control([coordinator], direction, True), self._record_outages([coordinator]):
            yield

    @contextmanager
    def cut_solver_links(
        self, solvers: Sequence[NodeId], peers: Sequence[NodeId], direction: Direction
    ) -> Iterator[None]:
        """Like `cut_links`, but only the links to `peers`."""
        self._is_port_cut.fill(False)
        self._is_port_cut[[self._cluster.configuration.get_endpoint(x).port for x in peers]] = True
        with self._set_control(solvers, direction, True):
            yield

    @contextmanager
    def isolate(self, receivers: Sequence[NodeId]) -> Iterator[None]:
        """Drop every packet from the aggregators. The radios stay connected."""
        with ExitStack() as stack, self._set_control(receivers, "is_isolated", True):
            for node in receivers:
                self._send_signal(node, signal.SIGUSR1)
                stack.callback(self._send_signal, node, signal.SIGUSR1)
            with self._record_outages(receivers):
                yield

    @contextmanager
    def corrupt_answers(self, receiver: NodeId) -> Iterator[None]:
        """Restart `receiver` as one whose answers are well framed but out of range."""
        with self._set_control([receiver], "corrupts_answers", True):
            self.kill(receiver)
            yield
        self.kill(receiver)

    @contextmanager
    def fill_disk(self, node: NodeId) -> Iterator[None]:
        """Make every file write of the running process fail."""
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        try:
            self._limit_file_size(node, (0, limits[1]))
            yield
        finally:
            self._limit_file_size(node, limits)

    def save_disk(self, node: NodeId) -> None:
        """Restart `node`, and keep a copy of its data directory for the damage `old`."""
        with self._open_disk(node) as directory:
            shutil.rmtree(self._get_copy_path(node), ignore_errors=True)
            shutil.copytree(directory, self._get_copy_path(node))

    @contextmanager
    def damage_disk(self, node: NodeId, damage: DiskDamage, random: Random) -> Iterator[None]:
        """Keep `node` down, and let it restart from a damaged data directory."""
        with self._open_disk(node) as directory:
            for path in list(directory.iterdir()):
                if damage in ("old", "empty"):
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
                elif path.is_file() and (size := path.stat().st_size):
                    if damage == "truncated":
                        os.truncate(path, random.randrange(size))
                    else:
                        offsets = [random.randrange(size) for _ in range(CORRUPTED_BYTE_COUNT)]
                        np.memmap(path, np.uint8)[offsets] ^= 0xFF
            if damage == "old":
                shutil.copytree(self._get_copy_path(node), directory, dirs_exist_ok=True)
            yield

    @contextmanager
    def _open_disk(self, node: NodeId) -> Iterator[Path]:
        pid = self._controls[node]["pid"]
        with self.keep_down([node]):
            deadline = time.monotonic() + EXIT_TIMEOUT_S
            while Path(f"/proc/{pid}").exists() and time.monotonic() < deadline:
                time.sleep(0.01)
            yield self._cluster.get_data_directory(node)

    @contextmanager
    def _record_outages(self, nodes: Sequence[NodeId]) -> Iterator[None]:
        start_time = time.time()
        try:
            yield
        finally:
            self._outages += [Outage(n.role, n.number, start_time, time.time()) for n in nodes]

    def _end_freeze(self, node: NodeId) -> None:
        if (start_time := self._freeze_times.pop(node, None)) is not None:
            self._outages.append(Outage(node.role, node.number, start_time, time.time()))

    def _get_last_downtime(self, node: NodeId) -> Outage:
        kill_time, start_time = self._kill_times[node], self.get_start_time(node)
        end_time = start_time if start_time > kill_time else math.inf
        return Outage(node.role, node.number, kill_time, end_time)

    def _get_copy_path(self, node: NodeId) -> Path:
        return self._cluster.directory / "copies" / str(node)

    @contextmanager
    def _set_control(self, nodes: Sequence[NodeId], name: str, value: float) -> Iterator[None]:
        try:
            for node in nodes:
                self._controls[node][name] = value
            yield
        finally:
            for node in nodes:
                self._controls[node][name] = 0

    def _send_signal(self, node: NodeId, number: signal.Signals) -> bool:
        if pid := int(self._controls[node]["pid"]):
            with suppress(ProcessLookupError):
                os.kill(pid, number)
                return True
        return False

    def _set_affinity(self, cores: list[int]) -> None:
        for control in self._controls.values():
            if pid := int(control["pid"]):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(pid, cores)

    def _limit_file_size(self, node: NodeId, limits: tuple[int, int]) -> None:
        if pid := int(self._controls[node]["pid"]):
            with suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)


def _intercept_sockets(
    control: Any, sleep_s: float, is_cut: Callable[[socket.socket], bool]
) -> None:
    def wrap_method(method: Callable[..., Any], direction: str) -> Callable[..., Any]:
        def call_unless_cut(*arguments: Any) -> Any:
            if control[direction] and is_cut(arguments[0]):
                time.sleep(sleep_s)  # epoll still reports the socket ready, so the caller spins.
                raise BlockingIOError
            return method(*arguments)

        return call_unless_cut

    for socket_type in (socket.socket, ssl.SSLSocket):
        for direction, names in _SOCKET_METHODS.items():
            for name in names:
                setattr(socket_type, name, wrap_method(getattr(socket_type, name), direction))


def _filter_dialed_sockets(control: Any) -> None:
    """Apply `is_isolated` to each socket that this process dials, and again on SIGUSR1."""
    inodes: dict[int, int] = {}

    def update_filters(*_: object) -> None:
        kept_bytes = 0 if control["is_isolated"] else 2**32 - 1
        program = ctypes.create_string_buffer(struct.pack("HBBI", _BPF_RETURN, 0, 0, kept_bytes))
        option = struct.pack("HP", 1, ctypes.addressof(program))
        for descriptor, inode in inodes.items():
            with suppress(OSError):  # The descriptor is closed.
                if os.fstat(descriptor).st_ino == inode:
                    with socket.socket(fileno=os.dup(descriptor)) as connection:
                        connection.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, option)

    def register_socket(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "socket.connect":
            descriptor = arguments[0].fileno()
            inodes[descriptor] = os.fstat(descriptor).st_ino
            if control["is_isolated"]:
                update_filters()

    sys.addaudithook(register_socket)
    signal.signal(signal.SIGUSR1, update_filters)


def _corrupt_answers() -> None:
    from spectrum_watch.receiver import server
    from spectrum_watch.receiver.ingest import Ingest
    from spectrum_watch.receiver.valid_measurements import ValidMeasurements
    from spectrum_watch.recovery.pursuit import LocalPursuit
    from spectrum_watch.recovery.sums import sum_payloads

    # The warm-up at a receiver's start would reject its own answer.
    vars(server)["compile_kernels"] = lambda: None
    # With nothing in the ring, every task is answered by `LocalPursuit.answer_query`.
    Ingest.get_window = lambda *_: None  # type: ignore[method-assign]
    ValidMeasurements.get_measurement = lambda *_: None  # type: ignore[method-assign]
    answer = LocalPursuit.answer_query

    def corrupt_answer(self: LocalPursuit, query: bytes, measurement: bytes) -> bytes:
        payload = b"\xff" * len(answer(self, query, measurement))
        # Every term code is in range, so an answer without proposals needs a wrong length.
        return payload if sum_payloads(self.shape, query, {0: payload})[1] else payload + b"\xff"

    LocalPursuit.answer_query = corrupt_answer  # type: ignore[method-assign]
