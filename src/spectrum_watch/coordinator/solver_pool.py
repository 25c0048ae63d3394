"""The solvers that a coordinator may use, and the attempts that it has given them. No I/O.

One rule covers every failure of a solver: a job's latest attempt must be at a usable solver. Its
earlier attempts go on, and the first result wins. A backlog has no latency to protect, and
repeating it prolongs the overload that caused it, so it is repeated only after `OLD_AGE_BUDGETS`.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from statistics import median_low

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.job import Job
from spectrum_watch.coordinator.silence import SilenceDetector
from spectrum_watch.protocol.deadlines import OLD_AGE_BUDGETS
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import ACKNOWLEDGEMENT_BUDGET_FRACTION
from spectrum_watch.protocol.solving import Cancel, SolverState

CLOCK_DRIFT_S = 1e-5
"""The most by which two monotonic clocks diverge between polls."""


@dataclass(slots=True)
class _SolverView:
    jobs: dict[int, Job] = field(default_factory=dict)
    """By attempt."""
    load: int = 0
    """How many of them are unfinished."""
    last_attempt: int = -1
    abandon_time: float | None = math.inf
    """When its jobs are repeated, unless it is usable by then. None if it has just failed."""
    silences_s: dict[int, float] = field(default_factory=dict)
    clock_offset_s: float = -math.inf
    """Its monotonic clock minus this coordinator's."""
    counters: dict[str, int] = field(default_factory=dict)
    solved_frames: Collection[int] = ()
    echo_delay_s: float = 0.0


class SolverPool:
    """Solvers and aggregators are named by their ids."""

    def __init__(self, budget_s: float, send: Callable[[NodeId, Message], None]) -> None:
        self._budget_s = budget_s
        self._send = send
        self._solvers: dict[int, _SolverView] = {}
        self._attempt_ids = itertools.count()
        self._orphans: list[Job] = []
        self._inputs: tuple[frozenset[int], frozenset[int]] | None = None
        """The responsive aggregators and solvers for which `_unreachable` was computed."""
        self._unreachable: frozenset[int] = frozenset()
        self.silence = SilenceDetector(budget_s)
        self.usable: frozenset[int] = frozenset()

    @property
    def connected(self) -> Collection[int]:
        return self._solvers.keys()

    @property
    def queueing_s(self) -> float:
        """For how long the typical busy solver's orders and sums queue on their way."""
        delays_s = [
            x.echo_delay_s for key, x in self._solvers.items() if key in self.usable and x.load
        ]
        return median_low(delays_s or [0.0]) - ACKNOWLEDGEMENT_BUDGET_FRACTION * self._budget_s

    def list_counters(self) -> dict[NodeId, dict[str, int]]:
        return {NodeId(Role.SOLVER, key): item.counters for key, item in self._solvers.items()}

    def add_solver(self, solver: int) -> None:
        self._solvers[solver] = _SolverView()
        self.silence.add_peer(solver)

    def remove_solver(self, solver: int) -> None:
        for attempt, job in self._solvers.pop(solver).jobs.items():
            del job.attempts[attempt]
            self._orphans.append(job)
        self.silence.remove_peer(solver)
        self.usable -= {solver}

    def apply_state(self, solver: int, state: SolverState, now: float) -> None:
        view = self._solvers[solver]
        self.silence.record_answer(solver, now)
        view.silences_s, view.counters, self._inputs = state.silences_s, state.counters, None
        view.solved_frames, view.echo_delay_s = state.solved_frames, state.echo_delay_s
        view.clock_offset_s = max(view.clock_offset_s - CLOCK_DRIFT_S, state.sent_at - now)

    def get_clock_offset_s(self, solver: int) -> float:
        return self._solvers[solver].clock_offset_s

    def update_usable_solvers(self, silence: SilenceDetector) -> frozenset[int]:
        """Return the responsive aggregators of `silence` that the usable solvers do not hear.

        Those are the responsive solvers that hear the most, and all the same ones. Their timeout
        is longer than the coordinator's, so that a silent aggregator disqualifies none of them.
        """
        aggregators, timeout_s = silence.responsive, silence.timeout_s + silence.min_timeout_s
        if self._inputs == (aggregators, self.silence.responsive):
            return self._unreachable
        self._inputs = aggregators, self.silence.responsive
        timeout_s = max(timeout_s, 2 * self.queueing_s)  # Repeated work would queue as long.
        missing = {
            key: frozenset(x for x in aggregators if view.silences_s.get(x, math.inf) > timeout_s)
            for key, view in self._solvers.items()
            if key in self.silence.responsive
        }
        choices = Counter(missing.values())
        unreachable = min(choices, key=lambda x: (len(x), -choices[x]), default=frozenset[int]())
        usable = frozenset(key for key, item in missing.items() if item == unreachable)
        for key in sorted(self.usable - usable):
            self._solvers[key].abandon_time = None
        self.usable, self._unreachable = usable, unreachable
        return unreachable

    def is_hearing_fleet(self, silence: SilenceDetector, now: float) -> bool:
        """Return whether answers would reach this coordinator. `silence` is of the aggregators."""
        limit_s = 2 * silence.min_timeout_s
        return any(
            self.silence.is_prompt(solver, now)
            and silence.is_prompt(aggregator, now)
            and silence_s <= limit_s
            for solver in self.usable
            for aggregator, silence_s in self._solvers[solver].silences_s.items()
        )

    def take_orphans(self, now: float) -> list[Job]:
        """Return the unfinished jobs that may have lost their last usable attempt."""
        for key, view in self._solvers.items():
            if view.abandon_time is None:
                jobs = [job for job in view.jobs.values() if not (job.is_recovery or job.record)]
                is_behind = any(job.is_late(self._budget_s, now) for job in jobs)
                view.abandon_time = now + is_behind * OLD_AGE_BUDGETS * self._budget_s
            if now >= view.abandon_time and key not in self.usable:
                view.abandon_time = math.inf
                self._orphans += view.jobs.values()
        orphans, self._orphans = self._orphans, []
        return [job for job in orphans if job.record is None]

    def needs_attempt(self, job: Job) -> bool:
        return job.record is None and job.attempts.get(job.latest_attempt) not in self.usable

    def start_attempt(self, job: Job, create_order: Callable[[int], Message]) -> None:
        """Choose the usable solver that should finish first. They take turns on a tie."""
        finished = [key for key in self.usable if job.frame in self._solvers[key].solved_frames]
        solver = min(finished or self.usable, key=self._rank_solver)
        attempt = next(self._attempt_ids)
        view = self._solvers[solver]
        view.jobs[attempt], view.last_attempt, job.attempts[attempt] = job, attempt, solver
        view.load, job.latest_attempt = view.load + 1, attempt
        self._send(NodeId(Role.SOLVER, solver), create_order(attempt))

    def _rank_solver(self, solver: int) -> tuple[float, int]:
        view = self._solvers[solver]
        return (view.load + 1) * self.silence.get_recent_delay_s(solver), view.last_attempt

    def get_job(self, solver: int, attempt: int) -> Job | None:
        return self._solvers[solver].jobs.get(attempt)

    def end_attempts(self, job: Job, winner: int | None = None) -> None:
        """Cancel those of the unfinished `job`. The `winner` may still improve its result."""
        for attempt, solver in list(job.attempts.items()):
            self._solvers[solver].load -= 1
            if attempt != winner:
                del self._solvers[solver].jobs[attempt], job.attempts[attempt]
                self._send(NodeId(Role.SOLVER, solver), Cancel(attempt))

    def forget_job(self, job: Job) -> None:
        """Ignore further results for the finished `job`."""
        for attempt, solver in job.attempts.items():
            del self._solvers[solver].jobs[attempt]
        job.attempts.clear()

    def end_term(self) -> None:
        for view in self._solvers.values():
            for job in list(view.jobs.values()):
                self.forget_job(job) if job.record else self.end_attempts(job)
        self._orphans.clear()
