"""The compiled loop that delays and drops the IP packets of emulated links.

See journal/decisions/testing/link-emulation.md.
"""

import heapq
import math
import os
import signal
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np
from numba import typeof, types
from numpy.typing import NDArray

from spectrum_watch.cluster.processes import fork_child
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.simulation.links import BYTES_PER_SECOND, LinkClass
from spectrum_watch.transport.compiled_link import read_monotonic_time

FORWARDING_PERIOD_S = 0.0004
"""A packet waits for half of this on average when it is read, and again when it is written."""

_MTU = 1500
_TCP_PORTS_OFFSET = 20
_CLOCK_ID = time.CLOCK_MONOTONIC
_read, _write = (
    types.ExternalFunction(name, types.intp(types.intc, types.intp, types.intp))
    for name in ("read", "write")
)
_sleep_microseconds = types.ExternalFunction("usleep", types.intc(types.uintc))


class Route(NamedTuple):
    """One direction of a group's links, between two non-blocking packet descriptors."""

    source: int
    destination: int
    link: LinkClass


def start_forwarder(routes: Sequence[Route]) -> int:
    """Fork a process that serves `routes` until SIGTERM, and return its pid."""
    arguments = (
        np.array([(route.source, route.destination) for route in routes]),
        np.array([(x.round_trip_s, x.jitter_s, x.loss_probability) for *_, x in routes], float),
    )
    _forward_packets.compile(tuple(map(typeof, arguments)))  # Once, not in each child.
    return fork_child(partial(_run_forwarder, *arguments))


def _run_forwarder(descriptors: NDArray[np.int64], conditions: NDArray[np.float64]) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # Compiled code runs no Python handler.
    with suppress(PermissionError):  # A real link does not compete with the nodes for a core.
        os.nice(-15)
    _forward_packets(descriptors, conditions)


@compile_cached()
def draw_delivery_time(
    conditions: NDArray[np.float64], size: int, now: float, previous_time: float
) -> float:
    """Return when a packet of `size` bytes arrives, or infinity if it is lost.

    `conditions` has the link's round trip, jitter and loss probability. `previous_time` is the
    delivery time of the connection's last packet, which this one never overtakes.
    """
    round_trip_s, jitter_s, loss_probability = conditions
    if np.random.random() < loss_probability:
        return math.inf
    start_time = now + (round_trip_s + jitter_s * np.random.random()) / 2
    return float(max(start_time, previous_time) + size / BYTES_PER_SECOND)


@compile_cached()
def _forward_packets(descriptors: NDArray[np.int64], conditions: NDArray[np.float64]) -> None:
    """Run until a source reaches its end. Both arguments have a row for each route."""
    scratch = np.empty(16, np.uint8)
    buffers, free_slots = [np.empty(_MTU, np.uint8)], [0]
    packets = [(math.inf, 0, 0, 0)]  # A heap of delivery time, destination, slot and size.
    delivery_times = {-1: 0.0}  # By connection. The entry only gives Numba the types.
    while True:
        end_time = read_monotonic_time(_CLOCK_ID, scratch) + FORWARDING_PERIOD_S
        for route, (source, destination) in enumerate(descriptors):
            while True:
                buffer = buffers[free_slots[-1]]
                size = _read(source, buffer.ctypes.data, _MTU)
                if size < 0:
                    break
                if size == 0:
                    return
                ports = buffer[_TCP_PORTS_OFFSET : _TCP_PORTS_OFFSET + 4]
                connection = route << 32 | int(ports.view(np.uint32)[0])
                previous_time = delivery_times.get(connection, 0.0)
                now = read_monotonic_time(_CLOCK_ID, scratch)
                due_time = draw_delivery_time(conditions[route], size, now, previous_time)
                if due_time < math.inf:
                    delivery_times[connection] = due_time
                    heapq.heappush(packets, (due_time, destination, free_slots.pop(), size))
                    if not free_slots:
                        free_slots.append(len(buffers))
                        buffers.append(np.empty(_MTU, np.uint8))
        while packets[0][0] <= end_time:
            _, destination, slot, size = heapq.heappop(packets)
            _write(destination, buffers[slot].ctypes.data, size)
            free_slots.append(slot)
        delay_s = end_time - read_monotonic_time(_CLOCK_ID, scratch)
        if delay_s > 0:
            _sleep_microseconds(int(1e6 * delay_s))
