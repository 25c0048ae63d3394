"""Congestion control: how many frames may be in flight, and how many of those in recovery. No I/O.

See journal/decisions/scheduling/old-frames.md.
"""

import math

from spectrum_watch.configuration import Configuration

MAX_WINDOW_SIZE = 512
"""More frames would overflow the receivers' caches of measurements."""
GROWTH_SPEED = 3
"""In frames per frame period."""
TIME_CONSTANT_BUDGETS = 2.5
"""With which a window shrinks and its baseline moves, in latency budgets."""
BASELINE_FACTOR = 1.25


class Window:
    """Shrinks while its frames make the median task queue for too long, and grows otherwise.

    Throttled receivers delay every task, however few there are. So the limit is relative to a
    *baseline*: the queueing at the minimum size, or any lower one since.
    """

    def __init__(self, configuration: Configuration, min_size: int, added_budgets: float) -> None:
        """Its frames may add `added_budgets` times the latency budget to the queueing."""
        timing = configuration.timing
        frames_per_tick = timing.tick_period_ms / configuration.band.frame_period_ms
        self._max_added_s = added_budgets * timing.latency_budget_ms / 1000
        self._increment = GROWTH_SPEED * frames_per_tick
        tick_budgets = timing.tick_period_ms / timing.latency_budget_ms
        self._factor = math.exp(-tick_budgets / TIME_CONSTANT_BUDGETS)
        self._min_size = self._size = max(min_size, self._increment)
        self._baseline_s = 0.0

    @property
    def size(self) -> int:
        return int(self._size)

    def record_tick(self, queueing_s: float, frame_count: int) -> None:
        """`frame_count` of its frames are in flight."""
        if frame_count <= self._min_size or queueing_s < self._baseline_s:
            self._baseline_s += (1 - self._factor) * (queueing_s - self._baseline_s)
        if queueing_s > BASELINE_FACTOR * self._baseline_s + self._max_added_s:
            self._size = max(self._factor * min(self._size, frame_count), self._min_size)
        else:
            self._size = min(self._size + self._increment, MAX_WINDOW_SIZE)


def create_main_window(configuration: Configuration) -> Window:
    """A budget of queueing fills every batch, so more frames would only have older hints."""
    return Window(configuration, 32, 1)


def create_recovery_window(configuration: Configuration) -> Window:
    """Live frames share the queues, once in each iteration."""
    return Window(configuration, 8, 1 / 8)
