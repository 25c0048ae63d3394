"""Mutual TLS. A certificate's common name and first DNS name are its node's id."""

import ssl
from pathlib import Path
from typing import Any

from spectrum_watch.errors import InputError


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


def get_peer_name(connection: ssl.SSLObject) -> str:
    certificate: dict[str, Any] = connection.getpeercert() or {}
    subject = dict(attribute for name in certificate.get("subject", ()) for attribute in name)
    return str(subject.get("commonName", ""))
