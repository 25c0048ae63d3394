"""What the routes that save a change share."""

import asyncio
import hashlib
from functools import partial
from typing import Annotated

from fastapi import Depends, Header, Request

from spectrum_watch.api import CHANGE_ID_HEADER
from spectrum_watch.gateway.access import is_request_ended
from spectrum_watch.gateway.change_requests import ChangeRequest

_ID_HEADER = Header(
    alias=CHANGE_ID_HEADER,
    pattern=r"^[0-9]{1,15}-[0-9A-Za-z_-]{1,128}$",
    description="FRAME-KEY: a frame that began before the first attempt, and a unique key. "
    "Requests with equal ids, paths and bodies are saved once.",
)


class _ChangeClient:
    def __init__(self, request: Request, change_id: str | None) -> None:
        self._request, self._change_id = request, change_id

    async def identify_change(self, body: bytes, options: bytes = b"") -> ChangeRequest:
        """`options` encodes the parameters that affect what `body` saves."""
        is_abandoned = partial(is_request_ended, self._request)
        if self._change_id is None:
            return ChangeRequest(is_abandoned)
        digest = hashlib.sha256(f"{self._change_id} {self._request.url.path} ".encode() + options)
        await asyncio.to_thread(digest.update, body)
        from_frame = int(self._change_id.partition("-")[0])
        return ChangeRequest(is_abandoned, digest.digest()[:16], from_frame)


async def _get_client(
    request: Request, change_id: Annotated[str | None, _ID_HEADER] = None
) -> _ChangeClient:
    return _ChangeClient(request, change_id)


ChangeClient = Annotated[_ChangeClient, Depends(_get_client)]
