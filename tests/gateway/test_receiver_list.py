"""A changed `cluster.toml` is parsed outside the process that serves the streams."""

import asyncio
import os

import msgspec
import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import Cluster, NodeId, ReceiverSite, Role
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.receiver_list import ReceiverList, encode_receivers
from spectrum_watch.gateway.routes.operations import get_fleet
from tests.peers import create_tiny_cluster


@pytest.fixture
def cluster(tmp_path):
    return create_tiny_cluster(tmp_path)


def write_added_receivers(cluster, count):
    """Return all receivers. The modification time is `count`, so that each version differs."""
    added = tuple(ReceiverSite("127.0.0.9", 1 + index, calibration_db=1) for index in range(count))
    receivers, path = cluster.configuration.receivers + added, cluster.directory / "cluster.toml"
    path.write_bytes(msgspec.toml.encode(replace(cluster.configuration, receivers=receivers)))
    os.utime(path, (count, count))
    return receivers


class GatedPool:
    """Parses the file at once, and returns the result when `gate` opens."""

    def __init__(self):
        self.call_count, self.error = 0, None
        self.started, self.gate = asyncio.Event(), asyncio.Event()

    async def call(self, job, directory):
        self.call_count += 1
        data = encode_receivers(None, directory)
        self.started.set()
        await self.gate.wait()
        if self.error:
            raise self.error
        return data


def test_event_loop_does_not_parse_a_changed_file(cluster, monkeypatch):
    expected = write_added_receivers(cluster, 3)
    monkeypatch.setattr(Cluster, "load", lambda _: pytest.fail("parsed on the event loop"))

    async def request_fleet():
        gateway = Gateway(cluster, NodeId(Role.GATEWAY, 0))
        try:
            return msgspec.json.decode((await get_fleet(gateway)).body)
        finally:
            gateway.metrics_pool.close()

    assert len(asyncio.run(request_fleet())["receivers"]) == len(expected)


def test_requests_share_a_parse_but_get_no_version_older_than_themselves(cluster):
    async def run_requests():
        receiver_list = ReceiverList(cluster, pool := GatedPool())
        write_added_receivers(cluster, 1)
        first = asyncio.create_task(receiver_list.load_receivers())
        await pool.started.wait()
        first.cancel()
        expected = write_added_receivers(cluster, 2)
        later = asyncio.gather(*(receiver_list.load_receivers() for _ in range(3)))
        await asyncio.sleep(0)
        pool.gate.set()
        assert await later == [expected] * 3
        assert await receiver_list.load_receivers() == expected
        assert pool.call_count == 2

    asyncio.run(run_requests())


def test_parse_is_repeated_after_a_worker_failure(cluster):
    async def run_requests():
        receiver_list = ReceiverList(cluster, pool := GatedPool())
        expected, pool.error = write_added_receivers(cluster, 1), UnavailableError("killed")
        pool.gate.set()
        assert await receiver_list.load_receivers() == cluster.configuration.receivers
        pool.error = None
        assert await receiver_list.load_receivers() == expected

    asyncio.run(run_requests())
