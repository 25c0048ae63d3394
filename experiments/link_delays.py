"""Measure the link emulator's one-way delays, losses and CPU time, as root.
See journal/decisions/testing/benchmark-harness.md.

python -m experiments.link_delays

Every 10 ms, each of 200 receivers on `field` links gets one UDP packet from the servers.
"""

import socket
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np

from spectrum_watch.simulation.links import assign_links
from spectrum_watch.simulation.network import SERVER_ADDRESS, Network
from spectrum_watch.simulation.usage import read_cpu_seconds

FRAME_COUNT = 400
FRAME_PERIOD_S = 0.01
PACKET = struct.Struct("d264x")
SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35


def open_site_socket(network: Network, receiver_id: int) -> socket.socket:
    network.enter_namespace(receiver_id)
    site = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    site.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    site.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    site.bind(("", 0))
    return site


def read_delays(site: socket.socket) -> Iterator[float]:
    """Yield the time from each queued packet's sending to the kernel's receipt of it."""
    with suppress(BlockingIOError):
        while True:
            data, [(_, _, timestamp)], *_ = site.recvmsg(PACKET.size, 64)
            seconds, nanoseconds = struct.unpack("qq", timestamp)
            yield seconds + nanoseconds / 1e9 - PACKET.unpack(data)[0]


def measure_cpu_seconds(network: Network) -> float:
    return sum(read_cpu_seconds(Path(f"/proc/{pid}")) for pid in network.forwarder_pids)


def main() -> None:
    with Network(assign_links("field", 200, seed=1)) as network:
        sites, addresses = {}, []
        for index, group in enumerate(network.groups):
            for number in group:
                sites[number] = open_site_socket(network, number)
                addresses.append((str(SERVER_ADDRESS + 1 + index), sites[number].getsockname()[1]))
        network.enter_namespace(None)
        server = socket.socket(type=socket.SOCK_DGRAM)
        time.sleep(0.5)
        start_cpu_s, start_time = measure_cpu_seconds(network), time.time()
        for frame in range(1, FRAME_COUNT + 1):
            for address in addresses:
                server.sendto(PACKET.pack(time.time()), address)
            time.sleep(max(start_time + frame * FRAME_PERIOD_S - time.time(), 0))
        cores = (measure_cpu_seconds(network) - start_cpu_s) / (time.time() - start_time)
        print(f"{len(network.forwarder_pids)} forwarders, {cores:.3f} cores")
        time.sleep(0.2)
        for link in sorted(set(network.links)):
            members = [site for number, site in sites.items() if network.links[number] == link]
            delays = [delay for site in members for delay in read_delays(site)]
            loss = 1 - len(delays) / FRAME_COUNT / len(members)
            percentiles = np.round(1000 * np.percentile(delays, (1, 10, 50, 90, 99)), 2)
            print(f"{link.name}: loss {loss:.2%}, p1, p10, p50, p90, p99 {percentiles} ms")


if __name__ == "__main__":
    main()
