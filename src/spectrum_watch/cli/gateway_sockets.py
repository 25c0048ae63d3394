"""TLS sockets that send nothing to a revoked gateway.

The modules for certificates are slow to import, so that waits until a directory has a setting.
"""

import ssl
from collections.abc import Callable
from itertools import chain
from pathlib import Path

from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.settings import FILE_NAME, Trust


def has_settings(directory: Path) -> bool:
    return any(chain(directory.glob(FILE_NAME), directory.glob(f"data/*/{FILE_NAME}")))


def read_gateway_trust(cluster: Cluster, *, has_own_authority: bool = True) -> Trust | None:
    """Without `has_own_authority`, a proxy may present a certificate from any other issuer."""
    if not has_settings(cluster.directory):
        return None
    from spectrum_watch.cluster.access import read_known_trust

    trust = read_known_trust(cluster)
    return trust if has_own_authority else Trust(trust.revoked_before)


def create_socket_class(read_trust: Callable[[], Trust | None]) -> type[ssl.SSLSocket]:
    """Return an `sslsocket_class` that calls `read_trust` at each handshake."""

    class CheckedSocket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            try:
                if trust := read_trust():
                    from spectrum_watch.transport.tls import check_peer_certificate

                    check_peer_certificate(self, trust)
            except (InputError, ProtocolError) as error:
                raise ConnectionRefusedError(str(error)) from None

    return CheckedSocket
