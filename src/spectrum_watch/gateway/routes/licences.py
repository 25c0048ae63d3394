"""The licence table."""

import asyncio
import time
from typing import Annotated

import msgspec
from fastapi import APIRouter, Depends, Query, Request, Response
from pydantic import Field

from spectrum_watch.api import (
    LicenceList,
    LicenceLoad,
    LicenceRefusal,
    RegisterChoices,
    RegisterLayout,
)
from spectrum_watch.configuration import Role
from spectrum_watch.errors import InputError
from spectrum_watch.formats.licence_terms import RegisterError
from spectrum_watch.formats.licences import MAX_FILE_BYTES, MEANINGS
from spectrum_watch.gateway.access import CurrentGateway, TokenName, require_admin
from spectrum_watch.gateway.change_requests import ABANDONED_REASON, ChangeRequest
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.licences import (
    GROUPING_VERSION,
    LicenceQuery,
    prepare_licences,
    read_layouts,
    read_licences,
)
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.routes.changes import ChangeClient
from spectrum_watch.gateway.routes.parameters import Hertz, Parameters, read_body
from spectrum_watch.gateway.routes.queries import run_query
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses, describe_type
from spectrum_watch.protocol.control import count_changes_per_frame
from spectrum_watch.protocol.session import PACKAGE_VERSION

MAX_UNINDEXED_FRAME_COUNT = 100_000
"""How much of the log a load reads in search of saved choices. Beyond it, it needs the index."""

router = APIRouter(tags=["licences"])


class SearchParameters(Parameters):
    search: str = Field("", max_length=256, description="Words in the id or holder, in any case.")
    frequency_hz: Hertz | None = Field(None, description="Only licences that overlap its channel.")
    offset: int = Field(0, ge=0)
    limit: int | None = Field(None, ge=0, description="Default: no limit.")


class LoadParameters(Parameters):
    dry_run: bool = Field(False, description="Read the file and report, but save nothing.")
    allow_empty: bool = Field(False, description="Accept a file that removes every licence.")
    choices: str = Field(
        "{}",
        description="A JSON object with any of `columns`, `statuses` and `placeholders`, each of "
        'which maps texts to meanings: `{"columns": {"Zustand": "status", "Ort": "ignore"}}`.',
    )
    forget_choices: bool = Field(False, description="Do not reuse the choices of earlier loads.")

    def decode_choices(self) -> RegisterChoices:
        try:
            return msgspec.json.decode(self.choices, type=RegisterChoices)
        except msgspec.DecodeError as error:
            raise InputError(f"malformed choices: {error}") from None


@router.get("/v1/licences", responses=describe_responses(LicenceList))
async def get_licences(
    gateway: CurrentGateway, query: Annotated[SearchParameters, Query()]
) -> Response:
    """Return the matching licences of the table that was loaded last."""
    gateway.log.require_holder()
    end_frame, selection = gateway.log.follower.saved_end_frame, LicenceQuery(**query.model_dump())
    return await run_query(gateway, end_frame, read_licences, end_frame, selection)


@router.put(
    "/v1/licences",
    responses=describe_responses(LicenceLoad)
    | {400: {"description": "The file is refused.", **describe_type(LicenceRefusal)}},
    dependencies=[Depends(require_admin)],
    openapi_extra={
        "requestBody": {"required": True, "content": {"text/csv": {"schema": {"type": "string"}}}}
    },
)
async def replace_licences(
    gateway: CurrentGateway,
    request: Request,
    author: TokenName,
    client: ChangeClient,
    query: Annotated[LoadParameters, Query()],
) -> Response:
    """Replace the licence table with a CSV file's. Earlier frames keep their alerts."""
    if request.headers.get("content-type", "").startswith("multipart/"):
        raise InputError("send the CSV file itself as the request body, not a multipart form")
    body, choices = await read_body(request, MAX_FILE_BYTES), query.decode_choices()
    options = msgspec.json.encode([choices, query.forget_choices], order="sorted")
    identity = await client.identify_change(body, options)
    layouts = [] if query.forget_choices else await _find_layouts(gateway)
    try:
        attachments, report = await gateway.report_pool.call(
            prepare_licences, body, choices, layouts, author, identity.id, _choose_grouping(gateway)
        )
    except RegisterError as error:
        detail = error.problem
        if any(term.problem for term in error.terms):
            detail += "\nstate each meaning in the parameter `choices`"
        return JsonResponse(LicenceRefusal(detail, error.problem, error.terms, MEANINGS), 400)
    if not report.licence_count and not query.allow_empty:
        problem = "; ".join(
            [*report.warnings, "the file has no licence, so every emission would alert"]
        )
        detail = f"{problem}; to remove every licence, give allow_empty=true"
        return JsonResponse(LicenceRefusal(detail, problem, report.terms, MEANINGS, True), 400)
    if not query.dry_run:
        report.frame = await _save_table(gateway.log, attachments, identity)
        report.time = gateway.log.configuration.band.format_time(report.frame)
    return JsonResponse(report)


def _choose_grouping(gateway: CurrentGateway) -> int:
    """During a rolling upgrade, use the rules that the other release's gateways apply."""
    groups = gateway.log.follower.get_fleet_status(time.monotonic()).versions
    versions = {version for version, roles in groups.items() if Role.GATEWAY in roles}
    return GROUPING_VERSION if versions <= {PACKAGE_VERSION} else 1


async def _find_layouts(gateway: CurrentGateway) -> list[RegisterLayout]:
    """A gateway that has just started reads the end of the log instead of awaiting its index."""
    gateway.log.require_holder()
    end_frame, first_frame = (
        gateway.log.follower.saved_end_frame,
        gateway.log.configuration.first_frame,
    )
    indexed_end = min(gateway.index.end_frame, end_frame)
    is_truncated = max(indexed_end, first_frame) < gateway.log.oldest_frame
    if is_truncated or end_frame - max(indexed_end, first_frame) > MAX_UNINDEXED_FRAME_COUNT:
        indexed_end = end_frame
    unindexed = range(max(indexed_end, first_frame), end_frame)
    return await gateway.index.query(gateway.report_pool, indexed_end, read_layouts, unindexed)


async def _save_table(log: MapLog, attachments: list[bytes], identity: ChangeRequest) -> int:
    """Save the parts, as many at once as one frame takes, and then the last attachment."""
    *parts, last_attachment = attachments
    if parts and identity.id:
        is_saved, frame = await log.find_change(identity)
        if is_saved:
            return frame
    batch_size = count_changes_per_frame(log.configuration.band)
    for index in range(0, len(parts), batch_size):
        if identity.is_abandoned():
            raise UnavailableError(ABANDONED_REASON)
        await asyncio.gather(*map(log.save_change, parts[index : index + batch_size]))
    return await log.save_change(last_attachment, identity)
