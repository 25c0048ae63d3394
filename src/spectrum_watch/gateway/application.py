"""Assembles the FastAPI application: routes, access control, errors and the dashboard."""

from http import HTTPMethod
from importlib.metadata import version
from pathlib import Path
from typing import Any

import msgspec
from fastapi import Depends, FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from starlette.requests import ClientDisconnect
from starlette.routing import Match
from starlette.staticfiles import StaticFiles
from starlette.types import Scope

from spectrum_watch.api import ErrorBody, TruncatedErrorBody
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.access import require_admin, require_read
from spectrum_watch.gateway.audit import AuditMiddleware
from spectrum_watch.gateway.cancellation import CancellationMiddleware
from spectrum_watch.gateway.errors import TruncatedError, UnavailableError
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.routes import (
    administration,
    evidence,
    exports,
    history,
    incidents,
    licences,
    maps,
    operations,
    retention,
    settings,
    sites,
    traces,
)
from spectrum_watch.gateway.routes.responses import (
    ERROR_RESPONSES,
    SCHEMA_REFERENCE,
    JsonResponse,
    create_retry_response,
    described_types,
)

DASHBOARD_DIRECTORY = Path(__file__).parent / "dashboard"
DASHBOARD_METHODS = ("GET", "HEAD")
DASHBOARD_HEADERS = {
    "cache-control": "no-cache",
    "content-security-policy": (
        "default-src 'self'; img-src 'self' data: blob:; style-src 'self' 'unsafe-inline'; "
        "base-uri 'none'; frame-ancestors 'none'"
    ),
    "x-content-type-options": "nosniff",
}


class _Application(FastAPI):
    def openapi(self) -> dict[str, Any]:
        is_cached = self.openapi_schema is not None
        document = super().openapi()
        if not is_cached:
            _, schemas = msgspec.json.schema_components(
                described_types, ref_template=SCHEMA_REFERENCE
            )
            document.setdefault("components", {}).setdefault("schemas", {}).update(schemas)
        return document


class _Dashboard(StaticFiles):
    async def get_response(self, path: str, scope: Scope) -> Response:
        response = await super().get_response(path, scope)
        response.headers.update(DASHBOARD_HEADERS)
        return response


def create_application(gateway: Gateway) -> FastAPI:
    application = _Application(
        title="Spectrum Watch",
        version=version("spectrum-watch"),
        openapi_url=None,  # Also omits the documentation pages, which load other hosts' scripts.
        redirect_slashes=False,  # Behind a TLS proxy, its absolute URL would name plain HTTP.
        default_response_class=Response,
        responses=ERROR_RESPONSES,
        generate_unique_id_function=lambda route: route.name,
        exception_handlers=dict.fromkeys(
            (ClientDisconnect, InputError, RequestValidationError, UnavailableError), _report_error
        ),
    )
    application.add_exception_handler(405, _report_wrong_method)
    application.add_middleware(AuditMiddleware)
    application.add_middleware(CancellationMiddleware)
    application.state.gateway = gateway
    modules = maps, evidence, history, incidents, licences, exports, operations, sites, traces
    for module in *modules, retention:
        application.include_router(module.router, dependencies=[Depends(require_read)])
    application.include_router(administration.router, dependencies=[Depends(require_admin)])
    application.include_router(settings.router, dependencies=[Depends(require_admin)])
    application.include_router(operations.health_router)
    application.add_route("/openapi.json", _get_openapi, include_in_schema=False)
    # As a mount it would also match the API's paths, and turn status 405 into 404.
    application.router.default = _Dashboard(directory=DASHBOARD_DIRECTORY, html=True)
    application.openapi()  # Now, because building it at the first request would pause the stream.
    return application


async def _get_openapi(request: Request) -> Response:
    return JsonResponse(request.app.openapi())


async def _report_error(request: Request, error: Exception) -> Response:
    if isinstance(error, TruncatedError):
        band = request.app.state.gateway.log.configuration.band
        detail = f"{error}; the oldest retained map is of {band.format_time(error.oldest_frame)}"
        headers = {"cache-control": "no-store"}  # An archive can be added.
        return JsonResponse(TruncatedErrorBody(detail, error.oldest_frame), 410, headers)
    if isinstance(error, UnavailableError):
        return create_retry_response(request, error)
    if isinstance(error, RequestValidationError):
        causes = (
            f"{_get_parameter_name(item)}: {_describe_cause(item)}" for item in error.errors()
        )
        return JsonResponse(ErrorBody("; ".join(causes)), 400)
    return JsonResponse(ErrorBody(str(error)), 400)


async def _report_wrong_method(request: Request, error: Exception) -> Response:
    """Starlette's own `Allow` header lists only the methods of the path's first route."""
    methods = [
        method
        for method in HTTPMethod
        for route in request.app.routes
        if route.matches({**request.scope, "method": method})[0] is Match.FULL
    ]
    allowed = ", ".join(methods or DASHBOARD_METHODS)
    body = ErrorBody(f"method {request.method} is not allowed; this path takes {allowed}")
    return JsonResponse(body, 405, {"allow": allowed})


def _get_parameter_name(error: dict[str, Any]) -> str:
    """The location of an error in a repeated parameter ends with its index."""
    return [part for part in error["loc"] if isinstance(part, str)][-1]


def _describe_cause(error: dict[str, Any]) -> str:
    if error["type"] == "extra_forbidden":
        return "unknown parameter; /openapi.json lists the known ones"
    return str(error["msg"]).removeprefix("Value error, ")
