"""Signed settings. The authority's signature authorizes one, and the token names its author."""

import asyncio
import hashlib
import time

import msgspec
from fastapi import APIRouter, Depends, HTTPException, Request, Response

from spectrum_watch.api import SavedChange, SettingChange, SettingReport
from spectrum_watch.gateway.access import (
    CurrentGateway,
    TokenName,
    check_token_again,
    has_valid_token,
)
from spectrum_watch.gateway.change_requests import ChangeRequest, find_indexed_change
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.routes.parameters import read_json, refuse_parameters
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses, describe_type
from spectrum_watch.protocol.settings import MAX_VALUE_BYTES, TOKENS, SignedSetting

WRITE_TIMEOUT_S = 5.0
MAX_BODY_BYTES = 3 * MAX_VALUE_BYTES

router = APIRouter(tags=["administration"], dependencies=[Depends(refuse_parameters)])


@router.get("/v1/settings", responses=describe_responses(SettingReport))
async def get_settings(gateway: CurrentGateway) -> Response:
    """Return the signed settings in force."""
    log = gateway.log
    nodes = [str(node) for node in log.rotation.list_rotated_nodes()]
    return JsonResponse(SettingReport(list(log.settings.in_force), nodes, time.time()))


@router.post(
    "/v1/settings",
    responses=describe_responses(SavedChange),
    openapi_extra={"requestBody": {"required": True, **describe_type(SignedSetting)}},
)
async def change_setting(gateway: CurrentGateway, request: Request, author: TokenName) -> Response:
    """Save a setting that the authority has signed, and then send it to every node."""
    log, setting = gateway.log, await read_json(request, SignedSetting, MAX_BODY_BYTES)
    check_token_again(request)
    log.settings.check_setting(setting)
    request.state.is_submitted = True
    try:
        frame = await _save_setting(gateway, request, setting, author)
    except UnavailableError as error:  # The key that it revokes may be why the log has stopped.
        log.apply_setting(setting)
        raise UnavailableError(f"sent to this gateway's peers, but not logged: {error}") from None
    log.apply_setting(setting)
    await _wait_for_copies(gateway, setting)
    summary = SettingChange(setting.name, setting.version, setting.description)
    time_text = log.configuration.band.format_time(frame)
    return JsonResponse(SavedChange(frame, time_text, author=author, setting_change=summary))


async def _save_setting(
    gateway: Gateway, request: Request, setting: SignedSetting, author: str
) -> int:
    """The follower repeats the checks before each attempt, so they cover the log up to it."""
    log, in_force = gateway.log, gateway.log.settings.in_force

    def is_refused() -> bool:
        return setting not in in_force and not (
            has_valid_token(request) and in_force.is_successor(setting, time.time())
        )

    log.require_holder()
    change_id = hashlib.sha256(msgspec.msgpack.encode(setting)).digest()[:16]
    attachment = encode_attachment(change_id, setting=setting, author=author)
    client = ChangeRequest(is_refused, change_id, log.tail.end_frame)
    if setting in in_force:  # Otherwise no record of the tail or before it has the setting.
        client = await _find_earlier_copy(gateway, client)
    try:
        return await log.save_change(attachment, client, is_setting=True)
    except UnavailableError:
        if not is_refused():
            raise
    check_token_again(request)
    raise HTTPException(
        409,
        f"version {setting.version} of {setting.name} does not build on version "
        f"{in_force.get_version(setting.name)}, which is in force; repeat the command",
    )


async def _find_earlier_copy(gateway: Gateway, client: ChangeRequest) -> ChangeRequest:
    """A revocation cannot wait for a lagging index. Then only the tail is searched."""
    end_frame, entries = client.from_frame, gateway.log.tail.entries
    try:
        frame = await gateway.index.query(
            gateway.report_pool, end_frame, find_indexed_change, end_frame, client.id
        )
    except UnavailableError:
        return client._replace(from_frame=entries[0].frame if entries else end_frame)
    return client._replace(removed_frame=frame)


async def _wait_for_copies(gateway: Gateway, setting: SignedSetting) -> None:
    """Nodes start from their own files, and other gateways learn the tokens from the holders."""
    log, sent_at = gateway.log, time.monotonic()
    try:
        async with asyncio.timeout(WRITE_TIMEOUT_S):
            while not log.settings.is_written() or (
                setting.name == TOKENS and not gateway.setting_freshness.has_delivered(sent_at)
            ):
                await log.changed.wait()
    except TimeoutError:
        if log.settings.is_written():
            raise UnavailableError("the holders have not acknowledged the setting") from None
        raise UnavailableError("this gateway cannot store the setting on its disk") from None
