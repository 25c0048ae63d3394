"""Compares per-socket TCP options on a request every 10 ms.
See journal/decisions/transport/tcp-options.md.

Run the two ends on hosts or network namespaces that have a lossy link between them:

    python -m experiments.tcp_options ask HOST PORT
    python -m experiments.tcp_options answer HOST PORT
"""

import select
import socket
import struct
import sys
import time

import numpy as np

TCP_THIN_LINEAR_TIMEOUTS, TCP_RTO_MIN_US, TCP_DELACK_MAX_US = 16, 45, 46
CUBIC = {socket.TCP_CONGESTION: b"cubic"}
VARIANTS = {
    "bbr": {socket.TCP_CONGESTION: b"bbr"},
    "cubic": CUBIC,
    "reno": {socket.TCP_CONGESTION: b"reno"},
    "cubic, thin timeouts": CUBIC | {TCP_THIN_LINEAR_TIMEOUTS: 1},
    "cubic, RTO 20 ms": CUBIC | {TCP_RTO_MIN_US: 20_000},
    "cubic, RTO and ACK 20 ms": CUBIC | {TCP_RTO_MIN_US: 20_000, TCP_DELACK_MAX_US: 20_000},
    "bbr, RTO 20 ms": {socket.TCP_CONGESTION: b"bbr", TCP_RTO_MIN_US: 20_000},
}
CONNECTION_COUNT, TICK_COUNT, TICK_S = 16, 4000, 0.01
MESSAGE = struct.Struct("d292x")
SEGMENT_COUNTS = struct.Struct("136x2I")
"""`tcpi_segs_out` and `tcpi_segs_in` of `struct tcp_info`."""


def open_connections(connect):
    names = {}
    for name in [*VARIANTS] * CONNECTION_COUNT:
        connection = connect()
        for option, value in (VARIANTS[name] | {socket.TCP_NODELAY: 1}).items():
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        names[connection] = name
    return names


def answer_requests(address):
    connections = open_connections(lambda: socket.create_connection(address))
    while True:
        for connection in select.select(connections, [], [])[0]:
            if not (data := connection.recv(1 << 16)):
                return
            connection.sendall(data)


def send_requests(address):
    listener = socket.create_server(address)
    names = open_connections(lambda: listener.accept()[0])
    buffers = {connection: bytearray() for connection in names}
    delays_ms = {name: [] for name in VARIANTS}
    start_time = time.monotonic()
    for tick in range(TICK_COUNT + 100):
        for connection in names if tick < TICK_COUNT else ():
            connection.sendall(MESSAGE.pack(time.monotonic()))
        while (timeout_s := start_time + (tick + 1) * TICK_S - time.monotonic()) > 0:
            for connection in select.select(names, [], [], timeout_s)[0]:
                buffer = buffers[connection]
                buffer += connection.recv(1 << 16)
                while len(buffer) >= MESSAGE.size:
                    delay_s = time.monotonic() - MESSAGE.unpack_from(buffer)[0]
                    delays_ms[names[connection]].append(1000 * delay_s)
                    del buffer[: MESSAGE.size]
    for name, delays in delays_ms.items():
        segment_counts = [
            SEGMENT_COUNTS.unpack(
                connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, SEGMENT_COUNTS.size)
            )
            for connection in names
            if names[connection] == name
        ]
        percentiles = np.percentile(delays, [50, 90, 99, 99.9, 100])
        late_share = np.mean(delays > percentiles[0] + 15)
        print(
            f"{name:25} p50, p90, p99, p99.9, max: {percentiles.round()} ms; "
            f"15 ms over the median: {late_share:.2%}; "
            f"packets per tick: {(np.mean(segment_counts, axis=0) / TICK_COUNT).round(2)}"
        )


if __name__ == "__main__":
    side, host, port = sys.argv[1:]
    {"ask": send_requests, "answer": answer_requests}[side]((host, int(port)))
