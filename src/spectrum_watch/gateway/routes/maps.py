"""Saved maps: pages and the live stream."""

from typing import Annotated

from fastapi import APIRouter, Query, Request, Response
from pydantic import Field

from spectrum_watch.api import FROM_FRAME_HEADER, MapPage, OccupancyMap
from spectrum_watch.gateway.access import CurrentGateway
from spectrum_watch.gateway.maps import read_page
from spectrum_watch.gateway.routes.parameters import (
    MAP_HORIZON_S,
    IntervalParameters,
    LastEventId,
    StreamParameters,
    refuse_future,
)
from spectrum_watch.gateway.routes.responses import (
    EVENT_STREAM,
    EventResponse,
    JsonResponse,
    describe_responses,
    encode_position,
    is_event_source,
)

MAX_PAGE_SIZE = 1000


class PageParameters(IntervalParameters):
    limit: int = Field(MAX_PAGE_SIZE, ge=1, le=MAX_PAGE_SIZE)


router = APIRouter(tags=["maps"])


@router.get("/v1/maps", responses=describe_responses(MapPage))
async def get_maps(gateway: CurrentGateway, query: Annotated[PageParameters, Query()]) -> Response:
    """Return the first maps of `[from_frame, to_frame)`. Continue from `next_frame`.

    A page is empty only if the range is. If `from_frame` has not reached this gateway, the
    request waits for 2 s and then gets status 503. If it is over a day ahead, the status is 400.
    """
    log = gateway.log
    frames = await query.get_retained_frames(log, uses_archive=True)
    from_frame = max(frames.start, log.configuration.first_frame)
    end_frame = min(from_frame + query.limit, frames.stop)
    if from_frame >= end_frame:
        return JsonResponse(MapPage([], from_frame))
    refuse_future(log, from_frame, MAP_HORIZON_S)
    await log.wait_for_frame(from_frame)
    end_frame = min(end_frame, log.follower.saved_end_frame)
    return JsonResponse(await gateway.stream_pool.call(read_page, from_frame, end_frame))


@router.get("/v1/maps/stream", responses=describe_responses(OccupancyMap, EVENT_STREAM))
async def stream_maps(
    gateway: CurrentGateway,
    request: Request,
    query: Annotated[StreamParameters, Query()],
    last_event_id: LastEventId = "",
) -> Response:
    """Send one server-sent event per map, with the frame as its id.

    Starts after `Last-Event-ID`, else at `from_frame`, else at the next map that is saved.
    """
    log = gateway.log
    event_id = query.get_event_id(last_event_id, "[0-9]{1,18}")
    await log.wait_for_holder()
    from_frame = log.follower.saved_end_frame if query.from_frame is None else query.from_frame
    if event_id:
        from_frame = int(event_id) + 1
    from_frame = max(from_frame, log.configuration.first_frame)
    refuse_future(log, from_frame, MAP_HORIZON_S)
    await log.require_frame(from_frame, uses_archive=True)
    events = gateway.maps.generate_events(from_frame, request.state.stream)
    needs_id = is_event_source(request) and query.from_frame is None and not event_id
    preamble = encode_position(request, from_frame - 1) if needs_id else b""
    return EventResponse(gateway, events, {FROM_FRAME_HEADER: str(from_frame)}, preamble)
