"""An edited backup is restored to one holder of a running cluster whose coordinators are down."""

import json
import shutil
from contextlib import ExitStack, closing

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import SqliteStore, get_genesis
from spectrum_watch.protocol.records import MapRecord, Status, encode_record
from spectrum_watch.simulation.harness import connect_subscriber
from tests.live_cluster import (
    RECEIVER_COUNT,
    SMALL_CLUSTER,
    run_command,
    start_command,
    stop_command,
    wait_until,
)
from tests.ports import reserve_ports

FORGED_CHANNELS, FORGED_COUNT, ATTEMPT_COUNT = (7,), 20, 15
"""Each attempt has another order of the holders' promises."""


def append_forged_records(configuration, path):
    with closing(SqliteStore(path, get_genesis(configuration))) as store:
        log = HolderLog(store)
        frames = range(log.window.end.frame, log.window.end.frame + FORGED_COUNT)
        contributors = ((0, RECEIVER_COUNT - 1),)
        fields = Status.OK, contributors, (), FORGED_CHANNELS, (999,), (RECEIVER_COUNT,), 0, 2
        log.append(encode_record(MapRecord(frame, 1, *fields)) for frame in frames)
        log.window.commit(log.window.end)
        log.flush()
    return frames


def create_cluster(directory):
    """Give the holders and coordinators another loopback address, so that `up` can omit them."""
    run_command("init", directory, *SMALL_CLUSTER, "--tls", "--base-port", reserve_ports())
    configuration, path = Cluster.load(directory).configuration, directory / "cluster.toml"
    for endpoint in configuration.holders + configuration.coordinators:
        suffix = f'", port = {endpoint.port} '
        path.write_text(path.read_text().replace(f"127.0.0.1{suffix}", f"127.0.0.2{suffix}"))
    return Cluster.load(directory)


def test_records_appended_to_one_holders_backup_enter_no_bundle(tmp_path):
    directory = tmp_path / "cluster"
    cluster = create_cluster(directory)
    configuration, holder = cluster.configuration, NodeId(Role.HOLDER, 0)
    coordinators, processes = configuration.list_nodes(Role.COORDINATOR), {}
    with ExitStack() as stack:

        def start_nodes(*nodes):
            for node in nodes:
                processes[node] = start_command("node", directory, node)
                stack.callback(stop_command, processes[node])

        def wait_for_frame(frame):
            def is_saved():
                status = subscriber.get_status()
                is_serving = all(item.state == "serving" for item in status.holders)
                return is_serving and (status.last_saved_frame or 0) >= frame

            wait_until(is_saved)

        for arguments in ("up", directory, "--host", "127.0.0.1"), ("simulate", directory):
            stack.callback(stop_command, start_command(*arguments))
        start_nodes(*configuration.list_nodes(Role.HOLDER), *coordinators)
        subscriber = stack.enter_context(connect_subscriber(cluster, 120))
        wait_until(lambda: subscriber.get_status().contributor_count == RECEIVER_COUNT)
        for attempt in range(ATTEMPT_COUNT):
            for node in coordinators:
                stop_command(processes[node])
            backup_path = tmp_path / f"{attempt}.backup"
            run_command("backup", directory, backup_path, "--holder", 0, "--offline")
            frames = append_forged_records(configuration, backup_path)
            stop_command(processes[holder])
            shutil.rmtree(cluster.get_data_directory(holder))
            run_command("restore", directory, backup_path, "--holder", 0)
            start_nodes(holder)
            wait_until(lambda: subscriber.get_status().holders[0].state != "unreachable")
            start_nodes(*coordinators)
            wait_for_frame(frames.stop)
            bundle_path = tmp_path / f"{attempt}.evidence.jsonl"
            interval = "--from", f"frame:{frames.start}", "--to", f"frame:{frames.stop}"
            run_command("export", bundle_path, *interval, "-C", directory)
            run_command("verify", bundle_path, "--authority", cluster.authority_path)
            lines = map(json.loads, bundle_path.read_text().splitlines())
            assert list(FORGED_CHANNELS) not in [line.get("channels") for line in lines]
