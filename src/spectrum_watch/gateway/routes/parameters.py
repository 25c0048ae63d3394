"""Query parameters that select frames and channels. An unknown parameter is refused."""

import math
import re
import time
from datetime import datetime, timedelta
from typing import Annotated, TypeVar

import msgspec
from fastapi import Header, HTTPException, Query, Request
from pydantic import BaseModel, BeforeValidator, ConfigDict, Field

from spectrum_watch.api import convert_to_frame
from spectrum_watch.api.selection import compute_fractional_channel
from spectrum_watch.configuration import UNIX_EPOCH, Band
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.log import MapLog

END_OF_LOG = 2**63 - 1
QUERY_HORIZON_S = 60
MAP_HORIZON_S = 86_400
"""Longer, because a client may wait for maps by polling or by opening a stream early."""

T = TypeVar("T")


def _parse_time(text: str) -> datetime:
    """Pydantic would read `20270108` as Unix time, and so select the whole log."""
    try:
        instant: datetime = msgspec.convert(text, Annotated[datetime, msgspec.Meta(tz=True)])
    except msgspec.ValidationError:
        raise ValueError(
            f"{text[:80]!r} is not RFC 3339 with a time zone, such as 2027-01-08T14:30:00Z; "
            "in a URL, write + as %2B"
        ) from None
    return instant


Time = Annotated[datetime, BeforeValidator(_parse_time)]
Frame = Annotated[int, Field(ge=0, le=END_OF_LOG)]
LastEventId = Annotated[str, Header()]
Hertz = Annotated[float, Field(ge=0, le=1e13)]


class Parameters(BaseModel):
    model_config = ConfigDict(extra="forbid")

    def refuse_both(self, first_name: str, second_name: str) -> None:
        if getattr(self, first_name) is not None and getattr(self, second_name) is not None:
            raise InputError(f"give {first_name} or {second_name}, not both")


async def refuse_parameters(query: Annotated[Parameters, Query()]) -> None:
    """Keep a guess such as `?dry_run=1` from being ignored."""


async def read_body(request: Request, limit_bytes: int) -> bytes:
    """FastAPI would buffer a declared body, of any size, before checking access."""
    body, declared_bytes = bytearray(), int(request.headers.get("content-length", 0))
    async for chunk in request.stream():
        body += chunk
        if max(len(body), declared_bytes) > limit_bytes:
            raise HTTPException(413, f"the request body exceeds the limit of {limit_bytes} bytes")
    return bytes(body)


async def read_json(request: Request, body_type: type[T], limit_bytes: int) -> T:
    body = await read_body(request, limit_bytes)
    try:
        return msgspec.json.decode(body, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"malformed {body_type.__name__}: {error}") from None


class StreamParameters(Parameters):
    from_frame: Frame | None = Field(None, description="Default: the next frame that is saved.")
    resume_id: str = Field(
        "", alias="lastEventId", description="For a client that cannot send Last-Event-ID."
    )

    def get_event_id(self, header: str, pattern: str) -> str:
        """Return the id after which the stream resumes, or an empty string."""
        event_id = header or self.resume_id
        if event_id and not re.fullmatch(pattern, event_id):
            name = "last-event-id" if header else "lastEventId"
            raise InputError(f"{name}: {event_id[:80]!r} is not the id of an event of this stream")
        return event_id


class IntervalParameters(Parameters):
    from_frame: Frame | None = Field(None, description="Default: the log's oldest frame.")
    to_frame: Frame | None = Field(None, description="Exclusive. Default: the log's end.")
    from_time: Time | None = Field(None, description="RFC 3339, instead of from_frame.")
    to_time: Time | None = Field(None, description="RFC 3339, instead of to_frame.")

    def get_frames(self, band: Band) -> range:
        """Return every frame that overlaps the interval, which may be none."""
        self.refuse_both("from_frame", "from_time")
        self.refuse_both("to_frame", "to_time")
        start, stop = self.from_frame or 0, END_OF_LOG if self.to_frame is None else self.to_frame
        if self.from_time is not None:
            start = convert_to_frame(band, self.from_time)
        if self.to_time is not None:
            stop = -((UNIX_EPOCH - self.to_time) // timedelta(milliseconds=band.frame_period_ms))
        if start > stop:
            raise InputError(f"the interval starts at frame {start}, after its end at frame {stop}")
        return range(start, stop)

    async def get_retained_frames(self, log: MapLog, *, uses_archive: bool = False) -> range:
        """Like `get_frames`, but refuse an interval that starts before the log's cut."""
        frames = self.get_frames(log.configuration.band)
        is_default = self.from_frame is None and self.from_time is None
        if is_default and frames.stop > log.oldest_frame:
            return range(log.oldest_frame, frames.stop)
        if max(frames.start, log.configuration.first_frame) < frames.stop:
            await log.require_frame(frames.start, uses_archive=uses_archive)
        return frames

    async def get_saved_frames(self, log: MapLog, *, uses_archive: bool = False) -> range:
        frames = await self.get_retained_frames(log, uses_archive=uses_archive)
        return await clip_to_log(log, frames)


class SpectrumParameters(IntervalParameters):
    first_channel: int | None = Field(None, description="Default: 0.")
    last_channel: int | None = Field(None, description="Inclusive. Default: the band's last.")
    low_hz: Hertz | None = Field(None, description="Instead of first_channel.")
    high_hz: Hertz | None = Field(None, description="Exclusive, instead of last_channel.")

    def get_channels(self, band: Band) -> range:
        self.refuse_both("first_channel", "low_hz")
        self.refuse_both("last_channel", "high_hz")
        channels = convert_to_channels(
            band,
            band.start_hz if self.low_hz is None else self.low_hz,
            band.start_hz + band.width_hz if self.high_hz is None else self.high_hz,
        )
        first = channels[0] if self.first_channel is None else self.first_channel
        last = channels[-1] if self.last_channel is None else self.last_channel
        if not 0 <= first <= last < band.channel_count:
            raise InputError(
                f"channels {first} to {last} are not a range within 0 to {band.channel_count - 1}"
            )
        return range(first, last + 1)


def convert_to_channels(band: Band, low_hz: float, high_hz: float) -> range:
    """Return the channels that overlap `[low_hz, high_hz)`, or hold `low_hz` if they are equal."""
    low, high = (compute_fractional_channel(band, hz) for hz in (low_hz, high_hz))
    end = math.floor(low) + 1 if low == high else math.ceil(high)
    channels = range(max(math.floor(low), 0), min(end, band.channel_count))
    if low_hz > high_hz or not channels:
        edges = " to ".join(dict.fromkeys(f"{hz:.12g}" for hz in (low_hz, high_hz)))
        raise InputError(
            f"{edges} Hz selects nothing in the band, {band.start_hz:.12g} "
            f"to {band.start_hz + band.width_hz:.12g} Hz"
        )
    return channels


async def clip_to_log(log: MapLog, frames: range) -> range:
    """Return the part of `frames` that is saved, which is never empty."""
    band, first_frame = log.configuration.band, log.configuration.first_frame
    if not frames:
        raise InputError(f"the interval is empty: it starts and ends at frame {frames.start}")
    if frames.stop <= first_frame:
        start_time = band.format_time(first_frame)
        raise InputError(f"the interval ends before the log starts, at {start_time}")
    start = max(frames.start, first_frame)
    refuse_future(log, start)
    await log.wait_for_frame(start)
    if frames.stop > log.follower.saved_end_frame:
        log.require_holder()  # Otherwise this gateway cannot tell where the log ends.
    return range(start, min(frames.stop, log.follower.saved_end_frame))


def refuse_future(log: MapLog, frame: int, horizon_s: int = QUERY_HORIZON_S) -> None:
    """Refuse a frame that is over `horizon_s` ahead of both the clock and the log's end."""
    band, end_frame = log.configuration.band, log.follower.saved_end_frame
    clock_frame = band.get_frame(time.time())
    if frame > max(end_frame, clock_frame) + 1000 * horizon_s // band.frame_period_ms:
        log.require_holder()  # Otherwise a slow clock would make a saved frame look future.
        raise InputError(
            f"frame {frame} is over {horizon_s} s in the future: the gateway's clock is at frame "
            f"{clock_frame} ({band.format_time(clock_frame)}); its log ends at frame {end_frame}"
        )
