"""Measure history storage and queries through real holders and gateways. See docs/history.md.

    python -m benchmarks.history generate DIRECTORY [--hours N] [--scenario NAME] [--tls]
    python -m benchmarks.history queries DIRECTORY

The log spans 30 days: one `insufficient` record, then `--hours` of maps. `queries` copies those
hours' minute cells over the earlier days, so that reports read an index of the full 30-day size.
"""

import argparse
import math
import os
import random
import shutil
import subprocess
import sys
import time
import timeit
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
from functools import partial
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.history_writer import write_history
from spectrum_watch.api import MAX_LIST_SIZE, AlertPage, Licence
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.gateway.history import counts, database, strips
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.holder.store import DATABASE_NAME
from spectrum_watch.protocol.bitmaps import convert_to_ranges
from spectrum_watch.protocol.records import Exclusion, MapRecord, Method, Status
from spectrum_watch.simulation.geography import create_locations
from spectrum_watch.simulation.scenarios import Scenario

MONTH_FRAMES = 30 * 86_400 * 100
LATE_FRAME_SHARE = 0.02
CHUNK_FRAMES = 10_000
MAX_SOMP_CHANNEL_COUNT, THRESHOLD_TENTHS = 48, 65
COMMAND = [sys.executable, "-m", "spectrum_watch"]
GATEWAY = NodeId(Role.GATEWAY, 0)
PLAIN_PATHS = (
    *("/v1/status", "/v1/fleet", "/v1/licences", "/v1/changes", "/metrics"),
    *("/healthz", "/readyz", "/openapi.json", "/"),
)


def generate_records(scenario: str, receiver_count: int, first_frame: int) -> list[MapRecord]:
    """Return the scenario's true channels, with 3% noise on scores and supporter counts.

    Over 48 channels give a covariance map, in which the weakest tenth of the carriers flicker.
    """
    traffic = Scenario(scenario, seed=1).create_traffic()
    generator = np.random.default_rng(first_frame)
    roster = (1 << receiver_count) - 1
    records = []
    for frame in range(first_frame, first_frame + CHUNK_FRAMES):
        channels, snr_db, _ = traffic.get_emitters(frame)
        noise = generator.normal(1, 0.03, (2, len(channels)))
        power = 10 ** (snr_db / 10)
        scores = 12_000 * power / (power + 44) * noise[0]
        supporter_counts = (280 + 15 * snr_db) * noise[1]
        if is_dense := len(channels) > MAX_SOMP_CHANNEL_COUNT:
            scores = 3000 * power / (power + 60) * noise[0] + generator.normal(0, 15, len(power))
            channels, scores, supporter_counts = (
                column[scores > THRESHOLD_TENTHS] for column in (channels, scores, supporter_counts)
            )
        late = 0
        if generator.random() < LATE_FRAME_SHARE:
            late = 1 << int(generator.integers(receiver_count))
        record = MapRecord(
            frame,
            1,
            Status.SATURATED if is_dense else Status.OK,
            convert_to_ranges(roster ^ late),
            ((Exclusion.LATE, convert_to_ranges(late)),) if late else (),
            tuple(channels.tolist()),
            tuple(scores.astype(int).tolist()),
            tuple(supporter_counts.astype(int).tolist()),
            int(generator.integers(-3, 4)),
            int(generator.integers(2, 5)),
            detection_limit_tenths_db=int(generator.integers(-14, -10)),
            method=Method.COVARIANCE if is_dense else Method.SOMP,
        )
        records.append(record)
    return records


def generate_history(
    directory: Path, hours: float, scenario: str, receiver_count: int, tls: bool
) -> None:
    cluster = create_cluster(directory, Layout(create_locations(range(receiver_count)), tls=tls))
    end_frame = cluster.configuration.first_frame
    map_count = CHUNK_FRAMES * math.ceil(hours * 360_000 / CHUNK_FRAMES)
    first_frame, maps_frame = end_frame - MONTH_FRAMES, end_frame - map_count
    configuration = msgspec.structs.replace(cluster.configuration, first_frame=first_frame)
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))
    (directory / "maps.txt").write_text(f"{maps_frame} {end_frame}")

    def iterate_records() -> Iterator[MapRecord]:
        offline = ((Exclusion.OFFLINE, ((0, receiver_count - 1),)),)
        licences = encode_attachment(licences=[Licence("1", "", 0, 1e8)])
        count = maps_frame - first_frame
        yield MapRecord(
            first_frame, count, Status.INSUFFICIENT, (), offline, attachments=(licences,)
        )
        starts = range(maps_frame, end_frame, CHUNK_FRAMES)
        generate = partial(generate_records, scenario, receiver_count)
        with ProcessPoolExecutor(10) as pool:
            for index in range(0, len(starts), 20):
                for chunk in pool.map(generate, starts[index:][:20]):
                    yield from chunk

    first, *others = map(cluster.get_data_directory, configuration.list_nodes(Role.HOLDER))
    write_history(configuration, first, iterate_records())
    for other in others:
        shutil.copytree(first, other, dirs_exist_ok=True)
    size_bytes = (first / DATABASE_NAME).stat().st_size
    print(f"holder: {size_bytes / (end_frame - maps_frame):.1f} bytes per map")


def read_map_frames(cluster: Cluster) -> range:
    return range(*map(int, (cluster.directory / "maps.txt").read_text().split()))


def start_node(cluster: Cluster, node: NodeId) -> subprocess.Popen[bytes]:
    command = [*COMMAND, "node", str(cluster.directory), str(node)]
    return subprocess.Popen(command, stderr=subprocess.DEVNULL)


def measure_wait(condition: Callable[[], object]) -> float:
    started = time.monotonic()
    while True:
        with suppress(GatewayUnavailableError):
            if condition():
                return time.monotonic() - started
        time.sleep(0.01)


def download(client: Subscriber, path: str, **parameters: object) -> tuple[float, int]:
    """Return the seconds and bytes of one request."""
    started = time.monotonic()
    with closing(client.open_response("GET", path, parameters, timeout_s=60)) as response:
        size_bytes = sum(map(len, response.iter_raw()))
    return time.monotonic() - started, size_bytes


def evict_from_page_cache(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def extend_index(cluster: Cluster, frames: range) -> None:
    band = cluster.configuration.band
    stored, _ = counts.get_inner_cells(band, frames, counts.MINUTE_MS)
    earlier = range(cluster.configuration.first_frame, frames.start)
    missing, _ = counts.get_inner_cells(band, earlier, counts.MINUTE_MS)
    series = counts.Series(counts.CHANNEL_SERIES.number, counts.DURATIONS_MS[2:])
    with database.open_writer(cluster.get_data_directory(GATEWAY)) as index:
        cells = series.read_cells(index, counts.MINUTE_MS, stored)
        vectors = [vector.astype(np.int64) for _, vector in cells]
        with index:
            index.execute("BEGIN IMMEDIATE")
            for start in missing[:: len(vectors)]:
                series.add_cells(
                    index, dict(zip(range(start, missing.stop), vectors, strict=False))
                )
            for hour in range(missing.start // 60, missing.stop // 60 + 1):
                strips.write_strips(index, band, hour)


def read_peak_memory_mib(process: subprocess.Popen[bytes]) -> list[int]:
    """Return the peak resident memory of a gateway, then of each of its workers."""
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    statuses = (Path(f"/proc/{pid}/status").read_text() for pid in [process.pid, *children])
    return [int(status.split("VmHWM:")[1].split()[0]) // 1024 for status in statuses]


def measure_queries(cluster: Cluster) -> None:
    frames, directory = read_map_frames(cluster), cluster.get_data_directory(GATEWAY)
    database.delete_index(directory)
    holders = cluster.configuration.list_nodes(Role.HOLDER)
    nodes = [*holders, NodeId(Role.COORDINATOR, 0), GATEWAY]
    processes = {node: start_node(cluster, node) for node in nodes}
    client = Subscriber(cluster.get_api_urls()[:1])
    try:
        measure_wait(lambda: client.get_status().serving)
        seconds = measure_wait(lambda: (client.get_status().last_indexed_frame or 0) >= frames[-1])
        with database.open_writer(directory) as index:
            size_bytes = 4096 * index.execute("PRAGMA page_count").fetchone()[0]
        print(f"index: {len(frames) / seconds:,.0f} maps/s, {size_bytes / len(frames):.1f} B/map")
        for _ in range(3):
            processes[holders[0]].kill()
            processes[holders[0]].wait()
            measure_wait(lambda: client.get_status().holders[0].state == "unreachable")
            processes[holders[0]] = start_node(cluster, holders[0])
            seconds = measure_wait(lambda: client.get_status().holders[0].state == "serving")
            print(f"holder restart: {seconds:.2f} s")
        extend_index(cluster, frames)
        download(client, "/v1/changes")  # The indexer may have timed out on the write lock.
        for path in cluster.directory.glob("data/*/*.sqlite*"):
            evict_from_page_cache(path)
        report_requests(client, frames, cluster.configuration.first_frame)
        report_commands(cluster, frames)
        for count in (item for item in (50_000, 100_000, 200_000) if item <= len(frames)):
            for name in ("csv", "jsonl", "sigmf", "evidence"):
                edges = {"from_frame": frames.start, "to_frame": frames.start + count}
                seconds, _ = download(client, f"/v1/exports/{name}", **edges)
                print(f"export {name} of {count:,}: {count / seconds:,.0f} maps/s")
            print(f"peak MiB: {read_peak_memory_mib(processes[GATEWAY])}")
    finally:
        for process in processes.values():
            process.terminate()
            process.wait()


def report_requests(client: Subscriber, frames: range, first_frame: int) -> None:
    times_ms = [
        1000 * download(client, "/v1/maps", from_frame=frame, to_frame=frame + 1)[0]
        for frame in random.Random(1).sample(frames, 300)
    ]
    print(f"single frame, ms (p50, p99, max): {np.percentile(times_ms, [50, 99, 100]).round(1)}")
    month = {"from_frame": first_frame + 1234, "to_frame": frames.stop - 1234}
    minute = {"from_frame": frames.stop - 26_000, "to_frame": frames.stop - 20_000}
    stored, last = {"from_frame": frames.start}, {"frame": frames[-1]}
    largest_grid, largest_page = {"max_rows": 2048, "max_columns": 4096}, {"limit": MAX_LIST_SIZE}
    requests: dict[str, tuple[str, dict[str, int]]] = {
        "occupancy, 30 days, band": ("/v1/occupancy", month),
        "occupancy, 30 days, 1-minute periods": ("/v1/occupancy", month | {"period_minutes": 1}),
        "occupancy, 30 days, 3,000 channels": ("/v1/occupancy", month | {"last_channel": 2999}),
        "occupancy, 1 minute": ("/v1/occupancy", minute),
        "waterfall, 30 days, largest grid": ("/v1/waterfall", month | largest_grid),
        "waterfall, 1 minute, largest grid": ("/v1/waterfall", minute | largest_grid),
        "waterfall, 30 days": ("/v1/waterfall", month),
        "waterfall, 1 hour": ("/v1/waterfall", {"from_frame": frames.stop - 360_000}),
        "waterfall, 1 minute": ("/v1/waterfall", minute),
        "activity": ("/v1/activity", {"frequency_hz": 10**9, "frame": frames.start + 4321}),
        "activity, 2 days": ("/v1/activity", {"frequency_hz": 10**9, "tolerance_s": 86_400} | last),
        "1,000 emissions": ("/v1/emissions", minute),
        "emissions of one channel": ("/v1/emissions", stored | {"last_channel": 0}),
        "emissions over 1 minute long": ("/v1/emissions", stored | {"min_duration_s": 60}),
        "1,000 alerts": ("/v1/alerts", minute),
        "10,000 emissions": ("/v1/emissions", minute | largest_page),
        "10,000 alerts": ("/v1/alerts", minute | largest_page),
        "1,000 maps": ("/v1/maps", minute),
        "receiver history": ("/v1/receivers/7", stored),
        "receiver history, 1 minute": ("/v1/receivers/7", minute),
    }
    for path in PLAIN_PATHS:
        requests[path] = path, {}
    for name, (path, parameters) in requests.items():
        report_times(name, partial(download, client, path, **parameters))
    first_alerts = client.get_object("/v1/alerts", AlertPage, stored, timeout_s=60).alerts
    alert_count = 100_000 if len(first_alerts) == 1000 else len(first_alerts)
    for name, stream, limit in (
        ("map", client.stream_maps, min(100_000, len(frames))),
        ("alert", client.stream_alerts, alert_count),
    ):
        started = time.monotonic()
        count = sum(1 for _ in islice(stream(frames.start), limit))
        print(f"{name} stream: {count / (time.monotonic() - started):,.0f} events/s")


def report_times(name: str, request: Callable[[], object]) -> None:
    times_ms = [round(1000 * seconds) for seconds in timeit.repeat(request, repeat=3, number=1)]
    print(f"{name}: {times_ms} ms")


def report_commands(cluster: Cluster, frames: range) -> None:
    """Time each analysis command on a second of maps, and on a large interval."""
    bundle = cluster.directory / "sample.evidence.jsonl"
    for frame_count in (100, 60_000):
        interval = f"--from frame:{frames.start} --to frame:{frames.start + frame_count}"
        tolerance = f"--at frame:{frames.start + frame_count} --tolerance {5 * frame_count}ms"
        for command in (
            f"activity 1GHz {tolerance}",
            f"emissions {interval}",
            f"emissions {interval} --json",
            f"occupancy {interval}",
            f"alerts {interval}",
            f"receiver 7 {interval}",
            f"export {bundle} {interval} --overwrite",
            f"verify {bundle}",
        ):
            arguments = [*COMMAND, *command.split(), "--url", cluster.get_api_urls()[0]]
            started = time.monotonic()
            subprocess.run(arguments, check=True, capture_output=True)
            seconds = time.monotonic() - started
            print(f"{command.replace(interval, '')}, {frame_count:,} maps: {seconds:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["generate", "queries"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--hours", type=float, default=2)
    parser.add_argument("--scenario", default="mixed")
    parser.add_argument("--receivers", type=int, default=800)
    parser.add_argument("--tls", action="store_true", help="Not for `queries`.")
    options = parser.parse_args()
    if options.step == "generate":
        generate_history(
            options.directory, options.hours, options.scenario, options.receivers, options.tls
        )
    else:
        measure_queries(Cluster.load(options.directory))


if __name__ == "__main__":
    main()
