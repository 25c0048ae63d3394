"""Congestion control: how many frames may be in flight, and how many of those in recovery. No I/O.

See journal/decisions/scheduling/old-frames.md.
"""

import math
from typing import NamedTuple

from spectrum_watch.configuration import Configuration

MAX_WINDOW_SIZE = 512
"""More frames would overflow the receivers' caches of measurements."""
GROWTH_SPEED = 3
"""In frames per frame period."""
SPARE_BUDGETS = 2
"""The window exceeds the frames in flight by no more than end in this time, and its minimum."""
IDLE_QUEUEING_BUDGETS, PEAK_BUDGETS = 0.25, 4
"""The fleet is idle below this queueing. Its peak decays with this time constant, counted in
completed frames: a fleet whose frames all await one slow receiver has no queue either."""
BASELINE_FACTOR = 1.25
BASELINE_BUDGETS = 2.5
"""The time constant with which the baseline falls."""


class Policy(NamedTuple):
    """Times are multiples of the latency budget."""

    min_size: int
    added_queueing_budgets: float
    shrink_budgets: float
    """The time constant with which it shrinks, and with which the baseline moves at `min_size`."""


MAIN_POLICY = Policy(32, 1, 2.5)
"""That much queueing fills every batch, so more frames would only have older hints."""
RECOVERY_POLICY = Policy(8, 0.025, 0.25)


class CompletionLimit:
    """While the fleet queues, no more frames are in flight than it has recently completed.

    Frames that await their key frames or a solver cause no queueing yet, so a `Window` alone
    overshoots. The limit reaches `MAX_WINDOW_SIZE` at real time, so it binds only an overload.
    """

    def __init__(self, configuration: Configuration) -> None:
        timing = configuration.timing
        frames_per_tick = timing.tick_period_ms / configuration.band.frame_period_ms
        self._decay = math.exp(-frames_per_tick / MAX_WINDOW_SIZE)
        self._idle_queueing_s = IDLE_QUEUEING_BUDGETS * timing.latency_budget_ms / 1000
        frame_budgets = configuration.band.frame_period_ms / timing.latency_budget_ms
        self._peak_decay = math.exp(-frame_budgets / PEAK_BUDGETS)
        self._completed_count = self._peak_queueing_s = 0.0

    def record_completion(self) -> None:
        self._completed_count += 1
        self._peak_queueing_s *= self._peak_decay

    def advance_tick(self, queueing_s: float) -> float:
        """Return the limit."""
        self._completed_count *= self._decay
        self._peak_queueing_s = max(self._peak_queueing_s, queueing_s)
        if self._peak_queueing_s <= self._idle_queueing_s:
            return MAX_WINDOW_SIZE
        return MAIN_POLICY.min_size + self._completed_count


class Window:
    """Shrinks while its frames make the median task queue for too long, and grows otherwise.

    Throttled receivers delay every task, however few there are. So the limit is relative to a
    *baseline*: the queueing at the minimum size, or any lower one since.
    """

    def __init__(self, configuration: Configuration, policy: Policy) -> None:
        timing = configuration.timing
        frames_per_tick = timing.tick_period_ms / configuration.band.frame_period_ms
        tick_budgets = timing.tick_period_ms / timing.latency_budget_ms
        self._max_added_s = policy.added_queueing_budgets * timing.latency_budget_ms / 1000
        self._increment = GROWTH_SPEED * frames_per_tick
        self._factor = math.exp(-tick_budgets / policy.shrink_budgets)
        self._baseline_weight = 1 - math.exp(-tick_budgets / BASELINE_BUDGETS)
        self._min_size = self._size = max(policy.min_size, self._increment)
        self._baseline_s = 0.0
        self._spare_count = (
            SPARE_BUDGETS * timing.latency_budget_ms / configuration.band.frame_period_ms
        )

    @property
    def size(self) -> int:
        return int(self._size)

    def limit_size(self, max_size: float) -> None:
        self._size = max(min(self._size, max_size), self._min_size)

    def record_tick(self, queueing_s: float, frame_count: int, *, may_shrink: bool = True) -> None:
        """`frame_count` of its frames are in flight."""
        if frame_count <= self._min_size:
            self._baseline_s += (1 - self._factor) * (queueing_s - self._baseline_s)
        elif queueing_s < self._baseline_s:
            self._baseline_s += self._baseline_weight * (queueing_s - self._baseline_s)
        if may_shrink and queueing_s > BASELINE_FACTOR * self._baseline_s + self._max_added_s:
            self._size = max(self._factor * min(self._size, frame_count), self._min_size)
        else:
            limit = min(frame_count + self._min_size + self._spare_count, MAX_WINDOW_SIZE)
            self._size = min(self._size + self._increment, limit)
