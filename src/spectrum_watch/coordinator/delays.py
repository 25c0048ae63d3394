"""Turns the receivers' measured delays into the fleet's round trip, suspects and pace. No I/O.

A *round* is the time in which a quorum answers, and at least the latency budget. So few rounds pass
while the fleet, its aggregators or this process are stalled, however long that lasts.
"""

import math
from collections import deque
from collections.abc import Iterable
from functools import reduce
from itertools import islice
from operator import or_
from statistics import median_low

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.protocol.bitmap_arrays import pack_flags
from spectrum_watch.protocol.bitmaps import encode_bitmap
from spectrum_watch.protocol.deadlines import (
    BACKLOG_ROUND_COUNT,
    NORMAL,
    OLD_AGE_BUDGETS,
    RECOVERY_ROUND_COUNT,
    WAITS,
)
from spectrum_watch.protocol.solving import Pace

ROUND_TRIP_QUANTILE = 0.99
POLL_COUNT = 8
"""The fleet's round trip is the median of this many estimates."""


class FleetDelays:
    def __init__(self, budget_s: float) -> None:
        self._budget_s = budget_s
        self._estimates_s = deque([0.0], POLL_COUNT)
        self.round_trip_s = 0.0
        """The time within which nearly all receivers that are not suspect answer a task."""
        self.suspects = dict.fromkeys(WAITS, 0)
        """The bitmap of the receivers that each wait ignores. Their timely answers still count."""
        self._quorum_delay_s = math.inf
        self._trailing = 0
        self._round_count = self._counted_at = 0.0
        self._paced = deque([0], RECOVERY_ROUND_COUNT)
        """The receivers that kept pace at any time in each round, the latest first."""
        self._sending = deque([0], RECOVERY_ROUND_COUNT)

    @property
    def paced(self) -> int:
        """The receivers that recovery awaits."""
        return _join_bitmaps(self._paced)

    def update_delays(
        self,
        samples_s: NDArray[np.float64],
        delays_s: NDArray[np.float64],
        is_enabled: NDArray[np.bool_],
        quorum: int,
        *,
        has_aggregator: bool,
    ) -> None:
        """The arrays are by receiver id. Only the `is_enabled` ones set the pace.

        If the aggregators answer and have none of those, rounds go on, so that an outage closes.
        """
        if not (count := min(quorum, int(np.count_nonzero(is_enabled)))):
            self._quorum_delay_s = 0.0 if has_aggregator else math.inf
            return
        quorum_delay_s = np.partition(delays_s[is_enabled], count - 1).item(count - 1)
        limit_s = max(OLD_AGE_BUDGETS * self._budget_s, 2 * quorum_delay_s)
        self._quorum_delay_s, self._trailing = quorum_delay_s, pack_flags(delays_s > limit_s)
        flags = {
            wait: delays_s > max(wait.suspect_budgets * self._budget_s, 2 * quorum_delay_s)
            for wait in WAITS
        }
        self.suspects = {wait: pack_flags(item) for wait, item in flags.items()}
        ordered_s = np.sort(samples_s[is_enabled & ~flags[NORMAL]])
        self._estimates_s.append(ordered_s.item(int(ROUND_TRIP_QUANTILE * len(ordered_s))))
        self.round_trip_s = median_low(self._estimates_s)

    def update_pace(self, connected: int, sending: int, now: float) -> Pace:
        """Call at each poll, after `update_delays`. A radio is judged only while `connected`."""
        round_s, previous_count = max(self._quorum_delay_s, self._budget_s), self._round_count
        self._round_count += min((now - self._counted_at) / round_s, 1)
        self._counted_at = now
        if int(self._round_count) > int(previous_count):
            self._paced.appendleft(0)
            self._sending.appendleft(0)
        self._paced[0] |= connected & ~self._trailing
        self._sending[0] |= sending | ~connected
        backlog, recovery = _join_bitmaps(islice(self._paced, BACKLOG_ROUND_COUNT)), self.paced
        bitmaps = backlog, recovery, recovery & _join_bitmaps(self._sending)
        return Pace(self._round_count, *map(encode_bitmap, bitmaps))


def _join_bitmaps(bitmaps: Iterable[int]) -> int:
    return reduce(or_, bitmaps)
