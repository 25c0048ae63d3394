"""The coverage rule: a valid licence covers every channel that it overlaps.

A map cannot locate a signal within a channel, so a 12.5 kHz licence covers its whole channel.
"""

import math
from collections.abc import Sequence
from functools import cached_property

import numpy as np

from spectrum_watch.api import Licence, compute_edges_hz
from spectrum_watch.configuration import Band
from spectrum_watch.location.geodesy import Area, AreaSet, Floats


class LicenceTable:
    def __init__(self, licences: Sequence[Licence], band: Band) -> None:
        self._licences = licences
        self._band = band
        edges_hz = np.array(compute_edges_hz(band))
        lows_hz, highs_hz = [item.low_hz for item in licences], [item.high_hz for item in licences]
        self._first_channels = np.searchsorted(edges_hz[1:], lows_hz, "right").astype(np.int32)
        self._end_channels = np.searchsorted(edges_hz[:-1], highs_hz, "left").astype(np.int32)
        self._start_times = np.array(
            [item.valid_from.timestamp() if item.valid_from else -math.inf for item in licences]
        )
        self._end_times = np.array(
            [item.valid_until.timestamp() if item.valid_until else math.inf for item in licences]
        )
        self.change_times: list[float] = np.union1d(self._start_times, self._end_times).tolist()
        """The Unix times at which a licence starts or expires, ascending."""

    def find_licences(self, channel: int, frame: int) -> list[Licence]:
        """Return the licences that cover `channel` at the start of `frame`."""
        indexes = np.flatnonzero((self._first_channels <= channel) & (channel < self._end_channels))
        return [self._licences[index] for index in self._select_valid(indexes, frame).tolist()]

    def list_areas(self, channel: int, frame: int) -> Floats:
        """Return a row of `Area` fields for each licence of `find_licences`."""
        indexes = np.flatnonzero((self._first_channels <= channel) & (channel < self._end_channels))
        return np.asarray(self._areas.rows[self._select_valid(indexes, frame)])

    def covers_area(self, channel: int, frame: int, area: Area) -> bool:
        """Return whether a licence of `find_licences` holds anywhere in `area`."""
        indexes = np.flatnonzero(
            (self._first_channels <= channel)
            & (channel < self._end_channels)
            & self._areas.compute_overlaps(area)
        )
        return len(self._select_valid(indexes, frame)) > 0

    @cached_property
    def _areas(self) -> AreaSet:
        rows = [
            (0, 0, math.inf)
            if item.latitude is None or item.longitude is None or item.radius_km is None
            else (item.latitude, item.longitude, item.radius_km)
            for item in self._licences
        ]
        return AreaSet(np.array(rows, float).reshape(-1, 3))

    def compute_coverage(self, frame: int, *, everywhere: bool = False) -> list[bool]:
        """Return, for each channel, whether a licence covers it at the start of `frame`.

        With `everywhere`, licences that have an area do not count.
        """
        indexes = self._select_valid(np.arange(len(self._licences)), frame)
        if everywhere:
            indexes = indexes[np.isinf(self._areas.rows[indexes, 2])]
        start_counts, end_counts = (
            np.bincount(channels[indexes], minlength=self._band.channel_count + 1)
            for channels in (self._first_channels, self._end_channels)
        )
        return [count > 0 for count in np.cumsum(start_counts - end_counts)[:-1].tolist()]

    def _select_valid(self, indexes: np.ndarray, frame: int) -> np.ndarray:
        unix_time = self._band.get_start_time(frame)
        has_started = self._start_times[indexes] <= unix_time
        return np.compress(has_started & (self._end_times[indexes] > unix_time), indexes)
