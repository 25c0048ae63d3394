"""Finds the polled peers of one role that have stopped answering. No I/O."""

import math
from statistics import median_low

BUDGET_FRACTION = 0.3
"""The rest of the latency budget is for repeating a silent peer's work at another."""
PEER_DELAY_FACTOR = 3
PEAK_DECAY_S = 2.0
MAX_TIMEOUT_FACTOR = 1 + PEER_DELAY_FACTOR
"""The timeout grows no further while any peer has been prompt throughout it."""
JUDGEMENT_PERIOD_S = 0.005


class SilenceDetector:
    """The timeout grows with the delays of the typical peer, so an overload singles out nobody."""

    def __init__(self, budget_s: float) -> None:
        self.min_timeout_s = self.timeout_s = BUDGET_FRACTION * budget_s
        self._unanswered_since: dict[int, float] = {}
        self._peaks_s: dict[int, float] = {}
        """Each peer's longest recent delay, which decays."""
        self._round_trips_s: dict[int, float] = {}
        """The same of its answers only. A silence is no evidence that an answer will come."""
        self._late_at: dict[int, float] = {}
        """When each peer's delay last exceeded `min_timeout_s`."""
        self._judged_at = 0.0
        self.responsive: frozenset[int] = frozenset()
        """The peers that have answered, and have not been silent since."""

    def add_peer(self, peer: int) -> None:
        self._unanswered_since[peer], self._peaks_s[peer] = math.inf, 0.0
        self._late_at[peer], self._round_trips_s[peer] = -math.inf, 0.0

    def remove_peer(self, peer: int) -> None:
        del self._unanswered_since[peer], self._peaks_s[peer], self._late_at[peer]
        del self._round_trips_s[peer]
        self.responsive -= {peer}

    def record_answer(self, peer: int, now: float) -> None:
        """Any message counts, since the answer to a poll may queue behind others."""
        self._record_delay(peer, now)
        if peer in self.responsive:
            delay_s = now - self._unanswered_since[peer]
            self._round_trips_s[peer] = max(self._round_trips_s[peer], delay_s)
        self._unanswered_since[peer] = math.inf
        if peer not in self.responsive:
            self.responsive |= {peer}

    def is_prompt(self, peer: int, now: float) -> bool:
        """Return whether `peer` is within the timeout that applies without an overload."""
        return now - self._unanswered_since.get(peer, -math.inf) <= self.min_timeout_s

    def get_recent_delay_s(self, peer: int) -> float:
        """Delays under a quarter of the timeout are noise, and count as equal."""
        return max(self._peaks_s[peer], self.min_timeout_s / 4)

    def get_usual_round_trip_s(self) -> float:
        return median_low(self._round_trips_s.values() or [0.0])

    def judge_peers(self, now: float, queueing_s: float = 0.0) -> None:
        """Call after the peers' messages have been read.

        Repeated work would wait for `queueing_s` at the receivers, so a shorter silence is ignored.
        """
        if now < self._judged_at + JUDGEMENT_PERIOD_S:
            return
        decay, self._judged_at = math.exp((self._judged_at - now) / PEAK_DECAY_S), now
        for peer in self._peaks_s:
            self._peaks_s[peer] *= decay
            self._round_trips_s[peer] *= decay
            self._record_delay(peer, now)
        usual_s = median_low(self._peaks_s.values() or [0.0])
        self.timeout_s = self.min_timeout_s + PEER_DELAY_FACTOR * usual_s
        max_timeout_s = MAX_TIMEOUT_FACTOR * self.min_timeout_s
        if any(self._late_at[peer] < now - max_timeout_s for peer in self.responsive):
            self.timeout_s = min(self.timeout_s, max_timeout_s)
        self.timeout_s = max(self.timeout_s, 2 * queueing_s)
        for peer, since in self._unanswered_since.items():
            if now - since > self.timeout_s:
                self.responsive -= {peer}

    def start_poll(self, now: float) -> list[int]:
        """Return the peers to poll."""
        for peer, since in self._unanswered_since.items():
            self._unanswered_since[peer] = min(since, now)
        return list(self._unanswered_since)

    def _record_delay(self, peer: int, now: float) -> None:
        if peer in self.responsive:  # The length of a failure is no evidence of an overload.
            self._peaks_s[peer] = max(self._peaks_s[peer], now - self._unanswered_since[peer])
        if not self.is_prompt(peer, now):
            self._late_at[peer] = now
