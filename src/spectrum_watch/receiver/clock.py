"""A receiver's estimates of the cluster's time and of its radio's clock offset. No I/O.

An "offset" here is Unix time minus the local monotonic time `now`, which NTP does not slew.
"""

import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

MAX_ASSUMED_DELAY_S = 0.2
"""The longest delay of the fastest request that is assumed without a measured round trip."""

MAX_DRIFT = 2e-4
"""Seconds per second between the local oscillator and the cluster while no request arrives."""

MIN_SUSPENSION_S = 0.1
"""NTP slews the wall clock by less between two commits."""

STEP_TOLERANCE_S = 0.01
WINDOW_UPDATE_COUNT = 20
ROUND_TRIP_SAMPLE_COUNT = 3
MIN_PROBE_PERIOD_S, MAX_PROBE_PERIOD_S = 0.5, 10.0
REPORT_RESOLUTION_MS = 10


class OffsetBounds(NamedTuple):
    min_offset_s: float
    max_offset_s: float

    def widen(self, age_s: float) -> "OffsetBounds":
        """Return the bounds that held `age_s` ago, if this machine was not suspended since."""
        drift_s = MAX_DRIFT * age_s
        return OffsetBounds(self.min_offset_s - drift_s, self.max_offset_s + drift_s)


class OffsetLimit(NamedTuple):
    """A result of `ReceiverClock.get_max_offset`. It holds for every later process of its boot."""

    offset_s: float
    measured_at: float

    def extrapolate(self, now: float) -> float:
        age_s = now - self.measured_at
        return self.offset_s + MAX_DRIFT * age_s if age_s >= 0 else -math.inf


class SuspensionDetector:
    """The monotonic clock stops while the machine is suspended, and the wall clock then leaps.

    A forward step of the wall clock looks the same, so a leap proves nothing. It only casts doubt.
    """

    def __init__(
        self,
        read_wall_clock: Callable[[], float],
        read_wall_offset: Callable[[], float] | None,
        stored_offset: OffsetLimit | None,
    ) -> None:
        self.wall_offset = stored_offset
        """The last reading of the wall clock's offset in this boot."""
        self._read_wall_clock, self._read_wall_offset = read_wall_clock, read_wall_offset

    def detect_suspension(self, now: float) -> bool:
        """Return whether the machine may have been suspended since the last call."""
        read_offset = self._read_wall_offset
        offset_s = read_offset() if read_offset else self._read_wall_clock() - now
        previous, self.wall_offset = self.wall_offset, OffsetLimit(offset_s, now)
        if previous is None:
            return False
        expected_s = previous.extrapolate(max(now, previous.measured_at))
        return offset_s > expected_s + MIN_SUSPENSION_S


class ReceiverClock:
    """A request's timestamp is a lower bound of the cluster's time, so the largest offset is best.

    A probe's round trip to the coordinator bounds it from above. The local monotonic clock stops
    while the machine is suspended. The lower bound survives that, but only a probe sent after a
    frame's arrival shows that the frame was early.
    """

    def __init__(
        self, read_wall_clock: Callable[[], float], stored_limit: OffsetLimit | None = None
    ) -> None:
        """The wall clock serves only `radio_offset_ms`, until the first request."""
        self.round_trip_s: float | None = None
        """The shortest of the recent probes. None until the first reply."""
        self.radio_offset_ms: int | None = None
        """How long before its frame's end a measurement arrives, at best. Negative if after it."""
        self._stored_limit = stored_limit
        self._read_wall_clock = read_wall_clock
        self._probe_offset_s = -math.inf
        """The last reply's timestamp minus its probe's `sent_at`, which delay cannot lower."""
        self._offset_s = self._window_offset_s = -math.inf
        self._request_time = self._updated_request_time = 0.0
        self._update_count = 0
        self._radio_leads_s: deque[float] = deque(maxlen=WINDOW_UPDATE_COUNT)
        self._round_trips_s: deque[float] = deque(maxlen=ROUND_TRIP_SAMPLE_COUNT)
        self._probed_at, self._probe_period_s = -math.inf, MIN_PROBE_PERIOD_S

    @property
    def has_upper_bound(self) -> bool:
        return self.round_trip_s is not None

    def request_probe(self) -> None:
        """Make a probe due `MIN_PROBE_PERIOD_S` after the previous one."""
        self._probe_period_s = MIN_PROBE_PERIOD_S

    def is_probe_due(self, now: float) -> bool:
        return now >= self._probed_at + self._probe_period_s

    def record_probe(self, sent_at: float) -> None:
        self._probed_at = sent_at

    def observe_reply(self, unix_time: float, sent_at: float, now: float) -> None:
        self.observe_request(unix_time, now)
        if self._offset_s > self._probe_offset_s + STEP_TOLERANCE_S:
            self._round_trips_s.clear()  # They bound the offset from before a clock step.
        self._probe_offset_s, self._stored_limit = unix_time - sent_at, None
        self._round_trips_s.append(now - sent_at)
        self.round_trip_s = min(self._round_trips_s)
        self._probe_period_s = min(2 * self._probe_period_s, MAX_PROBE_PERIOD_S)

    def observe_request(self, unix_time: float, now: float) -> None:
        if unix_time - now > self._window_offset_s:
            self._window_offset_s = unix_time - now
            self._offset_s = max(self._offset_s, self._window_offset_s)
        self._request_time = unix_time

    def get_request_age(self, now: float) -> float:
        """Return the seconds since the last observed request was sent."""
        return now + self._offset_s - self._request_time if self._offset_s > -math.inf else math.inf

    def get_max_offset(self, now: float) -> float:
        """Return the largest offset that the cluster has confirmed in this boot, or -inf.

        If `has_upper_bound`, the offset of the cluster's clock was no larger at the last probe.
        """
        stored_s = self._stored_limit.extrapolate(now) if self._stored_limit else -math.inf
        if self._offset_s == -math.inf:
            return stored_s
        delay_s = MAX_ASSUMED_DELAY_S if self.round_trip_s is None else self.round_trip_s
        return max(stored_s, self._offset_s + delay_s + MAX_DRIFT * self.get_request_age(now))

    def get_min_offset(self, now: float) -> float:
        """Return the lowest offset of a punctual message, which is inf before the first request."""
        if self._offset_s == -math.inf:
            return math.inf
        return self._offset_s - MAX_ASSUMED_DELAY_S - MAX_DRIFT * self.get_request_age(now)

    def update_estimates(self, radio_offset_s: float, now: float) -> None:
        """Call periodically. `radio_offset_s` is the largest frame end minus arrival since then."""
        self._update_count += self._request_time != self._updated_request_time
        self._updated_request_time = self._request_time
        if self._update_count >= WINDOW_UPDATE_COUNT:
            # Delay also lowers a window's offset, so a probe must confirm it.
            upper_offset_s = max(
                self._probe_offset_s, self._window_offset_s + max(self._round_trips_s, default=0)
            )
            if self.has_upper_bound:
                self._offset_s = max(self._window_offset_s, min(self._offset_s, upper_offset_s))
            self._window_offset_s, self._update_count = -math.inf, 0
        cluster_offset_s = self._get_offset(now) + (self.round_trip_s or 0) / 2
        self._radio_leads_s.append(radio_offset_s - cluster_offset_s)
        lead_ms, reported_ms = 1000 * max(self._radio_leads_s), self.radio_offset_ms
        if lead_ms == -math.inf:
            self.radio_offset_ms = None
        elif reported_ms is None or abs(lead_ms - reported_ms) >= REPORT_RESOLUTION_MS:
            self.radio_offset_ms = round(lead_ms)

    def _get_offset(self, now: float) -> float:
        return self._offset_s if self._offset_s > -math.inf else self._read_wall_clock() - now
