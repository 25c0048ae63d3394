"""Turns the receivers' measured delays into the fleet's round trip, suspects and pace. No I/O.

The *fleet's delay* is that of a quorum, or a multiple of the queueing if that is longer: a loaded
fleet's delays have a long tail, which says nothing about the receivers in it. A *round* is the
fleet's delay, and at least the latency budget. So few rounds pass while the fleet or a server is
overloaded or stalled. Frames that wait order no work, so the queues drain and rounds resume.
"""

import math
from collections import deque
from collections.abc import Iterable
from functools import reduce
from itertools import islice
from operator import or_
from statistics import median_low
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.protocol.bitmap_arrays import pack_flags
from spectrum_watch.protocol.bitmaps import encode_bitmap
from spectrum_watch.protocol.deadlines import (
    BACKLOG_ROUND_COUNT,
    EXTENDED,
    NORMAL,
    RECOVERY_ROUND_COUNT,
    WAITS,
)
from spectrum_watch.protocol.solving import Pace

ROUND_TRIP_QUANTILE = 0.99
POLL_COUNT = 8
"""The fleet's round trip is the median of this many estimates."""
QUEUEING_FACTOR = 4
"""The fleet's delay is at least this multiple of the median receiver's queueing."""


class LinkDelays(NamedTuple):
    """The arrays are by receiver id, and describe the assigned links."""

    samples_s: NDArray[np.float64]
    delays_s: NDArray[np.float64]
    overheads_s: NDArray[np.float64]
    """The aggregator's round trip and the wait for its tick, which the first two include."""
    server_delays_s: NDArray[np.float64]
    """How much of `delays_s` may be due to an aggregator that is slower than the others."""
    path_delay_s: float


class FleetDelays:
    def __init__(self, budget_s: float) -> None:
        self._budget_s = budget_s
        self._estimates_s = deque([0.0], POLL_COUNT)
        self.round_trip_s = 0.0
        """The time within which nearly all receivers that are not suspect answer a task."""
        self.suspects = dict.fromkeys(WAITS, 0)
        """The bitmap of the receivers that each wait ignores. Their timely answers still count."""
        self.unresponsive = 0
        """The receivers that have stopped answering, as opposed to answering slowly."""
        self._overload_s = 0.0
        """For how long the fleet's recent queueing may delay a healthy receiver."""
        self._fleet_delay_s = math.inf
        self._updated_at = 0.0
        self._round_count = self._counted_at = 0.0
        self._paced = deque([0], RECOVERY_ROUND_COUNT)
        """The receivers that kept pace at any time in each round, the latest first."""
        self._sending = deque([0], RECOVERY_ROUND_COUNT)

    @property
    def paced(self) -> int:
        """The receivers that recovery awaits."""
        return _join_bitmaps(self._paced)

    def update_delays(
        self, links: LinkDelays, is_enabled: NDArray[np.bool_], quorum: int, now: float
    ) -> None:
        """Only the `is_enabled` receivers, of which there is at least one, set the pace."""
        self._update_queueing(links, is_enabled, now)
        delays_s = links.delays_s[is_enabled]
        index = min(quorum, len(delays_s)) - 1
        self._fleet_delay_s = max(np.partition(delays_s, index).item(index), self._overload_s)
        own_delays_s = links.delays_s - links.server_delays_s
        flags = {
            wait: own_delays_s > max(wait.suspect_budgets * self._budget_s, 2 * self._fleet_delay_s)
            for wait in WAITS
        }
        self.suspects = {wait: pack_flags(item) for wait, item in flags.items()}
        ordered_s = np.sort(links.samples_s[is_enabled & ~flags[NORMAL]])
        self._estimates_s.append(ordered_s.item(int(ROUND_TRIP_QUANTILE * len(ordered_s))))
        self.round_trip_s = median_low(self._estimates_s)

    def record_empty_fleet(self, *, has_aggregator: bool) -> None:
        """Rounds go on while aggregators answer and have no receiver, so that an outage closes."""
        self._fleet_delay_s = 0.0 if has_aggregator else math.inf
        self._overload_s = 0.0

    def _update_queueing(
        self, links: LinkDelays, is_enabled: NDArray[np.bool_], now: float
    ) -> None:
        """Silent receivers add nothing, so that an outage does not look like an overload."""
        budget_s = self._budget_s
        silences_s = links.delays_s - links.server_delays_s - 2 * links.samples_s
        excess_s = links.samples_s - links.overheads_s - links.path_delay_s
        median_s = _find_median(excess_s[is_enabled & (silences_s <= budget_s)])
        self._overload_s = max(
            QUEUEING_FACTOR * median_s,
            self._overload_s * math.exp((self._updated_at - now) / budget_s),
        )
        is_unresponsive = silences_s > max(budget_s, 2 * self._overload_s)
        self.unresponsive, self._updated_at = pack_flags(is_unresponsive), now

    def update_pace(self, connected: int, sending: int, now: float) -> Pace:
        """Call at each poll, after `update_delays`. A radio is judged only while `connected`."""
        round_s, previous_count = max(self._fleet_delay_s, self._budget_s), self._round_count
        self._round_count += min((now - self._counted_at) / round_s, 1)
        self._counted_at = now
        if int(self._round_count) > int(previous_count):
            self._paced.appendleft(0)
            self._sending.appendleft(0)
        self._paced[0] |= connected & ~self.suspects[EXTENDED]
        self._sending[0] |= sending | ~connected
        backlog, recovery = _join_bitmaps(islice(self._paced, BACKLOG_ROUND_COUNT)), self.paced
        bitmaps = backlog, recovery, recovery & _join_bitmaps(self._sending)
        return Pace(self._round_count, *map(encode_bitmap, bitmaps))


def _find_median(values: NDArray[np.float64]) -> float:
    index = (len(values) - 1) // 2
    return float(np.partition(values, index)[index]) if len(values) else 0.0


def _join_bitmaps(bitmaps: Iterable[int]) -> int:
    return reduce(or_, bitmaps)
