"""Status and metrics report nothing that has stopped being true."""

import asyncio
import time
from datetime import timedelta

from spectrum_watch.cluster import authority, certificates, settings
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.metrics import encode_metrics
from spectrum_watch.gateway.metrics_snapshot import encode_snapshot
from spectrum_watch.gateway.status import build_status
from spectrum_watch.protocol.records import Exclusion
from tests.deploy.test_monitoring import parse_samples
from tests.gateway.mock_cluster import MockCluster, wait_until
from tests.gateway.test_http import create_client
from tests.peers import create_tiny_cluster

CLUSTER_GAUGES = {
    "aggregator_slow",
    "awaiting_recovery_frames",
    "band_saturated",
    "connected_aggregators",
    "map_status",
    "quorum_margin",
    "region_coverage_ratio",
    "solver_usable",
}


def test_retired_authoritys_expiry_is_not_reported(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(authority, "VALIDITY", timedelta(days=30))
        cluster = create_tiny_cluster(tmp_path, tls=True)
    successor = authority.create_next_authority(cluster)
    authority.list_next_authority(cluster, successor)
    certificates.issue_certificates(cluster)
    settings.sign_all_settings(cluster, (successor.encode_der(),), "")
    gateway = Gateway(cluster, NodeId(Role.GATEWAY, 0))
    assert not any("expires" in text for text in build_status(gateway, 0).problems)
    text = encode_metrics(None, asyncio.run(encode_snapshot(gateway, time.monotonic()))).decode()
    expiry = parse_samples(text)["certificate_expiry_timestamp_seconds", "authority"]
    assert expiry == successor.certificate.not_valid_after_utc.timestamp()


def test_isolated_gateway_exports_no_outdated_state_of_the_cluster(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:

        def scrape_names(is_serving):
            samples = parse_samples(client.get("/metrics").text)
            return samples["serving",] == is_serving and {key[0] for key in samples}

        mock.log.append([3])
        mock.start_gateways(0)
        assert wait_until(lambda: scrape_names(True)) >= CLUSTER_GAUGES
        for peer in mock.coordinator, *mock.holders:
            peer.is_frozen = True
        names = wait_until(lambda: scrape_names(False))
        assert not names & CLUSTER_GAUGES and "last_map_age_seconds" in names


def test_silent_radio_is_a_problem(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.log.append(offline_count=1, excluded=((Exclusion.RADIO_SILENT, ((0, 0),)),))
        mock.start_gateways(0)
        expected = "receiver-0: its radio is silent"
        wait_until(lambda: expected in client.get("/v1/status").json()["problems"])
