"""A receiver's estimate of the cluster's time, from the timestamps of requests. No I/O."""

import math
from collections.abc import Callable


class ReceiverClock:
    def __init__(self, read_wall_clock: Callable[[], float]) -> None:
        self._read_wall_clock = read_wall_clock
        self._offset_s = -math.inf
        self._request_time = 0.0

    def observe_request(self, unix_time: float, now: float) -> None:
        """Delay only makes the cluster's clock look slow, so the largest offset is the best."""
        self._request_time = unix_time
        self._offset_s = max(self._offset_s, unix_time - now)

    def estimate_time(self, now: float) -> float:
        """Return the cluster's Unix time. The local wall clock counts only before any request."""
        return now + self._offset_s if self._offset_s > -math.inf else self._read_wall_clock()

    def get_request_age(self, now: float) -> float:
        """Return the seconds since the last observed request was sent."""
        return self.estimate_time(now) - self._request_time
