"""Turns the receivers' measured delays into the fleet's round trip and its suspects. No I/O."""

from collections import deque
from statistics import median_low

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.protocol.bitmap_arrays import pack_flags
from spectrum_watch.protocol.deadlines import NORMAL, WAITS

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

    def update_delays(
        self,
        samples_s: NDArray[np.float64],
        delays_s: NDArray[np.float64],
        is_enabled: NDArray[np.bool_],
        quorum: int,
    ) -> None:
        """The arrays are by receiver id. Only the `is_enabled` ones set the pace."""
        if not (count := min(quorum, int(np.count_nonzero(is_enabled)))):
            return
        quorum_delay_s = np.partition(delays_s[is_enabled], count - 1)[count - 1]
        flags = {
            wait: delays_s > max(wait.suspect_budgets * self._budget_s, 2 * quorum_delay_s)
            for wait in WAITS
        }
        self.suspects = {wait: pack_flags(item) for wait, item in flags.items()}
        ordered_s = np.sort(samples_s[is_enabled & ~flags[NORMAL]])
        self._estimates_s.append(ordered_s.item(int(ROUND_TRIP_QUANTILE * len(ordered_s))))
        self.round_trip_s = median_low(self._estimates_s)
