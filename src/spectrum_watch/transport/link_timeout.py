"""For how long a link may be silent. No I/O.

On an overloaded host, healthy peers wait for a CPU for longer than the configured timeout. Closing
their links would lose the work in flight, and add handshakes to the load.
"""

import math

from spectrum_watch.protocol.machine import ProcessTimes

TOLERATED_SLOWDOWN = 12
"""The timeout grows once this process waits for a CPU this many times as long as it runs."""
MIN_RUNNING_FRACTION = 0.002
"""Of the time. It is added to the running time, since an idle process's ratio is mostly noise."""
ROUND_TRIP_FACTOR = 4
MAX_FACTOR = 15
DECAY_TIMEOUTS = 2
"""The time constant with which it returns to the configured value."""


class LinkTimeout:
    def __init__(self, configured_s: float, times: ProcessTimes) -> None:
        self._configured_s = self._timeout_s = configured_s
        self._times = times

    def compute_timeout_s(self, times: ProcessTimes, peer_round_trip_s: float) -> float:
        """A suspension of this process or of single peers does not lengthen it."""
        previous, configured_s = self._times, self._configured_s
        elapsed_s = times.monotonic_s - previous.monotonic_s
        if elapsed_s >= configured_s / 8:  # A shorter interval can consist of one wait.
            running_s = times.running_s - previous.running_s + MIN_RUNNING_FRACTION * elapsed_s
            slowdown = (times.runnable_s - previous.runnable_s) / running_s
            self._times = times
            self._timeout_s = max(
                self._timeout_s * math.exp(-elapsed_s / (DECAY_TIMEOUTS * configured_s)),
                configured_s * max(slowdown / TOLERATED_SLOWDOWN, 1),
            )
        timeout_s = max(self._timeout_s, ROUND_TRIP_FACTOR * peer_round_trip_s)
        self._timeout_s = min(timeout_s, MAX_FACTOR * configured_s)
        return self._timeout_s
