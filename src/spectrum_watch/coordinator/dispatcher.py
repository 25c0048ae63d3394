"""Gives jobs to the solvers, and applies what they report. No I/O."""

from collections import Counter
from functools import partial

from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.coordinator.hint_history import KEY_FRAME_PERIOD, HintHistory
from spectrum_watch.coordinator.job import Job, convert_to_occupancy
from spectrum_watch.coordinator.outage_policy import OutageTimer
from spectrum_watch.coordinator.routing import Routing
from spectrum_watch.coordinator.solver_pool import SolverPool
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.records import MapRecord, Status
from spectrum_watch.protocol.replies import Replies
from spectrum_watch.protocol.solving import NoQuorum, Planned, Solve, Solved
from spectrum_watch.protocol.traces import Span, Stage
from spectrum_watch.recovery.covariance.profile import ProfileLearner
from spectrum_watch.recovery.encoding import decode_occupancy, encode_hint
from spectrum_watch.recovery.occupancy import Occupancy


class Dispatcher:
    def __init__(
        self,
        pool: SolverPool,
        routing: Routing,
        health: FleetHealth,
        outage_timer: OutageTimer,
        last_record: MapRecord | None,
        counters: Counter[str],
    ) -> None:
        self._pool = pool
        self._routing = routing
        self._health = health
        self._outage_timer = outage_timer
        self._counters = counters
        self._histories = HintHistory(), HintHistory()
        """The live one, and that of recovery."""
        self._profiles = ProfileLearner(), ProfileLearner()
        if last_record and last_record.status is not Status.INSUFFICIENT:
            result = convert_to_occupancy(last_record)
            self._profiles[0].add_result(last_record.frame, result)
            if result.channels and not result.is_covariance:
                self._histories[0].add_hint(last_record.frame, encode_hint(result))
        self._key_job: Job | None = None
        self._queued: dict[Job, None] = {}
        self.without_quorum: dict[Job, None] = {}
        """The jobs whose attempts have reported `NoQuorum`."""

    def add_job(self, job: Job) -> None:
        """Start `job` soon. In a backlog, it first awaits the hint of its key frame."""
        key_job = self._key_job
        if job.is_old and not (job.is_range or job.is_recovery):
            if job.frame % KEY_FRAME_PERIOD == 0:
                self._key_job, job.deferred = job, []
            elif (
                key_job
                and key_job.deferred is not None
                and 0 < job.frame - key_job.frame < KEY_FRAME_PERIOD
            ):
                key_job.deferred.append(job)
                return
        self._queued[job] = None

    def remove_job(self, job: Job) -> None:
        """Stop solving `job`, and ignore further results."""
        self._pool.forget_job(job) if job.record else self._pool.end_attempts(job)
        self._queued.pop(job, None)
        self.without_quorum.pop(job, None)
        self._release_deferred_jobs(job)
        job.is_removed = True

    def restart_job(self, job: Job) -> None:
        if job.record is None:
            self._pool.end_attempts(job)
            self.without_quorum.pop(job, None)
            self._queued[job] = None

    def start_attempts(self, now: float) -> None:
        for job in self._pool.take_orphans(now):
            if self._pool.needs_attempt(job) and not job.is_removed:
                self._counters["repeated_attempts"] += 1
                job.waiting_tick = self._outage_timer.tick_count  # The fault was the solver's.
                self._queued[job] = None
        if not (self._queued and self._pool.usable):
            return
        jobs, self._queued = self._queued, {}
        for job in sorted(jobs, key=lambda job: (job.is_recovery, job.frame)):
            if self._pool.needs_attempt(job) and not job.is_removed:
                if job.waiting_tick is None:
                    job.waiting_tick = self._outage_timer.tick_count
                self.without_quorum.pop(job, None)
                job.presumed_duplicates = 0 if job.is_old else self._health.duplicates
                job.timeline.enter_stage(Stage.MEASUREMENT, now, 1)
                self._pool.start_attempt(job, partial(self._create_order, job, now))

    def handle_report(self, solver: int, report: Planned | NoQuorum | Solved, now: float) -> None:
        if (job := self._pool.get_job(solver, report.attempt)) is None:
            return
        if type(report) is Solved:
            self._accept_result(solver, job, report, now)
        elif job.record is None and type(report) is Planned:
            contributors = decode_bitmap(report.contributors)
            if self._check_duplicates(job, contributors):
                self._record_quorum(job, Replies(0, contributors), report.hint, now)
        elif not job.record and type(report) is NoQuorum and report.attempt == job.latest_attempt:
            job.replies, self.without_quorum[job] = Replies.decode(report.replies), None
            job.overdue_since = (job.overdue_since or now) if report.is_overdue else None
            job.is_timed_out = report.is_timed_out
            if job.waiting_tick is None:
                job.waiting_tick = self._outage_timer.tick_count
            self._release_deferred_jobs(job)

    def _create_order(self, job: Job, now: float, attempt: int) -> Solve:
        live, recovery = self._profiles  # The live band is the best guess at an outage's.
        learner = recovery if job.is_recovery and recovery.is_near(job.frame) else live
        return Solve(
            attempt,
            job.frame,
            job.end_frame - job.frame,
            encode_bitmap(job.roster.enabled & ~job.duplicates),
            job.roster.quorum,
            None if job.ended_at is None else job.ended_at - now,
            job.is_recovery,
            job.proven is not None,
            self._histories[job.is_recovery].list_hints(job.frame),
            profile=learner.get_profile(),
        )

    def _accept_result(self, solver: int, job: Job, report: Solved, now: float) -> None:
        replies = Replies.decode(report.replies)
        contributors = replies.contributors
        if job.is_range or contributors & ~job.roster.enabled or not job.is_quorum(contributors):
            raise ProtocolError(
                f"the contributors to frame {job.frame} are no quorum of its roster"
            )
        if job.status_deadline is not None or not self._check_duplicates(job, contributors):
            return
        job.result = decode_occupancy(report.occupancy)
        if job.record is None:
            self._learn_profile(job, job.result)
            self._pool.end_attempts(job, winner=report.attempt)
            offset_s = self._pool.get_clock_offset_s(solver)
            job.timeline.spans = [
                Span(span.stage, span.started_at - offset_s, span.iteration, span.awaited)
                for span in report.spans
            ]
            job.timeline.awaited = 0
            job.timeline.enter_stage(Stage.EARLIER_FRAME, now)
        self._record_quorum(job, replies, report.hint, now)
        job.record = job.create_map(job.result, report.iteration_count, self._routing.linked)

    def _learn_profile(self, job: Job, result: Occupancy) -> None:
        live, recovery = self._profiles
        if job.is_recovery and not recovery.is_near(job.frame):
            recovery.copy_profile(live, job.frame)
        self._profiles[job.is_recovery].add_result(job.frame, result)

    def _record_quorum(self, job: Job, replies: Replies, hint: bytes, now: float) -> None:
        job.replies, job.waiting_tick, job.overdue_since = replies, None, None
        self.without_quorum.pop(job, None)
        if not job.is_recovery:
            self._outage_timer.confirm_clock(job, now)
        if hint:
            self._histories[job.is_recovery].add_hint(job.frame, hint)
        self._release_deferred_jobs(job)

    def _check_duplicates(self, job: Job, contributors: int) -> bool:
        """Return whether exactly the duplicates were left out. Otherwise start again."""
        duplicates = self._health.duplicates
        if job.is_old:
            duplicates = self._health.matrices.find_duplicates(contributors, job.frame)
            job.proven_duplicates |= duplicates
        if is_wrong := bool(contributors & duplicates or job.presumed_duplicates & ~duplicates):
            self.restart_job(job)
        return not is_wrong

    def _release_deferred_jobs(self, job: Job) -> None:
        self._queued |= dict.fromkeys(job.deferred or ())
        job.deferred = None
