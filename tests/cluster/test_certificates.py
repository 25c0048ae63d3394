from datetime import timedelta

from cryptography import x509
from cryptography.x509.oid import ExtendedKeyUsageOID

from spectrum_watch.cluster import certificates
from spectrum_watch.configuration import Role
from tests.peers import create_tiny_cluster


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
