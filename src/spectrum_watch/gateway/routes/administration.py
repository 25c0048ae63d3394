"""Changes to the roster and the quiet level. Each is confirmed once the map log has it."""

import msgspec
from fastapi import APIRouter, Depends, Request, Response

from spectrum_watch.api import DiscardRefusal, QuietLevelChange, RosterChange, SavedChange
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.access import CurrentGateway, TokenName
from spectrum_watch.gateway.errors import RefusedChangeError
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.routes.changes import ChangeClient
from spectrum_watch.gateway.routes.parameters import read_json, refuse_parameters
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses, describe_type
from spectrum_watch.protocol.control import RosterAction

MAX_ROSTER_BODY_BYTES = 1 << 18
MAX_QUIET_LEVEL_BODY_BYTES = 1 << 14

router = APIRouter(
    tags=["administration"],
    responses=describe_responses(SavedChange),
    dependencies=[Depends(refuse_parameters)],
)


@router.post(
    "/v1/roster",
    responses={409: {"description": "Confirm the discard.", **describe_type(DiscardRefusal)}},
    openapi_extra={"requestBody": {"required": True, **describe_type(RosterChange)}},
)
async def change_roster(
    gateway: CurrentGateway, request: Request, author: TokenName, client: ChangeClient
) -> Response:
    """Add, retire, quarantine, release or discard receivers."""
    change = await read_json(request, RosterChange, MAX_ROSTER_BODY_BYTES)
    identity = await client.identify_change(msgspec.json.encode(change))
    count = len(await gateway.receiver_list.load_receivers())
    highest_id = max(change.receiver_ids)
    if highest_id >= count and not await gateway.log.is_saved(identity):
        raise InputError(
            f"no receiver {highest_id}: the cluster.toml of {gateway.node} has {count} receivers; "
            "provision the receiver, and copy the file to the gateway's machine"
        )
    action, ids = RosterAction[change.action.upper()], tuple(change.receiver_ids)
    max_frame_count = None if change.max_frame_count is msgspec.UNSET else change.max_frame_count
    if max_frame_count is not None and action is not RosterAction.DISCARD:
        raise InputError(f"max_frame_count is for the action discard, not {change.action}")
    attachment = encode_attachment(identity.id, roster_change=change, author=author)
    if action is RosterAction.ADD:
        await gateway.sites.seed_sites()  # Its region counts from its first frame.
    try:
        frame = await gateway.log.save_change(
            attachment, identity, action, ids, max_frame_count=max_frame_count
        )
    except RefusedChangeError as error:
        if (frame_count := error.result.affected_frame_count) is None:
            raise
        detail = f'{error.result.error}; to confirm, send "max_frame_count": {frame_count}'
        return JsonResponse(DiscardRefusal(detail, frame_count), 409)
    time = gateway.log.configuration.band.format_time(frame)
    return JsonResponse(SavedChange(frame, time, change, author=author))


@router.put(
    "/v1/quiet-level",
    openapi_extra={"requestBody": {"required": True, **describe_type(QuietLevelChange)}},
)
async def change_quiet_level(
    gateway: CurrentGateway, request: Request, author: TokenName, client: ChangeClient
) -> Response:
    """Fix the residual level of an empty band, or have it learned again."""
    change = await read_json(request, QuietLevelChange, MAX_QUIET_LEVEL_BODY_BYTES)
    identity = await client.identify_change(msgspec.json.encode(change))
    attachment = encode_attachment(identity.id, quiet_level_change=change, author=author)
    setting = "learn" if change.level_db is None else change.level_db
    frame = await gateway.log.save_change(attachment, identity, quiet_level=setting)
    time = gateway.log.configuration.band.format_time(frame)
    return JsonResponse(SavedChange(frame, time, author=author, quiet_level_change=change))
