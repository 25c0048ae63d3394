"""Measure what subscribers and heavy queries add to the latency of live maps. See docs/history.md.

    python -m benchmarks.history generate DIRECTORY --hours 1
    python -m benchmarks.subscribers DIRECTORY [--rounds N] [--seconds S]

A full cluster publishes while gateway 0 takes each load in turn. Gateway 1 always has one
subscriber, which separates the loaded gateway's delay from the cluster's.
"""

import argparse
import gc
import os
import re
import select
import socket
import time
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import accumulate
from multiprocessing import get_context
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.history import download, read_map_frames, report_times
from spectrum_watch.api import RosterChange
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import Cluster
from spectrum_watch.formats.licences import MAX_ROW_COUNT
from spectrum_watch.simulation.harness import SimulatedCluster
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource

SETTLING_S = 1
READ_BYTES = 1 << 16
"""`os.read` allocates this much first. From 128 KiB, that costs system calls and page faults."""
EVENT = re.compile(rb"id: (\d+)\ndata: [^\n]+\n\n")
HEAVY_PATHS = ("/v1/exports/csv", "/v1/occupancy", "/v1/waterfall", "/v1/emissions")
LOADS = {"none": (1, ()), "200 subscribers": (200, ()), "queries": (1, HEAVY_PATHS)}
"""Subscriber count, and the paths that are requested in loops."""

HEADING = ("p50", "p99", "other p50", "other p99", "gap p99")

Latencies = NDArray[np.float64]
"""Milliseconds from frame end to delivery, indexed by [frame, subscriber]."""


def repeat_query(cluster: Cluster, path: str) -> None:
    frames = read_map_frames(cluster)
    with Subscriber(cluster.get_api_urls()[:1]) as client:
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


def measure_latencies_ms(
    cluster: Cluster, frames: range, gateway_number: int, subscriber_count: int
) -> Latencies:
    """Read each subscriber's own connection in this process, and check what it delivered."""
    band, endpoint = cluster.configuration.band, cluster.configuration.gateways[gateway_number]
    reads: dict[int, list[tuple[bytes, float]]] = {}
    next_id, open_count = b"\nid: %d\n" % frames.stop, subscriber_count
    gc.disable()  # A collection would delay every subscriber of this process.
    with select.epoll() as epoll, ExitStack() as stack:
        for _ in range(subscriber_count):
            stream = stack.enter_context(socket.create_connection((endpoint.host, endpoint.port)))
            stream.sendall(b"GET /v1/maps/stream HTTP/1.1\r\nHost: localhost\r\n\r\n")
            epoll.register(stream, select.EPOLLIN)
            reads[stream.fileno()] = []
        while open_count:
            for descriptor, _ in epoll.poll():
                data = os.read(descriptor, READ_BYTES)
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


def measure_phase(cluster: Cluster, load: str, duration_s: float) -> list[Latencies]:
    """Return the latencies at the loaded gateway and at the other, for the same frames."""
    subscriber_count, paths = LOADS[load]
    get_frame, start_time = cluster.configuration.band.get_frame, time.time() + SETTLING_S
    frames = range(get_frame(start_time), get_frame(start_time + duration_s))
    with run_queries(cluster, paths), ProcessPoolExecutor(2) as pool:
        measure = partial(measure_latencies_ms, cluster, frames)
        return list(pool.map(measure, (0, 1), (subscriber_count, 1)))


def summarize_phase(loaded: Latencies, other: Latencies) -> list[float]:
    """Return the figures that `HEADING` names. The last compares deliveries of the same frame."""
    percentiles = [*np.percentile(loaded, [50, 99]), *np.percentile(other, [50, 99])]
    return [*percentiles, np.percentile(loaded - other, 99)]


def print_row(label: str, values: Iterable[float]) -> None:
    print(f"{label:34}", *(f"{value:9.1f}" for value in values), flush=True)


def report_changes(cluster: Cluster) -> None:
    """Time the smallest and largest changes, and the reads that depend on the licence table."""
    with Subscriber(cluster.get_api_urls()[:1], token=cluster.read_token("admin")) as client:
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
    source = ScenarioSource(Scenario("mixed", seed=1))
    rows: dict[str, list[list[float]]] = {load: [] for load in LOADS}
    with SimulatedCluster(cluster, source, cluster.directory / "nodes.log") as simulation:
        simulation.wait_until_ready()
        for url in cluster.get_api_urls():  # This answers once the index is built.
            Subscriber([url], retry_timeout_s=3600).open_response("GET", "/v1/changes").close()
        simulation.start_radios(None)
        time.sleep(5)
        print(f"{'ms':34}", *(f"{name:>9}" for name in HEADING))
        for load in round_count * list(LOADS):
            rows[load].append(summarize_phase(*measure_phase(cluster, load, duration_s)))
            print_row(load, rows[load][-1])
        report_changes(cluster)  # Here, because a change is saved with the next map.
    for load, values in rows.items():
        print_row(f"{load}: median", np.median(values, axis=0))
        print_row(f"{load}: median added", np.median(np.subtract(values, rows["none"]), axis=0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--seconds", type=float, default=3)
    options = parser.parse_args()
    measure_loads(Cluster.load(options.directory), options.rounds, options.seconds)


if __name__ == "__main__":
    main()
