"""Where a recent frame's latency went."""

import asyncio
from contextlib import suppress
from typing import Annotated

from fastapi import APIRouter, Depends, HTTPException, Path, Response

from spectrum_watch.api import FrameTrace
from spectrum_watch.gateway.access import CurrentGateway
from spectrum_watch.gateway.routes.parameters import refuse_parameters
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses
from spectrum_watch.protocol.records import FRAME_LIMIT

FETCH_TIMEOUT_S = 2.0

router = APIRouter(tags=["operations"])


@router.get(
    "/v1/traces/{frame}",
    responses=describe_responses(FrameTrace),
    dependencies=[Depends(refuse_parameters)],
)
async def get_trace(
    gateway: CurrentGateway, frame: Annotated[int, Path(ge=0, lt=FRAME_LIMIT)]
) -> Response:
    """Return the stages from a recent frame's end to this gateway, or status 404 with the reason.

    A trace follows its map by up to 0.5 s, so the request waits for up to 2 s.
    """
    log, store = gateway.log, gateway.log.follower.traces
    with suppress(TimeoutError):
        async with asyncio.timeout(FETCH_TIMEOUT_S):
            while frame >= store.end_frame:
                await log.changed.wait()
    if trace := store.get_trace(frame):
        return JsonResponse(trace)
    if frame < log.configuration.first_frame:
        reason = f"the log starts at frame {log.configuration.first_frame}"
    elif frame >= log.follower.saved_end_frame:
        log.require_holder()
        reason = f"it is not saved yet; the log ends before frame {log.follower.saved_end_frame}"
    elif frame < store.expired_end_frame:
        reason = f"it is no longer held; this gateway has them from frame {store.expired_end_frame}"
    else:
        reason = (
            "it is no longer held, or has not arrived; traces are kept only in memory, and this "
            "gateway or the frame's coordinator has since restarted, lost its link or resigned"
        )
    raise HTTPException(404, f"frame {frame} has no trace: {reason}")
