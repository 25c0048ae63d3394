"""Incidents, and the changes to them that are saved in the map log."""

from collections.abc import Callable
from typing import Annotated, Literal, TypeVar

import msgspec
from fastapi import APIRouter, Depends, Path, Query, Request, Response
from pydantic import Field

from spectrum_watch import api
from spectrum_watch.gateway.access import CurrentGateway, TokenName, require_admin, require_officer
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.history import incidents
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.incidents.cursor import CURSOR_PATTERN
from spectrum_watch.gateway.history.incidents.queries import ID_PATTERN
from spectrum_watch.gateway.routes.changes import ChangeClient
from spectrum_watch.gateway.routes.history import OriginParameters
from spectrum_watch.gateway.routes.parameters import (
    SpectrumParameters,
    clip_to_log,
    read_json,
    refuse_parameters,
)
from spectrum_watch.gateway.routes.queries import count_frames, get_log_staleness, run_query
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses, describe_type
from spectrum_watch.gateway.worker import LogReader

MAX_BODY_BYTES = 1 << 16

IncidentId = Annotated[str, Path(pattern=ID_PATTERN)]
Result = TypeVar("Result")

router = APIRouter(tags=["incidents"])


class IncidentParameters(SpectrumParameters, OriginParameters):
    state: list[api.IncidentState] = Field(["new", "acknowledged"], max_length=3)
    ongoing: bool | None = None
    min_duration_s: float = Field(0, ge=0, le=1e9)
    min_score: float = Field(0, ge=0, le=1e9)
    sort: api.IncidentSort = "start"
    order: Literal["asc", "desc"] = "desc"
    cursor: str | None = Field(
        None, pattern=CURSOR_PATTERN, description="The previous page's next_cursor."
    )
    limit: int = Field(1000, ge=1, le=api.MAX_LIST_SIZE)


@router.get("/v1/incidents", responses=describe_responses(api.IncidentPage))
async def get_incidents(
    gateway: CurrentGateway, query: Annotated[IncidentParameters, Query()]
) -> Response:
    """List the incidents that overlap an interval. An ongoing one extends to the present."""
    channels = query.get_channels(gateway.log.configuration.band)
    gateway.log.require_holder()  # Any later record can change an incident.
    requested = query.get_frames(gateway.log.configuration.band)  # Incidents outlive their maps.
    frames = await clip_to_log(gateway.log, requested)
    selection = incidents.IncidentQuery(
        frames=frames,
        channels=channels,
        states=tuple(query.state),
        ongoing=query.ongoing,
        min_frame_count=count_frames(gateway, query.min_duration_s),
        min_score=query.min_score,
        sort=query.sort,
        is_descending=query.order == "desc",
        cursor=query.cursor,
        limit=query.get_origin_query().limit_page(query.limit),
        origin=query.get_origin_query(),
    )
    end_frame = gateway.log.follower.saved_end_frame
    arguments = selection, get_log_staleness(gateway), requested.stop > frames.stop
    return await run_query(gateway, end_frame, incidents.read_incidents, *arguments)


@router.get(
    "/v1/incidents/{incident_id}",
    responses=describe_responses(api.Incident),
    dependencies=[Depends(refuse_parameters)],
)
async def get_incident(gateway: CurrentGateway, incident_id: IncidentId) -> Response:
    """Return one incident, by any id that it has had, or by `alert-` and an alert's id."""
    return JsonResponse(await load_incident(gateway, incident_id))


@router.post(
    "/v1/incidents/{incident_id}/actions",
    responses=describe_responses(api.Incident),
    dependencies=[Depends(require_officer), Depends(refuse_parameters)],
    openapi_extra={"requestBody": {"required": True, **describe_type(api.IncidentAction)}},
)
async def change_incident(
    gateway: CurrentGateway,
    request: Request,
    incident_id: IncidentId,
    author: TokenName,
    client: ChangeClient,
) -> Response:
    """Acknowledge, annotate, suppress or reopen an incident, and return it."""
    action = await read_json(request, api.IncidentAction, MAX_BODY_BYTES)
    incident_id = await _query_incident(gateway, incidents.resolve_action_id, incident_id)
    identity = await client.identify_change(msgspec.json.encode(action))
    attachment = encode_attachment(
        identity.id, incident_action=(incident_id, action), author=author
    )
    await gateway.index.wait_for_end(await gateway.log.save_change(attachment, identity) + 1)
    return JsonResponse(await load_incident(gateway, incident_id))


@router.put(
    "/v1/incident-settings",
    responses=describe_responses(api.IncidentSettings),
    dependencies=[Depends(require_admin), Depends(refuse_parameters)],
    openapi_extra={"requestBody": {"required": True, **describe_type(api.IncidentSettings)}},
)
async def replace_incident_settings(
    gateway: CurrentGateway, request: Request, author: TokenName, client: ChangeClient
) -> Response:
    """Set the hold time from now on. Earlier incidents keep their ids and alerts."""
    settings = await read_json(request, api.IncidentSettings, MAX_BODY_BYTES)
    identity = await client.identify_change(msgspec.json.encode(settings))
    attachment = encode_attachment(identity.id, incident_settings=settings, author=author)
    await gateway.log.save_change(attachment, identity)
    return JsonResponse(settings)


async def load_incident(gateway: Gateway, incident_id: str) -> api.Incident:
    return await _query_incident(gateway, incidents.find_incident, incident_id)


async def _query_incident(
    gateway: Gateway, job: Callable[[LogReader, str, int], Result], incident_id: str
) -> Result:
    gateway.log.require_holder()
    end_frame = gateway.log.follower.saved_end_frame
    return await gateway.index.query(gateway.report_pool, end_frame, job, incident_id, end_frame)
