"""Four readers query 150,000 incidents and their emissions, while the log grows by 300 maps/s.

It prints each query's duration, but asserts none.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import httpx

from spectrum_watch import api
from spectrum_watch.formats.sites import describe_sites
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.protocol.levels import LevelReport, encode_report
from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster
from tests.gateway.test_history import build_index
from tests.gateway.test_http import get_when_available
from tests.gateway.test_origins import OTHER_SITE, create_segment, locate_receivers

READER_COUNT, BURST_COUNT = 4, 5000
BURST_CHANNELS, CARRIER_CHANNEL = range(0, 60, 2), 63
INCIDENT_COUNT = BURST_COUNT * len(BURST_CHANNELS) + 1


def write_history(log):
    """Only the carrier has levels, which put it in the north-east."""
    sites = describe_sites(locate_receivers(log.configuration).receivers)
    log.append(attachments=[encode_attachment(site_seed=sites)])
    settings = api.IncidentSettings(0.01)
    log.append(attachments=[encode_attachment(licences=[], incident_settings=settings)])
    for index in range(2 * BURST_COUNT):
        log.append([CARRIER_CHANNEL, *BURST_CHANNELS[: len(BURST_CHANNELS) * (index % 2)]])
    segment = create_segment(CARRIER_CHANNEL, 0, 100, OTHER_SITE)
    report = LevelReport(log.end_frame - 100, b"\xff" * 5, [segment])
    log.append([CARRIER_CHANNEL], levels=encode_report(report))


def fetch_page(client, path):
    """Retry only if a busy machine has delayed the index, the holders or the queue of reports."""
    for _ in range(20):
        start_time = time.monotonic()
        if (response := client.get(path)).is_success:
            print(f"{path}: {time.monotonic() - start_time:.1f} s")
            return response.json()
        assert response.status_code == 503
        assert not any(text in response.text for text in ("answer's end", "damaged", "rebuilt"))
        time.sleep(1)
    raise AssertionError(response.text)


def check_queries(client, to_frame):
    for region, count in ("north-east", INCIDENT_COUNT), ("south-west", INCIDENT_COUNT - 1):
        page = fetch_page(client, f"/v1/incidents?region={region}&limit=50")
        assert page["total_count"] == count
    page = fetch_page(client, "/v1/incidents?sort=duration&locate=true")
    assert page["incidents"][0]["origin"]["region"] == "north-east"
    page = fetch_page(client, f"/v1/emissions?to_frame={to_frame}&min_duration_s=1&locate=true")
    (carrier,) = page["emissions"]
    assert carrier["ongoing"] and carrier["end_frame"] >= to_frame
    page = fetch_page(
        client, f"/v1/alerts?from_frame={to_frame - 100}&region=south-west&limit=9000"
    )
    assert len(page["alerts"]) == 50 * len(BURST_CHANNELS)


def test_slow_queries_succeed_and_keep_the_index(tmp_path, capfd):
    directory, is_finished = tmp_path / "data/gateway-0", threading.Event()
    directory.mkdir(parents=True)
    with (
        MockCluster(tmp_path) as mock,
        httpx.Client(base_url=mock.urls[0], trust_env=False, timeout=300) as client,
        ThreadPoolExecutor(1 + READER_COUNT) as pool,
    ):

        def append_maps():
            while not is_finished.wait(0.003):
                mock.log.append([CARRIER_CHANNEL])

        write_history(mock.log)
        build_index(mock.log, directory)
        to_frame = mock.log.end_frame
        mock.start_gateways(0)
        fetch_page(client, f"/v1/sites?frame={FIRST_FRAME}")
        get_when_available(client, "/v1/licences")
        pool.submit(append_maps)
        try:
            list(pool.map(check_queries, [client] * READER_COUNT, [to_frame] * READER_COUNT))
        finally:
            is_finished.set()
    output = capfd.readouterr()
    with capfd.disabled():
        print(output.out)
    assert "rebuilding the index" not in output.err
