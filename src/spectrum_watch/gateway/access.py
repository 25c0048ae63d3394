"""Bearer tokens. Every change needs an admin token, and every read from off the host a token.

Token files have one token per line, and `#` starts a comment. They are read on each request, so
removing a line revokes its token at once.
"""

import hmac
from typing import Annotated, Literal

from fastapi import Depends, HTTPException, Request
from fastapi.security import HTTPAuthorizationCredentials, HTTPBearer

from spectrum_watch.configuration import Cluster, Endpoint
from spectrum_watch.gateway.gateway import Gateway

_PROXY_HEADERS = ("forwarded", "x-forwarded-for", "x-real-ip", "via")

Credentials = Annotated[HTTPAuthorizationCredentials | None, Depends(HTTPBearer(auto_error=False))]


async def get_gateway(request: Request) -> Gateway:
    gateway: Gateway = request.app.state.gateway
    return gateway


CurrentGateway = Annotated[Gateway, Depends(get_gateway)]


async def require_read(request: Request, gateway: CurrentGateway, credentials: Credentials) -> None:
    if not _is_local(request, gateway) and _get_access(gateway.cluster, credentials) is None:
        raise _create_challenge("a read or admin")


async def require_admin(gateway: CurrentGateway, credentials: Credentials) -> None:
    access = _get_access(gateway.cluster, credentials)
    if access is None:
        raise _create_challenge("an admin")
    if access != "admin":
        raise HTTPException(403, "this request needs an admin token, not a read token")


def _create_challenge(kind: str) -> HTTPException:
    detail = f"this request needs {kind} token in the header `Authorization: Bearer TOKEN`"
    return HTTPException(401, detail, {"www-authenticate": "Bearer"})


def _is_local(request: Request, gateway: Gateway) -> bool:
    """Return whether the request comes from a program on this host that addresses this host.

    The Host header exposes a page that rebinds its own DNS name to loopback.
    """
    listener = gateway.cluster.configuration.get_endpoint(gateway.node)
    hosts = listener.host, request.client.host if request.client else "", _get_host(request)
    is_proxied = any(name in request.headers for name in _PROXY_HEADERS)
    return not is_proxied and all(Endpoint(host, listener.port).is_loopback for host in hosts)


def _get_host(request: Request) -> str:
    authority = request.headers.get("host", "").lower()
    host, _, port = authority.rpartition(":")
    return (host if port.isdigit() else authority).removeprefix("[").removesuffix("]")


def _get_access(
    cluster: Cluster, credentials: HTTPAuthorizationCredentials | None
) -> Literal["read", "admin"] | None:
    if credentials is None:
        return None
    offered = credentials.credentials.encode()
    for access in ("admin", "read"):
        tokens = cluster.read_tokens(access)
        if any(hmac.compare_digest(offered, token.encode()) for token in tokens):
            return access
    return None
