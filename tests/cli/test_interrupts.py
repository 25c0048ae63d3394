import signal
import subprocess
import sys

import pytest

from tests.peers import create_tiny_cluster

SIGNAL_IN_CALLBACK = """
import ctypes, signal, time
from spectrum_watch.cli import main

def run_command(_):
    ctypes.CFUNCTYPE(None)(lambda: signal.raise_signal(signal.SIGTERM))()
    time.sleep(20)

main._run_command = run_command
main.main()
"""

SIGNAL_WHILE_LOADING = """
import signal
from spectrum_watch.cli.main import main
from spectrum_watch.cluster import nodes

def load_role(_):
    try:
        signal.raise_signal(signal.SIGTERM)
    finally:
        print("unwound", flush=True)

nodes.load_role = load_role
main()
"""


def test_signal_during_a_callback_from_c_stops_the_command():
    result = subprocess.run([sys.executable, "-c", SIGNAL_IN_CALLBACK], capture_output=True)
    assert (result.returncode, result.stderr) == (128 + signal.SIGINT, b"")


def test_signal_raises_no_exception_in_a_starting_nodes_compiler(tmp_path):
    directory = create_tiny_cluster(tmp_path / "cluster").directory
    command = sys.executable, "-c", SIGNAL_WHILE_LOADING, "node", directory, "receiver-0"
    result = subprocess.run(command, capture_output=True)
    assert (result.returncode, result.stdout, result.stderr) == (0, b"", b"")


SIGNAL_BEFORE_LOADING = """
import signal
from spectrum_watch.cli.main import main
from spectrum_watch.configuration import Cluster

Cluster.load = lambda _: signal.raise_signal(signal.SIGTERM)
main()
"""


@pytest.mark.parametrize(
    ("arguments", "expected"), [("node . holder-0", 0), ("up .", 0), ("status -C .", 130)]
)
def test_only_a_service_exits_cleanly_at_a_signal_during_its_start(arguments, expected):
    command = sys.executable, "-c", SIGNAL_BEFORE_LOADING, *arguments.split()
    assert subprocess.run(command, capture_output=True).returncode == expected
