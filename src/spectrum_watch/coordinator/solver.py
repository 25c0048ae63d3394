"""Takes jobs through their iterations: whom to ask, and when to go on without the rest. No I/O.

The next query is planned as soon as most receivers have answered, and goes to all of them. Late
answers still join the earlier iterations, so only the last iteration excludes anyone.
"""

import math
from collections import Counter
from collections.abc import Callable
from itertools import pairwise

from spectrum_watch.aggregation.merge import Replies
from spectrum_watch.configuration import Configuration, NodeId
from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.coordinator.hint_history import HintHistory
from spectrum_watch.coordinator.job import (
    MAX_UNPINNED_ITERATION_COUNT,
    Exchange,
    Job,
    convert_to_occupancy,
)
from spectrum_watch.coordinator.mismatch_budget import MAX_CHANGE_PROBABILITY, MismatchBudget
from spectrum_watch.coordinator.routing import Routing
from spectrum_watch.coordinator.status_decider import StatusDecider
from spectrum_watch.coordinator.wait_budget import WaitBudget
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.fusion import Outcome, Sums, Task
from spectrum_watch.protocol.records import MapRecord
from spectrum_watch.protocol.traces import Stage
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.planner import (
    Policy,
    get_prediction,
    plan_first_query,
    plan_query,
    requires_all_replies,
)
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import decode_sum
from spectrum_watch.recovery.verifier import verify_frame

PLANNING_FRACTION = 0.81
MIN_PLANNING_FRACTION = 0.7
"""The shares of the asked receivers from whose answers the next query is planned: at once, and at a
tick. The first is what all aggregators report together; the second lets one in eight be behind."""

MAX_MISSING_FRACTION = 0.015
"""Excluding the missing receivers is cheap if they are this few, and unlikely to matter."""


class Solver:
    def __init__(
        self,
        configuration: Configuration,
        routing: Routing,
        health: FleetHealth,
        last_record: MapRecord | None,
        counters: Counter[str],
        read_time: Callable[[float], float],
    ) -> None:
        """`read_time` returns, for traces only, the time within the step that began at `now`."""
        self._read_time = read_time
        self._shape = Shape(configuration.band.projection_count, configuration.band.channel_count)
        self._tick_period_s = configuration.timing.tick_period_ms / 1000
        self._link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._routing = routing
        self._health = health
        self._counters = counters
        self._next_task_id = 0
        self._tasks: dict[int, tuple[Job, Exchange, dict[NodeId, int]]] = {}
        """Each open task, with the assignments under which it was sent."""
        self._histories = HintHistory(), HintHistory()
        if last_record and last_record.channels:
            self._histories[0].add_hint(last_record.frame, convert_to_occupancy(last_record))
        self.statuses = StatusDecider(configuration.band.frame_period_ms / 1000, last_record)
        self._path_delay_s = math.inf
        """The shortest time in which a quorum has answered."""
        self.wait_budget = WaitBudget(configuration)
        self._mismatch_budget = MismatchBudget()
        self.evaluation_count = 0
        self.updated_jobs: set[Job] = set()
        """The jobs with replies that the scheduler has not acted on."""

    def create_task(self, job: Job, saved_end_frame: int, now: float) -> tuple[Task, bytes]:
        """Start `job`'s next iteration. Return its task, and the receivers that are not asked."""
        connected = self._routing.connected
        if not job.is_bulk:
            job.presumed_duplicates |= self._health.duplicates
        asked = self._choose_receivers(job)
        query, job.next_query = job.next_query, None
        if query is None and not job.is_range:
            recent = self._histories[job.is_recovery].list_hints(job.frame)
            query = plan_first_query(self._shape, recent, self._choose_policy(job, asked))
        task = Task(
            self._next_task_id,
            job.frame - saved_end_frame,
            query.encoded if query else b"",
            job.end_frame - job.frame,
            accepts_unproven=job.proven is not None,
        )
        self._next_task_id += 1
        asked_at = max(now, job.end_time or now)
        exchange = Exchange(task.id, query, asked_at, Replies(asked, task.is_live))
        job.exchanges.append(exchange)
        stage = Stage.QUORUM if len(job.exchanges) > 1 else Stage.MEASUREMENT
        job.timeline.enter_stage(stage, self._read_time(now), len(job.exchanges))
        self._tasks[task.id] = job, exchange, self._routing.assignments
        return task, encode_bitmap(connected & ~asked)

    def get_usable_receivers(self, job: Job) -> int:
        return self._routing.connected & job.roster.enabled & ~job.duplicates

    def _choose_receivers(self, job: Job) -> int:
        asked = self.get_usable_receivers(job)
        if len(job.exchanges) > 1:  # A receiver that joins later would need another scan.
            asked &= job.replies.asked
        if job.is_pinned:
            return asked & job.replies.contributors
        if len(job.exchanges) == MAX_UNPINNED_ITERATION_COUNT:
            job.is_extended |= not self._mismatch_budget.can_afford(1)  # None can join later.
            awaited = self.get_awaited_receivers(job) & ~self._get_stragglers(job)
            return asked & (job.replies.contributors | awaited)
        return asked

    def abandon_attempt(self, job: Job) -> None:
        """Ignore further answers for `job`. Its next task, if any, starts again."""
        for exchange in job.exchanges:
            del self._tasks[exchange.task_id]
        self.updated_jobs.discard(job)
        job.exchanges, job.next_query, job.result = [], None, None
        job.presumed_duplicates = job.overdue = 0

    def add_sums(self, message: Sums, now: float) -> None:
        for task_id, bitmap, data in message.sums:
            if task_id not in self._tasks:
                continue
            job, exchange, _ = self._tasks[task_id]
            contributors, replies = decode_bitmap(bitmap), exchange.replies
            if not exchange.query or contributors & (replies.contributors | ~job.roster.enabled):
                # A sum cannot be taken apart, so ask again rather than lose the others in it.
                self._counters["refused_sums"] += 1
                self.abandon_attempt(job)
                continue
            replies.set_total(
                decode_sum(self._shape, exchange.query, contributors, data, replies.total)
            )
            self.updated_jobs.add(job)
            if exchange.quorum_at is None and job.is_quorum(replies.contributors):
                exchange.quorum_at = now
                if exchange is job.exchanges[-1]:
                    job.timeline.enter_stage(Stage.STRAGGLERS, now, len(job.exchanges))
                if exchange is not job.exchanges[0]:  # The first also waits for the radios.
                    self._path_delay_s = min(self._path_delay_s, now - exchange.asked_at)
        for task_id, outcome, bitmap in message.outcomes:
            if task_id in self._tasks:
                job, exchange, _ = self._tasks[task_id]
                exchange.replies.add_outcome(outcome, decode_bitmap(bitmap) & job.roster.enabled)

    def forget_routes(self, aggregator: NodeId, receivers: int) -> None:
        for _, exchange, assignments in self._tasks.values():
            exchange.replies.remove_receivers(receivers & assignments.get(aggregator, 0))

    def evaluate_job(self, job: Job, now: float, is_tick: bool, is_oldest: bool) -> None:
        """Set `job.next_query` or `job.record` if it is time. Its last iteration has a quorum."""
        exchange, replies, deadlines = job.exchanges[-1], job.replies, self._routing.deadlines
        awaited = self.get_awaited_receivers(job)
        job.waiting_tick = None
        if awaited:
            if is_oldest:
                job.timeline.enter_stage(Stage.STRAGGLERS, now, len(job.exchanges))
            job.timeline.awaited = awaited
        if awaited and job.is_bulk and now >= self._get_bulk_deadline(exchange):
            self.wait_budget.stragglers |= awaited
        count, missing_count = replies.contributors.bit_count(), awaited.bit_count()
        target_time, limit_time = self._get_deadlines(job, awaited)
        is_due = not awaited or now >= limit_time
        job.overdue = awaited if now >= deadlines.get_overdue_time(*exchange.times) else 0
        if awaited & ~replies.pending and not is_due:
            if now >= deadlines.get_backlog_time(*exchange.times):
                self.abandon_attempt(job)  # Receivers answer a recovery task only once.
                job.overdue = awaited
            return
        is_nearly_complete = missing_count <= MAX_MISSING_FRACTION * count
        if not (is_due or (is_nearly_complete and now >= target_time)):
            fraction = MIN_PLANNING_FRACTION if is_tick else PLANNING_FRACTION
            overdue_time = exchange.asked_at + 2 * deadlines.iteration_s
            if not (exchange.evaluated_count or job.is_bulk or job.is_pinned) and (
                count >= fraction * (count + missing_count) or (is_tick and now >= overdue_time)
            ):
                self._evaluate_answers(job, awaited, now, is_early=True)
            return

        def may_end() -> bool:
            if job.result and awaited and not (is_oldest or job.is_recovery):
                return False  # Maps leave in order, so waiting costs nothing yet.
            return is_due or job.result is None or _is_cheap(job.result, missing_count)

        if may_end() and (count != exchange.evaluated_count or job.result is None):
            self._evaluate_answers(job, awaited, now, is_early=False)
        if job.result and may_end():
            self._finish_job(job, job.result, now)
        elif job.result and (is_due or _is_cheap(job.result, missing_count)):
            job.timeline.enter_stage(Stage.EARLIER_FRAME, self._read_time(now))

    def _finish_job(self, job: Job, result: Occupancy, now: float) -> None:
        """Set `job.record`, unless the healthy receivers that it lacks must be awaited."""
        budget, healthy = self._mismatch_budget, self._get_healthy_receivers()
        first, contributors = job.exchanges[0].replies, job.replies.contributors
        missing = (first.contributors | first.silent) & healthy & ~contributors
        probability = result.estimate_change_probability(missing.bit_count())
        if silent := job.replies.silent & healthy:
            if job.is_extended:
                budget.unresponsive |= silent
            elif not budget.can_afford(probability):
                job.is_extended = True
                return
        budget.note_map(contributors, probability)
        self.wait_budget.note_map(contributors)
        job.record = job.create_map(result, contributors, self._routing.linked)
        job.unpooled_result = result
        job.timeline.enter_stage(Stage.EARLIER_FRAME, self._read_time(now))
        self.abandon_attempt(job)

    def _get_healthy_receivers(self) -> int:
        routing = self._routing
        late = self.wait_budget.stragglers | self._mismatch_budget.unresponsive
        return routing.connected & ~(routing.unhealthy | late)

    def _evaluate_answers(self, job: Job, awaited: int, now: float, *, is_early: bool) -> None:
        job.timeline.enter_stage(Stage.VERIFICATION, now, len(job.exchanges))
        self._verify_or_plan(job, awaited, is_early=is_early)
        if job.needs_task:
            job.timeline.enter_stage(Stage.TICK, self._read_time(now), len(job.exchanges) + 1)
        elif awaited:
            job.timeline.enter_stage(Stage.STRAGGLERS, self._read_time(now), len(job.exchanges))
            job.timeline.awaited = awaited

    def _verify_or_plan(self, job: Job, awaited: int, *, is_early: bool) -> None:
        """Set the result or the next query, or neither if the awaited answers will probably do."""
        contributors = job.replies.contributors
        if job.is_bulk:
            job.proven_duplicates |= self._health.matrices.find_duplicates(contributors, job.frame)
        if contributors & (job.proven_duplicates if job.is_bulk else self._health.duplicates):
            self.abandon_attempt(job)
            return
        job.exchanges[-1].evaluated_count = contributors.bit_count()
        self.evaluation_count += 1
        iterations = [item.get_iteration() for item in job.exchanges]
        is_hint = is_early and len(iterations) == 1
        job.result = None if is_hint else verify_frame(self._shape, iterations)
        if job.result:
            self._histories[job.is_recovery].add_hint(job.frame, job.result)
            return
        policy = self._choose_policy(job, contributors | awaited)
        if is_hint or not (is_early and requires_all_replies(self._shape, iterations, policy)):
            job.next_query = plan_query(self._shape, iterations, policy)
            job.overdue = 0
            if prediction := get_prediction(job.next_query):  # A hint until the result replaces it.
                self._histories[job.is_recovery].add_hint(job.frame, prediction)

    def get_awaited_receivers(self, job: Job) -> int:
        """Return the receivers whose answers to the last iteration are worth waiting for."""
        replies, routing, stragglers = job.replies, self._routing, self.wait_budget.stragglers
        awaited = replies.pending & ~replies.outcomes[Outcome.WAITING]
        delayed = replies.outcomes[Outcome.DELAYED]
        if job.is_recovery:
            resending = (delayed | replies.outcomes[Outcome.IMMINENT]) & self._health.sending
            awaited |= resending & ~stragglers
        if job.is_bulk:  # A backlog makes answers overdue, so `stalled` proves nothing.
            return awaited & ~(stragglers & (routing.deadlines.slow | delayed))
        awaited &= ~(routing.deadlines.slow if job.is_pinned else routing.lagging)
        if job.is_extended:
            awaited |= replies.silent & self._get_healthy_receivers()
        return awaited if job.end_time is None else awaited & ~delayed

    def _get_deadlines(self, job: Job, awaited: int) -> tuple[float, float]:
        """Return when the last iteration ends if exclusion is cheap, and when it ends anyway."""
        exchange, deadlines = job.exchanges[-1], self._routing.deadlines
        asked_at = exchange.asked_at
        if job.end_time is not None:
            target_time = deadlines.get_target_time(job.end_time, asked_at)
            limit_time = deadlines.get_limit_time(job.end_time, *exchange.times)
        elif not job.is_bulk:
            target_time = limit_time = deadlines.get_backlog_time(*exchange.times)
        elif awaited & ~self._get_stragglers(job):
            target_time = limit_time = self._get_bulk_deadline(exchange)
        else:
            target_time = limit_time = deadlines.get_overdue_time(*exchange.times)
        if job.is_pinned:
            # Losing a contributor repeats the work so far, so waiting as long again is worthwhile.
            timeout_s = min(self._get_work_duration_s(job), self._link_timeout_s)
            target_time = limit_time = max(limit_time, asked_at + timeout_s)
        if job.is_extended and job.replies.silent & self._get_healthy_receivers():
            target_time = limit_time = max(limit_time, deadlines.get_extended_time(asked_at))
        return target_time, limit_time

    def _get_stragglers(self, job: Job) -> int:
        """A frame that opened in time is no backlog, so `lagging` still singles receivers out."""
        is_queued = job.is_bulk and job.latency_origin is not None
        return self.wait_budget.stragglers | (self._routing.lagging if is_queued else 0)

    def _get_work_duration_s(self, job: Job) -> float:
        """Waits for overdue answers do not count, or each would lengthen the next."""
        get_overdue_time = self._routing.deadlines.get_overdue_time
        return sum(
            min(following.asked_at, get_overdue_time(*item.times) + self._tick_period_s)
            - item.asked_at
            for item, following in pairwise(job.exchanges)
        )

    def _get_bulk_deadline(self, exchange: Exchange) -> float:
        asked_at, quorum_at = exchange.times
        backlog_time = self._routing.deadlines.get_backlog_time(asked_at, quorum_at)
        return max(backlog_time, quorum_at + self.wait_budget.remaining_s)

    def _choose_policy(self, job: Job, expected: int) -> Policy:
        # Wider queries save round trips, but cost CPU, which a backlog or congestion makes scarce.
        is_short_of_cpu = job.is_bulk or self._routing.pacing.is_congested
        is_distant = self._path_delay_s > self._tick_period_s
        return Policy(expected.bit_count(), is_distant and not is_short_of_cpu)


def _is_cheap(occupancy: Occupancy, missing_count: int) -> bool:
    return occupancy.estimate_change_probability(missing_count) <= MAX_CHANGE_PROBABILITY
