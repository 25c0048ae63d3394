"""Decides when each link gets a request. No I/O.

A request costs a receiver a wake-up and two packets, whatever it carries. The last iteration waits
for the slowest links, so those get a planned query at once. While answers queue, the others skip
ticks. The faster ones take turns, so that their receivers do not wake together.
"""

import math
from collections import deque

import numpy as np

from spectrum_watch.protocol.bitmap_arrays import pack_ids
from spectrum_watch.recovery.kernels.algebra import Floats, Integers

REFERENCE_QUANTILE, SLOWEST_QUANTILE = 0.7, 0.97
"""Of the path delays: the first has most of the answers from which a query is planned."""
MIN_QUEUEING_TICKS = 0.6
"""This much queueing raises the level, as does each doubling. A level adds up to a tick to each
iteration, and jitter and the answers' size alone give 0.4 ticks."""
SUSTAINED_SAMPLE_COUNT = 3
MAX_PERIOD = 5
RELEASE_TIME_S = 0.4
MAX_UNPACED_RECEIVER_COUNT = 500
"""Level 0 nearly doubles the requests. It saved 14 ms with 400 receivers on one machine, and cost
20 to 50 ms with 800 (journal/decisions/scheduling/request-timing.md). Trying it whenever no answer
queues cost more than it saved (journal/decisions/scheduling/pipelining.md)."""
CONGESTED_QUEUEING_TICKS = 1.2
"""From here on, queries are narrow. That saves CPU time, but more frames need a third iteration."""
MIN_CONGESTION_S, MAX_CONGESTION_S = 0.5, 16.0
"""Narrow queries remove the queue that caused them, so they outlast it. That period is four times
as long if the queue returns within `MAX_CONGESTION_S`."""
MIN_LEAD_FRACTION, MAX_LEAD_FRACTION = 0.3, 0.9
"""Of the shortest one-way delay, by which a tick precedes a frame's end."""


class Pacing:
    """Periods are in ticks, and sets of receivers are bitmaps."""

    def __init__(self, tick_period_s: float, receiver_count: int) -> None:
        self._min_level = int(receiver_count > MAX_UNPACED_RECEIVER_COUNT)
        self._max_lead_s = 0.0
        self._tick_period_s = tick_period_s
        self._queueing_s = self._sampled_at = self._congestion_s = 0.0
        self._congested_until = -math.inf
        self._samples_s = deque([0.0], SUSTAINED_SAMPLE_COUNT)
        self._groups: dict[tuple[int, int], int] = {}
        """The links that skip ticks, by period and phase."""
        self.slow = 0
        """The links whose path delay exceeds the reference by most of a tick."""
        self.urgent = self.critical = 0
        """The links that await no tick to get a planned query, and an `Order.is_urgent` one."""

    @property
    def level(self) -> int:
        """How many ticks a link skips, unless its path delay exceeds the reference."""
        ratio = self._queueing_s / (MIN_QUEUEING_TICKS * self._tick_period_s)
        return max(int(ratio).bit_length(), self._min_level)

    @property
    def is_congested(self) -> bool:
        return self._sampled_at < self._congested_until

    def get_lead_s(self, phase: float) -> float:
        """`phase`, from 0 to 1, spreads the aggregators' ticks."""
        fraction = MIN_LEAD_FRACTION + phase * (MAX_LEAD_FRACTION - MIN_LEAD_FRACTION)
        return fraction * self._max_lead_s

    def add_queueing_sample(self, queueing_s: float, now: float) -> None:
        """Follow a rise soon and a fall slowly, since each longer period lowers the queue."""
        self._samples_s.append(queueing_s)
        decayed_s = self._queueing_s * math.exp((self._sampled_at - now) / RELEASE_TIME_S)
        limit_s = (2 ** (MAX_PERIOD - 2) + 1) * MIN_QUEUEING_TICKS * self._tick_period_s
        self._queueing_s, self._sampled_at = min(max(min(self._samples_s), decayed_s), limit_s), now
        if min(self._samples_s) >= CONGESTED_QUEUEING_TICKS * self._tick_period_s:
            if now >= self._congested_until + MAX_CONGESTION_S:
                self._congestion_s = MIN_CONGESTION_S
            elif now >= self._congested_until:
                self._congestion_s = min(4 * self._congestion_s, MAX_CONGESTION_S)
            self._congested_until = now + self._congestion_s

    def assign_periods(self, ids: Integers, path_delays_s: Floats, awaited_s: Floats) -> Floats:
        """Return for how long each link of `ids` may delay a task.

        `awaited_s` has the path delays of the measured links that frames wait for, in order.
        """
        ordered = awaited_s / self._tick_period_s if len(awaited_s) else np.zeros(1)
        self._max_lead_s = min(ordered.item(0) / 2, 1) * self._tick_period_s
        reference = ordered[int(REFERENCE_QUANTILE * len(ordered))]
        slowest = ordered[int(SLOWEST_QUANTILE * len(ordered))]
        ticks = np.where(path_delays_s < math.inf, path_delays_s / self._tick_period_s, slowest)
        excess = np.floor(np.maximum(ticks - reference, 0) + 0.25)
        is_fast = ticks <= slowest - 0.75
        periods = np.where(excess > 0, self.level - excess, self.level + 1)
        periods = periods.clip(1, MAX_PERIOD).astype(np.int64)
        is_urgent = (excess > 0) & (periods == 1)
        self.slow, self.urgent = pack_ids(ids[excess > 0]), pack_ids(ids[is_urgent])
        self.critical = pack_ids(ids[ticks > reference - 0.75]) if self.level <= 1 else 0
        keys = periods * MAX_PERIOD + np.arange(len(ids)) % periods * is_fast
        self._groups = {
            divmod(key, MAX_PERIOD): pack_ids(ids[keys == key])
            for key in set(keys[periods > 1].tolist())
        }
        waits_s: Floats = periods * ~is_urgent * self._tick_period_s
        return waits_s

    def get_skipping(self, previous_tick: int, tick: int) -> int:
        """Return the receivers that get no request after `previous_tick` up to `tick`."""
        skipping = 0
        for (period, phase), receivers in self._groups.items():
            if (tick - phase) // period == (previous_tick - phase) // period:
                skipping |= receivers
        return skipping
