"""Congestion control: how many frames may be in flight, and how many of those in recovery. No I/O.

See journal/decisions/scheduling/stable-overload.md and unrecovered-frames.md.
"""

import math

from spectrum_watch.configuration import Configuration

MIN_WINDOW_SIZE, MAX_WINDOW_SIZE = 32, 512
"""More frames would overflow the receivers' caches of measurements."""
GROWTH_SPEED = 3
"""In frames per frame period."""
SHRINK_BUDGETS = 2.5
"""The time constant with which the window shrinks, in latency budgets."""

MIN_SIZE, INITIAL_SIZE, MAX_SIZE = 8, 32, 192
"""Of the part for recovery."""
DECREASE_FACTOR = 0.9
DELAYED_BUDGET_FRACTION = 0.85
BASELINE_FACTOR = 1.25
"""Recovery has delayed a live frame that takes over that share of its budget, and over this
multiple of the baseline: the highest latency at the minimum window, which has other causes."""
BASELINE_LIFETIME_S = 30.0
PROBE_DURATION_S = 0.5


class Window:
    """Shrinks while the median task queues for longer than the latency budget, and grows otherwise.

    That much queueing fills every batch, so more frames would only have older hints.
    """

    def __init__(self, configuration: Configuration) -> None:
        timing = configuration.timing
        frames_per_tick = timing.tick_period_ms / configuration.band.frame_period_ms
        self._budget_s = timing.latency_budget_ms / 1000
        self._increment = GROWTH_SPEED * frames_per_tick
        self._factor = math.exp(-timing.tick_period_ms / timing.latency_budget_ms / SHRINK_BUDGETS)
        self._min_size = self._size = max(MIN_WINDOW_SIZE, self._increment)

    @property
    def size(self) -> int:
        return int(self._size)

    def record_tick(self, queueing_s: float, frame_count: int) -> None:
        """`frame_count` frames are in flight."""
        if queueing_s > self._budget_s:
            self._size = max(self._factor * min(self._size, frame_count), self._min_size)
        else:
            self._size = min(self._size + self._increment, MAX_WINDOW_SIZE)


class RecoveryWindow:
    """Additive increase for each timely live frame, multiplicative decrease for a delayed one."""

    def __init__(self, configuration: Configuration) -> None:
        self._size: float = INITIAL_SIZE
        self._limit_s = DELAYED_BUDGET_FRACTION * configuration.timing.latency_budget_ms / 1000
        self._log_capacity = configuration.measurement_log_frames
        self._baseline_s = 0.0
        self._baseline_expiry_time = -math.inf
        self._probe_start_time: float | None = None
        """While the baseline is measured: when the window drained to its minimum, or infinity."""

    def get_size(self, unrecovered_count: int) -> int:
        """A full measurement log acknowledges nothing, so a half-full one opens the window."""
        urgency = min(2 * unrecovered_count / self._log_capacity, 1)
        return int(max(self._size, urgency * MAX_SIZE))

    def record_backlog(self) -> None:
        """Live frames have fallen behind, so their latency was no baseline."""
        self._size, self._baseline_s = MIN_SIZE, 0.0
        self._baseline_expiry_time, self._probe_start_time = -math.inf, None

    def record_live_frame(self, latency_s: float, recovery_count: int, now: float) -> None:
        """`recovery_count` is the number of recovery jobs in the window."""
        if not recovery_count:
            return
        if self._probe_start_time is not None:
            if recovery_count <= MIN_SIZE:
                self._probe_start_time = min(self._probe_start_time, now)
            if (elapsed_s := now - latency_s - self._probe_start_time) > PROBE_DURATION_S:
                self._baseline_expiry_time, self._probe_start_time = now + BASELINE_LIFETIME_S, None
            elif elapsed_s > 0:
                self._baseline_s = max(self._baseline_s, latency_s)
        elif latency_s > self._limit_s and now >= self._baseline_expiry_time:
            self._size, self._baseline_s, self._probe_start_time = MIN_SIZE, 0.0, math.inf
        elif latency_s > max(self._limit_s, BASELINE_FACTOR * self._baseline_s):
            self._size = max(DECREASE_FACTOR * self._size, MIN_SIZE)
        else:
            self.increase_size(recovery_count)

    def increase_size(self, recovery_count: int) -> None:
        if 2 * recovery_count >= self._size:  # An unused window proves no capacity.
            self._size = min(self._size + 1, MAX_SIZE)
