"""The receivers' sites. A change is saved in the map log before it is confirmed."""

from contextlib import suppress
from typing import Annotated

import msgspec
from fastapi import APIRouter, Depends, Query, Request, Response
from pydantic import Field

from spectrum_watch.api import SavedChange, SiteChange, SiteList
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.access import CurrentGateway, TokenName, require_admin
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.sites import read_sites
from spectrum_watch.gateway.routes.changes import ChangeClient
from spectrum_watch.gateway.routes.parameters import (
    END_OF_LOG,
    Frame,
    Parameters,
    clip_to_log,
    read_json,
    refuse_parameters,
)
from spectrum_watch.gateway.routes.queries import run_query
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses, describe_type
from spectrum_watch.protocol.control import MAX_ATTACHMENT_BYTES

MAX_BODY_BYTES = 1 << 22

router = APIRouter(tags=["sites"])


class SiteParameters(Parameters):
    frame: Frame | None = Field(None, description="Default: the last saved frame.")


@router.get("/v1/sites", responses=describe_responses(SiteList))
async def get_sites(gateway: CurrentGateway, query: Annotated[SiteParameters, Query()]) -> Response:
    """Return the site that the map log gives each receiver."""
    frames = range(END_OF_LOG) if query.frame is None else range(query.frame, query.frame + 1)
    end_frame = (await clip_to_log(gateway.log, frames)).stop
    return await run_query(gateway, end_frame, read_sites, end_frame - 1)


@router.post(
    "/v1/sites",
    responses=describe_responses(SavedChange),
    dependencies=[Depends(require_admin), Depends(refuse_parameters)],
    openapi_extra={"requestBody": {"required": True, **describe_type(SiteChange)}},
)
async def change_sites(
    gateway: CurrentGateway, request: Request, author: TokenName, client: ChangeClient
) -> Response:
    """Move receivers, or change their regions. Earlier frames keep their sites."""
    change, log = await read_json(request, SiteChange, MAX_BODY_BYTES), gateway.log
    identity = await client.identify_change(msgspec.json.encode(change))
    attachment = encode_attachment(identity.id, site_change=change, author=author)
    if len(attachment) > MAX_ATTACHMENT_BYTES:
        raise InputError(f"the change exceeds {MAX_ATTACHMENT_BYTES} compressed bytes; split it")
    log.require_holder()
    await _wait_for_index(gateway)
    try:
        await gateway.sites.check_change(change)
    except InputError:
        if not await log.is_saved(identity):
            raise
    await gateway.sites.seed_sites()
    frame = await log.save_change(attachment, identity)
    await _wait_for_index(gateway)  # So that this gateway's `/v1/fleet` has the change.
    time = log.configuration.band.format_time(frame)
    summary = change.summarize_entries()
    return JsonResponse(SavedChange(frame, time, author=author, site_change=summary))


async def _wait_for_index(gateway: CurrentGateway) -> None:
    """An index that is being rebuilt does not block a change."""
    with suppress(UnavailableError):
        await gateway.index.wait_for_end(gateway.log.follower.saved_end_frame)
