"""Sets each solved frame's status, and delays a frame whose status later ones decide. No I/O.

Crowding evidence is pooled in frame order, although frames finish in any order. The live frames and
each range in recovery are separate *runs*, so a status depends only on nearby frames.
"""

from collections import deque
from dataclasses import dataclass, field
from operator import attrgetter

from msgspec.structs import replace

from spectrum_watch.coordinator.job import Job
from spectrum_watch.protocol.records import MapRecord, Status
from spectrum_watch.recovery.lookahead import MAX_UNDECIDED_COUNT, CrowdingLookahead
from spectrum_watch.recovery.occupancy import Occupancy

MAX_DELAY_S = 0.5
MAX_GAP_FRAME_COUNT = MAX_UNDECIDED_COUNT
"""A run continues across this many frames without a map."""
MAX_RUN_COUNT = 32


@dataclass(slots=True, eq=False)
class _Run:
    end_frame: int
    lookahead: CrowdingLookahead[Job] = field(default_factory=CrowdingLookahead)


class StatusDecider:
    def __init__(self, frame_period_s: float, last_record: MapRecord | None) -> None:
        self._live_run = _Run(last_record.end_frame if last_record else 0)
        if last_record and last_record.status is Status.SATURATED:
            self._live_run.lookahead.monitor.resume_saturation()
        self._runs: deque[_Run] = deque(maxlen=MAX_RUN_COUNT)
        """Those that recovery may continue, the most recently used first."""
        self._timeout_s = 0.0
        if frame_period_s < MAX_DELAY_S:
            self._timeout_s = min(MAX_UNDECIDED_COUNT * frame_period_s, MAX_DELAY_S)

    def pool_live_result(self, job: Job, now: float) -> None:
        """Call for each finished live job, in frame order."""
        if job.result:
            if job.frame - self._live_run.end_frame > MAX_GAP_FRAME_COUNT:
                self._runs.appendleft(self._live_run)
                self._live_run = self._create_run(job.frame)
            self._pool_result(self._live_run, job, job.result, now)

    def await_live_job(self, job: Job, now: float) -> None:
        self._await_job(self._live_run, job, now)

    def pool_recovery_results(self, jobs: list[Job], now: float) -> None:
        """Pool the finished `jobs` that follow no unfinished frame."""
        blocked_frame = -1
        for job in sorted(jobs, key=attrgetter("frame")):
            if job.frame <= blocked_frame:
                blocked_frame = job.end_frame + MAX_GAP_FRAME_COUNT
            elif job.result and job.status_deadline is None:
                if run := self._find_run(job.frame):
                    self._runs.remove(run)
                self._runs.appendleft(run or self._create_run(job.frame))
                self._pool_result(self._runs[0], job, job.result, now)
            elif job.record is None and not job.is_range:
                blocked_frame = job.end_frame + MAX_GAP_FRAME_COUNT
                if run := self._find_run(job.frame):
                    self._await_job(run, job, now)

    def _find_run(self, frame: int) -> _Run | None:
        runs = [run for run in self._runs if 0 <= frame - run.end_frame <= MAX_GAP_FRAME_COUNT]
        return max(runs, key=attrgetter("end_frame"), default=None)

    def _create_run(self, frame: int) -> _Run:
        """A short run has too little evidence of its own, so it starts from the latest levels."""
        run, latest_runs = _Run(frame), [self._live_run, *self._runs][:2]
        level = max(item.lookahead.monitor.level for item in latest_runs)
        run.lookahead.monitor.resume_after_gap(level)
        return run

    def _await_job(self, run: _Run, job: Job, now: float) -> None:
        """Suspend the timeouts of `run` while `job`, the next frame of a backlog, is unsolved."""
        if job.is_old and job.frame == run.end_frame:
            for item in run.lookahead.undecided:
                item.status_deadline = now + self._timeout_s

    def _pool_result(self, run: _Run, job: Job, result: Occupancy, now: float) -> None:
        """Update the records of `job`, whose `result` this is, and of the undecided jobs."""
        job.status_deadline = now + self._timeout_s
        run.end_frame, undecided = job.end_frame, run.lookahead.undecided
        candidates = [*undecided, job]
        for item in run.lookahead.add_frame(job, result):
            assert item.record is not None
            item.record = replace(item.record, status=Status.SATURATED)
        for item in candidates:
            if item not in undecided:
                item.status_deadline = now

    def get_final_record(self, job: Job, now: float) -> MapRecord | None:
        """Return `job`'s record, unless it has none or may still become `saturated`."""
        is_decided = job.status_deadline is not None and now >= job.status_deadline
        return job.record if is_decided or not job.result else None
