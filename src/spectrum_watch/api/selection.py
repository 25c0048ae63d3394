"""The frames and channels that an answer covers."""

from collections.abc import Sequence
from datetime import datetime, timedelta
from functools import cache, lru_cache

from msgspec import Struct

from spectrum_watch.api.maps import MapStatus
from spectrum_watch.configuration import UNIX_EPOCH, Band


class Interval(Struct):
    """The frames that an answer covers: those requested, clipped to the saved log."""

    from_frame: int
    to_frame: int
    from_time: str
    to_time: str


class Observation(Struct, omit_defaults=True):
    """How much of an interval the maps show. A recovered map counts under its own status.

    The resolved maps are the `ok` ones, and the `covariance_count` `saturated` ones whose method is
    `covariance`. Only they can show a channel idle.

    A region is uncovered in a map if under half of its roster contributed. `partial_count`
    resolved maps have one; `uncovered_regions` counts maps per region. `stale_s` is the age of
    the latest map, if that is overdue and the query or an ongoing item reaches beyond it.
    `includes_unknown_regions` is present if this page's `region` filter kept items that have no
    levels. `truncated_count` is present if the interval starts before the log's `oldest_frame`; no
    other count has those frames.
    `depends_on_recovery` is present if the recovery of frames outside the interval can still change
    this list: an emission reaches such a frame, or the alerts of recovered maps are pending.

    `detection_limit_db` is the highest of the resolved maps: a weaker emitter can be present where
    they list nothing. It is null if there is none, or if one has no limit (up to release 0.6.0).
    """

    frame_counts: dict[MapStatus, int]
    recovered_count: int
    awaiting_recovery_count: int
    partial_count: int
    uncovered_regions: dict[str, int]
    stale_s: float | None
    detection_limit_db: float | None
    includes_unknown_regions: bool = False
    truncated_count: int = 0
    covariance_count: int = 0
    depends_on_recovery: bool = False


def convert_to_frame(band: Band, instant: datetime) -> int:
    return (instant - UNIX_EPOCH) // timedelta(milliseconds=band.frame_period_ms)


def describe_interval(band: Band, frames: range) -> Interval:
    start, stop = frames.start, frames.stop
    return Interval(start, stop, band.format_time(start), band.format_time(stop))


class ChannelRange(Struct):
    """Channels `first_channel` to `last_channel` inclusive, which span `[low_hz, high_hz)`."""

    first_channel: int
    last_channel: int
    low_hz: float
    high_hz: float


@cache
def compute_edges_hz(band: Band) -> Sequence[float]:
    """Return each channel's lower edge, then the band's upper edge."""
    return [compute_edge_hz(band, channel) for channel in range(band.channel_count + 1)]


def compute_edge_hz(band: Band, channel: float) -> float:
    """Return the lower edge of `channel`. Dividing last keeps an edge of whole Hz exact."""
    return band.start_hz + channel * band.width_hz / band.channel_count


def compute_fractional_channel(band: Band, frequency_hz: float) -> float:
    """Rounding keeps a channel edge that this API printed from selecting the channel below."""
    return round((frequency_hz - band.start_hz) / band.channel_width_hz, 9)


def describe_channels(band: Band, channels: range) -> ChannelRange:
    edges_hz = compute_edges_hz(band)
    return ChannelRange(
        channels.start, channels.stop - 1, edges_hz[channels.start], edges_hz[channels.stop]
    )


class Extent(Struct, gc=False):
    """Frames `[start_frame, end_frame)` of channels `first_channel` to `last_channel`."""

    id: str
    start_frame: int
    end_frame: int
    start_time: str
    end_time: str
    duration_s: float
    first_channel: int
    last_channel: int
    low_hz: float
    high_hz: float


def describe_extent(
    band: Band, extent_id: str, frames: range, channels: range
) -> tuple[str, int, int, str, str, float, int, int, float, float]:
    """Return the fields of an `Extent`, which are the first arguments of its subclasses."""
    edges_hz = compute_edges_hz(band)
    return (
        extent_id,
        frames.start,
        frames.stop,
        _format_time(band, frames.start),
        _format_time(band, frames.stop),
        len(frames) * band.frame_period_ms / 1000,
        channels.start,
        channels.stop - 1,
        edges_hz[channels.start],
        edges_hz[channels.stop],
    )


_format_time = lru_cache(maxsize=1024)(Band.format_time)
