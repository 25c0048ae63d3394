"""The cluster's certificate authority, and one certificate per node and radio."""

import ipaddress
from collections.abc import Collection, Iterable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from spectrum_watch.cluster.files import write_file
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.signatures import HOLDER_COUNT_PREFIX, Signer

VALIDITY = timedelta(days=3653)
BACKDATING = timedelta(days=1)
"""A node whose clock is behind must still accept a new certificate."""

GATEWAY_VALIDITY = timedelta(days=820)
GATEWAY_USAGE = x509.ExtendedKeyUsage(
    [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
)
"""Apple's HTTPS clients require `serverAuth`, and a validity of at most 825 days."""

RENEWAL_PERIOD = timedelta(days=90)


def issue_certificates(
    cluster: Cluster, replaced: Collection[NodeId] = (), *, renews_others: bool = True
) -> list[NodeId]:
    """Issue a key and certificate to each node and radio in `replaced` or without a current one.

    A directory without an authority gets a new one, which replaces every certificate. Without TLS,
    only holders and gateways need one, to sign evidence. Without `renews_others`, only `replaced`
    gets certificates.
    """
    check_holder_count(cluster)
    for node in replaced:
        if (owner := cluster.configuration.get_owner(node)) != node:
            raise InputError(f"{node} has no certificate of its own; it uses that of {owner}")
    if not cluster.authority_path.exists() and not _get_authority_key_path(cluster).exists():
        _create_authority(cluster)
    authority, authority_key = _load_authority(cluster)
    key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    configuration = cluster.configuration
    radios = [NodeId(Role.RADIO, number) for number in range(len(configuration.receivers))]
    issued = []
    signers = configuration.list_nodes(Role.HOLDER, Role.GATEWAY)
    owners = [node for node in configuration.list_nodes() if configuration.get_owner(node) == node]
    for node in owners + radios if configuration.tls else signers:
        names: list[x509.GeneralName] = [x509.DNSName(str(node))]
        extensions: list[x509.ExtensionType] = [key_id]
        validity = VALIDITY
        if node.role is Role.GATEWAY:  # HTTP clients check the host that they dialed.
            names.append(_describe_host(configuration.get_endpoint(node).host))
            extensions.append(GATEWAY_USAGE)
            validity = GATEWAY_VALIDITY
        elif node.role is Role.HOLDER:
            uri = f"{HOLDER_COUNT_PREFIX}{len(configuration.holders)}"
            names.append(x509.UniformResourceIdentifier(uri))
        extensions.append(x509.SubjectAlternativeName(names))
        path = cluster.get_certificate_path(node)
        if node not in replaced and (not renews_others or _is_current(path, extensions)):
            continue
        key = ec.generate_private_key(ec.SECP256R1())
        builder = _start_certificate(_create_name(str(node)), authority.subject, key, validity)
        for extension in extensions:
            builder = builder.add_extension(extension, critical=False)
        certificate = builder.sign(authority_key, hashes.SHA256())
        data = _encode_key(key) + certificate.public_bytes(serialization.Encoding.PEM)
        write_file(path, data, private=True)
        issued.append(node)
    return issued


def check_holder_count(cluster: Cluster) -> None:
    """Raise if a holder's certificate states another number of holders than `cluster.toml`.

    Holders refuse to start with another number, and it defines the majority that signs evidence.
    """
    holder_count = len(cluster.configuration.holders)
    for path in sorted(cluster.authority_path.parent.glob(f"{Role.HOLDER}-*.pem")):
        certified_count = None
        with suppress(InputError):  # `certify` replaces an unreadable file.
            certified_count = Signer(path).identity.holder_count
        if certified_count not in (None, holder_count):
            raise InputError(
                f"cluster.toml lists {holder_count} holders, but {path} was issued for "
                f"{certified_count}, and a map log's number of holders never changes; undo the "
                f"edit. Only if no holder has run with {certified_count}, delete tls/holder-*.pem "
                "and run `certify`"
            )


def check_authority_expiry(cluster: Cluster) -> None:
    """Raise if the authority, and so every certificate, ends within `RENEWAL_PERIOD`."""
    expiry = _load_authority(cluster)[0].not_valid_after_utc
    if expiry < datetime.now(UTC) + RENEWAL_PERIOD:
        raise InputError(
            f"the authority expires on {expiry.date()}, and every certificate with it; keep a copy "
            f"of {cluster.authority_path}, delete tls/authority.*, run `certify` again, and "
            "restart all nodes together"
        )


def _is_current(path: Path, extensions: Iterable[x509.ExtensionType]) -> bool:
    """Return whether `path` has a certificate with `extensions` that outlasts `RENEWAL_PERIOD`."""
    try:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
    except (FileNotFoundError, ValueError):
        return False
    if certificate.not_valid_after_utc < datetime.now(UTC) + RENEWAL_PERIOD:
        return False
    return {extension.value for extension in certificate.extensions}.issuperset(extensions)


def _create_authority(cluster: Cluster) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    name = _create_name(f"Spectrum Watch {cluster.configuration.cluster_id}"[:64])
    usage = x509.KeyUsage(
        digital_signature=False,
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
        _start_certificate(name, name, key, VALIDITY)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .sign(key, hashes.SHA256())
    )
    write_file(_get_authority_key_path(cluster), _encode_key(key), private=True)
    write_file(cluster.authority_path, certificate.public_bytes(serialization.Encoding.PEM))


def _load_authority(cluster: Cluster) -> tuple[x509.Certificate, ec.EllipticCurvePrivateKey]:
    try:
        certificate = x509.load_pem_x509_certificate(cluster.authority_path.read_bytes())
        key_data = _get_authority_key_path(cluster).read_bytes()
        key = serialization.load_pem_private_key(key_data, None)
    except (OSError, ValueError) as error:
        raise InputError(f"cannot load the certificate authority: {error}") from None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError("the certificate authority's key must be an elliptic-curve key")
    return certificate, key


def _get_authority_key_path(cluster: Cluster) -> Path:
    return cluster.authority_path.with_suffix(".key")


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, validity: timedelta
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    builder = x509.CertificateBuilder(
        issuer,
        subject,
        key.public_key(),
        x509.random_serial_number(),
        now - BACKDATING,
        now + validity,
    )
    key_id = x509.SubjectKeyIdentifier.from_public_key(key.public_key())
    return builder.add_extension(key_id, critical=False)


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _describe_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not host.isascii():
            raise InputError(f"host {host!r} must be in its ASCII (xn--) form") from None
        return x509.DNSName(host)


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
