"""What becomes of a job that lacks a quorum. No I/O."""

from collections.abc import Callable, Sequence
from enum import Enum, auto
from functools import reduce
from itertools import takewhile
from operator import or_

from spectrum_watch.configuration import Configuration
from spectrum_watch.coordinator.blocked_ranges import AwaitedReceivers
from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.coordinator.job import Job
from spectrum_watch.coordinator.routing import Routing
from spectrum_watch.protocol.deadlines import NORMAL, SHORT, is_old_frame
from spectrum_watch.protocol.fusion import Outcome


class Shortfall(Enum):
    PROVEN = auto()
    """Over 40% of the roster can never have a valid measurement."""
    SPLIT = auto()
    """Some frames of the range may have a quorum."""
    UNPROVEN = auto()
    """A frame in recovery has a quorum only with unproven measurements."""
    UNDECIDED = auto()


def classify_shortfall(job: Job) -> Shortfall:
    replies = job.replies
    if not job.is_quorum(job.roster.possible & ~replies.lacking & ~job.proven_duplicates):
        return Shortfall.PROVEN
    stored = replies.holding | (replies.unproven if job.is_recovery else 0)
    if job.is_range and job.is_quorum(stored):
        return Shortfall.SPLIT
    return Shortfall.UNPROVEN if job.is_quorum(stored) else Shortfall.UNDECIDED


def find_awaited_receivers(job: Job, connected: int, sending: int) -> AwaitedReceivers | None:
    """Return the absent receivers, unless the others' answers could still decide `job`."""
    replies = job.replies
    possible = job.roster.possible & ~replies.lacking & ~job.proven_duplicates
    stored = replies.holding | replies.unproven
    undecided = possible & ~stored
    without_radio = undecided & connected & replies.outcomes[Outcome.WAITING] & ~sending
    disconnected = undecided & ~connected & job.roster.enabled
    absent = disconnected | without_radio | job.roster.releasable
    if job.is_quorum(possible & ~absent) or not job.is_quorum(stored | absent):
        return None
    return AwaitedReceivers(disconnected, without_radio)


def get_confirmed_end_frame(job: Job) -> int:
    """Return up to where the frames of `job` have ended by the clocks of a quorum of radios."""
    replies = job.replies
    past_first = replies.holding | replies.lacking
    past_last = past_first & ~replies.outcomes[Outcome.MIXED]
    for radios, end_frame in (past_last, job.end_frame), (past_first, job.frame + 1):
        if job.is_quorum(radios):
            return end_frame
    return job.frame


class OutageTimer:
    """Decides when a live frame stops waiting for a quorum.

    The frames in flight time out concurrently, and a receiver that has caused one timeout causes no
    other until it is back. So the wait does not grow with the number of frames.
    """

    def __init__(
        self, configuration: Configuration, get_min_cluster_time: Callable[[float], float | None]
    ) -> None:
        self._get_min_cluster_time = get_min_cluster_time
        self._band = configuration.band
        self._timeout_s = configuration.timing.insufficient_timeout_ms / 1000
        self._tick_period_s = configuration.timing.tick_period_ms / 1000
        self._budget_s = configuration.timing.latency_budget_ms / 1000
        self.tick_count = 0
        """Of the ticks in which answers could arrive, so that a server's fault is no outage."""
        self._reset_tick = self._quorum_tick = 0
        self._timed_out = 0
        self._clock_offset_s: float | None = None
        """A lower bound of the radios' time minus `now`."""

    def reset(self) -> None:
        """Give every frame and every receiver a whole timeout.

        This process may have been suspended, which stops its clock, so forget the radios' time too.
        """
        self._clock_offset_s = None
        self._reset_tick = self._quorum_tick = self.tick_count
        self._timed_out = 0

    def confirm_clock(self, job: Job, now: float) -> None:
        """A quorum has measured `job`, so by the radios' clocks it has ended.

        The cluster's clock can only lower the result, which thus follows a drift or a step back.
        """
        end_time, previous_s = self._band.get_start_time(job.end_frame), self._clock_offset_s
        if previous_s is None and job.is_late(self._budget_s, now):
            return  # Its bound alone would be far too low.
        self._clock_offset_s = (
            end_time - now if previous_s is None else max(end_time - now, previous_s)
        )
        if job.ended_at is not None:
            self._clock_offset_s = min(self._clock_offset_s, end_time - job.ended_at)

    def record_quorum(self, job: Job) -> None:
        """`job` is the oldest live one. The next quorum is due a frame period later."""
        period_s = self._band.frame_period_ms / 1000
        self._quorum_tick = self.tick_count + round(period_s / self._tick_period_s)
        self._timed_out &= ~job.replies.contributors

    def record_timeout(self, job: Job) -> None:
        self._timed_out |= job.roster.enabled & ~job.replies.holding & ~job.replies.lacking

    def is_expired(
        self, jobs: Sequence[Job], routing: Routing, health: FleetHealth, now: float
    ) -> bool:
        """Return whether the receivers, and no server or queue, keep `jobs[0]` from its quorum."""
        job, delays = jobs[0], routing.delays
        replies, enabled = job.replies, job.roster.enabled & ~job.duplicates
        unanswered = enabled & ~reduce(or_, replies.outcomes.values(), self._find_late_radios(jobs))
        answering = routing.linked & ~(routing.connected & delays.unresponsive)
        if not job.is_timed_out and job.is_quorum(replies.holding | unanswered & answering):
            return False
        assert job.waiting_tick is not None
        start_tick = max(job.waiting_tick, self._reset_tick)
        waited_s = (self.tick_count - start_tick) * self._tick_period_s
        timeout_s = self._timeout_s + 2 * delays.round_trip_s
        # A radio can stay idle indefinitely, so it counts only until `job` is old.
        radios = health.sending if is_old_frame(waited_s, self._budget_s) else health.with_radio
        available = enabled & routing.connected & radios
        expected = available | (job.roster.enabled & ~self._timed_out)
        if (self.tick_count - self._quorum_tick) * self._tick_period_s > timeout_s:
            expected = available & ~replies.outcomes[Outcome.DELAYED]
        if not job.is_quorum(replies.holding | (expected & ~replies.lacking & ~replies.unproven)):
            return True
        if self._clock_offset_s is not None and not job.is_range:  # A range must be asked again.
            age_s = now + self._clock_offset_s - self._band.get_start_time(job.end_frame)
            waited_s = min(waited_s, age_s)
        return waited_s > timeout_s

    def _find_late_radios(self, jobs: Sequence[Job]) -> int:
        """Receivers hold tasks without an outcome within B/2 of their radios' newest frames.

        So one whose radio is far behind a frame that soon after `jobs[0]` lacks that one too.
        """
        end_frame, late = jobs[0].frame + self._band.get_frame(self._budget_s / 2) + 3, 0
        for job in takewhile(lambda job: job.frame < end_frame, jobs):
            late |= job.replies.outcomes[Outcome.DELAYED] | job.replies.outcomes[Outcome.WAITING]
        return late

    def limit_end_frame(self, end_frame: int, now: float) -> int:
        """Exclude the frames that have ended only by a clock that no radio has confirmed.

        A frame that has only just ended is excluded too, since its measurements are in transit.
        The radios' time needs less of a margin, since it lags by the time that a quorum takes.
        """
        if self._clock_offset_s is None:
            time, wait = self._get_min_cluster_time(now), NORMAL
        else:
            time, wait = now + self._clock_offset_s, SHORT
        if time is None:
            return 0
        return min(end_frame, self._band.get_frame(time - wait.frame_budgets * self._budget_s))
