"""Who may send which request. A read needs any token, unless it is plain and local."""

import time
from typing import Annotated
from urllib.parse import unquote

from fastapi import Depends, HTTPException, Request
from fastapi.security import HTTPAuthorizationCredentials, HTTPBearer

from spectrum_watch.api import CLUSTER_ID_HEADER, TOKEN_ROLES, TokenRole
from spectrum_watch.configuration import Endpoint
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.connection import is_disconnected
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.tokens import find_token_defect, hash_token

_CHALLENGE = {"www-authenticate": "Bearer"}
_REQUIREMENTS = {
    "read": "a read or admin",
    "officer": "an officer or an admin",
    "admin": "an admin",
}
_PROXY_HEADERS = ("forwarded", "x-forwarded-for", "x-real-ip", "via")
_DIAGNOSTIC_PATHS = ("/v1/status", "/v1/fleet", "/metrics")
"""A gateway that has lost the holders still reports that, by the tokens that it last knew."""
_SIGNED_REQUEST = ("POST", "/v1/settings")
"""Its signature authorizes it. It must work while the log has stopped, and may revoke its token."""

Credentials = Annotated[HTTPAuthorizationCredentials | None, Depends(HTTPBearer(auto_error=False))]


async def get_gateway(request: Request) -> Gateway:
    gateway: Gateway = request.app.state.gateway
    return gateway


CurrentGateway = Annotated[Gateway, Depends(get_gateway)]


def _check_cluster_id(request: Request, gateway: Gateway) -> None:
    expected_id = request.headers.get(CLUSTER_ID_HEADER)
    if expected_id and unquote(expected_id) != gateway.cluster.configuration.cluster_id:
        raise InputError(f"this gateway belongs to another cluster than {expected_id!r}")


async def require_read(request: Request, gateway: CurrentGateway, credentials: Credentials) -> None:
    if not _is_local(request, gateway):
        await _require_role(request, gateway, credentials, "read")
        return
    _check_cluster_id(request, gateway)
    entry = gateway.tokens.find_entry(credentials.credentials) if credentials else None
    request.state.token_name = entry.name if entry and entry.is_valid(time.time()) else "local"


async def require_officer(
    request: Request, gateway: CurrentGateway, credentials: Credentials
) -> None:
    await _require_role(request, gateway, credentials, "officer")


async def require_admin(
    request: Request, gateway: CurrentGateway, credentials: Credentials
) -> None:
    await _require_role(request, gateway, credentials, "admin")


async def get_token_name(request: Request) -> str:
    name: str = request.state.token_name
    return name


TokenName = Annotated[str, Depends(get_token_name)]
"""Who sent the request. It grants nothing: the router's own dependency has checked access."""


def is_request_ended(request: Request) -> bool:
    """Return whether the client has disconnected, or its token has stopped granting the request."""
    return is_disconnected(request.state.stream) or not has_valid_token(request)


def has_valid_token(request: Request) -> bool:
    try:
        check_token_again(request)
    except HTTPException:
        return False
    return True


def check_token_again(request: Request) -> None:
    """Raise unless the token that authorized the request's head would still do so."""
    _check_token(request, request.app.state.gateway, *request.state.authorization)


async def _require_role(
    request: Request, gateway: Gateway, credentials: Credentials, role: TokenRole
) -> None:
    """Raise unless the token is known to be valid, and has `role` or a higher one."""
    is_signed = (request.method, request.scope["path"]) == _SIGNED_REQUEST
    if credentials and not find_token_defect(credentials.credentials):
        _check_cluster_id(request, gateway)
        freshness = gateway.setting_freshness
        if not await freshness.wait_until_current():
            entry = gateway.tokens.find_entry(credentials.credentials)
            is_diagnostic = request.scope["path"] in _DIAGNOSTIC_PATHS
            is_exempt = is_signed or (is_diagnostic and freshness.has_reached_majority)
            if entry is None or (entry.is_valid(time.time()) and not is_exempt):
                raise freshness.create_error()
    token = _check_token(request, gateway, credentials, role)
    request.state.authorization = credentials, role
    if not is_signed:
        gateway.token_watcher.tokens[request.state.stream] = hash_token(token)


def _check_token(
    request: Request, gateway: Gateway, credentials: Credentials, role: TokenRole
) -> str:
    """Return the request's token if it is valid, and has `role` or a higher one."""
    entry = gateway.tokens.find_entry(credentials.credentials) if credentials else None
    request.state.token_name = entry.name if entry else None
    _check_cluster_id(request, gateway)
    if credentials is None or entry is None:
        detail = f"this request needs {_REQUIREMENTS[role]} token in the header "
        detail += "`Authorization: Bearer TOKEN`"
        if credentials and (defect := find_token_defect(credentials.credentials)):
            detail += f"; a token {defect}"
        raise HTTPException(401, detail, _CHALLENGE)
    if not entry.is_valid(time.time()):
        state = "is revoked" if entry.is_revoked else "has expired"
        raise HTTPException(401, f"the token {entry.name!r} {state}", _CHALLENGE)
    if TOKEN_ROLES.index(entry.role) < TOKEN_ROLES.index(role):
        actual = "a read" if entry.role == "read" else "an officer"
        raise HTTPException(
            403, f"this request needs {_REQUIREMENTS[role]} token, not {actual} token"
        )
    return credentials.credentials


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
