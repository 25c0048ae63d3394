"""The cluster's time: the median of the holders' wall clocks, as seen by one coordinator."""

import logging
from statistics import median_low
from typing import NamedTuple

from spectrum_watch.replication.quorum import compute_majority

MAX_DRIFT = 5e-4
"""Seconds per second. It is the fastest rate at which NTP slews a clock."""
MAX_SILENCE_S = 2.0
STEP_TOLERANCE_S = 0.002
MIN_LOGGED_STEP_S = 1.0
STEP_SAMPLE_COUNT = 3
"""One sample can be wrong: `now` precedes its arrival if the process is paused within a step."""

logger = logging.getLogger(__name__)


class _Sample(NamedTuple):
    offset_s: float
    """A holder's wall clock minus the local monotonic clock."""
    error_s: float
    """Half the round trip, which bounds the error of `offset_s` however the delay is split."""
    received_at: float


class ClusterClock:
    """Keeps, per holder, the sample with the smallest error bound, which grows with its age.

    Queueing and fsync only lengthen a round trip, so a delayed reply does not move the estimate.
    """

    def __init__(self, holder_count: int) -> None:
        self._majority = compute_majority(holder_count)
        self._samples: dict[int, _Sample] = {}
        self._outlier_counts: dict[int, int] = {}
        self._reply_times: dict[int, float] = {}

    def add_sample(self, holder: int, sent_at: float, unix_time: float, now: float) -> None:
        sample = _Sample(unix_time - (sent_at + now) / 2, (now - sent_at) / 2, now)
        best = self._samples.get(holder, sample)
        best_error_s = best.error_s + MAX_DRIFT * (now - best.received_at)
        difference_s = abs(sample.offset_s - best.offset_s)
        is_outlier = difference_s > sample.error_s + best_error_s + STEP_TOLERANCE_S
        count = self._outlier_counts.get(holder, 0) + 1 if is_outlier else 0
        has_stepped = count == STEP_SAMPLE_COUNT
        self._outlier_counts[holder] = count % STEP_SAMPLE_COUNT
        if has_stepped and difference_s > MIN_LOGGED_STEP_S:
            step_s = sample.offset_s - best.offset_s
            logger.warning("the clock of holder-%d has stepped by %+.3f s", holder, step_s)
        if has_stepped or (not is_outlier and sample.error_s <= best_error_s):
            self._samples[holder] = sample
        self._reply_times[holder] = now

    def get_time(self, now: float) -> float | None:
        """Return Unix time, or None until a majority of the holders has answered."""
        offsets_s = self._list_offsets(now)
        return now + median_low(offsets_s) if offsets_s else None

    def get_min_time(self, now: float) -> float | None:
        """Return the second-earliest clock, which is ahead only if all but one are."""
        offsets_s = self._list_offsets(now)
        return now + median_low(sorted(offsets_s)[:3]) if offsets_s else None

    def _list_offsets(self, now: float) -> list[float]:
        if len(self._samples) < self._majority:
            return []
        holders = [key for key, time in self._reply_times.items() if now - time < MAX_SILENCE_S]
        if len(holders) < 3:  # Too few to outvote one wrong clock: include the silent holders.
            holders = list(self._samples)
        return [self._samples[holder].offset_s for holder in holders]
