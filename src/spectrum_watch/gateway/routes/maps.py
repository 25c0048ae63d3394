"""Saved maps: pages and the live stream."""

from typing import Annotated

from fastapi import APIRouter, Header, Query, Response

from spectrum_watch.api import FROM_FRAME_HEADER, MapPage, OccupancyMap
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.access import CurrentGateway
from spectrum_watch.gateway.maps import read_page
from spectrum_watch.gateway.routes.responses import (
    EVENT_STREAM,
    EventResponse,
    JsonResponse,
    describe_responses,
)
from spectrum_watch.gateway.stream import generate_map_events

MAX_PAGE_SIZE = 1000

FrameParameter = Annotated[int | None, Query(ge=0, lt=2**63)]

router = APIRouter(tags=["maps"])


@router.get("/v1/maps", responses=describe_responses(MapPage))
async def get_maps(
    gateway: CurrentGateway,
    from_frame: FrameParameter = None,
    to_frame: FrameParameter = None,
    limit: Annotated[int, Query(ge=1, le=MAX_PAGE_SIZE)] = MAX_PAGE_SIZE,
) -> Response:
    """Return the first maps of `[from_frame, to_frame)`. Continue from `next_frame`.

    A page is empty only if the range is. If `from_frame` has not reached this gateway, the
    request waits for 2 s and then gets status 503.
    """
    if from_frame is not None and to_frame is not None and from_frame > to_frame:
        raise InputError(f"from_frame ({from_frame}) is after to_frame ({to_frame})")
    log = gateway.log
    from_frame = max(from_frame or 0, log.configuration.first_frame)
    end_frame = from_frame + limit if to_frame is None else min(from_frame + limit, to_frame)
    if from_frame >= end_frame:
        return JsonResponse(MapPage([], from_frame))
    await log.wait_for_frame(from_frame)
    end_frame = min(end_frame, log.follower.saved_end_frame)
    return JsonResponse(await gateway.stream_pool.call(read_page, from_frame, end_frame))


@router.get("/v1/maps/stream", responses=describe_responses(OccupancyMap, EVENT_STREAM))
async def stream_maps(
    gateway: CurrentGateway,
    from_frame: FrameParameter = None,
    last_event_id: Annotated[int | None, Header(ge=0, lt=2**63)] = None,
) -> Response:
    """Send one server-sent event per map, with the frame as its id.

    Starts after `Last-Event-ID`, else at `from_frame`, else at the next map that is saved.
    """
    log = gateway.log
    log.require_holder()
    if last_event_id is not None:
        from_frame = last_event_id + 1
    elif from_frame is None:
        from_frame = log.follower.saved_end_frame
    from_frame = max(from_frame, log.configuration.first_frame)
    events = generate_map_events(log, gateway.stream_pool, from_frame)
    return EventResponse(gateway, events, {FROM_FRAME_HEADER: str(from_frame)})
