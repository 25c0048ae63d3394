"""Flow control and round-trip measurement on the link to one receiver."""

from collections import deque

CREDIT_COUNT = 32
"""The most requests that may be unanswered. It bounds what queues at a slow receiver or link."""

SAMPLE_COUNT = 64
TYPICAL_RANK = 48
"""The typical round trip is this rank among the samples. It is above most jitter, and below the
few samples that one retransmission delays."""


class CreditWindow:
    __slots__ = ("_samples_s", "round_trip_s", "unanswered")

    def __init__(self) -> None:
        self.unanswered: deque[tuple[int, float]] = deque()
        """(sequence, send time) of each request, oldest first."""
        self.round_trip_s = 0.0
        self._samples_s: list[float] = []

    def return_credits(self, sequence: int, now: float) -> bool:
        """Note an answer to the requests up to `sequence`. Return whether `round_trip_s` is new."""
        unanswered, samples_s = self.unanswered, self._samples_s
        sent_at = None
        while unanswered and unanswered[0][0] <= sequence:
            sent_at = unanswered.popleft()[1]
        if sent_at is not None:  # One sample, so that one pause does not make a link look slow.
            samples_s.append(now - sent_at)
        if len(samples_s) < SAMPLE_COUNT:
            return False
        self.round_trip_s, self._samples_s = sorted(samples_s)[TYPICAL_RANK], []
        return True

    def is_stalled(self, latency_budget_s: float, now: float) -> bool:
        """Return whether an answer is overdue by a whole budget, for this link's round trip."""
        timeout_s = latency_budget_s + self.round_trip_s
        return bool(self.unanswered) and now - self.unanswered[0][1] > timeout_s
