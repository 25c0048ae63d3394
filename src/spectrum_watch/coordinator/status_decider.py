"""Sets each solved frame's status, and delays a frame whose status later ones decide. No I/O."""

from msgspec.structs import replace

from spectrum_watch.coordinator.job import Job
from spectrum_watch.protocol.records import MapRecord, Status
from spectrum_watch.recovery.lookahead import MAX_UNDECIDED_COUNT, CrowdingLookahead
from spectrum_watch.recovery.occupancy import Occupancy

MAX_DELAY_S = 0.5


class StatusDecider:
    def __init__(self, frame_period_s: float, last_record: MapRecord | None) -> None:
        self._lookaheads = CrowdingLookahead[Job](), CrowdingLookahead[Job]()
        """For the live frames, and for those in recovery."""
        if last_record and last_record.status is Status.SATURATED:
            for lookahead in self._lookaheads:
                lookahead.monitor.resume_saturation()
        self._timeout_s = 0.0
        if frame_period_s < MAX_DELAY_S:
            self._timeout_s = min(MAX_UNDECIDED_COUNT * frame_period_s, MAX_DELAY_S)

    def add_result(self, job: Job, result: Occupancy, now: float) -> None:
        """Take the `result` of `job`. Only a frame in recovery is pooled at once."""
        if job.is_recovery:
            self._pool_result(job, result, now)
        else:
            job.unpooled_result = result

    def pool_live_results(self, jobs: list[Job], now: float) -> None:
        """Pool the finished `jobs` at the head. A backlog finishes far from its frames' order."""
        for job in jobs:
            if job.record is None:
                break
            if result := job.unpooled_result:
                job.unpooled_result = None
                self._pool_result(job, result, now)

    def _pool_result(self, job: Job, result: Occupancy, now: float) -> None:
        """Update the records of `job`, whose `result` this is, and of the undecided jobs."""
        job.status_deadline = now + self._timeout_s
        for item in self._lookaheads[job.is_recovery].add_frame(job, result):
            assert item.record is not None
            item.record = replace(item.record, status=Status.SATURATED)

    def get_final_record(self, job: Job, now: float) -> MapRecord | None:
        """Return `job`'s record, unless it has none or may still become `saturated`."""
        undecided = self._lookaheads[job.is_recovery].undecided
        return None if now < job.status_deadline and job in undecided else job.record
