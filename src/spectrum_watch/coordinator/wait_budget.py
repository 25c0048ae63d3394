"""Bounds the time that a backlog or a recovery waits for a minority of the receivers. No I/O."""

from spectrum_watch.configuration import Configuration

MIN_SPEED = 3
"""Waiting never holds live and recovered frames together under this multiple of real time."""
CAPACITY_LINK_TIMEOUTS = 2


class WaitBudget:
    """A token bucket that finished frames fill, and that waiting after a quorum drains.

    All receivers share it, so the bound also holds if they are slow in turns.
    """

    def __init__(self, configuration: Configuration) -> None:
        self._capacity_s = CAPACITY_LINK_TIMEOUTS * configuration.timing.link_timeout_ms / 1000
        self._tick_period_s = configuration.timing.tick_period_ms / 1000
        self._frame_credit_s = configuration.band.frame_period_ms / 1000 / MIN_SPEED
        self.remaining_s = self._capacity_s
        self.stragglers = 0
        """The receivers that outlasted `remaining_s`. The budget is kept for the others."""

    def charge_tick(self) -> None:
        self.remaining_s = max(self.remaining_s - self._tick_period_s, 0)

    def note_map(self, contributors: int) -> None:
        self.remaining_s = min(self.remaining_s + self._frame_credit_s, self._capacity_s)
        self.stragglers &= ~contributors
