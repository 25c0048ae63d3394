"""Spreads the receivers of a crowded machine over its cores.

Every tick wakes all receivers within a millisecond. The kernel's balancer reacts too slowly for
that, and leaves cores idle while others have a queue. But a pinned receiver cannot avoid another
program, so a core's receivers are unpinned while it is much busier than the rest. See
journal/scheduling.md.
"""

import os
import statistics
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from spectrum_watch.configuration import Configuration, NodeId, Role

MIN_RECEIVERS_PER_CORE = 8
"""Below this, queues are short, and the kernel places receivers well."""

SAMPLE_PERIOD_S = 0.2
CONTENDED_IDLE_RATIO = 0.3
"""A core is contended if its idle time is under this share of the median core's."""


class Placement:
    def __init__(self, configuration: Configuration, nodes: Sequence[NodeId]) -> None:
        self._cores = sorted(os.sched_getaffinity(0))
        receivers = [node for node in nodes if node.role is Role.RECEIVER]
        if len(receivers) < MIN_RECEIVERS_PER_CORE * len(self._cores):
            receivers = []
        # Receivers of one aggregator wake together, so one wake-up of their core serves them all.
        receivers.sort(key=lambda node: configuration.get_aggregators(node.number)[0])
        self._home_cores = {
            node: self._cores[index * len(self._cores) // len(receivers)]
            for index, node in enumerate(receivers)
        }
        self._idle_ticks = dict.fromkeys(self._cores, 0)
        self._sample_time = 0.0
        self._affinities: dict[int, set[int]] = {}

    def update_affinities(self, running: Mapping[int, NodeId], now: float) -> None:
        """Pin or unpin the `running` receivers, which are keyed by pid."""
        if not self._home_cores or now < self._sample_time:
            return
        self._sample_time = now + SAMPLE_PERIOD_S
        available = self._find_available_cores()
        previous, self._affinities = self._affinities, {}
        for pid, node in running.items():
            if (core := self._home_cores.get(node)) is not None:
                self._affinities[pid] = affinity = {core} if core in available else available
                if affinity != previous.get(pid):
                    with suppress(OSError):  # The process has exited, or the core is offline.
                        os.sched_setaffinity(pid, affinity)

    def _find_available_cores(self) -> set[int]:
        previous, self._idle_ticks = self._idle_ticks, read_idle_ticks()
        idle = {core: self._idle_ticks.get(core, 0) - previous.get(core, 0) for core in self._cores}
        limit = CONTENDED_IDLE_RATIO * statistics.median(idle.values())
        return {core for core, ticks in idle.items() if ticks >= int(limit)}


def read_idle_ticks() -> dict[int, int]:
    """Return each core's idle and I/O wait time since boot, in clock ticks."""
    rows = map(str.split, Path("/proc/stat").read_text().splitlines()[1:])
    return {int(row[0][3:]): int(row[4]) + int(row[5]) for row in rows if row[0].startswith("cpu")}
