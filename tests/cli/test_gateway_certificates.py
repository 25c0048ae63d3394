"""`status` reports the certificate of every gateway, whichever one answers."""

import json
from datetime import timedelta

import pytest

from spectrum_watch.cluster import certificates
from spectrum_watch.configuration import NodeId, Role
from tests.gateway.mock_cluster import MockCluster, wait_until
from tests.live_cluster import run_command


@pytest.mark.parametrize("number", [0, 1])
@pytest.mark.parametrize(
    ("validity", "expected"),
    [(timedelta(0), "certificate has expired"), (timedelta(days=30), "its certificate expires")],
    ids=["expired", "expiring"],
)
def test_status_reports_any_gateways_certificate(tmp_path, monkeypatch, number, validity, expected):
    def has_problem():
        problems = json.loads(run_command("status", "-C", tmp_path, "--json").stdout)["problems"]
        return any(expected in item for item in problems)

    with MockCluster(tmp_path, tls=True) as mock:
        mock.log.append([3])
        mock.start_gateways(1 - number)
        assert not has_problem()
        monkeypatch.setattr(certificates, "GATEWAY_VALIDITY", validity)
        certificates.issue_certificates(mock.cluster, [NodeId(Role.GATEWAY, number)])
        monkeypatch.setattr(mock, "_is_ready", lambda _: True)  # An expired one never is.
        mock.start_gateways(number)
        wait_until(has_problem)
