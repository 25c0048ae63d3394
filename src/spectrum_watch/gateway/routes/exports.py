"""Streaming downloads of saved maps."""

from typing import Annotated

from fastapi import APIRouter, Query, Response
from pydantic import Field

from spectrum_watch.api import ExportFormat
from spectrum_watch.api.common import AWAITS_RECOVERY_HEADER
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.access import CurrentGateway
from spectrum_watch.gateway.evidence import generate_evidence
from spectrum_watch.gateway.routes.evidence import CurrentAuthor
from spectrum_watch.gateway.routes.parameters import END_OF_LOG, IntervalParameters, refuse_future
from spectrum_watch.gateway.routes.responses import ChunkedResponse
from spectrum_watch.gateway.worker import RequestJob

FILE_TYPES: dict[ExportFormat, tuple[str, str]] = {
    "csv": ("text/csv", "csv"),
    "jsonl": ("application/jsonl", "jsonl"),
    "sigmf": ("application/json", "sigmf-meta"),
    "evidence": ("application/jsonl", "evidence.jsonl"),
}

router = APIRouter(tags=["exports"])


class ExportParameters(IntervalParameters):
    recovered: bool = Field(
        True, description="False gives csv and jsonl the frames as /v1/maps has them."
    )


@router.get(
    "/v1/exports/{export_format}",
    responses={200: {"content": {media_type: {} for media_type, _ in FILE_TYPES.values()}}},
)
async def export_maps(
    gateway: CurrentGateway,
    author: CurrentAuthor,
    export_format: ExportFormat,
    query: Annotated[ExportParameters, Query()],
) -> Response:
    """Download an interval. It is never cut short: a failure aborts the connection."""
    log = gateway.log
    if not query.recovered and export_format not in ("csv", "jsonl"):
        raise InputError(f"recovered=false applies to csv and jsonl, not to {export_format}")
    if (end_frame := query.get_frames(log.configuration.band).stop) != END_OF_LOG:
        refuse_future(log, end_frame)
        await log.wait_for_frame(end_frame - 1)
    frames = await query.get_saved_frames(log, uses_archive=export_format != "sigmf")
    if query.recovered:
        await gateway.index.wait_for_end(frames.stop)
    media_type, extension = FILE_TYPES[export_format]
    file_name = f"maps-{frames.start}-{frames.stop}.{extension}"
    headers = {"content-disposition": f'attachment; filename="{file_name}"'}
    if query.recovered and gateway.index.has_unrecovered(frames):
        headers[AWAITS_RECOVERY_HEADER] = "true"
    exporter, log_end = gateway.exporter, gateway.index.get_log_end()
    if export_format == "evidence":
        chunks = exporter.generate_bundle(RequestJob(generate_evidence, log_end), author, frames)
    else:
        chunks = exporter.generate_file(export_format, frames, query.recovered, log_end)
    return ChunkedResponse(chunks, media_type, headers)
