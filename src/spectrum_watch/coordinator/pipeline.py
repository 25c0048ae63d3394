"""The frames in flight under one epoch and roster: when to ask, wait, retry and close. No I/O.

Frames finish in any order and leave in frame order. An iteration before the last scan goes on
without stragglers, since it is only a hint. The others wait for every receiver that is expected to
answer, because the map's contributors must all vote and verify. `insufficient` is permanent, so it
needs either proof that the measurements do not exist or an expired outage timer.
"""

import math
from collections import Counter, deque
from collections.abc import Iterator

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration
from spectrum_watch.coordinator.fleet import GATHERING_TIMEOUT_S, Fleet
from spectrum_watch.coordinator.job import Attempt, Job
from spectrum_watch.coordinator.pacing import BULK_SHARE, TickWindow
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.coordinator.stragglers import Stragglers
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap
from spectrum_watch.protocol.fusion import MAX_SPAN_COUNT, Outcome, Sums, Work
from spectrum_watch.protocol.records import MapRecord, Status
from spectrum_watch.recovery.crowding import CrowdingMonitor
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.planner import (
    Policy,
    plan_first_query,
    plan_query,
    requires_all_replies,
)
from spectrum_watch.recovery.query import encode_queries
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import decode_sum
from spectrum_watch.recovery.verifier import verify_frame

MAX_JOB_COUNT = 2000
"""No further frame opens while this many wait behind an unfinished one."""
MAX_TICK_COUNT = 1024
HINT_FRAME_COUNT = 8
HINT_SHARE = BULK_SHARE
"""The share of expected answers with which an iteration may end as a hint. A quorum suffices once
the rest is as late again as the quorum was."""
PROBE_PART_COUNT = 8
RANGE_DELAY_S = 0.1
"""How long an `insufficient` record waits for equal successors to join it."""
SILENCE_TIMEOUT_FACTOR = 6
"""An overdue frame waits this many straggler timeouts for radios; a query, twice as many."""


class Pipeline:
    def __init__(
        self,
        configuration: Configuration,
        fleet: Fleet,
        roster: Roster,
        first_frame: int,
        counters: Counter[str],
        now: float,
    ) -> None:
        self._band = band = configuration.band
        self._shape = Shape(band.projection_count, band.channel_count)
        self._straggler_timeout_s = configuration.timing.straggler_timeout_ms / 1000
        self._insufficient_timeout_s = configuration.timing.insufficient_timeout_ms / 1000
        self._fleet = fleet
        self._roster = roster
        self._quorum = roster.quorum
        self._counters = counters
        self._started_at = now
        self._next_frame = self._clock_frame = first_frame
        self._jobs: list[Job] = []
        self._ticks: dict[int, list[tuple[Job, Attempt]]] = {}
        self._recent: deque[Occupancy] = deque(maxlen=HINT_FRAME_COUNT)
        self._crowding = CrowdingMonitor()
        self._quorum_seen_at = -math.inf
        self._outage_since = math.inf
        self._reconnected = 0
        """The receivers that have connected since the last quorum."""
        self._reconnected_at = -math.inf
        self._follows_insufficient = False
        self._open_range: MapRecord | None = None
        self._range_deadline = now
        self.window = TickWindow(
            configuration.timing.tick_period_ms / 1000, self._straggler_timeout_s
        )
        self.stragglers = Stragglers()

    def start_tick(
        self, number: int, clock_frame: int, saved_end_frame: int, now: float
    ) -> Work | None:
        """Open the frames before `clock_frame`, and return the queries that are due."""
        self._clock_frame = clock_frame
        self.settle_jobs(now, is_tick=True)
        self._open_frames(clock_frame)
        due = [job for job in self._list_unfinished_jobs() if job.attempt is None]
        if not due:
            return None
        due.sort(key=lambda job: job.is_probe)
        entries, queries = [], []
        for job in due:
            job.attempt = Attempt(now, self._fleet.usable)
            entries.append((job, job.attempt))
            if not job.is_probe:
                policy = Policy(self._fleet.usable.bit_count(), is_round_trip_costly=False)
                job.query = job.query or plan_first_query(self._shape, list(self._recent), policy)
                queries.append(job.query)
        self.window.add_tick(number, self._fleet.usable & ~self.stragglers.lagging, now)
        self._ticks[number] = entries
        self._ticks.pop(number - MAX_TICK_COUNT, None)
        frames = [job.frame for job in due[: len(queries)]]
        probes = [(job.frame, job.end_frame) for job in due[len(queries) :]]
        return Work(clock_frame, saved_end_frame, frames, encode_queries(queries), probes)

    def add_sums(self, message: Sums, now: float) -> None:
        entries = self._ticks.get(message.number, ())
        if not entries:
            return
        if any(not 0 <= item[0] < len(entries) for item in (*message.sums, *message.outcomes)):
            raise ProtocolError(f"sums name a span that tick {message.number} lacks")
        round_trip_s = now - entries[0][1].sent_at
        replied = 0
        for index, bitmap, data in message.sums:
            job, attempt = entries[index]
            contributors = decode_bitmap(bitmap)
            replied |= contributors
            if job.attempt is attempt or round_trip_s < self._straggler_timeout_s:
                self.stragglers.note_timely_answers(contributors, now)
            if job.attempt is attempt and job.query is not None:
                if contributors & (attempt.contributors | ~self._roster.enabled):
                    # A sum cannot be taken apart, so ask again rather than lose the others in it.
                    self._counters["refused_sums"] += 1
                    job.attempt = None
                    continue
                part = decode_sum(self._shape, job.query, contributors, data)
                attempt.total = attempt.total.merge(part) if attempt.total else part
                attempt.settled |= contributors
        self.stragglers.cancel_deadlines(replied)
        for index, outcome, bitmap in message.outcomes:
            attempt = entries[index][1]
            receivers = decode_bitmap(bitmap) & self._roster.enabled
            attempt.outcomes[outcome] |= receivers
            if outcome not in (Outcome.WAITING, Outcome.DELAYED):
                attempt.settled |= receivers
                self.stragglers.cancel_deadlines(receivers)
            replied |= receivers
        self.window.add_replies(message.number, replied, max(round_trip_s - message.held_s, 0), now)

    def forget_routes(self, rerouted: int, now: float) -> None:
        """Stop waiting for receivers whose requests may have been lost."""
        self._stop_waiting(rerouted)
        self.stragglers.start_probation(rerouted, now)
        if returned := rerouted & self._fleet.usable & ~self._reconnected:
            self._reconnected, self._reconnected_at = self._reconnected | returned, now
        for job in self._list_unfinished_jobs():
            if job.attempt:
                job.attempt.asked &= ~rerouted

    def settle_jobs(self, now: float, *, is_tick: bool = False) -> None:
        """End every iteration that has enough answers, or has waited long enough."""
        self._time_out(self.stragglers.take_overdue_receivers(now))
        for job in self._list_unfinished_jobs():
            if (attempt := job.attempt) is None:
                continue
            if self._is_quorum(attempt.contributors):
                self._settle_iteration(job, attempt, now, is_tick)
            elif job.is_probe and self._may_hold_maps(attempt):
                index = self._jobs.index(job)
                self._jobs[index : index + 1] = job.split(PROBE_PART_COUNT)
            elif is_tick:
                self._settle_shortfall(job, attempt, now)

    def take_records(self, now: float) -> list[MapRecord]:
        """Remove the finished frames at the head, joining equal `insufficient` neighbours."""
        records = []
        for record in self._pop_finished_records():
            held, self._open_range = self._open_range, None
            if held and replace(record, frame=held.frame, frame_count=held.frame_count) == held:
                record = replace(held, frame_count=held.frame_count + record.frame_count)
            else:
                records += [held] if held else []
                self._range_deadline = now + RANGE_DELAY_S
            self._follows_insufficient = record.status is Status.INSUFFICIENT
            if self._follows_insufficient:
                self._open_range = record
            else:
                records.append(record)
        held = self._open_range
        if held and now >= self._range_deadline:
            records.append(held)
            self._open_range = None
        return records

    def _time_out(self, stragglers: int) -> None:
        if stragglers:
            self._counters["straggler_timeouts"] += 1
            self._stop_waiting(stragglers)

    def _stop_waiting(self, receivers: int) -> None:
        self.stragglers.lagging |= receivers
        self.window.forget_receivers(receivers)

    def _pop_finished_records(self) -> Iterator[MapRecord]:
        while self._jobs and (record := self._jobs[0].record):
            del self._jobs[0]
            yield record

    def _list_unfinished_jobs(self) -> list[Job]:
        return [job for job in self._jobs if job.record is None][:MAX_SPAN_COUNT]

    def _open_frames(self, end_frame: int) -> None:
        vacancies = min(
            MAX_SPAN_COUNT - len(self._list_unfinished_jobs()), MAX_JOB_COUNT - len(self._jobs)
        )
        for _ in range(vacancies):
            backlog = end_frame - self._next_frame
            if backlog <= 0:
                break
            # After an outage of any length, one probe can close the whole backlog.
            size = backlog if self._follows_insufficient and backlog > MAX_SPAN_COUNT else 1
            self._jobs.append(Job(self._next_frame, self._next_frame + size))
            self._next_frame += size

    def _is_quorum(self, receivers: int) -> bool:
        return receivers.bit_count() >= self._quorum

    def _may_hold_maps(self, attempt: Attempt) -> bool:
        outcomes = attempt.outcomes
        return bool(outcomes[Outcome.MIXED]) or self._is_quorum(outcomes[Outcome.STORED])

    def _settle_iteration(self, job: Job, attempt: Attempt, now: float, is_tick: bool) -> None:
        assert job.query is not None and attempt.total is not None
        if attempt.quorum_at is None:
            attempt.quorum_at = self._quorum_seen_at = now
            self._outage_since, self._reconnected = math.inf, 0
        # A large batch is slow for every receiver, so the wait grows with the quorum's own time.
        quorum_delay_s = attempt.quorum_at - attempt.sent_at
        timeout = max(self._straggler_timeout_s, 2 * quorum_delay_s)
        stragglers = attempt.pending & ~self.stragglers.lagging
        is_waiting = stragglers and now < attempt.quorum_at + timeout
        if is_waiting:
            is_enough = (
                stragglers.bit_count() <= (1 - HINT_SHARE) * attempt.asked.bit_count()
                or now >= attempt.quorum_at + quorum_delay_s
            )
            if attempt.looks_final or not (is_tick and is_enough):
                return
            self.stragglers.set_deadline(stragglers, attempt.quorum_at + timeout)
        else:
            self._time_out(stragglers)
        iterations = [*job.iterations, Iteration(job.query, attempt.total)]
        expected = attempt.contributors | (stragglers if is_waiting else 0)
        policy = Policy(expected.bit_count(), is_round_trip_costly=False)
        if is_waiting and (job.iterations or requires_all_replies(self._shape, iterations, policy)):
            attempt.looks_final = True  # Its votes may be the last; every contributor must vote.
        elif not is_waiting and (result := verify_frame(self._shape, iterations)):
            self._recent.append(result)
            self._finish(job, attempt, self._crowding.classify_frame(result))
        else:
            job.query, job.iterations = plan_query(self._shape, iterations, policy), iterations
            job.attempt, job.retry_count = None, 0

    def _settle_shortfall(self, job: Job, attempt: Attempt, now: float) -> None:
        """Retry, close as `insufficient`, or keep waiting for an attempt that lacks a quorum."""
        if not self._fleet.assignments:
            # With no aggregator in reach, this coordinator may be the one that is cut off.
            self._outage_since = math.inf
            return
        waited_s = now - attempt.sent_at
        if attempt.pending and waited_s < self._straggler_timeout_s:
            return
        outcomes = attempt.outcomes
        lacking = outcomes[Outcome.SKIPPED] | outcomes[Outcome.INVALID]
        if not self._is_quorum(self._roster.enabled & ~lacking):
            self._finish(job, attempt, None)
            return
        self._outage_since = min(self._outage_since, now)
        answering = attempt.contributors | outcomes[Outcome.STORED]
        possible = answering | attempt.pending
        if not self._is_quorum(possible):
            self.stragglers.lagging &= ~self._fleet.usable  # When the fleet returns, wait for all.
        silence_timeout_s = SILENCE_TIMEOUT_FACTOR * self._straggler_timeout_s
        is_expired = waited_s >= 2 * silence_timeout_s * 2**job.retry_count
        if self._is_quorum(answering | (attempt.pending & ~attempt.without_radio)):
            # The fleet may be merely slow. Reissuing would add load and discard the answers so far,
            # and closing would lose a map, so both wait for the timeout. See journal/overload.md.
            may_close = is_expired and job.retry_count > 0
        else:
            unasked = self._fleet.usable & ~attempt.asked & ~attempt.settled
            if unasked and self._is_quorum(possible | unasked):
                job.attempt = None
                return
            may_close = waited_s >= silence_timeout_s or not self._is_quorum(possible)
        if may_close and self._is_overdue(job, attempt, now):
            self._finish(job, attempt, None)
        elif is_expired:
            job.attempt, job.retry_count = None, job.retry_count + 1

    def _is_overdue(self, job: Job, attempt: Attempt, now: float) -> bool:
        timeout = self._insufficient_timeout_s
        if now < self._reconnected_at + GATHERING_TIMEOUT_S:
            timeout *= 2  # The outage may be over: a fleet takes seconds to reconnect.
        if now - self._outage_since >= timeout:
            return True
        # Other frames keep resetting the outage timer, so this frame's own age decides. Not during
        # an outage, though: a short one would then close every frame of an old backlog.
        age_s = self._band.get_start_time(self._clock_frame - job.end_frame)
        return (
            min(age_s, now - self._started_at) >= timeout
            and self._quorum_seen_at >= attempt.sent_at
            and self._is_quorum(self._fleet.usable)
        )

    def _finish(self, job: Job, attempt: Attempt, occupancy: Occupancy | None) -> None:
        job.record = job.create_record(attempt, occupancy, self._roster, self._fleet.duplicates)
        job.iterations = []
        job.attempt = job.query = attempt.total = None
