"""A receiver's estimates of the cluster's time and of its radio's clock offset. No I/O.

An "offset" here is Unix time minus the local monotonic time `now`, which NTP does not slew.
"""

import math
from collections import deque
from collections.abc import Callable

MAX_ASSUMED_DELAY_S = 0.2
"""The longest delay of the fastest request that is assumed without a measured round trip."""

MAX_DRIFT = 2e-4
"""Seconds per second between the local oscillator and the cluster while no request arrives."""

STEP_TOLERANCE_S = 0.01
WINDOW_UPDATE_COUNT = 20
ROUND_TRIP_SAMPLE_COUNT = 3
MIN_PROBE_PERIOD_S, MAX_PROBE_PERIOD_S = 0.5, 10.0
REPORT_RESOLUTION_MS = 10


class ReceiverClock:
    """A request's timestamp is a lower bound of the cluster's time, so the largest offset is best.

    A probe's round trip to the coordinator bounds it from above. The local wall clock may be wrong,
    so it can only widen what is accepted. The local monotonic clock stops while the machine is
    suspended, so only a probe sent after a frame's arrival proves that the frame was early.
    """

    def __init__(self, read_wall_clock: Callable[[], float]) -> None:
        self.round_trip_s: float | None = None
        """The shortest of the recent probes. None until the first reply."""
        self.radio_offset_ms: int | None = None
        """How long before its frame's end a measurement arrives, at best. Negative if after it."""
        self.recheck_started_at: float | None = None
        """Set from `start_recheck` until a probe that was sent since then is answered."""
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
        return self.round_trip_s is not None and self.recheck_started_at is None

    def start_recheck(self, now: float) -> None:
        """Suspend the upper bound, and make a probe due."""
        self.recheck_started_at = now
        self._probed_at, self._probe_period_s = -math.inf, MIN_PROBE_PERIOD_S

    def cancel_recheck(self, *, is_bound_valid: bool) -> None:
        """Restore the upper bound if `is_bound_valid`. Otherwise the next reply does."""
        self.recheck_started_at = None
        if not is_bound_valid:
            self.round_trip_s = None
            self._round_trips_s.clear()

    def start_probe(self, now: float) -> bool:
        """Return whether a probe is due. The caller then sends one."""
        if now < self._probed_at + self._probe_period_s:
            return False
        self._probed_at = now
        return True

    def observe_reply(self, unix_time: float, sent_at: float, now: float) -> None:
        if sent_at <= now:  # Otherwise the probe is from before a reboot.
            self.observe_request(unix_time, now)
            if self.recheck_started_at is not None and sent_at >= self.recheck_started_at:
                self.recheck_started_at = None
            if self._offset_s > self._probe_offset_s + STEP_TOLERANCE_S:
                self._round_trips_s.clear()  # They bound the offset from before a clock step.
            self._probe_offset_s = unix_time - sent_at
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
        return now + self._get_offset(now) - self._request_time

    def get_wall_offset(self, now: float) -> float:
        return self._read_wall_clock() - now

    def get_max_offset(self, now: float) -> float:
        """Return the largest offset that the cluster has confirmed, which is -inf at first.

        If `has_upper_bound`, the offset of the cluster's clock is no larger.
        """
        if self._offset_s == -math.inf:
            return -math.inf
        wall_offset_s = self.get_wall_offset(now)
        delay_s = max(
            MAX_ASSUMED_DELAY_S if self.round_trip_s is None else self.round_trip_s,
            min(wall_offset_s - self._offset_s, MAX_ASSUMED_DELAY_S),
        )
        return self._offset_s + delay_s + MAX_DRIFT * self.get_request_age(now)

    def get_min_offset(self, age_s: float) -> float:
        """Return the lowest offset of a prompt message that arrived `age_s` ago.

        It holds only if this machine has not been suspended since.
        """
        return self._offset_s - MAX_ASSUMED_DELAY_S - MAX_DRIFT * age_s

    def update_estimates(self, radio_offset_s: float, now: float) -> None:
        """Call periodically. `radio_offset_s` is the largest frame end minus arrival since then."""
        self._update_count += self._request_time != self._updated_request_time
        self._updated_request_time = self._request_time
        if self._update_count >= WINDOW_UPDATE_COUNT:
            # Delay also lowers a window's offset, so a probe and the wall clock must confirm it.
            upper_offset_s = max(
                self._probe_offset_s, self._window_offset_s + max(self._round_trips_s, default=0)
            )
            confirmed_offset_s = min(self._offset_s, max(self.get_wall_offset(now), upper_offset_s))
            self._offset_s = max(self._window_offset_s, confirmed_offset_s)
            self._window_offset_s, self._update_count = -math.inf, 0
        cluster_offset_s = self._get_offset(now) + (self.round_trip_s or 0) / 2
        self._radio_leads_s.append(radio_offset_s - cluster_offset_s)
        lead_ms, reported_ms = 1000 * max(self._radio_leads_s), self.radio_offset_ms
        if lead_ms == -math.inf:
            self.radio_offset_ms = None
        elif reported_ms is None or abs(lead_ms - reported_ms) >= REPORT_RESOLUTION_MS:
            self.radio_offset_ms = round(lead_ms)

    def _get_offset(self, now: float) -> float:
        return self._offset_s if self._offset_s > -math.inf else self.get_wall_offset(now)
