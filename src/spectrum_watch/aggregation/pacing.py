"""Decides which ticks send a request on each link.

A request costs a receiver a wake-up and two packets, whatever it carries. The last iteration waits
for the slowest links, so the faster ones skip ticks, and take turns so that their receivers do not
wake together. While receivers queue for CPU, the others skip too. They send in the same
ticks, so an iteration waits for one period, not for the latest of many phases.
"""

import math
from collections import defaultdict
from collections.abc import Mapping

REFERENCE_QUANTILE = 0.7
"""The next query is planned from a little more than this share of the answers."""
PROMPT_FACTOR = 1.3
"""A link is prompt if its round trip is at most this multiple of the reference."""
MIN_HEADROOM_TICKS = 1.25
"""A link this far ahead of the fleet's deadline skips a tick. The deadline includes skipped ticks,
so at a value of 1 or less the skipping links could sustain it themselves."""

MIN_QUEUEING_TICKS = 0.6
"""This much queueing adds a tick to the period, as does each doubling. Jitter stays below it."""
MAX_PERIOD = 5
RELEASE_TIME_S = 4.0


class LinkPacing:
    """An aggregator's periods, in ticks. Sets of receivers are bitmaps."""

    def __init__(self, tick_period_s: float) -> None:
        self._tick_period_s = tick_period_s
        self._slacks: dict[int, int] = {}
        """By how many whole ticks each link is faster than the reference. Negative if slower."""
        self.slow = 0
        """The receivers that are not prompt."""
        self._early = 0
        """The measured receivers with MIN_HEADROOM_TICKS."""
        self._groups: dict[int, defaultdict[tuple[int, int], int]] = {}
        """By the fleet's period: the receivers of each period and phase."""

    def set_round_trips(self, round_trips_s: Mapping[int, float], deadline_s: float) -> None:
        """`deadline_s` is the time within which nearly all of the fleet answers."""
        ordered_s = sorted(round_trips_s.values()) or [0.0]
        reference_s = ordered_s[int(REFERENCE_QUANTILE * len(ordered_s))]
        limit_s = PROMPT_FACTOR * reference_s
        slow = sum(1 << key for key, value_s in round_trips_s.items() if value_s > limit_s)
        limit_s = deadline_s - MIN_HEADROOM_TICKS * self._tick_period_s
        early = sum(1 << key for key, value_s in round_trips_s.items() if 0 < value_s <= limit_s)
        slacks = {
            key: round((reference_s - value_s) / self._tick_period_s)
            for key, value_s in round_trips_s.items()
        }
        if (slow, early, slacks) != (self.slow, self._early, self._slacks):
            self.slow, self._early, self._slacks, self._groups = slow, early, slacks, {}

    def get_period(self, receiver_id: int, fleet_period: int) -> int:
        slack = self._slacks.get(receiver_id, 0)
        if slack > 0:
            return min(fleet_period + 1, MAX_PERIOD)
        period = fleet_period + slack if self.slow >> receiver_id & 1 else fleet_period
        return max(period, 2 if self._early >> receiver_id & 1 else 1)

    def get_skipping(self, fleet_period: int, previous_tick: int, tick: int) -> int:
        """Return the receivers that get no request after `previous_tick` up to `tick`."""
        if fleet_period not in self._groups:
            groups = self._groups[fleet_period] = defaultdict(int)
            for index, (receiver_id, slack) in enumerate(sorted(self._slacks.items())):
                period = self.get_period(receiver_id, fleet_period)
                takes_turns = slack > 0 or period > fleet_period
                groups[period, index % period if takes_turns else 0] |= 1 << receiver_id
        skipping = 0
        for (period, phase), receivers in self._groups[fleet_period].items():
            if period > 1 and (tick - phase) // period == (previous_tick - phase) // period:
                skipping |= receivers
        return skipping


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
        """Whether a longer period is not available."""
        return self.period == MAX_PERIOD

    def add_sample(self, queueing_s: float, now: float) -> None:
        """Follow a rise at once and a fall slowly, since each longer period lowers the queue."""
        decayed_s = self._queueing_s * math.exp((self._sampled_at - now) / RELEASE_TIME_S)
        limit_s = (2 ** (MAX_PERIOD - 2) + 1) * self._min_queueing_s
        self._queueing_s, self._sampled_at = min(max(queueing_s, decayed_s), limit_s), now
