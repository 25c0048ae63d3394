"""Measure what subscribers and heavy queries add to the latency of live maps. See docs/history.md.

    python -m benchmarks.history generate DIRECTORY --hours 1
    python -m benchmarks.subscribers DIRECTORY [--rounds N] [--seconds S]

A full cluster publishes while gateway 0 takes each load in turn. Gateway 1 always has one
subscriber, which separates the loaded gateway's delay from the cluster's.
"""

import argparse
import os
import re
import selectors
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks.history import download, read_map_frames
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import Cluster
from spectrum_watch.simulation.harness import SimulatedCluster
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource

SETTLING_S = 1
HEAVY_PATHS = ("/v1/exports/csv", "/v1/occupancy", "/v1/waterfall", "/v1/emissions")
LOADS = {"none": (1, ()), "200 subscribers": (200, ()), "queries": (1, HEAVY_PATHS)}
"""Subscriber count, and the paths that are requested in loops."""

Latencies = NDArray[np.float64]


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
    """Return the time from frame end to each delivery, for subscribers that one process reads."""
    band, endpoint = cluster.configuration.band, cluster.configuration.gateways[gateway_number]
    chunks, arrival_times = [], []
    last_id = b"\nid: %d\n" % frames[-1]
    with selectors.DefaultSelector() as selector, ExitStack() as stack:
        for _ in range(subscriber_count):
            stream = stack.enter_context(socket.create_connection((endpoint.host, endpoint.port)))
            stream.sendall(b"GET /v1/maps/stream HTTP/1.1\r\nHost: localhost\r\n\r\n")
            selector.register(stream, selectors.EVENT_READ)
        while selector.get_map():
            for key, _ in selector.select():
                chunks.append(os.read(key.fd, 1 << 20))
                arrival_times.append(time.time())
                assert chunks[-1], "a stream ended"
                if last_id in chunks[-1]:
                    selector.unregister(key.fileobj)
    latencies_s = [
        arrival_time - band.get_start_time(frame + 1)
        for chunk, arrival_time in zip(chunks, arrival_times, strict=True)
        for frame in map(int, re.findall(rb"\nid: (\d+)\n", chunk))
        if frame in frames
    ]
    assert len(latencies_s) == subscriber_count * len(frames), "a delivery is missing"
    return 1000 * np.array(latencies_s)


def measure_phase(cluster: Cluster, load: str, duration_s: float) -> list[Latencies]:
    """Return the latencies at the loaded gateway and at the other, for the same frames."""
    subscriber_count, paths = LOADS[load]
    get_frame, start_time = cluster.configuration.band.get_frame, time.time() + SETTLING_S
    frames = range(get_frame(start_time), get_frame(start_time + duration_s))
    with run_queries(cluster, paths), ProcessPoolExecutor(2) as pool:
        measure = partial(measure_latencies_ms, cluster, frames)
        return list(pool.map(measure, (0, 1), (subscriber_count, 1)))


def print_percentiles(label: str, loaded: Latencies, other: Latencies) -> None:
    texts = ("{:6.1f} {:6.1f}".format(*np.percentile(item, [50, 99])) for item in (loaded, other))
    print(f"{label:24}", *texts, sep="   ", flush=True)


def measure_loads(cluster: Cluster, round_count: int, duration_s: float) -> None:
    source = ScenarioSource(Scenario("mixed", seed=1))
    results: dict[str, list[list[Latencies]]] = {load: [] for load in LOADS}
    with SimulatedCluster(cluster, source, cluster.directory / "nodes.log") as simulation:
        simulation.wait_until_ready()
        for url in cluster.get_api_urls():  # This answers once the index is built.
            Subscriber([url], retry_timeout_s=3600).open_response("GET", "/v1/changes").close()
        simulation.start_radios(None)
        time.sleep(5)
        print("p50 and p99 in ms at the loaded gateway, then at the other")
        for load in round_count * list(LOADS):
            results[load].append(measure_phase(cluster, load, duration_s))
            print_percentiles(load, *results[load][-1])
    for load, phases in results.items():
        print_percentiles(f"{load}, pooled", *map(np.concatenate, zip(*phases, strict=True)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    measure_loads(Cluster.load(options.directory), options.rounds, options.seconds)


if __name__ == "__main__":
    main()
