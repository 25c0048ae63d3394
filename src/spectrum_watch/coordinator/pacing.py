"""Limits the ticks in flight to what the network holds, so that overload makes ticks larger.

A tick costs each receiver a wake-up whatever it carries. If receivers are slow because their CPUs
are busy, more ticks make them slower still, while one larger tick catches up. If they are slow
because they are far away, ticks must overlap. The fastest answer tells the two apart.
"""

import math
from collections import deque
from dataclasses import dataclass

ANSWERED_SHARE = 0.98
"""A tick leaves the window when this share of the expected receivers has replied."""

MIN_WINDOW = 2
"""With one tick in flight, the cores would idle while the slowest of them finishes."""

SAMPLE_COUNT = 256


@dataclass(slots=True)
class _TickInFlight:
    sent_at: float
    silent: int
    allowed_silent_count: int


class TickWindow:
    def __init__(self, tick_period_s: float, timeout_s: float) -> None:
        self._tick_period_s = tick_period_s
        self._timeout_s = timeout_s
        self._ticks: dict[int, _TickInFlight] = {}
        self._round_trips_s: deque[float] = deque(maxlen=SAMPLE_COUNT)

    def add_tick(self, number: int, expected: int, now: float) -> None:
        if expected:
            allowed_count = int((1 - ANSWERED_SHARE) * expected.bit_count())
            self._ticks[number] = _TickInFlight(now, expected, allowed_count)

    def add_replies(self, number: int, receivers: int, round_trip_s: float) -> None:
        """`round_trip_s` runs from the tick to the first reply among `receivers`."""
        self._round_trips_s.append(round_trip_s)
        if tick := self._ticks.get(number):
            tick.silent &= ~receivers
            if tick.silent.bit_count() <= tick.allowed_silent_count:
                del self._ticks[number]

    def is_open(self, now: float) -> bool:
        if not self._ticks:
            return True
        oldest = now - self._timeout_s
        self._ticks = {key: tick for key, tick in self._ticks.items() if tick.sent_at > oldest}
        network_delay_s = min(self._round_trips_s, default=0)
        return len(self._ticks) < MIN_WINDOW + math.floor(network_delay_s / self._tick_period_s)
