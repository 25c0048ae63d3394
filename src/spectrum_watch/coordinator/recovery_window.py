"""Congestion control for recovery: how many frames may be in flight behind the live ones. No I/O.

The signal is the live frames' latency, so it covers every shared resource: the receivers, their
links, the aggregators and the coordinator. See journal/unrecovered-frames.md.
"""

from spectrum_watch.configuration import Configuration

MIN_SIZE, INITIAL_SIZE, MAX_SIZE = 8, 32, 128
DECREASE_FACTOR = 0.9
DELAYED_BUDGET_FRACTION = 0.85
"""A live frame is delayed if it leaves for the log after this share of its budget."""


class RecoveryWindow:
    """Additive increase for each timely live frame, multiplicative decrease for a delayed one."""

    def __init__(self, configuration: Configuration) -> None:
        self._size: float = INITIAL_SIZE
        self._limit_s = DELAYED_BUDGET_FRACTION * configuration.timing.latency_budget_ms / 1000
        self._log_capacity = configuration.measurement_log_frames

    def get_size(self, unclosed_frame_count: int) -> int:
        """Eviction loses frames, so a measurement log that is half full opens the whole window."""
        urgency = min(2 * unclosed_frame_count / self._log_capacity, 1)
        return int(max(self._size, urgency * MAX_SIZE))

    def note_live_frame(self, latency_s: float, recovery_count: int) -> None:
        """`recovery_count` is the number of recovery jobs in flight."""
        if not recovery_count:
            return
        if latency_s > self._limit_s:
            self._size = max(DECREASE_FACTOR * self._size, MIN_SIZE)
        elif 2 * recovery_count >= self._size:  # An unused window proves no capacity.
            self._size = min(self._size + 1, MAX_SIZE)
