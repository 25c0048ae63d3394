"""Limits the ticks in flight to what the network holds, so that overload makes ticks larger.

A tick costs each receiver a wake-up whatever it carries. If receivers are slow because their CPUs
are busy, more ticks make them slower still, while one larger tick catches up. If they are slow
because they are far away, ticks must overlap. The fastest answer tells the two apart.
"""

import math
from collections import deque
from dataclasses import dataclass

BULK_SHARE = 0.95
"""A tick may follow another when this share of the expected receivers has replied to it..."""
TAIL_SHARE = 0.98
"""...and this share to the one before. So no core idles while the slowest finishes a tick, and the
slowest cannot fall further behind."""

STALL_SHARE = 0.5
"""Once this share has replied, a silence longer than the replies took means that the others are
paused, not busy. The next tick then follows, so that its straggler timeout overlaps this one's."""

SAMPLE_COUNT = 256


@dataclass(slots=True)
class _TickInFlight:
    sent_at: float
    silent: int
    expected_count: int
    stall_time: float = math.inf

    def lacks(self, share: float) -> bool:
        return self.silent.bit_count() > (1 - share) * self.expected_count


class TickWindow:
    def __init__(self, tick_period_s: float, timeout_s: float) -> None:
        self._tick_period_s = tick_period_s
        self._timeout_s = timeout_s
        self._ticks: dict[int, _TickInFlight] = {}
        self._round_trips_s: deque[float] = deque(maxlen=SAMPLE_COUNT)

    def add_tick(self, number: int, expected: int, now: float) -> None:
        if expected:
            self._ticks[number] = _TickInFlight(now, expected, expected.bit_count())

    def add_replies(self, number: int, receivers: int, round_trip_s: float, now: float) -> None:
        """`round_trip_s` runs from the tick to the first reply among `receivers`."""
        self._round_trips_s.append(round_trip_s)
        if tick := self._ticks.get(number):
            tick.silent &= ~receivers
            if not tick.lacks(STALL_SHARE):
                tick.stall_time = now + max(now - tick.sent_at, self._tick_period_s)

    def forget_receivers(self, receivers: int) -> None:
        """Let no tick wait for `receivers`."""
        for tick in self._ticks.values():
            tick.silent &= ~receivers

    def get_lead_time(self) -> float:
        """Return how long before its end a frame may open, so that its request arrives just after.

        It is at most one tick period, so the frame has ended by about the next tick.
        """
        one_way_s = min(self._round_trips_s, default=0) / 2
        return self._tick_period_s if one_way_s >= self._tick_period_s else 0

    def is_open(self, now: float) -> bool:
        self._ticks = {
            number: tick
            for number, tick in self._ticks.items()
            if tick.lacks(TAIL_SHARE) and now < min(tick.stall_time, tick.sent_at + self._timeout_s)
        }
        if not self._ticks:
            return True
        in_network_count = math.floor(min(self._round_trips_s, default=0) / self._tick_period_s)
        in_bulk_count = sum(tick.lacks(BULK_SHARE) for tick in self._ticks.values())
        return in_bulk_count <= in_network_count and len(self._ticks) <= in_network_count + 1
