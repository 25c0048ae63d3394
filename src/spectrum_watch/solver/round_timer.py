"""Times a wait for receivers without the time that tasks and sums spend at servers. No I/O.

An aggregator's `Sums` echo the send time of the latest `Orders` that it has read. So a time is
*confirmed* once every aggregator has echoed it or a later one: each has then opened all earlier
tasks, and this solver has read everything that each had reported before.
"""

import math
from dataclasses import dataclass


@dataclass(slots=True)
class RoundTimer:
    """Counts rounds once `awaited_time` is confirmed, and expires when their end is confirmed."""

    round_count: int
    awaited_time: float
    """The time whose confirmation the timer awaits, or infinity while it counts rounds."""
    end_round: float | None = None

    def check_expiry(self, current_round: float, confirmed_time: float, now: float) -> bool:
        if self.end_round is None:
            if confirmed_time >= self.awaited_time:
                self.end_round, self.awaited_time = current_round + self.round_count, math.inf
            return False
        if current_round >= self.end_round:
            self.awaited_time = min(self.awaited_time, now)
        return confirmed_time >= self.awaited_time

    def is_due(self, current_round: float, confirmed_time: float) -> bool:
        """Return whether `check_expiry` would change the timer, or return True."""
        if self.end_round is not None and self.awaited_time == math.inf:
            return current_round >= self.end_round
        return confirmed_time >= self.awaited_time
