"""Measures whether a leader keeps up, by the age of the first frame that it has not saved.

The slowdown cannot show that: a leader without idle time handles larger batches, at a lower cost.
"""

from collections import deque

from spectrum_watch.replication.contention import TOLERATED_SLOWDOWN, ContentionMonitor

WINDOW_S = 3.0
MIN_DRAIN_S = 0.1 * WINDOW_S
"""A backlog that shrinks by this much per window is draining, as an inherited one does."""


class BacklogMonitor:
    def __init__(self) -> None:
        self.sustained_s = 0.0
        """The minimum age over `WINDOW_S`. Zero while it drains, and in a term's first windows."""
        self.peak_s = 0.0
        """The highest `sustained_s` under contention, until the slowdown halves or is tolerated.

        It does not decay with time, since each further term would build the same backlog. A backlog
        of a leader with idle time has another cause, such as slow links, and does not count.
        """
        self._peak_slowdown = 0.0
        self._samples: deque[tuple[float, float]] = deque()

    def add_sample(self, age_s: float | None, contention: ContentionMonitor, now: float) -> None:
        """`age_s` is None for a standby."""
        if age_s is None:
            self._samples.clear()
        else:
            self._samples.append((now, age_s))
        self.sustained_s = self._compute_sustained_age(now)
        slowdown = contention.peak_slowdown
        if slowdown <= max(TOLERATED_SLOWDOWN, self._peak_slowdown / 2):
            self.peak_s = self._peak_slowdown = 0.0
        elif contention.is_saturated and self.sustained_s > self.peak_s:
            self.peak_s, self._peak_slowdown = self.sustained_s, slowdown

    def _compute_sustained_age(self, now: float) -> float:
        samples, start = self._samples, now - 2 * WINDOW_S
        if not samples or samples[0][0] > start:
            return 0.0
        while samples[1][0] <= start:
            samples.popleft()
        previous_s = min(age_s for time, age_s in samples if time <= now - WINDOW_S)
        recent_s = min(age_s for time, age_s in samples if time > now - WINDOW_S)
        return recent_s if recent_s > previous_s - MIN_DRAIN_S else 0.0
