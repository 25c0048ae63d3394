"""Questions about saved maps, and the alerts and changes that derive from them."""

import math
from collections.abc import Callable
from typing import Annotated, Concatenate, ParamSpec

from fastapi import APIRouter, Depends, Header, Path, Query, Response
from pydantic import Field

from spectrum_watch import api
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.access import CurrentGateway
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.history import (
    alerts,
    changes,
    emissions,
    occupancy,
    receivers,
    waterfall,
)
from spectrum_watch.gateway.history.blocks import parse_key
from spectrum_watch.gateway.routes.parameters import (
    KEY_PATTERN,
    MAP_HORIZON_S,
    Frame,
    Hertz,
    IntervalParameters,
    Parameters,
    SpectrumParameters,
    StreamParameters,
    Time,
    clip_to_log,
    convert_to_channels,
    convert_to_frame,
    refuse_future,
    refuse_parameters,
)
from spectrum_watch.gateway.routes.responses import (
    EVENT_STREAM,
    EventResponse,
    JsonResponse,
    describe_responses,
)
from spectrum_watch.gateway.worker import LogReader

PERIODS_MINUTES = (1, 5, 15, 60, 1440)
MAX_PERIOD_COUNT = 50_000

P = ParamSpec("P")
Cursor = Annotated[
    str | None, Field(pattern=KEY_PATTERN, description="The previous page's next_cursor.")
]

router = APIRouter(tags=["history"])


class ActivityParameters(Parameters):
    frequency_hz: Hertz
    bandwidth_hz: Hertz = Field(0, description="Centred on frequency_hz.")
    time: Time | None = Field(None, description="RFC 3339. Default: the latest map.")
    frame: Frame | None = Field(None, description="Instead of time.")
    tolerance_s: float = Field(0, ge=0, le=1e8, description="Also look this far to each side.")


class OccupancyParameters(SpectrumParameters):
    period_minutes: int = Field(15, description=f"One of {PERIODS_MINUTES}.")


class EmissionParameters(SpectrumParameters):
    min_duration_s: float = Field(0, ge=0, le=1e9)
    cursor: Cursor = None
    limit: int = Field(1000, ge=1, le=api.MAX_LIST_SIZE)


class AlertParameters(IntervalParameters):
    cursor: Cursor = None
    limit: int = Field(1000, ge=1, le=api.MAX_LIST_SIZE)


class ReceiverParameters(IntervalParameters):
    limit: int = Field(100, ge=1, le=1000, description="The most spans to return.")


class WaterfallParameters(SpectrumParameters):
    max_rows: int = Field(512, ge=2, le=2048)
    max_columns: int = Field(1024, ge=1, le=4096)


@router.get("/v1/activity", responses=describe_responses(api.Activity))
async def get_activity(
    gateway: CurrentGateway, query: Annotated[ActivityParameters, Query()]
) -> Response:
    """Tell whether a frequency was active at a time."""
    log, band = gateway.log, gateway.log.configuration.band
    query.refuse_both("time", "frame")
    half_width_hz = query.bandwidth_hz / 2
    edges_hz = query.frequency_hz - half_width_hz, query.frequency_hz + half_width_hz
    channels = convert_to_channels(band, *edges_hz)
    frame = convert_to_frame(band, query.time) if query.time else query.frame
    margin = _count_frames(gateway, query.tolerance_s)
    if frame is None:
        frame = (await IntervalParameters.model_validate({}).get_saved_frames(log))[-1]
        requested = range(frame - margin, frame + 1)
    else:
        requested = range(frame - margin, frame + margin + 1)
    frames = await clip_to_log(log, requested)
    job = occupancy.read_activity
    return await _answer(gateway, frames.stop, job, requested, frames, channels, frame)


@router.get("/v1/occupancy", responses=describe_responses(api.OccupancyReport))
async def get_occupancy(
    gateway: CurrentGateway, query: Annotated[OccupancyParameters, Query()]
) -> Response:
    """Report occupancy per channel, per period and in total, with coverage and the busy hour."""
    band, minutes = gateway.log.configuration.band, query.period_minutes
    if minutes not in PERIODS_MINUTES:
        raise InputError(f"period_minutes is {minutes}, expected one of {PERIODS_MINUTES}")
    channels, frames = query.get_channels(band), await query.get_saved_frames(gateway.log)
    if len(frames) * band.frame_period_ms > MAX_PERIOD_COUNT * minutes * 60_000:
        raise InputError(f"the interval has over {MAX_PERIOD_COUNT} periods; raise period_minutes")
    return await _answer(gateway, frames.stop, occupancy.read_occupancy, frames, channels, minutes)


@router.get("/v1/emissions", responses=describe_responses(api.EmissionPage))
async def get_emissions(
    gateway: CurrentGateway, query: Annotated[EmissionParameters, Query()]
) -> Response:
    """List the emissions that overlap an interval and a channel range, each in full."""
    channels = query.get_channels(gateway.log.configuration.band)
    frames = await query.get_saved_frames(gateway.log)
    cursor = parse_key(query.cursor) if query.cursor else None
    min_frame_count = _count_frames(gateway, query.min_duration_s)
    arguments = frames, channels, min_frame_count, cursor, query.limit
    return await _answer(gateway, frames.stop, emissions.read_emissions, *arguments)


@router.get("/v1/waterfall", responses=describe_responses(api.Waterfall))
async def get_waterfall(
    gateway: CurrentGateway, query: Annotated[WaterfallParameters, Query()]
) -> Response:
    """Return a time-frequency grid. The interval grows to whole rows, which are aligned to UTC."""
    channels = query.get_channels(gateway.log.configuration.band)
    frames = await query.get_saved_frames(gateway.log)
    await gateway.index.wait_for_end(frames.stop)
    arguments = frames, channels, query.max_rows, query.max_columns, gateway.index.end_frame
    return await _answer(gateway, frames.stop, waterfall.read_waterfall, *arguments)


@router.get("/v1/receivers/{receiver_id}", responses=describe_responses(api.ReceiverHistory))
async def get_receiver_history(
    gateway: CurrentGateway,
    receiver_id: Annotated[int, Path(ge=0)],
    query: Annotated[ReceiverParameters, Query()],
) -> Response:
    """Tell which of a receiver's measurements were used, and why the others were not."""
    if receiver_id >= (count := len(gateway.load_configuration().receivers)):
        raise InputError(f"no receiver {receiver_id}: the configuration has {count} receivers")
    frames = await query.get_saved_frames(gateway.log)
    job = receivers.read_receiver_history
    return await _answer(gateway, frames.stop, job, receiver_id, frames, query.limit)


@router.get("/v1/alerts", responses=describe_responses(api.AlertPage))
async def get_alerts(
    gateway: CurrentGateway, query: Annotated[AlertParameters, Query()]
) -> Response:
    """List the alerts raised in an interval."""
    frames = await query.get_saved_frames(gateway.log)
    cursor = parse_key(query.cursor) if query.cursor else None
    return await _answer(gateway, frames.stop, alerts.read_alerts, frames, cursor, query.limit)


@router.get("/v1/alerts/stream", responses=describe_responses(api.Alert, EVENT_STREAM))
async def stream_alerts(
    gateway: CurrentGateway,
    query: Annotated[StreamParameters, Query()],
    last_event_id: Annotated[str | None, Header(pattern=KEY_PATTERN)] = None,
) -> Response:
    """Send one server-sent event per alert.

    Starts after `Last-Event-ID`, else at `from_frame`, else at the next frame that is saved.
    """
    log = gateway.log
    log.require_holder()
    frame = log.follower.saved_end_frame if query.from_frame is None else query.from_frame
    frame, channel = parse_key(last_event_id) if last_event_id else (frame, -1)
    cursor = max((frame, channel + 1), (log.configuration.first_frame, 0))
    refuse_future(log, cursor[0], MAP_HORIZON_S)
    alert_events = gateway.alerts.generate_events(cursor)
    return EventResponse(gateway, alert_events, {api.FROM_FRAME_HEADER: str(cursor[0])})


@router.get(
    "/v1/licences",
    responses=describe_responses(api.LicenceList),
    dependencies=[Depends(refuse_parameters)],
)
async def get_licences(gateway: CurrentGateway) -> Response:
    """Return the licence table that was loaded last."""
    gateway.log.require_holder()
    end_frame = gateway.log.follower.saved_end_frame
    return await _answer(gateway, end_frame, changes.read_licences, end_frame)


@router.get(
    "/v1/changes",
    responses=describe_responses(api.ChangeList),
    dependencies=[Depends(refuse_parameters)],
)
async def get_changes(gateway: CurrentGateway) -> Response:
    """List the latest 1,000 roster and licence changes."""
    gateway.log.require_holder()
    end_frame = gateway.log.follower.saved_end_frame
    return await _answer(gateway, end_frame, changes.read_changes, end_frame)


def _count_frames(gateway: Gateway, duration_s: float) -> int:
    return math.ceil(round(duration_s * 1000 / gateway.log.configuration.band.frame_period_ms, 6))


async def _answer(
    gateway: Gateway,
    end_frame: int,
    job: Callable[Concatenate[LogReader, P], bytes],
    *arguments: P.args,
    **keywords: P.kwargs,
) -> Response:
    pool = gateway.report_pool
    return JsonResponse(await gateway.index.query(pool, end_frame, job, *arguments, **keywords))
