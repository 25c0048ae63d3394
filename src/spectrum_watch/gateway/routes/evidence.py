"""Signed checkpoints, and an incident's evidence bundle."""

from typing import Annotated

from fastapi import APIRouter, Depends, Query, Response
from pydantic import Field

from spectrum_watch import api
from spectrum_watch.gateway.access import CurrentGateway, TokenName
from spectrum_watch.gateway.evidence import Author, read_checkpoints
from spectrum_watch.gateway.incident_evidence import generate_incident_evidence
from spectrum_watch.gateway.routes.incidents import IncidentId, load_incident
from spectrum_watch.gateway.routes.parameters import Frame, IntervalParameters, refuse_parameters
from spectrum_watch.gateway.routes.responses import (
    ChunkedResponse,
    JsonResponse,
    describe_responses,
)
from spectrum_watch.gateway.worker import RequestJob
from spectrum_watch.replication.quorum import compute_majority

DEFAULT_INTERVAL_MS = 60_000

router = APIRouter(tags=["evidence"])


async def get_author(gateway: CurrentGateway, token_name: TokenName) -> Author:
    holders = gateway.log.follower.holders
    signer_count = sum(not item.status or item.status.signs_checkpoints for item in holders)
    path = gateway.cluster.get_certificate_path(gateway.node)
    return Author(token_name, path, signer_count >= compute_majority(len(holders)))


CurrentAuthor = Annotated[Author, Depends(get_author)]


class CheckpointParameters(IntervalParameters):
    from_frame: Frame | None = Field(None, description="Default: one minute before the end.")
    limit: int = Field(100, ge=1, le=1000)


@router.get("/v1/checkpoints", responses=describe_responses(api.CheckpointPage))
async def list_checkpoints(
    gateway: CurrentGateway, query: Annotated[CheckpointParameters, Query()]
) -> Response:
    """List the checkpoints saved in an interval. A majority of the holders has signed each."""
    frames = await query.get_saved_frames(gateway.log, uses_archive=True)
    if query.from_frame is None and query.from_time is None:
        frames = frames[-DEFAULT_INTERVAL_MS // gateway.log.configuration.band.frame_period_ms :]
    return JsonResponse(await gateway.report_pool.call(read_checkpoints, frames, query.limit))


@router.get(
    "/v1/incidents/{incident_id}/evidence",
    responses={200: {"content": {"application/jsonl": {}}}},
    dependencies=[Depends(refuse_parameters)],
)
async def export_incident(
    gateway: CurrentGateway, author: CurrentAuthor, incident_id: IncidentId
) -> Response:
    """Download an incident's signed evidence bundle."""
    end_frame = gateway.log.follower.saved_end_frame
    incident = await load_incident(gateway, incident_id)
    await gateway.log.require_frame(incident.start_frame, uses_archive=True)
    job = RequestJob(generate_incident_evidence, gateway.index.get_log_end())
    chunks = gateway.exporter.generate_bundle(job, author, incident.id, end_frame)
    disposition = f'attachment; filename="incident-{incident.id}.evidence.jsonl"'
    return ChunkedResponse(chunks, "application/jsonl", {"content-disposition": disposition})
