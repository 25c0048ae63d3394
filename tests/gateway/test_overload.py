"""Work that nobody awaits leaves the queues, and an overdue queue serves the newest jobs."""

import asyncio
import os
import socket
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from spectrum_watch.gateway import job_queue
from spectrum_watch.gateway import pool as pool_module
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.pool import WorkerContext, WorkerPool
from spectrum_watch.gateway.tail import TAIL_RECORD_COUNT
from spectrum_watch.protocol.reads import Segment
from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster, wait_until
from tests.gateway.test_http import create_client, get_when_available


def wait_for_file(reader, path):
    path.with_suffix(".started").touch()
    while not path.exists():
        time.sleep(0.01)
    return os.getpid()


async def refuse_read(frame):
    raise UnavailableError("no holder")


@pytest.fixture
def pool(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    log = SimpleNamespace(configuration=None, archive=None, read_segment=refuse_read)
    return WorkerPool(WorkerContext(log, tmp_path, dict), size=1)


async def start_job(pool, path, job=wait_for_file):
    task = asyncio.create_task(pool.call(job, path))
    await asyncio.to_thread(wait_until, path.with_suffix(".started").exists)
    return task


@pytest.mark.parametrize("is_short", [True, False])
def test_cancelled_job_loses_its_worker_only_if_it_is_long(pool, tmp_path, monkeypatch, is_short):
    monkeypatch.setattr(pool_module, "CANCELLED_JOB_TIMEOUT_S", 60 if is_short else 0)
    (tmp_path / "ready").touch()

    async def run_jobs():
        first_pid = await pool.call(wait_for_file, tmp_path / "ready")
        (await start_job(pool, tmp_path / "gate")).cancel()
        if is_short:
            (tmp_path / "gate").touch()
        second_pid = await pool.call(wait_for_file, tmp_path / "ready")
        pool.close()
        return first_pid == second_pid

    assert asyncio.run(run_jobs()) == is_short


def search_forever(reader, path):
    path.with_suffix(".started").touch()
    list(reader.search_records(0, 1))


def test_cancelled_job_ends_at_its_next_read_and_keeps_its_worker(pool, tmp_path, monkeypatch):
    monkeypatch.setattr(pool_module, "CANCELLED_JOB_TIMEOUT_S", 60)
    (tmp_path / "ready").touch()

    async def run_jobs():
        first_pid = await pool.call(wait_for_file, tmp_path / "ready")
        (await start_job(pool, tmp_path / "search", search_forever)).cancel()
        assert await pool.call(wait_for_file, tmp_path / "ready") == first_pid
        pool.close()

    asyncio.run(run_jobs())


@pytest.mark.parametrize(("max_delay_s", "expected"), [(60, [0, 1, 3, 4]), (-1, [4, 3])])
def test_overdue_queue_serves_the_newest_and_refuses_the_oldest(monkeypatch, max_delay_s, expected):
    monkeypatch.setattr(job_queue, "MAX_OVERDUE_LENGTH", 3)
    queue, served, refused = job_queue.JobQueue(1, max_delay_s), [], []

    async def run_job(number):
        try:
            await queue.acquire_slot()
        except UnavailableError:
            refused.append(number)
        else:
            served.append(number)
            queue.release_slot()

    async def run_jobs():
        await queue.acquire_slot()
        tasks = [asyncio.create_task(run_job(number)) for number in range(5)]
        await asyncio.sleep(0)
        tasks[2].cancel()
        queue.release_slot()
        await asyncio.wait(tasks)

    asyncio.run(run_jobs())
    assert (served, sorted(served + refused)) == (expected, [0, 1, 3, 4])


def test_slot_of_a_job_that_is_cancelled_as_it_wakes_is_released():
    async def run_jobs():
        queue = job_queue.JobQueue(1, 60)
        await queue.acquire_slot()
        task = asyncio.create_task(queue.acquire_slot())
        await asyncio.sleep(0)
        queue.release_slot()
        task.cancel()
        await queue.acquire_slot()
        assert task.cancelled()

    asyncio.run(run_jobs())


@pytest.mark.parametrize("client_count", [20, 100])  # A relay has the later connections.
def test_gateway_reads_nothing_for_clients_that_have_left(tmp_path, monkeypatch, client_count):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        for _ in range(TAIL_RECORD_COUNT + 200):
            mock.log.append()
        mock.start_gateways(0)
        get_when_available(client, "/v1/occupancy")
        read_frames, read_segment = [], mock.log.read_segment

        def withhold_segment(frame, request_id):
            read_frames.append(frame - FIRST_FRAME)
            is_served = frame >= FIRST_FRAME + 100
            return read_segment(frame, request_id) if is_served else Segment(request_id, b"", [])

        monkeypatch.setattr(mock.log, "read_segment", withhold_segment)
        address = "127.0.0.1", mock.cluster.configuration.gateways[0].port
        connections = [socket.create_connection(address) for _ in range(client_count)]
        for index, connection in enumerate(connections):
            path = f"/v1/maps?from_frame={FIRST_FRAME + index}&limit=1"
            connection.sendall(f"GET {path} HTTP/1.1\r\nhost: 127.0.0.1\r\n\r\n".encode())
        wait_until(lambda: len(set(read_frames)) >= 3)
        for connection in connections:
            connection.close()
        get_when_available(client, "/v1/maps", from_frame=FIRST_FRAME + 150, limit=1)
        assert len(set(read_frames)) < 12
