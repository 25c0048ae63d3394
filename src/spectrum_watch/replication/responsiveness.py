"""Times a coordinator's probes, from when one is due until a majority of the holders has answered.

Leader and standbys send the same probes, and no figure of `Responsiveness` grows with a
coordinator's own work. So a leader that is only busy compares as equal to an idle standby.
"""

import math
from collections import deque
from collections.abc import Callable
from itertools import pairwise

from spectrum_watch.protocol.machine import ProcessTimes
from spectrum_watch.protocol.replication import MAX_SLOWDOWN, Responsiveness

INTERVAL_COUNT = 3
"""A leader is judged by the best of this many consecutive intervals, so no single event counts."""
SHORT_INTERVAL, LONG_INTERVAL = 3, 12
"""In probes. The short one detects frequent pauses sooner."""
WINDOW = INTERVAL_COUNT * LONG_INTERVAL
TOLERATED_SLOWDOWN = 2
"""`timing.election_timeout_ms` allows for this much."""
TIMEOUT_PER_DELAY = 3
MAX_BUSY_S = 0.9
BUSY_DECAY_S = 10.0


def read_idle_times(now: float) -> ProcessTimes:
    """Return the times of a simulated process, whose steps need no CPU."""
    return ProcessTimes(now, 0.0, 0.0)


def is_much_slower(leader: Responsiveness, standby: Responsiveness) -> bool:
    """The slowdown decides first: a lack of CPU builds a backlog, and a delay only adds latency.

    Between the two limits of the slowdown neither coordinator replaces the other. Pauses delay
    every step and a round trip only the save, so they decide between comparable delays.
    """
    if leader.slowdown > 3 * standby.slowdown + 2:
        return True
    if standby.slowdown >= leader.slowdown + 3 or _is_much_longer(standby.delay_s, leader.delay_s):
        return False
    return _is_much_longer(leader.delay_s, standby.delay_s) or _is_much_longer(
        leader.pause_s, standby.pause_s
    )


def _is_much_longer(duration_s: float, other_duration_s: float) -> bool:
    return duration_s > 2 * other_duration_s + 0.025


def _compute_slowdown(start: ProcessTimes, end: ProcessTimes) -> float:
    running_s, runnable_s = end.running_s - start.running_s, end.runnable_s - start.runnable_s
    return min(max(runnable_s / running_s, 1), MAX_SLOWDOWN) if running_s > 0 else 1.0


def _compute_sustained_pause(delays_s: list[float], interval: int) -> float:
    """Return the pause that every interval had."""
    recent_s = delays_s[-INTERVAL_COUNT * interval :]
    intervals_s = (
        recent_s[index : index + interval] for index in range(0, len(recent_s), interval)
    )
    return min(max(item) - min(item) for item in intervals_s)


class ResponsivenessMonitor:
    def __init__(self, read_times: Callable[[float], ProcessTimes]) -> None:
        self.best = self.worst = Responsiveness()
        self.probe_sent_at = math.inf
        """Of the probe that is being timed. Later probes are not timed until it is answered."""
        self._read_times = read_times
        self._start = read_times(0.0)
        self._due_at = self._busy_peak_s = 0.0
        self._delays_s = deque([0.0] * WINDOW, maxlen=WINDOW)
        self._times = deque([self._start] * (WINDOW + 1), maxlen=WINDOW + 1)

    def note_step(self, due_at: float, now: float) -> None:
        """Exclude the work before `due_at`, the time of the next probe, from that probe's time."""
        if self.probe_sent_at == math.inf:
            self._due_at = max(due_at, self._start.monotonic_s)
            if now >= due_at:
                self.probe_sent_at = now
            elif (times := self._read_times(now)).monotonic_s < due_at:
                self._start = times

    def cancel_probe(self, now: float) -> None:
        self.probe_sent_at, self._start = math.inf, self._read_times(now)

    def complete_probe(self, now: float) -> None:
        start, due_at = self._start, self._due_at
        self.cancel_probe(now)
        end = self._start
        elapsed_s = max(end.monotonic_s - max(due_at, start.monotonic_s), 0)
        busy_s = min(end.runnable_s - start.runnable_s, elapsed_s)
        decay = math.exp((self._times[-1].monotonic_s - end.monotonic_s) / BUSY_DECAY_S)
        self._busy_peak_s = max(decay * self._busy_peak_s, min(busy_s, MAX_BUSY_S))
        self._delays_s.append(elapsed_s - busy_s)
        self._times.append(end)
        delays_s, times = list(self._delays_s), list(self._times)[::LONG_INTERVAL]
        slowdowns = [_compute_slowdown(*pair) for pair in pairwise(times)]
        pause_s = max(
            _compute_sustained_pause(delays_s, n) for n in (SHORT_INTERVAL, LONG_INTERVAL)
        )
        round_trip_s = min(delays_s[-LONG_INTERVAL:])
        self.best = Responsiveness(round_trip_s + pause_s, min(slowdowns), pause_s)
        # It outlasts the leader's last interval, so that a shared delay's end causes no election.
        recent_s = delays_s[-LONG_INTERVAL - SHORT_INTERVAL :]
        self.worst = Responsiveness(max(recent_s), max(slowdowns), max(recent_s) - min(recent_s))

    def compute_timeout(self, base_timeout_s: float, now: float, *, is_standby: bool) -> float:
        """Return for how long a leader that is as slow as this coordinator may be silent.

        A leader's own pauses do not count, or one that slows down gradually would never expire.
        """
        delay_s = min(list(self._delays_s)[-SHORT_INTERVAL:])
        if is_standby:
            delay_s = max(self.worst.delay_s, now - self._due_at)
        slowdown = _compute_slowdown(self._times[-1 - LONG_INTERVAL], self._times[-1])
        return max(
            base_timeout_s * max(slowdown / TOLERATED_SLOWDOWN, 1),
            TIMEOUT_PER_DELAY * max(delay_s, self._busy_peak_s),
        )
