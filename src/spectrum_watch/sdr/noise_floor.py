"""Estimates each channel's noise floor from one frame's powers, by medians across frequency.

The floor must follow the passband, which all radios of one model share, but not a signal. A sliding
median follows any slope exactly, and errs only at a maximum or an edge, by more the wider it is.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import grey_opening, maximum_filter1d, minimum_filter1d

from spectrum_watch.sdr.channelizer import Powers

NARROW_WIDTH = 1 / 64
"""Of a window, in sample rates. It is wider only if it would have too few channels."""
MIN_WINDOW_SIZE, PREFERRED_WINDOW_SIZE = 5, 9
PREFERRED_MAX_WIDTH = 1 / 20
MIN_WINDOW_DEGREES = 64
"""The number of independent noise values that a window needs."""
MAX_CURVATURE_DB, MAX_SLOPE_DB = 140.0, 25.0
"""How far a passband exceeds a window's median: at a maximum, per squared width, and at the
window's end, per width. They allow for six ripples of ±1 dB and a tilt of 8 dB."""
MAX_UNEVENNESS_DB = 4.0
MAX_RIPPLE = 10 ** (3 / 10)
"""A rise of the floor by more, over less than a quarter of the sample rate, is a signal."""
MAX_TILT = 10 ** (10 / 10)
"""A floor this far above the lowest in the central 70% of the sample rate is a signal."""

Channels = NDArray[np.intp]


class NoiseFloor:
    """Only the channels that are `is_complete` enter the estimate. Any thread may call it."""

    def __init__(self, is_complete: NDArray[np.bool_], gamma_shape: float) -> None:
        self._channels, self._grid_size = np.flatnonzero(is_complete), len(is_complete)
        size = max(
            NARROW_WIDTH * self._grid_size,
            min(PREFERRED_WINDOW_SIZE, PREFERRED_MAX_WIDTH * self._grid_size),
            MIN_WINDOW_SIZE,
            min(MIN_WINDOW_DEGREES / gamma_shape, len(self._channels) / 2),
        )
        self._size = int(size) | 1
        self._stride = max(self._size // 5, 1)
        self._reach = (self._size // self._stride | 1) + 2
        """The number of windows whose centres lie within one, or next to it."""
        width = max(self._size / self._grid_size, NARROW_WIDTH)
        unevenness_db = min(MAX_CURVATURE_DB * (width**2 - NARROW_WIDTH**2), MAX_UNEVENNESS_DB)
        self.unevenness: float = 10 ** (unevenness_db / 10)
        """The factor by which a wide window can underestimate the floor at a passband's maximum."""
        edge_db = min(MAX_SLOPE_DB * (width - NARROW_WIDTH), MAX_UNEVENNESS_DB)
        self._edge_gain = 10 ** (max(edge_db - unevenness_db, 0) / 10)

    def estimate_medians(self, powers: Powers, threshold: float) -> Powers:
        """Return each channel's median noise power. `threshold` is a signal's ratio to it."""
        channels = self._channels
        centres, medians = self._compute_medians(powers, channels)
        limits = self._compute_limits(centres, medians)
        # Occupied channels would raise the floor of their neighbours.
        is_idle = powers <= threshold * self._expand_windows(
            centres, maximum_filter1d(limits, self._reach)
        )
        if self._size <= len(idle_channels := channels[is_idle[channels]]) < len(channels):
            channels = idle_channels
            centres, medians = self._compute_medians(powers, channels)
            limits = self._compute_limits(centres, medians)
        medians = np.minimum(medians, limits)
        # Beside a filter's edge or a gap, a median is that of the lower side.
        highest = maximum_filter1d(medians, self._reach)
        is_edge = highest > MAX_RIPPLE * minimum_filter1d(medians, self._reach)
        is_gap = np.diff(centres, prepend=-self._grid_size) > self._stride + self._size // 2
        is_gap[-1] = True
        is_gap = maximum_filter1d(is_gap, self._reach)
        medians = np.where(is_gap, self._edge_gain * highest, np.where(is_edge, highest, medians))
        return self._expand_windows(centres, medians)

    def _compute_medians(self, powers: Powers, channels: Channels) -> tuple[Channels, Powers]:
        """Return the central channel and the median of each window of `channels`."""
        starts = np.arange(0, len(channels) - self._size + 1, self._stride)
        windows = np.lib.stride_tricks.sliding_window_view(powers[channels], self._size)[starts]
        windows.partition(self._size // 2)
        return channels[starts + self._size // 2], windows[:, self._size // 2]

    def _compute_limits(self, centres: Channels, medians: Powers) -> Powers:
        """Return the highest median of each window that is not a signal's."""
        floor = self._expand_windows(centres, medians)[:: self._stride]  # A gap keeps its width.
        baseline = grey_opening(floor, self._grid_size // self._stride // 4 | 1)[
            centres // self._stride
        ]
        central = medians[abs(centres / self._grid_size - 0.5) < 0.35]
        return np.asarray(np.minimum(MAX_RIPPLE * baseline, MAX_TILT * central.min(initial=np.inf)))

    def _expand_windows(self, centres: Channels, values: Powers) -> Powers:
        """Give a window's central channel its value, and the others the higher adjacent one."""
        between = np.maximum(np.append(values[0], values), np.append(values, values[-1]))
        spread = np.repeat(between, np.diff(centres, prepend=0, append=self._grid_size))
        spread[centres] = values
        return spread
