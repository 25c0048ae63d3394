"""Compares TCP congestion controls on answers of several segments, over the emulated links.
See journal/decisions/transport/tcp-options.md.

    python -m experiments.congestion_control [BYTES_PER_TICK] [DURATION_S]

Each connection gets a request every second tick. An answer's size is log-normal, as on hard
traffic, and the same on every connection.
"""

import select
import socket
import struct
import sys
import time
from collections import defaultdict
from functools import partial

import numpy as np

from spectrum_watch.cluster.processes import fork_child, stop_children
from spectrum_watch.simulation.links import BYTES_PER_SECOND, CELLULAR, DSL, FIBRE
from spectrum_watch.simulation.network import SERVER_ADDRESS, Network

CONTROLS, LINKS, CONNECTION_COUNT = (b"bbr", b"cubic", b"reno"), (FIBRE, DSL, CELLULAR), 16
PERIOD_S, WARM_UP_COUNT = 0.02, 50
REQUEST, HEADER = struct.Struct("dI788x"), struct.Struct("dI")


def answer_requests(connections):
    while True:
        for connection in select.select(connections, [], [])[0]:
            if not (data := connection.recv(REQUEST.size, socket.MSG_WAITALL)):
                return
            sent_at, size = REQUEST.unpack(data)
            connection.sendall(HEADER.pack(sent_at, size).ljust(size))


def measure_delays(labels, sizes):
    """Return the ms from each request to its whole answer, less their time at the link's rate."""
    buffers, delays_ms = defaultdict(bytearray), defaultdict(list)
    start_time = time.monotonic()
    for index, size in enumerate(sizes):
        for connection in labels:
            connection.sendall(REQUEST.pack(time.monotonic(), size))
        while (timeout_s := start_time + (index + 1) * PERIOD_S - time.monotonic()) > 0:
            for connection in select.select(labels, [], [], timeout_s)[0]:
                buffer = buffers[connection]
                buffer += connection.recv(1 << 16)
                while len(buffer) >= HEADER.size and len(buffer) >= HEADER.unpack_from(buffer)[1]:
                    sent_at, length = HEADER.unpack_from(buffer)
                    del buffer[:length]
                    delay_s = time.monotonic() - sent_at - length / BYTES_PER_SECOND
                    delays_ms[labels[connection]] += [1000 * delay_s] * (index >= WARM_UP_COUNT)
    return delays_ms


def main(bytes_per_tick=2000, duration_s=30):
    factors = np.random.default_rng(0).lognormal(-0.18, 0.6, round(duration_s / PERIOD_S))
    sizes = (HEADER.size + 2 * bytes_per_tick * factors).astype(int).tolist()
    with Network(LINKS) as network:
        listener, labels, far_ends = socket.create_server((str(SERVER_ADDRESS), 0)), {}, []
        for index, link in enumerate(LINKS):
            network.enter_namespace(index)
            for control in CONTROLS * CONNECTION_COUNT:
                pair = socket.create_connection(listener.getsockname()), listener.accept()[0]
                for connection in pair:
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control)
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                far_ends.append(pair[0])
                labels[pair[1]] = link.name, control.decode()
        pid = fork_child(partial(answer_requests, far_ends))
        delays_ms = measure_delays(labels, sizes)
        stop_children([pid], 1)
    for label, delays in sorted(delays_ms.items()):
        print(*label, "p50, p90, p99, p99.9:", np.percentile(delays, [50, 90, 99, 99.9]).round(1))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
