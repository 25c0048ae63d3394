"""The frames in flight under one epoch: which to open, and which leave for the log. No I/O.

Frames finish in any order and leave in frame order. Live frames come first; spare capacity recovers
`insufficient` ones. docs/scheduling.md specifies the rules.
"""

from collections import Counter
from functools import partial

from msgspec.structs import replace

from spectrum_watch.aggregation.deadline import is_bulk_frame
from spectrum_watch.configuration import Configuration
from spectrum_watch.coordinator.backfill import Backfill
from spectrum_watch.coordinator.changes import ChangeSchedule
from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.coordinator.hint_history import flag_deferred_jobs
from spectrum_watch.coordinator.job import Job
from spectrum_watch.coordinator.outage_policy import (
    OutageTimer,
    Shortfall,
    classify_shortfall,
    find_awaited_receivers,
    get_confirmed_end_frame,
)
from spectrum_watch.coordinator.quiet_levels import QuietLevelKeeper
from spectrum_watch.coordinator.recovery_window import RecoveryWindow
from spectrum_watch.coordinator.routing import Routing
from spectrum_watch.coordinator.solver import Solver
from spectrum_watch.coordinator.tracing import Tracer
from spectrum_watch.protocol.fusion import MAX_TASK_COUNT, Task
from spectrum_watch.protocol.records import MapRecord, Status
from spectrum_watch.protocol.traces import Stage

MAX_UNFINISHED_COUNT = 192
"""More would overflow the receivers' caches of measurements."""
MAX_IN_FLIGHT_COUNT = 512
"""Frames that await only stragglers use no capacity, and count only toward this limit. So do pinned
and deferred frames: they are unfinished because of an iteration count, not because of a queue."""
MAX_STRAGGLER_FRACTION = 0.1
"""More overdue receivers than this, apart from the slow ones, indicate an overload."""
MAX_JOB_COUNT = 2000
"""No further frame opens while this many wait behind an unfinished one, or for the holders."""
MIN_RANGE_BACKLOG_COUNT = 96
"""After an `insufficient` frame, a longer backlog opens as one range."""

BACKLOG_SPEED = 6
RECOVERY_SPEED = 2.75
"""How fast old frames open, in multiples of real time."""

MAX_EVALUATION_COUNT = 6
"""In one step, so that a backlog cannot delay the heartbeats that keep this coordinator elected."""


class Scheduler:
    def __init__(
        self,
        configuration: Configuration,
        routing: Routing,
        health: FleetHealth,
        outage_timer: OutageTimer,
        changes: ChangeSchedule,
        backfill: Backfill,
        last_record: MapRecord | None,
        counters: Counter[str],
        tracer: Tracer,
    ) -> None:
        self._band = configuration.band
        self._budget_s = configuration.timing.latency_budget_ms / 1000
        self._link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._frames_per_tick = configuration.timing.tick_period_ms / self._band.frame_period_ms
        self._routing = routing
        self._health = health
        self._outage_timer = outage_timer
        self._changes = changes
        self._counters = counters
        self._tracer = tracer
        self._jobs: list[Job] = []
        self._recovery_jobs: list[Job] = []
        self._recovery_allowance = 0.0
        self._recovery_window = RecoveryWindow(configuration)
        self._follows_insufficient = self._is_tick_pending = False
        self.next_frame = last_record.end_frame if last_record else configuration.first_frame
        self.solver = Solver(
            configuration, routing, health, last_record, counters, tracer.read_time
        )
        self.backfill = backfill
        self.quiet_levels = QuietLevelKeeper(configuration, last_record)
        outage_timer.reset()

    @property
    def has_live_jobs(self) -> bool:
        return bool(self._jobs)

    def open_frames(
        self, cluster_time: float, end_frame: int, saved_end_frame: int, now: float
    ) -> None:
        """Open one tick's share of the frames before `end_frame`."""
        self._outage_timer.tick_count += 1
        self._update_wait_budget()
        self._drop_future_jobs(end_frame + self._band.get_frame(self._budget_s) + 1)
        self._open_live_frames(cluster_time, end_frame, now)
        self._open_recovery_frames(end_frame, saved_end_frame, now)

    def create_tasks(self, saved_end_frame: int, now: float) -> list[tuple[Task, bytes]]:
        unfinished = [job for job in self._jobs if job.record is None]
        flag_deferred_jobs(unfinished, self._routing.deadlines, now)
        # Splitting a range can exceed the limit under which frames open.
        live = [job for job in unfinished if self._is_active(job)]
        recovery = [job for job in self._recovery_jobs if job.record is None]
        live_limit = MAX_UNFINISHED_COUNT + sum(job.is_pinned for job in live)
        due = [job for job in live[:live_limit] + recovery if job.needs_task]
        del due[MAX_TASK_COUNT:]
        for job in due:
            if job.waiting_tick is None:
                job.waiting_tick = self._outage_timer.tick_count
        return [self.solver.create_task(job, saved_end_frame, now) for job in due]

    def evaluate_jobs(self, now: float, is_tick: bool) -> bool:
        """Act on the answers so far. Return whether another call would do more at once."""
        updated_jobs = self.solver.updated_jobs
        # A live frame's answer or query waits for at most one recovery job.
        recovery_limit = self.solver.evaluation_count + (not is_tick)
        is_tick = self._is_tick_pending = is_tick or self._is_tick_pending
        if not (is_tick or updated_jobs):
            return False
        limit = self.solver.evaluation_count + MAX_EVALUATION_COUNT
        is_oldest = True
        for job in self._list_unfinished_jobs():
            if not (is_tick or is_oldest or job in updated_jobs):
                continue
            if self.solver.evaluation_count >= (recovery_limit if job.is_recovery else limit):
                return True
            is_due = is_tick or job in updated_jobs or (is_oldest and job.result)
            if job.needs_task or not is_due:
                pass
            elif job.exchanges[-1].quorum_at is not None:
                if is_oldest and not job.is_recovery:
                    self._outage_timer.note_quorum(job)
                self.solver.evaluate_job(job, now, is_tick, is_oldest)
            elif is_tick and (is_oldest or job.is_recovery or not job.expects_quorum):
                self._handle_missing_quorum(job, is_oldest, now)
            is_oldest &= job.record is not None
        updated_jobs.clear()
        self._is_tick_pending = False
        return False

    def take_records(self, cluster_time: float, now: float) -> list[MapRecord]:
        """Remove the frames at the head that are finished and have ended. Return their records."""
        self.solver.statuses.pool_live_results(self._jobs, now)
        self.solver.statuses.pool_recovery_results(self._recovery_jobs, now)
        get_record = partial(self.solver.statuses.get_final_record, now=now)
        for job in self._recovery_jobs:
            if (record := get_record(job)) and job.roster == self.backfill.get_roster(job.frame):
                self.backfill.add_result(self.quiet_levels.classify_map(record, job.levels))
        self._recovery_jobs = [job for job in self._recovery_jobs if get_record(job) is None]
        records, jobs, end_frame = [], self._jobs, self._band.get_frame(cluster_time)
        while jobs and jobs[0].end_frame <= end_frame and (record := get_record(jobs[0])):
            self._tracer.propose_frames(
                jobs[0].frame, jobs[0].end_frame, jobs[0].timeline, cluster_time, now
            )
            self._follows_insufficient = record.status is Status.INSUFFICIENT
            if self._follows_insufficient and len(jobs) > 1 and self._join_next_job(end_frame):
                continue
            recovery_count = self._count_active_jobs(self._recovery_jobs)
            if self._follows_insufficient:
                self._recovery_window.increase_size(recovery_count)  # No live map is delayed.
            elif (origin := jobs[0].latency_origin) is not None:
                self._recovery_window.note_live_frame(now - origin, recovery_count, now)
            elif jobs[0].is_bulk and self._recovery_jobs:
                self._recovery_window.note_backlog()
            changes = self._changes.list_changes(record.frame)
            record = self.quiet_levels.process_record(record, jobs[0].levels, changes)
            is_recoverable = jobs.pop(0).is_recoverable
            record = self.backfill.annotate_record(record, is_recoverable)
            records.append(self._changes.annotate_record(record))
        if jobs and jobs[0].record and now < jobs[0].status_deadline:
            jobs[0].timeline.enter_stage(Stage.STATUS, now)
        return records

    def _join_next_job(self, end_frame: int) -> bool:
        """Extend the oldest job's record by the next one's, if they differ only in their frames."""
        first, second = self._jobs[:2]
        if first.record is None or second.record is None or second.end_frame > end_frame:
            return False
        joined = replace(second.record, frame=first.frame, frame_count=first.record.frame_count)
        if (
            joined != first.record
            or first.is_recoverable != second.is_recoverable
            or self._changes.get_next_change_frame(first.frame) == second.frame
        ):
            return False
        first.end_frame, first.timeline = self._jobs.pop(1).end_frame, second.timeline
        first.record = replace(joined, frame_count=first.end_frame - first.frame)
        return True

    def _list_unfinished_jobs(self) -> list[Job]:
        live = [job for job in self._jobs if job.record is None][:MAX_IN_FLIGHT_COUNT]
        return live + [job for job in self._recovery_jobs if job.record is None]

    def _is_active(self, job: Job) -> bool:
        """Return whether `job` uses the fleet's capacity, rather than awaiting a few receivers."""
        if job.is_deferred:
            return False
        slow = self._routing.deadlines.slow
        if slow and not job.needs_task and job.exchanges[-1].quorum_at is None:
            return bool(job.replies.silent & ~slow)
        if not job.overdue:
            return True
        overdue_count = (job.overdue & ~slow).bit_count()
        return overdue_count > MAX_STRAGGLER_FRACTION * job.roster.members.bit_count()

    def _count_active_jobs(self, jobs: list[Job]) -> int:
        return sum(job.record is None and self._is_active(job) for job in jobs)

    def _update_wait_budget(self) -> None:
        budget = self.solver.wait_budget
        jobs = [job for job in self._list_unfinished_jobs() if job.is_bulk]
        if not jobs:  # A radio that still sends nothing cannot help the next backlog either.
            budget.stragglers &= self._routing.connected & ~self._health.sending
        elif jobs[0].overdue or any(job.awaits_late_radio for job in jobs):
            budget.charge_tick()

    def _drop_future_jobs(self, limit_frame: int) -> None:
        """After the cluster's clock has stepped back, later frames open again when they end."""
        while self._jobs and self._jobs[-1].end_frame > limit_frame:
            job = self._jobs.pop()
            self.solver.abandon_attempt(job)
            self.next_frame = job.frame

    def _open_live_frames(self, cluster_time: float, end_frame: int, now: float) -> None:
        unfinished = [job for job in self._jobs if job.record is None]
        unpinned = [job for job in unfinished if not job.is_pinned]
        free_slot_count = min(
            MAX_UNFINISHED_COUNT - self._count_active_jobs(unpinned),
            MAX_IN_FLIGHT_COUNT - len(unfinished),
            MAX_JOB_COUNT - len(self._jobs),
            round(BACKLOG_SPEED * max(self._frames_per_tick, 1)),
        )
        # Maps leave in order, so frames behind one that is solved this slowly are late anyway.
        is_queued = bool(unfinished) and is_bulk_frame(
            unfinished[0].get_solving_time_s(now), self._budget_s
        )
        for _ in range(free_slot_count):
            frame = self.next_frame
            if frame >= end_frame:
                break
            job = Job(frame, frame + 1, self._changes.get_roster(frame))
            age_s = cluster_time - self._band.get_start_time(job.end_frame)
            job.is_bulk = is_bulk_frame(age_s, self._budget_s)
            if not job.is_bulk:
                job.latency_origin, job.is_bulk = now - age_s, is_queued
                job.end_time = None if is_queued else job.latency_origin
            elif self._follows_insufficient and end_frame - frame > MIN_RANGE_BACKLOG_COUNT:
                # After an outage of any length, one range query can close the whole backlog.
                job.end_frame = self._band.get_frame(cluster_time - self._budget_s)
                job.end_frame = min(job.end_frame, self._changes.get_next_change_frame(frame))
            self._jobs.append(job)
            self.next_frame = job.end_frame

    def _open_recovery_frames(self, end_frame: int, saved_end_frame: int, now: float) -> None:
        self.backfill.unblock_ranges(self._routing.connected, self._health.take_active_radios())
        current = self._changes.get_roster(self.next_frame)
        if (
            self.next_frame < end_frame
            or not self._health.is_membership_stable
            or not any(
                roster.has_quorum(self._routing.connected)
                for roster in (current, *self.backfill.list_rosters())
            )
        ):
            return
        if not self._recovery_jobs:
            self.backfill.start_pass(saved_end_frame, now)
        per_tick = RECOVERY_SPEED * self._frames_per_tick
        self._recovery_allowance = min(self._recovery_allowance, 1) + per_tick
        window_size = self._recovery_window.get_size(self.backfill.unrecovered_count)
        jobs = self._recovery_jobs
        free_slot_count = min(
            window_size - self._count_active_jobs(jobs),
            MAX_IN_FLIGHT_COUNT - len(jobs),
            int(self._recovery_allowance),
        )
        for _ in range(free_slot_count):
            if (frames := self.backfill.take_range()) is None:
                break
            roster = self.backfill.get_roster(frames[0])
            jobs.append(Job(*frames, roster, is_recovery=True, is_bulk=True))
            self._recovery_allowance -= 1

    def _postpone_recovery(self, job: Job) -> None:
        self.solver.abandon_attempt(job)
        self._recovery_jobs.remove(job)

    def _handle_missing_quorum(self, job: Job, is_oldest: bool, now: float) -> None:
        solver, routing = self.solver, self._routing
        job.presumed_duplicates &= self._health.duplicates
        usable = solver.get_usable_receivers(job)
        shortfall = classify_shortfall(job, usable, routing.stalled)
        deadline = self._get_quorum_deadline(job)
        job.timeline.awaited = job.roster.enabled & ~job.replies.holding
        if shortfall is Shortfall.RESTART:
            self._counters["restarted_frames"] += 1
            if job.is_restarted:
                routing.note_repeated_restart(now)
            job.is_restarted = True
            solver.abandon_attempt(job)
            job.end_time = job.latency_origin = None
        elif shortfall is Shortfall.SPLIT:
            self._split_range(job)
        elif shortfall is Shortfall.PROVEN:
            if job.is_recovery or now >= deadline or not solver.get_awaited_receivers(job):
                self._close_job(job, now, is_recoverable=False)
        elif job.is_recovery:
            is_timed_out = now >= deadline + 2 * self._link_timeout_s
            self._wait_for_recovery_quorum(job, shortfall, is_timed_out, now)
        elif not routing.assignments:
            self._outage_timer.reset()  # This coordinator may be the one that is cut off.
        elif is_oldest and now >= deadline:
            radios = usable & self._health.sending, usable & self._health.with_radio
            if self._outage_timer.is_expired(job, *radios, routing.deadlines.iteration_s):
                self._expire_job(job, now)

    def _get_quorum_deadline(self, job: Job) -> float:
        """Return when the connected receivers have had time to answer the last iteration."""
        deadlines, times = self._routing.deadlines, job.exchanges[-1].times
        if job.end_time is None:
            return deadlines.get_backlog_time(*times)
        return deadlines.get_limit_time(job.end_time, *times)

    def _wait_for_recovery_quorum(
        self, job: Job, shortfall: Shortfall, is_timed_out: bool, now: float
    ) -> None:
        budget, replies = self.solver.wait_budget, job.replies
        if is_timed_out:
            budget.stragglers |= replies.pending
        pending = replies.pending & ~(budget.stragglers & self._routing.stalled)
        if shortfall is Shortfall.UNPROVEN and (is_timed_out or not pending):
            resending = self.solver.get_awaited_receivers(job) & ~replies.pending
            if not job.is_quorum(replies.contributors | resending):
                job.proven = replies.contributors
                self.solver.abandon_attempt(job)
                return
        possible = job.roster.possible & ~replies.lacking & ~job.proven_duplicates
        may_reach_quorum = job.is_quorum(replies.holding | replies.unproven | pending)
        may_be_proven = not job.is_quorum(possible & ~pending)
        if is_timed_out or not (may_reach_quorum or may_be_proven):
            awaited = find_awaited_receivers(job, self._routing.connected, self._health.sending)
            if awaited and job.roster == self.backfill.get_roster(job.frame):
                self.backfill.block_range((job.frame, job.end_frame), awaited, now)
            self._postpone_recovery(job)

    def _expire_job(self, job: Job, now: float) -> None:
        end_frame = self._outage_timer.limit_end_frame(job.end_frame, now)
        confirmed_end_frame = get_confirmed_end_frame(job)
        if confirmed_end_frame == job.end_frame:
            end_frame = job.end_frame
        elif end_frame <= job.frame:
            if confirmed_end_frame > job.frame:
                self._split_range(job)
            else:
                self.solver.abandon_attempt(job)
            return
        if end_frame < job.end_frame:
            remainder = Job(end_frame, job.end_frame, job.roster, is_bulk=True)
            self._jobs.insert(self._jobs.index(job) + 1, remainder)
            job.end_frame = end_frame
        self._outage_timer.note_timeout(job)
        self._close_job(job, now, is_recoverable=True)

    def _close_job(self, job: Job, now: float, *, is_recoverable: bool) -> None:
        job.record = job.create_insufficient_record(self._routing.linked)
        job.is_recoverable = is_recoverable
        job.timeline.enter_stage(Stage.EARLIER_FRAME, now)
        self.solver.abandon_attempt(job)

    def _split_range(self, job: Job) -> None:
        parts = job.list_parts()
        if job.is_recovery:
            self._postpone_recovery(job)
            for part in parts:
                self.backfill.queue_range(*part)
        else:
            self.solver.abandon_attempt(job)
            index = self._jobs.index(job)
            self._jobs[index : index + 1] = [Job(*part, job.roster, is_bulk=True) for part in parts]
