"""Congestion control for recovery: how many frames may be in flight behind the live ones. No I/O.

The signal is the live frames' latency, so it covers every shared resource: the receivers, their
links, the aggregators and the coordinator. See journal/decisions/scheduling/unrecovered-frames.md.
"""

import math

from spectrum_watch.configuration import Configuration

MIN_SIZE, INITIAL_SIZE, MAX_SIZE = 8, 32, 192
DECREASE_FACTOR = 0.9
DELAYED_BUDGET_FRACTION = 0.85
BASELINE_FACTOR = 1.25
"""Recovery has delayed a live frame that takes over that share of its budget, and over this
multiple of the baseline: the highest latency at the minimum window, which has other causes."""
BASELINE_LIFETIME_S = 30.0
PROBE_DURATION_S = 0.5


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
