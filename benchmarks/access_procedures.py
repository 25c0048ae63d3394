"""Runs the procedures of docs/access.md and docs/retention.md on a loaded TLS cluster.

Each machine is a loopback address with its own directory, which gets only what `package` writes.
Every map is timed, and compared with the log and the archive at the end.
"""

import argparse
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from spectrum_watch.api import OccupancyMap, count_ids
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.configuration import Cluster
from spectrum_watch.simulation.harness import connect_subscriber
from spectrum_watch.simulation.usage import read_unused_seconds

COMMAND = [sys.executable, "-m", "spectrum_watch"]
SERVERS = [f"127.0.0.{number}" for number in range(1, 6)]
SITES = [f"127.0.1.{number}" for number in range(1, 5)]
SITE_SIZE = 8
RECEIVER_COUNT = SITE_SIZE * len(SITES)


def run_command(*arguments: object) -> str:
    started_at = time.monotonic()
    result = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments}: {result.stderr}")
    print(f"  {time.monotonic() - started_at:.1f} s: {arguments[0]} {arguments[1]}", flush=True)
    return result.stdout


def wait_until(condition: Callable[[], object], timeout_s: float = 180) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} was false for {timeout_s} s")
        time.sleep(0.1)


class Deployment:
    def __init__(self, directory: Path, base_port: int, frame_period_ms: int) -> None:
        self.directory, self.original = directory, directory / "original"
        hosts = [f"--host={host}" for host in SERVERS]
        hosts += [f"--receiver-host={host}" for host in SITES for _ in range(SITE_SIZE)]
        options = "--receivers", RECEIVER_COUNT, "--aggregators", 3, "--base-port", base_port
        run_command(
            "init", self.original, "--tls", f"--frame-period-ms={frame_period_ms}", *options, *hosts
        )
        self.cluster = Cluster.load(self.original)
        self.maps: list[tuple[OccupancyMap, float]] = []
        """Each streamed map, and its latency in seconds."""
        self._processes: dict[str, list[subprocess.Popen[bytes]]] = {}
        self._is_reloading = self._is_stopping = False

    def install_package(self, host: str) -> None:
        path = self.directory / "package.tar"
        run_command("package", self.original, path, "--host", host)
        with tarfile.open(path) as archive:
            archive.extractall(self.directory / host, filter="data")
        path.unlink()

    def restart_machine(self, host: str) -> None:
        self.stop_machine(host)
        commands = [["up", str(self.directory / host), "--host", host]]
        if host in SITES:
            first = SITES.index(host) * SITE_SIZE
            radios = f"{first}-{first + SITE_SIZE - 1}"
            commands.append(["simulate", str(self.directory / host), "--radios", radios])
        with (self.directory / f"{host}.log").open("ab") as log:
            self._processes[host] = [
                subprocess.Popen([*COMMAND, *item], stdout=log, stderr=log) for item in commands
            ]

    def stop_machine(self, host: str) -> None:
        for process in self._processes.pop(host, ()):
            process.terminate()
            process.wait()

    def update_machine(self, host: str) -> None:
        self.install_package(host)
        self.restart_machine(host)
        self.wait_for_health()

    def wait_for_health(self, contributor_count: int = RECEIVER_COUNT) -> None:
        """Wait as in a rolling restart, until every gateway reports every node."""

        def is_healthy(url: str) -> bool:
            token, path = self.cluster.read_token("read"), self.cluster.authority_path
            with (
                suppress(GatewayUnavailableError),
                Subscriber([url], token=token, authority_path=path, retry_timeout_s=0) as client,
            ):
                status = client.get_status()
                return (
                    status.contributor_count == contributor_count
                    and all(holder.state == "serving" for holder in status.holders)
                    and all(item.state != "unreachable" for item in status.coordinators)
                )
            return False

        time.sleep(2.5)  # The status of a stopped node lasts for a second.
        wait_until(lambda: all(map(is_healthy, self.cluster.get_api_urls())))

    def _has_caught_up(self) -> bool:
        return len(self.maps) > 1000 and all(latency_s < 1 for _, latency_s in self.maps[-1000:])

    def reload_authority(self) -> None:
        """Give the subscriber the current `authority.crt`."""
        self._is_reloading = True
        wait_until(lambda: not self._is_reloading)

    def record_maps(self) -> None:
        band = self.cluster.configuration.band
        while not self._is_stopping:
            with connect_subscriber(self.cluster, 60) as client:
                self._is_reloading = False
                for item in client.stream_maps(after=self.maps[-1][0] if self.maps else None):
                    self.maps.append((item, time.time() - band.get_start_time(item.frame + 1)))
                    if self._is_reloading or self._is_stopping:
                        break

    @contextmanager
    def measure_procedure(self, name: str) -> Iterator[None]:
        first_index, cores = len(self.maps), os.sched_getaffinity(0)
        started_at, unused_s = time.monotonic(), read_unused_seconds(cores)
        yield
        time.sleep(2)
        duration_s = time.monotonic() - started_at
        maps = self.maps[first_index:]
        latencies_ms = sorted(round(1000 * latency_s) for _, latency_s in maps)
        summary = {
            "maps": len(maps),
            "insufficient": sum(item.status == "insufficient" for item, _ in maps),
            "p99_ms": latencies_ms[len(maps) * 99 // 100],
            "max_ms": latencies_ms[-1],
            "later_than_1_s": sum(latency_ms > 1000 for latency_ms in latencies_ms),
        } | {
            key: round((seconds - unused_s[key]) / duration_s, 2)
            for key, seconds in read_unused_seconds(cores).items()
        }
        print(f"{name}: {json.dumps(summary)}", flush=True)

    @contextmanager
    def run_cluster(self) -> Iterator[None]:
        try:
            for host in SERVERS + SITES:
                self.install_package(host)
                self.restart_machine(host)
            self.wait_for_health()
            recorder = threading.Thread(target=self.record_maps, daemon=True)
            recorder.start()
            wait_until(self._has_caught_up)
            yield
            self._is_stopping = True
            recorder.join()
        finally:
            for host in list(self._processes):
                self.stop_machine(host)


def change_nothing(deployment: Deployment) -> None:
    time.sleep(15)


def restart_servers(deployment: Deployment) -> None:
    """The control for the procedures that include restarts."""
    for host in SERVERS:
        deployment.update_machine(host)


def revoke_receiver(deployment: Deployment) -> None:
    original, started_at = deployment.original, time.time()
    first_index = len(deployment.maps)
    run_command("revoke", "receiver-3", "-C", original)
    deployment.wait_for_health(RECEIVER_COUNT - 1)
    last_frame = max(
        item.frame
        for item, _ in deployment.maps[first_index:]
        if any(first <= 3 <= last for first, last in item.contributors)
    )
    delay_s = deployment.cluster.configuration.band.get_start_time(last_frame + 1) - started_at
    print(f"  its last map ended {delay_s:.2f} s after the command began")
    first_index = len(deployment.maps)
    for host in (*SERVERS, SITES[0]):
        deployment.restart_machine(host)
        deployment.wait_for_health(RECEIVER_COUNT - 1)
    counts = [count_ids(item.contributors) for item, _ in deployment.maps[first_index:]]
    assert max(counts) == RECEIVER_COUNT - 1
    run_command("certify", original, "receiver-3")
    deployment.update_machine(SITES[0])


def revoke_leading_server(deployment: Deployment) -> None:
    configuration = deployment.cluster.configuration
    with connect_subscriber(deployment.cluster, 60) as client:
        host = configuration.coordinators[client.get_status().active_coordinator or 0].host
    replace_server_keys(deployment, host, "revoke")


def replace_server_keys(deployment: Deployment, host: str, first_command: str = "") -> None:
    configuration = deployment.cluster.configuration
    nodes = [
        node
        for node in configuration.list_nodes()
        if configuration.get_machine(node).host == host and configuration.get_owner(node) == node
    ]
    print(f"  {host} has {', '.join(map(str, nodes))}")
    if first_command:
        run_command(first_command, *nodes, "-C", deployment.original)
        time.sleep(5)
    run_command("certify", deployment.original, *nodes)
    deployment.update_machine(host)


def reissue_gateway_server(deployment: Deployment) -> None:
    replace_server_keys(deployment, deployment.cluster.configuration.gateways[0].host)


def change_tokens(deployment: Deployment) -> None:
    options = "-C", deployment.original
    run_command("token", "create", "duty officer", "--role", "officer", *options)
    run_command("token", "revoke", "duty officer", *options)
    run_command("token", "import", *options)
    for host in SERVERS:
        for path in (deployment.directory / host).glob("tokens/*"):
            path.unlink()


def rotate_authority(deployment: Deployment) -> None:
    original = deployment.original
    run_command("authority", "add", original)
    deployment.reload_authority()
    run_command("certify", original)
    for host in SERVERS + SITES:
        assert "Not connected" in run_command("authority", "status", original)
        deployment.update_machine(host)
    run_command("authority", "retire", original)
    deployment.reload_authority()
    deployment.restart_machine(SERVERS[1])
    deployment.wait_for_health()


def read_oldest_frame(deployment: Deployment) -> int:
    state = json.loads(run_command("retention", "show", "--json", "-C", deployment.original))
    return int(state["oldest_frame"])


def truncate_once(deployment: Deployment) -> None:
    frame = deployment.maps[len(deployment.maps) // 2][0].frame
    options = "--archive", deployment.directory / "archive", "-C", deployment.original
    run_command("truncate", "--before-frame", frame, *options)
    assert read_oldest_frame(deployment) == frame


def keep_maps_for_a_minute(deployment: Deployment) -> None:
    archive, path = deployment.directory / "archive", deployment.original / "cluster.toml"
    path.write_text(f"archive_directory = {json.dumps(str(archive))}\n{path.read_text()}")
    for gateway in deployment.cluster.configuration.gateways:
        deployment.update_machine(gateway.host)
    frame, options = deployment.maps[-1][0].frame, ("-C", deployment.original)
    run_command("retention", "set", "1min", *options)
    time.sleep(60)
    wait_until(lambda: read_oldest_frame(deployment) > frame)
    run_command("retention", "set", "forever", *options)
    run_command("retention", "verify", archive, *options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=20_000)
    parser.add_argument("--directory", type=Path, help="Default: a temporary one.")
    parser.add_argument("--frame-period-ms", type=int, default=10)
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with tempfile.TemporaryDirectory() as temporary:
        deployment = Deployment(
            arguments.directory or Path(temporary), arguments.base_port, arguments.frame_period_ms
        )
        options = "-C", deployment.original
        with deployment.run_cluster():
            old_bundle = deployment.directory / "old.evidence.jsonl"
            run_command("export", old_bundle, "--from", "-5s", *options)
            for procedure in (
                change_nothing,
                restart_servers,
                change_tokens,
                revoke_receiver,
                revoke_leading_server,
                reissue_gateway_server,
                rotate_authority,
                truncate_once,
                keep_maps_for_a_minute,
            ):
                with deployment.measure_procedure(procedure.__name__):
                    procedure(deployment)
            streamed = [item for item, _ in deployment.maps]
            with connect_subscriber(deployment.cluster, 60) as client:
                assert client.get_maps(streamed[0].frame, streamed[-1].frame + 1) == streamed
            bundle = deployment.directory / "all.evidence.jsonl"
            run_command("export", bundle, "--from", f"frame:{streamed[0].frame}", *options)
            for path in (old_bundle, bundle):
                run_command("verify", path, *options)
            print(f"{len(streamed)} maps are unchanged, and their evidence verifies")


if __name__ == "__main__":
    main()
