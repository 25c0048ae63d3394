import asyncio
import time
from pathlib import Path

from spectrum_watch.gateway import child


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
