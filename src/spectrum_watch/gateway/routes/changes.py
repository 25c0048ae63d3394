"""What the routes that save a change share."""

import asyncio
import hashlib
from functools import partial
from typing import Annotated

from fastapi import Depends, Header, Request

from spectrum_watch.api import CHANGE_ID_HEADER
from spectrum_watch.gateway.access import CurrentGateway, is_request_ended
from spectrum_watch.gateway.change_requests import ChangeRequest, find_indexed_change
from spectrum_watch.gateway.gateway import Gateway

_ID_HEADER = Header(
    alias=CHANGE_ID_HEADER,
    pattern=r"^[0-9]{1,15}-[0-9A-Za-z_-]{1,128}$",
    description="FRAME-KEY: a frame that began before the first attempt, and a unique key. "
    "Requests with equal ids, paths and bodies are saved once.",
)


class _ChangeClient:
    def __init__(self, gateway: Gateway, request: Request, change_id: str | None) -> None:
        self._gateway, self._request, self._change_id = gateway, request, change_id

    async def identify_change(self, body: bytes, options: bytes = b"") -> ChangeRequest:
        """`options` encodes the parameters that affect what `body` saves."""
        gateway, state = self._gateway, self._request.state
        client = ChangeRequest(
            partial(is_request_ended, self._request),
            note_submission=partial(setattr, state, "is_submitted", True),
        )
        if self._change_id is None:
            return client
        digest = hashlib.sha256(f"{self._change_id} {self._request.url.path} ".encode() + options)
        await asyncio.to_thread(digest.update, body)
        client = client._replace(
            id=digest.digest()[:16], from_frame=int(self._change_id.partition("-")[0])
        )
        cut_frame = gateway.log.follower.cut.start_frame
        if max(client.from_frame, gateway.log.configuration.first_frame) >= cut_frame:
            return client
        frame = await gateway.index.query(
            gateway.report_pool, cut_frame, find_indexed_change, cut_frame, client.id
        )
        return client._replace(from_frame=cut_frame, removed_frame=frame)


async def _get_client(
    gateway: CurrentGateway, request: Request, change_id: Annotated[str | None, _ID_HEADER] = None
) -> _ChangeClient:
    return _ChangeClient(gateway, request, change_id)


ChangeClient = Annotated[_ChangeClient, Depends(_get_client)]
