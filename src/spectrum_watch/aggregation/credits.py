"""Flow control and round-trip measurement on the link to one receiver."""

import math
from collections import deque

CREDIT_COUNT = 32
"""The most requests that may be unanswered. It bounds what queues at a slow receiver or link."""

SAMPLE_COUNT = 64
TYPICAL_RANK = 48
"""The typical round trip is this rank among the samples. It is above most jitter, and below the
few samples that one retransmission delays."""
CHANGE_PERIOD_S = 0.05
"""A link has changed if its answers take twice the typical time for this long. Those behind a
retransmission or a pause arrive together."""


class CreditWindow:
    __slots__ = (
        "_samples_s",
        "_slow_since",
        "is_updated",
        "path_delay_s",
        "round_trip_s",
        "unanswered",
    )

    def __init__(self) -> None:
        self.unanswered: deque[tuple[int, float]] = deque()
        """(sequence, send time) of each request, oldest first."""
        self.round_trip_s = 0.0
        self.is_updated = False
        """Set when `round_trip_s` is new. The owner clears it."""
        self.path_delay_s = math.inf
        """The shortest round trip since the start of the previous batch of samples."""
        self._samples_s: list[float] = []
        self._slow_since = math.inf

    def discard_samples(self) -> None:
        """Forget the slow period that may have preceded an idle one."""
        self.round_trip_s = min(self.round_trip_s, self.path_delay_s)
        self._samples_s.clear()

    def return_credits(self, sequence: int, now: float) -> float | None:
        """Note an answer to the requests up to `sequence`. Return how long it has queued."""
        unanswered, samples_s = self.unanswered, self._samples_s
        sent_at = None
        while unanswered and unanswered[0][0] <= sequence:
            sent_at = unanswered.popleft()[1]
        if sent_at is None:
            return None
        # One sample, so that one pause does not make a link look slow.
        samples_s.append(sample_s := now - sent_at)
        if sample_s < self.path_delay_s:
            self.path_delay_s = sample_s
        if len(samples_s) == SAMPLE_COUNT:
            samples_s.sort()
            self.round_trip_s, self.is_updated = samples_s[TYPICAL_RANK], True
            self.path_delay_s = samples_s[0]
            samples_s.clear()
        if sample_s <= 2 * self.round_trip_s:
            self._slow_since = math.inf
        elif now >= self._slow_since + CHANGE_PERIOD_S:
            self.round_trip_s, self.is_updated, self._slow_since = sample_s, True, math.inf
            self.path_delay_s = sample_s
            samples_s.clear()
        else:
            self._slow_since = min(self._slow_since, now)
        return sample_s - self.path_delay_s
