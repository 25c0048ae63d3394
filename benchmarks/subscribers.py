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
from collections.abc import Iterable, Iterator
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
    """Read all subscribers' streams in this process."""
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
    deliveries = sorted(
        (frame, 1000 * (arrival_time - band.get_start_time(frame + 1)))
        for chunk, arrival_time in zip(chunks, arrival_times, strict=True)
        for frame in map(int, re.findall(rb"\nid: (\d+)\n", chunk))
        if frame in frames
    )
    return np.array(deliveries)[:, 1].reshape(len(frames), subscriber_count)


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
