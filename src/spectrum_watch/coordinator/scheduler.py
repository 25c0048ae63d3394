"""The frames in flight under one epoch: which to open, to give up, and to append. No I/O.

Frames finish in any order and leave in frame order. Live frames come first; spare capacity recovers
`insufficient` ones. docs/scheduling.md specifies the rules.
"""

import itertools
from collections import Counter, deque

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration
from spectrum_watch.coordinator.backfill import Backfill
from spectrum_watch.coordinator.changes import ChangeSchedule
from spectrum_watch.coordinator.dispatcher import Dispatcher
from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.coordinator.job import Job
from spectrum_watch.coordinator.outage_policy import (
    OutageTimer,
    Shortfall,
    classify_shortfall,
    find_awaited_receivers,
    get_confirmed_end_frame,
)
from spectrum_watch.coordinator.quiet_levels import QuietLevelKeeper
from spectrum_watch.coordinator.routing import Routing
from spectrum_watch.coordinator.solver_pool import SolverPool
from spectrum_watch.coordinator.status_decider import StatusDecider
from spectrum_watch.coordinator.tracing import Tracer
from spectrum_watch.coordinator.window import MAIN_POLICY, RECOVERY_POLICY, CompletionLimit, Window
from spectrum_watch.protocol.deadlines import is_old_frame
from spectrum_watch.protocol.records import MapRecord, Status
from spectrum_watch.protocol.traces import Stage

MAX_UNSAVED_COUNT = 2000
"""No further frame opens while this many finished ones wait for the holders."""
MIN_RANGE_BACKLOG_COUNT = 96
"""After an `insufficient` frame, a longer backlog opens as one range."""
BACKLOG_SPEED = 6
RECOVERY_SPEED = 2.75
"""How fast old frames open, in multiples of real time."""
DELAYED_BUDGET_FRACTION = 0.85
"""Recovery yields only while a live frame is later than this."""
URGENT_RECOVERY_COUNT = 192
"""The least recovery window once the measurement logs are half full. Full ones acknowledge none."""


class Scheduler:
    def __init__(
        self,
        configuration: Configuration,
        pool: SolverPool,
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
        self._pool = pool
        self._routing = routing
        self._health = health
        self._outage_timer = outage_timer
        self._changes = changes
        self._tracer = tracer
        self._unstarted: set[Job] = set()
        """The parts of ranges, until they are within the window."""
        self._jobs: deque[Job] = deque()
        """The live jobs from the oldest unfinished one on."""
        self._finished: deque[Job] = deque()
        """Those before it that have yet to be appended."""
        self._recovery_jobs: list[Job] = []
        self._recovery_allowance = 0.0
        self._window = Window(configuration, MAIN_POLICY)
        self._limit = CompletionLimit(configuration)
        self._recovery_window = Window(configuration, RECOVERY_POLICY)
        self._log_capacity = configuration.measurement_log_frames
        self._statuses = StatusDecider(self._band.frame_period_ms / 1000, last_record)
        self._follows_insufficient = False
        self.next_frame = last_record.end_frame if last_record else configuration.first_frame
        self.dispatcher = Dispatcher(pool, routing, health, outage_timer, last_record, counters)
        self.backfill = backfill
        self.quiet_levels = QuietLevelKeeper(configuration, last_record)
        outage_timer.reset()

    def is_behind(self, now: float) -> bool:
        """Return whether solving is so slow that new frames will be old when they can leave."""
        job = self._jobs[0] if self._jobs else None
        if job is None or job in self.dispatcher.without_quorum:
            return False
        return job.is_late(self._budget_s, now)

    def get_change_frame(self, cluster_time: float) -> int:
        """Return the first frame that has neither begun nor opened."""
        return max(self.next_frame, self._band.get_frame(cluster_time) + 1)

    def run_tick(
        self, cluster_time: float, end_frame: int, saved_end_frame: int, now: float
    ) -> None:
        """Judge the frames without a quorum, and open one tick's share up to `end_frame`."""
        if self._pool.is_hearing_fleet(self._routing.silence, now):
            self._outage_timer.tick_count += 1
        if not (self._routing.assignments and self._pool.usable):
            self._outage_timer.reset()  # This coordinator may be the one that is cut off.
        for job in sorted(self.dispatcher.without_quorum, key=lambda job: job.frame):
            self._pool_live_results(now)
            if self._pool.needs_attempt(job):  # Its solver may be what lacks the answers.
                job.waiting_tick = self._outage_timer.tick_count
            else:
                self._handle_shortfall(job, now)
        if self._jobs and self._jobs[0].is_quorum(self._jobs[0].replies.contributors):
            self._outage_timer.record_quorum(self._jobs[0])
        self._collect_recovered_maps(now)
        self._drop_future_jobs(end_frame + self._band.get_frame(self._budget_s) + 1)
        self._changes.rewind_changes(self.get_change_frame(cluster_time))
        self._adapt_windows(now)
        self._open_live_frames(cluster_time, end_frame, now)
        self._open_recovery_frames(end_frame, saved_end_frame, now)

    def take_records(self, cluster_time: float, now: float) -> list[MapRecord]:
        """Remove the frames at the head that are finished and have ended. Return their records."""
        self._pool_live_results(now)
        records, jobs, end_frame = [], self._finished, self._band.get_frame(cluster_time)
        while jobs and jobs[0].end_frame <= end_frame:
            job = jobs[0]
            if (record := self._statuses.get_final_record(job, now)) is None:
                job.timeline.enter_stage(Stage.STATUS, now)
                break
            self._tracer.propose_frames(job.frame, job.end_frame, job.timeline, cluster_time, now)
            self._follows_insufficient = record.status is Status.INSUFFICIENT
            if self._follows_insufficient and len(jobs) > 1 and self._join_next_job(end_frame):
                continue
            jobs.popleft()
            changes = self._changes.list_changes(job.frame)
            record = self.quiet_levels.process_record(record, job.levels, changes)
            record = self.backfill.annotate_record(record, job.is_recoverable)
            records.append(self._changes.annotate_record(record))
        return records

    def _pool_live_results(self, now: float) -> None:
        while self._jobs and self._jobs[0].record:
            job = self._jobs.popleft()
            self.dispatcher.remove_job(job)
            self._statuses.pool_live_result(job, now)
            self._finished.append(job)
            self._limit.record_completion()
            if job.result:
                self._outage_timer.record_quorum(job)
        if self._jobs:
            self._statuses.await_live_job(self._jobs[0], now)

    def _collect_recovered_maps(self, now: float) -> None:
        self._statuses.pool_recovery_results(self._recovery_jobs, now)
        jobs, self._recovery_jobs = self._recovery_jobs, []
        for job in jobs:
            if (record := self._statuses.get_final_record(job, now)) is None:
                self._recovery_jobs.append(job)
                continue
            self.dispatcher.remove_job(job)
            self._limit.record_completion()
            if job.roster == self.backfill.get_roster(job.frame):
                self.backfill.add_result(self.quiet_levels.classify_map(record, job.levels))

    def _adapt_windows(self, now: float) -> None:
        queueing_s, recovery_count = self._routing.answer_queueing_s, len(self._recovery_jobs)
        total_s = max(queueing_s, self._pool.queueing_s)
        self._window.record_tick(total_s, len(self._jobs) + recovery_count)
        self._window.limit_size(self._limit.advance_tick(total_s))
        ended_at = self._jobs[0].ended_at if self._jobs else now
        is_delayed = ended_at is None or now - ended_at > DELAYED_BUDGET_FRACTION * self._budget_s
        may_shrink = is_delayed and not self._follows_insufficient
        self._recovery_window.record_tick(queueing_s, recovery_count, may_shrink=may_shrink)

    def _join_next_job(self, end_frame: int) -> bool:
        """Extend the oldest job's record by the next one's, if they differ only in their frames."""
        first, second = self._finished[0], self._finished[1]
        if first.record is None or second.record is None or second.end_frame > end_frame:
            return False
        joined = replace(second.record, frame=first.frame, frame_count=first.record.frame_count)
        if (
            joined != first.record
            or first.is_recoverable != second.is_recoverable
            or self._changes.get_next_change_frame(first.frame) == second.frame
        ):
            return False
        del self._finished[1]
        first.end_frame, first.timeline = second.end_frame, second.timeline
        first.record = replace(joined, frame_count=first.end_frame - first.frame)
        return True

    def _drop_future_jobs(self, limit_frame: int) -> None:
        """After the cluster's clock has stepped back, later frames open again when they end."""
        for jobs in self._jobs, self._finished:
            while jobs and jobs[-1].end_frame > limit_frame:
                self.next_frame = jobs[-1].frame
                self._unstarted.discard(jobs[-1])
                self.dispatcher.remove_job(jobs.pop())

    def _open_live_frames(self, cluster_time: float, end_frame: int, now: float) -> None:
        for job in itertools.islice(self._jobs, self._window.size if self._unstarted else 0):
            if job in self._unstarted:
                self._unstarted.remove(job)
                self.dispatcher.add_job(job)
        free_slot_count = min(
            self._window.size - len(self._jobs),
            MAX_UNSAVED_COUNT - len(self._finished),
            round(BACKLOG_SPEED * max(self._frames_per_tick, 1)),
            end_frame - self.next_frame,
        )
        for _ in range(free_slot_count):
            if (frame := self.next_frame) >= end_frame:
                break
            job = Job(frame, frame + 1, self._changes.get_roster(frame))
            age_s = cluster_time - self._band.get_start_time(job.end_frame)
            if not is_old_frame(age_s, self._budget_s):
                job.ended_at = now - age_s
            elif self._follows_insufficient and end_frame - frame > MIN_RANGE_BACKLOG_COUNT:
                # After an outage of any length, one range query can close the whole backlog.
                job.end_frame = self._band.get_frame(cluster_time - self._budget_s)
                job.end_frame = min(job.end_frame, self._changes.get_next_change_frame(frame))
            self._jobs.append(job)
            self.dispatcher.add_job(job)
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
        jobs = self._recovery_jobs
        if not jobs:
            self.backfill.start_pass(saved_end_frame, now)
        per_tick = RECOVERY_SPEED * self._frames_per_tick
        self._recovery_allowance = min(self._recovery_allowance, 1) + per_tick
        urgency = min(2 * self.backfill.unrecovered_count / self._log_capacity, 1)
        window_size = max(self._recovery_window.size, int(urgency * URGENT_RECOVERY_COUNT))
        window_size = min(window_size, self._window.size - len(self._jobs))
        for _ in range(min(window_size - len(jobs), int(self._recovery_allowance))):
            if (frames := self.backfill.take_range()) is None:
                break
            jobs.append(Job(*frames, self.backfill.get_roster(frames[0]), is_recovery=True))
            self.dispatcher.add_job(jobs[-1])
            self._recovery_allowance -= 1

    def _handle_shortfall(self, job: Job, now: float) -> None:
        shortfall, routing = classify_shortfall(job), self._routing
        is_overdue = job.overdue_since is not None
        job.timeline.awaited = job.roster.enabled & ~job.replies.holding
        if job.presumed_duplicates & ~self._health.duplicates:
            self.dispatcher.restart_job(job)
        elif shortfall is Shortfall.SPLIT:
            self._split_range(job)
        elif shortfall is Shortfall.PROVEN:  # The rest of the answers only give better reasons.
            if job.is_recovery or is_overdue or not job.replies.silent & ~routing.suspects:
                self._close_job(job, now, is_recoverable=False)
        elif job.is_recovery:
            self._await_recovery_quorum(job, shortfall, now)
        elif (
            is_overdue
            and job is self._jobs[0]
            and routing.assignments
            and self._outage_timer.is_expired(self._jobs, routing, self._health, now)
        ):
            self._expire_job(job, now)

    def _await_recovery_quorum(self, job: Job, shortfall: Shortfall, now: float) -> None:
        replies, since = job.replies, job.overdue_since
        is_timed_out = since is not None and now >= since + 2 * self._link_timeout_s
        is_complete = not replies.pending & self._routing.delays.paced
        if shortfall is Shortfall.UNPROVEN and (is_timed_out or is_complete):
            resending = replies.postponed & self._health.sending
            if not job.is_quorum(replies.contributors | resending):
                job.proven = replies.contributors
                self.dispatcher.restart_job(job)
                return
        possible = job.roster.possible & ~replies.lacking & ~job.proven_duplicates
        may_reach_quorum = job.is_quorum(replies.holding | replies.unproven | replies.pending)
        may_be_proven = not job.is_quorum(possible & ~replies.pending)
        if is_timed_out or not (may_reach_quorum or may_be_proven):
            awaited = find_awaited_receivers(job, self._routing.connected, self._health.sending)
            if awaited and job.roster == self.backfill.get_roster(job.frame):
                self.backfill.block_range((job.frame, job.end_frame), awaited, now)
            self.dispatcher.remove_job(job)
            self._recovery_jobs.remove(job)

    def _expire_job(self, job: Job, now: float) -> None:
        end_frame = self._outage_timer.limit_end_frame(job.end_frame, now)
        confirmed_end_frame = get_confirmed_end_frame(job)
        if confirmed_end_frame == job.end_frame:
            end_frame = job.end_frame
        elif end_frame <= job.frame:
            if confirmed_end_frame > job.frame:
                self._split_range(job)
            else:
                self.dispatcher.restart_job(job)
            return
        if end_frame < job.end_frame:
            self._jobs.insert(1, Job(end_frame, job.end_frame, job.roster))
            self.dispatcher.add_job(self._jobs[1])
            job.end_frame = end_frame
        self._outage_timer.record_timeout(job)
        self._close_job(job, now, is_recoverable=True)

    def _close_job(self, job: Job, now: float, *, is_recoverable: bool) -> None:
        self.dispatcher.remove_job(job)
        job.record = job.create_insufficient_record(self._routing.linked)
        job.is_recoverable = is_recoverable
        job.timeline.enter_stage(Stage.EARLIER_FRAME, now)

    def _split_range(self, job: Job) -> None:
        self.dispatcher.remove_job(job)
        if job.is_recovery:
            self._recovery_jobs.remove(job)
            for part in job.list_parts():
                self.backfill.queue_range(*part)
            return
        index = self._jobs.index(job)
        del self._jobs[index]
        for offset, part in enumerate(job.list_parts()):
            self._jobs.insert(index + offset, Job(*part, job.roster))
            self._unstarted.add(self._jobs[index + offset])
