"""Occupancy, emissions, activity and waterfalls."""

from typing import Literal

from msgspec import Struct

from spectrum_watch.api.licences import Licence
from spectrum_watch.api.maps import MapStatus
from spectrum_watch.api.origins import Origin
from spectrum_watch.api.selection import ChannelRange, Extent, Interval, Observation

Verdict = Literal["active", "idle", "unknown"]


class _UnresolvedListings(Struct, kw_only=True, gc=False):
    unresolved_occupied_count: int = 0
    unresolved_occupancy: float | None = None


class Occupancy(_UnresolvedListings, gc=False):
    """Counts of samples, a sample being one channel in one frame.

    A sample is observed if its map is resolved (see `Observation`) with every region covered.
    `occupancy` is occupied / observed, or null if none was observed; `coverage` is observed / all.
    Resolved maps with an uncovered region are counted apart, and so are unresolved maps.
    `partial_occupancy` and `unresolved_occupancy` are lower bounds, or null without such a map.
    """

    occupied_count: int
    observed_count: int
    occupancy: float | None
    coverage: float
    partial_occupied_count: int
    partial_occupancy: float | None

    def count_listings(self) -> int:
        return self.occupied_count + self.partial_occupied_count + self.unresolved_occupied_count


class PeriodOccupancy(Occupancy, gc=False):
    from_frame: int
    to_frame: int
    from_time: str


class ChannelOccupancy(Occupancy, gc=False):
    channel: int
    centre_hz: float


class OccupancyReport(Struct):
    """`band` is the band occupancy (FBO) of the selected channels, `channels` each one's (FCO).

    `periods` are aligned to UTC and clipped to `interval`. `busy_hour` is the earliest run of 60
    whole UTC minutes with the most occupied samples, or null if the interval has no occupied one.
    """

    interval: Interval
    channel_range: ChannelRange
    frame_counts: dict[MapStatus, int]
    detection_rule: str
    band: Occupancy
    busy_hour: PeriodOccupancy | None
    period_minutes: int
    periods: list[PeriodOccupancy]
    channels: list[ChannelOccupancy]
    observation: Observation


class Emission(Extent, gc=False):
    """Adjacent channels with the same first and last listing, and no map that shows one idle.

    `id` is `START_FRAME-FIRST_CHANNEL`. `gap_frame_count` frames inside it were not observable.
    An edge is uncertain if the frame beyond it was not observable, or is not yet saved.
    `single_receiver` means that each listing rests on one receiver, so it can be a radio's spur.
    """

    bandwidth_hz: float
    peak_score: float
    gap_frame_count: int
    start_uncertain: bool
    end_uncertain: bool
    ongoing: bool
    origin: Origin | None = None
    single_receiver: bool = False


class EmissionPage(Struct):
    """Emissions that overlap the query, by start. Only a null `next_cursor` marks the end."""

    interval: Interval
    emissions: list[Emission]
    next_cursor: str | None
    observation: Observation


class Activity(Struct):
    """`active`: a map lists one of the channels. `idle`: none does, and all were observed.

    `emissions` are the first few, and `next_cursor` continues them at `/v1/emissions`. `licences`
    cover a channel at the time asked about.
    """

    verdict: Verdict
    interval: Interval
    channel_range: ChannelRange
    frame_counts: dict[MapStatus, int]
    samples: Occupancy
    emissions: list[Emission]
    licences: list[Licence]
    next_cursor: str | None
    observation: Observation


class Waterfall(Struct):
    """A grid with the oldest row first. Row `r` covers `[row_frames[r], row_frames[r + 1])`.

    `cells` holds one byte per cell, row by row: the highest share of the row's maps that list one
    of the cell's channels, times 255, rounded up. So 0 means that no map lists any of them, which
    shows them idle only in the row's resolved maps that are not partial. In other maps the share is
    a lower bound. `Observation` defines the counts and limits.
    """

    interval: Interval
    channel_range: ChannelRange
    row_duration_ms: int
    channels_per_column: int
    row_count: int
    column_count: int
    row_frames: list[int]
    ok_counts: list[int]
    saturated_counts: list[int]
    insufficient_counts: list[int]
    cells: bytes
    partial_counts: list[int]
    recovered_counts: list[int]
    detection_limits_db: list[float | None]
    covariance_counts: list[int] = []
