"""Questions about saved maps, and the alerts and changes that derive from them."""

from typing import Annotated, Literal

from fastapi import APIRouter, Depends, Path, Query, Request, Response
from pydantic import Field

from spectrum_watch import api
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.access import CurrentGateway
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.history import (
    alerts,
    archived,
    changes,
    emissions,
    levels,
    occupancy,
    receivers,
    recovered,
    sites,
    waterfall,
)
from spectrum_watch.gateway.history.blocks import KEY_PATTERN, parse_key
from spectrum_watch.gateway.routes.maps import PageParameters
from spectrum_watch.gateway.routes.parameters import (
    END_OF_LOG,
    Frame,
    Hertz,
    IntervalParameters,
    LastEventId,
    Parameters,
    SpectrumParameters,
    StreamParameters,
    Time,
    clip_to_log,
    convert_to_channels,
    refuse_future,
    refuse_parameters,
)
from spectrum_watch.gateway.routes.queries import (
    count_frames,
    get_log_staleness,
    get_staleness,
    open_feed,
    run_query,
    select_frames,
)
from spectrum_watch.gateway.routes.responses import (
    EVENT_STREAM,
    JsonResponse,
    describe_responses,
)

PERIODS_MINUTES = (1, 5, 15, 60, 1440)
MAX_PERIOD_COUNT = 50_000
MAX_ARCHIVED_PAGE_FRAMES = 50_000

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


class ChangeParameters(Parameters):
    all_kinds: bool = Field(False, description="Also discards, and every other kind of change.")


class OccupancyParameters(SpectrumParameters):
    period_minutes: int = Field(15, description=f"One of {PERIODS_MINUTES}.")


class OriginParameters(Parameters):
    region: str | None = Field(
        None, description="That of the strongest receiver. Items without levels always match."
    )
    locate: bool = Field(False, description=f"Add `origin`, to {levels.MAX_LOCATED_COUNT} a page.")

    def get_origin_query(self) -> levels.OriginQuery:
        return levels.OriginQuery(self.region, self.locate)


class EmissionParameters(SpectrumParameters, OriginParameters):
    min_duration_s: float = Field(0, ge=0, le=1e9)
    cursor: str | None = Field(
        None, pattern=emissions.CURSOR_PATTERN, description="The previous page's next_cursor."
    )
    limit: int = Field(1000, ge=1, le=api.MAX_LIST_SIZE)


class AlertParameters(IntervalParameters, OriginParameters):
    cursor: Cursor = None
    limit: int = Field(1000, ge=1, le=api.MAX_LIST_SIZE)


class ReceiverParameters(IntervalParameters):
    limit: int = Field(100, ge=1, le=1000, description="The most spans to return.")
    recovered: bool = Field(False, description="Use recovered maps in frame_counts and spans.")
    order: Literal["asc", "desc"] = Field("asc", description="With desc, the newest span is first.")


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
    frame = api.convert_to_frame(band, query.time) if query.time else query.frame
    margin = count_frames(gateway, query.tolerance_s)
    if frame is None:
        frames = (await clip_to_log(log, range(log.oldest_frame, END_OF_LOG)))[-margin - 1 :]
        frame, requested = frames[-1], None
    else:
        requested = range(frame - margin, frame + margin + 1)
        frames = await clip_to_log(log, requested)
        await log.require_frame(frames.start)
    stale_s = get_staleness(gateway, requested.stop if requested else END_OF_LOG, frames.stop)
    arguments = requested, frames, channels, frame, stale_s
    return await run_query(gateway, frames.stop, occupancy.read_activity, *arguments)


@router.get("/v1/occupancy", responses=describe_responses(api.OccupancyReport))
async def get_occupancy(
    gateway: CurrentGateway, query: Annotated[OccupancyParameters, Query()]
) -> Response:
    """Report occupancy per channel, per period and in total, with coverage and the busy hour."""
    band, minutes = gateway.log.configuration.band, query.period_minutes
    if minutes not in PERIODS_MINUTES:
        raise InputError(f"period_minutes is {minutes}, expected one of {PERIODS_MINUTES}")
    channels = query.get_channels(band)
    frames, stale_s = await select_frames(gateway, query)
    if len(frames) * band.frame_period_ms > MAX_PERIOD_COUNT * minutes * 60_000:
        raise InputError(f"the interval has over {MAX_PERIOD_COUNT} periods; raise period_minutes")
    arguments = frames, channels, minutes, stale_s
    return await run_query(gateway, frames.stop, occupancy.read_occupancy, *arguments)


@router.get("/v1/emissions", responses=describe_responses(api.EmissionPage))
async def get_emissions(
    gateway: CurrentGateway, query: Annotated[EmissionParameters, Query()]
) -> Response:
    """List the emissions that overlap an interval and a channel range, each in full."""
    channels = query.get_channels(gateway.log.configuration.band)
    cursor = emissions.parse_cursor(query.cursor) if query.cursor else None
    if cursor:
        await _wait_for_cursor(gateway, query, max(cursor.frame, cursor.oldest_frame))
    frames, stale_s = await select_frames(gateway, query)
    min_frame_count = count_frames(gateway, query.min_duration_s)
    arguments = frames, channels, min_frame_count, cursor, query.limit, stale_s
    options = query.get_origin_query(), get_log_staleness(gateway)
    return await run_query(gateway, frames.stop, emissions.read_emissions, *arguments, *options)


@router.get("/v1/origin", responses=describe_responses(api.Origin))
async def get_origin(
    gateway: CurrentGateway, query: Annotated[SpectrumParameters, Query()]
) -> Response:
    """Tell who heard the latest transmissions in an interval and channel range, and locate them."""
    channels = query.get_channels(gateway.log.configuration.band)
    frames = await query.get_saved_frames(gateway.log)
    return await run_query(gateway, frames.stop, levels.read_origin, frames, channels)


@router.get("/v1/waterfall", responses=describe_responses(api.Waterfall))
async def get_waterfall(
    gateway: CurrentGateway, query: Annotated[WaterfallParameters, Query()]
) -> Response:
    """Return a time-frequency grid. The interval grows to whole rows, which are aligned to UTC."""
    channels = query.get_channels(gateway.log.configuration.band)
    frames = await query.get_saved_frames(gateway.log)
    await gateway.index.wait_for_end(frames.stop)
    arguments = frames, channels, query.max_rows, query.max_columns, gateway.index.end_frame
    return await run_query(gateway, frames.stop, waterfall.read_waterfall, *arguments)


@router.get("/v1/receivers/{receiver_id}", responses=describe_responses(api.ReceiverHistory))
async def get_receiver_history(
    gateway: CurrentGateway,
    receiver_id: Annotated[int, Path(ge=0)],
    query: Annotated[ReceiverParameters, Query()],
) -> Response:
    """Tell which of a receiver's measurements were used, and why the others were not."""
    await _check_receiver_id(gateway, receiver_id)
    frames = await query.get_saved_frames(gateway.log)
    arguments = receiver_id, frames, query.limit, query.recovered, query.order == "desc"
    return await run_query(gateway, frames.stop, receivers.read_receiver_history, *arguments)


@router.get(
    "/v1/receivers/{receiver_id}/changes",
    responses=describe_responses(api.ChangeList),
    dependencies=[Depends(refuse_parameters)],
)
async def get_receiver_changes(
    gateway: CurrentGateway, receiver_id: Annotated[int, Path(ge=0)]
) -> Response:
    """List a receiver's latest 1,000 roster changes, with their reasons and authors."""
    await _check_receiver_id(gateway, receiver_id)
    gateway.log.require_holder()
    end_frame, job = gateway.log.follower.saved_end_frame, receivers.read_receiver_changes
    return await run_query(gateway, end_frame, job, receiver_id, end_frame)


async def _check_receiver_id(gateway: Gateway, receiver_id: int) -> None:
    if receiver_id >= (count := len(await gateway.receiver_list.load_receivers())):
        raise InputError(f"no receiver {receiver_id}: the configuration has {count} receivers")


@router.get("/v1/alerts", responses=describe_responses(api.AlertPage))
async def get_alerts(
    gateway: CurrentGateway, query: Annotated[AlertParameters, Query()]
) -> Response:
    """List the alerts whose `frame` or `log_frame` is in an interval."""
    cursor = parse_key(query.cursor) if query.cursor else None
    if cursor:
        await _wait_for_cursor(gateway, query, cursor[0])
    frames, stale_s = await select_frames(gateway, query)
    is_open_ended = frames.stop < query.get_frames(gateway.log.configuration.band).stop
    arguments = frames, cursor, query.limit, stale_s, query.get_origin_query(), is_open_ended
    return await run_query(gateway, frames.stop, alerts.read_alerts, *arguments)


async def _wait_for_cursor(gateway: Gateway, query: IntervalParameters, frame: int) -> None:
    """A gateway that is behind the one that issued a cursor would end the list early.

    An interval without a start would skip the items that a cut has removed since.
    """
    refuse_future(gateway.log, frame)
    await gateway.index.wait_for_end(frame + 1)
    if query.from_frame is None and query.from_time is None:
        await gateway.log.require_frame(frame)


@router.get("/v1/alerts/stream", responses=describe_responses(api.Alert, EVENT_STREAM))
async def stream_alerts(
    gateway: CurrentGateway,
    request: Request,
    query: Annotated[StreamParameters, Query()],
    last_event_id: LastEventId = "",
) -> Response:
    """Send one server-sent event per alert.

    Starts after `Last-Event-ID`, else at `from_frame`, else at the next frame that is saved.
    """
    return await open_feed(gateway, request, gateway.alerts, query, last_event_id)


@router.get("/v1/recovered-maps", responses=describe_responses(api.RecoveredMapPage))
async def get_recovered_maps(
    gateway: CurrentGateway, query: Annotated[PageParameters, Query()]
) -> Response:
    """Return the first recovered maps of `[from_frame, to_frame)`. Continue from `next_frame`."""
    log = gateway.log
    frames = await query.get_retained_frames(log, uses_archive=True)
    if (from_frame := max(frames.start, log.configuration.first_frame)) >= frames.stop:
        return JsonResponse(api.RecoveredMapPage([], from_frame))
    log.require_holder()  # Any later record can hold one.
    frames = await clip_to_log(log, frames)
    if frames.start < log.oldest_frame:
        frames = frames[:MAX_ARCHIVED_PAGE_FRAMES]
        return await run_query(gateway, frames.stop, archived.read_page, frames, query.limit)
    return await run_query(gateway, frames.stop, recovered.read_page, frames, query.limit)


@router.get(
    "/v1/recovered-maps/stream", responses=describe_responses(api.RecoveredMap, EVENT_STREAM)
)
async def stream_recovered_maps(
    gateway: CurrentGateway,
    request: Request,
    query: Annotated[StreamParameters, Query()],
    last_event_id: LastEventId = "",
) -> Response:
    """Send one server-sent event per recovered map, in the order in which they were saved.

    Starts after `Last-Event-ID`, else at log position `from_frame`, else at the log's end.
    """
    return await open_feed(gateway, request, gateway.recovered_maps, query, last_event_id)


@router.get("/v1/changes", responses=describe_responses(api.ChangeList))
async def get_changes(
    gateway: CurrentGateway, query: Annotated[ChangeParameters, Query()]
) -> Response:
    """List the latest 1,000 roster and licence changes."""
    gateway.log.require_holder()
    end_frame = gateway.log.follower.saved_end_frame
    return await run_query(gateway, end_frame, changes.read_changes, end_frame, query.all_kinds)


@router.get(
    "/v1/regions",
    responses=describe_responses(api.RegionHistory),
    dependencies=[Depends(refuse_parameters)],
)
async def get_regions(gateway: CurrentGateway) -> Response:
    """List the regions by which each frame's coverage is judged."""
    gateway.log.require_holder()
    end_frame = gateway.log.follower.saved_end_frame
    return await run_query(gateway, end_frame, sites.read_region_history, end_frame)
