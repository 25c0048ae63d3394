import asyncio
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from spectrum_watch.gateway import child
from tests.live_cluster import wait_until


def reply_after_many_sleeps(connection):
    for _ in range(30):
        time.sleep(0.1)
    connection.send("done")


def test_child_that_mostly_waits_for_its_disk_is_not_killed(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    monkeypatch.setattr(child, "WATCHDOG_INTERVAL_S", 0.15)

    async def receive_reply():
        process = child.ChildProcess(reply_after_many_sleeps)
        try:
            await process.connect()
            return await process.receive_message()
        finally:
            process.kill()

    assert asyncio.run(receive_reply()) == "done"


def get_process_state(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    return None


def report_pid(connection):
    connection.send(os.getpid())
    connection.recv()


START_CHILD = """
import asyncio, time
from spectrum_watch.gateway.child import ChildProcess
from tests.gateway.test_child import report_pid

async def start_child():
    process = ChildProcess(report_pid)
    await process.connect()
    print(await process.receive_message(), flush=True)
    time.sleep(120)

asyncio.run(start_child())
"""


def test_stopped_child_does_not_outlive_a_killed_parent(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    with subprocess.Popen([sys.executable, "-c", START_CHILD], stdout=subprocess.PIPE) as parent:
        pid = int(parent.stdout.readline())
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: get_process_state(pid) == "T")
        parent.kill()
    try:
        wait_until(lambda: get_process_state(pid) in (None, "Z"), 30)
    except AssertionError:
        os.kill(pid, signal.SIGKILL)
        raise
