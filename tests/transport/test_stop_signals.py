import signal
import subprocess
import sys

import pytest

from tests.peers import create_tiny_cluster

RUN_SERVER = """
import math, pathlib, signal, sys
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.transport.server import Server

class Machine(StateMachine):
    def handle_message(self, peer, message, now):
        pass

    def advance(self, now):
        numbers = [int(argument) for argument in sys.argv[2:]]
        signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
        for number in numbers:
            signal.raise_signal(number)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, numbers)
        print("advanced", flush=True)
        return math.inf

for number in signal.SIGINT, signal.SIGHUP:
    signal.signal(number, signal.default_int_handler)
Server(Cluster.load(pathlib.Path(sys.argv[1])), NodeId(Role.COORDINATOR, 0), Machine()).run()
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
def test_signal_does_not_interrupt_a_step(tmp_path, number):
    command = [sys.executable, "-c", RUN_SERVER, create_tiny_cluster(tmp_path).directory]
    result = subprocess.run([*command, str(number)], capture_output=True, text=True, timeout=120)
    assert (result.returncode, result.stdout, result.stderr) == (0, "advanced\n", "")


def test_simultaneous_signals_print_no_traceback(tmp_path):
    command = [sys.executable, "-c", RUN_SERVER, create_tiny_cluster(tmp_path).directory]
    command += str(signal.SIGHUP), str(signal.SIGTERM)
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (result.returncode, result.stderr) == (0, "")


def test_signal_ends_the_wait_for_events(tmp_path):
    cluster = create_tiny_cluster(tmp_path, link_timeout_ms=600_000)  # The next step is in 180 s.
    command = [sys.executable, "-c", RUN_SERVER, cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.terminate()
        assert process.wait(60) == 0
