"""ECDSA signatures by a node's key, checked against the cluster's certificate authority."""

import hmac
import logging
from contextlib import suppress
from datetime import datetime
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.x509.oid import NameOID

from spectrum_watch.errors import InputError

HOLDER_COUNT_PREFIX = "urn:spectrum-watch:holder-count:"
"""A URI in each holder's certificate. Without it, one holder could claim to be a majority."""
_ALGORITHM = ec.ECDSA(hashes.SHA256())

logger = logging.getLogger(__name__)


class Identity(NamedTuple):
    name: str
    holder_count: int | None
    """None unless the certificate is a holder's."""


def sign_text(key: ec.EllipticCurvePrivateKey, text: str) -> bytes:
    return key.sign(text.encode(), _ALGORITHM)


class Signer:
    def __init__(self, path: Path) -> None:
        """`path` is a node's PEM file, with its private key and certificate."""
        try:
            data = path.read_bytes()
            key = serialization.load_pem_private_key(data, None)
            certificate = x509.load_pem_x509_certificate(data)
        except (OSError, ValueError) as error:
            raise InputError(f"cannot load {path}: {error}") from None
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise InputError(f"{path} has no elliptic-curve key")
        self._key = key
        self._mac_key = HKDF(hashes.SHA256(), 32, None, b"spectrum-watch mac").derive(
            str(key.private_numbers().private_value).encode()
        )
        validity = certificate.not_valid_before_utc, certificate.not_valid_after_utc
        self.valid_times = range(*(int(time.timestamp()) for time in validity))
        """The Unix times at which the certificate is valid."""
        self.identity = _get_identity(certificate)
        self.certificate = certificate.public_bytes(serialization.Encoding.DER)

    def sign_text(self, text: str) -> bytes:
        return sign_text(self._key, text)

    def compute_mac(self, data: bytes) -> bytes:
        """Return an HMAC that only the owner of this key can compute or check."""
        return hmac.digest(self._mac_key, data, "sha256")


def load_signer(path: Path) -> Signer | None:
    """Return None if the node has no usable key. It then works, but signs nothing."""
    try:
        return Signer(path)
    except InputError as error:
        logger.warning("signing is disabled: %s", error)
        return None


class Authority:
    def __init__(self, path: Path) -> None:
        """`path` may hold several certificates, for a cluster whose authority was replaced."""
        self.signers: dict[x509.Certificate, str] = {}
        """The name in each certificate whose signature `identify_signer` has accepted."""
        try:
            self._certificates = tuple(x509.load_pem_x509_certificates(path.read_bytes()))
        except (OSError, ValueError) as error:
            raise InputError(f"cannot load the authority's certificate {path}: {error}") from None

    def find_signing_authority(self, text: str, signature: bytes) -> bytes | None:
        """Return the DER certificate of the authority whose own key signed `text`."""
        for certificate in self._certificates:
            if isinstance(key := certificate.public_key(), ec.EllipticCurvePublicKey):
                with suppress(InvalidSignature):
                    key.verify(signature, text.encode(), _ALGORITHM)
                    return certificate.public_bytes(serialization.Encoding.DER)
        return None

    def identify_signer(
        self, text: str, signature: bytes, certificate_data: bytes, signed_at: datetime
    ) -> Identity:
        """Return who signed `text`, or raise `InputError`."""
        certificate = _load_issued_certificate(certificate_data, self._certificates)
        identity, key = _get_identity(certificate), certificate.public_key()
        if not certificate.not_valid_before_utc <= signed_at <= certificate.not_valid_after_utc:
            raise InputError(f"the certificate of {identity.name} was not valid at {signed_at}")
        if not isinstance(key, ec.EllipticCurvePublicKey):
            raise InputError(f"the certificate of {identity.name} has no elliptic-curve key")
        try:
            key.verify(signature, text.encode(), _ALGORITHM)
        except InvalidSignature:
            raise InputError(f"the signature of {identity.name} does not match the data") from None
        self.signers[certificate] = identity.name
        return identity


@lru_cache(maxsize=64)
def _load_issued_certificate(
    data: bytes, issuers: tuple[x509.Certificate, ...]
) -> x509.Certificate:
    for issuer in issuers:
        try:
            certificate = x509.load_der_x509_certificate(data)
            certificate.verify_directly_issued_by(issuer)
        except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
            continue
        return certificate
    raise InputError("a signer's certificate was not issued by this authority")


def _get_identity(certificate: x509.Certificate) -> Identity:
    names = certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    counts = (
        int(uri.removeprefix(HOLDER_COUNT_PREFIX))
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for uri in extension.value.get_values_for_type(x509.UniformResourceIdentifier)
        if uri.startswith(HOLDER_COUNT_PREFIX)
    )
    return Identity(" ".join(str(name.value) for name in names), next(counts, None))
