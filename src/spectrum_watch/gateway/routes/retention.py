"""The retention setting, truncation orders, and the log's records for an archive."""

from typing import Annotated

import msgspec
from fastapi import APIRouter, Depends, Query, Request, Response

from spectrum_watch import api
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.access import CurrentGateway, TokenName, require_admin
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.routes.changes import ChangeClient
from spectrum_watch.gateway.routes.parameters import (
    Frame,
    Parameters,
    clip_to_log,
    read_json,
    refuse_parameters,
)
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses, describe_type

MAX_BODY_BYTES = 1 << 10
MESSAGE_PACK = "application/vnd.msgpack"

router = APIRouter(tags=["retention"])


class RecordParameters(Parameters):
    frame: Frame


@router.get(
    "/v1/retention",
    responses=describe_responses(api.Retention),
    dependencies=[Depends(refuse_parameters)],
)
async def get_retention(gateway: CurrentGateway) -> Response:
    """Tell which maps the log keeps."""
    gateway.log.require_holder()
    await gateway.index.wait_for_end(gateway.log.follower.saved_end_frame)
    return JsonResponse(gateway.retention.describe_retention())


@router.put(
    "/v1/retention",
    responses=describe_responses(api.Retention),
    dependencies=[Depends(require_admin), Depends(refuse_parameters)],
    openapi_extra={"requestBody": {"required": True, **describe_type(api.RetentionSetting)}},
)
async def replace_retention(
    gateway: CurrentGateway, request: Request, author: TokenName, client: ChangeClient
) -> Response:
    """Have the gateways with an `archive_directory` archive and remove old maps from now on."""
    setting = await read_json(request, api.RetentionSetting, MAX_BODY_BYTES)
    identity = await client.identify_change(msgspec.json.encode(setting))
    lacks_archive = setting.duration_s is not None and gateway.log.archive is None
    if lacks_archive and not await gateway.log.is_saved(identity):
        raise InputError(
            f"{gateway.node} has nowhere to archive maps: set archive_directory in its "
            "cluster.toml, and restart it"
        )
    attachment = encode_attachment(identity.id, retention=setting, author=author)
    await gateway.log.save_change(attachment, identity)
    return await get_retention(gateway)


@router.post(
    "/v1/truncation",
    responses=describe_responses(api.Retention),
    dependencies=[Depends(require_admin), Depends(refuse_parameters)],
    openapi_extra={"requestBody": {"required": True, **describe_type(api.TruncationOrder)}},
)
async def order_truncation(
    gateway: CurrentGateway, request: Request, author: TokenName, client: ChangeClient
) -> Response:
    """Order archived maps to be removed. `spectrum-watch truncate` writes the archive first.

    Once the response or `/v1/retention` has `awaits_verification`, verify it again and repeat this.
    """
    order = await read_json(request, api.TruncationOrder, MAX_BODY_BYTES)
    identity = await client.identify_change(msgspec.json.encode(order))
    await gateway.retention.save_order(order, author, identity)
    return await get_retention(gateway)


@router.get(
    "/v1/records",
    responses={200: {"content": {MESSAGE_PACK: {}}}},
    dependencies=[Depends(require_admin)],
)
async def get_records(
    gateway: CurrentGateway, query: Annotated[RecordParameters, Query()]
) -> Response:
    """Return `[previous_hash, records]`: consecutive encoded records, of which one has `frame`."""
    frames = await clip_to_log(gateway.log, range(query.frame, query.frame + 1))
    segment = await gateway.log.read_segment(frames.start)
    content = msgspec.msgpack.encode((segment.previous_hash, segment.records))
    return Response(content, media_type=MESSAGE_PACK)
