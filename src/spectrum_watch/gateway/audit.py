"""Writes each export and each refused change to the gateway's own log, with who asked for it.

They stay out of the map log, which a client without the right to change it could otherwise fill.
"""

import logging

from starlette.requests import Request
from starlette.types import ASGIApp, Message, Receive, Scope, Send

MAX_TEXT_LENGTH = 500
_CHANGE_METHODS = ("POST", "PUT", "PATCH", "DELETE")

logger = logging.getLogger(__name__)


class AuditMiddleware:
    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        is_change, path = scope["method"] in _CHANGE_METHODS, scope["path"]
        if not (is_change or path.startswith("/v1/exports/") or path.endswith("/evidence")):
            await self._app(scope, receive, send)  # A stream pays nothing per event.
            return
        status = 0

        async def send_and_log(message: Message) -> None:
            nonlocal status
            if message["type"] == "http.response.start":
                if (status := message["status"]) < 400 and not is_change:
                    _log_request(scope, "export", status)  # Before its first byte.
            elif 400 <= status < 500:
                event = "refused change" if is_change else "refused export"
                _log_request(scope, event, status, message.get("body", b""))
                status = 0
            await send(message)

        await self._app(scope, receive, send_and_log)


def _log_request(scope: Scope, event: str, status: int, response: bytes = b"") -> None:
    request = Request(scope)
    target = f"{scope['path']}?{scope['query_string'].decode(errors='replace')}".removesuffix("?")
    fields = {
        "audit": event,
        "token_name": getattr(request.state, "token_name", None),
        "client": request.client.host if request.client else None,
        "request": f"{request.method} {target}"[:MAX_TEXT_LENGTH],
        "status": status,
    }
    if response:
        fields["response"] = response[:MAX_TEXT_LENGTH].decode(errors="replace")
    logger.log(logging.WARNING if response else logging.INFO, event, extra={"fields": fields})
