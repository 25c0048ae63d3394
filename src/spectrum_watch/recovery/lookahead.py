"""Decides a frame's status with the frames after it.

In a small roster the pooled evidence of `crowding.py` needs several frames to reach its alarm. The
band has then been crowded since that evidence's last minimum, so those frames are `saturated` too.
"""

import math
from collections import deque
from typing import Generic, TypeVar

from spectrum_watch.recovery.crowding import CrowdingMonitor
from spectrum_watch.recovery.occupancy import Occupancy

MAX_UNDECIDED_COUNT = 12
_MIN_LEVEL_STEP_DB = 3.0
_MAX_CLEAR_LEVEL = 6.0
"""A crowded band's evidence can fall below the alarm level for a frame or two, but not this far."""

Key = TypeVar("Key")


class CrowdingLookahead(Generic[Key]):
    def __init__(self) -> None:
        self.monitor = CrowdingMonitor()
        self.undecided: deque[Key] = deque(maxlen=MAX_UNDECIDED_COUNT)
        """The latest frames, which are `ok` unless a later call returns them."""
        self._level_db = -math.inf
        self._min_level = math.inf
        """The monitor's lowest level since the last `saturated` frame."""

    def add_frame(self, key: Key, occupancy: Occupancy) -> list[Key]:
        """Add a solved frame. Return the frames that are now known to be `saturated`."""
        self._min_level = min(self._min_level, self.monitor.level, _MAX_CLEAR_LEVEL)
        if occupancy.residual_level_db >= self._level_db + _MIN_LEVEL_STEP_DB:
            self.monitor.expect_onset()
        self._level_db = occupancy.residual_level_db
        is_saturated = self.monitor.classify_frame(occupancy).saturated
        saturated = [*self.undecided, key] if is_saturated else []
        if is_saturated:
            self._min_level = math.inf
        if self.monitor.level <= self._min_level:
            self.undecided.clear()
        else:
            self.undecided.append(key)
        return saturated
