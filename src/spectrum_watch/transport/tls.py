"""Mutual TLS. A certificate's common name and first DNS name are its node's id."""

import ssl
from collections.abc import Mapping
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.settings import Trust


def create_context(authority_path: Path, certificate_path: Path, *, server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    if server:
        context.num_tickets = 0
    elif ssl.OPENSSL_VERSION_INFO < (3, 5):  # Later versions keep their post-quantum default.
        # The certificates' own curve. P-384, which some hosts list first, costs four times as much.
        context.set_ecdh_curve("prime256v1")
    try:
        context.load_verify_locations(authority_path)
        context.load_cert_chain(certificate_path)
    except OSError as error:
        raise InputError(f"cannot load {authority_path} and {certificate_path}: {error}") from None
    return context


def create_unverified_context(authority_path: Path, certificate_path: Path) -> ssl.SSLContext:
    """Return a client's context that accepts any server. Only signed data may be read with it."""
    context = create_context(authority_path, certificate_path, server=False)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def get_peer_name(connection: ssl.SSLObject | ssl.SSLSocket) -> str:
    certificate: dict[str, Any] = connection.getpeercert() or {}
    subject = dict(attribute for name in certificate.get("subject", ()) for attribute in name)
    return str(subject.get("commonName", ""))


def is_revoked(certificate: x509.Certificate, name: str, trust: Trust) -> bool:
    return certificate.not_valid_before_utc.timestamp() < trust.revoked_before.get(name, 0)


def check_peer_certificate(connection: ssl.SSLObject | ssl.SSLSocket, trust: Trust) -> bool:
    """Raise unless `trust` accepts it. Return whether the newer of two authorities issued it.

    OpenSSL has verified it, but a context cannot forget an authority, nor judge an open link again.
    """
    name = get_peer_name(connection)  # A solver may present its coordinator's certificate.
    if not trust.authorities and name not in trust.revoked_before:
        return False
    certificate = x509.load_der_x509_certificate(connection.getpeercert(binary_form=True) or b"")
    return _check_certificate(certificate, name, trust)


def _check_certificate(certificate: x509.Certificate, name: str, trust: Trust) -> bool:
    if is_revoked(certificate, name, trust):
        raise ProtocolError(
            f"the certificate of {name} is revoked; `spectrum-watch certify` issues another"
        )
    if not trust.authorities:
        return False
    for index, authority in enumerate(trust.authorities):
        if _is_issued_by(certificate, authority):
            return index > 0
    raise ProtocolError(f"the certificate of {name} is from a retired authority")


def list_refused_names(certificates: Mapping[x509.Certificate, str], trust: Trust) -> list[str]:
    """Return the names of the `certificates` that are revoked, or from a retired authority."""
    names = set()
    for certificate, name in certificates.items():
        try:
            _check_certificate(certificate, name, trust)
        except ProtocolError:
            names.add(name)
    return sorted(names)


@lru_cache(maxsize=4096)
def _is_issued_by(certificate: x509.Certificate, authority: bytes) -> bool:
    with suppress(ValueError, TypeError, InvalidSignature):
        certificate.verify_directly_issued_by(x509.load_der_x509_certificate(authority))
        return True
    return False
