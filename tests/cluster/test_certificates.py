from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import msgspec
import pytest
from cryptography import x509
from cryptography.x509.oid import ExtendedKeyUsageOID

from spectrum_watch.cluster import authority, certificates
from spectrum_watch.cluster.packaging import write_package
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Cluster, Endpoint, Role
from spectrum_watch.errors import InputError
from tests.live_cluster import run_command
from tests.peers import add_receiver, create_tiny_cluster


def test_expiring_gateway_certificates_are_renewed_within_apples_limits(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "GATEWAY_VALIDITY", timedelta(days=80))
        cluster = create_tiny_cluster(tmp_path, tls=True)
    gateways = cluster.configuration.list_nodes(Role.GATEWAY)
    assert certificates.issue_certificates(cluster) == gateways
    assert certificates.issue_certificates(cluster) == []
    data = cluster.get_certificate_path(gateways[0]).read_bytes()
    certificate = x509.load_pem_x509_certificate(data)
    assert (certificate.not_valid_after_utc - certificate.not_valid_before_utc).days < 825
    usage = certificate.extensions.get_extension_for_class(x509.ExtendedKeyUsage).value
    assert ExtendedKeyUsageOID.SERVER_AUTH in usage


def test_provisioning_leaves_renewals_to_certify(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "GATEWAY_VALIDITY", timedelta(days=80))
        cluster = create_tiny_cluster(tmp_path, tls=True)
    cluster = add_receiver(cluster, "127.0.0.1", (0, 0, "east"))
    gateways = cluster.configuration.list_nodes(Role.GATEWAY)
    assert certificates.issue_certificates(cluster) == gateways


def test_concurrent_provisioning_keeps_every_receiver(tmp_path):
    cluster, regions = create_tiny_cluster(tmp_path, tls=True), list("abcdef")
    with ThreadPoolExecutor(len(regions)) as pool:
        list(pool.map(lambda region: add_receiver(cluster, "127.0.0.1", (0, 0, region)), regions))
    extended = Cluster.load(tmp_path)
    added = extended.configuration.receivers[len(cluster.configuration.receivers) :]
    assert sorted(site.region for site in added) == regions
    assert certificates.issue_certificates(extended) == []


def test_certify_fails_under_an_expiring_authority(tmp_path, monkeypatch):
    monkeypatch.setattr(authority, "VALIDITY", timedelta(days=30))
    create_tiny_cluster(tmp_path, tls=True)
    for _ in range(2):
        result = run_command("certify", tmp_path, check=False)
        assert result.returncode == 2
        assert "the authority expires" in result.stderr
        assert "is current" not in result.stdout


@pytest.mark.parametrize("tls", [False, True])
@pytest.mark.parametrize("holder_count", [1, 4, 6])
def test_changed_number_of_holders_is_not_certified_or_packaged(tmp_path, tls, holder_count):
    layout = Layout([(0, 0, "north")] * 32, base_port=20_000, tls=tls)
    configuration = create_cluster(tmp_path, layout).configuration
    holders = (*configuration.holders, Endpoint("127.0.0.1", 19_999))[:holder_count]
    edited = Cluster(tmp_path, msgspec.structs.replace(configuration, holders=holders))
    expected_files = {path: path.read_bytes() for path in tmp_path.glob("tls/*")}
    message = f"lists {holder_count} holders, but .*holder-0.pem was issued for 5"
    with pytest.raises(InputError, match=message):
        certificates.issue_certificates(edited)
    with pytest.raises(InputError, match=message):
        write_package(edited, configuration.list_nodes(Role.COORDINATOR), tmp_path / "server.tar")
    assert {path: path.read_bytes() for path in tmp_path.glob("tls/*")} == expected_files
    for path in tmp_path.glob("tls/authority.*"):
        path.unlink()
    with pytest.raises(InputError, match=message):
        certificates.issue_certificates(edited)
    for path in tmp_path.glob("tls/holder-*.pem"):
        path.unlink()
    issued = certificates.issue_certificates(edited)
    assert sum(node.role is Role.HOLDER for node in issued) == holder_count
