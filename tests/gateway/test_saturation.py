"""`/v1/status` and the metrics follow the latest map into and out of saturation."""

import httpx
from prometheus_client.parser import text_string_to_metric_families

from spectrum_watch.protocol.records import Method, Status
from tests.gateway.mock_cluster import MockCluster, wait_until


def read_saturation(client):
    """Return the problems that mention saturation, and the gauge."""
    problems = client.get("/v1/status").json()["problems"]
    families = text_string_to_metric_families(client.get("/metrics").text)
    (gauge,) = (item for item in families if item.name == "spectrum_watch_band_saturated")
    return [problem for problem in problems if "saturated" in problem], gauge.samples[0].value


def test_status_and_metric_report_a_saturated_band_until_it_clears(tmp_path):
    with MockCluster(tmp_path) as mock:
        mock.log.append([5])
        mock.start_gateways(0)
        with httpx.Client(base_url=mock.urls[0], trust_env=False) as client:

            def append_map(channels, status, **fields):
                frame = mock.log.append(channels, status, **fields).frame
                wait_until(lambda: client.get("/v1/status").json()["last_saved_frame"] == frame)
                return read_saturation(client)

            (problem,), gauge = append_map(range(12), Status.SATURATED)
            assert "more than the 12 listed channels are occupied" in problem
            assert gauge == 1
            assert append_map(range(50), Status.SATURATED, method=Method.COVARIANCE) == ([], 0)
            assert append_map([5], Status.OK) == ([], 0)
