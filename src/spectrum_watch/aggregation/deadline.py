"""Deadlines, from the latency budget and the receivers' measured round trips."""

import numpy as np

from spectrum_watch.protocol.bitmaps import decode_bitmap
from spectrum_watch.protocol.records import compute_quorum

TARGET_FRACTION = 0.45
"""Until this share of its budget is spent, a frame waits for every receiver that is not lagging."""
LIMIT_FRACTION = 0.7
"""The same for a frame whose result depends on the missing receivers. The rest of the budget is
for the commit and the delivery."""

DEADLINE_QUANTILE = 0.98

BULK_AGE_BUDGETS = 4


def is_bulk_frame(age_s: float, latency_budget_s: float) -> bool:
    """Return whether a frame is so late that throughput matters more than its own latency."""
    return age_s > BULK_AGE_BUDGETS * latency_budget_s


class Deadlines:
    def __init__(self, latency_budget_s: float) -> None:
        self._budget_s = latency_budget_s
        self.iteration_s = 0.0
        """The round trip within which nearly all receivers that are not `slow` typically answer."""
        self.slow = 0
        """Receivers too slow for two iterations in the budget, and much slower than a quorum."""
        self.unhealthy = 0
        """Those of `slow` whose one round trip exceeds the budget."""

    @property
    def lead_s(self) -> float:
        """How long before its end a frame opens, so that its first query is there in time."""
        return min(self.iteration_s / 2, self._budget_s / 4)

    def set_round_trips(self, round_trips_ms: dict[int, int]) -> None:
        if not round_trips_ms:
            return
        ids = np.fromiter(round_trips_ms, np.int64)
        values_s = np.fromiter(round_trips_ms.values(), np.float64) / 1000
        ordered_s = np.sort(values_s)
        limit_s = max(self._budget_s / 2, 2 * ordered_s[compute_quorum(len(ids)) - 1])
        timely_count = np.count_nonzero(ordered_s <= limit_s)
        self.iteration_s = float(ordered_s[int(DEADLINE_QUANTILE * timely_count)])
        by_id_s = np.zeros(ids.max() + 1)
        by_id_s[ids] = values_s
        self.slow, self.unhealthy = (
            decode_bitmap(np.packbits(by_id_s > threshold_s, bitorder="little").tobytes())
            for threshold_s in (limit_s, max(limit_s, self._budget_s))
        )

    def get_target_time(self, budget_start: float, asked_at: float) -> float:
        """Return when a last iteration ends if excluding the missing receivers is cheap."""
        return max(budget_start + TARGET_FRACTION * self._budget_s, asked_at + self.iteration_s)

    def get_limit_time(self, budget_start: float, asked_at: float, quorum_at: float) -> float:
        """Return when it ends in any case. It scales with a fleet that is slow as a whole."""
        overdue_time = self.get_overdue_time(asked_at, quorum_at)
        return max(budget_start + LIMIT_FRACTION * self._budget_s, overdue_time)

    def get_overdue_time(self, asked_at: float, quorum_at: float) -> float:
        """Return from when a missing answer is slower than the fleet's."""
        return asked_at + 1.5 * max(self.iteration_s, quorum_at - asked_at)

    def get_extended_time(self, asked_at: float) -> float:
        """Return when a healthy receiver has answered, even after a retransmission timeout."""
        return asked_at + 2 * (self._budget_s + self.iteration_s)

    def get_backlog_time(self, asked_at: float, quorum_at: float) -> float:
        """Return when a frame without a budget stops waiting for receivers that are not lagging."""
        return asked_at + max(self._budget_s, 2 * self.iteration_s, 2 * (quorum_at - asked_at))
