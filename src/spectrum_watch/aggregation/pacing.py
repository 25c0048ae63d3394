"""Decides which ticks send a request on each link.

A request costs a receiver a wake-up and two packets, whatever it carries. A link that is faster
than most can skip ticks without delaying any frame. While receivers queue for CPU, the others skip
too. Links with the same period send in the same ticks, so an iteration waits for one period, not
for the latest of many phases.
"""

import math
from collections.abc import Mapping

REFERENCE_QUANTILE = 0.7
"""The next query is planned from a little more than this share of the answers."""
PROMPT_FACTOR = 1.3
"""A link is prompt if its round trip is at most this multiple of the reference."""

MIN_QUEUEING_TICKS = 0.6
"""This much queueing adds a tick to the period, as does each doubling. Jitter stays below it."""
MAX_PERIOD = 5
RELEASE_TIME_S = 1.5


class LinkPacing:
    """An aggregator's periods, in ticks."""

    def __init__(self, tick_period_s: float) -> None:
        self._tick_period_s = tick_period_s
        self._slacks: dict[int, int] = {}
        """By how many whole ticks each link is faster than the reference. Negative if slower."""
        self.tardy: set[int] = set()
        """The receivers that are not prompt."""

    def set_round_trips(self, round_trips_s: Mapping[int, float]) -> None:
        ordered_s = sorted(round_trips_s.values()) or [0.0]
        reference_s = ordered_s[int(REFERENCE_QUANTILE * len(ordered_s))]
        limit_s = PROMPT_FACTOR * reference_s
        self.tardy = {key for key, value_s in round_trips_s.items() if value_s > limit_s}
        self._slacks = {
            key: round((reference_s - value_s) / self._tick_period_s)
            for key, value_s in round_trips_s.items()
        }

    def get_period(self, receiver_id: int, fleet_period: int) -> int:
        slack = self._slacks.get(receiver_id, 0)
        if slack > 0:
            return max(fleet_period, 2)
        return max(fleet_period + slack, 1) if receiver_id in self.tardy else fleet_period

    def is_due(self, receiver_id: int, fleet_period: int, sent_tick: int, tick: int) -> bool:
        """A link with slack sends a tick later, so that its receiver wakes between the others."""
        period = self.get_period(receiver_id, fleet_period)
        phase = self._slacks.get(receiver_id, 0) > 0
        return period == 1 or (tick - phase) // period != (sent_tick - phase) // period


class FleetPacing:
    """The period for a link of the usual round trip, from how long answers queue."""

    def __init__(self, tick_period_s: float) -> None:
        self._min_queueing_s = MIN_QUEUEING_TICKS * tick_period_s
        self._queueing_s = self._sampled_at = 0.0

    @property
    def period(self) -> int:
        return 1 + int(self._queueing_s / self._min_queueing_s).bit_length()

    @property
    def is_congested(self) -> bool:
        """Whether a longer period can save little more."""
        return self.period >= MAX_PERIOD - 1

    def add_sample(self, queueing_s: float, now: float) -> None:
        """Follow a rise at once and a fall slowly, since each longer period lowers the queue."""
        decayed_s = self._queueing_s * math.exp((self._sampled_at - now) / RELEASE_TIME_S)
        limit_s = (2 ** (MAX_PERIOD - 1) - 1) * self._min_queueing_s
        self._queueing_s, self._sampled_at = min(max(queueing_s, decayed_s), limit_s), now
