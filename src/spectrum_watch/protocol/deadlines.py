"""How long an iteration with a quorum awaits the other receivers. See docs/scheduling.md.

Times are multiples of the latency budget B and of the fleet's round trip R, so every deadline
scales with a fleet that is slow as a whole. A deadline excludes only as many receivers as the
solver's budgets afford. Any other wait counts *rounds* of the other receivers' answers
(`coordinator/delays.py`).
"""

import math
from typing import NamedTuple

OLD_AGE_BUDGETS = 4
"""A frame that is this late has no latency to protect."""
LIVE_ROUND_COUNT, BACKLOG_ROUND_COUNT, RECOVERY_ROUND_COUNT = 2, 4, 12
"""By how many rounds a receiver may trail a quorum. Live frames queue behind a backlog, but not
behind recovery, where a full window hides the wait at twice real time."""


class Wait(NamedTuple):
    frame_budgets: float
    """The deadline is at least this many B after the frame's end,"""
    round_trips: float
    """and this many R after the query."""
    suspect_budgets: float
    """A receiver is not awaited if its delay exceeds both this many B and twice the fleet's."""

    def get_deadline(
        self, budget_s: float, round_trip_s: float, ended_at: float, asked_at: float
    ) -> float:
        return max(
            ended_at + self.frame_budgets * budget_s, asked_at + self.round_trips * round_trip_s
        )


SHORT = Wait(0.4, 1, 0.5)
"""If few receivers are missing. On fast links, it lets nearly every map have all of them."""
NORMAL = Wait(0.7, 1.5, 0.5)
"""The rest of the budget is for the commit and the delivery."""
EXTENDED = Wait(math.inf, 0, 1)
"""If excluding anyone is too costly, or gains nothing. It has no deadline."""
WAITS = SHORT, NORMAL, EXTENDED


def is_old_frame(age_s: float, budget_s: float) -> bool:
    return age_s > OLD_AGE_BUDGETS * budget_s
