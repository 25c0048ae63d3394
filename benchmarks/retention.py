"""Measure disk use under a retention period, and the start of new nodes. See docs/retention.md.

    python -m benchmarks.retention DIRECTORY [--days 30] [--retained-days 7] [--daily-maps N]

Each day has `--daily-maps` maps of 10 ms, and one `insufficient` record for the rest of it.
One process generates the log day by day, and takes the holder's and the gateway's steps with their
own code and files. Real processes then start on the result, one holder and the gateway empty.
"""

import argparse
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from itertools import cycle, islice
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.history import GATEWAY, generate_records, measure_wait, start_node
from spectrum_watch import api
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.gateway import retention_jobs
from spectrum_watch.gateway.history import indexer
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.database import FILE_NAME, open_writer
from spectrum_watch.gateway.retention import PART_BYTES
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, get_genesis
from spectrum_watch.protocol import cuts
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status, encode_record
from spectrum_watch.replication.archive import Archive
from spectrum_watch.simulation.geography import create_locations

RECEIVER_COUNT = 800
RECORDS_PER_WRITE = 128
DAY_FRAMES = 8_640_000


class GeneratedCluster:
    def __init__(self, cluster: Cluster, store: SqliteStore, records: Iterator[MapRecord]) -> None:
        self.log, self.seconds = (
            HolderLog(store),
            dict.fromkeys(("archive", "verify", "snapshot"), 0.0),
        )
        self.snapshot_bytes = 0
        self._first_frame = cluster.configuration.first_frame
        self._records = records
        (cluster.directory / "archive").mkdir()
        (cluster.directory / "index").mkdir()
        self.reader = LogReader(
            cluster.configuration,
            cluster.directory / "index",
            lambda frame, _: Segment(0, *self.log.read_saved(frame)),
            lambda: self.log.window.saved.frame,
            get_cut=lambda: self.log.cut,
            archive=Archive(cluster.directory / "archive", get_genesis(cluster.configuration).hash),
        )

    def append_maps(self, count: int, attachments: tuple[bytes, ...] = ()) -> int:
        """Return the frame of the last one."""
        log = self.log
        for offset in range(0, count, RECORDS_PER_WRITE):
            records = islice(self._records, min(count - offset, RECORDS_PER_WRITE))
            log.append(
                encode_record(replace(record, frame=frame, attachments=attachments))
                for frame, record in enumerate(records, log.window.end.frame)
            )
            log.window.commit(log.window.end)
            log.compact()
            if log.is_cut_pending(self._first_frame):
                log.apply_cut()
            log.flush()
        return log.window.end.frame - 1

    def append_outage(self, end_frame: int) -> None:
        frame, offline = self.log.window.end.frame, (Exclusion.OFFLINE, ((0, RECEIVER_COUNT - 1),))
        record = MapRecord(frame, end_frame - frame, Status.INSUFFICIENT, (), (offline,))
        self.log.append([encode_record(record)])

    def update_index(self) -> None:
        reader, end_frame = self.reader, self.log.window.end.frame
        with open_writer(reader.data_directory) as database:
            position = indexer.load_position(reader, database)
            while position.end_frame < end_frame:
                position = indexer.index_batch(reader, database, position, end_frame)
            while (
                max(position.retention.pruned_frame, self._first_frame) < self.log.cut.start_frame
            ):
                indexer.prune_batch(reader, database, position)

    def truncate_log(self, frame: int) -> None:
        reader, frames = (
            self.reader,
            range(max(self.log.cut.oldest_frame, self._first_frame), frame),
        )
        started = time.monotonic()
        retention_jobs.extend_archive(reader, frames)
        archived = time.monotonic()
        order = retention_jobs.create_order(reader, frames)
        verified = time.monotonic()
        self.append_maps(1, (encode_attachment(truncation=order),))
        self.update_index()
        *_, snapshot = retention_jobs.create_snapshot(reader, frame, frame, None)
        assert snapshot is not None
        self.seconds["archive"] += archived - started
        self.seconds["verify"] += verified - archived
        self.seconds["snapshot"] += time.monotonic() - verified
        data, part_frames = snapshot.path.read_bytes(), []
        for number, offset in enumerate(range(0, len(data), PART_BYTES)):
            part = cuts.SnapshotPart(snapshot.hash, number, data[offset : offset + PART_BYTES])
            part_frames.append(self.append_maps(1, (cuts.encode_truncation_item(part),)))
        cut = cuts.Cut(snapshot.start_frame, frame, snapshot.hash, tuple(part_frames))
        self.append_maps(1, (cuts.encode_truncation_item(cut),))
        self.snapshot_bytes = len(data)
        shutil.rmtree(snapshot.path.parent)


def create_past_cluster(directory: Path, day_count: int, base_port: int) -> Cluster:
    layout = Layout(create_locations(range(RECEIVER_COUNT)), base_port=base_port)
    configuration = create_cluster(directory, layout).configuration
    first_frame = configuration.first_frame - day_count * DAY_FRAMES
    configuration = replace(configuration, first_frame=first_frame)
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))
    return Cluster.load(directory)


def generate_log(
    cluster: Cluster, day_count: int, retained_day_count: int, daily_map_count: int
) -> None:
    directory, configuration = cluster.directory, cluster.configuration
    first_frame = configuration.first_frame
    _, first, *others = map(cluster.get_data_directory, configuration.list_nodes(Role.HOLDER))
    first.mkdir(parents=True, exist_ok=True)
    with closing(SqliteStore(first / DATABASE_NAME, get_genesis(configuration))) as store:
        records = cycle(generate_records("mixed", RECEIVER_COUNT, first_frame))
        generated = GeneratedCluster(cluster, store, records)
        generated.append_maps(1, (encode_attachment(licences=[api.Licence("1", "", 0, 1e8)]),))
        for day in range(1, day_count + 1):
            generated.append_outage(first_frame + day * DAY_FRAMES - daily_map_count)
            generated.append_maps(daily_map_count)
            generated.update_index()
            if day > retained_day_count:
                generated.truncate_log(first_frame + (day - retained_day_count) * DAY_FRAMES)
            paths = [first / DATABASE_NAME], [directory / "index" / FILE_NAME]
            holder, index, archive = (
                sum(path.stat().st_size for path in group) / 1e6
                for group in (*paths, directory.glob("archive/*"))
            )
            print(
                f"day {day}: holder {holder:.1f} MB, index {index:.1f} MB, "
                f"archive {archive:.1f} MB, snapshot {generated.snapshot_bytes / 1e6:.2f} MB",
                flush=True,
            )
    removed_count = (day_count - retained_day_count) * daily_map_count
    for name, seconds in generated.seconds.items():
        print(f"{name}: {removed_count / seconds:,.0f} maps/s")
    for other in others:
        shutil.copytree(first, other, dirs_exist_ok=True)


def measure_starts(cluster: Cluster) -> None:
    new_holder, *holders = cluster.configuration.list_nodes(Role.HOLDER)
    observer_node = NodeId(Role.GATEWAY, 1)
    shutil.copytree(
        cluster.directory / "index", cluster.get_data_directory(observer_node), dirs_exist_ok=True
    )
    nodes = [new_holder, *holders, NodeId(Role.COORDINATOR, 0), observer_node]
    processes = {node: start_node(cluster, node) for node in nodes}
    client, observer = (Subscriber([url], retry_timeout_s=0) for url in cluster.get_api_urls())

    def restart_empty(node: NodeId, conditions: dict[str, Callable[[], object]]) -> None:
        if process := processes.pop(node, None):
            process.kill()
            process.wait()
        time.sleep(1.5)
        shutil.rmtree(cluster.get_data_directory(node), ignore_errors=True)
        processes[node] = start_node(cluster, node)
        with ThreadPoolExecutor(len(conditions)) as pool:
            durations = pool.map(measure_wait, conditions.values())
            for name, seconds in zip(conditions, durations, strict=True):
                print(f"new {node} {name}: {seconds:.1f} s", flush=True)

    def is_voting() -> bool:
        return observer.get_status().holders[0].state == "serving"

    try:
        measure_wait(is_voting)
        last_frame = observer.get_status().last_saved_frame or 0
        answers: dict[str, Callable[[], object]] = {
            "has a current status": lambda: client.get_status().serving,
            "streams maps": lambda: next(client.stream_maps(last_frame)),
        }
        last_hour = {"from_frame": last_frame - DAY_FRAMES // 24}
        for path, parameters in {
            "/v1/maps": {"from_frame": last_frame},
            "/v1/fleet": {},
            "/v1/incidents": {"ongoing": True},
            "/v1/alerts": last_hour,
            "/v1/occupancy": last_hour,
            "/v1/activity": {"frequency_hz": 1e9},
            "/v1/licences": {},
        }.items():
            answers[f"answers {path}"] = partial(client.get_object, path, dict, parameters)
        for _ in range(3):
            restart_empty(new_holder, {"votes": is_voting})
            restart_empty(GATEWAY, answers)
    finally:
        for process in processes.values():
            process.terminate()
            process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--retained-days", type=int, default=7)
    parser.add_argument("--daily-maps", type=int, default=12_000)
    parser.add_argument("--base-port", type=int, default=10_000)
    options = parser.parse_args()
    cluster = create_past_cluster(options.directory, options.days, options.base_port)
    generate_log(cluster, options.days, options.retained_days, options.daily_maps)
    measure_starts(cluster)


if __name__ == "__main__":
    main()
