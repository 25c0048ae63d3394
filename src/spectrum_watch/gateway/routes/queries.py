"""What the routes that read the index share."""

import math
import time
from collections.abc import Callable
from functools import partial
from typing import Concatenate, ParamSpec

from fastapi import Request, Response

from spectrum_watch.api import FROM_FRAME_HEADER
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.history.blocks import (
    KEY_PATTERN,
    MAX_KEY_NUMBER,
    Key,
    format_key,
    parse_key,
)
from spectrum_watch.gateway.index_feed import IndexFeed
from spectrum_watch.gateway.problems import get_stale_age
from spectrum_watch.gateway.routes.parameters import (
    END_OF_LOG,
    MAP_HORIZON_S,
    IntervalParameters,
    StreamParameters,
    refuse_future,
)
from spectrum_watch.gateway.routes.responses import EventResponse, JsonResponse, encode_position
from spectrum_watch.gateway.worker import LogReader

P = ParamSpec("P")


def count_frames(gateway: Gateway, duration_s: float) -> int:
    return math.ceil(round(duration_s * 1000 / gateway.log.configuration.band.frame_period_ms, 6))


async def select_frames(gateway: Gateway, query: IntervalParameters) -> tuple[range, float | None]:
    """Return the saved frames of `query`, and `Observation.stale_s`."""
    frames = await query.get_saved_frames(gateway.log)
    requested = query.get_frames(gateway.log.configuration.band)
    return frames, get_staleness(gateway, requested.stop, frames.stop)


def get_staleness(gateway: Gateway, requested_end_frame: int, end_frame: int) -> float | None:
    if requested_end_frame <= end_frame:
        return None
    return get_stale_age(gateway.log.configuration, end_frame - 1, time.time())


def get_log_staleness(gateway: Gateway) -> float | None:
    """Return the `Observation.stale_s` of an answer that reaches the log's end."""
    return get_staleness(gateway, END_OF_LOG, gateway.log.follower.saved_end_frame)


async def run_query(
    gateway: Gateway,
    end_frame: int,
    job: Callable[Concatenate[LogReader, P], object],
    *arguments: P.args,
    **keywords: P.kwargs,
) -> Response:
    pool = gateway.report_pool
    return JsonResponse(await gateway.index.query(pool, end_frame, job, *arguments, **keywords))


async def open_feed(
    gateway: Gateway,
    request: Request,
    feed: IndexFeed,
    query: StreamParameters,
    last_event_id: str,
) -> Response:
    log, event_id = gateway.log, query.get_event_id(last_event_id, KEY_PATTERN)
    await log.wait_for_holder()
    cursor = log.follower.saved_end_frame if query.from_frame is None else query.from_frame, 0
    if event_id:
        frame, number = parse_key(event_id)
        cursor = (frame + 1, 0) if number == MAX_KEY_NUMBER else (frame, number + 1)
    cursor = max(cursor, (log.configuration.first_frame, 0))
    refuse_future(log, cursor[0], MAP_HORIZON_S)
    await log.require_frame(cursor[0], uses_archive=feed is gateway.recovered_maps)
    headers = {FROM_FRAME_HEADER: str(cursor[0])}
    events = feed.generate_events(cursor, partial(_encode_cursor, request))
    return EventResponse(gateway, events, headers, _encode_cursor(request, cursor))


def _encode_cursor(request: Request, cursor: Key) -> bytes:
    previous_key = (cursor[0], cursor[1] - 1) if cursor[1] else (cursor[0] - 1, MAX_KEY_NUMBER)
    return encode_position(request, format_key(max(previous_key, (0, 0))))
