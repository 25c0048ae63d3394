"""Decides how long each link's tasks may wait in order to share a request.

A request costs a receiver a wake-up and two packets, whatever it carries. A link that is faster
than most can skip ticks without delaying any frame. When receivers queue for CPU, all links skip
more, the fastest first.
"""

from collections.abc import Mapping

REFERENCE_QUANTILE = 0.7
"""The next query is planned from a little more than this share of the answers."""
PROMPT_FACTOR = 1.3
"""A link is prompt if its round trip is at most this multiple of the reference."""

SAMPLE_WEIGHT = 1 / 8
QUEUEING_GAIN = 3.0
ALLOWANCE_DECAY = 1 / 200
"""Per tick. Following the queue down as fast as up would make it oscillate."""
IDLE_QUEUEING_TICKS = 0.5
"""The median answer is this late without congestion, through jitter and the aggregator's steps."""


class Pacing:
    def __init__(self, tick_period_s: float, max_hold_s: float) -> None:
        self._idle_queueing_s = IDLE_QUEUEING_TICKS * tick_period_s
        self._max_hold_s = max_hold_s
        self._reference_s = self._queueing_s = self._allowance_s = 0.0
        self.queueing_samples_s: list[float] = []
        """By how much each answer since the last tick exceeded its link's shortest round trip."""
        self.tardy: set[int] = set()
        """The receivers that are not prompt."""

    def set_round_trips(self, round_trips_s: Mapping[int, float]) -> None:
        ordered_s = sorted(round_trips_s.values()) or [0.0]
        self._reference_s = ordered_s[int(REFERENCE_QUANTILE * len(ordered_s))]
        limit_s = PROMPT_FACTOR * self._reference_s
        self.tardy = {key for key, value_s in round_trips_s.items() if value_s > limit_s}

    def start_tick(self) -> None:
        if samples_s := self.queueing_samples_s:
            samples_s.sort()
            self._queueing_s += SAMPLE_WEIGHT * (samples_s[len(samples_s) // 2] - self._queueing_s)
            needed_s = QUEUEING_GAIN * (self._queueing_s - self._idle_queueing_s)
            self._allowance_s = max(needed_s, (1 - ALLOWANCE_DECAY) * self._allowance_s)
            samples_s.clear()

    def get_hold_s(self, round_trip_s: float) -> float:
        """Return the least time between two requests on a link. 0 is an unmeasured round trip."""
        hold_s = self._allowance_s + (round_trip_s and self._reference_s - round_trip_s)
        return hold_s if hold_s < self._max_hold_s else self._max_hold_s
