"""Detects a crowded band over consecutive frames, for rosters too small to see it in one.

The spread of the votes grows with the contributor count. With 32 contributors it is too weak for
any single-frame test, so a cumulative sum (CUSUM) pools it. The sum only changes a frame's status
from `ok` to `saturated`, never its channels. See journal/saturated-frames.md.
"""

import math
from dataclasses import replace

from spectrum_watch.recovery.scores import Occupancy
from spectrum_watch.recovery.statistics import Shape, Spread

# In standard errors of one frame's statistics.
_MIN_DISPERSION_ALLOWANCE = 2.0  # A dozen channels just under the threshold add up to 1.
_MIN_WINDOW_ALLOWANCE = 5.5  # The best window of an idle band is near 2.5.
_ALARM_LEVEL = 8.0
_MAX_LEVEL = 11.0  # The excess over _ALARM_LEVEL bridges a weak frame, and delays the next `ok`.


def compute_evidence(shape: Shape, contributor_count: int, spread: Spread) -> float:
    """Return how far `spread` exceeds an allowance; it is negative in a band that is not crowded.

    The allowances grow with `contributor_count` as the statistics of a crowded band do. A large
    roster therefore has positive evidence only in frames that are `saturated` by themselves.
    """
    # About half the dispersion of 2.3 M scattered channels of equal power.
    scale = shape.projection_count / math.sqrt(shape.channel_count)
    dispersion_allowance = scale * max(contributor_count, 32) / 16
    return max(
        spread.dispersion - max(dispersion_allowance, _MIN_DISPERSION_ALLOWANCE),
        spread.window_peak - max(math.sqrt(contributor_count), _MIN_WINDOW_ALLOWANCE),
    )


class CrowdingMonitor:
    """The evidence accumulated over the frames solved so far."""

    def __init__(self) -> None:
        self._level = 0.0

    def classify_frame(self, occupancy: Occupancy) -> Occupancy:
        """Add a solved frame's evidence, and return the frame with its final status."""
        self._level = min(max(self._level + occupancy.crowding_evidence, 0), _MAX_LEVEL)
        return replace(occupancy, saturated=True) if self._level >= _ALARM_LEVEL else occupancy
