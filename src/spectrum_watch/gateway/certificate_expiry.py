"""Reports the expiry of the certificates that a gateway uses."""

from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime, timedelta
from functools import cache
from pathlib import Path

from cryptography import x509

from spectrum_watch.configuration import Cluster, NodeId

CERTIFICATE_WARNING_PERIOD = timedelta(days=60)


def read_expiries(
    cluster: Cluster, node: NodeId, authorities: Sequence[bytes] = ()
) -> dict[str, datetime]:
    """Return the expiry of `node`'s certificate and of the authority's, by name.

    TLS keeps its certificates until a restart, so the first call belongs where it loads them.
    Without TLS they are optional, and each signature reads the current file. `authorities` is
    `Trust.authorities`: from a rotation on, `authority.crt` may still list a retired one.
    """
    read_expiry = _read_initial_expiry if cluster.configuration.tls else _read_expiry
    expiries = {}
    for path in (cluster.get_certificate_path(node), cluster.authority_path):
        with suppress(OSError, ValueError):
            expiries[path.stem] = read_expiry(path)
    if authorities:
        certificates = map(x509.load_der_x509_certificate, authorities)
        expiries[cluster.authority_path.stem] = min(x.not_valid_after_utc for x in certificates)
    return expiries


def list_certificate_problems(
    cluster: Cluster, node: NodeId, unix_time: float, authorities: Sequence[bytes] = ()
) -> list[str]:
    return [
        f"{name}: its certificate expires on {expiry.date()}; run `spectrum-watch certify`"
        for name, expiry in read_expiries(cluster, node, authorities).items()
        if unix_time >= (expiry - CERTIFICATE_WARNING_PERIOD).timestamp()
    ]


def _read_expiry(path: Path) -> datetime:
    return x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc


_read_initial_expiry = cache(_read_expiry)
