"""What becomes of a job that lacks a quorum. No I/O."""

from enum import Enum, auto

from spectrum_watch.configuration import Configuration
from spectrum_watch.coordinator.job import Job
from spectrum_watch.protocol.fusion import Outcome


class Shortfall(Enum):
    PROVEN = auto()
    """Over 40% of the roster can never have a valid measurement."""
    SPLIT = auto()
    """Some frames of the range may have a quorum."""
    RESTART = auto()
    """Receivers that were not asked could complete a quorum."""
    UNDECIDED = auto()


def classify_shortfall(job: Job, usable: int, duplicates: int) -> Shortfall:
    replies, outcomes = job.replies, job.replies.outcomes
    lacking = outcomes[Outcome.SKIPPED] | outcomes[Outcome.INVALID] | duplicates
    if not job.is_quorum(job.roster.enabled & ~lacking):
        return Shortfall.PROVEN
    stored = outcomes[Outcome.STORED] | outcomes[Outcome.MIXED]
    if job.is_range and job.is_quorum(stored):
        return Shortfall.SPLIT
    possible = replies.contributors | stored | (replies.pending & ~outcomes[Outcome.WAITING])
    if not job.is_quorum(possible) and job.is_quorum(possible | (usable & ~replies.asked)):
        return Shortfall.RESTART
    return Shortfall.UNDECIDED


class OutageTimer:
    """Decides when the oldest live frame stops waiting for a quorum."""

    def __init__(self, configuration: Configuration) -> None:
        self._band = configuration.band
        self.timeout_s = configuration.timing.insufficient_timeout_ms / 1000
        self._tick_period_s = configuration.timing.tick_period_ms / 1000
        self._tick_count = 0
        """Ticks, not seconds, so that a pause of this process is not taken for an outage."""
        self._tick_time: float | None = None
        self._clock_offset_s: float | None = None

    def reset(self) -> None:
        self._tick_count = 0

    def note_map(self, job: Job) -> None:
        self.reset()
        if job.end_time is not None:  # The radios have confirmed the cluster's clock.
            self._clock_offset_s = self._band.get_start_time(job.end_frame) - job.end_time

    def is_expired(self, round_trip_s: float, now: float) -> bool:
        """Count this tick. The timer stays expired until `reset`, so frames keep pace."""
        self._tick_count += now != self._tick_time
        self._tick_time = now
        return self._tick_count * self._tick_period_s > self.timeout_s + 2 * round_trip_s

    def limit_end_frame(self, end_frame: int, now: float) -> int:
        """Exclude the frames that have ended only by a clock that no radio has confirmed."""
        if self._clock_offset_s is None:
            return end_frame
        return min(end_frame, self._band.get_frame(now + self._clock_offset_s))
