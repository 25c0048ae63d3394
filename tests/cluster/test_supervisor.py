"""`up` restarts nodes, and leaves no process behind however it exits."""

import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from spectrum_watch.cluster.supervisor import Supervisor
from spectrum_watch.configuration import Role
from tests.live_cluster import run_command, start_command, stop_command, wait_until
from tests.peers import RECEIVER, create_tiny_cluster, get_address, is_listening


@pytest.fixture
def cluster(tmp_path):
    return create_tiny_cluster(tmp_path)


def list_session(session_id):
    """Return the live processes that descend from the session's leader."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            state, _, _, session, *_ = path.read_text().rpartition(")")[2].split()
            if int(session) == session_id and state != "Z":
                pids.append(int(path.parent.name))
    return pids


def restore_signals():
    """A background job inherits an ignored SIGINT, and one under nohup an ignored SIGHUP."""
    for number in (signal.SIGINT, signal.SIGHUP):
        signal.signal(number, signal.SIG_DFL)


@contextmanager
def run_supervisor(cluster):
    process = start_command(
        "up", cluster.directory, start_new_session=True, preexec_fn=restore_signals
    )
    try:
        nodes = cluster.configuration.list_nodes(*set(Role) - {Role.SOLVER})
        for node in nodes:  # Repeated probes would fill the backlog of a socket that never accepts.
            wait_until(lambda node=node: is_listening(get_address(cluster, node)))
        yield process
    finally:
        stop_command(process)


def read_pid(cluster):
    return int(wait_until(cluster.get_pid_path(RECEIVER).read_text))


@pytest.mark.parametrize(
    "number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGKILL], ids=repr
)
def test_no_process_outlives_the_supervisor(cluster, number):
    with run_supervisor(cluster) as process:
        assert len(list_session(process.pid)) > len(cluster.configuration.list_nodes())
        os.kill(read_pid(cluster), signal.SIGSTOP)
        process.send_signal(number)
        status = process.wait(60)
        wait_until(lambda: not list_session(process.pid), 30)
    if number != signal.SIGKILL:
        assert status == 0
        assert not list((cluster.directory / "run").iterdir())


def test_killed_node_restarts_after_one_second_and_a_second_copy_is_refused(cluster):
    with run_supervisor(cluster):
        pid, killed_at = read_pid(cluster), time.monotonic()
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: read_pid(cluster) != pid)
        assert time.monotonic() - killed_at >= 1
        wait_until(lambda: is_listening(get_address(cluster, RECEIVER)))
        for arguments in (["up", cluster.directory], ["node", cluster.directory, RECEIVER]):
            result = run_command(*arguments, check=False)
            assert result.returncode == 2
            assert "in use by another process" in result.stderr
        assert is_listening(get_address(cluster, RECEIVER))


def test_killed_monitor_is_replaced_while_other_nodes_keep_running(cluster):
    with run_supervisor(cluster) as process:
        holder_path = cluster.directory / "run" / "holder-0.pid"
        pid, holder_pid = read_pid(cluster), int(wait_until(holder_path.read_text))
        monitor_pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
        os.kill(monitor_pid, signal.SIGKILL)
        wait_until(lambda: process.poll() is not None or read_pid(cluster) != pid)
        assert process.poll() is None
        wait_until(lambda: is_listening(get_address(cluster, RECEIVER)))
        assert holder_pid in list_session(process.pid)


def test_restart_takes_up_an_edit_and_survives_a_malformed_one(cluster):
    path, (host, port) = cluster.directory / "cluster.toml", get_address(cluster, RECEIVER)
    new_port = port + 20  # Unused, and within the reserved block.
    with run_supervisor(cluster):
        for text in (path.read_text().replace(f"port = {port}", f"port = {new_port}"), "tls = no"):
            path.write_text(text)
            pid = read_pid(cluster)
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda pid=pid: read_pid(cluster) != pid)
            wait_until(lambda: is_listening((host, new_port)), 30)


def test_node_that_cannot_start_is_retried_while_the_others_run(cluster):
    address = get_address(cluster, RECEIVER)
    with socket.create_server(address) as blocker, run_supervisor(cluster) as process:
        pid = read_pid(cluster)
        wait_until(lambda: read_pid(cluster) != pid)
        blocker.close()
        wait_until(lambda: is_listening(address))
        assert process.poll() is None


SUPERVISE_ONE_NODE = """
import errno, os, pathlib, sys, time
from spectrum_watch.cluster.supervisor import Supervisor
from spectrum_watch.configuration import Cluster, NodeId, Role

cluster, fault = Cluster.load(pathlib.Path(sys.argv[1])), sys.argv[2]
first, second = cluster.directory / "first", cluster.directory / "second"
fork, fork_count = os.fork, 0

def fail_third_fork():
    global fork_count
    if (fork_count := fork_count + 1) == 3:  # The monitor, the node, and then its restart.
        raise OSError(errno.EAGAIN, "too many processes")
    return fork()

def fail_write(*_):
    raise OSError(errno.ENOSPC, "no space")

def crash_once(_):
    if not first.exists():
        first.touch()
        raise RuntimeError("a bug")
    second.touch()

if fault == "fork":
    os.fork = fail_third_fork
elif fault == "disk":
    pathlib.Path.write_bytes = fail_write

with Supervisor(cluster, [NodeId(Role.HOLDER, 0)], crash_once) as supervisor:
    while not second.exists():
        supervisor.check_health()
        time.sleep(0.05)
"""


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("none", "holder-0 exited with status 1; restarting it"),
        ("fork", "cannot start holder-0: [Errno 11] too many processes"),
        ("disk", "holder-0.pid: [Errno 28] no space"),
    ],
)
def test_node_that_crashes_during_startup_is_restarted(cluster, fault, message):
    command = [sys.executable, "-c", SUPERVISE_ONE_NODE, cluster.directory, fault]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    assert message in result.stderr
    assert not list((cluster.directory / "run").iterdir())


def test_temporary_pid_file_of_an_interrupted_monitor_is_removed(cluster):
    with Supervisor(cluster, []):
        (cluster.directory / "run/.holder-0.pid.7769").touch()
    assert not list((cluster.directory / "run").iterdir())


SUPERVISE_ON_READ_ONLY_DISK = """
import errno, pathlib, sys, time
from spectrum_watch.cluster.supervisor import Supervisor
from spectrum_watch.configuration import Cluster, NodeId, Role

def fail_change(*_, **__):
    raise OSError(errno.EROFS, "read-only")

cluster = Cluster.load(pathlib.Path(sys.argv[1]))
started = cluster.directory / "started"
pathlib.Path.unlink = pathlib.Path.touch = pathlib.Path.write_text = fail_change
with Supervisor(cluster, [NodeId(Role.HOLDER, 0)], lambda _: started.mkdir(exist_ok=True)):
    while not started.exists():
        time.sleep(0.05)
"""


def test_nodes_start_although_the_run_files_cannot_be_removed(cluster):
    command = [sys.executable, "-c", SUPERVISE_ON_READ_ONLY_DISK, cluster.directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    assert "holder-0.pid, which is outdated" in result.stderr


SUPERVISE_WITHOUT_RUN_DIRECTORY = """
import errno, pathlib, sys, time
from spectrum_watch.cluster.supervisor import Supervisor
from spectrum_watch.configuration import Cluster, NodeId, Role

def fail_creation(*_, **__):
    raise OSError(errno.EROFS, "read-only")

cluster, node = Cluster.load(pathlib.Path(sys.argv[1])), NodeId(Role.HOLDER, 0)
cluster.get_data_directory(node).mkdir(parents=True, exist_ok=True)
pathlib.Path.mkdir = fail_creation
with Supervisor(cluster, [node]) as supervisor:
    while not any(cluster.get_data_directory(node).iterdir()):
        supervisor.check_health()
        time.sleep(0.05)
"""


def test_nodes_start_although_the_run_directory_cannot_be_created(cluster):
    command = [sys.executable, "-c", SUPERVISE_WITHOUT_RUN_DIRECTORY, cluster.directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    assert not (cluster.directory / "run").exists()


STOP_DURING_FORK = """
import os, signal, time
from spectrum_watch.cluster.processes import fork_child

signal.signal(signal.SIGTERM, signal.default_int_handler)
os.register_at_fork(after_in_child=lambda: signal.raise_signal(signal.SIGTERM))
print(os.waitpid(fork_child(lambda: time.sleep(20) or os._exit(3)), 0)[1])
"""


def test_signal_during_a_fork_stops_the_child():
    result = subprocess.run(
        [sys.executable, "-c", STOP_DURING_FORK], capture_output=True, text=True
    )
    assert (result.stdout, result.stderr) == ("0\n", "")


STOP_IN_KERNEL = """
import os, signal
from spectrum_watch.cluster.processes import fork_child

def call_kernel():
    try:
        signal.raise_signal(signal.SIGTERM)
    except KeyboardInterrupt as error:  # As Numba's dispatcher does.
        raise SystemError from error
    os._exit(3)

print(os.waitpid(fork_child(call_kernel), 0)[1])
"""


def test_child_that_is_stopped_in_a_kernel_reports_no_crash():
    result = subprocess.run([sys.executable, "-c", STOP_IN_KERNEL], capture_output=True, text=True)
    assert (result.stdout, result.stderr) == ("0\n", "")
