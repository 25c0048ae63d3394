"""Bearer tokens. A change needs an admin token, and a read any token unless it is plain and local.

The token files are read on each request, so removing a line revokes its token at once.
"""

import hashlib
import hmac
from typing import Annotated, Literal, NamedTuple
from urllib.parse import unquote

from fastapi import Depends, HTTPException, Request
from fastapi.security import HTTPAuthorizationCredentials, HTTPBearer

from spectrum_watch.api import CLUSTER_ID_HEADER
from spectrum_watch.configuration import Cluster, Endpoint
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.tokens import find_token_defect

MAX_NAME_LENGTH = 100
_PROXY_HEADERS = ("forwarded", "x-forwarded-for", "x-real-ip", "via")

Credentials = Annotated[HTTPAuthorizationCredentials | None, Depends(HTTPBearer(auto_error=False))]


class _Identity(NamedTuple):
    access: Literal["read", "admin"]
    name: str


async def get_gateway(request: Request) -> Gateway:
    gateway: Gateway = request.app.state.gateway
    return gateway


CurrentGateway = Annotated[Gateway, Depends(get_gateway)]


def _check_cluster_id(request: Request, gateway: Gateway) -> None:
    expected_id = request.headers.get(CLUSTER_ID_HEADER)
    if expected_id and unquote(expected_id) != gateway.cluster.configuration.cluster_id:
        raise InputError(f"this gateway belongs to another cluster than {expected_id!r}")


async def require_read(request: Request, gateway: CurrentGateway, credentials: Credentials) -> None:
    _check_cluster_id(request, gateway)
    if _is_local(request, gateway):
        return
    if credentials is None or _identify_token(gateway.cluster, credentials) is None:
        raise _create_challenge("a read or admin", credentials)
    gateway.token_watcher.tokens[request.state.stream] = credentials.credentials


async def require_admin(
    request: Request, gateway: CurrentGateway, credentials: Credentials
) -> None:
    _check_cluster_id(request, gateway)
    identity = _identify_token(gateway.cluster, credentials)
    if identity is None:
        raise _create_challenge("an admin", credentials)
    if identity.access != "admin":
        raise HTTPException(403, "this request needs an admin token, not a read token")


async def get_token_name(gateway: CurrentGateway, credentials: Credentials) -> str:
    identity = _identify_token(gateway.cluster, credentials)
    return identity.name if identity else "local"


TokenName = Annotated[str, Depends(get_token_name)]
"""Who sent the request. It grants nothing: the route's own dependency checks access."""


def _create_challenge(kind: str, credentials: HTTPAuthorizationCredentials | None) -> HTTPException:
    detail = f"this request needs {kind} token in the header `Authorization: Bearer TOKEN`"
    if credentials and (defect := find_token_defect(credentials.credentials)):
        detail += f"; a token {defect}"
    return HTTPException(401, detail, {"www-authenticate": "Bearer"})


def _is_local(request: Request, gateway: Gateway) -> bool:
    """Return whether the request comes from a program on this host that addresses this host.

    The Host header exposes a page that rebinds its own DNS name to loopback. A reverse proxy can
    look like such a program, so no request is local in a cluster with TLS.
    """
    if gateway.cluster.configuration.tls:
        return False
    listener = gateway.cluster.configuration.get_endpoint(gateway.node)
    hosts = listener.host, request.client.host if request.client else "", _get_host(request)
    is_proxied = any(name in request.headers for name in _PROXY_HEADERS)
    return not is_proxied and all(Endpoint(host, listener.port).is_loopback for host in hosts)


def _get_host(request: Request) -> str:
    authority = request.headers.get("host", "").lower()
    host, _, port = authority.rpartition(":")
    return (host if port.isdigit() else authority).removeprefix("[").removesuffix("]")


def _identify_token(
    cluster: Cluster, credentials: HTTPAuthorizationCredentials | None
) -> _Identity | None:
    if credentials is None:
        return None
    offered = credentials.credentials.encode()
    for access in ("admin", "read"):
        for token, name in cluster.read_tokens(access).items():
            if hmac.compare_digest(offered, token.encode()):
                default_name = f"{access}-{hashlib.sha256(offered).hexdigest()[:8]}"
                return _Identity(access, name[:MAX_NAME_LENGTH] or default_name)
    return None
