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
CONGESTED_QUEUEING_TICKS = 1.2
"""From here on, queries are narrow. That saves CPU time, but more frames need a third iteration."""
MIN_CONGESTION_S, MAX_CONGESTION_S = 0.5, 16.0
MIN_LEAD_FRACTION, MAX_LEAD_FRACTION = 0.3, 0.9
"""Of the shortest one-way delay, by which a tick precedes a frame's end."""


class _Congestion:
    """Whether the queueing has recently reached a limit.

    The remedy removes the queue that caused it, so it outlasts that. The period is four times as
    long if the queue returns within `MAX_CONGESTION_S`.
    """

    def __init__(self) -> None:
        self._period_s, self._end_time = 0.0, -math.inf
        self.is_active = False

    def add_sample(self, now: float, *, is_exceeded: bool) -> None:
        if is_exceeded:
            if now >= self._end_time + MAX_CONGESTION_S:
                self._period_s = MIN_CONGESTION_S
            elif now >= self._end_time:
                self._period_s = min(4 * self._period_s, MAX_CONGESTION_S)
            self._end_time = now + self._period_s
        self.is_active = now < self._end_time


class Pacing:
    """Periods are in ticks, and sets of receivers are bitmaps."""

    def __init__(self, tick_period_s: float) -> None:
        self._max_lead_s = 0.0
        self._tick_period_s = tick_period_s
        self._queueing_s = self._sampled_at = 0.0
        self._skipping, self._narrowing = _Congestion(), _Congestion()
        self._samples_s = deque([0.0], SUSTAINED_SAMPLE_COUNT)
        self._groups: dict[tuple[int, int], int] = {}
        """The links that skip ticks, by period and phase."""
        self.slow = 0
        """The links whose path delay exceeds the reference by most of a tick."""
        self.critical = 0
        """The links that do not wait for a tick to get an urgent query."""
        self.urgent = 0
        """The links that do not wait for a tick to get a planned query."""

    @property
    def level(self) -> int:
        """How many ticks a link skips, unless its path delay exceeds the reference."""
        ratio = self._queueing_s / (MIN_QUEUEING_TICKS * self._tick_period_s)
        return max(int(ratio).bit_length(), int(self._skipping.is_active))

    @property
    def is_congested(self) -> bool:
        return self._narrowing.is_active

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
        ticks = min(self._samples_s) / self._tick_period_s
        self._skipping.add_sample(now, is_exceeded=ticks >= MIN_QUEUEING_TICKS)
        self._narrowing.add_sample(now, is_exceeded=ticks >= CONGESTED_QUEUEING_TICKS)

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
        is_ahead = ticks <= reference - 0.75
        periods = np.where(excess > 0, self.level - excess, np.maximum(self.level, is_ahead) + 1)
        periods = periods.clip(1, MAX_PERIOD).astype(np.int64)
        is_urgent = (excess > 0) & (periods == 1)
        self.slow, self.urgent = pack_ids(ids[excess > 0]), pack_ids(ids[is_urgent])
        self.critical = pack_ids(ids[~is_ahead]) if self.level <= 1 else 0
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
