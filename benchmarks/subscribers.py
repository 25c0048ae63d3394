"""Measure what subscribers and heavy queries add to the latency of live maps. See docs/history.md.

    python -m benchmarks.history generate DIRECTORY --hours 1 --receivers 100 --tls
    python -m benchmarks.subscribers DIRECTORY [--rounds N] [--seconds S] [--changes]

A cluster publishes while its gateways take each load in turn. Choose a roster that leaves cores
idle: otherwise the clients delay the receivers, which no deployment's clients can.
"""

import argparse
import gc
import re
import select
import socket
import ssl
import time
from bisect import bisect_left
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import accumulate, cycle, islice
from multiprocessing import get_context
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.history import download, read_map_frames, report_times
from spectrum_watch.api import RosterChange
from spectrum_watch.cli.options import create_subscriber
from spectrum_watch.configuration import Cluster, Endpoint
from spectrum_watch.formats.licences import MAX_ROW_COUNT
from spectrum_watch.simulation.harness import SimulatedCluster, connect_subscriber
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource

SETTLING_S = 1
CONNECTIONS_PER_S = 200
READ_BYTES = 1 << 16
"""`recv` allocates this much first. From 128 KiB, that costs system calls and page faults."""
STREAMS_PER_PROCESS = 125
POLL_INTERVAL_S = 0.0002
"""On loopback, a gateway's `write` would pay for waking a reader that blocks on its sockets."""
EVENT = re.compile(rb"id: (\d+)\ndata: [^\n]+\n\n")
HEAVY_PATHS = ("/v1/exports/csv", "/v1/occupancy", "/v1/waterfall", "/v1/emissions")
LOADS = {
    "none": (0, ()),
    "1,000 subscribers": (1000, ()),
    "queries": (0, HEAVY_PATHS),
    "both": (1000, HEAVY_PATHS),
}
"""The subscriber count over all gateways, and the paths requested in loops from gateway 0."""

Latencies = NDArray[np.float64]
"""Milliseconds from frame end to delivery, indexed by [frame, subscriber]."""


def repeat_query(cluster: Cluster, path: str) -> None:
    frames = read_map_frames(cluster)
    with connect_subscriber(cluster, 60, cluster.get_api_urls()[:1]) as client:
        while True:
            download(client, path, from_frame=frames.start, to_frame=frames.stop)


@contextmanager
def run_queries(cluster: Cluster, paths: tuple[str, ...]) -> Iterator[None]:
    create_process = partial(get_context("fork").Process, target=repeat_query, daemon=True)
    clients = [create_process(args=(cluster, path)) for path in paths]
    for client in clients:
        client.start()
    yield
    assert all(client.is_alive() for client in clients), "a query failed"
    for client in clients:
        client.kill()
        client.join()


def open_streams(cluster: Cluster, endpoint: Endpoint, count: int) -> Iterator[socket.socket]:
    context = ssl.create_default_context(cafile=cluster.authority_path)
    headers = f"Host: localhost\r\nAuthorization: Bearer {cluster.read_token('read')}"
    for _ in range(count):
        stream = socket.create_connection((endpoint.host, endpoint.port))
        if cluster.configuration.tls:
            stream = context.wrap_socket(stream, server_hostname=endpoint.host)
        stream.sendall(f"GET /v1/maps/stream HTTP/1.1\r\n{headers}\r\n\r\n".encode())
        stream.setblocking(False)
        yield stream


def measure_latencies_ms(
    cluster: Cluster, frames: range, subscriber_count: int, endpoint: Endpoint
) -> Latencies:
    """Read each subscriber's own connection in this process, and check what it delivered."""
    band = cluster.configuration.band
    next_id, open_count = b"\nid: %d\n" % frames.stop, subscriber_count
    gc.disable()  # A collection would delay every subscriber of this process.
    with select.epoll() as epoll, ExitStack() as stack:
        streams = {}
        for stream in open_streams(cluster, endpoint, subscriber_count):
            streams[stream.fileno()] = stack.enter_context(stream)
            epoll.register(stream, select.EPOLLIN)
        assert band.get_frame(time.time()) < frames.start, "the streams opened too late"
        reads: dict[int, list[tuple[bytes, float]]] = {descriptor: [] for descriptor in streams}
        while open_count:
            time.sleep(POLL_INTERVAL_S)
            for descriptor, _ in epoll.poll(0):
                try:
                    data = streams[descriptor].recv(READ_BYTES)
                except ssl.SSLWantReadError:
                    continue
                reads[descriptor].append((data, time.time()))
                assert data, "a stream ended"
                if next_id in data:
                    epoll.unregister(descriptor)
                    open_count -= 1
    events, arrival_times = zip(
        *(find_events(item, frames) for item in reads.values()), strict=True
    )
    assert len(set(events)) == 1, "two subscribers received different maps"
    end_times = [band.get_start_time(frame + 1) for frame in frames]
    return 1000 * (np.array(arrival_times) - end_times).T


def find_events(reads: list[tuple[bytes, float]], frames: range) -> tuple[bytes, list[float]]:
    """Return the events of `frames`, and the time at which the last byte of each was read."""
    chunks, read_times = zip(*reads, strict=True)
    offsets = list(accumulate(map(len, chunks)))
    events = [item for item in EVENT.finditer(b"".join(chunks)) if int(item[1]) in frames]
    assert [int(item[1]) for item in events] == list(frames), "a map is missing or repeated"
    arrival_times = [read_times[bisect_left(offsets, item.end())] for item in events]
    return b"".join(item[0] for item in events), arrival_times


def measure_phase(cluster: Cluster, load: str, duration_s: float) -> Latencies:
    """A load without subscribers is measured by one at each gateway."""
    (subscriber_count, paths), gateways = LOADS[load], cluster.configuration.gateways
    process_count = subscriber_count // STREAMS_PER_PROCESS or len(gateways)
    get_frame = cluster.configuration.band.get_frame
    start_time = time.time() + SETTLING_S + subscriber_count / CONNECTIONS_PER_S
    frames = range(get_frame(start_time), get_frame(start_time + duration_s))
    measure = partial(measure_latencies_ms, cluster, frames, subscriber_count // process_count or 1)
    with run_queries(cluster, paths), ProcessPoolExecutor(process_count) as pool:
        return np.hstack(list(pool.map(measure, islice(cycle(gateways), process_count))))


def print_row(label: str, latencies: list[Latencies], unloaded: list[Latencies]) -> None:
    """The lag is a delivery's delay behind the first delivery of that map by any gateway."""
    p50_ms, p99_ms, max_ms = np.percentile(latencies, [50, 99, 100])
    lag_ms = np.percentile(latencies - np.min(latencies, axis=-1, keepdims=True), 99)
    values = p50_ms, p99_ms, max_ms, p99_ms - np.percentile(unloaded, 99), lag_ms
    print(f"{label:30}", *(f"{value:9.1f}" for value in values), flush=True)


def report_changes(cluster: Cluster) -> None:
    """Time the smallest and largest changes, and the reads that depend on the licence table."""
    with create_subscriber(cluster.directory, None, None, None, access="admin") as client:
        send = partial(client.open_response, timeout_s=60, stream=False)
        for count in (1, len(cluster.configuration.receivers)):
            body = msgspec.json.encode(RosterChange("release", list(range(count)), "benchmark"))
            report_times(
                f"roster change of {count}", partial(send, "POST", "/v1/roster", content=body)
            )
        for count in (1, MAX_ROW_COUNT):
            rows = (f"L{n},Holder {n},{n * 90_000},{n * 90_000 + 25_000}\n" for n in range(count))
            body = ("id,holder,low_hz,high_hz\n" + "".join(rows)).encode()
            report_times(
                f"load {count} licences", partial(send, "PUT", "/v1/licences", content=body)
            )
            report_times(f"list {count} licences", partial(download, client, "/v1/licences"))
            activity = partial(download, client, "/v1/activity", frequency_hz=10**9)
            report_times(f"activity with {count} licences", activity)


def measure_loads(cluster: Cluster, round_count: int, duration_s: float) -> None:
    phases: dict[str, list[Latencies]] = {load: [] for load in LOADS}
    print(f"{'ms':30}", *(f"{name:>9}" for name in ("p50", "p99", "max", "p99 added", "p99 lag")))
    for load in round_count * list(LOADS):
        phases[load].append(measure_phase(cluster, load, duration_s))
        print_row(load, phases[load][-1:], phases["none"][-1:])
    for load, latencies in phases.items():
        print_row(f"{load}: all rounds", latencies, phases["none"])


@contextmanager
def run_cluster(directory: Path) -> Iterator[Cluster]:
    """Yield the cluster once its gateways have their indexes, and its radios send."""
    cluster, source = Cluster.load(directory), ScenarioSource(Scenario("mixed", seed=1))
    with SimulatedCluster(cluster, source, cluster.directory / "nodes.log") as simulation:
        simulation.wait_until_ready()
        for url in cluster.get_api_urls():  # This answers once the index is built.
            connect_subscriber(cluster, 3600, [url]).open_response("GET", "/v1/changes").close()
        simulation.start_radios(None)
        yield cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--changes", action="store_true", help="Time changes instead of loads.")
    options = parser.parse_args()
    with run_cluster(options.directory) as cluster:
        if options.changes:
            report_changes(cluster)  # A change is saved with the next map.
        else:
            measure_loads(cluster, options.rounds, options.seconds)


if __name__ == "__main__":
    main()
