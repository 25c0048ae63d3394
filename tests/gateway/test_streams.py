"""Map streams of real gateway processes: catching up, closing, reconnecting."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import httpx
import pytest
from prometheus_client.parser import text_string_to_metric_families

from spectrum_watch.client.subscriber import ChainChangedError, Subscriber
from spectrum_watch.gateway.log import ISOLATION_TIMEOUT_S
from spectrum_watch.gateway.replay import CHUNK_FRAME_COUNT, MAX_JOB_COUNT
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import FIRST_FRAME, MemoryLog, MockCluster, wait_until

EVENT_SOURCE = {"accept": "text/event-stream"}


@pytest.fixture
def mock(tmp_path):
    with MockCluster(tmp_path) as mock:
        yield mock


@pytest.fixture
def client(mock):
    limits = httpx.Limits(max_connections=None)
    with httpx.Client(base_url=mock.urls[0], trust_env=False, timeout=30, limits=limits) as client:
        yield client


def count_holder_reads(client):
    families = text_string_to_metric_families(client.get("/metrics").text)
    samples = (sample for family in families for sample in family.samples)
    return sum(item.value for item in samples if item.labels.get("event") == "holder_reads")


def start_after_outage(mock, client, frame_count):
    """The outage lies before the gateway's tail, so each chunk of it costs one holder read."""
    mock.log.append(status=Status.INSUFFICIENT, frame_count=frame_count)
    last_frame = mock.log.append([3]).frame
    mock.start_gateways(0)
    wait_until(lambda: client.get("/v1/status").json()["last_indexed_frame"] == last_frame)


def test_subscribers_that_catch_up_share_their_reads(mock, client):
    chunk_count, subscriber_count = 10, 20
    start_after_outage(mock, client, chunk_count * CHUNK_FRAME_COUNT)
    initial_count = count_holder_reads(client)
    for offset in range(subscriber_count):
        expected = [f"id: {frame}" for frame in range(FIRST_FRAME + offset, mock.log.end_frame)]
        with client.stream("GET", f"/v1/maps/stream?from_frame={FIRST_FRAME + offset}") as response:
            ids = (line for line in response.iter_lines() if line.startswith("id"))
            assert [next(ids) for _ in expected] == expected
    assert count_holder_reads(client) - initial_count < chunk_count * subscriber_count / 4


def test_closed_replay_streams_stop_reading(mock, client):
    start_after_outage(mock, client, 10**7)
    with ExitStack() as streams:
        for index in range(100):
            path = f"/v1/maps/stream?from_frame={FIRST_FRAME + 90_000 * index}"
            streams.enter_context(client.stream("GET", path))
    wait_until(lambda: client.get("/v1/status").json()["subscriber_count"] == 0)
    initial_count = count_holder_reads(client)
    for _ in range(50):
        client.get("/v1/maps", params={"from_frame": mock.log.end_frame - 1}).raise_for_status()
    assert count_holder_reads(client) - initial_count <= MAX_JOB_COUNT * len(mock.holders)


def test_event_source_learns_its_position_and_is_told_to_retry(mock, client):
    frame = mock.log.append([3]).frame
    mock.start_gateways(0)
    with client.stream("GET", "/v1/maps/stream", headers=EVENT_SOURCE) as response:
        assert next(response.iter_lines()) == f"id: {frame}"
    for holder in mock.holders:
        holder.is_frozen = True
    wait_until(lambda: client.get("/readyz").status_code == 503)
    for path in ("/v1/maps/stream", "/v1/alerts/stream"):
        response = client.get(path, headers=EVENT_SOURCE).raise_for_status()
        assert response.headers["content-type"].startswith("text/event-stream")
        cause = "this gateway reaches no serving holder that knows where the log ends"
    assert response.text == f": {cause}\nretry: 1000\n\n"


@pytest.mark.parametrize(
    ("state", "duration_s"), [("is_frozen", 0.5), ("is_recovering", ISOLATION_TIMEOUT_S + 1)]
)
def test_streams_outlast_a_stall_and_a_start(mock, client, state, duration_s):
    frame = mock.log.append([3]).frame
    mock.start_gateways(0)
    path = f"/v1/maps/stream?from_frame={frame + 1}"
    with ThreadPoolExecutor() as pool, client.stream("GET", path) as open_stream:
        for holder in mock.holders:
            setattr(holder, state, True)
        wait_until(lambda: client.get("/readyz").status_code == 503)
        paths = path, "/v1/alerts/stream", "/v1/recovered-maps/stream"
        requests = [client.build_request("GET", item) for item in paths]
        futures = [pool.submit(client.send, request, stream=True) for request in requests]
        assert not wait(futures, timeout=duration_s).done
        for holder in mock.holders:
            setattr(holder, state, False)
        mock.log.append([4])
        assert [future.result().status_code for future in futures] == [200] * 3
        for response in (open_stream, futures[0].result()):
            ids = (line for line in response.iter_lines() if line.startswith("id"))
            assert next(ids) == f"id: {frame + 1}"


def test_subscriber_reports_a_restored_log(mock):
    restored_log = MemoryLog(mock.cluster.configuration)
    for _ in range(1001):
        mock.log.append([3])
    restored_log.append([3])
    restored_log.append(status=Status.INSUFFICIENT, frame_count=2000)
    mock.start_gateways(0)
    with Subscriber(mock.urls) as subscriber:
        stream, pages = subscriber.stream_maps(0), subscriber.iterate_maps(0, mock.log.end_frame)
        streamed = [next(stream) for _ in range(1001)]
        assert [next(pages) for _ in range(1000)] == streamed[:1000]
        mock.gateways[0].kill()
        for holder in mock.holders:
            holder.log = restored_log
        mock.start_gateways(1)
        for maps in (stream, pages, subscriber.stream_maps(after=streamed[1])):
            with pytest.raises(ChainChangedError, match=restored_log.hashes[-1].hex()):
                next(maps)
        assert next(subscriber.stream_maps(after=streamed[0])).status == "insufficient"
