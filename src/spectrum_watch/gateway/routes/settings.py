"""Signed settings. The authority's signature authorizes one, and the token names its author."""

import asyncio
import hashlib

import msgspec
from fastapi import APIRouter, Depends, HTTPException, Request, Response

from spectrum_watch.api import SavedChange, SettingChange, SettingReport
from spectrum_watch.gateway.access import CurrentGateway, TokenName
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.routes.parameters import read_json, refuse_parameters
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses, describe_type
from spectrum_watch.protocol.settings import MAX_VALUE_BYTES, SignedSetting

WRITE_TIMEOUT_S = 5.0
MAX_BODY_BYTES = 3 * MAX_VALUE_BYTES

router = APIRouter(tags=["administration"], dependencies=[Depends(refuse_parameters)])


@router.get("/v1/settings", responses=describe_responses(SettingReport))
async def get_settings(gateway: CurrentGateway) -> Response:
    """Return the signed settings in force."""
    log = gateway.log
    nodes = [str(node) for node in log.rotation.list_rotated_nodes()]
    return JsonResponse(SettingReport(list(log.settings.settings.values()), nodes))


@router.post(
    "/v1/settings",
    responses=describe_responses(SavedChange),
    openapi_extra={"requestBody": {"required": True, **describe_type(SignedSetting)}},
)
async def change_setting(gateway: CurrentGateway, request: Request, author: TokenName) -> Response:
    """Save a setting that the authority has signed, and then send it to every node."""
    log, setting = gateway.log, await read_json(request, SignedSetting, MAX_BODY_BYTES)
    log.settings.check_setting(setting)
    current = log.settings.settings.get(setting.name)
    if current and current.version >= setting.version and current != setting:
        raise HTTPException(
            409, f"version {current.version} of {setting.name} is in force; repeat the command"
        )
    change_id = hashlib.sha256(msgspec.msgpack.encode(setting)).digest()[:16]
    try:
        log.require_holder()
        frame = await log.save_change(encode_attachment(change_id, setting=setting, author=author))
    except UnavailableError as error:
        raise UnavailableError(f"sent to this gateway's peers, but not logged: {error}") from None
    finally:  # The key that it revokes may be the reason why the log has stopped.
        log.apply_setting(setting)
    await _wait_for_write(log)
    summary = SettingChange(setting.name, setting.version, setting.description)
    time = log.configuration.band.format_time(frame)
    return JsonResponse(SavedChange(frame, time, author=author, setting_change=summary))


async def _wait_for_write(log: MapLog) -> None:
    """Nodes start from their own files, so one must have a setting before it is confirmed."""
    try:
        async with asyncio.timeout(WRITE_TIMEOUT_S):
            while not log.settings.is_written():
                await log.changed.wait()
    except TimeoutError:
        raise UnavailableError("this gateway cannot store the setting on its disk") from None
