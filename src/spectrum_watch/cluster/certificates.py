"""Issues and revokes the certificates: one per node and radio."""

import ipaddress
from collections.abc import Collection, Iterable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID
from msgspec.structs import replace

from spectrum_watch.cluster import authority, settings
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.durability import write_private_files
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import TRUST
from spectrum_watch.signatures import HOLDER_COUNT_PREFIX, Signer
from spectrum_watch.transport.tls import is_revoked

GATEWAY_VALIDITY = timedelta(days=820)
GATEWAY_USAGE = x509.ExtendedKeyUsage(
    [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
)
"""Apple's HTTPS clients require `serverAuth`, and a validity of at most 825 days."""
SHARED_GATEWAY_NAME = "spectrum-watch-gateway"
"""A proxy such as nginx verifies all servers of a group by one name."""

RENEWAL_PERIOD = timedelta(days=90)


def issue_certificates(
    cluster: Cluster,
    replaced: Collection[NodeId] = (),
    *,
    renews_others: bool = True,
    keeps_keys: bool = True,
) -> list[NodeId]:
    """Issue a certificate to each node and radio in `replaced` or without a current one.

    A renewal under the same authority keeps the key, so it leaves nothing to revoke. That
    would undo a revocation which the directory lacks, so `keeps_keys` requires current settings.
    A revoked node gets one only if it is in `replaced`. A directory without an authority gets a
    new one, which replaces every certificate. Without `renews_others`, only `replaced` gets any.
    """
    check_holder_count(cluster)
    _check_owners(cluster, replaced)
    if not authority.has_authority(cluster):
        authority.create_authority(cluster)
        if settings.read_settings(cluster):
            settings.sign_all_settings(cluster, (), "replace the authority")
    issuer, trust = authority.load_certificate_issuer(cluster), settings.read_trust(cluster)
    authority.record_authorities(cluster)
    if trust.authorities and issuer.encode_der() not in trust.authorities:
        raise InputError(
            f"the nodes do not trust the authority of {cluster.directory}; use the directory that "
            "ran the last `authority add`"
        )
    key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer.key.public_key())
    configuration = cluster.configuration
    issued, contents = [], {}
    for node in list_subjects(cluster):
        names: list[x509.GeneralName] = [x509.DNSName(str(node))]
        extensions: list[x509.ExtensionType] = [key_id]
        validity = authority.VALIDITY
        if node.role is Role.GATEWAY:  # HTTP clients check the host that they dialed.
            names.append(_describe_host(configuration.get_endpoint(node).host))
            names.append(x509.DNSName(SHARED_GATEWAY_NAME))
            extensions.append(GATEWAY_USAGE)
            validity = GATEWAY_VALIDITY
        elif node.role is Role.HOLDER:
            uri = f"{HOLDER_COUNT_PREFIX}{len(configuration.holders)}"
            names.append(x509.UniformResourceIdentifier(uri))
        extensions.append(x509.SubjectAlternativeName(names))
        path = cluster.get_certificate_path(node)
        key = None
        if node not in replaced and not renews_others:
            continue
        if node not in replaced and (previous := _read_certificate(path)):
            if is_revoked(previous, str(node), trust) or _is_current(previous, extensions):
                continue
            key = _read_key(path) if keeps_keys and _has_extensions(previous, [key_id]) else None
        key = key or ec.generate_private_key(ec.SECP256R1())
        subject, start = authority.create_name(str(node)), trust.revoked_before.get(str(node), 0)
        builder = authority.start_certificate(
            subject, issuer.certificate.subject, key, validity, start
        )
        for extension in extensions:
            builder = builder.add_extension(extension, critical=False)
        certificate = builder.sign(issuer.key, hashes.SHA256())
        contents[path] = authority.encode_key(key) + authority.encode_certificate(certificate)
        issued.append(node)
    write_private_files(contents)
    return issued


def list_subjects(cluster: Cluster) -> list[NodeId]:
    """Return who needs a certificate. Without TLS, only the signers of evidence do."""
    configuration = cluster.configuration
    if not configuration.tls:
        return configuration.list_nodes(Role.HOLDER, Role.GATEWAY)
    radios = [NodeId(Role.RADIO, number) for number in range(len(configuration.receivers))]
    owners = [node for node in configuration.list_nodes() if configuration.get_owner(node) == node]
    return owners + radios


def _check_owners(cluster: Cluster, nodes: Iterable[NodeId]) -> None:
    for node in nodes:
        if (owner := cluster.configuration.get_owner(node)) != node:
            raise InputError(f"{node} has no certificate of its own; it uses that of {owner}")


def revoke_certificates(cluster: Cluster, nodes: Collection[NodeId], description: str) -> None:
    """Sign the revocation of every certificate that `nodes` have had. It is not yet published."""
    _check_owners(cluster, nodes)
    trust, now = settings.read_trust(cluster), datetime.now(UTC)
    revoked_before = dict(trust.revoked_before)
    for node in nodes:
        starts = [(now - authority.BACKDATING).timestamp(), revoked_before.get(str(node), 0)]
        if certificate := _read_certificate(cluster.get_certificate_path(node)):
            starts.append(min(certificate.not_valid_before_utc, now).timestamp())
        revoked_before[str(node)] = int(max(starts)) + 1
    trust = replace(trust, revoked_before=revoked_before)
    settings.sign_settings(cluster, {TRUST: trust}, description)


def list_revoked_nodes(cluster: Cluster, nodes: Iterable[NodeId]) -> list[NodeId]:
    """Return those of `nodes` that were revoked, and have no later certificate in the directory."""
    trust, revoked = settings.read_trust(cluster), []
    for node in nodes:
        if str(node) in trust.revoked_before:
            certificate = _read_certificate(cluster.get_certificate_path(node))
            if certificate is None or is_revoked(certificate, str(node), trust):
                revoked.append(node)
    return revoked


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


def is_authority_expiring(cluster: Cluster) -> bool:
    return not _outlasts_renewal_period(authority.load_certificate_issuer(cluster).certificate)


def check_authority_expiry(cluster: Cluster) -> None:
    """Raise if the authority, and so every certificate, ends within `RENEWAL_PERIOD`."""
    if is_authority_expiring(cluster):
        expiry = authority.load_certificate_issuer(cluster).certificate.not_valid_after_utc
        remedy = (
            "start its rotation with `spectrum-watch authority add`"
            if cluster.configuration.tls and expiry > datetime.now(UTC)
            else "delete tls/authority.*, run `certify` again, restart all nodes together, and run "
            "`publish`"
        )
        raise InputError(
            f"the authority expires on {expiry.date()}, and every certificate with it; {remedy}"
        )


def _read_certificate(path: Path) -> x509.Certificate | None:
    with suppress(FileNotFoundError, ValueError):
        return x509.load_pem_x509_certificate(path.read_bytes())
    return None


def _read_key(path: Path) -> ec.EllipticCurvePrivateKey | None:
    with suppress(ValueError):
        key = serialization.load_pem_private_key(path.read_bytes(), None)
        return key if isinstance(key, ec.EllipticCurvePrivateKey) else None
    return None


def _is_current(certificate: x509.Certificate, extensions: Iterable[x509.ExtensionType]) -> bool:
    return _outlasts_renewal_period(certificate) and _has_extensions(certificate, extensions)


def _outlasts_renewal_period(certificate: x509.Certificate) -> bool:
    return certificate.not_valid_after_utc >= datetime.now(UTC) + RENEWAL_PERIOD


def _has_extensions(
    certificate: x509.Certificate, extensions: Iterable[x509.ExtensionType]
) -> bool:
    return {extension.value for extension in certificate.extensions}.issuperset(extensions)


def _describe_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not host.isascii():
            raise InputError(f"host {host!r} must be in its ASCII (xn--) form") from None
        return x509.DNSName(host)
