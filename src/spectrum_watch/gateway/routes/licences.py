"""The licence table."""

from typing import Annotated

from fastapi import APIRouter, Depends, Query, Request, Response
from pydantic import Field

from spectrum_watch.api import LicenceList, LicenceLoad
from spectrum_watch.errors import InputError
from spectrum_watch.formats.licences import MAX_FILE_BYTES
from spectrum_watch.gateway.access import CurrentGateway, TokenName, require_admin
from spectrum_watch.gateway.history.licences import LicenceQuery, prepare_licences, read_licences
from spectrum_watch.gateway.routes.parameters import Hertz, Parameters, read_body
from spectrum_watch.gateway.routes.queries import run_query
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses

router = APIRouter(tags=["licences"])


class SearchParameters(Parameters):
    search: str = Field("", max_length=256, description="Words in the id or holder, in any case.")
    frequency_hz: Hertz | None = Field(None, description="Only licences that overlap its channel.")
    offset: int = Field(0, ge=0)
    limit: int | None = Field(None, ge=0, description="Default: no limit.")


class LoadParameters(Parameters):
    dry_run: bool = Field(False, description="Read the file and report, but save nothing.")
    allow_empty: bool = Field(False, description="Accept a file that removes every licence.")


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
    responses=describe_responses(LicenceLoad),
    dependencies=[Depends(require_admin)],
    openapi_extra={
        "requestBody": {"required": True, "content": {"text/csv": {"schema": {"type": "string"}}}}
    },
)
async def replace_licences(
    gateway: CurrentGateway,
    request: Request,
    author: TokenName,
    query: Annotated[LoadParameters, Query()],
) -> Response:
    """Replace the licence table with a CSV file's. Earlier frames keep their alerts."""
    if request.headers.get("content-type", "").startswith("multipart/"):
        raise InputError("send the CSV file itself as the request body, not a multipart form")
    body = await read_body(request, MAX_FILE_BYTES)
    attachments, report = await gateway.report_pool.call(prepare_licences, body, author)
    if not report.licence_count and not query.allow_empty:
        raise InputError(
            "; ".join([*report.warnings, "the file has no licence, so every emission would alert"])
            + "; to remove every licence, give --allow-empty (HTTP: allow_empty=true)"
        )
    for attachment in () if query.dry_run else attachments:
        report.frame = await gateway.log.save_change(attachment)
        report.time = gateway.log.configuration.band.format_time(report.frame)
    return JsonResponse(report)
