"""Changes to the licences and the roster. Each is saved in the map log before it is confirmed.

Bodies are read by hand: FastAPI would buffer a declared one, of any size, before checking access.
"""

import msgspec
from fastapi import APIRouter, Depends, HTTPException, Request, Response

from spectrum_watch.api import RosterChange, SavedChange
from spectrum_watch.errors import InputError
from spectrum_watch.formats.licences import MAX_FILE_BYTES
from spectrum_watch.gateway.access import CurrentGateway
from spectrum_watch.gateway.history.changes import encode_attachment, prepare_licences
from spectrum_watch.gateway.routes.parameters import refuse_parameters
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses, describe_type
from spectrum_watch.protocol.control import RosterAction

MAX_ROSTER_BODY_BYTES = 1 << 18

router = APIRouter(
    tags=["administration"],
    responses=describe_responses(SavedChange),
    dependencies=[Depends(refuse_parameters)],
)


@router.put(
    "/v1/licences",
    openapi_extra={
        "requestBody": {"required": True, "content": {"text/csv": {"schema": {"type": "string"}}}}
    },
)
async def replace_licences(gateway: CurrentGateway, request: Request) -> Response:
    """Replace the licence table with a CSV file's. Earlier frames keep their alerts."""
    if request.headers.get("content-type", "").startswith("multipart/"):
        raise InputError("send the CSV file itself as the request body, not a multipart form")
    body = await _read_body(request, MAX_FILE_BYTES)
    attachment, licence_count = await gateway.report_pool.call(prepare_licences, body)
    frame = await gateway.log.save_change(attachment)
    time = gateway.log.configuration.band.format_time(frame)
    return JsonResponse(SavedChange(frame, time, licence_count=licence_count))


@router.post(
    "/v1/roster", openapi_extra={"requestBody": {"required": True, **describe_type(RosterChange)}}
)
async def change_roster(gateway: CurrentGateway, request: Request) -> Response:
    """Add, retire, quarantine or release receivers. Repeating a change is harmless."""
    body = await _read_body(request, MAX_ROSTER_BODY_BYTES)
    try:
        change = msgspec.json.decode(body, type=RosterChange)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"malformed roster change: {error}") from None
    configuration = gateway.load_configuration()
    if (highest_id := max(change.receiver_ids)) >= (count := len(configuration.receivers)):
        raise InputError(
            f"no receiver {highest_id}: the cluster.toml of {gateway.node} has {count} receivers; "
            "provision the receiver, and copy the file to the gateway's machine"
        )
    action, ids = RosterAction[change.action.upper()], tuple(change.receiver_ids)
    frame = await gateway.log.save_change(encode_attachment(roster_change=change), action, ids)
    return JsonResponse(SavedChange(frame, configuration.band.format_time(frame), change))


async def _read_body(request: Request, limit_bytes: int) -> bytes:
    body = bytearray()
    async for chunk in request.stream():
        body += chunk
        if len(body) > limit_bytes:
            raise HTTPException(413, f"the request body exceeds the limit of {limit_bytes} bytes")
    return bytes(body)
