"""The procedures of docs/deployment.md and docs/upgrade.md, run on a TLS cluster under load.

Each machine is a loopback address with its own directory, which only `package` fills.
"""

import subprocess
import sys
import tarfile
import threading
import time
from contextlib import ExitStack, suppress

from spectrum_watch.client.subscriber import GatewayUnavailableError
from spectrum_watch.configuration import Cluster, Role
from spectrum_watch.simulation.harness import connect_subscriber
from tests.live_cluster import COMMAND, run_command, start_command, stop_command, wait_until

SERVER_HOSTS = [f"127.0.0.{number}" for number in range(11, 16)]
SITE_HOSTS = [f"127.0.0.{number}" for number in range(21, 25)]
ADDED_HOST, REPLACEMENT_HOST, ADDED_SITE_HOST = "127.0.0.16", "127.0.0.17", "127.0.0.25"
NEXT_VERSION = "99.0"
NEXT_RELEASE = f"""
from spectrum_watch.protocol import session
for name in ("RECEIVER_PROTOCOL_VERSIONS", "SERVER_PROTOCOL_VERSIONS"):
    versions = getattr(session, name)
    setattr(session, name, range(versions.start, versions.stop + 1))
session.PACKAGE_VERSION = "{NEXT_VERSION}"
from spectrum_watch.cli.main import main
main()
"""
"""This release, but with another version and a further protocol."""


class Deployment:
    """A context manager. `maps` has each streamed map and its latency in seconds."""

    def __init__(self, directory, *init_options):
        self.directory, self.original = directory, directory / "original"
        hosts = [f"--host={host}" for host in SERVER_HOSTS]
        hosts += [f"--receiver-host={host}" for host in SITE_HOSTS]
        run_command("init", self.original, "--tls", "--aggregators", 3, *hosts, *init_options)
        self.processes, self.maps = {}, []
        self._commands = {}
        self._is_stopping = threading.Event()

    def __enter__(self):
        with ExitStack() as stack:
            stack.callback(lambda: [self.stop_machine(host) for host in list(self.processes)])
            for host in SERVER_HOSTS + SITE_HOSTS:
                self.install_machine(host)
            self.start_radios()
            self.wait_until_healthy()
            thread = threading.Thread(target=self._record_maps, daemon=True)
            thread.start()
            stack.callback(thread.join, 10)
            stack.callback(self._is_stopping.set)
            wait_until(lambda: self.maps)
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._stack.close()

    def load_cluster(self):
        return Cluster.load(self.original)

    def run_change(self, *arguments, check=True):
        return run_command(*arguments, "-C", self.original, check=check)

    def start_radios(self, *options):
        self.processes[f"radios{options}"] = start_command("simulate", self.original, *options)

    def copy_package(self, host):
        path = self.directory / "package.tar"
        run_command("package", self.original, path, "--host", host)
        with tarfile.open(path) as archive:
            archive.extractall(self.directory / host, filter="data")
        path.unlink()

    def install_machine(self, host):
        self.copy_package(host)
        self.start_machine(host)

    def start_machine(self, host):
        command = [*self._commands.get(host, COMMAND), "up", self.directory / host, "--host", host]
        with (self.directory / f"{host}.log").open("ab") as log:
            self.processes[host] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_machine(self, host):
        stop_command(self.processes.pop(host))

    def upgrade_machine(self, host):
        self._commands[host] = [sys.executable, "-c", NEXT_RELEASE]
        self.stop_machine(host)
        self.start_machine(host)

    def get_status(self, urls=()):
        with connect_subscriber(self.load_cluster(), 120, urls) as subscriber:
            return subscriber.get_status()

    def wait_until_healthy(self):
        """Wait until every gateway sees every node, and every receiver contributes."""

        def is_healthy(url):
            status = self.get_status([url])
            return status.contributor_count == status.roster_size and not any(
                text in problem
                for problem in status.problems
                for text in ("unreachable", "recovering", "no link", "not connected")
            )

        for url in self.load_cluster().get_api_urls():
            wait_until(lambda url=url: is_healthy(url), 240)

    def _record_maps(self):
        """A client that is told of each new gateway resumes there."""
        band, next_frame = self.load_cluster().configuration.band, None
        while not self._is_stopping.is_set():
            urls = self.load_cluster().get_api_urls()
            with (
                connect_subscriber(self.load_cluster(), 120, urls) as subscriber,
                suppress(GatewayUnavailableError),
            ):
                path = self.original / "cluster.toml"
                modified_at = path.stat().st_mtime_ns
                for item in subscriber.stream_maps(next_frame):
                    next_frame = item.frame + 1
                    self.maps.append((item, time.time() - band.get_start_time(next_frame)))
                    if self._is_stopping.is_set() or path.stat().st_mtime_ns != modified_at:
                        break

    def check_maps(self):
        """Assert that every frame got a map, and that every gateway has that same map."""
        streamed = [item for item, _ in self.maps]
        frames = range(streamed[0].frame, streamed[-1].frame + 1)
        assert [item.frame for item in streamed] == list(frames)
        assert {item.status for item in streamed} == {"ok"}
        cluster = self.load_cluster()
        for url in cluster.get_api_urls():
            with connect_subscriber(cluster, 120, [url]) as subscriber:
                maps = subscriber.stream_maps(frames.start)
                assert [next(maps) for _ in frames] == streamed


def add_servers(deployment):
    for role in ("aggregator", "solver", "gateway"):
        deployment.run_change("servers", "add", role, "--host", ADDED_HOST)
    deployment.install_machine(ADDED_HOST)
    deployment.wait_until_healthy()
    status = deployment.get_status()
    assert status.connected_aggregators == [0, 1, 2, 3]
    assert 3 in status.usable_solvers + status.slow_solvers


def replace_every_aggregator(deployment):
    """A quarter of the sites are off meanwhile, and return with no new file."""
    deployment.stop_machine(SITE_HOSTS[0])
    for number, host in enumerate(SERVER_HOSTS[:2]):
        deployment.run_change("servers", "add", "aggregator", "--host", host)
        deployment.copy_package(host)  # Its running `up` starts the aggregator.
        wait_until(lambda n=number: 4 + n in deployment.get_status().connected_aggregators)
    for number in range(3):
        deployment.run_change("servers", "remove", f"aggregator-{number}")
    deployment.start_machine(SITE_HOSTS[0])  # It knows only aggregators 0 to 3.
    deployment.wait_until_healthy()
    deployment.run_change("servers", "remove", "aggregator-3")
    deployment.wait_until_healthy()
    assert deployment.get_status().connected_aggregators == [4, 5]


def remove_solver_and_gateway(deployment):
    deployment.run_change("servers", "remove", "solver-3", "gateway-0")
    deployment.stop_machine(SERVER_HOSTS[4])  # It has gateway-0, which its new package lacks.
    deployment.install_machine(SERVER_HOSTS[4])
    deployment.wait_until_healthy()
    assert 3 not in deployment.get_status().usable_solvers


def replace_server(deployment):
    """It has a holder, a coordinator with its solver, and an aggregator."""
    configuration, host = deployment.load_cluster().configuration, SERVER_HOSTS[0]
    process = deployment.processes.pop(host)
    process.kill()
    process.wait()
    nodes = configuration.list_nodes(Role.HOLDER, Role.COORDINATOR, Role.AGGREGATOR)
    names = [node for node in nodes if configuration.get_machine(node).host == host]
    assert len(names) == 3
    deployment.run_change("servers", "move", *names, "--host", REPLACEMENT_HOST)
    deployment.install_machine(REPLACEMENT_HOST)
    deployment.wait_until_healthy()


def add_sites(deployment):
    first = len(deployment.load_cluster().configuration.receivers)
    ids, path = f"{first}-{first + 2}", deployment.directory / "sites.csv"
    path.write_text("latitude,longitude\n0.11,0.12\n0.21,0.22\n0.31,0.32\n")
    run_command("provision", deployment.original, "--locations", path, "--host", ADDED_SITE_HOST)
    content = (deployment.original / "cluster.toml").read_bytes()
    for host in {*SERVER_HOSTS, ADDED_HOST, REPLACEMENT_HOST} & deployment.processes.keys():
        (deployment.directory / host / "cluster.toml").write_bytes(content)
    deployment.install_machine(ADDED_SITE_HOST)
    deployment.start_radios("--radios", ids)
    deployment.run_change("roster", "add", ids)
    deployment.wait_until_healthy()
    assert deployment.get_status().roster_size == first + 3


def upgrade_every_machine(deployment):
    """The sites' files are still those of `init`, so they start from the lists that they stored."""
    hosts = [host for host in deployment.processes if not host.startswith("radios")]
    for host in sorted(hosts):
        deployment.upgrade_machine(host)
        deployment.wait_until_healthy()
    wait_until(lambda: list(deployment.get_status().versions) == [NEXT_VERSION])


PROCEDURES = (
    add_servers,
    replace_every_aggregator,
    remove_solver_and_gateway,
    replace_server,
    add_sites,
    upgrade_every_machine,
)
"""In this order, since each depends on the servers that the earlier ones leave."""
