"""Runs the real commands as subprocesses, on a cluster small and slow enough for two cores."""

import subprocess
import sys
import time
from contextlib import ExitStack

from spectrum_watch.configuration import Cluster
from spectrum_watch.simulation.harness import connect_subscriber
from tests.ports import reserve_ports

COMMAND = [sys.executable, "-m", "spectrum_watch"]
RECEIVER_COUNT = 40
SMALL_CLUSTER = ["--receivers", RECEIVER_COUNT, "--channels", 512, "--frame-period-ms", 40]


def run_command(*arguments, check=True, timeout=240):
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
    )
    assert not check or result.returncode == 0, result.stderr
    return result


def start_command(*arguments, **options):
    return subprocess.Popen([*COMMAND, *map(str, arguments)], **options)


def stop_command(process):
    process.terminate()
    process.wait(60)


def wait_until(condition, timeout=120):
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"{condition} was false for {timeout} s"
        time.sleep(0.05)
    return result


class LiveCluster:
    """`init`, `up` and `simulate`. Entering waits for a map that has every receiver."""

    def __init__(self, directory, *init_options, scenario="mixed"):
        run_command(
            "init", directory, *SMALL_CLUSTER, "--base-port", reserve_ports(), *init_options
        )
        self.directory = directory
        self.cluster = Cluster.load(directory)
        self.urls = self.cluster.get_api_urls()
        self._scenario = scenario

    def __enter__(self):
        with ExitStack() as stack:
            self.supervisor = start_command("up", self.directory)
            stack.callback(stop_command, self.supervisor)
            self.radios = start_command("simulate", self.directory, "--scenario", self._scenario)
            stack.callback(stop_command, self.radios)
            self.subscriber = stack.enter_context(connect_subscriber(self.cluster, 120))
            self.wait_for_contributors(RECEIVER_COUNT)
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._stack.close()

    def wait_for_contributors(self, count):
        wait_until(lambda: self.subscriber.get_status().contributor_count == count)
