"""Pins the receivers of a crowded machine to cores while the machine is busy.

Every tick wakes all receivers within a millisecond. Under load the kernel's balancer reacts too
slowly for that, and leaves cores idle while others have a queue. But a pinned receiver cannot avoid
another program, so pinning lasts only as long as the load, and skips contended cores. See
journal/scheduling.md.
"""

import math
import os
import statistics
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from spectrum_watch.configuration import Configuration, NodeId, Role

MIN_RECEIVERS_PER_CORE = 8
"""Below this, queues are short, and the kernel places receivers well."""

SAMPLE_PERIOD_S = 0.2
MIN_BUSY_SHARE = 0.63
PIN_DURATION_S = 3.0
"""Receivers stay pinned this long after the mean core was busy for `MIN_BUSY_SHARE` of a sample."""

CONTENDED_IDLE_RATIO = 0.3
"""A core is contended if its idle time is under this share of the median core's."""
TICK_S = 1 / os.sysconf("SC_CLK_TCK")


class Placement:
    def __init__(self, configuration: Configuration, nodes: Sequence[NodeId]) -> None:
        self._cores = cores = sorted(os.sched_getaffinity(0))
        receivers = [node for node in nodes if node.role is Role.RECEIVER]
        if len(receivers) < MIN_RECEIVERS_PER_CORE * len(cores):
            receivers = []
        # Receivers of one aggregator wake together, so one wake-up of their core serves them all.
        receivers.sort(key=lambda node: configuration.get_aggregators(node.number)[0])
        self._home_cores = {
            node: cores[index * len(cores) // len(receivers)]
            for index, node in enumerate(receivers)
        }
        self._idle_ticks: dict[int, int] = {}
        self._sampled_at = self._busy_at = -math.inf
        self._affinities: dict[int, set[int]] = {}

    def update_affinities(self, running: Mapping[int, NodeId], now: float) -> None:
        """Pin or unpin the `running` receivers, which are keyed by pid."""
        if not self._home_cores or now < self._sampled_at + SAMPLE_PERIOD_S:
            return
        pinnable = self._find_pinnable_cores(now)
        shared = pinnable or set(self._cores)
        previous, self._affinities = self._affinities, {}
        for pid, node in running.items():
            if (core := self._home_cores.get(node)) is not None:
                self._affinities[pid] = affinity = {core} if core in pinnable else shared
                if affinity != previous.get(pid):
                    with suppress(OSError):  # The process has exited, or the core is offline.
                        os.sched_setaffinity(pid, affinity)

    def _find_pinnable_cores(self, now: float) -> set[int]:
        previous, self._idle_ticks = self._idle_ticks, read_idle_ticks()
        period_s, self._sampled_at = now - self._sampled_at, now
        idle = {core: self._idle_ticks.get(core, 0) - previous.get(core, 0) for core in self._cores}
        if previous and 1 - statistics.fmean(idle.values()) * TICK_S / period_s >= MIN_BUSY_SHARE:
            self._busy_at = now
        if now >= self._busy_at + PIN_DURATION_S:
            return set()
        limit = int(CONTENDED_IDLE_RATIO * statistics.median(idle.values()))
        return {core for core, ticks in idle.items() if ticks >= limit}


def read_idle_ticks() -> dict[int, int]:
    """Return the clock ticks since boot in which each core was idle, waiting for I/O, or stolen."""
    rows = map(str.split, Path("/proc/stat").read_text().splitlines()[1:])
    return {
        int(row[0][3:]): int(row[4]) + int(row[5]) + int(row[8])
        for row in rows
        if row[0].startswith("cpu")
    }
