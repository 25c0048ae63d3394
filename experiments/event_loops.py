"""The cost of a receiver's wake-up under three event loops.
See journal/decisions/transport/links.md.

python -m experiments.event_loops [PROCESS_COUNT]

Each process echoes one small TCP message per 10 ms tick, and does nothing else.
"""

import asyncio
import select
import socket
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import uvloop

from spectrum_watch.cluster.nodes import raise_descriptor_limit
from spectrum_watch.cluster.processes import fork_child, stop_children
from spectrum_watch.simulation.usage import read_cpu_seconds

TICK_COUNT = 300
TICK_PERIOD_S = 0.01
MESSAGE = bytes(150)


class EchoProtocol(asyncio.Protocol):
    def connection_made(self, transport: asyncio.Transport) -> None:
        self._transport = transport

    def data_received(self, data: bytes) -> None:
        self._transport.write(data)


def serve_with_epoll(link: socket.socket) -> None:
    epoll = select.epoll()
    epoll.register(link, select.EPOLLIN)
    while epoll.poll():
        link.send(link.recv(1 << 16))


def serve_with_loop(
    create_loop: Callable[[], asyncio.AbstractEventLoop], link: socket.socket
) -> None:
    loop = create_loop()
    loop.run_until_complete(loop.create_connection(EchoProtocol, sock=link))
    loop.run_forever()


def read_cpu_time_s(pids: list[int]) -> float:
    return sum(read_cpu_seconds(Path(f"/proc/{pid}")) for pid in pids)


def run_ticks(links: list[socket.socket], tick_count: int) -> None:
    for _ in range(tick_count):
        end_time = time.monotonic() + TICK_PERIOD_S
        for link in links:
            link.send(MESSAGE)
        for link in links:
            link.recv(len(MESSAGE), socket.MSG_WAITALL)
        time.sleep(max(end_time - time.monotonic(), 0))


def measure_wake_up_s(serve: Callable[[socket.socket], None], process_count: int) -> float:
    pids, links = [], []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for _ in range(process_count):
            with socket.create_connection(listener.getsockname()) as link:
                pids.append(fork_child(partial(serve, link)))
            links.append(listener.accept()[0])
    run_ticks(links, 20)
    start_s = read_cpu_time_s(pids)
    run_ticks(links, TICK_COUNT)
    cpu_time_s = read_cpu_time_s(pids) - start_s
    stop_children(pids, 5)
    for link in links:
        link.close()
    return cpu_time_s / TICK_COUNT / process_count


if __name__ == "__main__":
    raise_descriptor_limit()
    process_count = int(sys.argv[1]) if sys.argv[1:] else 800
    for name, serve in 3 * [
        ("epoll", serve_with_epoll),
        ("uvloop", partial(serve_with_loop, uvloop.new_event_loop)),
        ("asyncio", partial(serve_with_loop, asyncio.new_event_loop)),
    ]:
        print(f"{name}: {1e6 * measure_wake_up_s(serve, process_count):.0f} µs per wake-up")
