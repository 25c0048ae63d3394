"""Cancels a read when its client disconnects, which takes it out of every queue.

A change is not cancelled halfway; its `ChangeRequest` stops it before it is submitted.
"""

import asyncio
from functools import partial

from starlette.types import ASGIApp, Receive, Scope, Send

from spectrum_watch.gateway.connection import DISCONNECT_CALLBACK


class CancellationMiddleware:
    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        state = scope["state"]
        if scope["method"] not in ("GET", "HEAD"):
            await self._app(scope, receive, send)
        elif not state["stream"].disconnected:
            try:
                async with asyncio.timeout(None) as timeout:
                    state[DISCONNECT_CALLBACK] = partial(timeout.reschedule, 0)
                    await self._app(scope, receive, send)
            except TimeoutError:
                if not timeout.expired():
                    raise
            finally:
                del state[DISCONNECT_CALLBACK]
