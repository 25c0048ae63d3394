"""Responses that are encoded by msgspec, and their OpenAPI descriptions."""

import asyncio
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing
from typing import Any

import msgspec
from fastapi import Request, Response
from starlette.types import Receive, Scope, Send

from spectrum_watch.api import CHANGE_SUBMITTED_HEADER, ErrorBody, TruncatedErrorBody
from spectrum_watch.gateway.connection import Stream, delimit_body
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.gateway import Gateway

EVENT_STREAM = "text/event-stream"
MAX_SUBSCRIBER_COUNT = 2000
"""A node raises its descriptor limit to the hard limit, whose Linux default is 4,096."""
SCHEMA_REFERENCE = "#/components/schemas/{name}"

described_types: list[type] = []


def describe_type(body_type: type, media_type: str = "application/json") -> dict[str, Any]:
    """Return an OpenAPI content object. FastAPI derives schemas only from Pydantic models."""
    described_types.append(body_type)
    reference = SCHEMA_REFERENCE.format(name=body_type.__name__)
    return {"content": {media_type: {"schema": {"$ref": reference}}}}


def describe_responses(
    body_type: type, media_type: str = "application/json"
) -> dict[int | str, dict[str, Any]]:
    return {200: describe_type(body_type, media_type)}


ERROR_RESPONSES: dict[int | str, dict[str, Any]] = {
    "4XX": {"description": "The request is refused.", **describe_type(ErrorBody)},
    410: {"description": "The maps have been archived.", **describe_type(TruncatedErrorBody)},
    503: {"description": "Retry, here or on another gateway.", **describe_type(ErrorBody)},
}


class JsonResponse(Response):
    """Takes a msgspec object, or bytes that a worker has already encoded."""

    media_type = "application/json"

    def render(self, content: Any) -> bytes:
        return content if isinstance(content, bytes) else msgspec.json.encode(content)


class ChunkedResponse(Response):
    """Sends each chunk as it is produced, and closes the generator when the client leaves."""

    def __init__(
        self, chunks: AsyncGenerator[bytes], media_type: str, headers: Mapping[str, str]
    ) -> None:
        self._chunks = chunks
        self.status_code, self.media_type, self.background = 200, media_type, None
        self.init_headers(headers)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        sender = asyncio.create_task(self._send_chunks(send, scope["state"]["stream"]))
        watcher = asyncio.create_task(_wait_for_disconnect(receive))
        try:
            await asyncio.wait((sender, watcher), return_when=asyncio.FIRST_COMPLETED)
            if sender.done():
                sender.result()
        finally:
            sender.cancel()
            watcher.cancel()

    async def _get_first_chunk(self) -> bytes:
        """An error up to here becomes a status code. A later one aborts the connection."""
        return await anext(self._chunks)

    async def _send_chunks(self, send: Send, stream: Stream) -> None:
        async with aclosing(self._chunks) as chunks:
            chunk = await self._get_first_chunk()
            head = {"type": "http.response.start", "status": 200, "headers": self.raw_headers}
            with delimit_body(stream):
                await send(head)
                await send({"type": "http.response.body", "body": chunk, "more_body": True})
                async for chunk in chunks:
                    await send({"type": "http.response.body", "body": chunk, "more_body": True})
            await send({"type": "http.response.body"})


class EventResponse(ChunkedResponse):
    """Server-sent events, for one of a bounded number of subscribers."""

    def __init__(
        self,
        gateway: Gateway,
        events: AsyncGenerator[bytes],
        headers: Mapping[str, str],
        preamble: bytes = b"",
    ) -> None:
        if gateway.subscriber_count >= MAX_SUBSCRIBER_COUNT:
            raise UnavailableError(f"this gateway has {MAX_SUBSCRIBER_COUNT} subscribers already")
        self._gateway = gateway
        self._preamble = preamble
        unbuffered = {"cache-control": "no-store", "x-accel-buffering": "no"}
        super().__init__(events, EVENT_STREAM, {**unbuffered, **headers})

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        self._gateway.subscriber_count += 1
        try:
            await super().__call__(scope, receive, send)
        finally:
            self._gateway.subscriber_count -= 1

    async def _get_first_chunk(self) -> bytes:
        return self._preamble  # The headers must not wait for an event.


def is_event_source(request: Request) -> bool:
    """Return whether the client asks a stream for events by name, as an `EventSource` does."""
    ranges = ",".join(request.headers.getlist("accept")).lower().split(",")
    is_listed = any(item.partition(";")[0].strip() == EVENT_STREAM for item in ranges)
    return is_listed and request.url.path.endswith("/stream")


def encode_position(request: Request, event_id: object) -> bytes:
    """Return a stream's opening, which lets a client resume even before its first event.

    Some `EventSource` libraries ignore an id without data. All ignore an unknown event type.
    """
    fields = "event: position\ndata:{}\n" if is_event_source(request) else ""
    return f"id: {event_id}\n{fields}\n".encode()


def create_retry_response(request: Request, error: UnavailableError) -> Response:
    """An `EventSource` stops for good at any status but 200, and reconnects when a stream ends."""
    if is_event_source(request):
        body = f": {error}\nretry: 1000\n\n"
        return Response(body, media_type=EVENT_STREAM, headers={"cache-control": "no-store"})
    headers = {"retry-after": "1"}
    if request.method in ("POST", "PUT") and not hasattr(request.state, "is_submitted"):
        headers[CHANGE_SUBMITTED_HEADER] = "false"
    return JsonResponse(ErrorBody(str(error)), 503, headers)


async def _wait_for_disconnect(receive: Receive) -> None:
    while (await receive())["type"] != "http.disconnect":
        pass
