"""Starts nodes as separate processes, restarts those that die, and leaves none behind.

The caller forks a few monitors, and each monitor loads one role and forks its nodes. So nodes share
the imported code, start in parallel, and restart in milliseconds. Every child is killed by the
kernel when its parent dies, even of SIGKILL.
"""

import gc
import logging
import math
import os
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Self

from spectrum_watch.cluster.capacity import require_memory
from spectrum_watch.cluster.files import lock_directory
from spectrum_watch.cluster.nodes import load_role, parse_node, run_node
from spectrum_watch.cluster.processes import (
    INPUT_ERROR_STATUS,
    fork_child,
    has_exited,
    stop_children,
)
from spectrum_watch.configuration import ELASTIC_ROLES, Cluster, NodeId, Role
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError

RESTART_DELAY_S = 1.0
POLL_PERIOD_S = 0.01
STARTUP_PERIOD_S = 30.0
STOP_TIMEOUT_S = 5.0
NODES_PER_MONITOR = 100
MIN_PROCESS_BYTES = 4 << 20

logger = logging.getLogger(__name__)


class Supervisor:
    """A context manager. Enter it on the main thread, before any other thread starts.

    `prepare_node` runs first in each node's process, at every start. With `requires_all_nodes`, a
    node whose first start fails is not retried, and `check_health` raises.
    """

    def __init__(
        self,
        cluster: Cluster,
        nodes: Sequence[NodeId] | None = None,
        prepare_node: Callable[[NodeId], None] | None = None,
        *,
        requires_all_nodes: bool = True,
    ) -> None:
        self._requires_all_nodes = requires_all_nodes
        self._cluster = cluster
        self._nodes = cluster.configuration.list_nodes() if nodes is None else nodes
        self._prepare_node = prepare_node
        self._lock: int | None = None
        self._writes_pid_files = self._has_precompiled = False
        self._monitors: dict[int, Sequence[NodeId]] = {}
        self._next_restart_time = 0.0
        self._loaded_data: bytes | None = None
        self._url_path = cluster.directory / "run" / "api_url"

    def __enter__(self) -> Self:
        self._writes_pid_files = True
        band = self._cluster.configuration.band
        receiver_bytes = MIN_PROCESS_BYTES + 4 * band.projection_count * band.channel_count
        receiver_count = sum(node.role is Role.RECEIVER for node in self._nodes)
        require_memory(receiver_count * receiver_bytes, f"{receiver_count} receivers")
        try:
            self._lock = lock_directory(self._cluster.directory / "run")
        except OSError as error:  # A full or read-only disk. Each node still locks its own data.
            logger.error("starting without a lock on the run directory: %s", error)
        try:
            self._remove_run_files()  # After a SIGKILL, their pids may name other processes.
            for role in list(Role)[::-1]:
                nodes = [node for node in self._nodes if node.role is role]
                if nodes and role not in (Role.HOLDER, Role.GATEWAY):
                    self._precompile_kernels()
                    load_role(role)  # Once, here, so that the monitors do not each compile.
                # A removed node is stopped with its monitor, so such a node has its own.
                share_size = 1 if role in ELASTIC_ROLES else NODES_PER_MONITOR
                monitor_count = math.ceil(len(nodes) / share_size)
                for index in range(monitor_count):
                    share = nodes[index::monitor_count]
                    self.start_monitor(share)
            _write_run_file(self._url_path, self._cluster.get_api_urls()[0])
        except BaseException:
            self.__exit__()
            raise
        return self

    def _precompile_kernels(self) -> None:
        """The import is deferred, so that holders and gateways start first and without Numba."""
        if not self._has_precompiled:
            from spectrum_watch.cluster.precompilation import precompile_kernels

            self._has_precompiled = True
            precompile_kernels({node.role for node in self._nodes})

    def __exit__(self, *_: object) -> None:
        stop_children(self._monitors, 2 * STOP_TIMEOUT_S)
        self._remove_run_files()
        self._close_lock()

    def check_health(self) -> None:
        """Replace the monitors that have exited, or raise with `requires_all_nodes`."""
        exited_pids = list(filter(has_exited, self._monitors))
        if exited_pids and self._requires_all_nodes:
            role = self._monitors[exited_pids[0]][0].role
            raise InputError(
                f"a node could not start, and the log gives the cause, or the {role}s' monitor "
                "process was killed"
            )
        if not exited_pids or time.monotonic() < self._next_restart_time:
            return
        self._next_restart_time = time.monotonic() + RESTART_DELAY_S
        self._reload_configuration()
        for pid in exited_pids:
            nodes = self._monitors[pid]
            logger.warning("a monitor of %ss exited; restarting its nodes", nodes[0].role)
            try:
                self.start_monitor(nodes)
            except OSError as error:  # The machine is out of memory or processes.
                logger.error("cannot start a monitor: %s", error)
            else:
                del self._monitors[pid]
                os.waitpid(pid, 0)

    def follow_membership(self, host: str | None) -> None:
        """Start the servers that cluster.toml has gained on `host`, and stop the removed ones."""
        self._reload_configuration()
        configuration = self._cluster.configuration
        for pid, (node, *_) in list(self._monitors.items()):
            if configuration.is_removed(node):
                logger.info("stopping %s, which was removed", node)
                stop_children([pid], 2 * STOP_TIMEOUT_S)
                del self._monitors[pid]
                with suppress(OSError):
                    self._cluster.get_pid_path(node).unlink()
        for node in configuration.list_nodes(*ELASTIC_ROLES):
            if node not in self._nodes and host in (None, configuration.get_machine(node).host):
                logger.info("starting %s, which was added", node)
                try:
                    self.start_monitor([node])
                except OSError as error:  # The machine is out of memory or processes.
                    logger.error("cannot start a monitor: %s", error)
                else:
                    self._nodes = [*self._nodes, node]

    def _close_lock(self) -> None:
        if self._lock is not None:
            os.close(self._lock)

    def start_monitor(self, nodes: Sequence[NodeId]) -> int:
        """Fork the process that starts and restarts `nodes`, of one role. Return its pid."""
        pid = fork_child(partial(self._monitor, nodes), unwinds=True)
        self._monitors[pid] = nodes
        return pid

    def _remove_run_files(self) -> None:
        temporary_paths = self._url_path.parent.glob(".*.pid.*")  # A signal can end `write_file`.
        pid_paths = map(self._cluster.get_pid_path, self._nodes)
        for path in (self._url_path, *pid_paths, *temporary_paths):
            try:
                path.unlink(missing_ok=True)
            except OSError as error:  # A cold start also needs the holder on a read-only disk.
                logger.error("cannot remove %s, which is outdated: %s", path, error)

    def _monitor(self, nodes: Sequence[NodeId]) -> None:
        self._close_lock()
        run = load_role(nodes[0].role)
        gc.freeze()  # Otherwise each child's collector would copy every shared page.
        running: dict[int, NodeId] = {}
        start_times = dict.fromkeys(nodes, 0.0)
        restarted: set[NodeId] = set()
        startup_end = time.monotonic() + STARTUP_PERIOD_S
        try:
            while True:
                for node in [node for node, at in start_times.items() if at <= time.monotonic()]:
                    if node in restarted:
                        self._reload_configuration()
                    if pid := self._start_node(node, run):
                        running[pid] = node
                        del start_times[node]
                    else:
                        start_times[node] = time.monotonic() + RESTART_DELAY_S
                options = os.WNOHANG if start_times else 0
                pid, status = os.waitpid(-1, options) if running else (0, 0)
                if pid == 0:
                    time.sleep(POLL_PERIOD_S)
                    continue
                node, code = running.pop(pid), os.waitstatus_to_exitcode(status)
                is_starting = node not in restarted and time.monotonic() < startup_end
                if self._requires_all_nodes and is_starting and code == INPUT_ERROR_STATUS:
                    return  # It would fail again, whereas a killed or crashed node recovers.
                logger.warning("%s exited with status %d; restarting it", node, code)
                restarted.add(node)
                start_times[node] = time.monotonic() + RESTART_DELAY_S
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            stop_children(running, STOP_TIMEOUT_S)

    def _reload_configuration(self) -> None:
        """A restart takes up an edit of cluster.toml. Hundreds at once must not each parse it."""
        directory = self._cluster.directory
        try:
            data = (directory / "cluster.toml").read_bytes()
        except OSError:
            data = b""  # Reported once, by `Cluster.load`.
        if data != self._loaded_data:
            self._loaded_data = data
            try:
                self._cluster = Cluster.load(directory)
            except InputError as error:
                logger.error("keeping the previous configuration: %s", error)

    def _start_node(self, node: NodeId, run: Callable[[Cluster, NodeId], None]) -> int | None:
        try:
            pid = fork_child(partial(self._run_node, node, run), unwinds=True)
        except OSError as error:  # The machine is out of memory or processes.
            logger.error("cannot start %s: %s", node, error)
            return None
        if self._writes_pid_files:
            _write_run_file(self._cluster.get_pid_path(node), pid)
        return pid

    def _run_node(self, node: NodeId, run: Callable[[Cluster, NodeId], None]) -> None:
        if self._prepare_node:
            self._prepare_node(node)
        run_node(self._cluster, node, run)


def run_named_node(directory: Path, name: str) -> None:
    """Serve the node that `name`, such as "holder-0", identifies in a cluster directory.

    A coordinator also runs its own solvers, and stops if their monitor is killed, so that the
    service manager restarts both.
    """
    cluster = Cluster.load(directory)
    configuration, node = cluster.configuration, parse_node(cluster, name)
    if node.role is Role.RADIO:
        raise InputError(f"{name!r} is not ROLE-ID of a node; `simulate` runs radios")
    if (owner := configuration.get_owner(node)) != node:
        raise InputError(f"{node} has no service of its own; it runs with {owner}")
    solvers = configuration.list_nodes(Role.SOLVER) if node.role is Role.COORDINATOR else []
    if solvers := [solver for solver in solvers if configuration.get_owner(solver) == node]:
        pid = Supervisor(cluster, requires_all_nodes=False).start_monitor(solvers)
        signal.signal(signal.SIGCHLD, lambda *_: _stop_without_monitor(pid))
    run_node(cluster, node)


def _stop_without_monitor(pid: int) -> None:
    if has_exited(pid):
        logger.error("stopping, because the solvers' monitor process has exited")
        signal.raise_signal(signal.SIGTERM)


def _write_run_file(path: Path, value: object) -> None:
    """A full disk must not stop the nodes, which wait for space by themselves."""
    try:
        write_file(path, f"{value}\n".encode(), durable=False)
    except OSError as error:
        logger.error("cannot replace %s: %s", path, error)
        with suppress(OSError):
            path.write_text(f"{value}\n")  # Truncation frees the block that this needs.
