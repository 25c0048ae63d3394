"""Gives a local cluster's servers cores of their own, as their own machines do in a deployment.

See journal/decisions/testing/benchmark-harness.md.
"""

import os
import time
from typing import Self

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.usage import read_unused_seconds


class Placement:
    """A context manager, inside which new processes inherit the cores of the receivers' sites.

    `server_core_count` of this process's cores are the servers'. With 0, all share every core.
    """

    def __init__(self, server_core_count: int) -> None:
        self.cores = sorted(os.sched_getaffinity(0))
        if server_core_count >= len(self.cores):
            raise InputError(
                f"--server-cores must leave a core for the receivers: got {server_core_count}, "
                f"and {len(self.cores)} are available"
            )
        self.server_cores = self.cores[:server_core_count]

    def __enter__(self) -> Self:
        os.sched_setaffinity(0, self.cores[len(self.server_cores) :])
        return self

    def __exit__(self, *_: object) -> None:
        os.sched_setaffinity(0, self.cores)

    def move_to_servers(self) -> None:
        """Run the calling thread, and its later threads and children, on the servers' cores."""
        os.sched_setaffinity(0, self.server_cores or self.cores)

    def place_node(self, node: NodeId) -> None:
        """Call this in the new process of `node`."""
        if node.role is not Role.RECEIVER:
            self.move_to_servers()


class IdleMeter:
    """Measures how many of a placement's cores ran nothing, from its construction on."""

    def __init__(self, placement: Placement) -> None:
        self._placement = placement
        self._start_time = time.monotonic()
        self._start_seconds = self._read_seconds()

    def compute_cores(self) -> dict[str, float]:
        elapsed_s = time.monotonic() - self._start_time
        return {
            "core_count": len(self._placement.cores),
            "server_core_count": len(self._placement.server_cores),
        } | {
            name: round((seconds - self._start_seconds[name]) / elapsed_s, 2)
            for name, seconds in self._read_seconds().items()
        }

    def _read_seconds(self) -> dict[str, float]:
        server_seconds = read_unused_seconds(self._placement.server_cores)
        return read_unused_seconds(self._placement.cores) | {
            "idle_server_cores": server_seconds["idle_cores"]
        }
