"""The certificate authority's files, and the fields that all certificates share.

During a rotation `tls/authority.next.pem` has the new key and certificate. The new authority issues
certificates once `tls/authority.crt` lists it, and signs settings once the old one is retired.
"""

import secrets
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from spectrum_watch.configuration import Cluster
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import Trust

VALIDITY = timedelta(days=3653)
BACKDATING = timedelta(days=1)
"""A node whose clock is behind must still accept a new certificate."""


class Issuer(NamedTuple):
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    def encode_der(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.DER)


def has_authority(cluster: Cluster) -> bool:
    return cluster.authority_path.exists() or _get_key_path(cluster).exists()


def has_authority_key(cluster: Cluster) -> bool:
    """Return whether this is the administrator's directory."""
    return _get_key_path(cluster).exists()


def get_history_path(cluster: Cluster) -> Path:
    """Return the file that has every authority, to verify old evidence."""
    return cluster.authority_path.with_name("evidence-authorities.crt")


def record_authorities(cluster: Cluster) -> None:
    """Create the history that a directory of 1.0.0 lacks before its first rotation."""
    if not get_history_path(cluster).exists():
        _append_certificates(get_history_path(cluster), _read_certificates(cluster.authority_path))


def read_listed_authorities(cluster: Cluster) -> tuple[bytes, ...]:
    """Return the DER certificates in `tls/authority.crt`, oldest first. A missing file has none."""
    listed = _read_certificates(cluster.authority_path) if cluster.authority_path.exists() else []
    return tuple(item.public_bytes(serialization.Encoding.DER) for item in listed)


def create_authority(cluster: Cluster) -> None:
    issuer = _generate_authority(cluster)
    _append_certificates(get_history_path(cluster), [issuer.certificate], private=True)
    write_file(_get_key_path(cluster), encode_key(issuer.key), private=True)
    write_file(cluster.authority_path, encode_certificate(issuer.certificate))


def load_current_authority(cluster: Cluster) -> Issuer:
    return _load_issuer(cluster.authority_path, _get_key_path(cluster))


def load_next_authority(cluster: Cluster) -> Issuer | None:
    path = _get_next_path(cluster)
    return _load_issuer(path, path) if path.exists() else None


def load_certificate_issuer(cluster: Cluster) -> Issuer:
    current, successor = load_current_authority(cluster), load_next_authority(cluster)
    listed = _read_certificates(cluster.authority_path)
    return successor if successor and successor.certificate in listed else current


def load_setting_key(cluster: Cluster, trust: Trust) -> ec.EllipticCurvePrivateKey:
    """Return the key of the oldest authority that `trust` accepts, which all machines know."""
    for issuer in filter(None, (load_current_authority(cluster), load_next_authority(cluster))):
        if not trust.authorities or issuer.encode_der() in trust.authorities:
            return issuer.key
    raise InputError(f"the cluster has retired the authority in {_get_key_path(cluster)}")


def create_next_authority(cluster: Cluster) -> Issuer:
    issuer = _generate_authority(cluster)
    data = encode_key(issuer.key) + encode_certificate(issuer.certificate)
    write_file(_get_next_path(cluster), data, private=True)
    return issuer


def list_next_authority(cluster: Cluster, successor: Issuer) -> None:
    """Add `successor` to the files that machines and clients get. Nodes must trust it already."""
    certificates = [*_read_certificates(cluster.authority_path), successor.certificate]
    _append_certificates(get_history_path(cluster), certificates)
    _append_certificates(cluster.authority_path, certificates)


def promote_next_authority(cluster: Cluster, successor: Issuer) -> None:
    """Delete the old authority's key. An interrupted call can be repeated."""
    write_file(_get_key_path(cluster), encode_key(successor.key), private=True)
    write_file(cluster.authority_path, encode_certificate(successor.certificate))
    _get_next_path(cluster).unlink()


def start_certificate(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    validity: timedelta,
    earliest_start: int = 0,
) -> x509.CertificateBuilder:
    """`earliest_start` is a Unix time that limits the backdating."""
    now = datetime.now(UTC)
    start = max(now - BACKDATING, datetime.fromtimestamp(earliest_start, UTC))
    builder = x509.CertificateBuilder(
        issuer, subject, key.public_key(), x509.random_serial_number(), start, now + validity
    )
    key_id = x509.SubjectKeyIdentifier.from_public_key(key.public_key())
    return builder.add_extension(key_id, critical=False)


def create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def _generate_authority(cluster: Cluster) -> Issuer:
    key = ec.generate_private_key(ec.SECP256R1())
    # Some TLS clients select among the trusted authorities by name alone.
    prefix = f"Spectrum Watch {cluster.configuration.cluster_id}"[:55]
    name = create_name(f"{prefix} {secrets.token_hex(4)}")
    usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    certificate = (
        start_certificate(name, name, key, VALIDITY)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .sign(key, hashes.SHA256())
    )
    return Issuer(certificate, key)


def _load_issuer(certificate_path: Path, key_path: Path) -> Issuer:
    certificates = _read_certificates(certificate_path)
    try:
        key = serialization.load_pem_private_key(key_path.read_bytes(), None)
    except (OSError, ValueError) as error:
        raise InputError(f"cannot load the certificate authority: {error}") from None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError("the certificate authority's key must be an elliptic-curve key")
    for certificate in certificates:
        if certificate.public_key() == key.public_key():
            return Issuer(certificate, key)
    raise InputError(f"{key_path} is not the key of any certificate in {certificate_path}")


def _read_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except (OSError, ValueError) as error:
        raise InputError(f"cannot load the certificate authority: {error}") from None


def _append_certificates(
    path: Path, certificates: list[x509.Certificate], *, private: bool = False
) -> None:
    merged = dict.fromkeys([*(_read_certificates(path) if path.exists() else ()), *certificates])
    write_file(path, b"".join(map(encode_certificate, merged)), private=private)


def _get_key_path(cluster: Cluster) -> Path:
    return cluster.authority_path.with_suffix(".key")


def _get_next_path(cluster: Cluster) -> Path:
    return cluster.authority_path.with_suffix(".next.pem")
